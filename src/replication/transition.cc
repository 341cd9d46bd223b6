#include "replication/transition.h"

#include <algorithm>

namespace zenith::replication {

std::optional<uint64_t> Transition::GetHeadRevision() const {
  return head() != nullptr ? std::optional(head()->manifest.revision) : std::nullopt;
}

void Transition::ApplyResult(Event& event) {
  if (const auto* stored = std::get_if<RecordStored>(&event)) {
    ZENITH_CHECK(core_.writing_record.has_value());
    core_.attempted_record = *std::move(core_.writing_record);
    core_.writing_record.reset();
    if (stored->result.ok()) core_.stored_record = core_.attempted_record;
    if (!stored->result.ok()) {
      Log(LogLevel::kWarning, fmt::format("cannot store the epoch record: {}", stored->result),
          stored->result);
    }
    core_.write_error = stored->result;
    core_.write_retry_time = now() + kRecordRetryDelay;
  } else if (auto* finished = std::get_if<TaskFinished>(&event)) {
    core_.is_task_running = false;
    core_.task_result = std::move(*finished);
  } else if (auto* received = std::get_if<StatusReceived>(&event); received && core_.query) {
    if (const auto request = core_.query->pending_urls.extract(received->id)) {
      core_.query->result.AddResult(request.mapped(), std::move(received->status));
    }
  }
}

bool Transition::HasReached(MonotonicTime deadline) {
  if (now() < deadline) output_.wake_time = std::min(output_.wake_time, deadline);
  return now() >= deadline;
}

void Transition::Log(LogLevel level, std::string text, Status recurring_error) {
  AddAction(WriteLog{level, std::move(text), std::move(recurring_error)});
}

std::optional<Status> Transition::GetWriteResult() const {
  if (core_.record != core_.attempted_record) return std::nullopt;
  // A repetition of a failed write does not postpone the result.
  if (core_.writing_record && core_.writing_record != core_.record) return std::nullopt;
  return core_.write_error;
}

uint64_t Transition::SendRequest(RequestStatus request) {
  const uint64_t id = request.id = core_.next_request_id++;
  AddAction(std::move(request));
  return id;
}

void Transition::StartQuery(const ReplicaUrls& urls, const RequestStatus& request) {
  core_.query = Query();
  for (const std::string& url : urls) {
    RequestStatus copy = request;
    copy.url = url;
    core_.query->pending_urls[SendRequest(std::move(copy))] = url;
  }
}

std::optional<StatusQueryResult> Transition::TakeQueryResult(
    absl::FunctionRef<bool(std::span<const NodeResponse>)> is_sufficient) {
  ZENITH_CHECK(core_.query.has_value());
  Query& query = *core_.query;
  if (!query.pending_urls.empty()) {
    if (!query.deadline && is_sufficient(query.result.responses)) {
      query.deadline = now() + kLateStatusTimeout;
    }
    if (!query.deadline || !HasReached(*query.deadline)) return std::nullopt;
  }
  StatusQueryResult result = std::move(query.result);
  core_.query.reset();
  return result;
}

std::optional<StatusQueryResult> Transition::TakeQueryResult() {
  return TakeQueryResult([](std::span<const NodeResponse>) { return false; });
}

void Transition::StartTask(RunTask task) {
  ZENITH_CHECK(!std::exchange(core_.is_task_running, true));
  core_.task_result.reset();
  AddAction(std::move(task));
}

std::optional<TaskFinished> Transition::TakeTaskResult() {
  return std::exchange(core_.task_result, std::nullopt);
}

Output Transition::Finish() {
  // After a failure, the file may hold either version.
  if (!core_.writing_record && (core_.record != core_.attempted_record ||
                                (!core_.write_error.ok() && HasReached(core_.write_retry_time)))) {
    core_.writing_record = core_.record;
    AddAction(StoreRecord{core_.record});
  }
  return std::move(output_);
}

}  // namespace zenith::replication
