// The origin's side of the publish protocol. See docs/publish-protocol.md.
#pragma once

#include <functional>
#include <future>
#include <mutex>
#include <string>
#include <thread>

#include "base/mutex.h"
#include "origin/committer.h"
#include "origin/link_index.h"
#include "origin/session_table.h"

namespace zenith {

class TraceLearner;

// Thread-safe. The references must outlive it.
class PublishService {
 public:
  struct Dependencies {
    Repository& repository;
    ContentIndex& index;
    Committer& committer;
    Replication& replication;
    TraceLearner& traces;
    CopyTargets copy_targets;
  };

  // Brings the deduplication index up to date in the background, once recovery has finished.
  explicit PublishService(const Dependencies& dependencies);

  // Authenticates and executes the encoded PublishRequest `body`, and returns the encoded reply.
  // Blocks on the disk, and for at most a few seconds on verification or the replicas.
  StatusOr<std::string> HandleRequest(std::string_view body, const HttpHeaders& headers);

 private:
  StatusOr<std::string> BeginSession(const SignedPublishRequest& request,
                                     const Principal& principal);
  StatusOr<std::string> HandleQuery(PublishSession& session, std::string_view message);
  StatusOr<std::string> FindLinks(std::string_view message);
  Status StoreObjects(PublishSession& session, const Principal& principal,
                      const std::vector<UploadObject>& objects);
  StatusOr<CommitReply> CommitChangeSet(PublishSession& session, const Principal& principal,
                                        const PublishRequest& request, const HttpHeaders& headers);
  // Starts `task`, a collection or a purge, unless `request` repeats the one that started the
  // latest. Returns an encoded CollectReply.
  StatusOr<std::string> PollMaintenance(
      const PublishRequest& request,
      std::function<StatusOr<std::string>(const std::stop_token&)> task);
  StatusOr<std::string> RunPurge(const PublicKey& signer, bool is_dry_session,
                                 const std::string& message, const std::stop_token& stop_token);
  StatusOr<std::string> RunCollection(const std::string& parameters,
                                      const std::stop_token& stop_token);
  StatusOr<std::string> DeleteTraces(const PublishSession& session, const Principal& principal,
                                     std::string_view message);
  void CatchUpIndex(const std::stop_token& stop_token);
  void ExpireSessions(const std::stop_token& stop_token);

  const Dependencies dependencies_;
  const TreeReader reader_;
  const ContentStorage storage_;
  ThreadPool file_threads_;
  LinkIndex link_index_;
  UploadFilter upload_filter_;
  SessionTable sessions_;

  // The first queries wait for the index to catch up, unless that takes long.
  std::promise<void> index_promise_;
  const std::shared_future<void> index_caught_up_ = index_promise_.get_future();
  std::once_flag index_wait_flag_;

  Mutex collection_mutex_;
  // Identifies the request of the latest PollMaintenance.
  std::string collection_key_ ABSL_GUARDED_BY(collection_mutex_);
  std::shared_future<StatusOr<std::string>> collection_result_ ABSL_GUARDED_BY(collection_mutex_);
  std::jthread collection_thread_;

  std::jthread index_thread_;
  std::jthread expiry_thread_;
};

}  // namespace zenith
