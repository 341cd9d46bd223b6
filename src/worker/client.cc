#include "worker/client.h"

#include <algorithm>

#include "base/logging.h"
#include "fetch/export_fetcher.h"
#include "fetch/peer_fetcher.h"
#include "worker/client_status.h"
#include "worker/content/catalog_storage.h"
#include "worker/content/empty_cache.h"
#include "worker/content/file_reader.h"
#include "worker/content/memory_budget.h"
#include "worker/content/worker_cache.h"
#include "worker/prefetch/prefetch_executor.h"
#include "worker/prefetch/prefetch_planner.h"
#include "worker/privilege/broker_client.h"
#include "worker/read_health.h"
#include "worker/revision/manifest_poller.h"
#include "worker/revision/proxy_discovery.h"
#include "worker/revision/revision_finder.h"
#include "worker/revision/revision_tracker.h"
#include "worker/revision/tag_follower.h"

namespace zenith {
namespace {

constexpr int kMaxPrefetchThreads = 8;
constexpr size_t kMaxQueuedPrefetchTasks = 4096;

class ClientImpl final : public Client {
 public:
  ClientImpl(ClientOptions options, std::unique_ptr<ErrorLog> errors,
             std::unique_ptr<ReadHealth> read_health, std::unique_ptr<Fetcher> fetcher,
             std::unique_ptr<DiskCache> disk)
      : options_(std::move(options)),
        errors_(std::move(errors)),
        read_health_(std::move(read_health)),
        fetcher_(std::move(fetcher)),
        disk_(std::move(disk)) {}
  ~ClientImpl() override {
    Stop();
    blocks_.Stop();
    relocator_.Stop();
    prefetch_pool_.WaitUntilIdle();
  }

  Status Start() {
    if (options_.enable_speculation) planner_.LoadIndex();
    ZENITH_RETURN_IF_ERROR(tracker_.Start());
    if (!options_.tag.empty()) ZENITH_RETURN_IF_ERROR(tag_follower_.Start());
    if (!ApplyFloor().ok()) {
      // A proxy may have sent an older copy of the manifest than another mount has seen.
      if (tracker_.Refresh(/*bypass_cache=*/true).ok() && !options_.tag.empty())
        tag_follower_.Update(/*may_advance=*/true);
      ZENITH_RETURN_IF_ERROR(ApplyFloor());
    }
    poller_.Start();
    return OkStatus();
  }

  uint64_t GetPurgeRevision() const {
    const auto adopted = tracker_.GetManifest();
    return adopted != nullptr ? adopted->manifest.purge_revision : 0;
  }
  bool IsAdoptedRoot(const Hash& object) const {
    const auto adopted = tracker_.GetManifest();
    return adopted != nullptr && adopted->manifest.root.hash == object;
  }
  bool MayBePurged(const Hash& object) const { return catalogs_.MayBePurged(object); }

