#include "replica/synchronizer.h"

#include <algorithm>
#include <atomic>
#include <condition_variable>

#include "base/logging.h"
#include "base/metrics.h"
#include "base/mutex.h"
#include "replica/tuning.h"

namespace zenith {
namespace {

// Limits the bytes of the objects in flight. Thread-safe.
class ByteBudget {
 public:
  explicit ByteBudget(uint64_t limit_bytes) : limit_bytes_(limit_bytes) {}

  // The last acquisition may exceed the limit, so that a large object never starves.
  void Acquire(uint64_t byte_count) {
    MutexLock lock(mutex_);
    released_.wait(
        lock, [&]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) { return used_bytes_ < limit_bytes_; });
    used_bytes_ += byte_count;
  }

  void Release(uint64_t byte_count) {
    const MutexLock lock(mutex_);
    used_bytes_ -= byte_count;
    released_.notify_all();
  }

 private:
  const uint64_t limit_bytes_;
  Mutex mutex_;
  std::condition_variable released_;
  uint64_t used_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
};

constexpr uint64_t kMaxTrustRecordBytes = 256 * kMiB;

// The file holds a trust record while the manifest's chain omits a rotation of the root key.
std::string GetLostRotationPath(const Repository& repository) {
  return repository.state_directory() + "/lost-rotation";
}

// Returns the recorded VerifiedManifest::lost_rotation_chain. A record that is corrupt, or that
// was written under another `trusted_root`, counts as none.
StatusOr<std::vector<std::string>> LoadLostRotation(const Repository& repository,
                                                    const PublicKey& trusted_root) {
  const std::string path = GetLostRotationPath(repository);
  const StatusOr<std::string> bytes =
      ReadFile(repository.file_system(), path, kMaxTrustRecordBytes);
  if (absl::IsNotFound(bytes.status())) return std::vector<std::string>();
  ZENITH_RETURN_IF_ERROR(bytes.status());
  const StatusOr<VerifiedManifest> record = DecodeTrustRecord(*bytes, trusted_root);
  if (record.ok()) return record->lost_rotation_chain;
  LogWarning("ignoring {}: {}", path, record.status());
  return std::vector<std::string>();
}

}  // namespace

FetcherOptions MakeBulkFetcherOptions(std::vector<std::string> urls, int parallel_request_count) {
  FetcherOptions options;
  options.replica_urls = std::move(urls);
  options.max_concurrent_fetches = parallel_request_count;
  return options;
}

Status Synchronizer::SelectSources(const std::vector<std::string>& source_urls) {
  if (fetcher_ != nullptr && source_urls == source_urls_) return OkStatus();
  ZENITH_ASSIGN_OR_RETURN(fetcher_, Fetcher::Create(MakeBulkFetcherOptions(
                                        source_urls, options_.parallel_request_count)));
  source_urls_ = source_urls;
  return OkStatus();
}

StatusOr<std::string> Synchronizer::FetchObject(const ObjectRef& object) {
  StatusOr<std::string> bytes = fetcher_->GetObject(object);
  const MutexLock lock(missing_object_mutex_);
  if (!bytes.ok()) missing_object_ = object.hash;
  return bytes;
}

std::optional<Hash> Synchronizer::GetMissingObject() const {
  const MutexLock lock(missing_object_mutex_);
  return missing_object_;
}

StatusOr<std::string> Synchronizer::LoadKeyList(const ObjectRef& object) {
  if (object.size > kMaxKeyListBytes) return DataLossError("key list {} is too large", object.hash);
  StatusOr<std::string> bytes = repository_.objects().Get(object);
  return bytes.ok() ? bytes : FetchObject(object);
}

