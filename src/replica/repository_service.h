// The read protocol of an origin or a replica: the manifest, objects and the status.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "base/clock.h"
#include "base/mutex.h"
#include "base/thread_pool.h"
#include "http/protocol.h"
#include "http/server.h"
#include "replica/object_repairer.h"
#include "replica/purge_sweeper.h"
#include "replica/repository.h"
#include "replica/timestamp_store.h"
#include "replication/node_status.h"

namespace zenith {

// On manifest responses: kOriginRole or kReplicaRole. A static web server sends none.
inline constexpr std::string_view kRoleHeader = "Zenith-Role";
// On the response to a manifest request with a kNonceParameter: the result of
// ComputeManifestDigest.
inline constexpr std::string_view kDigestHeader = "Zenith-Digest";

// Ties a manifest and its server's role to one request, so that a replay is noticed.
std::string ComputeManifestDigest(std::string_view nonce, std::string_view role,
                                  std::string_view manifest_text);

// Objects and the status are served from the start, the manifest only while `is_serving`. An object
// is verified before it is sent; one that is absent or corrupt is fetched from another node first.
// Thread-safe. The HTTP server must stop before this is destroyed.
class RepositoryService {
 public:
  // `add_status` fills in what only the role knows. It runs after the head has been read, which the
  // replication protocol relies on, and like `is_serving` must not block. The result of
  // `get_status_key`, which must not block either, signs the status.
  RepositoryService(Repository* repository, ObjectRepairer* repairer, std::string_view role,
                    std::string instance, std::function<bool()> is_serving,
                    std::function<void(NodeStatus&)> add_status,
                    std::function<std::optional<PrivateKey>()> get_status_key);

  // Answers any request, with an error if it is not part of the read protocol. Never blocks.
  void HandleRequest(const HttpRequest& request, const HttpResponder& responder);

  // Declares that the objects of `manifest_text` are about to be deleted.
  void WithholdManifest(std::string manifest_text);
  // Fails while a replica withholds its manifest: after WithholdManifest, or because it lacks an
  // object that a source may have.
  Status CheckHeadIsComplete() const;
  void UpdateServingGauge() const;

  // Answers the waiting long polls. Call it after every commit.
  void NotifyHeadChanged();

  NodeStatus GetStatus() const;
  HttpResponse BuildStatusResponse(std::string_view nonce) const;
  const std::string& instance() const { return instance_; }
  TimestampStore& timestamps() { return timestamps_; }

 private:
  struct Waiter {
    HttpResponder responder;
    bool is_status_request = false;
    std::string nonce;
  };

  HttpResponse BuildManifestResponse(std::string_view nonce) const;
  void RespondToWaiter(const Waiter& waiter) const;
  void RespondOrWait(const HttpRequest& request, const Waiter& waiter);
  StatusOr<HttpBody> OpenVerifiedObject(const Hash& hash, bool must_verify);
  void ServeObject(const Hash& hash, const HttpHeaders& headers, const RangeList& ranges,
                   const HttpResponder& responder);

  Repository& repository_;
  ObjectRepairer& repairer_;
  const std::string role_;
  const std::string instance_;
  const std::function<bool()> is_serving_;
  const std::function<void(NodeStatus&)> add_status_;
  const std::function<std::optional<PrivateKey>()> get_status_key_;
  TimestampStore timestamps_{&repository_};
  PurgeSweeper purge_sweeper_{&repository_};

  mutable Mutex withheld_mutex_;
  std::string withheld_manifest_ ABSL_GUARDED_BY(withheld_mutex_);

  Mutex mutex_;
  std::map<uint64_t, Waiter> waiters_ ABSL_GUARDED_BY(mutex_);
  uint64_t next_waiter_id_ ABSL_GUARDED_BY(mutex_) = 0;

  ThreadPool object_pool_;
};

}  // namespace zenith
