#include "http/client_call.h"

#include <algorithm>

#include "base/text.h"
#include "http/tuning.h"

namespace zenith {
namespace {

constexpr int kMaxRedirects = 5;

bool IsRedirect(int status) {
  return status == 301 || status == 302 || status == 303 || status == 307 || status == 308;
}

struct ContentRange {
  ByteRange range;
  std::optional<uint64_t> total_size;
};

// Returns std::nullopt unless the response has status 206 and a valid Content-Range.
std::optional<ContentRange> ParseContentRange(const ResponseParser& parser) {
  if (!parser.has_header() || parser.response().status != 206) return std::nullopt;
  std::string_view text = parser.response().headers.Get("Content-Range").value_or("");
  constexpr std::string_view kPrefix = "bytes ";
  if (!text.starts_with(kPrefix)) return std::nullopt;
  text.remove_prefix(kPrefix.size());
  const size_t dash_index = text.find('-');
  const size_t slash_index = text.find('/');
  if (slash_index == text.npos || dash_index > slash_index) return std::nullopt;
  const auto first = ParseUint64(text.substr(0, dash_index));
  const auto last = ParseUint64(text.substr(dash_index + 1, slash_index - dash_index - 1));
  const auto total_size = ParseUint64(text.substr(slash_index + 1));
  if (!first || !last || *first > *last || *last >= total_size.value_or(UINT64_MAX))
    return std::nullopt;
  return ContentRange{{*first, *last - *first + 1}, total_size};
}

// Returns how many bytes of `requested` exist. It must start where `stated` does.
uint64_t CountExistingBytes(ByteRange requested, const ContentRange& stated) {
  return stated.total_size ? std::min(requested.size, *stated.total_size - stated.range.offset)
                           : stated.range.size;
}

}  // namespace

ClientCall::ClientCall(std::shared_ptr<EventLoop> loop, ConnectionPool& pool,
                       const HttpClientOptions& options, HttpClientRequest request,
                       HttpClient::Callback callback)
    : loop_(std::move(loop)),
      pool_(pool),
      options_(options),
      request_(std::move(request)),
      callback_(std::move(callback)) {}

void ClientCall::Start(FinishObserver on_finish) {
  on_finish_ = std::move(on_finish);
  if (request_.range && request_.range->size == 0) {
    return FinishLater(InvalidArgumentError("the range is empty"));
  }
  SendToCurrentUrl();
}

void ClientCall::SendToCurrentUrl() {
  exchange_.reset();
  const std::string_view origin = GetUrlOrigin(request_.url);
  if (origin.empty()) return FinishLater(InvalidArgumentError("malformed URL"));
  auto endpoint = pool_.GetEndpoint(request_.proxy_url.empty() ? origin : request_.proxy_url);
  if (!endpoint.ok()) return FinishLater(endpoint.status());
  endpoint_ = *std::move(endpoint);
  exchange_ = StartExchange(false);
}

std::shared_ptr<ClientExchange> ClientCall::StartExchange(bool needs_new_connection) {
  auto exchange = std::make_shared<ClientExchange>(
      pool_, endpoint_, request_, GetRequestedRange(),
      [this](ClientExchange& source) { HandleExchangeEvent(source); });
  was_resent_ |= exchange_ != nullptr;
  exchange->Start(needs_new_connection);
  return exchange;
}

void ClientCall::HandleExchangeEvent(ClientExchange& exchange) {
  if (&exchange == repeated_exchange_.get()) {
    exchange_ = repeated_exchange_;
    pool_.CloseIdleConnections(*endpoint_, reconnect_time_);
  }
  repeated_exchange_.reset();
  if (exchange.time_to_first_byte()) {
    RecordInput();
  } else if (exchange.connection_idle_time()) {  // The server had closed the idle connection.
    exchange_ = StartExchange(true);
    return;
  }
  if (!exchange.error().ok()) return Finish(exchange.error());
  if (const Status status = CheckContentRange(); !status.ok()) return Finish(status);
  if (!exchange.is_finished()) return;
  if (IsRangeIncomplete() && SavePartialResponse()) {
    if (!partial_response_) {
      return Finish(absl::OutOfRangeError(
          fmt::format("the body exceeds {} bytes", request_.max_response_bytes)));
    }
    exchange_ = StartExchange(false);
    return;
  }
  HandleResponse(exchange.TakeResponse());
}

std::optional<ByteRange> ClientCall::GetRequestedRange() const {
  return partial_response_ ? missing_range_ : request_.range;
}

// A cache whose key omits the query can answer a continuation from another resource.
Status ClientCall::CheckContentRange() const {
  const std::optional<ByteRange> requested = GetRequestedRange();
  const std::optional<ContentRange> stated = ParseContentRange(exchange_->parser());
  if (!requested || !stated) return OkStatus();
  if (stated->range.offset != requested->offset) {
    return UnavailableError("the response starts at offset {}, expected {}", stated->range.offset,
                            requested->offset);
  }
  if (partial_response_ && total_size_ && stated->total_size && total_size_ != stated->total_size) {
    return UnavailableError("the rest of the body is from a resource of {} bytes, expected {}",
                            *stated->total_size, *total_size_);
  }
  return OkStatus();
}

// RFC 9110 lets a server send less than the requested range.
bool ClientCall::IsRangeIncomplete() const {
  const std::optional<ByteRange> requested = GetRequestedRange();
  const std::optional<ContentRange> stated = ParseContentRange(exchange_->parser());
  return requested && stated && stated->range.size == exchange_->parser().GetBodyBytes() &&
         stated->range.size < CountExistingBytes(*requested, *stated);
}

void ClientCall::RecordInput() {
  activity_time_ = GetMonotonicTime();
  if (!progress_.time_to_first_byte) progress_.time_to_first_byte = exchange_->time_to_first_byte();
  const ResponseParser& parser = exchange_->parser();
  if (!parser.has_header() || parser.response().status / 100 != 2) return;
  if (parser.response().status != 206) partial_response_.reset();
  const uint64_t saved_bytes = partial_response_ ? partial_response_->body.size() : 0;
  const uint64_t body_bytes = saved_bytes + parser.GetBodyBytes();
  if (std::exchange(progress_.body_bytes, body_bytes) != body_bytes) {
    progress_.body_time = activity_time_;
  }
  if (const auto size = parser.content_length()) progress_.body_size = saved_bytes + *size;
}

void ClientCall::HandleResponse(HttpClientResponse response) {
  if (IsRedirect(response.status) && (request_.method == "GET" || request_.method == "HEAD")) {
    if (const std::optional<std::string_view> location = response.headers.Get("Location")) {
      if (const Status status = FollowRedirect(*location); !status.ok()) {
        Finish(
            PermissionDeniedError("the redirect to {} is refused: {}", Quote(*location), status));
      }
      return;
    }
  }
  if (partial_response_ && response.status == 206) {
    if (response.GetBody().size() != missing_range_.size) {
      return Finish(UnavailableError("the rest of the body has {} bytes, expected {}",
                                     response.GetBody().size(), missing_range_.size));
    }
    partial_response_->body += response.GetBody();
    response = *std::move(partial_response_);
  }
  response.total_time =
      std::chrono::ceil<std::chrono::microseconds>(GetMonotonicTime() - start_time_);
  response.was_resent = was_resent_;
  Finish(std::move(response));
}

Status ClientCall::FollowRedirect(std::string_view location) {
  if (++redirect_count_ > kMaxRedirects) {
    return PermissionDeniedError("it follows {} others", kMaxRedirects);
  }
  ZENITH_ASSIGN_OR_RETURN(std::string url, ResolveUrlReference(request_.url, location));
  ZENITH_ASSIGN_OR_RETURN(const Url source, ParseUrl(GetUrlOrigin(request_.url)));
  ZENITH_ASSIGN_OR_RETURN(const Url target, ParseUrl(url.substr(0, url.find('?'))));
  if (source.scheme == "https" && target.scheme != "https") {
    return PermissionDeniedError("it leaves HTTPS");
  }
  if (options_.check_redirect) {
    ZENITH_RETURN_IF_ERROR(options_.check_redirect(target));
  } else if (target.authority.host != source.authority.host) {
    return PermissionDeniedError("it names another host");
  }
  request_.url = std::move(url);
  SendToCurrentUrl();
  return OkStatus();
}

void ClientCall::CheckProgress(MonotonicTime now) {
  if (exchange_ == nullptr) return;
  if (repeated_exchange_ && repeated_exchange_->CheckUploadProgress()) {
    exchange_ = std::exchange(repeated_exchange_, nullptr);
    pool_.CloseIdleConnections(*endpoint_, reconnect_time_);
  } else if (exchange_->CheckUploadProgress()) {
    repeated_exchange_.reset();
    activity_time_ = now;
  }
  Status error;
  if (request_.stall_timeout.count() > 0 && now - activity_time_ > request_.stall_timeout) {
    error = DeadlineExceededError("no data for {} ms", request_.stall_timeout.count());
  } else if (request_.total_timeout.count() > 0 && now - start_time_ > request_.total_timeout) {
    error = DeadlineExceededError("timed out after {} ms", request_.total_timeout.count());
  }
  if (!error.ok()) {
    pool_.CloseIdleConnections(*endpoint_, activity_time_);
    return Finish(error);
  }
  if (IsConnectionSuspect(now)) Reconnect(now);
}

bool ClientCall::IsConnectionSuspect(MonotonicTime now) const {
  constexpr std::chrono::milliseconds kMinRetransmissionTimeout{200};  // Of Linux.
  const ClientExchange& exchange = repeated_exchange_ ? *repeated_exchange_ : *exchange_;
  const Duration wait_time = now - std::max(activity_time_, reconnect_time_);
  if (exchange.socket() == nullptr || wait_time < 2 * kMinRetransmissionTimeout) return false;
  const Duration delay = request_.reconnect_delay *
                         (1 << std::min(reconnect_count_, http_tuning::kMaxReconnectDoublings));
  // A dropped connection is likely only if no connection of `endpoint_` receives, and this one had
  // been idle for `delay` or its response has begun. Otherwise assume congestion or a slow server.
  const bool is_endpoint_active = now - endpoint_->last_receive_time < delay;
  const bool is_drop_likely = !is_endpoint_active && (exchange.connection_idle_time() >= delay ||
                                                      exchange.time_to_first_byte());
  if (delay > Duration(0) && wait_time >= (is_drop_likely ? delay : delay * 5 / 2)) return true;
  return exchange.connection_idle_time() && !exchange.has_upload_progress() &&
         exchange.socket()->IsPathUnresponsive();
}

void ClientCall::Reconnect(MonotonicTime now) {
  ++reconnect_count_;
  reconnect_time_ = now;
  endpoint_->resolver->Refresh(http_tuning::kMaxAddressAgeAfterFailure);
  if (!exchange_->parser().has_header() || !SavePartialResponse()) {
    repeated_exchange_ = StartExchange(true);
    return;
  }
  exchange_ = StartExchange(true);
}

bool ClientCall::SavePartialResponse() {
  const ResponseParser& parser = exchange_->parser();
  const bool is_range = parser.response().status == 206;
  const bool accepts_ranges =
      is_range || (parser.response().status == 200 &&
                   parser.response().headers.Get("Accept-Ranges") == "bytes");
  const std::optional<uint64_t> content_length = parser.content_length();
  if (!content_length || !accepts_ranges) return false;
  const std::optional<ContentRange> stated = ParseContentRange(parser);
  HttpClientResponse response = exchange_->TakeResponse();
  if (response.pooled_body.buffer) response.body = response.TakeBody().view;
  const uint64_t size = response.body.size();
  if (partial_response_) {
    partial_response_->body += response.body;
  } else {
    missing_range_ = {is_range && request_.range ? request_.range->offset : 0, 0};
    if (stated && request_.range)
      missing_range_.size = CountExistingBytes(*request_.range, *stated);
    total_size_ = !is_range ? content_length : stated ? stated->total_size : std::nullopt;
    partial_response_ = std::move(response);
  }
  missing_range_ = {missing_range_.offset + size,
                    std::max(missing_range_.size, *content_length) - size};
  if (partial_response_->body.size() > request_.max_response_bytes) partial_response_.reset();
  return true;
}

void ClientCall::Suspend() {
  if (exchange_ == nullptr) return;
  SavePartialResponse();
  exchange_.reset();
  repeated_exchange_.reset();
  is_suspended_ = true;
}

void ClientCall::Resume() {
  if (!std::exchange(is_suspended_, false) || !callback_) return;
  activity_time_ = GetMonotonicTime();
  exchange_ = StartExchange(false);
}

bool ClientCall::CheckPacketLoss() {
  return exchange_ && exchange_->socket() && exchange_->socket()->CheckPacketLoss();
}

void ClientCall::LimitReceiveRate(double bytes_per_second) {
  constexpr std::chrono::milliseconds kHostDelay{5};
  ClientSocket* socket = exchange_ ? exchange_->socket() : nullptr;
  if (socket == nullptr) return;
  if (bytes_per_second == 0) return socket->LimitReceiveWindow(0);
  // `round_trip` includes queueing if the socket was opened under load, so prefer the endpoint's
  // minimum, down to half of `round_trip`.
  const Duration round_trip = socket->GetMinRoundTripTime();
  endpoint_->min_round_trip_time =
      std::clamp(endpoint_->min_round_trip_time, round_trip / 2, round_trip);
  socket->LimitReceiveWindow(
      static_cast<uint64_t>(bytes_per_second *
                            ToSeconds(endpoint_->min_round_trip_time + kHostDelay)) +
      1);
}

void ClientCall::Cancel() { FinishLater(CancelledError("cancelled")); }

void ClientCall::FinishLater(Status error) {
  loop_->Post([self = shared_from_this(), error = std::move(error)] { self->Finish(error); });
}

void ClientCall::Finish(StatusOr<HttpClientResponse> result) {
  if (!callback_) return;
  const std::shared_ptr<ClientCall> self = shared_from_this();
  if (!result.ok()) {
    result = AddContext(result.status(), fmt::format("{} {}{}{}", request_.method, request_.url,
                                                     request_.proxy_url.empty() ? "" : " through ",
                                                     request_.proxy_url));
  }
  if (endpoint_ && (result.ok() ? result->status >= 400 : !absl::IsCancelled(result.status()))) {
    endpoint_->resolver->Refresh(http_tuning::kMaxAddressAgeAfterFailure);
  }
  progress_.has_connected = exchange_ && exchange_->has_connected();
  exchange_.reset();
  repeated_exchange_.reset();
  endpoint_.reset();
  partial_response_.reset();
  request_ = {};
  if (on_finish_) on_finish_(self);
  std::exchange(callback_, nullptr)(std::move(result));
}

}  // namespace zenith
