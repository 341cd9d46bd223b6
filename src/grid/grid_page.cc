#include "grid/grid_page.h"

#include <algorithm>

#include "grid/plots.h"

namespace zenith {
namespace {

constexpr size_t kMaxRevisionBarCount = 6;
constexpr size_t kMaxListedReleaseCount = 100;
constexpr size_t kMaxListedProblemCount = 3;
constexpr size_t kMaxListedPushCount = 2;

constexpr std::string_view kStyle = R"(
:root{color-scheme:light dark;--line:#8884;--soft:#777;--data:#3b78c3;--good:#26854a;--bad:#d1453b;--late:#b87400}
body{font:14px/1.45 system-ui,sans-serif;max-width:1400px;margin:24px auto;padding:0 16px}
h1{font-size:22px;margin:0;overflow-wrap:anywhere}h2{font-size:17px;margin:28px 0 6px}
p{margin:4px 0}small,.note{color:var(--soft)}small{display:block}
.tiles,.plots{display:grid;gap:12px;margin:16px 0}
.tiles{grid-template-columns:repeat(auto-fit,minmax(140px,1fr))}
.plots{grid-template-columns:repeat(auto-fit,minmax(300px,1fr))}
.tiles div,figure{border:1px solid var(--line);border-radius:6px;padding:8px 12px;margin:0}
.tiles b{display:block;font-size:24px}figcaption{font-weight:600}
svg{fill:var(--data)}text{fill:var(--soft);font-size:13px}.grid{stroke:var(--line)}
polyline{fill:none;stroke:var(--data);stroke-width:2}
.scroll{overflow-x:auto}table{border-collapse:collapse;width:100%}
th,td{padding:4px 8px;border-bottom:1px solid var(--line);text-align:right;vertical-align:top;white-space:nowrap}
.text{text-align:left;white-space:normal;overflow-wrap:anywhere;min-width:9em;max-width:26em;overflow:hidden}
#sites .text:last-child{min-width:20em}
.current{color:var(--good)}.behind{color:var(--late)}.silent,.bad{color:var(--bad)}input{width:5em}
)";

// The isolation keeps a right-to-left name from reordering its neighbours.
std::string RenderText(std::string_view bytes) { return "<bdi>" + EscapeHtml(bytes) + "</bdi>"; }

std::string RenderProblemCount(uint64_t count) {
  return fmt::format(R"(<td class="{}">{})", count > 0 ? "bad" : "", count);
}

std::vector<PlotBar> ListStartBars(const JobCounts& counts) {
  std::vector<PlotBar> bars;
  for (size_t index = 0; index < counts.start_counts.size(); ++index)
    bars.push_back({FormatStartBucket(index), static_cast<double>(counts.start_counts[index])});
  return bars;
}

std::vector<PlotBar> ListRevisionBars(const std::vector<SiteSummary>& sites) {
  std::map<uint64_t, double, std::greater<>> counts;
  for (const SiteSummary& site : sites) ++counts[site.revision];
  std::vector<PlotBar> bars;
  for (const auto& [revision, count] : counts) {
    if (bars.size() < kMaxRevisionBarCount) {
      bars.push_back({revision < 100'000'000 ? std::to_string(revision) : "higher", count});
    } else {
      bars.back() = {"older", bars.back().value + count};
    }
  }
  std::ranges::reverse(bars);
  return bars;
}

std::string RenderOverview(const GridPageInput& input, const std::vector<SiteSummary>& sites) {
  const GridTotals totals = GridTotals::Compute(input.state, sites);
  std::string html = R"(<div class="tiles">)";
  const auto add_tile = [&](std::string_view label, const auto& value) {
    html += fmt::format("<div><b>{}</b>{}</div>", EscapeHtml(fmt::to_string(value)), label);
  };
  add_tile("current sites", totals.current_site_count);
  add_tile("sites behind", totals.behind_site_count);
  add_tile("silent sites", sites.size() - totals.current_site_count - totals.behind_site_count);
  add_tile("workers", totals.worker_count);
  add_tile("unhealthy workers", totals.unhealthy_worker_count);
  add_tile("I/O errors in an hour", totals.counts.io_error_count);
  add_tile("p99 of job starts", FormatStartBucket(totals.counts.FindStartBucket(0.99)));
  const auto render_history = [&](std::string_view title, const auto& get_value) {
    std::vector<PlotPoint> points;
    for (const GridTotals& sample : input.history) {
      if (sample.unix_seconds < totals.unix_seconds)
        points.push_back({sample.unix_seconds, static_cast<double>(get_value(sample))});
    }
    points.push_back({totals.unix_seconds, static_cast<double>(get_value(totals))});
    return RenderTimePlot(title, points);
  };
  return html + R"(</div><div class="plots">)" +
         RenderBarPlot("Sites by revision", ListRevisionBars(sites)) +
         RenderBarPlot("Job starts in an hour, by time waited", ListStartBars(totals.counts)) +
         render_history("Workers", [](const GridTotals& item) { return item.worker_count; }) +
         render_history("I/O errors in the preceding hour",
                        [](const GridTotals& item) { return item.counts.io_error_count; }) +
         "</div>";
}

std::string RenderSiteDetails(const SiteSummary& site) {
  std::string html;
  for (size_t index = 0; index < std::min(site.problems.size(), kMaxListedProblemCount); ++index)
    html += fmt::format(R"(<small class="bad">{}</small>)", RenderText(site.problems[index]));
  if (site.silent_proxy_count > 0) {
    html += fmt::format(R"(<small class="bad">silent proxies: {} of {}</small>)",
                        site.silent_proxy_count, site.proxy_count);
  }
  if (site.unreporting_address_count > 0)
    html +=
        fmt::format("<small>workers without reports: {}</small>", site.unreporting_address_count);
  for (size_t index = 0; index < std::min(site.pushes.size(), kMaxListedPushCount); ++index) {
    const PushReport& push = site.pushes[index];
    html += fmt::format("<small>{}: {} of {}, {}</small>", RenderText("/" + push.release),
                        FormatByteSize(push.cached_bytes), FormatByteSize(push.total_bytes),
                        GetPushStateName(push.state));
  }
  return html;
}

std::string RenderSites(std::vector<SiteSummary> sites, uint64_t revision) {
  std::ranges::stable_sort(sites, std::greater(), [revision](const SiteSummary& site) {
    return std::tuple(site.is_silent, site.revision<revision, site.counts.io_error_count> 0,
                      !site.problems.empty());
  });
  std::string html = R"(<h2>Sites</h2><div class="scroll"><table id="sites"><tr>
<th class="text">Site<th>State<th>Revision<th>Report<th>Workers<th>Unhealthy<th>Errors<th>Starts
<th>p50<th>p99<th>By time<th>Usage covers<th class="text">Problems and pushes)";
  for (const SiteSummary& site : sites) {
    const JobCounts& counts = site.counts;
    html += fmt::format(
        "\n"
        R"(<tr><td class="text">{0}<td class="{1}">{1}<td>{2}<td>{3} ago<td>{4}{5}{6}<td>{7})"
        R"(<td>{8}<td>{9}<td>{10}<td>{11}<td class="text">{12})",
        RenderText(site.name), site.GetState(revision), site.revision,
        FormatAge(site.report_age_seconds), site.worker_count,
        RenderProblemCount(site.unhealthy_worker_count), RenderProblemCount(counts.io_error_count),
        counts.CountStarts(), EscapeHtml(FormatStartBucket(counts.FindStartBucket(0.5))),
        EscapeHtml(FormatStartBucket(counts.FindStartBucket(0.99))),
        RenderSmallBarPlot(ListStartBars(counts)),
        site.usage_end_unix_seconds == 0 ? "-"
                                         : FormatDate(site.usage_begin_unix_seconds) + " to " +
                                               FormatDate(site.usage_end_unix_seconds),
        RenderSiteDetails(site));
  }
  return html + "</table></div>";
}

std::string RenderUnusedReleases(const GridPageInput& input,
                                 const std::vector<SiteSummary>& sites) {
  std::string html = fmt::format(
      R"(<h2 id="unused">Releases without a reported use</h2><form action="#unused">)"
      R"(<label>in the last <input name="days" )"
      R"(type="number" min="1" max="36500" value="{}"> days</label> <button>Show</button></form>)",
      input.unused_day_count);
  if (!input.releases.ok()) {
    return html + fmt::format("<p>{}. Use <code>zenith usage</code>.</p>",
                              RenderText(GetMessage(input.releases.status())));
  }
  const int64_t begin =
      input.state.unix_seconds - static_cast<int64_t>(input.unused_day_count) * 86'400;
  std::vector<std::pair<const FoundRelease*, const LastUse*>> unused;
  uint64_t byte_count = 0;
  bool has_unknown_age = false;
  for (size_t index = 0; index < input.releases->size(); ++index) {
    const FoundRelease& release = (*input.releases)[index];
    const LastUse* use = input.state.usage.FindLastUse(release.path);
    if (use != nullptr && use->unix_seconds >= begin) continue;
    if (IsNewRelease(release, input.ages[index], begin)) continue;
    has_unknown_age |= input.ages[index] == ReleaseAge::kUnknown;
    unused.emplace_back(&release, use);
    byte_count += release.counts.byte_count;
  }
  std::ranges::stable_sort(unused, std::greater(),
                           [](const auto& item) { return item.first->counts.byte_count; });
  if (has_unknown_age) {
    html += fmt::format(
        "<p>Revisions before {} have expired, so some releases are dated only by their mtime.</p>",
        FormatDate(input.history_begin_unix_seconds));
  }
  const auto covering_count = std::ranges::count_if(
      sites, [begin](const SiteSummary& site) { return site.CoversUsageSince(begin); });
  html += fmt::format(
      R"(<p>{} of {} releases, with {} before deduplication{}. <span class="{}">{} of {} sites )"
      R"(cover the whole time since {}.</span></p><div class="scroll"><table id="releases"><tr>)"
      R"(<th class="text">Release<th>Size<th>Mtime<th>Last use<th class="text">At)",
      unused.size(), input.releases->size(), FormatByteSize(byte_count),
      unused.size() > kMaxListedReleaseCount ? "; these are the largest" : "",
      covering_count < std::ssize(sites) ? "bad" : "", covering_count, sites.size(),
      FormatDate(begin));
  unused.resize(std::min(unused.size(), kMaxListedReleaseCount));
  for (const auto& [release, use] : unused) {
    html += fmt::format(
        "\n"
        R"(<tr><td class="text">{}<td>{}<td>{}<td>{}<td class="text">{})",
        RenderText("/" + release->path), FormatByteSize(release->counts.byte_count),
        FormatDate(release->mtime_unix_seconds),
        use != nullptr ? FormatDate(use->unix_seconds) : "-",
        use != nullptr ? RenderText(use->site_name) : "");
  }
  return html + "</table></div>";
}

}  // namespace

