#include "worker/client.h"

#include <algorithm>

#include "base/logging.h"
#include "fetch/peer_fetcher.h"
#include "worker/client_status.h"
#include "worker/content/file_reader.h"
#include "worker/content/worker_cache.h"
#include "worker/prefetch/speculator.h"
#include "worker/prefetch/trace/profile_recorder.h"
#include "worker/read_health.h"
#include "worker/revision/manifest_poller.h"
#include "worker/revision/revision_finder.h"
#include "worker/revision/revision_tracker.h"

namespace zenith {
namespace {

constexpr uint64_t kCatalogCacheBytes = 48 * kMiB;
constexpr std::chrono::milliseconds kSlowReadTime{20};
constexpr int kMaxPrefetchThreads = 16;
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
    prefetch_pool_.WaitUntilIdle();
    objects_.WaitForWrites();
  }

  Status Start() {
    ZENITH_RETURN_IF_ERROR(tracker_.Start());
    poller_.Start();
    return OkStatus();
  }

  Revision GetAdoptedRevision() const override { return tracker_.GetRevision(); }
  void SetAdoptionCallback(std::function<void(const Revision&)> callback) override {
    tracker_.SetAdoptionCallback(std::move(callback));
  }
  bool IsRevisionVoided(const Revision& revision) const override {
    return tracker_.IsVoided(revision);
  }
  StatusOr<Revision> Refresh() override {
    ZENITH_RETURN_IF_ERROR(tracker_.Refresh(/*bypass_cache=*/true));
    return tracker_.GetRevision();
  }
  StatusOr<Revision> FindRevision(uint64_t number) override { return finder_.FindRevision(number); }
  StatusOr<ResolvedTag> FindTag(std::string_view name) override { return finder_.FindTag(name); }
  const TreeReader& GetTreeReader(FetchMode mode) const override {
    return mode == FetchMode::kBlocking ? blocking_reader_ : non_blocking_reader_;
  }
  StatusOr<size_t> Read(const Entry& file, uint64_t offset, std::span<char> output,
                        const AccessContext& context, FetchMode mode) override;
  void SetPreloadHandler(PreloadHandler handler) override {
    preloads_.SetHandler(std::move(handler));
  }
  void ObserveListing(const AccessContext& context) override {
    if (options_.enable_speculation) speculator_.ObserveListing(context);
  }
  void ReportIoError(std::string_view path, const Status& error, uint32_t user_id) override {
    io_errors_.Add();
    read_health_->RecordIoError();
    errors_->AddError(fmt::format("I/O error on {}: {}", Quote(path), error), user_id);
  }
  Status CheckHealth() override {
    ZENITH_RETURN_IF_ERROR(read_health_->CheckReads(*fetcher_));
    return tracker_.CheckAdoption();
  }
  nlohmann::json GetStatus() const override {
    return FormatClientStatus(
        {options_, tracker_, *fetcher_, *disk_, files_.counters(), *errors_, io_errors_.value()});
  }
  void Stop() override {
    fetcher_->Stop();
    objects_.WaitForWrites();
  }

 private:
  TreeReader MakeTreeReader(FetchMode mode) {
    return TreeReader([this, mode](const ObjectRef& ref) { return objects_.Load(ref, mode); },
                      catalog_cache_);
  }

