#include "trace/service/index_server.h"

#include <set>

#include "http/protocol.h"
#include "trace/service/index_page.h"
#include "trace/service/index_protocol.h"
#include "trace/tuning.h"

namespace zenith {
namespace {

using namespace trace_tuning;

std::vector<std::string> ListChangedReleases(const ReleaseMap& old_releases,
                                             const ReleaseMap& new_releases) {
  std::vector<std::string> changed;
  for (const auto& [release, entry] : new_releases) {
    const auto found = old_releases.find(release);
    if (found == old_releases.end() || found->second != entry) changed.push_back(release);
  }
  for (const auto& [release, entry] : old_releases) {
    if (!new_releases.contains(release)) changed.push_back(release);
  }
  return changed;
}

}  // namespace

TraceIndexServer::TraceIndexServer(bool is_origin)
    : is_origin_(is_origin),
      first_index_timeout_(kFirstIndexTimeout),
      index_(std::make_shared<VersionedIndex>()),
      whole_response_(MakeResponse({}, EncodeTraceIndex({}))) {
  whole_response_.headers.Add(kTracePendingHeader, "1");
}

HttpResponse TraceIndexServer::MakeResponse(const VersionedIndex& index, std::string body) const {
  HttpResponse response;
  const uint64_t max_age_seconds =
      std::clamp<uint64_t>(body.size() / kCacheRefreshBytesPerSecond, 2, 60);
  response.headers.Add("Content-Type", "application/octet-stream");
  response.headers.Add("Cache-Control", fmt::format("public, max-age={}", max_age_seconds));
  response.headers.Add(kTraceVersionHeader, std::to_string(index.version));
  response.headers.Add(kTraceRevisionHeader, std::to_string(index.revision));
  response.headers.Add(kTraceChecksumHeader, ComputeHash(body).ToHex());
  if (is_origin_) response.headers.Add(kTraceOriginHeader, "1");
  response.body = HttpBody::FromString(std::move(body));
  return response;
}

HttpResponse TraceIndexServer::BuildResponse(const Waiter& waiter) {
  if (waiter.directory && index_->releases.size() > kMaxPageReleases) {
    const IndexPage page = SelectIndexPage(index_->releases, *waiter.directory);
    HttpResponse response = MakeResponse(*index_, EncodeReleaseMap(page.releases));
    AddPageHeaders(page, response.headers);
    return response;
  }
  const std::optional<uint64_t>& known_version = waiter.known_version;
  if (!known_version || !has_index_) return whole_response_;
  if (const auto found = responses_by_base_.find(*known_version);
      found != responses_by_base_.end()) {
    return found->second;
  }
  auto change = std::ranges::find(changes_, *known_version, &Change::old_version);
  if (change == changes_.end() && *known_version != index_->version) return whole_response_;
  std::set<std::string_view> releases;
  for (; change != changes_.end(); ++change) {
    releases.insert(change->releases.begin(), change->releases.end());
  }
  if (releases.size() > kMaxLoggedReleasesPerVersion) return whole_response_;
  TraceIndex entries;
  for (const std::string_view release : releases) {
    const auto found = index_->releases.find(release);
    entries.push_back(found == index_->releases.end() ? TraceIndexEntry{std::string(release)}
                                                      : found->second);
  }
  HttpResponse response = MakeResponse(*index_, EncodeTraceIndex(entries));
  response.headers.Add(kTraceBaseHeader, std::to_string(*known_version));
  return responses_by_base_[*known_version] = std::move(response);
}

void TraceIndexServer::HandleRequest(const HttpRequest& request, const HttpResponder& responder) {
  const std::optional<LongPoll> poll = ParseLongPoll(request);
  Waiter waiter{responder, poll ? std::optional(poll->after_revision) : std::nullopt};
  if (const auto path = request.GetQueryParameter(kTracePathParameter); path.has_value()) {
    waiter.directory = PercentDecode(*path);
    if (!waiter.directory || !waiter.directory->starts_with('/')) {
      return responder.Send(
          MakeTextResponse(400, "the parameter path must be percent-encoded and start with /"));
    }
    waiter.directory->erase(0, 1);
  }
  MutexLock lock(mutex_);
  std::chrono::seconds wait = has_index_ ? std::chrono::seconds(0) : first_index_timeout_;
  if (has_index_ && poll && poll->after_revision == index_->version) wait = poll->wait;
  if (wait.count() == 0) {
    HttpResponse response = BuildResponse(waiter);
    lock.unlock();
    return responder.Send(std::move(response));
  }
  const uint64_t id = next_waiter_id_++;
  waiters_.emplace(id, waiter);
  lock.unlock();
  responder.CallAfter(wait, [this, id] {
    MutexLock timeout_lock(mutex_);
    const auto expired = waiters_.extract(id);
    if (!expired) return;
    HttpResponse response = BuildResponse(expired.mapped());
    timeout_lock.unlock();
    expired.mapped().responder.Send(std::move(response));
  });
}

void TraceIndexServer::SetIndex(VersionedIndex index) {
  const std::shared_ptr<const VersionedIndex> old_index = GetIndex();
  Change change{old_index->version, ListChangedReleases(old_index->releases, index.releases)};
  HttpResponse whole_response = MakeResponse(index, EncodeReleaseMap(index.releases));
  MutexLock lock(mutex_);
  if (std::exchange(has_index_, true) && index.version == old_index->version) return;
  index_ = std::make_shared<VersionedIndex>(std::move(index));
  whole_response_ = std::move(whole_response);
  responses_by_base_.clear();
  if (changes_.size() == kMaxLoggedVersions) changes_.pop_front();
  if (changes_.emplace_back(std::move(change)).releases.size() > kMaxLoggedReleasesPerVersion) {
    changes_.clear();
  }
  std::vector<std::pair<HttpResponder, HttpResponse>> responses;
  for (const auto& [id, waiter] : std::exchange(waiters_, {})) {
    responses.emplace_back(waiter.responder, BuildResponse(waiter));
  }
  lock.unlock();
  for (auto& [responder, response] : responses) responder.Send(std::move(response));
}

void TraceIndexServer::StopWaitingForIndex() {
  const MutexLock lock(mutex_);
  first_index_timeout_ = {};
}

std::shared_ptr<const VersionedIndex> TraceIndexServer::GetIndex() const {
  const MutexLock lock(mutex_);
  return index_;
}

}  // namespace zenith
