#include "proxy/object_fetch.h"

namespace zenith {

ObjectFetch::~ObjectFetch() {
  link_->scheduler.Remove(*this);
  if (call_ && !is_finished()) call_->Cancel();
}

void ObjectFetch::Enqueue() {
  link_->scheduler.Add(*this, request_.priority, request_.flow_id, request_.GetExpectedBytes());
}

void ObjectFetch::SendRequest(HttpClientRequest request) {
  request.max_response_bytes = kMaxObjectBytes;
  request.range = request_.range;
  request.connection_group = static_cast<int>(GetObjectClass());
  HttpClient::Callback handler = MakeResultHandler();
  call_ = link_->client.Start(std::move(request), std::move(handler));
}

void ObjectFetch::Fail(const Status& error) {
  link_->client.Post(std::bind_front(MakeResultHandler(), error));
}

// A range counts as its pack, whose connections deliver it in one round trip.
ObjectClass ObjectFetch::GetObjectClass() const {
  return request_.object.size > kMaxSmallTransferBytes ? ObjectClass::kPack
                                                       : ObjectClass::kMetadata;
}

HttpClient::Callback ObjectFetch::MakeResultHandler() {
  if (call_) call_->Cancel();
  result_target_ = std::make_shared<ObjectFetch*>(this);
  return [weak_target = std::weak_ptr(result_target_)](StatusOr<HttpClientResponse> result) {
    const std::shared_ptr<ObjectFetch*> target = weak_target.lock();
    if (target == nullptr || absl::IsCancelled(result.status())) return;
    ObjectFetch& fetch = **target;
    fetch.link_->scheduler.Remove(fetch);
    fetch.RecordResult(result);
    std::exchange(fetch.callback_, nullptr)(fetch.source_url_, std::move(result));
  };
}

}  // namespace zenith
