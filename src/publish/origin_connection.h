// The transport of OriginClient: signed requests to the current origin, and their retries.
#pragma once

#include <atomic>
#include <functional>

#include "base/mutex.h"
#include "http/client.h"
#include "publish/origin_client.h"
#include "publish/origin_selector.h"

namespace zenith {

// Whether a repetition of the request may succeed.
bool IsTransient(const Status& status);

// Holds one session at a time, and begins another after a restart of the origin or a takeover.
// OriginClient documents the methods that it shares. Thread-safe.
class OriginConnection {
 public:
  using RequestType = PublishRequest::Type;

  static StatusOr<std::unique_ptr<OriginConnection>> Open(OriginClientOptions options,
                                                          const PrivateKey& key);

  OriginConnection(OriginClientOptions options, PrivateKey key, std::unique_ptr<HttpClient> http,
                   std::unique_ptr<OriginSelector> origins);
  ~OriginConnection();

  const OriginClientOptions& options() const { return options_; }
  const std::string& publish_id() const { return publish_id_; }
  const Manifest& base_manifest() const { return base_manifest_; }
  uint64_t start_revision() const { return start_revision_; }
  uint64_t content_revision() const { return content_revision_; }
  MonotonicTime begin_time() const { return begin_time_; }
  PublicKey GetSigner() const { return key_.public_key(); }
  std::string GetUrl() const { return origins_->GetSelection().url; }

  // These retry transient errors.
  Status Connect();
  StatusOr<std::string> GetObject(const ObjectRef& object);
  StatusOr<std::string> GetObjectRange(const ObjectRef& object, uint64_t offset, uint64_t size);
  // `check_session`, if set, can refuse each session before it receives the request.
  StatusOr<std::string> Call(RequestType type, std::string_view message,
                             std::span<const UploadObject> objects,
                             const std::function<Status()>& check_session = nullptr);

  // Calls `attempt` until it succeeds, fails permanently, or has failed for `timeout`.
  Status Retry(Duration timeout, const std::function<Status()>& attempt);

  // These make one attempt.
  StatusOr<std::string> GetDocument(std::string_view url_path);
  // Returns the session id, after beginning a session if there is none.
  StatusOr<std::string> EnsureSession();
  // Sends a request of a session. Sets `*was_refused` if the response proves that it had no effect.
  StatusOr<std::string> Send(HttpClientRequest request, bool* was_refused = nullptr);
  void EndSession();
  // Returns a connection with a session of its own, which is part of no command.
  StatusOr<std::unique_ptr<OriginConnection>> OpenSecondConnection() const;

  HttpClientRequest MakeHttpRequest(RequestType type, const std::string& session_id,
                                    std::string_view message,
                                    std::span<const UploadObject> objects);
  // Makes the next request begin a session, unless one has replaced `session_id` already.
  void InvalidateSession(const std::string& session_id);
  Manifest GetSessionManifest();
  // Stores the encoded, confirmed `key_list` for later commands, if the origin signs its responses.
  void RecordKeyList(const std::string& key_list);

 private:
  // `request.url` is a path. A new origin refuses the session, which then begins again.
  StatusOr<HttpClientResponse> SendToOrigin(HttpClientRequest request);
  StatusOr<std::string> GetBody(const HttpClientRequest& request);
  // `response` lacks the origin's checksum, or does not match it.
  Status DescribeUnverifiedResponse(const HttpClientResponse& response,
                                    uint64_t request_bytes) const;
  // Posts a PublishRequest and checks the checksum, but not the `signatures`, which it fills in.
  StatusOr<HttpClientResponse> PostRequest(HttpClientRequest request,
                                           ResponseSignatures& signatures);
  StatusOr<std::string> ExtractReply(HttpClientResponse response, bool* was_refused = nullptr);
  std::vector<PublicKey> GetResponseKeys();

  const OriginClientOptions options_;
  const std::string publish_id_;
  const PrivateKey key_;
  const std::unique_ptr<HttpClient> http_;
  const std::unique_ptr<OriginSelector> origins_;
  const MonotonicTime begin_time_ = GetMonotonicTime();
  // These three are constant after Open.
  Manifest base_manifest_;
  uint64_t start_revision_ = 0;
  uint64_t content_revision_ = 0;
  std::atomic<uint64_t> next_sequence_number_ = 0;
  std::atomic<bool> has_responded_ = false;

  Mutex mutex_;  // Guards session_id_, and is held while a session begins.
  std::string session_id_ ABSL_GUARDED_BY(mutex_);  // Empty if there is no session.
  Manifest session_manifest_ ABSL_GUARDED_BY(mutex_);
  OriginAuthenticator authenticator_ ABSL_GUARDED_BY(mutex_);
  std::vector<PublicKey> response_keys_ ABSL_GUARDED_BY(mutex_);  // Of the latest session.
};

}  // namespace zenith
