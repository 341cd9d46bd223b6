// One request and its response on one connection. Internal to the client.
#pragma once

#include "http/client_wire.h"
#include "http/connection_pool.h"
#include "http/connector.h"

namespace zenith {

// Destroying an unfinished exchange closes its connection. For use on the loop only.
class ClientExchange : public std::enable_shared_from_this<ClientExchange> {
 public:
  // Runs after input has arrived and when the exchange has finished, never inside Start. It may
  // destroy the exchange.
  using Observer = std::function<void(ClientExchange&)>;

  // `request` must outlive the exchange. `range` replaces its range.
  ClientExchange(ConnectionPool& pool, std::shared_ptr<Endpoint> endpoint,
                 const HttpClientRequest& request, const std::optional<ByteRange>& range,
                 Observer observer);

  void Start(bool needs_new_connection);

  // Returns true if the server has acknowledged more of the request's body since the last call.
  bool CheckUploadProgress();

  // Returns the response with as much of its body as has arrived.
  HttpClientResponse TakeResponse();

  bool is_finished() const { return !error_.ok() || parser_.is_done(); }
  const Status& error() const { return error_; }
  bool has_connected() const { return send_time_ != MonotonicTime(); }
  bool has_upload_progress() const { return acknowledged_bytes_ > 0; }
  const ResponseParser& parser() const { return parser_; }
  ClientSocket* socket() const { return socket_.get(); }  // Null unless connected.
  // For how long the connection had been idle. Unset for a new one.
  std::optional<Duration> connection_idle_time() const { return connection_idle_time_; }
  std::optional<Duration> time_to_first_byte() const { return time_to_first_byte_; }

 private:
  Status UseSocket(StatusOr<std::unique_ptr<ClientSocket>> socket);
  void HandleSocketEvent();
  void PostSocketEvent();
  Status WriteRequest();
  // Sets `has_input` if any has arrived.
  Status ReadResponse(bool& has_input);
  uint64_t GetRequestSize() const { return header_.size() + body_.size(); }

  ConnectionPool& pool_;
  const std::shared_ptr<Endpoint> endpoint_;
  const HttpClientRequest& request_;
  const Observer observer_;
  std::string header_;     // Includes a small body, so that the request is one packet.
  std::string_view body_;  // The rest.
  ResponseParser parser_;
  std::unique_ptr<Connector> connector_;
  std::unique_ptr<ClientSocket> socket_;
  uint64_t written_bytes_ = 0;
  int64_t acknowledged_bytes_ = 0;
  MonotonicTime send_time_;
  Duration handshake_time_{0};
  std::optional<Duration> connection_idle_time_;
  std::optional<Duration> time_to_first_byte_;
  Status error_;
};

}  // namespace zenith
