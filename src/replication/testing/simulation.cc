// The event loop and the network.
#include "replication/testing/simulation.h"

#include <algorithm>

namespace zenith::replication {
namespace {

constexpr Duration kUpstreamPollInterval = 300ms;

}  // namespace

Simulation::Simulation(const Scenario* scenario)
    : scenario_(scenario), revisions_{MakeFirstRevision()} {
  for (int index = 0; index < scenario->origin_count + scenario->replica_count; ++index) {
    nodes_.push_back({.url = std::to_string(index), .is_stale = index > 0 && IsOrigin(index)});
  }
  nodes_[0].disk = {{.role = Role::kOrigin, .requires_signatures = true}, revisions_[0]};
  for (int index = 0; index < std::ssize(nodes_); ++index) {
    if (!nodes_[index].is_stale || scenario->has_standby) Start(index);
  }
}

template <typename Payload>
void Simulation::Schedule(int index, Duration delay, Payload payload) {
  using Variant = std::remove_const_t<decltype(Operation::payload)::element_type>;
  operations_.push_back(
      {now_ + delay, index, std::is_same_v<Payload, Delivery> ? 0 : nodes_[index].process,
       std::make_shared<Variant>(std::in_place_type<Payload>, std::move(payload))});
}

void Simulation::ScheduleCommit(int index, const Commit& commit) {
  Schedule(index, DrawDelay(), commit);
}

void Simulation::ScheduleFirstPoll(int index) { Schedule(index, DrawDelay(), UpstreamPoll()); }

bool Simulation::DrawChance(int percent) {
  return random_ && static_cast<int>((*random_)() % 100) < percent;
}

Duration Simulation::DrawDelay() {
  if (!random_) return 1ms;
  const int max_delay_ms = DrawChance(3) ? 2000 : 30;
  return 1ms * ((*random_)() % max_delay_ms);
}

int Simulation::FindNode(const std::string& url) const { return std::stoi(url); }

bool Simulation::CanReach(int sender, int receiver) const {
  return nodes_[receiver].process != 0 &&
         (sender == receiver || (!nodes_[sender].is_isolated && !nodes_[receiver].is_isolated &&
                                 (nodes_[sender].cut_links >> receiver & 1) == 0));
}

bool Simulation::RunStep(MonotonicTime deadline) {
  const auto get_operation_time = [&](const Operation& operation) {
    return std::max(operation.time, nodes_[operation.node].resume_time);
  };
  const auto get_wake_time = [](const Node& node) {
    return node.wake_time == MonotonicTime::max()
               ? node.wake_time
               : std::max(node.wake_time - node.clock_offset, node.resume_time);
  };
  const auto next = std::ranges::min_element(operations_, {}, get_operation_time);
  const auto sleeper = std::ranges::min_element(nodes_, {}, get_wake_time);
  const bool is_tick =
      next == operations_.end() || get_wake_time(*sleeper) < get_operation_time(*next);
  const MonotonicTime time = is_tick ? get_wake_time(*sleeper) : get_operation_time(*next);
  now_ = std::max(now_, std::min(time, deadline));
  if (time > deadline || !violation_.empty()) return false;
  if (is_tick) {
    Dispatch(static_cast<int>(sleeper - nodes_.begin()), Tick());
    return true;
  }
  const Operation operation = *next;
  operations_.erase(next);
  const int index = operation.node;
  if (const auto* event = std::get_if<Event>(&*operation.payload)) {
    Dispatch(index, *event);
  } else if (const auto* action = std::get_if<Action>(&*operation.payload)) {
    FinishAction(index, *action);
  } else if (const auto* delivery = std::get_if<Delivery>(&*operation.payload)) {
    Deliver(index, *delivery);
  } else if (const auto* commit = std::get_if<Commit>(&*operation.payload)) {
    FinishCommit(index, *commit);
  } else {
    Schedule(index, kUpstreamPollInterval + DrawDelay(), UpstreamPoll());
    PollUpstreams(index);
  }
  return true;
}

void Simulation::RunFor(Duration duration) {
  for (const MonotonicTime deadline = now_ + duration; RunStep(deadline);) {
  }
}

void Simulation::Dispatch(int index, Event event) {
  Node& node = nodes_[index];
  const bool was_available = IsAvailable(index);
  const Environment environment{now_ + node.clock_offset,
                                node.disk.head ? &node.disk.head->head : nullptr};
  Output output = node.origin ? HandleEvent(*node.origin, std::move(event), environment)
                              : HandleEvent(*node.replica, std::move(event), environment);
  node.wake_time = output.wake_time;
  for (Action& action : output.actions) StartAction(index, std::move(action));
  CheckNode(index, was_available);
  if (node.origin && node.origin->phase == OriginPhase::kStopped) Crash(index);
  if (node.origin && node.origin->is_demoted && node.origin->phase == OriginPhase::kReplaced) {
    const bool is_standby = node.origin->config.is_standby;
    Crash(index);
    Start(index, {.is_standby = is_standby, .was_demoted = true});
  }
}

void Simulation::StartAction(int index, Action action) {
  const Node& node = nodes_[index];
  if (auto* request = std::get_if<RequestStatus>(&action)) {
    const int receiver = FindNode(request->url);
    const Delivery delivery{std::move(*request), index, node.process, node.disk.head};
    if (!CanReach(index, receiver) || DrawChance(1)) {
      const Duration delay = DrawChance(20) ? delivery.request.timeout : DrawDelay();
      return Schedule(index, delay,
                      Event(StatusReceived{delivery.request.id, UnavailableError("unreachable")}));
    }
    Schedule(receiver, DrawDelay(), delivery);
    // Anybody can replay an offer. The response to that reaches no process.
    if (delivery.request.offer && DrawChance(10)) {
      Schedule(receiver, 200 * DrawDelay(), Delivery{delivery.request, index, 0, node.disk.head});
    }
  } else if (const auto* answer = std::get_if<AnswerOffer>(&action)) {
    Respond(index, *unanswered_offers_.extract(answer->id).mapped(), answer->error);
  } else if (!std::holds_alternative<WriteLog>(action)) {
    Schedule(index, DrawDelay(), std::move(action));
  }
}

// The effect on the disk precedes its event, so that a crash can fall between the two.
void Simulation::FinishAction(int index, const Action& action) {
  Node& node = nodes_[index];
  if (const auto* store = std::get_if<StoreRecord>(&action)) {
    // A write may fail after its rename.
    if (!node.is_disk_full || DrawChance(10)) node.disk.record = store->record;
    const Status result = node.is_disk_full ? ResourceExhaustedError("disk full") : OkStatus();
    Schedule(index, DrawDelay(), Event(RecordStored{result}));
  } else if (const auto* task = std::get_if<RunTask>(&action)) {
    // Both draw random numbers, and compilers evaluate arguments in any order.
    Event finished = RunRepositoryTask(index, *task);
    Schedule(index, DrawDelay(), std::move(finished));
  } else {
    const bool has_started = StartCommit(index, /*publish=*/0, /*rotates_key=*/false);
    if (node.process == 0) return;
    Schedule(index, 2 * DrawDelay(),
             Event(EmptyRevisionFinished{has_started ? OkStatus() : UnavailableError("busy")}));
  }
}

void Simulation::Deliver(int index, const Delivery& delivery) {
  Node& node = nodes_[index];
  if (node.process == 0) return Respond(index, delivery, UnavailableError("connection refused"));
  const auto make_heartbeat_key = [&] {
    return PublicKey::FromHex(fmt::format("{:064x}", delivery.sender_process)).value();
  };
  if (const auto epoch_id = delivery.request.heartbeat_epoch_id; epoch_id && node.replica) {
    Dispatch(index, HeartbeatReceived{*epoch_id, make_heartbeat_key(), delivery.request.id});
  }
  if (!delivery.request.offer) return Respond(index, delivery, OkStatus());
  if (node.disk.head && node.disk.head->is_rotated() && !delivery.sender_head->is_rotated()) {
    return Respond(index, delivery, UnauthenticatedError("the signing key is revoked"));
  }
  OfferReceived received{next_id_++, *delivery.request.offer};
  received.offer.key_list = delivery.sender_head->head.manifest.key_list.hash;
  received.offer.heartbeat_key = make_heartbeat_key();
  unanswered_offers_[received.id] = std::make_shared<Delivery>(delivery);
  Dispatch(index, std::move(received));
}

void Simulation::Respond(int index, const Delivery& delivery, const Status& error) {
  const int sender = delivery.sender;
  if (delivery.sender_process == 0 || nodes_[sender].process != delivery.sender_process) return;
  StatusReceived received{delivery.request.id, UnavailableError("the response is lost")};
  if (!error.ok()) {
    received.status = error;
  } else if (CanReach(index, sender) && !DrawChance(1)) {
    received.status = GetStatus(index);
    if (IsOrigin(sender) && !received.status->is_signed && nodes_[index].disk.head) {
      nodes_[sender].required_publishes |=
          nodes_[index].disk.head->publishes & confirmed_publishes_;
    }
  }
  Schedule(sender, DrawDelay(), Event(std::move(received)));
}

NodeStatus Simulation::GetStatus(int index) const {
  const Node& node = nodes_[index];
  NodeStatus status{.role = std::string(node.origin ? kOriginRole : kReplicaRole),
                    .instance = std::to_string(node.process)};
  if (node.disk.head != nullptr) {
    status.revision = node.disk.head->number();
    status.manifest = node.disk.head->head.text;
    status.decoded_manifest = node.disk.head->head.manifest;
  }
  if (node.origin) {
    AddStatus(*node.origin, status);
  } else {
    AddStatus(*node.replica, status);
    status.is_signed = node.has_replica_key;
    status.origin_silence = GetOriginSilence(*node.replica, now_ + node.clock_offset);
    status.peers = node.upstreams;
    status.missing_object = node.missing_object;
  }
  return status;
}

}  // namespace zenith::replication
