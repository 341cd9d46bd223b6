#include "proxy/object_fetch.h"

namespace zenith {

ObjectFetch::~ObjectFetch() {
  link_->scheduler.Remove(*this);
  if (call_ && !is_finished()) call_->Cancel();
}

void ObjectFetch::Enqueue() {
  link_->scheduler.Add(*this, request_.priority, request_.flow_id, request_.part.CountBytes());
}

void ObjectFetch::SendRequest(HttpClientRequest request) {
  request.max_response_bytes = kMaxObjectBytes;
  request.connection_group = static_cast<int>(GetObjectClass());
  HttpClient::Callback handler = MakeResultHandler();
  call_ = link_->client.Start(std::move(request), std::move(handler));
}

void ObjectFetch::Fail(const Status& error) {
  link_->client.Post(std::bind_front(MakeResultHandler(), error));
}

ObjectClass ObjectFetch::GetObjectClass() const {
  // The connections for metadata deliver only this much of a part in one round trip.
  const uint64_t max_bytes =
      request_.part.IsWhole() ? kMaxSmallTransferBytes : kMetadataPaddingBytes;
  return request_.part.CountBytes() > max_bytes ? ObjectClass::kPack : ObjectClass::kMetadata;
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
