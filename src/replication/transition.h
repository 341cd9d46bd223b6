// What the machines of an origin and a replica share: the record, one query and one task.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>

#include "replication/events.h"

namespace zenith::replication {

// Simultaneous status requests to several nodes.
struct Query {
  std::map<uint64_t, std::string> pending_urls;  // By request id.
  StatusQueryResult result;
  std::optional<MonotonicTime> deadline;  // Set once the responses suffice.
};

// The part of a node's state that tracks its outstanding actions.
struct NodeCore {
  explicit NodeCore(const NodeRecord& stored)
      : record(stored), attempted_record(stored), stored_record(stored) {}

  NodeRecord record;            // The rules change this one, and it is written until it is stored.
  NodeRecord attempted_record;  // Of the last write that has ended.
  NodeRecord stored_record;     // Of the last write that has succeeded.
  std::optional<NodeRecord> writing_record;
  Status write_error;  // Of `attempted_record`.
  MonotonicTime write_retry_time;

  // Ascends, so it also orders requests and responses without a clock.
  uint64_t next_request_id = 1;
  std::optional<Query> query;

  bool is_task_running = false;
  std::optional<TaskFinished> task_result;
};

// The handling of one event. It holds no state of its own but the output.
class Transition {
 public:
  Transition(NodeCore& core, const Environment& environment)
      : core_(core), environment_(environment) {}

  MonotonicTime now() const { return environment_.now; }
  const RepositoryHead* head() const { return environment_.head; }
  std::optional<uint64_t> GetHeadRevision() const;
  NodeRecord& record() const { return core_.record; }

  // Applies the result of a write, a task or a request of the query. Ignores any other `event`.
  void ApplyResult(Event& event);

  // Returns false, and schedules a Tick, if `deadline` lies ahead.
  bool HasReached(MonotonicTime deadline);

  void AddAction(Action action) { output_.actions.push_back(std::move(action)); }
  void Log(LogLevel level, std::string text, Status recurring_error = {});

  // Returns the result of writing the current record, or nullopt until that has been attempted.
  std::optional<Status> GetWriteResult() const;

  // Returns the id of `request`.
  uint64_t SendRequest(RequestStatus request);

  // Sends `request` to each of `urls`. Abandons an earlier query.
  void StartQuery(const ReplicaUrls& urls, const RequestStatus& request = {});
  // Returns nullopt while responses are missing. Once `is_sufficient` accepts those so far, the
  // others get only kLateStatusTimeout longer.
  std::optional<StatusQueryResult> TakeQueryResult(
      absl::FunctionRef<bool(std::span<const NodeResponse>)> is_sufficient);
  std::optional<StatusQueryResult> TakeQueryResult();

  void StartTask(RunTask task);
  std::optional<TaskFinished> TakeTaskResult();

  // Starts the write of a changed record, and returns all actions.
  Output Finish();

 private:
  NodeCore& core_;
  const Environment& environment_;
  Output output_;
};

}  // namespace zenith::replication