StatusOr<PublicKey> Synchronizer::GetTrustedRoot(const Manifest& candidate) {
  if (options_.trusted_root) return *options_.trusted_root;
  if (const auto head = repository_.GetHead()) return head->key_list.root_key;
  if (std::ranges::count(options_.own_signing_keys, candidate.signing_key) == 0) {
    return UnauthenticatedError("revision {} is not signed by the given key; pass --trust root.pub",
                                candidate.revision);
  }
  ZENITH_ASSIGN_OR_RETURN(const std::string bytes, LoadKeyList(candidate.key_list));
  ZENITH_ASSIGN_OR_RETURN(const KeyList key_list, DecodeKeyList(bytes));
  return key_list.root_key;
}

StatusOr<std::optional<VerifiedManifest>> Synchronizer::VerifyCandidate(
    std::string_view manifest_text, const Manifest& manifest) {
  const auto head = repository_.GetHead();
  const ObjectLoader loader = [this](const ObjectRef& object) { return LoadKeyList(object); };
  if (head != nullptr) {
    if (manifest.repository_name != head->manifest.repository_name) {
      return FailedPreconditionError("the manifest is of repository {}, not {}",
                                     manifest.repository_name, head->manifest.repository_name);
    }
    const bool is_behind = manifest.revision < head->manifest.revision &&
                           manifest.key_list_number <= head->manifest.key_list_number;
    if (is_behind || manifest_text == head->text) return std::nullopt;
  }
  ZENITH_ASSIGN_OR_RETURN(const PublicKey root, GetTrustedRoot(manifest));
  if (head == nullptr) return VerifyManifest(manifest_text, root, nullptr, loader);
  ZENITH_ASSIGN_OR_RETURN(auto current, VerifyManifest(head->text, root, nullptr, loader));
  ZENITH_ASSIGN_OR_RETURN(current.lost_rotation_chain, LoadLostRotation(repository_, root));
  ZENITH_ASSIGN_OR_RETURN(VerifiedManifest candidate,
                          VerifyNextManifest(manifest_text, root, &current, loader));
  const ManifestOrder order = CompareManifests(candidate, current);
  if (order == ManifestOrder::kConflicting && manifest.root != head->manifest.root) {
    return FailedPreconditionError("revision {} names another tree than the stored revision {}",
                                   manifest.revision, head->manifest.revision);
  }
  if (order != ManifestOrder::kNewer && order != ManifestOrder::kVoidsCurrent) return std::nullopt;
  return candidate;
}

Status Synchronizer::FetchAndCommit(std::string_view manifest_text) {
  static Counter& total_objects =
      GetCounter("zenith_sync_objects_total", "Objects fetched by sync.");
  static Counter& total_bytes = GetCounter("zenith_sync_bytes_total", "Bytes fetched by sync.");
  const MonotonicTime start_time = GetMonotonicTime();
  const auto previous_head = repository_.GetHead();
  std::atomic<uint64_t> object_count = 0;
  std::atomic<uint64_t> byte_count = 0;
  ByteBudget budget(options_.parallel_request_count * replica_tuning::kBytesInFlightPerRequest);
  const auto fetch_object = [&](const ObjectRef& object) {
    budget.Acquire(object.size);
    StatusOr<std::string> bytes = FetchObject(object);
    budget.Release(object.size);
    if (!bytes.ok()) return bytes;
    ++object_count;
    byte_count += object.size;
    total_objects.Increment();
    total_bytes.Increment(static_cast<double>(object.size));
    return bytes;
  };
  const bool has_changed = previous_head == nullptr || previous_head->text != manifest_text;
  ZENITH_RETURN_IF_ERROR(repository_.Commit(
      manifest_text, {.fetch_object = fetch_object,
                      .thread_count = options_.parallel_request_count,
                      .stop_token = options_.stop_token,
                      .ignore_irreparable_objects = options_.check_objects != nullptr,
                      .check_objects = has_changed ? options_.check_objects : nullptr}));
  if (has_changed) {
    const MutexLock lock(missing_object_mutex_);
    missing_object_.reset();
  }
  if (options_.on_head_changed) options_.on_head_changed();
  if (has_changed || object_count > 0) {
    LogInfo("synced to revision {}: {} objects, {}, {:.2f} s",
            repository_.GetHead()->manifest.revision, object_count.load(),
            FormatByteSize(byte_count), ToSeconds(GetMonotonicTime() - start_time));
  }
  return OkStatus();
}

