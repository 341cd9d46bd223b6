#include "worker/daemon/reload_check.h"

#include <fmt/format.h>
#include <unistd.h>

#include <cerrno>
#include <filesystem>

#include "base/process.h"
#include "fetch/export_fetcher.h"
#include "fetch/latest_manifest.h"
#include "fetch/published_replica_store.h"
#include "worker/content/worker_cache.h"
#include "worker/daemon/process_handle.h"
#include "worker/privilege/broker_client.h"
#include "worker/revision/index_lookup.h"
#include "worker/revision/proxy_discovery.h"
#include "worker/revision/record_directory.h"
#include "worker/revision/trust_store.h"

namespace zenith {
namespace {

Status MakeFixedOptionError(std::string_view description) {
  return FailedPreconditionError("{} of a running mount cannot change; unmount and mount again",
                                 description);
}

StatusOr<std::optional<VerifiedManifest>> LoadRecord(ClientOptions options,
                                                     const MountInputs& current) {
  const auto file_system = MakeCacheFileSystem(options.cache_directory);
  options.trusted_root = PublicKey::FromHex(current.trusted_root).value_or(options.trusted_root);
  const RecordDirectories directories = SelectRecordDirectories(*file_system, options);
  const auto load_record = [&](const std::string& directory) {
    return TrustStore(*file_system, directory + "/trust", options.trusted_root).Load();
  };
  // Up to version 0.5.0, all mounts of a repository had one record.
  auto record = load_record(directories.mount);
  return record.ok() && !*record ? load_record(directories.repository) : record;
}

// Another root key is accepted if it vouches for the recorded manifest, as after a rotation. If the
// mount's inputs are unknown, that record also shows that the cache directory is the mount's.
Status CheckRepository(const ClientOptions& options, const MountInputs& current) {
  const bool is_known = !current.trusted_root.empty();
  std::error_code error;
  if (is_known && current.cache_directory != options.cache_directory &&
      !std::filesystem::equivalent(current.cache_directory, options.cache_directory, error)) {
    return MakeFixedOptionError("--cache");
  }
  if (current.trusted_root == options.trusted_root.ToHex()) return OkStatus();
  ZENITH_ASSIGN_OR_RETURN(const auto record, LoadRecord(options, current));
  if (record && DecodeTrustRecord(EncodeTrustRecord(*record), options.trusted_root).ok())
    return OkStatus();
  if (record) return MakeFixedOptionError("the repository in --trust");
  return FailedPreconditionError(
      "the cache {} has no manifest that shows --trust and --cache to be the mount's; if it was "
      "emptied, reload after the next publish",
      Quote(options.cache_directory));
}

// A daemon that waits for a hung disk cannot exit, and its successor may not start beside it. A
// failed write does not matter. The write runs in a child, because it may be unkillable.
Status CheckCacheDiskResponds(const std::string& cache_directory) {
  constexpr std::chrono::seconds kWriteTimeout{20};
  const pid_t pid = fork();
  if (pid < 0) return ErrnoError(errno, "fork");
  if (pid == 0) {
    close_range(STDIN_FILENO, ~0U, 0);
    const auto file = MakeCacheFileSystem(cache_directory)
                          ->OpenFile(cache_directory + "/write-check", OpenMode::kReadWrite);
    if (file.ok() && (*file)->WriteAt(0, "\n").ok()) (*file)->Sync().IgnoreError();
    _exit(EXIT_SUCCESS);
  }
  if (!ProcessHandle(pid).WaitForExit(kWriteTimeout)) {
    return DeadlineExceededError("a write to the cache {} has not completed in {} s",
                                 Quote(cache_directory), kWriteTimeout.count());
  }
  return WaitForProcess(pid).status();
}

// The comma-separated parts of MountInputs::source_digest.
enum SourceDigestIndex : size_t { kUrlIndex, kRouteIndex, kTagIndex };

bool HasSourceChanged(const ClientOptions& options, const MountInputs& current,
                      SourceDigestIndex index) {
  const std::vector<std::string_view> old_parts = SplitText(current.source_digest, ',');
  const std::string new_digest = DescribeInputs(options).source_digest;
  return old_parts.size() > kTagIndex && old_parts[index] != SplitText(new_digest, ',')[index];
}

// Another store may lack the revisions and paths of running jobs. A moved or copied one has them.
Status CheckStore(const ClientOptions& options, const std::string& store_directory,
                  const MountInputs& current) {
  if (store_directory.empty() || !HasSourceChanged(options, current, kUrlIndex)) return OkStatus();
  if (current.store_directory.empty()) return MakeFixedOptionError("the store");
  ZENITH_ASSIGN_OR_RETURN(const ExportIndex index, LoadExportIndex(store_directory));
  const StatusOr<ExportIndex> old_index = LoadExportIndex(current.store_directory);
  return !old_index.ok() || old_index->store_id == index.store_id
             ? OkStatus()
             : MakeFixedOptionError("the store");
}

Status CheckSources(const ClientOptions& options, const MountInputs& current,
                    const Identity& identity, const SharedState& state, bool can_serve_offline) {
  const uint64_t live_number = state.nodes.GetLiveRevision().number;
  const bool has_new_urls = HasSourceChanged(options, current, kUrlIndex);
  const bool has_new_tag = HasSourceChanged(options, current, kTagIndex);
  // Unchanged sources need not answer, so that an upgrade works during an outage. Without a cache,
  // however, a new daemon could not even serve the root directory.
  if (can_serve_offline && !has_new_urls && !has_new_tag &&
      !HasSourceChanged(options, current, kRouteIndex))
    return OkStatus();
  const auto file_system = MakeCacheFileSystem(options.cache_directory);
  PublishedReplicaStore published(
      *file_system, SelectRecordDirectories(*file_system, options).repository + "/trust",
      options.trusted_root);
  // The answer of a published replica would not show that a new URL works.
  const bool uses_published_replicas = options.follows_published_replicas && !has_new_urls;
  if (uses_published_replicas) published.Load();
  ZENITH_ASSIGN_OR_RETURN(const auto store, FindStoreDirectory(options.fetch));
  FetcherOptions fetch = options.fetch;
  StoredProxyTable table = LoadProxyTable(options);
  // This process has no broker to open a store for it.
  if (!store) ZENITH_RETURN_IF_ERROR(DropPrivileges({.identity = identity}));
  ZENITH_RETURN_IF_ERROR(ResolveProxies(fetch, options.trusted_root, &table));
  ZENITH_ASSIGN_OR_RETURN(const auto fetcher, CreateReaderFetcher(fetch));
  fetcher->sources().SetPublishedReplicas(published.replicas());
  if (uses_published_replicas && !can_serve_offline) {
    if (const auto adopted = state.trust_record.Load(options.trusted_root))
      fetcher->sources().SetPublishedReplicas(adopted->key_list.replicas);
  }
  ZENITH_ASSIGN_OR_RETURN(const VerifiedManifest latest,
                          FetchLatestManifest(*fetcher, options.trusted_root));
  if (options.tag.empty() || !has_new_tag) return OkStatus();
  const TreeReader reader([&](const ObjectRef& object) { return fetcher->GetObject(object); });
  ZENITH_ASSIGN_OR_RETURN(const Revision tagged, LookUpTag(reader, latest.manifest, options.tag));
  if (tagged.number >= live_number) return OkStatus();
  return FailedPreconditionError("the tag names revision {}, and a mount never goes back from {}",
                                 tagged.number, live_number);
}

}  // namespace

MountInputs DescribeInputs(const ClientOptions& options) {
  const FetcherOptions& fetch = options.fetch;
  const std::string urls = fmt::to_string(fmt::join(fetch.replica_urls, ","));
  const std::string routes = fmt::format("{} {} {} {}", fmt::join(fetch.proxy_urls, ","),
                                         fmt::join(fetch.backup_proxy_urls, ","),
                                         fetch.allow_direct, options.follows_published_replicas);
  return {.trusted_root = options.trusted_root.ToHex(),
          .cache_directory = options.cache_directory,
          .source_digest = fmt::format("{},{},{}", ComputeHash(urls), ComputeHash(routes),
                                       ComputeHash(options.tag))};
}

Status CheckReload(ClientOptions client, const MountServerOptions& server, const Identity& identity,
                   const Handover& handover, const SharedState& state) {
  // The trees of running jobs share their symlinks with the live tree.
  if (server.variants.ComputeDigest() != state.variant_digest)
    return MakeFixedOptionError("--variant");
  // Working directories and bind mounts would keep the live directories that they have.
  if (server.omits_live_tree != state.omits_live_tree)
    return MakeFixedOptionError("--no-live-tree");
  if (server.serves_attributes && state.omits_attributes)
    return MakeFixedOptionError("--no-xattrs");
  const MountInputs& current = handover.inputs;
  ZENITH_ASSIGN_OR_RETURN(const auto store, FindStoreDirectory(client.fetch));
  client.mount_id = ComputeMountId(client, handover.mount_point, store.value_or(""));
  ZENITH_RETURN_IF_ERROR(CheckRepository(client, current));
  if (!handover.is_trial) return OkStatus();
  ZENITH_RETURN_IF_ERROR(CheckStore(client, store.value_or(""), current));
  ZENITH_RETURN_IF_ERROR(CheckCacheDiskResponds(client.cache_directory));
  const bool can_serve_offline =
      LoadRecord(client, current).value_or(std::nullopt).has_value() &&
      IsInWorkerCache(client.cache_directory, state.nodes.GetLiveRevision().root.hash);
  return AddContext(CheckSources(client, current, identity, state, can_serve_offline),
                    can_serve_offline
                        ? "the new URL, proxy, tag or --pin-replicas does not work"
                        : "the cache lacks the live revision, so a reload needs a replica");
}

}  // namespace zenith
