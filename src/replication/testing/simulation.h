// Runs the production machines of origins and replicas over a simulated network, clock and disks,
// and checks the promises of docs/replication.md after every step. It is deterministic, and a plain
// value, so a copy is a branch of the execution.
#pragma once

#include <bit>
#include <random>

#include "replication/origin_machine.h"
#include "replication/replica_machine.h"
#include "replication/testing/simulated_store.h"

namespace zenith::replication {

// What the environment, the operator or a publisher does to one node.
enum class Move {
  kPublish,
  kRetryPublishes,  // Waits again for each unconfirmed publish that the head includes.
  kRotateKey,
  kUseUpNumbers,  // Most of the reserved revision numbers.
  kCrash,
  kStop,     // Gracefully.
  kRestart,  // Also starts a node that is down, like the following ones.
  kRestartEmpty,
  kRestartRestored,    // On a copy of an earlier disk.
  kRestartRolledBack,  // On an earlier disk, unnoticed.
  kRestartCorrupt,     // With a corrupt record.
  kRestartForced,      // On a copy of an earlier disk, with --force-recovery.
  kChangeList,         // Restarts an origin with the replicas in the bit set `argument`.
  kToggleIsolation,
  kToggleLink,  // From the node to the node `argument`.
  kPause,
  kStepClock,
  kToggleFullDisk,
  kLoseObject,  // That of the publish `argument`.
  kToggleReadErrors,
  kToggleReplicaKey,  // Without it, a replica does not sign its status.
  kWait,              // For longer than a takeover takes.
  // A thief of the signing key gives a replica a revision: with the next number if `argument` is 1,
  // and otherwise with one that no epoch reserves.
  kForgeRevision,
  kRestartOnImage,  // An origin, on an image of the other origin's block device.
};

struct Choice {
  Move move = Move::kPublish;
  int node = 0;  // The origins come first.
  int argument = 0;
};

struct Scenario {
  std::vector<Move> moves;  // Those that may happen.
  int replica_count = 3;
  int origin_count = 1;
  int first_list = (1 << replica_count) - 1;  // A bit set. The other replicas are mirrors.
  int extra_stale_count = 0;                  // Beyond the fault assumption.
  bool has_standby = false;                   // The second origin.
};

class Simulation {
 public:
  explicit Simulation(const Scenario* scenario);

  // From now on, delays are random and messages get lost or replayed.
  void SetSeed(uint64_t seed) { random_.emplace(ComputeHash(std::to_string(seed)).GetPrefix()); }

  // Returns what may happen now, within the fault assumptions.
  std::vector<Choice> ListChoices() const;
  void Apply(const Choice& choice);

  // Handles the next event, unless it is after `deadline`. Then it advances the time, and returns
  // false, as it does after a violation.
  bool RunStep(MonotonicTime deadline);
  void RunFor(Duration duration);
  // Restores the links and disks, and starts the replicas that are down.
  void EndFaults();
  // Ends every fault, and restarts the origin. A new publish must then get confirmed, unless a
  // key change or an object is lost, or the origin asks for --next-revision.
  // With a standby, that must then take over within 30 s from the origin, after `origin_fault`.
  // Both must also succeed with a minority of the replicas down. Without the restart, a publish
  // must get confirmed too, unless an origin's status asks for the operator.
  void CheckProgress(Move origin_fault);

  MonotonicTime now() const { return now_; }
  const std::string& violation() const { return violation_; }
  int GetConfirmedCount() const { return std::popcount(confirmed_publishes_); }
  // Whether an origin accepts publishes, or a replica serves.
  bool IsAvailable(int index) const;
  // Lists the choices so far.
  std::string FormatTrace() const;
  // Covers the disks, phases, voters, faults and publishes, but no time or random identifier.
  uint64_t ComputeFingerprint() const;

 private:
  struct Node {
    std::string url;
    SimulatedDisk disk;
    std::vector<std::shared_ptr<const SimulatedDisk>> snapshots;
    std::optional<OriginState> origin;
    std::optional<ReplicaState> replica;
    uint64_t process = 0;  // Unique, and 0 while the node is down.
    MonotonicTime wake_time = MonotonicTime::max();
    MonotonicTime resume_time;
    Duration clock_offset{0};
    uint32_t cut_links = 0;
    bool is_isolated = false;
    bool is_disk_full = false;
    bool has_read_errors = false;
    bool has_replica_key = true;
    bool is_stale = false;  // As in the fault assumption.
    MonotonicTime start_time;
    MonotonicTime timestamp;  // Of a replica: when an origin last vouched for its head.
    std::optional<Hash> missing_object;
    std::vector<PeerStatus> upstreams;
    UpstreamsPolled progress;
    std::string origin_url;           // The upstream that has last answered as an origin.
    uint64_t required_publishes = 0;  // Before a replica serves, or a forced recovery ends.
    std::vector<std::pair<uint64_t, uint64_t>> waiters;  // Revision and publish.
  };

