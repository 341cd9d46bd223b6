// Faults, and the actions of the operator and the publishers.
#include <algorithm>

#include "replication/testing/simulation.h"

namespace zenith::replication {
namespace {

using enum Move;

// CheckProgress needs the remaining bits.
constexpr size_t kMaxPublishCount = 50;
constexpr size_t kMaxSnapshotCount = 3;

int GetMaxStaleCount(unsigned list) {
  return static_cast<int>(GetConfirmationQuorum(std::popcount(list)));
}

}  // namespace

// At most ceil(R/2) of the R + 1 nodes are stale at a time, in each list. The origins count as one
// node, which is stale while a stale origin runs or no origin has a current disk. A standby counts
// only once it proposes an epoch.
bool Simulation::CanBecomeStale(int index) const {
  // A starting origin must be able to learn the previous list. Without replicas, its disk is the
  // only copy.
  if (IsOrigin(index) && (!previous_lists_.empty() || list_ == 0)) return false;
  bool is_origin_stale = IsOrigin(index) || nodes_[latest_origin_].is_stale;
  unsigned stale_replicas = 0;
  for (int other = 0; other < std::ssize(nodes_); ++other) {
    if (other != index && !nodes_[other].is_stale) continue;
    const std::optional<OriginState>& origin = nodes_[other].origin;
    is_origin_stale |= origin && (!origin->is_standby || origin->recovery->proposal);
    if (!IsOrigin(other)) stale_replicas |= 1U << (other - scenario_->origin_count);
  }
  const auto tolerates = [&](unsigned list) {
    return std::popcount(stale_replicas & list) + (is_origin_stale ? 1 : 0) <=
           GetMaxStaleCount(list) + scenario_->extra_stale_count;
  };
  return tolerates(list_) && std::ranges::all_of(previous_lists_, tolerates);
}

bool Simulation::IsAllowed(const Choice& choice) const {
  const Node& node = nodes_[choice.node];
  const bool is_ready = node.origin && CheckReady(*node.origin).ok() && !node.origin->is_committing;
  const bool has_snapshot = choice.argument < std::ssize(node.snapshots);
  switch (choice.move) {
    case kPublish:
    case kUseUpNumbers:
      return is_ready && publish_revisions_.size() < kMaxPublishCount;
    case kRotateKey:
      return is_ready && publish_revisions_.size() < kMaxPublishCount && !HasHappened(kRotateKey);
    case kRetryPublishes:
      return is_ready && (node.disk.head->publishes & ~confirmed_publishes_) != 0;
    case kStop:
      return node.origin.has_value();
    case kCrash:
    case kPause:
    case kStepClock:
      return node.process != 0;
    case kRestart:
      return !IsOrigin(choice.node) || !node.is_stale || CanBecomeStale(choice.node);
    case kRestartEmpty:
    case kRestartCorrupt:
      return CanBecomeStale(choice.node);
    case kRestartRestored:
    case kRestartRolledBack:
      return has_snapshot && CanBecomeStale(choice.node);
    case kRestartForced:
      return IsOrigin(choice.node) && has_snapshot && !HasHappened(kRestartForced);
    case kChangeList:
      return scenario_->origin_count == 1 && IsOrigin(choice.node) && choice.argument != list_ &&
             !node.is_stale && std::ranges::none_of(nodes_, [&](const Node& other) {
               return other.is_stale && ((list_ | choice.argument) >>
                                             (FindNode(other.url) - scenario_->origin_count) &
                                         1) != 0;
             });
    case kToggleLink:
      return choice.argument != choice.node;
    case kLoseObject:
      return IsOrigin(choice.node) && (node.disk.objects >> choice.argument & 1) != 0;
    case kToggleReadErrors:
      return IsOrigin(choice.node);
    case kWait:
      return choice.node == 0;
    case kForgeRevision:
      return node.replica && node.disk.head && !HasHappened(kForgeRevision) &&
             CanBecomeStale(choice.node);
    default:
      return true;
  }
}

std::vector<Choice> Simulation::ListChoices() const {
  const auto count_arguments = [&](Move move) -> size_t {
    if (move == kChangeList) return size_t{1} << scenario_->replica_count;
    if (move == kToggleLink) return nodes_.size();
    if (move == kLoseObject) return publish_revisions_.size();
    const bool needs_snapshot =
        move == kRestartRestored || move == kRestartRolledBack || move == kRestartForced;
    return needs_snapshot ? kMaxSnapshotCount : 1;
  };
  std::vector<Choice> choices;
  for (const Move move : scenario_->moves) {
    for (int index = 0; index < std::ssize(nodes_); ++index) {
      for (size_t argument = 0; argument < count_arguments(move); ++argument) {
        const Choice choice{move, index, static_cast<int>(argument)};
        if (IsAllowed(choice)) choices.push_back(choice);
      }
    }
  }
  return choices;
}

// Keeps the first snapshot, and the latest ones.
void Simulation::TakeSnapshots() {
  for (Node& node : nodes_) {
    if (node.disk.head == nullptr) continue;
    if (node.snapshots.size() == kMaxSnapshotCount)
      node.snapshots.erase(node.snapshots.begin() + 1);
    node.snapshots.push_back(std::make_shared<SimulatedDisk>(node.disk));
  }
}

void Simulation::Crash(int index) {
  Node& node = nodes_[index];
  const uint64_t process = std::exchange(node.process, 0);
  if (process == 0) return;
  std::erase_if(operations_,
                [&](const Operation& operation) { return operation.process == process; });
  if (node.replica) {
    for (const OfferReceived& offer : node.replica->offers) {
      Respond(index, *unanswered_offers_.extract(offer.id).mapped(), UnavailableError("reset"));
    }
  }
  node.origin.reset();
  node.replica.reset();
  node.wake_time = MonotonicTime::max();
  node.resume_time = {};
  node.progress = {};
  node.upstreams.clear();
  node.origin_url.clear();
  node.waiters.clear();
  node.missing_object.reset();
}

void Simulation::Start(int index, OriginConfig config) {
  Node& node = nodes_[index];
  const SimulatedDisk& disk = node.disk;
  node.process = next_id_++;
  node.start_time = now_;
  const bool knows_replicas = disk.record.epoch || !disk.record.discovered_urls.empty();
  node.required_publishes = !IsOrigin(index) && knows_replicas ? confirmed_publishes_ : 0;
  if (IsOrigin(index)) {
    config.allows_replica_removal = config.has_replica_key = true;
    config.is_restored_copy = disk.is_restored_copy;
    config.first_epoch_id = node.process << 16;
    for (int replica = 0; replica < scenario_->replica_count; ++replica) {
      if ((list_ >> replica & 1) == 0) continue;
      config.replica_urls.push_back(nodes_[scenario_->origin_count + replica].url);
    }
    node.origin.emplace(std::move(config), disk.record);
  } else {
    node.replica.emplace(ReplicaConfig{.instance = std::to_string(node.process),
                                       .default_name = "host" + node.url,
                                       .upstream_urls = {nodes_[0].url},
                                       .is_restored_copy = disk.is_restored_copy},
                         disk.record);
    ScheduleFirstPoll(index);
  }
  Dispatch(index, IsOrigin(index) ? Event(ListeningStarted{node.url}) : Tick());
  // A server on an empty directory stores its record before it begins to sync.
  if (disk.head == nullptr) {
    node.disk.record = node.origin ? node.origin->core.record : node.replica->core.record;
  }
}

void Simulation::ForgeRevision(int index, bool has_next_number) {
  Node& node = nodes_[index];
  const uint64_t number = node.disk.head->number() + (has_next_number ? 1 : kMaxLimitIncrease);
  SimulatedRevision forged = *MakeRevision(*node.disk.head, revisions_.size(), number,
                                           /*publish=*/0, /*rotates_key=*/false);
  forged.is_forged = true;
  node.disk.head = revisions_.emplace_back(std::make_shared<SimulatedRevision>(std::move(forged)));
  node.is_stale = true;
}

void Simulation::Apply(const Choice& choice) {
  const auto [move, index, argument] = choice;
  Node& node = nodes_[index];
  trace_.push_back(choice);
  past_moves_ |= 1U << static_cast<int>(move);
  if (move >= kRestart && move <= kChangeList) {
    Crash(index);
    node.is_stale |= move != kRestart && move != kChangeList;
    if (move == kRestartEmpty) node.disk = {};
    if (move == kRestartCorrupt) node.disk.record = MakeLostRecord();
    if (move == kRestartRestored || move == kRestartRolledBack || move == kRestartForced) {
      node.disk = *node.snapshots[argument];
      node.disk.is_restored_copy |= move != kRestartRolledBack;
    }
    // Half of the other restarts are those of the machine.
    if ((move != kRestart && move != kChangeList) || DrawChance(50)) {
      node.disk.record.is_witnessed = false;
      node.disk.record.first_instance.clear();
    }
    // The promises are suspended.
    if (move == kRestartForced) confirmations_.clear();
    if (move == kChangeList) {
      previous_lists_.push_back(std::exchange(list_, argument));
    }
    return move == kRestartForced ? Start(index, {.is_forced = true}) : Start(index);
  }
  switch (move) {
    case kPublish:
    case kRotateKey:
      TakeSnapshots();
      StartCommit(index, uint64_t{1} << publish_revisions_.size(), move == kRotateKey);
      break;
    case kRetryPublishes:
      for (size_t bit = 0; bit < publish_revisions_.size(); ++bit) {
        const uint64_t publish = uint64_t{1} << bit;
        if ((node.disk.head->publishes & ~confirmed_publishes_ & publish) == 0) continue;
        node.waiters.emplace_back(publish_revisions_[bit], publish);
      }
      return Dispatch(index, ConfirmationAwaited());
    case kUseUpNumbers:
      if (node.origin->phase != OriginPhase::kLeading) return;
      return Dispatch(index, CommitFinished{node.origin->leader.epoch.replaceable_limit - 1});
    case kCrash:
      return Crash(index);
    case kStop:
      return Dispatch(index, StopRequested());
    case kToggleIsolation:
      node.is_isolated = !node.is_isolated;
      break;
    case kToggleLink:
      node.cut_links ^= 1U << argument;
      break;
    case kPause:
      node.resume_time = now_ + 3s;
      break;
    case kStepClock:
      node.clock_offset += 24h;
      break;
    case kToggleFullDisk:
      node.is_disk_full = !node.is_disk_full;
      break;
    case kLoseObject:
      node.disk.objects &= ~(uint64_t{1} << argument);
      break;
    case kToggleReadErrors:
      node.has_read_errors = !node.has_read_errors;
      break;
    case kToggleReplicaKey:
      node.has_replica_key = !node.has_replica_key;
      break;
    case kWait:
      return RunFor(2 * kDefaultTakeoverTimeout);
    case kForgeRevision:
      return ForgeRevision(index, argument == 1);
    case kRestartOnImage:
      Crash(index);
      node.disk = nodes_[1 - index].disk;
      node.snapshots = nodes_[1 - index].snapshots;
      return Start(index);
    default:
      break;
  }
}

}  // namespace zenith::replication