Status Synchronizer::SyncTo(std::string_view manifest_text,
                            const std::vector<std::string>& source_urls, size_t source_index) {
  ZENITH_ASSIGN_OR_RETURN(const Manifest manifest, DecodeManifest(manifest_text));
  if (const auto head = repository_.GetHead(); head && head->text == manifest_text) {
    return OkStatus();
  }
  const MutexLock lock(mutex_);
  ZENITH_RETURN_IF_ERROR(SelectSources(source_urls));
  const std::stop_callback on_stop(options_.stop_token, [this] { fetcher_->Stop(); });
  ZENITH_ASSIGN_OR_RETURN(const auto candidate, VerifyCandidate(manifest_text, manifest));
  if (!candidate) return OkStatus();
  // The record is written before the commit and removed after it, so a crash loses no rotation.
  const std::string record_path = GetLostRotationPath(repository_);
  const bool is_rotation_lost = !candidate->lost_rotation_chain.empty();
  if (is_rotation_lost) {
    ZENITH_RETURN_IF_ERROR(
        WriteFileDurably(repository_.file_system(), record_path, EncodeTrustRecord(*candidate)));
  }
  fetcher_->sources().ReportReplicaRevision(static_cast<int>(source_index), manifest.revision);
  ZENITH_RETURN_IF_ERROR(AddContext(FetchAndCommit(manifest_text),
                                    fmt::format("cannot sync to revision {}", manifest.revision)));
  if (is_rotation_lost) return OkStatus();
  const Status status = repository_.file_system().RemoveFile(record_path);
  return absl::IsNotFound(status) ? OkStatus() : status;
}

void Synchronizer::SyncToResponses(StatusQueryResult& query) {
  std::vector<NodeResponse> responses = std::exchange(query.responses, {});
  std::ranges::sort(responses, std::greater(),
                    [](const NodeResponse& response) { return response.status.revision; });
  std::vector<std::string> urls;
  for (const NodeResponse& response : responses) urls.push_back(response.url);
  for (size_t index = 0; index < responses.size(); ++index) {
    const std::string& manifest = responses[index].status.manifest;
    const Status status = manifest.empty() ? OkStatus() : SyncTo(manifest, urls, index);
    if (status.ok()) {
      query.responses.push_back(std::move(responses[index]));
    } else {
      query.errors.push_back(fmt::format("{}: {}", urls[index], status));
    }
  }
}

Status Synchronizer::CompleteHead(const std::vector<std::string>& source_urls) {
  const MutexLock lock(mutex_);
  const auto head = repository_.GetHead();
  if (head == nullptr) return UnavailableError("no manifest is stored");
  ZENITH_RETURN_IF_ERROR(SelectSources(source_urls));
  const std::stop_callback on_stop(options_.stop_token, [this] { fetcher_->Stop(); });
  return AddContext(FetchAndCommit(head->text),
                    fmt::format("revision {} is incomplete", head->manifest.revision));
}

Status Synchronizer::ResetTo(std::string_view manifest_text,
                             const std::vector<std::string>& source_urls) {
  ZENITH_ASSIGN_OR_RETURN(const Manifest manifest, DecodeManifest(manifest_text));
  ZENITH_ASSIGN_OR_RETURN(const std::string bytes, repository_.objects().Get(manifest.key_list));
  ZENITH_ASSIGN_OR_RETURN(const KeyList key_list, DecodeKeyList(bytes));
  if (!key_list.HasSigningKey(manifest.signing_key)) {
    return UnauthenticatedError("revision {} is signed by an unlisted key", manifest.revision);
  }
  const MutexLock lock(mutex_);
  ZENITH_RETURN_IF_ERROR(SelectSources(source_urls));
  const std::stop_callback on_stop(options_.stop_token, [this] { fetcher_->Stop(); });
  return FetchAndCommit(manifest_text);
}

}  // namespace zenith
