#include <filesystem>
#include <memory>
#include <thread>

#include "base/json.h"
#include "base/text.h"
#include "catalog/revision_index.h"
#include "cli/command.h"
#include "cli/repository_options.h"
#include "fetch/export_fetcher.h"
#include "fetch/latest_manifest.h"
#include "pin/mount_info.h"
#include "worker/job/cache_capacity.h"
#include "worker/job/cache_presence.h"
#include "worker/job/cache_warmer.h"
#include "worker/job/control_client.h"
#include "worker/job/mounted_path.h"
#include "worker/revision/proxy_discovery.h"

namespace zenith {
namespace {

// The writes of an attempt may evict parts that were cached before it. Each repetition moves at
// least those in the older half of a cache to its front.
constexpr int kMaxAttemptCount = 5;

struct PrefetchOptions {
  std::string target;
  std::string path;
  std::string trust_path;
  std::vector<std::string> proxy_urls;
  bool only_proxies = false;
  bool only_profiles = false;
  bool json = false;
};

// The mount point is empty if the target is a URL.
StatusOr<MountedPath> LocateTarget(const PrefetchOptions& options) {
  if (!IsUrl(options.target)) {
    if (!options.path.empty() || !options.trust_path.empty() || !options.proxy_urls.empty()) {
      return InvalidArgumentError("--path, --trust and --proxy go with a URL, not a mounted path");
    }
    return LocateInMount(options.target);
  }
  if (options.path.empty() || options.trust_path.empty() || options.proxy_urls.empty()) {
    return InvalidArgumentError("a URL needs --path, --trust and --proxy");
  }
  MountedPath target;
  target.options.fetch.proxy_urls = options.proxy_urls;
  for (const std::string_view url : SplitText(options.target, ',')) {
    target.options.fetch.replica_urls.emplace_back(url);
  }
  ZENITH_ASSIGN_OR_RETURN(target.options.trusted_root, PublicKey::Load(options.trust_path));
  ZENITH_ASSIGN_OR_RETURN(target.path, ParseTreePath(options.path));
  ZENITH_RETURN_IF_ERROR(ResolveProxies(target.options.fetch, target.options.trusted_root));
  if (target.options.fetch.proxy_urls.empty()) return NotFoundError("--proxy auto finds no proxy");
  return target;
}

StatusOr<ObjectRef> FindRoot(Fetcher& fetcher, const MountedPath& target) {
  ZENITH_ASSIGN_OR_RETURN(const VerifiedManifest latest,
                          FetchLatestManifest(fetcher, target.options.trusted_root));
  if (target.mount_point.empty() || target.revision == latest.manifest.revision) {
    return latest.manifest.root;
  }
  const TreeReader reader([&](const ObjectRef& object) { return fetcher.GetObject(object); });
  ZENITH_ASSIGN_OR_RETURN(const auto index,
                          RevisionIndex::Open(reader, latest.manifest.revision_index));
  ZENITH_ASSIGN_OR_RETURN(const auto record, index.FindRevision(target.revision));
  if (!record) return NotFoundError("no replica offers the mounted revision {}", target.revision);
  return record->root;
}

// Returns once the mount has written what it has queued for its disk cache by now.
Status WaitForCacheWrites(const std::string& mount_point) {
  constexpr std::chrono::seconds kStallTimeout{30};
  std::optional<uint64_t> target_bytes;
  uint64_t last_written_bytes = 0;
  for (MonotonicTime progress_time = GetMonotonicTime();
       GetMonotonicTime() - progress_time < kStallTimeout;) {
    ZENITH_ASSIGN_OR_RETURN(const nlohmann::json status, FetchMountStatus(mount_point));
    const nlohmann::json cache = status.value("cache", nlohmann::json::object());
    const uint64_t written_bytes = cache.value("written_bytes", uint64_t{0});
    if (!target_bytes) target_bytes = written_bytes + cache.value("queued_bytes", uint64_t{0});
    if (written_bytes >= *target_bytes || written_bytes < last_written_bytes) return OkStatus();
    if (std::exchange(last_written_bytes, written_bytes) != written_bytes)
      progress_time = GetMonotonicTime();
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  return DeadlineExceededError("the cache disk of {} has completed no write in {} s",
                               Quote(mount_point), kStallTimeout.count());
}

// Lists every directory below `path`, whose catalogs reading the files would miss if they hold only
// links, empty files and empty directories.
Status WarmCatalogs(const std::string& path) {
  namespace filesystem = std::filesystem;
  std::error_code error;
  if (!filesystem::is_directory(filesystem::symlink_status(path, error))) return OkStatus();
  filesystem::recursive_directory_iterator entry(
      path, filesystem::directory_options::skip_permission_denied, error);
  while (!error && entry != end(entry)) entry.increment(error);
  return error ? ErrnoError(error.value(), "list " + Quote(path)) : OkStatus();
}

// The live tree may switch to another revision during the reads. A pinned mount has no such
// directory.
std::string FindFixedTree(const MountedPath& located) {
  const std::string directory =
      fmt::format("{}{}/{}", located.mount_point, kRevisionsRoot, located.revision);
  std::error_code error;
  return std::filesystem::is_directory(directory, error) ? directory : located.tree_directory;
}

// False if the requests of `fetcher` go to a backup proxy or directly to the replicas.
bool UsesPrimaryProxy(Fetcher& fetcher) {
  const int proxy = fetcher.sources().RankProxies(Hash()).front();
  return proxy != kDirect && !fetcher.sources().IsBackupProxy(proxy);
}

Status WarmMount(CacheWarmer& warmer, const WarmingTarget& target, const std::string& mount_point) {
  ZENITH_ASSIGN_OR_RETURN(nlohmann::json before, FetchMountStatus(mount_point));
  // Reads name no revision. A daemon up to 0.5.0 lacks this command, and the check that needs it.
  SendControlRequest(mount_point, {{"command", "begin_warming"}}).IgnoreError();
  ZENITH_RETURN_IF_ERROR(warmer.WarmMount(target, mount_point));
  if (!target.only_profiles)
    ZENITH_RETURN_IF_ERROR(
        WarmCatalogs(fmt::format("{}/{}", mount_point, fmt::join(target.path, "/"))));
  // A daemon before version 0.5.0 has neither this field nor the command.
  if (before["cache"].contains("completed_check")) {
    nlohmann::json request = {{"command", "store_metadata"},
                              {"path", PercentEncode(FormatTreePath(target.path))}};
    if (!target.only_profiles) request["recursive"] = true;
    ZENITH_RETURN_IF_ERROR(SendControlRequest(mount_point, request).status());
  }
  ZENITH_RETURN_IF_ERROR(WaitForCacheWrites(mount_point));
  ZENITH_ASSIGN_OR_RETURN(nlohmann::json after, FetchMountStatus(mount_point));
  if (after["restart_count"] == before["restart_count"]) return OkStatus();
  return UnavailableError("the daemon of {} was replaced, and may have lost writes; try again",
                          Quote(mount_point));
}

Status Prefetch(const PrefetchOptions& options) {
  ZENITH_ASSIGN_OR_RETURN(const MountedPath located, LocateTarget(options));
  const bool has_proxies = !located.options.fetch.proxy_urls.empty();
  if (options.only_proxies && !has_proxies) {
    return FailedPreconditionError("the mount at {} uses no proxy", Quote(located.mount_point));
  }
  FetcherOptions fetch_options = located.options.fetch;
  fetch_options.needs_whole_packs = true;  // CacheWarmer requests one block of each pack.
  const std::string warmed_mount = options.only_proxies ? "" : located.mount_point;
  if (warmed_mount.empty()) {
    fetch_options.allow_direct = false;
    fetch_options.backup_proxy_urls.clear();
  }
  ZENITH_ASSIGN_OR_RETURN(const auto fetcher, CreateReaderFetcher(fetch_options));
  ZENITH_ASSIGN_OR_RETURN(const ObjectRef root, FindRoot(*fetcher, located));
  const WarmingTarget target{root, located.path, options.only_profiles};
  const std::string tree_directory = warmed_mount.empty() ? "" : FindFixedTree(located);
  auto warmer = std::make_unique<CacheWarmer>(*fetcher);
  ZENITH_ASSIGN_OR_RETURN(const auto before, FetchCacheUsages(fetcher->sources(), warmed_mount));
  ZENITH_RETURN_IF_ERROR(CheckTargetFits(*fetcher, warmer->reader(), target, before));
  for (int attempt = 1;; ++attempt) {
    if (has_proxies) ZENITH_RETURN_IF_ERROR(warmer->WarmProxies(target));
    if (!warmed_mount.empty()) ZENITH_RETURN_IF_ERROR(WarmMount(*warmer, target, tree_directory));
    ZENITH_ASSIGN_OR_RETURN(const auto after, FetchCacheUsages(fetcher->sources(), warmed_mount));
    CacheUsages caches = after;  // A proxy that has failed meanwhile must still answer.
    caches.insert(before.begin(), before.end());
    ZENITH_ASSIGN_OR_RETURN(const auto presence,
                            CachePresence::Create(*fetcher, caches, tree_directory));
    ZENITH_RETURN_IF_ERROR(
        CheckDataWasRetained(before, after, std::bind_front(&CachePresence::CanCheck, &presence)));
    const Status status = presence.CheckTarget(*warmer, target);
    if (status.ok()) break;
    if (!absl::IsAborted(status)) return status;
    if (attempt == kMaxAttemptCount) return ResourceExhaustedError("{}", status);
    ZENITH_RETURN_IF_ERROR(presence.RenewTarget(*warmer, target));
    warmer = std::make_unique<CacheWarmer>(*fetcher);  // It fetches the catalogs again.
  }
  WarmingResult result = warmer->result();
  if (has_proxies && !UsesPrimaryProxy(*fetcher)) {
    fmt::print(stderr, "warning: no proxy of the site works, so only this worker has the data\n");
    result.pack_count = result.pack_bytes = 0;
  }
  if (options.json) {
    fmt::print("{}\n", SerializeJson({{"packs", result.pack_count},
                                      {"pack_bytes", result.pack_bytes},
                                      {"read_bytes", result.read_bytes}}));
    return OkStatus();
  }
  if (has_proxies)
    fmt::print("proxies: {} in {} packs\n", FormatByteSize(result.pack_bytes), result.pack_count);
  if (!warmed_mount.empty()) fmt::print("worker: {} read\n", FormatByteSize(result.read_bytes));
  return OkStatus();
}

const CommandRegistration kRegistration(
    "prefetch", "Fill the caches of a worker or a site with a release", [](Command& command) {
      auto options = std::make_shared<PrefetchOptions>();
      command
          .AddOption("TARGET", options->target,
                     "A file or directory in a mount, or URL[,URL...] to warm proxies without one")
          .SetRequired();
      command.AddFlag("--proxies-only", options->only_proxies,
                      "Move the data to the site's proxies, but not to this worker");
      command.AddFlag("--profiles", options->only_profiles,
                      "Only what the access profiles of the release list");
      command.AddOption("--path", options->path, "With a URL: the path in the repository")
          .SetValueName("PATH");
      command.AddOption("--trust", options->trust_path, "With a URL: the public root key")
          .SetValueName("FILE");
      command.AddOption("--proxy", options->proxy_urls, "With a URL: every proxy of the site")
          .SetValueName("URL");
      command.AddFlag("--json", options->json, "Print the result as JSON");
      command.AddExample("zenith prefetch /sw/app/2.1 --profiles");
      command.AddExample(
          "zenith prefetch http://replica:8000 --path app/2.1 --trust root.pub --proxy "
          "http://proxy:3128");
      command.SetAction([options] { return Prefetch(*options); });
    });

}  // namespace
}  // namespace zenith
