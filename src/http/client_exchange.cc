#include "http/client_exchange.h"

#include "http/tuning.h"

namespace zenith {
namespace {

constexpr size_t kMaxCopiedBodyBytes = 16 << 10;

}  // namespace

ClientExchange::ClientExchange(ConnectionPool& pool, std::shared_ptr<Endpoint> endpoint,
                               const HttpClientRequest& request,
                               const std::optional<ByteRange>& range, Observer observer)
    : pool_(pool),
      endpoint_(std::move(endpoint)),
      request_(request),
      observer_(std::move(observer)),
      header_(FormatRequestHeader(request, range)),
      body_(request.body),
      parser_(request) {
  if (body_.size() <= kMaxCopiedBodyBytes) header_ += std::exchange(body_, {});
}

void ClientExchange::Start(bool needs_new_connection) {
  Endpoint::IdleConnection idle;
  if (!needs_new_connection) idle = pool_.TakeConnection(*endpoint_, request_.connection_group);
  if (idle.socket == nullptr) {
    connector_ = std::make_unique<Connector>(
        pool_.loop(), *endpoint_->resolver, request_.connect_timeout,
        [this](StatusOr<std::unique_ptr<ClientSocket>> socket, Duration handshake_time) {
          connector_.reset();
          handshake_time_ = handshake_time;
          error_ = UseSocket(std::move(socket));
          HandleSocketEvent();
        });
    return;
  }
  connection_idle_time_ = GetMonotonicTime() - idle.idle_start_time;
  error_ = UseSocket(std::move(idle.socket));
  // TLS may raise SIGPIPE, which only the loop's own thread blocks.
  if (error_.ok() && endpoint_->url.scheme == "http" && WriteRequest().ok()) return;
  PostSocketEvent();
}

void ClientExchange::PostSocketEvent() {
  pool_.loop().Post([weak_self = weak_from_this()] {
    const auto self = weak_self.lock();
    if (self && self->socket_) self->HandleSocketEvent();
  });
}

Status ClientExchange::UseSocket(StatusOr<std::unique_ptr<ClientSocket>> socket) {
  ZENITH_ASSIGN_OR_RETURN(socket_, std::move(socket));
  send_time_ = GetMonotonicTime();
  if (!body_.empty()) socket_->UseLossBasedCongestionControl();
  if (endpoint_->url.scheme == "https" && !connection_idle_time_) {
    ZENITH_RETURN_IF_ERROR(socket_->EnableTls(pool_.tls_context(), endpoint_->url.authority.host));
  }
  return socket_->SetHandler([this] { HandleSocketEvent(); });
}

void ClientExchange::HandleSocketEvent() {
  const std::shared_ptr<ClientExchange> self = shared_from_this();
  bool has_input = false;
  if (error_.ok()) {
    // A server may refuse a request, and close the connection, before it has read all of it.
    const Status write_status = WriteRequest();
    error_ = ReadResponse(has_input);
    if (!write_status.ok() && !parser_.is_done()) error_ = write_status;
  }
  if (error_.ok() && parser_.is_done() && parser_.is_connection_reusable() &&
      written_bytes_ == GetRequestSize()) {
    pool_.ReturnConnection(*endpoint_, request_.connection_group, std::move(socket_));
  }
  if (is_finished()) socket_.reset();
  if (is_finished() || has_input) observer_(*this);
}

Status ClientExchange::WriteRequest() {
  while (written_bytes_ < GetRequestSize()) {
    ZENITH_ASSIGN_OR_RETURN(const std::optional<size_t> size,
                            socket_->Write(written_bytes_ < header_.size()
                                               ? std::string_view(header_).substr(written_bytes_)
                                               : body_.substr(written_bytes_ - header_.size())));
    if (!size) break;
    if (*size == 0) return UnavailableError("the connection was closed during the request");
    written_bytes_ += *size;
  }
  return OkStatus();
}

Status ClientExchange::ReadResponse(bool& has_input) {
  // Until a byte is written, only writing drives the TLS handshake.
  for (int read_count = 0; written_bytes_ > 0 && !parser_.is_done(); ++read_count) {
    if (read_count == http_tuning::kMaxReadsPerTurn) {
      PostSocketEvent();
      break;
    }
    ZENITH_ASSIGN_OR_RETURN(const std::optional<size_t> size,
                            socket_->Read(parser_.PrepareInput()));
    if (!size) break;
    if (*size > 0 && !std::exchange(has_input, true)) {
      endpoint_->last_receive_time = GetMonotonicTime();
      if (!time_to_first_byte_) time_to_first_byte_ = endpoint_->last_receive_time - send_time_;
    }
    ZENITH_RETURN_IF_ERROR(parser_.CommitInput(*size));
  }
  return OkStatus();
}

bool ClientExchange::CheckUploadProgress() {
  if (socket_ == nullptr || body_.empty()) return false;
  // The overhead of TLS can make the difference negative.
  const auto size = static_cast<int64_t>(written_bytes_ - socket_->GetUnacknowledgedBytes());
  return std::exchange(acknowledged_bytes_, size) != size;
}

HttpClientResponse ClientExchange::TakeResponse() {
  using std::chrono::microseconds;
  HttpClientResponse response = parser_.TakeResponse();
  response.connect_time = std::chrono::ceil<microseconds>(handshake_time_);
  response.time_to_first_byte =
      std::chrono::ceil<microseconds>(time_to_first_byte_.value_or(Duration(0)));
  return response;
}

}  // namespace zenith
