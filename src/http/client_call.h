// One request of the HTTP client, across connections and redirects. Internal to the client.
#pragma once

#include "http/client_exchange.h"

namespace zenith {

// A dead connection says nothing about its server, so the call replaces it by itself. If no body
// has begun, the request is repeated on a new connection, and the first of the two to answer is
// kept. Except for Cancel, for use on the loop only.
class ClientCall final : public HttpCall, public std::enable_shared_from_this<ClientCall> {
 public:
  using FinishObserver = std::function<void(const std::shared_ptr<ClientCall>&)>;

  // `pool` and `options` are used only until the call has finished.
  ClientCall(std::shared_ptr<EventLoop> loop, ConnectionPool& pool,
             const HttpClientOptions& options, HttpClientRequest request,
             HttpClient::Callback callback);

  void Start(FinishObserver on_finish);

  // Applies the timeouts, and replaces a connection that seems dead.
  void CheckProgress(MonotonicTime now);

  // Runs the callback, unless it has run. Adds the URL to an error.
  void Finish(StatusOr<HttpClientResponse> result);

  void Cancel() override;
  const HttpProgress& GetProgress() const override { return progress_; }
  void Suspend() override;
  void Resume() override;
  bool CheckPacketLoss() override;
  void LimitReceiveRate(double bytes_per_second) override;

 private:
  void SendToCurrentUrl();
  std::shared_ptr<ClientExchange> StartExchange(bool needs_new_connection);
  void HandleExchangeEvent(ClientExchange& exchange);
  std::optional<ByteRange> GetRequestedRange() const;  // Of `exchange_`.
  Status CheckContentRange() const;
  bool IsRangeIncomplete() const;
  void RecordInput();
  void HandleResponse(HttpClientResponse response);
  Status FollowRedirect(std::string_view location);
  bool IsConnectionSuspect(MonotonicTime now) const;
  void Reconnect(MonotonicTime now);
  // Moves the body that `exchange_` has received to `partial_response_`, if a request can continue
  // it.
  bool SavePartialResponse();
  void FinishLater(Status error);

  const std::shared_ptr<EventLoop> loop_;
  ConnectionPool& pool_;
  const HttpClientOptions& options_;
  HttpClientRequest request_;
  HttpClient::Callback callback_;  // Empty once finished.
  FinishObserver on_finish_;
  std::shared_ptr<Endpoint> endpoint_;
  std::shared_ptr<ClientExchange> exchange_;
  std::shared_ptr<ClientExchange> repeated_exchange_;
  std::optional<HttpClientResponse> partial_response_;
  ByteRange missing_range_;             // Of `partial_response_`.
  std::optional<uint64_t> total_size_;  // Of the resource of `partial_response_`.
  HttpProgress progress_;
  const MonotonicTime start_time_ = GetMonotonicTime();
  MonotonicTime activity_time_ = start_time_;  // Of the last byte sent or received.
  MonotonicTime reconnect_time_;
  int reconnect_count_ = 0;
  int redirect_count_ = 0;
  bool is_suspended_ = false;
  bool was_resent_ = false;
};

}  // namespace zenith
