#include "origin/session_table.h"

#include <algorithm>
#include <vector>

#include "base/metrics.h"

namespace zenith {
namespace {

// An HTTP library may resend a request on a new connection, so a client that holds the key retries.
Status MakeReplayError() { return UnavailableError("the request is a replay of an earlier one"); }

}  // namespace

StatusOr<SessionUploads*> PublishSession::GetUploads() const {
  if (uploads != nullptr) return uploads.get();
  return Status(kUnknownSessionCode, "the publish session has ended with its confirmation");
}

StatusOr<std::shared_ptr<PublishSession>> SessionTable::AddSession(PublishSession session,
                                                                   const std::string& nonce,
                                                                   MonotonicTime now) {
  session.id = GenerateRandomBytes(kSessionIdBytes);
  auto added = std::make_shared<PublishSession>(std::move(session));
  decltype(slots_)::node_type removed;
  const MutexLock lock(mutex_);
  if (nonces_.Contains(nonce)) return MakeReplayError();
  nonces_.Insert(nonce, true, 1);
  if (slots_.size() == kMaxSessionCount) {
    removed = slots_.extract(std::ranges::min_element(
        slots_, {}, [](const auto& element) { return element.second.expiry_time; }));
  }
  slots_[added->id] = {added, now + kIdleTimeout};
  ReportSessionCount();
  return added;
}

StatusOr<std::shared_ptr<PublishSession>> SessionTable::AcceptRequest(
    const SignedPublishRequest& request, MonotonicTime now) {
  const MutexLock lock(mutex_);
  const auto found = slots_.find(request.request.session_id);
  if (found == slots_.end()) {
    return Status(kUnknownSessionCode, "the publish session has ended, or the request is a replay");
  }
  Slot& slot = found->second;
  if (slot.session->signer != request.signer) {
    return PermissionDeniedError("the publish session belongs to another key");
  }
  absl::btree_set<uint64_t>& numbers = slot.sequence_numbers;
  const uint64_t number = request.request.sequence_number;
  const bool is_below_window = numbers.size() == kSequenceWindowSize && number < *numbers.begin();
  if (is_below_window || !numbers.insert(number).second) return MakeReplayError();
  if (numbers.size() > kSequenceWindowSize) numbers.erase(numbers.begin());
  if (!slot.is_finished) slot.expiry_time = now + kIdleTimeout;
  return slot.session;
}

void SessionTable::FinishSession(const PublishSession& session, MonotonicTime now) {
  auto replacement = std::make_shared<PublishSession>(session);
  replacement->uploads.reset();
  const MutexLock lock(mutex_);
  const auto found = slots_.find(session.id);
  if (found == slots_.end()) return;
  found->second.session.swap(replacement);
  found->second.expiry_time = now + kFinishedTimeout;
  found->second.is_finished = true;
  ReportSessionCount();
}

void SessionTable::RemoveSession(const std::string& session_id) {
  decltype(slots_)::node_type removed;
  const MutexLock lock(mutex_);
  removed = slots_.extract(session_id);
  ReportSessionCount();
}

void SessionTable::RemoveExpiredSessions(MonotonicTime now) {
  std::vector<std::shared_ptr<PublishSession>> removed;
  const MutexLock lock(mutex_);
  absl::erase_if(slots_, [&](const auto& element) {
    if (now < element.second.expiry_time) return false;
    removed.push_back(element.second.session);
    return true;
  });
  ReportSessionCount();
}

std::vector<std::shared_ptr<SessionUploads>> SessionTable::ListUploads() {
  std::vector<std::shared_ptr<SessionUploads>> uploads;
  const MutexLock lock(mutex_);
  for (const auto& [id, slot] : slots_) {
    if (slot.session->uploads != nullptr) uploads.push_back(slot.session->uploads);
  }
  return uploads;
}

void SessionTable::ReportSessionCount() const {
  static Gauge& sessions = GetGauge("zenith_origin_sessions", "Publishes in progress.");
  sessions.Set(static_cast<double>(std::ranges::count_if(
      slots_, [](const auto& element) { return !element.second.is_finished; })));
}

}  // namespace zenith
