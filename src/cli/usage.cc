// zenith usage
#include "cli/grid_options.h"
#include "cli/lifetime_option.h"
#include "cli/record_output.h"
#include "grid/release_ages.h"
#include "grid/site_summary.h"

namespace zenith {
namespace {

struct UsageOptions {
  BrowseOptions browse;
  std::string path = "/";
  std::optional<Duration> unused_time;
  std::optional<uint64_t> depth;
  bool json = false;
};

struct ReleaseUse {
  FoundRelease release;
  const LastUse* last_use;
  bool may_be_new = false;  // See ReleaseAge::kUnknown.
};

struct UsageReport {
  std::vector<ReleaseUse> uses;
  // With --unused: the unused releases that were published within the period.
  std::vector<std::string> new_paths;
  int64_t history_begin_unix_seconds = 0;  // See PeriodBoundary::after_unix_seconds.
};

nlohmann::json DescribeTime(int64_t unix_seconds) {
  return unix_seconds != 0 ? nlohmann::json(FormatUnixTime(unix_seconds)) : nlohmann::json();
}

nlohmann::json DescribeUsage(const UsageReport& report, const std::vector<SiteSummary>& sites,
                             const GridState& state, std::optional<int64_t> begin) {
  nlohmann::json result = {
      {"unused_since", begin ? nlohmann::json(FormatUnixTime(*begin)) : nlohmann::json()},
      {"may_lack_sites", state.may_lack_sites},
      {"coverage", nlohmann::json::array()},
      {"releases", nlohmann::json::array()}};
  for (const SiteSummary& site : sites) {
    result["coverage"].push_back({{"site", site.name},
                                  {"from", DescribeTime(site.usage_begin_unix_seconds)},
                                  {"until", DescribeTime(site.usage_end_unix_seconds)},
                                  {"unreporting_workers", site.unreporting_address_count}});
    if (begin) result["coverage"].back()["covers_period"] = site.CoversUsageSince(*begin);
  }
  for (const auto& [release, use, may_be_new] : report.uses) {
    nlohmann::json& description = result["releases"].emplace_back(nlohmann::json{
        {"bytes", release.counts.byte_count},
        {"entries", release.counts.entry_count},
        {"mtime", FormatUnixTime(release.mtime_unix_seconds)},
        {"last_use", use != nullptr ? DescribeTime(use->unix_seconds) : nlohmann::json()},
        {"last_site", use != nullptr ? nlohmann::json(use->site_name) : nlohmann::json()}});
    SetBytesMember(description, "path", "/" + release.path);
    if (begin) description["may_be_new"] = may_be_new;
  }
  if (begin) result["new_releases"] = nlohmann::json::array();
  for (const std::string& path : report.new_paths)
    SetBytesMember(result["new_releases"].emplace_back(nlohmann::json::object()), "path",
                   "/" + path);
  return result;
}

std::string FormatUsage(const UsageReport& report, const std::vector<SiteSummary>& sites,
                        std::optional<int64_t> begin) {
  constexpr std::string_view kReleaseFormat = "{:<10}  {:<10}  {:>10}  {}{}\n";
  std::string text = fmt::format(kReleaseFormat, "LAST USE", "MTIME", "SIZE", "RELEASE", "");
  for (const auto& [release, use, may_be_new] : report.uses) {
    text += fmt::format(
        kReleaseFormat, use != nullptr ? FormatDate(use->unix_seconds) : "-",
        FormatDate(release.mtime_unix_seconds), FormatByteSize(release.counts.byte_count),
        QuoteIfNeeded("/" + release.path),
        may_be_new
            ? fmt::format(" (published by {})", FormatDate(report.history_begin_unix_seconds))
            : "");
  }
  if (!report.new_paths.empty()) {
    text += fmt::format(
        "\nUnused releases that are omitted because they are newer than the period: {}\n",
        report.new_paths.size());
  }
  constexpr std::string_view kSiteFormat = "{:<10}  {:<10}  {}{}\n";
  text += "\nThe reports cover only these sites and dates:\n" +
          fmt::format(kSiteFormat, "FROM", "UNTIL", "SITE", "");
  const auto format_date = [](int64_t time) { return time != 0 ? FormatDate(time) : "-"; };
  for (const SiteSummary& site : sites) {
    const uint64_t count = site.unreporting_address_count;
    text += fmt::format(kSiteFormat, format_date(site.usage_begin_unix_seconds),
                        format_date(site.usage_end_unix_seconds), QuoteIfNeeded(site.name),
                        count > 0 ? fmt::format(" (workers without reports: {})", count) : "");
  }
  if (!begin) return text;
  const auto covers = [&](const SiteSummary& site) { return site.CoversUsageSince(*begin); };
  return text + fmt::format("{} of {} sites cover the whole time since {}.\n",
                            std::ranges::count_if(sites, covers), sites.size(), FormatDate(*begin));
}

// Removes the releases that were published since `begin_unix_seconds` from `report.uses`.
Status OmitNewReleases(const RepositoryBrowser& browser, int64_t begin_unix_seconds,
                       UsageReport& report) {
  ZENITH_ASSIGN_OR_RETURN(
      const PeriodBoundary boundary,
      FindPeriodBoundary(browser.reader(), browser.manifest(), begin_unix_seconds));
  std::vector<FoundRelease> releases;
  releases.reserve(report.uses.size());
  for (const ReleaseUse& use : report.uses) releases.push_back(use.release);
  ZENITH_ASSIGN_OR_RETURN(
      const std::vector<ReleaseAge> ages,
      FindReleaseAges(browser.reader(), boundary, releases, ReleaseSearch().thread_count));
  report.history_begin_unix_seconds = boundary.after_unix_seconds;
  std::vector<ReleaseUse> uses = std::exchange(report.uses, {});
  for (size_t index = 0; index < uses.size(); ++index) {
    if (IsNewRelease(releases[index], ages[index], begin_unix_seconds)) {
      report.new_paths.push_back(releases[index].path);
    } else {
      uses[index].may_be_new = ages[index] == ReleaseAge::kUnknown;
      report.uses.push_back(std::move(uses[index]));
    }
  }
  return OkStatus();
}

Status RunUsage(const UsageOptions& options) {
  ZENITH_ASSIGN_OR_RETURN(const TreePath path, ParseTreePath(options.path));
  ZENITH_ASSIGN_OR_RETURN(const auto browser, OpenBrowser(options.browse));
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr root, LoadSelectedRoot(*browser, options.browse));
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr directory, browser->reader().LookUpPath(root, path));
  // Uses are recorded under paths without symlinks.
  if (!IsDirectory(directory.get()))
    return NotFoundError("{} is no directory, or leads through a symlink", Quote(options.path));
  ZENITH_ASSIGN_OR_RETURN(const GridState state, FetchGridState(options.browse, true));
  if (state.sites.empty()) {
    return FailedPreconditionError(
        "no site has reported, so no use is known; start the proxies with --site NAME");
  }
  WarnAboutAbsentSites(state);
  ZENITH_ASSIGN_OR_RETURN(
      std::vector<FoundRelease> releases,
      FindReleases(browser->reader(), *directory, {FormatTreePath(path).substr(1), options.depth}));
  std::optional<int64_t> begin;
  if (options.unused_time) {
    begin =
        state.unix_seconds - std::chrono::ceil<std::chrono::seconds>(*options.unused_time).count();
  }
  UsageReport report;
  for (FoundRelease& release : releases) {
    const LastUse* use = state.usage.FindLastUse(release.path);
    if (!begin || use == nullptr || use->unix_seconds < *begin)
      report.uses.push_back({std::move(release), use});
  }
  if (begin) ZENITH_RETURN_IF_ERROR(OmitNewReleases(*browser, *begin, report));
  const std::vector<SiteSummary> sites = SummarizeSites(state);
  ZENITH_RETURN_IF_ERROR(
      WriteOutput(options.json ? SerializeJson(DescribeUsage(report, sites, state, begin)) + "\n"
                               : FormatUsage(report, sites, begin)));
  return FlushOutput();
}

void DefineUsage(Command& command) {
  auto options = std::make_shared<UsageOptions>();
  AddBrowseSourceOptions(command, options->browse);
  command.AddOption("PATH", options->path, "List the releases in this directory");
  RequireUnit(command.AddOption(
      "--unused", options->unused_time,
      "Only the older releases without a reported use in this time, such as 180d"));
  command.AddOption("--depth", options->depth,
                    "The releases are the directories this many levels below PATH (default: "
                    "decided by the shape of the tree)");
  command.AddFlag("--json", options->json, "Print the result as JSON");
  command.AddExample("zenith usage http://origin:8000 --trust root.pub --unused 180d");
  command.AddExample("zenith usage /sw nightly --depth 1");
  command.SetAction([options] { return RunUsage(*options); });
}

const CommandRegistration kRegistration("usage", "List when the sites last used each release",
                                        DefineUsage);

}  // namespace
}  // namespace zenith
