// The publishes in progress, and the refusal of replayed requests.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <memory>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/lru_cache.h"
#include "base/mutex.h"
#include "format/publish_messages.h"
#include "format/publish_request.h"
#include "origin/purge/upload_filter.h"
#include "origin/tree_verifier.h"
#include "origin/upload_copier.h"

namespace zenith {

// What a session needs until its commit is confirmed.
struct SessionUploads {
  std::unique_ptr<TreeVerifier> verifier;
  std::unique_ptr<UploadCopier> copier;
  std::shared_ptr<const UploadFilter::Interval> purge_interval;
};

struct PublishSession {
  // Returns kUnknownSessionCode if the session is finished.
  StatusOr<SessionUploads*> GetUploads() const;

  std::string id;
  PublicKey signer;
  std::string publish_id;
  bool dry_run = false;
  uint64_t start_revision = 0;  // Of the manifest at which the session began.
  MonotonicTime start_time;
  std::shared_ptr<SessionUploads> uploads;  // Null once it is finished.
};

// A session id is random and lives in memory only, so a recorded request is worthless in any other
// session, at any other origin, and after a restart. No clock has to agree. Thread-safe.
class SessionTable {
 public:
  static constexpr size_t kMaxSessionCount = 1024;
  static constexpr Duration kIdleTimeout = std::chrono::hours(1);

  // Gives `session` its id and adds it, after removing the one that expires next if the table is
  // full. Refuses a `nonce` that it has seen recently.
  StatusOr<std::shared_ptr<PublishSession>> AddSession(PublishSession session,
                                                       const std::string& nonce, MonotonicTime now);

  // Returns the session of `request` and uses up its sequence number. Errors: kUnknownSessionCode,
  // kPermissionDenied for another signer, and kUnavailable for a number that was used.
  StatusOr<std::shared_ptr<PublishSession>> AcceptRequest(const SignedPublishRequest& request,
                                                          MonotonicTime now);

  // Releases the leases of a session whose commit is confirmed. For a while, a retry is still
  // answered and a replay still recognized, so the client cannot take either for a refusal.
  void FinishSession(const PublishSession& session, MonotonicTime now);

  void RemoveSession(const std::string& session_id);
  void RemoveExpiredSessions(MonotonicTime now);
  std::vector<std::shared_ptr<SessionUploads>> ListUploads();

 private:
  static constexpr Duration kFinishedTimeout = std::chrono::minutes(5);
  static constexpr size_t kSequenceWindowSize = 1024;
  static constexpr size_t kMaxNonceCount = 65536;

  struct Slot {
    std::shared_ptr<PublishSession> session;
    MonotonicTime expiry_time;
    bool is_finished = false;
    // The highest numbers seen. Once the window is full, lower ones are refused as well.
    absl::btree_set<uint64_t> sequence_numbers;
  };

  void ReportSessionCount() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  Mutex mutex_;  // Sessions are destroyed outside it.
  absl::flat_hash_map<std::string, Slot> slots_ ABSL_GUARDED_BY(mutex_);
  LruCache<std::string, bool> nonces_ ABSL_GUARDED_BY(mutex_){kMaxNonceCount};
};

}  // namespace zenith
