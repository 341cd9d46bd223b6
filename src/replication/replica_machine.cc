#include "replication/replica_machine.h"

#include <algorithm>

#include "replication/replica_rules.h"

namespace zenith::replication {
namespace {

using enum ReplicaPhase;

void Start(ReplicaState& state, Transition& transition) {
  NodeRecord& record = transition.record();
  if (record.role == Role::kOrigin) record.role = record.epoch ? Role::kReplica : Role::kMirror;
  if (transition.head() == nullptr) record.phase = SyncPhase::kFirstSync;
  state.is_stale = state.config.is_restored_copy || record.phase == SyncPhase::kFirstSync;
  if (state.is_stale || record.IsEpochLost()) {
    record.phase = std::min(record.phase, SyncPhase::kUnverified);
  }
  state.is_epoch_unverified = record.phase != SyncPhase::kVerified;
  record.is_witnessed &= !state.is_epoch_unverified;
  if (state.config.is_restored_copy) record.first_instance.clear();
  // A copy of another replica's directory must not take its name.
  if (state.is_stale && record.first_instance.empty()) record.default_name.clear();
  if (!record.default_name.empty()) state.config.default_name = record.default_name;
  state.catch_up_error = UnavailableError("syncing with the upstreams");
  state.heartbeat_time = transition.now();
  state.phase = kWaiting;
}

void RecordHeartbeat(ReplicaState& state, const HeartbeatReceived& heartbeat, MonotonicTime now) {
  const std::optional<Epoch>& epoch = state.core.record.epoch;
  if (!epoch || epoch->id != heartbeat.epoch_id) return;
  if (state.heartbeat_key) {
    if (heartbeat.signer != state.heartbeat_key ||
        heartbeat.sequence_number <= state.heartbeat_sequence_number) {
      return;
    }
    state.heartbeat_sequence_number = heartbeat.sequence_number;
  }
  state.heartbeat_time = now;
}

// A process that has never reached the origin cannot tell which upstream that is. A sibling counts
// as a route to it only if every --upstream is a sibling, or a new timestamp has proved some route.
bool IsCutOffFromOrigin(const ReplicaState& state) {
  const UpstreamsPolled& upstreams = state.upstreams;
  const auto is_sibling = [&](const std::string& url) {
    return std::ranges::count(state.core.record.replica_urls, url) > 0;
  };
  ReplicaUrls urls = upstreams.urls;
  if (!upstreams.has_fresh_timestamp &&
      !std::ranges::all_of(state.config.upstream_urls, is_sibling)) {
    std::erase_if(urls, is_sibling);
  }
  return upstreams.is_origin_unreachable ||
         (!urls.empty() && std::ranges::all_of(urls, [&](const std::string& url) {
           return std::ranges::count(upstreams.unreachable_urls, url) > 0;
         }));
}

void BeginAttempt(ReplicaState& state, const Transition& transition) {
  state.attempt = {
      .own_status = {.instance = state.config.instance, .revision = transition.GetHeadRevision()},
      .upstreams = state.upstreams};
  AddStatus(state, state.attempt.own_status);
}

void StartTask(ReplicaState& state, Transition& transition, ReplicaPhase phase,
               RunTask::Type type) {
  state.phase = phase;
  transition.StartTask({.type = type});
}

void FinishAttempt(ReplicaState& state, Transition& transition, const Status& result) {
  if (result.ok()) return StartTask(state, transition, kCheckingHead, RunTask::Type::kCheckHead);
  state.phase = kWaiting;
  state.catch_up_error = result;
  state.next_attempt_time = transition.now() + kCatchUpRetryDelay;
  if (state.upstreams.has_tried_every_upstream) {
    transition.Log(LogLevel::kInfo, fmt::format("not serving yet: {}", result), result);
  }
}

void HandleValidation(ReplicaState& state, Transition& transition, const Status& result) {
  // An origin admits only a replica that holds every confirmed revision.
  if (!result.ok() || state.admitted_urls) return FinishAttempt(state, transition, result);
  if (!state.upstreams.has_reached_origin && !state.upstreams.has_tried_every_upstream) {
    return FinishAttempt(state, transition, UnavailableError("syncing with the upstreams"));
  }
  BeginAttempt(state, transition);
  StartCatchUp(state, transition);
}

void HandleHeadCheck(ReplicaState& state, Transition& transition, const TaskFinished& task) {
  if (!task.result.ok()) return FinishAttempt(state, transition, task.result);
  state.is_store_checked = task.is_store_checked;
  // The record must say that the epoch is unverified before the directory stops counting as a copy.
  SyncPhase& phase = transition.record().phase;
  phase = std::max(phase, SyncPhase::kUnverified);
  state.phase = kMarkingCaughtUp;
}

void ResumeServing(ReplicaState& state, const Transition& transition) {
  state.phase = kServing;
  state.next_attempt_time =
      transition.now() + (state.is_store_checked ? kMembershipCheckInterval : kCatchUpRetryDelay);
}

void MarkCaughtUp(ReplicaState& state, Transition& transition) {
  const std::optional<Status> write = transition.GetWriteResult();
  if (!write || state.core.is_task_running) return;
  // A replica with a full disk must still serve. Its next start finds the copy again.
  if (write->ok() && !transition.TakeTaskResult()) {
    return transition.StartTask({.type = RunTask::Type::kMarkCaughtUp});
  }
  state.is_stale = false;
  transition.Log(LogLevel::kInfo, fmt::format("caught up; serving revision {}",
                                              transition.GetHeadRevision().value_or(0)));
  ResumeServing(state, transition);
}

void StartQuery(ReplicaState& state, Transition& transition, ReplicaPhase phase,
                const ReplicaUrls& urls) {
  state.phase = phase;
  state.attempt.queried_urls = urls;
  transition.StartQuery(urls);
}

void StartPeriodicCheck(ReplicaState& state, Transition& transition) {
  // A large tree is served before its check at start has finished, but confirms only afterwards.
  if (!state.is_store_checked) {
    return StartTask(state, transition, kRepairingHead, RunTask::Type::kRepairHead);
  }
  ResumeServing(state, transition);
  transition.HasReached(state.next_attempt_time);
  if (transition.record().role == Role::kMirror) {
    if (state.upstreams.working_urls.empty() || transition.now() < state.next_discovery_time)
      return;
    StartQuery(state, transition, kDiscovering, state.upstreams.working_urls);
  } else if (!state.admitted_urls) {
    BeginAttempt(state, transition);
    if (state.attempt.own_status.epoch) DiscoverReplicas(state, state.attempt.own_status);
    StartQuery(state, transition, kCheckingMembership, state.known_urls);
  }
}

void FinishPeriodicCheck(ReplicaState& state, Transition& transition,
                         std::span<const NodeResponse> responses) {
  const NodeRecord& record = transition.record();
  if (state.phase == kCheckingMembership) RecordResponses(state, transition, responses);
  if (state.phase == kDiscovering) {
    for (const NodeResponse& response : responses) DiscoverReplicas(state, response.status);
    // An outdated list leads to the current one, but an empty one does not. A web server has no
    // status.
    if (!record.discovered_urls.empty() || responses.empty()) {
      state.next_discovery_time = transition.now() + kDiscoveryInterval;
    }
  }
  ResumeServing(state, transition);
}

void AdvancePhase(ReplicaState& state, Transition& transition) {
  switch (state.phase) {
    case kStarting:
    case kWaiting:
      if (std::exchange(state.has_new_progress, false) ||
          transition.HasReached(state.next_attempt_time)) {
        StartTask(state, transition, kValidatingHead, RunTask::Type::kValidateHead);
      }
      return;
    case kValidatingHead:
      if (auto task = transition.TakeTaskResult())
        HandleValidation(state, transition, task->result);
      return;
    case kQueryingUpstreams:
    case kQueryingReplicas:
    case kSyncing:
      if (auto result = AdvanceCatchUp(state, transition))
        FinishAttempt(state, transition, *result);
      return;
    case kCheckingHead:
      if (auto task = transition.TakeTaskResult()) HandleHeadCheck(state, transition, *task);
      return;
    case kMarkingCaughtUp:
      return MarkCaughtUp(state, transition);
    case kServing:
      if (transition.HasReached(state.next_attempt_time)) StartPeriodicCheck(state, transition);
      return;
    case kRepairingHead:
      if (const std::optional<TaskFinished> task = transition.TakeTaskResult()) {
        state.is_store_checked = task->is_store_checked;
        ResumeServing(state, transition);
      }
      return;
    case kCheckingMembership:
    case kDiscovering:
      if (auto query = transition.TakeQueryResult()) {
        FinishPeriodicCheck(state, transition, query->responses);
      }
  }
}

}  // namespace

Output HandleEvent(ReplicaState& state, Event event, const Environment& environment) {
  Transition transition(state.core, environment);
  if (state.phase == kStarting) Start(state, transition);
  if (auto* received = std::get_if<OfferReceived>(&event)) {
    if (state.offers.size() < kMaxQueuedOfferCount) {
      state.offers.push_back(std::move(*received));
    } else {
      transition.AddAction(
          AnswerOffer{received->id, UnavailableError("too many offers are queued")});
    }
  } else if (auto* polled = std::get_if<UpstreamsPolled>(&event)) {
    state.upstreams = std::move(*polled);
    state.has_new_progress |= state.admitted_urls || state.upstreams.has_reached_origin;
    if (!IsCutOffFromOrigin(state)) {
      state.origin_failure_time.reset();
    } else if (!state.origin_failure_time) {
      state.origin_failure_time = transition.now();
    }
  } else if (const auto* heartbeat = std::get_if<HeartbeatReceived>(&event)) {
    RecordHeartbeat(state, *heartbeat, transition.now());
  }
  transition.ApplyResult(event);
  HandleOffers(state, transition);
  for (std::optional<ReplicaPhase> phase; std::exchange(phase, state.phase) != state.phase;) {
    AdvancePhase(state, transition);
  }
  return transition.Finish();
}

std::chrono::milliseconds GetOriginSilence(const ReplicaState& state, MonotonicTime now) {
  const MonotonicTime contact_time =
      std::min(state.heartbeat_time, state.origin_failure_time.value_or(now));
  return std::min(std::chrono::floor<std::chrono::milliseconds>(now - contact_time),
                  kMaxOriginSilence);
}

void AddStatus(const ReplicaState& state, NodeStatus& status) {
  const NodeRecord& stored = state.core.stored_record;
  status.name = state.config.url.empty() ? state.config.default_name : state.config.url;
  status.is_serving = IsServing(state);
  status.error = status.is_serving ? "" : GetMessage(state.catch_up_error);
  status.is_stale = state.is_stale;
  status.is_epoch_unverified = state.is_epoch_unverified;
  status.is_epoch_witnessed = stored.is_witnessed && !state.is_epoch_unverified;
  status.first_instance = state.core.record.first_instance;
  status.reaches_origin =
      state.upstreams.has_reached_origin && !state.upstreams.is_origin_unreachable;
  status.epoch = stored.epoch;
  if (stored.epoch) status.epoch_key_list = stored.key_list;
  if (!status.repository) status.repository = stored.repository;
  status.replica_urls = stored.epoch ? stored.replica_urls : state.core.record.discovered_urls;
  status.replica_names = stored.replica_names;
  status.origin_url = stored.origin_url;
  status.followed_origins = state.core.record.followed_origins;
  status.is_voter = state.admitted_urls && status.is_serving && state.is_store_checked;
  status.is_list_changing = !state.admitted_urls ||
                            !std::ranges::is_permutation(*state.admitted_urls, status.replica_urls);
}

}  // namespace zenith::replication