  uint64_t GetFormatVersion() const override {
    return tracker_.GetManifest()->manifest.format_version;
  }
  Revision GetAdoptedRevision() const override { return tracker_.GetRevision(); }
  void SetAdoptionCallback(std::function<void(const Revision&)> callback) override {
    tracker_.SetAdoptionCallback(std::move(callback));
  }
  Status CheckRevocations() const override {
    std::optional<uint64_t> number = tag_follower_.FindVoidedRevision();
    if (!number) number = tracker_.FindVoidedRevision();
    if (!number) return OkStatus();
    return FailedPreconditionError(
        "a key revocation has voided revision {}; unmount and mount again", *number);
  }
  StatusOr<Revision> Refresh() override {
    ZENITH_RETURN_IF_ERROR(tracker_.Refresh(/*bypass_cache=*/true));
    return tracker_.GetRevision();
  }
  Status RefreshAndCheckReplicas() override {
    Status completeness;
    ZENITH_RETURN_IF_ERROR(tracker_.Refresh(/*bypass_cache=*/true,
                                            [&](const Status& cause) { completeness = cause; }));
    return completeness;
  }
  StatusOr<Revision> FindRevision(uint64_t number) override {
    return finder_.FindRevision(number, std::nullopt);
  }
  StatusOr<Revision> FindRevisionForJob(uint64_t number, uint32_t user_id) override {
    return finder_.FindRevision(number, user_id);
  }
  StatusOr<ResolvedTag> FindTag(std::string_view name, uint32_t user_id) override {
    return finder_.FindTag(name, user_id);
  }
  std::string DescribeFirstUncertainty(const Revision& first) const override {
    return finder_.DescribeFirstUncertainty(first);
  }
  bool IsOnline() const override { return tracker_.IsOnline(); }
  std::vector<Revision> ListLoggedRevisions() override {
    return tracker_.revision_log().ListRevisions(*tracker_.GetManifest());
  }
  std::vector<Revision> ListKeptRevisions() override {
    return tracker_.revision_log().ListKeptRevisions(*tracker_.GetManifest());
  }
  StatusOr<uint64_t> LoadRecordedNumber() override {
    return state_.LoadHighestNumber(*tracker_.GetManifest());
  }
  void RecordTreeUse(const ObjectRef& root) override {
    tracker_.catalog_renewer().RecordTreeUse(root);
  }
  void RecordRewrittenTree(const ObjectRef& old_root, const ObjectRef& new_root) override {
    tracker_.catalog_renewer().RecordRewrittenTree(old_root, new_root);
  }
  void ScheduleCatalogRenewal(const ObjectRef& target_root) override {
    if (!IsOnline()) return;
    tracker_.catalog_renewer().ScheduleRenewal(target_root, writer_.GetStatistics().finished_bytes);
  }
  TagFollower* GetTagFollower() override { return options_.tag.empty() ? nullptr : &tag_follower_; }
  TreeReader MakeReader(LoadContext& loads) override { return catalogs_.MakeReader(loads); }
  TreeReader MakeCacheReader(LoadContext& loads) override {
    return catalogs_.MakeCacheReader(loads);
  }
  bool IsCached(const BlockRef& block) const override {
    return blocks_.Locate(block) == BlockStore::Location::kLocal;
  }
  DiskCacheUsage GetDiskCacheUsage() const override {
    const DiskCacheStatistics disk = disk_->GetStatistics();
    return {disk.capacity_bytes,
            disk.used_bytes,
            writer_.GetStatistics().finished_bytes + disk.foreign_bytes,
            disk.entry_count,
            disk.max_entry_count,
            disk.added_entry_count};
  }
  uint64_t RenewBlock(const BlockRef& block) override {
    return disk_->Renew(block.hash) + disk_->Renew(block.pack.hash);
  }
  const TreeReader& GetBlockingReader() const override { return catalogs_.blocking_reader(); }
  const TreeReader& GetLocalReader() const override { return catalogs_.local_reader(); }
  const TreeReader& GetMemoryReader() const override { return catalogs_.memory_reader(); }
  Status Read(const Access& read, std::span<char> output, LoadContext& loads) override {
    return files_.Read(*read.entry, read.offset, output, loads);
  }
  StatusOr<bool> TryStoreBlocks(const Access& read, LoadContext& loads) override {
    ZENITH_ASSIGN_OR_RETURN(
        const std::vector<FileExtent> extents,
        catalogs_.MakeReader(loads).GetExtents(*read.entry, read.offset, read.length));
    return blocks_.TryStoreBlocks(ListBlocks(extents), loads);
  }
  Status StoreMetadata(const ObjectRef& root, const TreePath& path, bool is_recursive,
                       const std::function<bool()>& is_cancelled) override {
    const TreeReader reader = MakeStoringReader(catalogs_, blocks_, is_cancelled);
    ZENITH_RETURN_IF_ERROR(LoadCatalogs(reader, root, path, is_recursive));
    ZENITH_RETURN_IF_ERROR(tracker_.RestoreRecord());
    ZENITH_RETURN_IF_ERROR(AddContext(finder_.CacheTags(reader), "cannot cache the tags"));
    return tag_follower_.RestoreRecord(reader);
  }
  StatusOr<size_t> CountAbsentBlocks(std::span<const std::pair<Hash, Hash>> blocks,
                                     bool renews) override {
    return std::ranges::count_if(blocks, [&](const auto& block) {
      const Hash& entry = disk_->Contains(block.first) ? block.first : block.second;
      if (renews) disk_->Renew(entry);
      return !disk_->Contains(entry);
    });
  }
  void FinishCacheWrites(Duration timeout) override { blocks_.FinishWrites(timeout); }
  Status SyncCache() override { return disk_->SyncAllEntries(); }
  Duration GetFetchTimeout() const override { return options_.fetch.timeout; }
  Duration GetPinnedRetryTime() const override {
    const FetcherOptions& fetch = options_.fetch;
    return fetch.pinned_timeout > fetch.timeout ? fetch.pinned_timeout : Duration::zero();
  }
  AccessObserver* GetAccessObserver() override {
    return options_.enable_speculation ? &planner_ : options_.recorder;
  }
  void SetPreloadTarget(PreloadTarget* target) override { executor_.SetPreloadTarget(target); }
  void ReportIoError(std::string_view path, const Status& error, uint32_t user_id) override {
    io_errors_.Add();
    // The refusal of an unidentified caller is no fault of the mount, nor is a partial export.
    if (!absl::IsUnauthenticated(error) && !IsOutsideExportError(error))
      read_health_->RecordIoError();
    errors_->AddError(fmt::format("I/O error on {}: {}", Quote(path), error), user_id);
  }
  void ReportStall(bool has_failed) override {
    has_failed ? read_health_->RecordIoError() : read_health_->RecordLongWait();
  }
  Status CheckHealth() override {
    ZENITH_RETURN_IF_ERROR(read_health_->CheckReads(*fetcher_));
    ZENITH_RETURN_IF_ERROR(tracker_.CheckAdoption());
    return tag_follower_.CheckCacheRecord();
  }
  nlohmann::json GetStatus() const override {
    return FormatClientStatus({options_, tracker_, *fetcher_, *disk_, cache_checker_.RequestCheck(),
                               writer_.GetStatistics(), files_.counters(), *errors_,
                               io_errors_.value()});
  }
  Fetcher* GetReportFetcher() override { return options_.report_traces ? fetcher_.get() : nullptr; }
  std::pair<FileSystem*, std::string> GetReportDirectory() override {
    return {&state_.file_system(), state_.GetHintDirectory() + "/unsent-uses"};
  }
  uint64_t GetIoErrorCount() const override { return io_errors_.value(); }
  void Stop() override {
    executor_.Stop();
    planner_.FlushReports();
    fetcher_->Stop();
  }