  struct Delivery {
    RequestStatus request;
    int sender = 0;
    uint64_t sender_process = 0;
    RevisionPointer sender_head;
  };
  struct Commit {
    uint64_t number = 0;
    uint64_t publish = 0;
    bool rotates_key = false;
  };
  struct UpstreamPoll {};
  struct Operation {
    MonotonicTime time;
    int node = 0;
    uint64_t process = 0;  // 0 for a Delivery, which reaches any process.
    std::shared_ptr<const std::variant<Event, Action, Delivery, Commit, UpstreamPoll>> payload;
  };

  // simulation.cc
  template <typename Payload>
  void Schedule(int index, Duration delay, Payload payload);
  void ScheduleCommit(int index, const Commit& commit);
  Duration DrawDelay();
  bool DrawChance(int percent);
  bool IsOrigin(int index) const { return index < scenario_->origin_count; }
  int FindNode(const std::string& url) const;
  bool CanReach(int sender, int receiver) const;
  void Dispatch(int index, Event event);
  void StartAction(int index, Action action);
  void FinishAction(int index, const Action& action);
  void Deliver(int index, const Delivery& delivery);
  void Respond(int index, const Delivery& delivery, const Status& error);
  void ScheduleFirstPoll(int index);
  NodeStatus GetStatus(int index) const;

  // simulation_tasks.cc
  Status ReadObject(int index, uint64_t object) const;
  uint64_t ListFetchableObjects(int index, const ReplicaUrls& urls) const;
  Status CommitHead(int index, const RevisionPointer& revision, uint64_t needed_objects,
                    const RunTask& task);
  Status SyncTo(int index, const RevisionPointer& revision, const RunTask& task,
                std::span<const EpochHistory> histories);
  TaskFinished RunRepositoryTask(int index, const RunTask& task);
  void PollUpstreams(int index);
  bool StartCommit(int index, uint64_t publish, bool rotates_key);
  void FinishCommit(int index, const Commit& commit);

  // simulation_moves.cc
  bool IsAllowed(const Choice& choice) const;
  bool CanBecomeStale(int index) const;
  void Crash(int index);
  void Start(int index) { Start(index, {.is_standby = scenario_->has_standby && index == 1}); }
  void Start(int index, OriginConfig config);
  void ForgeRevision(int index, bool has_next_number);
  void TakeSnapshots();

  // simulation_checks.cc
  void Report(const std::string& violation);
  void CheckNode(int index, bool was_available);
  void RecordConfirmation(uint64_t revision, uint64_t publish);
  void CheckRevision(const SimulatedRevision& revision);
  bool RunUntil(absl::FunctionRef<bool()> condition, MonotonicTime deadline);
  void CheckPublishIsConfirmed(int index, Duration timeout, std::string_view cause);
  void CheckTakeover(Move origin_fault);
  void CheckProgressWithoutOperator();
  void CheckProgressWithoutMinority(Move origin_fault);
  void CrashMinority();

  const Scenario* scenario_;
  std::optional<std::minstd_rand> random_;
  MonotonicTime now_ = MonotonicTime() + std::chrono::hours(1);
  std::vector<Node> nodes_;
  std::vector<Operation> operations_;
  uint64_t next_id_ = 1;
  std::map<uint64_t, std::shared_ptr<const Delivery>> unanswered_offers_;

  int list_ = scenario_->first_list;       // In the operator's options.
  std::vector<int> previous_lists_ = {0};  // Until an origin is ready with `list_`.
  int latest_origin_ = 0;                  // The last one that became ready.
  uint64_t latest_limit_ = 0;              // Of its epoch.
  uint32_t past_moves_ = 0;
  uint64_t forced_limit_ = 0;  // Of the epoch of a forced recovery.

  std::vector<RevisionPointer> revisions_;
  std::vector<uint64_t> publish_revisions_;
  uint64_t confirmed_publishes_ = 0;
  // Each revision from `first` on must include the publish `second`.
  std::vector<std::pair<uint64_t, uint64_t>> confirmations_;
  std::vector<Choice> trace_;
  std::string violation_;

  bool HasHappened(Move move) const { return (past_moves_ >> static_cast<int>(move) & 1) != 0; }
};

}  // namespace zenith::replication
