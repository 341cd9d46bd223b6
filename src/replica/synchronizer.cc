#include "replica/synchronizer.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <atomic>
#include <condition_variable>

#include "base/logging.h"
#include "base/metrics.h"
#include "base/mutex.h"
#include "catalog/revision_index.h"
#include "replica/record_file.h"
#include "replica/striped_fetcher.h"
#include "replica/tuning.h"
#include "replica/verified_head.h"
#include "replication/sync_order.h"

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

StatusOr<bool> HasLostKeyList(const Manifest& manifest, Repository& repository,
                              std::span<const EpochHistory> peer_histories) {
  std::vector<EpochHistory> histories(peer_histories.begin(), peer_histories.end());
  const replication::NodeRecord record = ReadNodeRecord(repository);
  if (record.epoch && record.key_list) histories.push_back({*record.epoch, *record.key_list});
  if (histories.empty() && record.IsEpochLost()) {
    return UnavailableError(
        "revision {} would void the stored revision, and the epoch record is unreadable",
        manifest.revision);
  }
  return IsSuperseded(histories, manifest.revision, manifest.key_list.hash);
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
  std::vector<std::string> urls = source_urls;
  for (const std::string& url : options_.extra_source_urls) {
    if (std::ranges::count(urls, url) == 0) urls.push_back(url);
  }
  ZENITH_ASSIGN_OR_RETURN(fetcher_, Fetcher::Create(MakeBulkFetcherOptions(
                                        std::move(urls), options_.parallel_request_count)));
  source_urls_ = source_urls;
  return OkStatus();
}

StatusOr<std::string> Synchronizer::FetchObject(const ObjectRef& object) {
  StatusOr<std::string> bytes = fetcher_->GetObject(object);
  const MutexLock lock(missing_object_mutex_);
  if (!bytes.ok() && !absl::IsCancelled(bytes.status())) missing_object_ = object.hash;
  return bytes;
}

void Synchronizer::SetFallbackLoader(ObjectLoader loader) {
  const MutexLock lock(mutex_);
  fallback_loader_ = std::move(loader);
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
    std::string_view manifest_text, const Manifest& manifest,
    std::span<const EpochHistory> peer_histories) {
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
  StatusOr<VerifiedManifest> current = VerifyHeadManifest(repository_, *head, root, loader);
  if (absl::IsUnauthenticated(current.status())) {
    // A backup may predate the rotation to `root`. The candidate must then follow under both keys.
    const PublicKey& stored_root = head->key_list.root_key;
    ZENITH_ASSIGN_OR_RETURN(auto candidate, VerifyManifest(manifest_text, root, nullptr, loader));
    ZENITH_ASSIGN_OR_RETURN(current, VerifyHeadManifest(repository_, *head, stored_root, loader));
    const auto next = VerifyNextManifest(manifest_text, stored_root, &*current, loader);
    ZENITH_RETURN_IF_ERROR(AddContext(next.status(), "the stored manifest does not match --trust"));
    candidate.lost_revocations = next->lost_revocations;
    // The origin has lost that rotation, and may have confirmed the stored revision since.
    if (manifest.revision <= head->manifest.revision) {
      return FailedPreconditionError(
          "revision {} matches --trust, but the later, stored revision {} does not; pass the "
          "previous root key, and repeat its rotation",
          manifest.revision, head->manifest.revision);
    }
    return candidate;
  }
  ZENITH_RETURN_IF_ERROR(current.status());
  ZENITH_ASSIGN_OR_RETURN(VerifiedManifest candidate,
                          VerifyNextManifest(manifest_text, root, &*current, loader));
  const ManifestOrder order = CompareManifests(candidate, *current);
  if (order == ManifestOrder::kConflicting && manifest.root != head->manifest.root) {
    return FailedPreconditionError("revision {} names another tree than the stored revision {}",
                                   manifest.revision, head->manifest.revision);
  }
  if (order != ManifestOrder::kNewer && order != ManifestOrder::kVoidsCurrent) return std::nullopt;
  if (manifest.revision > head->manifest.revision) return candidate;
  ZENITH_ASSIGN_OR_RETURN(const bool is_lost,
                          HasLostKeyList(manifest, repository_, peer_histories));
  const MutexLock lock(key_list_mutex_);
  if (!is_lost || manifest.key_list == confirmed_key_list_) return candidate;
  if (std::exchange(ignored_key_list_, manifest.key_list) != manifest.key_list) {
    LogWarning(
        "ignoring revision {} until its revocation of key {} proves to be confirmed; if the origin "
        "has lost it, repeat that key change",
        manifest.revision, head->manifest.signing_key.ToHex());
  }
  return std::nullopt;
}