  const ClientOptions options_;
  const std::unique_ptr<ErrorLog> errors_;
  const std::unique_ptr<ReadHealth> read_health_;
  const std::unique_ptr<Fetcher> fetcher_;
  const std::unique_ptr<DiskCache> disk_;
  InstanceCounter io_errors_{"zenith_client_io_errors_total", "Errors returned to programs."};
  const std::shared_ptr<CatalogCache> catalog_cache_ =
      std::make_shared<CatalogCache>(kCatalogCacheBytes);
  ObjectCache objects_{*fetcher_, *disk_, *catalog_cache_, *errors_};
  BlockFetcher block_fetcher_{*fetcher_, objects_, [this] { preloads_.ReleaseReadyLists(); }};
  PreloadQueue preloads_{block_fetcher_};
  BlockCache block_cache_{block_fetcher_, *catalog_cache_};
  FileReader files_{block_fetcher_, block_cache_};
  const TreeReader blocking_reader_ = MakeTreeReader(FetchMode::kBlocking);
  const TreeReader non_blocking_reader_ = MakeTreeReader(FetchMode::kNonBlocking);
  Prefetcher prefetcher_{*fetcher_, objects_, block_fetcher_, block_cache_};
  ThreadPool prefetch_pool_{"prefetch", kMaxPrefetchThreads, kMaxQueuedPrefetchTasks};
  Speculator speculator_{{.blocking_reader = blocking_reader_,
                          .non_blocking_reader = non_blocking_reader_,
                          .objects = objects_,
                          .files = files_,
                          .blocks = block_fetcher_,
                          .block_cache = block_cache_,
                          .prefetcher = prefetcher_,
                          .preloads = preloads_,
                          .errors = *errors_,
                          .pool = prefetch_pool_,
                          .max_lookahead_bytes = options_.cache_bytes / 4}};
  RevisionTracker tracker_{options_, *fetcher_, objects_, *errors_};
  RevisionFinder finder_{options_, fetcher_->sources(), tracker_, blocking_reader_,
                         non_blocking_reader_};
  ManifestPoller poller_{*fetcher_, tracker_, *errors_};
};

StatusOr<size_t> ClientImpl::Read(const Entry& file, uint64_t offset, std::span<char> output,
                                  const AccessContext& context, FetchMode mode) {
  if (offset >= file.size || output.empty()) return 0;
  output = output.first(std::min<uint64_t>(output.size(), file.size - offset));
  ZENITH_ASSIGN_OR_RETURN(const std::vector<FileExtent> extents,
                          GetTreeReader(mode).GetExtents(file, offset, output.size()));
  if (options_.enable_speculation && !context.is_preload) {
    speculator_.ObserveRead(context, file, offset, extents);
  }
  const MonotonicTime start_time = GetMonotonicTime();
  ZENITH_RETURN_IF_ERROR(files_.StartLoading(extents, mode));
  ZENITH_RETURN_IF_ERROR(files_.CopyExtents(extents, offset, output, mode));
  if (const Duration wait = GetMonotonicTime() - start_time; wait >= kSlowReadTime) {
    LogDebug("waited {:.3f} s for {} at {}", ToSeconds(wait), Quote(context.path), offset);
  }
  if (options_.recorder != nullptr) {
    options_.recorder->RecordRead(context.path, file.size, offset, output.size());
  }
  return output.size();
}

}  // namespace

StatusOr<std::unique_ptr<Client>> Client::Open(ClientOptions options) {
  if (options.cache_directory.empty()) return InvalidArgumentError("cache_directory is empty");
  auto errors = std::make_unique<ErrorLog>();
  auto read_health = std::make_unique<ReadHealth>();
  FetcherOptions fetcher_options = options.fetch;
  fetcher_options.on_fetch_failed =
      std::bind_front(&ReadHealth::RecordFailedFetch, read_health.get());
  fetcher_options.on_request_error = [log = errors.get()](const Status& error) {
    log->AddWarning(std::string(GetMessage(error)));
  };
  ZENITH_ASSIGN_OR_RETURN(auto fetcher, Fetcher::Create(std::move(fetcher_options)));
  ZENITH_ASSIGN_OR_RETURN(auto disk, OpenWorkerCache(options.cache_directory, options.cache_bytes));
  ZENITH_ASSIGN_OR_RETURN(fetcher, AddPeerExchange(std::move(fetcher), options.peers, disk.get()));
  auto client =
      std::make_unique<ClientImpl>(std::move(options), std::move(errors), std::move(read_health),
                                   std::move(fetcher), std::move(disk));
  ZENITH_RETURN_IF_ERROR(client->Start());
  return client;
}

}  // namespace zenith
