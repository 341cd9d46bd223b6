// Brings a repository up to a manifest that another node offers.
#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <string_view>
#include <vector>

#include "base/mutex.h"
#include "fetch/fetcher.h"
#include "format/trust.h"
#include "replica/repository.h"
#include "replica/status_query.h"
#include "replication/epoch_history.h"

namespace zenith {

// Each costs a thread.
inline constexpr int kDefaultParallelRequestCount = 64;

// Returns the options of a fetcher whose many requests share one link, so that each may be slow.
FetcherOptions MakeBulkFetcherOptions(std::vector<std::string> urls, int parallel_request_count);

struct SynchronizerOptions {
  // Unset means the root key of the repository's own key list. An empty repository then accepts
  // only a manifest that one of `own_signing_keys` has signed.
  std::optional<PublicKey> trusted_root;
  std::vector<PublicKey> own_signing_keys;
  std::vector<std::string> extra_source_urls;  // Of objects, after those that each call names.
  bool stripes_first_sync = false;             // An empty repository uses all sources at once.
  // For a replica. An origin's recovery adopts such a change despite its own proposal.
  bool refuses_superseded_key_changes = false;
  int parallel_request_count = kDefaultParallelRequestCount;
  std::stop_token stop_token;
  // Called after each commit.
  std::function<void()> on_head_changed;
  // See RepositoryCommitOptions. If set, it alone decides about irreparable objects.
  std::function<Status(const Manifest&)> check_objects;
};

// Thread-safe; syncs run one at a time.
class Synchronizer {
 public:
  Synchronizer(Repository* repository, SynchronizerOptions options)
      : repository_(*repository), options_(std::move(options)) {}

  // Returns OK once the repository holds `manifest_text` or something newer. Objects come from
  // `source_urls`, preferably from the one at `source_index`, which offered the manifest. A sync
  // that fails keeps what it has fetched, so the next one resumes.
  //
  // A manifest that voids the stored one counts as older if a later epoch supersedes it: that in
  // the repository's own record, or one of `peer_histories`. `cancel_token` ends only this sync.
  Status SyncTo(std::string_view manifest_text, const std::vector<std::string>& source_urls,
                size_t source_index, std::span<const EpochHistory> peer_histories = {},
                const std::stop_token& cancel_token = {});

  // FetchNodeStatus that fails for a node of another repository. An empty repository takes its
  // identity from the first manifest that it can verify, and until then accepts only empty nodes.
  StatusOr<NodeStatus> FetchOwnNodeStatus(HttpClient& http, const std::string& url,
                                          StatusRequest request, const std::stop_token& stop_token);

  // Syncs to the manifests of `query`, and sorts its responses newest first. Moves each response
  // that the repository cannot catch up with to the query's errors, so that it does not count
  // towards a quorum.
  void SyncToResponses(StatusQueryResult& query);

  // Fetches whatever the current manifest reaches and the repository lacks, outside the complete
  // catalogs. That is a full check for a restored copy, and nearly free otherwise.
  Status CompleteHead(const std::vector<std::string>& source_urls);

  // Returns the revisions, other than the head, that the repository retains and `manifest_text`
  // does not. Fails unless SyncTo would adopt that manifest. Reads from `source_url`, and stores
  // nothing.
  StatusOr<std::vector<uint64_t>> ListExpiredRevisions(std::string_view manifest_text,
                                                       const std::string& source_url);

  // Replaces the manifest by an earlier one of this repository, whose key list must be stored.
  Status ResetTo(std::string_view manifest_text, const std::vector<std::string>& source_urls);

  // Replaces the manifest by one that verifies without regard to the stored key list, as SyncTo
  // does in an empty directory.
  Status ReplaceHead(std::string_view manifest_text, const std::vector<std::string>& source_urls);

  // Later syncs pass each object that no source delivers to `loader`, unless that is null. If it
  // returns kNotFound, the object counts as lost, and the sync commits without it.
  void SetFallbackLoader(ObjectLoader loader);

  // Whether the last SyncTo of a newer manifest has failed for lack of space.
  bool IsDiskFull() const { return is_disk_full_; }
  int parallel_request_count() const { return options_.parallel_request_count; }

  // Returns an object that no source delivered, unless the manifest has changed since. Never
  // blocks.
  std::optional<Hash> GetMissingObject() const;

  // Returns the key list of the last change of signing keys that an epoch has superseded, unless
  // the stored key list has changed since. After ConfirmKeyList, no epoch supersedes `key_list`.
  std::optional<ObjectRef> GetIgnoredKeyList() const;
  void ConfirmKeyList(const ObjectRef& key_list);

 private:
  StatusOr<std::string> FetchObject(const ObjectRef& object);
  Status SelectSources(const std::vector<std::string>& source_urls)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  StatusOr<std::string> LoadKeyList(const ObjectRef& object);
  StatusOr<PublicKey> GetTrustedRoot(const Manifest& candidate);
  // Returns nullopt if the repository holds `manifest` or a newer one.
  StatusOr<std::optional<VerifiedManifest>> VerifyCandidate(
      std::string_view manifest_text, const Manifest& manifest,
      std::span<const EpochHistory> peer_histories) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  Status CheckKeyChangeIsCurrent(const RepositoryHead& next);
  Status VerifyManifestOf(const std::string& url, const NodeStatus& status);
  Status FetchAndCommit(std::string_view manifest_text) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  Repository& repository_;
  const SynchronizerOptions options_;
  std::atomic<bool> is_disk_full_ = false;

  Mutex mutex_;
  std::vector<std::string> source_urls_ ABSL_GUARDED_BY(mutex_);
  // Kept between syncs, with its open connections. The holder of mutex_ may replace it, and shares
  // it with the threads of its sync.
  std::unique_ptr<Fetcher> fetcher_;
  ObjectLoader fallback_loader_;  // Shared like fetcher_.

  mutable Mutex key_list_mutex_;
  std::optional<ObjectRef> ignored_key_list_ ABSL_GUARDED_BY(key_list_mutex_);
  ObjectRef confirmed_key_list_ ABSL_GUARDED_BY(key_list_mutex_);

  Mutex identity_mutex_;
  std::optional<RepositoryIdentity> learned_identity_ ABSL_GUARDED_BY(identity_mutex_);

  mutable Mutex missing_object_mutex_;
  std::optional<Hash> missing_object_ ABSL_GUARDED_BY(missing_object_mutex_);
};

}  // namespace zenith