// A replica with signing keys that the origin of its epoch has lost would refuse that origin for
// good. The check and the commit exclude a write of the record, so each acknowledgement of an epoch
// either reports the change or prevents it.
Status Synchronizer::CheckKeyChangeIsCurrent(const RepositoryHead& next) {
  const Manifest& manifest = next.manifest;
  const auto head = repository_.GetHead();
  if (!options_.refuses_superseded_key_changes || manifest.revision <= head->manifest.revision ||
      next.key_list.signing_keys == head->key_list.signing_keys ||
      !HasLostKeyList(manifest, repository_, {}).value_or(false)) {
    return OkStatus();
  }
  const MutexLock lock(key_list_mutex_);
  if (manifest.key_list == confirmed_key_list_) return OkStatus();
  ignored_key_list_ = manifest.key_list;
  return UnavailableError(
      "it changes the signing keys, and the origin of a later epoch has another key list; if that "
      "origin has lost the change, repeat it");
}

std::optional<ObjectRef> Synchronizer::GetIgnoredKeyList() const {
  const MutexLock lock(key_list_mutex_);
  return ignored_key_list_;
}

void Synchronizer::ConfirmKeyList(const ObjectRef& key_list) {
  const MutexLock lock(key_list_mutex_);
  confirmed_key_list_ = key_list;
  ignored_key_list_.reset();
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
  const bool is_striped =
      options_.stripes_first_sync && previous_head == nullptr && source_urls_.size() > 1;
  ZENITH_ASSIGN_OR_RETURN(const auto stripes,
                          StripedFetcher::Create(is_striped ? source_urls_ : ReplicaUrls(),
                                                 options_.parallel_request_count));
  const std::stop_callback on_stop(options_.stop_token, [&] { stripes->Stop(); });
  const auto fetch_object = [&](const ObjectRef& object) {
    budget.Acquire(object.size);
    StatusOr<std::string> bytes = stripes->GetObject(object);
    if (!bytes.ok()) bytes = FetchObject(object);
    if (!bytes.ok() && fallback_loader_) bytes = fallback_loader_(object);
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
      manifest_text,
      {.fetch_object = fetch_object,
       .thread_count = options_.parallel_request_count,
       .stop_token = options_.stop_token,
       .ignore_lost_objects = fallback_loader_ != nullptr,
       .ignore_irreparable_objects = options_.check_objects != nullptr,
       .check_objects = has_changed ? options_.check_objects : nullptr,
       .check_head = std::bind_front(&Synchronizer::CheckKeyChangeIsCurrent, this)}));
  if (has_changed) {
    const MutexLock lock(missing_object_mutex_);
    missing_object_.reset();
  }
  if (previous_head && previous_head->key_list != repository_.GetHead()->key_list) {
    const MutexLock lock(key_list_mutex_);
    ignored_key_list_.reset();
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
                            const std::vector<std::string>& source_urls, size_t source_index,
                            std::span<const EpochHistory> peer_histories,
                            const std::stop_token& cancel_token) {
  ZENITH_ASSIGN_OR_RETURN(const Manifest manifest, DecodeManifest(manifest_text));
  if (const auto head = repository_.GetHead(); head && head->text == manifest_text) {
    return OkStatus();
  }
  const MutexLock lock(mutex_);
  ZENITH_RETURN_IF_ERROR(SelectSources(source_urls));
  // A stopped fetcher stays stopped. This runs after both callbacks are destroyed.
  const absl::Cleanup drop_stopped_fetcher = [&] {
    if (cancel_token.stop_requested()) fetcher_.reset();
  };
  const std::stop_callback on_stop(options_.stop_token, [this] { fetcher_->Stop(); });
  const std::stop_callback on_cancel(cancel_token, [this] { fetcher_->Stop(); });
  ZENITH_ASSIGN_OR_RETURN(const auto candidate,
                          VerifyCandidate(manifest_text, manifest, peer_histories));
  if (!candidate) return OkStatus();
  // The record is written before the commit and removed after it, so a crash loses no change.
  const bool has_lost_change = candidate->HasLostKeyChange();
  if (has_lost_change) ZENITH_RETURN_IF_ERROR(RecordLostKeyChanges(repository_, *candidate));
  fetcher_->sources().ReportReplicaRevision(static_cast<int>(source_index), manifest.revision);
  const Status status = FetchAndCommit(manifest_text);
  is_disk_full_ = absl::IsResourceExhausted(status);
  ZENITH_RETURN_IF_ERROR(
      AddContext(status, fmt::format("cannot sync to revision {}", manifest.revision)));
  return has_lost_change ? OkStatus() : RecordLostKeyChanges(repository_, *candidate);
}