 private:
  // Misses are normal in a store, so they wait for no throttle.
  Status RefreshAfterMiss() {
    if (options_.store == nullptr)
      return refresh_limiter_.Refresh([] { return true; }, ThrottlePolicy::kWait);
    const auto index = options_.store->GetIndex();
    const bool is_adopted = index != nullptr && index->manifest == tracker_.GetManifest()->bytes;
    if (is_adopted && !options_.store->TryBeginRecheck()) return OkStatus();
    return tracker_.Refresh(/*bypass_cache=*/true);
  }

  Status ApplyFloor() {
    const Revision first =
        options_.tag.empty() ? tracker_.GetRevision() : tag_follower_.GetRevision();
    return state_.ApplyFloor(first.number, *tracker_.GetManifest(),
                             tag_follower_.FindVoidedRevision().has_value());
  }

  const ClientOptions options_;
  const std::unique_ptr<ErrorLog> errors_;
  const std::unique_ptr<ReadHealth> read_health_;
  const std::unique_ptr<Fetcher> fetcher_;
  const std::unique_ptr<DiskCache> disk_;
  InstanceCounter io_errors_{"zenith_client_io_errors_total", "Errors returned to programs."};
  const std::shared_ptr<CatalogCache> catalog_cache_ =
      std::make_shared<CatalogCache>(GetShareBytes(kCatalogMemory));
  mutable DiskCacheChecker cache_checker_{*disk_};
  CacheWriter writer_{*disk_, *catalog_cache_, *errors_};
  BlockStore blocks_{*fetcher_, *disk_, writer_, *errors_, options_.fetch.timeout};
  ThreadPool prefetch_pool_{"prefetch", kMaxPrefetchThreads, kMaxQueuedPrefetchTasks};
  RefreshLimiter refresh_limiter_{[this] { return tracker_.Refresh(/*bypass_cache=*/true); }};
  ExtentRelocator relocator_{
      blocks_,
      {[this] { return tracker_.GetManifest(); }, [this] { return RefreshAfterMiss(); },
       [this] { return tracker_.IsOnline(); },
       [this] { return tracker_.revision_log().ListPurgeManifests(*tracker_.GetManifest()); },
       [this](LoadContext& loads) { return catalogs_.MakeCacheReader(loads); }}};
  CatalogStore catalogs_{blocks_, catalog_cache_, prefetch_pool_, &relocator_,
                         options_.store.get()};
  BlockCache block_cache_{[this] {
    const uint64_t catalog_bytes = GetShareBytes(kCatalogMemory);
    return GetShareBytes(kDecodedBlockMemory) + catalog_bytes -
           std::min(catalog_cache_->GetTotalCost(), catalog_bytes);
  }};
  FileReader files_{blocks_, catalogs_, block_cache_};
  PrefetchExecutor executor_{*fetcher_, blocks_, block_cache_, catalogs_,
                             std::min(options_.cache_bytes / 4, GetPageCacheLookaheadBytes())};
  PrefetchPlanner planner_{{*fetcher_, catalogs_, files_, executor_, *errors_, prefetch_pool_},
                           options_.report_traces,
                           options_.recorder};
  MountStateStore state_{options_, [this] { catalogs_.SyncObjects(); }, *errors_};
  RevisionTracker tracker_{options_, *fetcher_, catalogs_, state_, *errors_};
  RevisionFinder finder_{options_, tracker_, catalogs_, state_};
  TagFollower tag_follower_{options_, tracker_, catalogs_, state_};
  ManifestPoller poller_{*fetcher_, tracker_, *errors_};
};

}  // namespace

StatusOr<std::unique_ptr<Client>> Client::Open(ClientOptions options) {
  if (options.cache_directory.empty()) return InvalidArgumentError("cache_directory is empty");
  StoredProxyTable table = LoadProxyTable(options);
  const std::string old_text = table.text;
  ZENITH_RETURN_IF_ERROR(ResolveProxies(options.fetch, options.trusted_root, &table));
  if (table.text != old_text)
    SaveProxyTable(table.text, options.cache_directory, options.trusted_root);
  auto errors = std::make_unique<ErrorLog>();
  auto read_health = std::make_unique<ReadHealth>();
  FetcherOptions fetcher_options = options.fetch;
  fetcher_options.on_fetch_failed =
      std::bind_front(&ReadHealth::RecordFailedFetch, read_health.get());
  fetcher_options.on_request_error = [log = errors.get()](const Status& error) {
    log->AddWarning(std::string(GetMessage(error)));
  };
  ZENITH_ASSIGN_OR_RETURN(auto fetcher, CreateReaderFetcher(std::move(fetcher_options),
                                                            &options.store, GetStoreFileSystem()));
  if (options.store != nullptr) {
    options.follows_published_replicas = options.report_traces = false;
    if (options.tag.empty()) options.tag = kExportTag;
  }
  std::unique_ptr<DiskCache> disk = std::make_unique<EmptyCache>();
  if (options.caches_objects) {
    ZENITH_ASSIGN_OR_RETURN(disk, OpenWorkerCache(options.cache_directory, options.cache_bytes,
                                                  options.allows_direct_cache_writes,
                                                  /*is_restart=*/options.start_from_record,
                                                  options.waits_for_cache_lock));
  }
  options.peers.buffer_bytes = GetShareBytes(kPeerUploadMemory);
  // Null until the client exists. The client stops `fetcher` before it destroys its members.
  const auto opened_client = std::make_shared<std::atomic<const ClientImpl*>>();
  const auto get_purge_revision = [opened_client]() -> uint64_t {
    return *opened_client != nullptr ? opened_client->load()->GetPurgeRevision() : 0;
  };
  const auto may_be_purged = [opened_client](const Hash& object) {
    return *opened_client == nullptr || opened_client->load()->MayBePurged(object);
  };
  const auto is_adopted_root = [opened_client](const Hash& object) {
    return *opened_client != nullptr && opened_client->load()->IsAdoptedRoot(object);
  };
  if (const Status status = AddPeerExchange(fetcher, options.peers, disk.get(), get_purge_revision,
                                            may_be_purged, is_adopted_root);
      !status.ok()) {
    // The address may be absent, as while its link is down, and running jobs need the mount.
    if (!options.start_from_record) return status;
    errors->AddError(fmt::format("no blocks are exchanged with peers until a reload: {}", status));
  }
  auto client =
      std::make_unique<ClientImpl>(std::move(options), std::move(errors), std::move(read_health),
                                   std::move(fetcher), std::move(disk));
  *opened_client = client.get();
  ZENITH_RETURN_IF_ERROR(client->Start());
  return client;
}

}  // namespace zenith
