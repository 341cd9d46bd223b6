// zenith sites
#include <set>
#include <thread>

#include "cli/grid_options.h"
#include "cli/record_output.h"
#include "grid/site_summary.h"

namespace zenith {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollInterval = 500ms;
constexpr Duration kDefaultWaitTimeout = 5min;

struct SitesOptions {
  BrowseOptions browse;
  std::vector<std::string> site_names;
  bool waits = false;
  std::optional<std::string> tag;
  std::optional<uint64_t> revision;
  std::optional<std::string> pushed_release;
  Duration max_silence = 24h;
  bool json = false;
  ArgumentMap arguments;
};

struct Outcome {
  GridState state;
  std::vector<SiteSummary> sites;
  std::optional<uint64_t> awaited_revision;
  std::vector<std::string> obstacles;  // To the end of --wait.
};

// What --wait keeps from one poll to the next.
struct WaitTarget {
  std::optional<uint64_t> first_origin_revision;
  std::optional<uint64_t> revision;
};

// A site has the tag once it has the revision that set it. A manifest before `min_revision` may
// have an earlier value of the tag.
StatusOr<uint64_t> FindTagRevision(const SitesOptions& options, uint64_t min_revision) {
  ZENITH_ASSIGN_OR_RETURN(const auto browser, OpenBrowser(options.browse));
  if (browser->manifest().revision < min_revision) {
    return UnavailableError(
        "cannot read the tag {}: the origin has revision {}, but the given "
        "servers have only {}",
        Quote(*options.tag), min_revision, browser->manifest().revision);
  }
  ZENITH_ASSIGN_OR_RETURN(const RevisionIndex index, browser->OpenRevisionIndex());
  ZENITH_ASSIGN_OR_RETURN(const std::optional<uint64_t> revision, index.FindTag(*options.tag));
  if (!revision) return NotFoundError("there is no tag {}", Quote(*options.tag));
  ZENITH_ASSIGN_OR_RETURN(const TagHistory history, index.GetTagHistory(*options.tag));
  return history.changed_by != 0 ? history.changed_by : browser->manifest().revision;
}

bool IsAwaited(const SitesOptions& options, const SiteSummary& site) {
  return !options.site_names.empty() ||
         std::chrono::seconds(site.report_age_seconds) <= options.max_silence;
}

// Returns why the site has not arrived, or an empty string.
std::string FindObstacle(const SitesOptions& options, const GridState& state,
                         const SiteSummary& site, uint64_t revision) {
  if (site.revision < revision) return fmt::format("has revision {}", site.revision);
  const int64_t min_report_time = state.unix_seconds - options.max_silence / 1s;
  if (const ProxyStatus* proxy =
          FindLaggingProxy(state.sites.at(site.name), revision, min_report_time)) {
    return fmt::format("has the silent proxy {} at revision {} (see --max-silence)",
                       Quote(proxy->name), proxy->revision);
  }
  if (!options.pushed_release) return "";
  return FindPushObstacle(state.sites.at(site.name), *options.pushed_release, min_report_time);
}

StatusOr<Outcome> FetchOutcome(const SitesOptions& options, WaitTarget& target) {
  ZENITH_ASSIGN_OR_RETURN(GridState state, FetchGridState(options.browse, false));
  Outcome outcome{.sites = SummarizeSites(state)};
  const std::set<std::string> names(options.site_names.begin(), options.site_names.end());
  std::erase_if(outcome.sites, [&](const SiteSummary& site) {
    return !names.empty() && !names.contains(site.name);
  });
  for (const std::string& name : names) {
    if (!state.sites.contains(name)) outcome.obstacles.push_back(Quote(name) + " has not reported");
  }
  outcome.state = std::move(state);
  if (!options.waits) return outcome;
  if (!target.first_origin_revision) target.first_origin_revision = outcome.state.revision;
  std::optional<uint64_t>& revision = target.revision;
  if (!revision && options.tag) {
    ZENITH_ASSIGN_OR_RETURN(revision, FindTagRevision(options, *target.first_origin_revision));
  }
  outcome.awaited_revision = revision = revision.value_or(outcome.state.revision);
  size_t awaited_count = 0;
  for (const SiteSummary& site : outcome.sites) {
    if (!IsAwaited(options, site)) continue;
    ++awaited_count;
    if (const std::string obstacle = FindObstacle(options, outcome.state, site, *revision);
        !obstacle.empty())
      outcome.obstacles.push_back(Quote(site.name) + " " + obstacle);
  }
  if (names.empty() && awaited_count == 0) outcome.obstacles.emplace_back("no site reports");
  if (outcome.state.may_lack_sites)
    outcome.obstacles.emplace_back("the origin is new, and may not know all sites and proxies yet");
  return outcome;
}

nlohmann::json DescribeStarts(const JobCounts& counts) {
  nlohmann::json buckets = nlohmann::json::array();
  const auto get_bound = [](std::optional<size_t> index) {
    return index && *index < kStartBucketSeconds.size()
               ? nlohmann::json(kStartBucketSeconds.at(*index))
               : nlohmann::json();
  };
  for (size_t index = 0; index < counts.start_counts.size(); ++index)
    buckets.push_back({{"below_seconds", get_bound(index)}, {"count", counts.start_counts[index]}});
  return {{"count", counts.CountStarts()},
          {"p50_below_seconds", get_bound(counts.FindStartBucket(0.5))},
          {"p99_below_seconds", get_bound(counts.FindStartBucket(0.99))},
          {"buckets", buckets}};
}

nlohmann::json DescribeSite(const SiteSummary& site, const GridState& state) {
  nlohmann::json proxies = nlohmann::json::array();
  for (const auto& [name, proxy] : state.sites.at(site.name).proxies) {
    proxies.push_back({{"name", name},
                       {"version", proxy.status.version},
                       {"revision", proxy.status.revision},
                       {"last_report", FormatUnixTime(proxy.report_unix_seconds)}});
  }
  nlohmann::json pushes = nlohmann::json::array();
  for (const PushReport& push : site.pushes) {
    pushes.push_back({{"state", GetPushStateName(push.state)},
                      {"cached_bytes", push.cached_bytes},
                      {"total_bytes", push.total_bytes}});
    SetBytesMember(pushes.back(), "release", "/" + push.release);
  }
  return {{"name", site.name},
          {"state", site.GetState(state.revision)},
          {"report_age_seconds", site.report_age_seconds},
          {"revision", site.revision},
          {"min_job_revision",
           site.min_job_revision ? nlohmann::json(*site.min_job_revision) : nullptr},
          {"proxies", proxies},
          {"silent_proxies", site.silent_proxy_count},
          {"workers", site.worker_count},
          {"unhealthy_workers", site.unhealthy_worker_count},
          {"unreporting_workers", site.unreporting_address_count},
          {"io_errors", site.counts.io_error_count},
          {"failed_requests", site.counts.failed_request_count},
          {"problems", site.problems},
          {"job_starts", DescribeStarts(site.counts)},
          {"pushes", pushes}};
}

std::string FormatSiteDetails(const SiteSummary& site, size_t max_push_count) {
  std::string text;
  for (const std::string& problem : site.problems) text += "    " + QuoteIfNeeded(problem) + "\n";
  if (site.silent_proxy_count > 0)
    text +=
        fmt::format("    silent proxies: {} of {}\n", site.silent_proxy_count, site.proxy_count);
  if (site.unreporting_address_count > 0)
    text += fmt::format("    workers without reports: {}\n", site.unreporting_address_count);
  for (const PushReport& push :
       std::span(site.pushes).first(std::min(site.pushes.size(), max_push_count))) {
    text += fmt::format("    pushed {} of {} for {} ({})\n", FormatByteSize(push.cached_bytes),
                        FormatByteSize(push.total_bytes), QuoteIfNeeded("/" + push.release),
                        GetPushStateName(push.state));
  }
  return text;
}

std::string FormatTable(const SitesOptions& options, const Outcome& outcome) {
  constexpr std::string_view kRowFormat =
      "{:<7} {:>8} {:>6} {:>7} {:>9} {:>6} {:>6} {:>5} {:>5}  {}\n";
  std::string text = fmt::format(kRowFormat, "STATE", "REVISION", "REPORT", "WORKERS", "UNHEALTHY",
                                 "ERRORS", "STARTS", "P50", "P99", "SITE");
  for (const SiteSummary& site : outcome.sites) {
    text +=
        fmt::format(kRowFormat, site.GetState(outcome.state.revision), site.revision,
                    FormatAge(site.report_age_seconds), site.worker_count,
                    site.unhealthy_worker_count, site.counts.io_error_count,
                    site.counts.CountStarts(), FormatStartBucket(site.counts.FindStartBucket(0.5)),
                    FormatStartBucket(site.counts.FindStartBucket(0.99)), QuoteIfNeeded(site.name));
    text += FormatSiteDetails(site, options.site_names.empty() ? 1 : SIZE_MAX);
  }
  return text;
}

Status PrintOutcome(const SitesOptions& options, const Outcome& outcome) {
  WarnAboutAbsentSites(outcome.state);
  nlohmann::json result = {{"revision", outcome.state.revision},
                           {"may_lack_sites", outcome.state.may_lack_sites},
                           {"sites", nlohmann::json::array()}};
  if (options.waits) {
    result["awaited_revision"] = *outcome.awaited_revision;
    result["arrived"] = outcome.obstacles.empty();
  }
  for (const SiteSummary& site : outcome.sites) {
    if (options.waits && !IsAwaited(options, site)) {
      fmt::print(stderr, "warning: not waiting for {}, which has been silent for {}\n",
                 Quote(site.name), FormatAge(site.report_age_seconds));
    }
    if (!options.json) continue;
    nlohmann::json& description = result["sites"].emplace_back(DescribeSite(site, outcome.state));
    if (options.waits)
      description["arrived"] =
          FindObstacle(options, outcome.state, site, *outcome.awaited_revision).empty();
  }
  ZENITH_RETURN_IF_ERROR(
      WriteOutput(options.json ? SerializeJson(result) + "\n" : FormatTable(options, outcome)));
  return FlushOutput();
}

Status RunSites(const SitesOptions& options) {
  const MonotonicTime start_time = GetMonotonicTime();
  const Duration wait_timeout =
      options.arguments.contains("--timeout") ? options.browse.fetch.timeout : kDefaultWaitTimeout;
  WaitTarget target{.revision = options.revision};
  StatusOr<Outcome> outcome = FetchOutcome(options, target);
  while (options.waits && GetMonotonicTime() - start_time < wait_timeout &&
         (outcome.ok() ? !outcome->obstacles.empty()
                       : !absl::IsInvalidArgument(outcome.status()) &&
                             !absl::IsUnauthenticated(outcome.status()))) {
    std::this_thread::sleep_for(kPollInterval);
    outcome = FetchOutcome(options, target);
  }
  ZENITH_RETURN_IF_ERROR(outcome.status());
  ZENITH_RETURN_IF_ERROR(PrintOutcome(options, *outcome));
  if (outcome->obstacles.empty()) return OkStatus();
  const std::string obstacles = fmt::format("{}", fmt::join(outcome->obstacles, "; "));
  if (!options.waits) return NotFoundError("{}", obstacles);
  return UnavailableError("after {:g} s of waiting for revision {}: {}", ToSeconds(wait_timeout),
                          *target.revision, obstacles);
}

Status ValidateOptions(const SitesOptions& options) {
  if (!options.waits && (options.tag || options.revision || options.pushed_release))
    return InvalidArgumentError("--tag, --revision and --pushed need --wait");
  if (options.tag && options.revision)
    return InvalidArgumentError("--tag and --revision exclude each other");
  if (options.tag && options.browse.trusted_root == PublicKey() &&
      !IsLocalTarget(options.browse.fetch.replica_urls.front(), false)) {
    return InvalidArgumentError("--tag needs --trust with a URL");
  }
  for (const std::string& name : options.site_names)
    ZENITH_RETURN_IF_ERROR(AddContext(ValidateSiteName(name), "--site"));
  return options.tag ? ValidateTagName(*options.tag) : OkStatus();
}

StatusOr<std::string> ParseReleasePath(const std::string& text) {
  ZENITH_ASSIGN_OR_RETURN(const TreePath path, ParseTreePath(text));
  return FormatTreePath(path).substr(1);
}

void DefineSites(Command& command) {
  auto options = std::make_shared<SitesOptions>();
  AddBrowseSourceOptions(command, options->browse);
  command.AddOption("--site", options->site_names, "Only this site, with all its pushes")
      .SetValueName("NAME");
  command.AddFlag("--wait", options->waits,
                  "Wait until the sites have the newest revision, for --timeout or else 5m");
  command.AddParsedOption(
      "--tag", "NAME", options->tag,
      [](const std::string& name) { return StatusOr<std::string>(name); },
      "Wait for this tag instead");
  command.AddOption("--revision", options->revision, "Wait for this revision instead");
  command.AddParsedOption("--pushed", "PATH", options->pushed_release, ParseReleasePath,
                          "Also wait until their proxies have pushed this release");
  command.CaptureArguments(options->arguments);
  command.AddOption(
      "--max-silence", options->max_silence,
      "Wait for no proxy, and without --site for no site, whose last report is older");
  command.AddFlag("--json", options->json, "Print the result as JSON");
  command.AddExample("zenith sites http://origin:8000");
  command.AddExample("zenith sites http://replica:8000 --wait --tag production --trust root.pub");
  command.SetValidator([options] { return ValidateOptions(*options); });
  command.SetAction([options] { return RunSites(*options); });
}

const CommandRegistration kRegistration("sites", "List what the sites report, or wait for them",
                                        DefineSites);

}  // namespace
}  // namespace zenith