Status Synchronizer::VerifyManifestOf(const std::string& url, const NodeStatus& status) {
  if (!status.revision) return UnavailableError("the node has no manifest yet");
  const MutexLock lock(mutex_);
  ZENITH_RETURN_IF_ERROR(SelectSources({url}));
  const std::stop_callback on_stop(options_.stop_token, [this] { fetcher_->Stop(); });
  return VerifyCandidate(status.manifest, status.decoded_manifest, {}).status();
}

StatusOr<NodeStatus> Synchronizer::FetchOwnNodeStatus(HttpClient& http, const std::string& url,
                                                      StatusRequest request,
                                                      const std::stop_token& stop_token) {
  if (const auto head = repository_.GetHead()) request.repository = head->identity;
  ZENITH_ASSIGN_OR_RETURN(NodeStatus status, FetchNodeStatus(http, url, request, stop_token));
  if (request.repository || !status.repository) return status;
  const MutexLock lock(identity_mutex_);
  if (!learned_identity_) {
    ZENITH_RETURN_IF_ERROR(VerifyManifestOf(url, status));
    learned_identity_ = status.repository;
  }
  ZENITH_RETURN_IF_ERROR(CheckRepositoryIdentity(status, learned_identity_));
  return status;
}

void Synchronizer::SyncToResponses(StatusQueryResult& query) {
  SyncNewestFirst(query, [this](const NodeStatus& status, const ReplicaUrls& urls, size_t index,
                                std::span<const EpochHistory> histories) {
    return SyncTo(status.manifest, urls, index, histories);
  });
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

StatusOr<std::vector<uint64_t>> Synchronizer::ListExpiredRevisions(std::string_view manifest_text,
                                                                   const std::string& source_url) {
  ZENITH_ASSIGN_OR_RETURN(const Manifest manifest, DecodeManifest(manifest_text));
  const MutexLock lock(mutex_);
  ZENITH_RETURN_IF_ERROR(SelectSources({source_url}));
  const std::stop_callback on_stop(options_.stop_token, [this] { fetcher_->Stop(); });
  ZENITH_ASSIGN_OR_RETURN(const auto candidate, VerifyCandidate(manifest_text, manifest, {}));
  const auto head = repository_.GetHead();
  if (!candidate || head == nullptr) {
    return FailedPreconditionError("revision {} follows no stored revision", manifest.revision);
  }
  const TreeReader reader([this](const ObjectRef& object) {
    StatusOr<std::string> bytes = repository_.objects().Get(object);
    return bytes.ok() ? bytes : fetcher_->GetObject(object);
  });
  ZENITH_ASSIGN_OR_RETURN(const auto own_index,
                          RevisionIndex::Open(reader, head->manifest.revision_index));
  ZENITH_ASSIGN_OR_RETURN(const auto next_index,
                          RevisionIndex::Open(reader, manifest.revision_index));
  ZENITH_ASSIGN_OR_RETURN(const auto records, own_index.ListRevisions());
  std::vector<uint64_t> revisions;
  for (const RevisionRecord& record : records) {
    ZENITH_ASSIGN_OR_RETURN(const auto retained, next_index.FindRevision(record.revision));
    if (!retained && record.revision != head->manifest.revision)
      revisions.push_back(record.revision);
  }
  return revisions;
}

Status Synchronizer::ReplaceHead(std::string_view manifest_text,
                                 const std::vector<std::string>& source_urls) {
  ZENITH_ASSIGN_OR_RETURN(const Manifest manifest, DecodeManifest(manifest_text));
  const MutexLock lock(mutex_);
  ZENITH_RETURN_IF_ERROR(SelectSources(source_urls));
  const std::stop_callback on_stop(options_.stop_token, [this] { fetcher_->Stop(); });
  ZENITH_ASSIGN_OR_RETURN(const PublicKey root, GetTrustedRoot(manifest));
  const ObjectLoader loader = std::bind_front(&Synchronizer::LoadKeyList, this);
  ZENITH_RETURN_IF_ERROR(VerifyManifest(manifest_text, root, nullptr, loader).status());
  return FetchAndCommit(manifest_text);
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
