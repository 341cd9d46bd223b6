// zenith usage
#include "cli/grid_options.h"
#include "cli/lifetime_option.h"
#include "cli/record_output.h"
#include "grid/release_finder.h"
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
};

nlohmann::json DescribeTime(int64_t unix_seconds) {
  return unix_seconds != 0 ? nlohmann::json(FormatUnixTime(unix_seconds)) : nlohmann::json();
}

nlohmann::json DescribeUsage(const std::vector<ReleaseUse>& uses,
                             const std::vector<SiteSummary>& sites, const GridState& state,
                             std::optional<int64_t> begin) {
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
  for (const auto& [release, use] : uses) {
    nlohmann::json& description = result["releases"].emplace_back(nlohmann::json{
        {"bytes", release.counts.byte_count},
        {"entries", release.counts.entry_count},
        {"mtime", FormatUnixTime(release.mtime_unix_seconds)},
        {"last_use", use != nullptr ? DescribeTime(use->unix_seconds) : nlohmann::json()},
        {"last_site", use != nullptr ? nlohmann::json(use->site_name) : nlohmann::json()}});
    SetBytesMember(description, "path", "/" + release.path);
  }
  return result;
}

std::string FormatUsage(const std::vector<ReleaseUse>& uses, const std::vector<SiteSummary>& sites,
                        std::optional<int64_t> begin) {
  constexpr std::string_view kReleaseFormat = "{:<10}  {:<10}  {:>10}  {}\n";
  std::string text = fmt::format(kReleaseFormat, "LAST USE", "MTIME", "SIZE", "RELEASE");
  for (const auto& [release, use] : uses) {
    text +=
        fmt::format(kReleaseFormat, use != nullptr ? FormatDate(use->unix_seconds) : "-",
                    FormatDate(release.mtime_unix_seconds),
                    FormatByteSize(release.counts.byte_count), QuoteIfNeeded("/" + release.path));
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
  std::vector<ReleaseUse> uses;
  for (FoundRelease& release : releases) {
    const LastUse* use = state.usage.FindLastUse(release.path);
    if (!begin || use == nullptr || use->unix_seconds < *begin)
      uses.push_back({std::move(release), use});
  }
  const std::vector<SiteSummary> sites = SummarizeSites(state);
  ZENITH_RETURN_IF_ERROR(
      WriteOutput(options.json ? SerializeJson(DescribeUsage(uses, sites, state, begin)) + "\n"
                               : FormatUsage(uses, sites, begin)));
  return FlushOutput();
}

void DefineUsage(Command& command) {
  auto options = std::make_shared<UsageOptions>();
  AddBrowseSourceOptions(command, options->browse);
  command.AddOption("PATH", options->path, "List the releases in this directory");
  RequireUnit(
      command.AddOption("--unused", options->unused_time,
                        "Only the releases without a reported use in this time, such as 180d"));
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
