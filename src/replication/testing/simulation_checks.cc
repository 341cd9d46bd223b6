// The properties that every execution must have.
#include <fmt/ranges.h>

#include <algorithm>
#include <array>

#include "replication/testing/simulation.h"

namespace zenith::replication {
namespace {

using enum Move;

constexpr std::array kMoveNames = {"publish",
                                   "retry publishes",
                                   "rotate key",
                                   "use up numbers",
                                   "crash",
                                   "stop",
                                   "restart",
                                   "restart empty",
                                   "restart restored",
                                   "restart rolled back",
                                   "restart corrupt",
                                   "restart forced",
                                   "change list",
                                   "toggle isolation",
                                   "toggle link",
                                   "pause",
                                   "step clock",
                                   "toggle full disk",
                                   "lose object",
                                   "toggle read errors",
                                   "toggle replica key",
                                   "wait",
                                   "forge revision",
                                   "restart on image"};
static_assert(kMoveNames.size() == static_cast<size_t>(kRestartOnImage) + 1);

void Mix(uint64_t& hash, std::initializer_list<uint64_t> values) {
  for (const uint64_t value : values) {
    hash = (hash ^ value) * 0x9e3779b97f4a7c15;
    hash ^= hash >> 29;
  }
}

void MixDisk(uint64_t& hash, const SimulatedDisk& disk) {
  const NodeRecord& record = disk.record;
  const Epoch epoch = record.epoch.value_or(Epoch());
  Mix(hash, {disk.head ? disk.head->number() + 1 : 0, disk.head ? disk.head->publishes : 0,
             disk.objects, disk.is_restored_copy, static_cast<uint64_t>(record.role),
             static_cast<uint64_t>(record.phase), epoch.first_revision, epoch.limit,
             epoch.replaceable_limit, epoch.last_revision.value_or(-1), record.confirmed_revision,
             record.is_witnessed, record.standby_cause == StandbyCause::kReplacement,
             record.key_list.value_or(Hash()).GetPrefix()});
  for (const std::string& url : record.replica_urls) Mix(hash, {std::stoul(url)});
}

}  // namespace

void Simulation::Report(const std::string& violation) {
  if (violation_.empty()) violation_ = violation;
}

bool Simulation::IsAvailable(int index) const {
  const Node& node = nodes_[index];
  return node.origin ? CheckReady(*node.origin).ok() : node.replica && IsServing(*node.replica);
}

void Simulation::CheckRevision(const SimulatedRevision& revision) {
  for (const auto& [first_revision, publish] : confirmations_) {
    if (!revision.is_forged && revision.number() >= first_revision &&
        (revision.publishes & publish) == 0) {
      Report("a later revision lacks a confirmed publish");
    }
  }
}

void Simulation::RecordConfirmation(uint64_t revision, uint64_t publish) {
  confirmed_publishes_ |= publish;
  if (HasHappened(kRestartForced)) return;
  confirmations_.emplace_back(revision, publish);
  for (const RevisionPointer& issued : revisions_) CheckRevision(*issued);
}

void Simulation::CheckNode(int index, bool was_available) {
  Node& node = nodes_[index];
  const bool has_become_available = !was_available && IsAvailable(index);
  const uint64_t publishes = node.disk.head ? node.disk.head->publishes : 0;
  if (node.replica) {
    const ReplicaState& replica = *node.replica;
    if (IsServing(replica) && replica.admitted_urls && replica.is_store_checked) {
      node.is_stale = node.disk.head->is_forged;
    }
    // docs/known-issues.md lists the exceptions.
    const bool is_exempt = !(replica.core.record.role == Role::kReplica ||
                             !replica.core.record.discovered_urls.empty()) ||
                           std::ranges::any_of(std::array{kRestartRolledBack, kRestartForced,
                                                          kRotateKey, kChangeList, kForgeRevision},
                                               std::bind_front(&Simulation::HasHappened, this));
    if (has_become_available && !is_exempt && (node.required_publishes & ~publishes) != 0) {
      Report("a restarted replica serves a manifest that lacks a confirmed publish");
    }
    return;
  }
  const OriginState& origin = *node.origin;
  if (has_become_available) {
    if (origin.config.is_forced && origin.revision_before_loss == 0) {
      forced_limit_ = origin.leader.first_limit;
      if ((node.required_publishes & ~publishes) != 0) {
        Report("a forced recovery has dropped a confirmed publish that a replica showed");
      }
    } else if (scenario_->origin_count == 1 && !HasHappened(kRestartForced) &&
               (confirmed_publishes_ & ~publishes) != 0) {
      Report("a recovered head lacks a confirmed publish");
    }
    // An origin that has been paused may become ready after its successor.
    if (scenario_->origin_count == 1 || origin.leader.first_limit > latest_limit_) {
      latest_limit_ = origin.leader.first_limit;
      for (int other = 0; IsOrigin(other); ++other) nodes_[other].is_stale = other != index;
      latest_origin_ = index;
    }
    previous_lists_.clear();
  }
  std::erase_if(node.waiters, [&](const std::pair<uint64_t, uint64_t>& waiter) {
    const auto [revision, publish] = waiter;
    if (!IsConfirmed(origin, revision)) return false;
    RecordConfirmation(std::max(revision, origin.leader.first_confirmable_revision), publish);
    return true;
  });
}

void Simulation::EndFaults() {
  for (int index = 0; index < std::ssize(nodes_); ++index) {
    Node& node = nodes_[index];
    node.is_isolated = node.is_disk_full = node.has_read_errors = false;
    node.has_replica_key = true;
    node.cut_links = 0;
    if (!IsOrigin(index) && node.process == 0) Start(index);
  }
}

bool Simulation::RunUntil(absl::FunctionRef<bool()> condition, MonotonicTime deadline) {
  while (!condition()) {
    if (!RunStep(deadline)) return false;
  }
  return true;
}

void Simulation::CheckPublishIsConfirmed(int index, Duration timeout, std::string_view cause) {
  const uint64_t publish = uint64_t{1} << publish_revisions_.size();
  const MonotonicTime deadline = now_ + timeout;
  if (!RunUntil([&] { return IsAvailable(index) && StartCommit(index, publish, false); },
                deadline) ||
      !RunUntil([&] { return (confirmed_publishes_ & publish) != 0; }, deadline)) {
    const NodeStatus status = GetStatus(index);
    Report(
        fmt::format("no publish is confirmed after {}: {}{}", cause, status.error, status.warning));
  }
}

void Simulation::CheckTakeover(Move origin_fault) {
  const int origin = latest_origin_;
  const int standby = 1 - origin;
  Start(standby, {.is_standby = true});
  RunFor(3 * kDefaultTakeoverTimeout);
  if (latest_origin_ != origin) return Report("a standby has replaced a running origin");
  Apply({origin_fault, origin});
  if (origin_fault == kPause) nodes_[origin].resume_time = now_ + 1h;
  CheckPublishIsConfirmed(standby, 30s, "the loss of the origin");
}

void Simulation::CheckProgressWithoutOperator() {
  for (int index = 0; IsOrigin(index); ++index) {
    if (nodes_[index].process == 0 && IsAllowed({kRestart, index})) Start(index);
  }
  RunFor(4 * kDefaultTakeoverTimeout);
  // Each belongs to a row of docs/recovery.md or docs/standby.md.
  constexpr std::array kRemedies = {"restart it", "restart this origin", "restart the other",
                                    "restart this one", "--next-revision"};
  const int index = latest_origin_;
  if (!nodes_[index].origin) return;
  const NodeStatus status = GetStatus(index);
  std::string problems = status.error + status.warning;
  for (const PeerStatus& peer : status.peers) problems += peer.error;
  if (std::ranges::any_of(kRemedies, [&](const char* remedy) {
        return problems.find(remedy) != std::string::npos;
      })) {
    return;
  }
  CheckPublishIsConfirmed(index, 30s, "the faults, without a restart");
}

// Which replicas go down depends on the execution.
void Simulation::CrashMinority() {
  size_t count = std::popcount(static_cast<unsigned>(list_));
  count -= std::min(count, GetMajority(count));
  for (int offset = 0; offset < scenario_->replica_count && count > 0; ++offset) {
    const int replica = static_cast<int>((next_id_ + offset) % scenario_->replica_count);
    if ((list_ >> replica & 1) == 0) continue;
    Crash(scenario_->origin_count + replica);
    --count;
  }
}

void Simulation::CheckProgressWithoutMinority(Move origin_fault) {
  const int index = latest_origin_;
  RunFor(kDefaultTakeoverTimeout);
  CrashMinority();
  CheckPublishIsConfirmed(index, 30s, "the loss of a minority");
  Crash(index);
  Start(index, {});
  CheckPublishIsConfirmed(index, 30s, "a restart without a minority");
  if (scenario_->has_standby) CheckTakeover(origin_fault);
}

void Simulation::CheckProgress(Move origin_fault) {
  const SimulatedDisk& disk = nodes_[latest_origin_].disk;
  if (HasHappened(kRotateKey) || HasHappened(kLoseObject) || HasHappened(kForgeRevision) ||
      (disk.head && (disk.head->publishes & ~disk.objects) != 0))
    return;
  random_.reset();
  EndFaults();
  const auto check_branch = [this](auto check) {
    Simulation branch = *this;
    check(branch);
    Report(branch.violation_);
  };
  if (!HasHappened(kRestartForced)) {
    check_branch([](Simulation& branch) { branch.CheckProgressWithoutOperator(); });
  }
  for (int index = 0; IsOrigin(index); ++index) Crash(index);
  // The replicas must not take the last origin for a running one.
  if (scenario_->has_standby) RunFor(kDefaultTakeoverTimeout);
  // --promote
  if (scenario_->has_standby)
    nodes_[latest_origin_].disk.record.standby_cause = StandbyCause::kOption;
  Start(latest_origin_, {});
  if (nodes_[latest_origin_].origin->phase == OriginPhase::kNeedsNextRevision) return;
  const int index = latest_origin_;
  // A forced epoch may have reached no replica, whose revisions then look forged to a later start.
  const bool is_forced_epoch_lost =
      forced_limit_ > 0 && std::ranges::none_of(nodes_, [&](const Node& node) {
        return node.replica && node.disk.record.epoch.value_or(Epoch()).limit >= forced_limit_;
      });
  if (is_forced_epoch_lost && !RunUntil([&] { return IsAvailable(index); }, now_ + 1min)) {
    Crash(index);
    Start(index, {.is_forced = true});
  }
  CheckPublishIsConfirmed(index, 1min, "the faults");
  if (!HasHappened(kRestartForced)) {
    check_branch([&](Simulation& branch) { branch.CheckProgressWithoutMinority(origin_fault); });
  }
  if (scenario_->has_standby) CheckTakeover(origin_fault);
}

std::string Simulation::FormatTrace() const {
  std::string text;
  for (const Choice& choice : trace_) {
    text += fmt::format("node {}: {} {}\n", choice.node,
                        kMoveNames[static_cast<size_t>(choice.move)], choice.argument);
  }
  return text;
}

uint64_t Simulation::ComputeFingerprint() const {
  uint64_t hash = 0;
  Mix(hash, {confirmed_publishes_, publish_revisions_.size(), static_cast<uint64_t>(list_),
             previous_lists_.size(), HasHappened(kRotateKey), HasHappened(kRestartForced),
             HasHappened(kRestartRolledBack)});
  for (const RevisionPointer& revision : revisions_) {
    Mix(hash, {revision->number(), revision->publishes});
  }
  for (int index = 0; index < std::ssize(nodes_); ++index) {
    const Node& node = nodes_[index];
    MixDisk(hash, node.disk);
    for (const auto& snapshot : node.snapshots) MixDisk(hash, *snapshot);
    Mix(hash, {node.process != 0, IsAvailable(index), node.is_stale, node.is_isolated,
               node.cut_links, node.is_disk_full, node.has_read_errors, node.waiters.size(),
               node.replica && node.replica->admitted_urls,
               node.origin ? static_cast<uint64_t>(node.origin->phase) : 0,
               node.origin && node.origin->is_standby,
               node.origin && node.origin->config.is_forced ? node.required_publishes + 1 : 0});
  }
  return hash;
}

}  // namespace zenith::replication