GridTotals GridTotals::Compute(const GridState& state, const std::vector<SiteSummary>& sites) {
  GridTotals totals{.unix_seconds = state.unix_seconds};
  for (const SiteSummary& site : sites) {
    if (site.is_silent) continue;
    ++(site.revision < state.revision ? totals.behind_site_count : totals.current_site_count);
    totals.worker_count += site.worker_count;
    totals.unhealthy_worker_count += site.unhealthy_worker_count;
    totals.counts += site.counts;
  }
  return totals;
}

std::string RenderGridPage(const GridPageInput& input) {
  const GridState& state = input.state;
  const std::vector<SiteSummary> sites = SummarizeSites(state);
  std::string html = fmt::format(
      R"(<!DOCTYPE html><html lang="en"><meta charset="utf-8">
<meta name="viewport" content="width=device-width,initial-scale=1">
<title>Sites of {0}</title><style>{1}</style><h1>Sites of {0}</h1>
<p class="note">Revision {2}, as of {3}. The sites' reports are not authenticated.
<a href="#unused">Unused releases</a></p>)",
      EscapeHtml(input.repository_name), kStyle, state.revision,
      FormatUnixTime(state.unix_seconds));
  if (sites.empty())
    return html + "<p>No site has reported. Start the proxies with <code>--site NAME</code>.</p>\n";
  if (state.may_lack_sites)
    html += R"(<p class="bad">This origin is new, and some sites may not have reported yet.</p>)";
  return html + RenderOverview(input, sites) + RenderSites(sites, state.revision) +
         RenderUnusedReleases(input, sites) + "\n";
}

}  // namespace zenith
