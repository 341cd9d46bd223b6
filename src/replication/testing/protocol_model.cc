#include "replication/testing/protocol_model.h"

#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <functional>
#include <string_view>
#include <type_traits>

#include "base/status.h"
#include "replication/epoch_history.h"

namespace zenith {
namespace {

constexpr uint8_t kOpen = 0xff;
constexpr int kMaxRevisionCount = 16;
constexpr uint8_t kFirstPublishBit = 2;

// An Epoch in few bytes. Record 0 has limit 0 and stands for "none".
struct Record {
  uint8_t id = 0, first_revision = 0, limit = 0, replaceable_limit = 0, last_revision = kOpen;
  uint8_t is_rotated = 0;  // Its key list.

  Epoch ToEpoch() const {
    Epoch epoch{id, first_revision, limit, replaceable_limit, std::nullopt};
    if (last_revision != kOpen) epoch.last_revision = last_revision;
    return epoch;
  }
};

struct Node {
  uint8_t revision = 0, record = 0;  // On disk.
  uint8_t is_stale = 0;              // It has lost data and not yet caught up.
  auto operator<=>(const Node&) const = default;
};

// What one origin remembers about one replica.
enum : uint8_t { kAnswered = 1, kAnsweredAsVoter = 2, kStoredEpoch = 4, kServesTarget = 8 };

struct Replica {
  Node disk;
  uint8_t is_voter = 0;
  std::array<uint8_t, 2> flags{};
  auto operator<=>(const Replica&) const = default;
};

enum Phase : uint8_t { kDown, kQuerying, kProposing, kReady };

struct Origin {
  Node disk;
  Phase phase = kDown;
  uint8_t seen_records = 0;  // Bit `index - 1` for each record that recovery saw.
  uint8_t first_confirmable = 0;
  uint8_t target = 0;  // The revision that a publisher waits for.
};

struct State {
  std::array<Replica, 4> replicas;
  std::array<Origin, 2> origins;
  std::array<Record, 9> records;
  // For each issued revision, bit 0 and one bit per publish that it contains.
  std::array<uint8_t, kMaxRevisionCount> contents{1};
  uint8_t confirmed = 1, highest_confirmed = 0;
  uint8_t record_count = 1, start_count = 0, publish_count = 0, loss_count = 0, extension_count = 0;
};
static_assert(std::has_unique_object_representations_v<State>);

class Explorer {
 public:
  Explorer(const ModelBounds& bounds, Weakening weakening)
      : bounds_(bounds), weakening_(weakening), replica_count_(bounds.replica_count) {}

  ModelResult Run() {
    State state;
    // These publishes may be lost with the origin's disk, so only their numbers are tracked.
    std::fill_n(state.contents.begin() + 1, bounds_.unreplicated_count, 1);
    state.origins[0].disk.revision = bounds_.unreplicated_count;
    Visit(state, "initial state");
    result_.state_count = visited_.size();
    return result_;
  }

 private:
  using EpochList = absl::InlinedVector<Epoch, 8>;

  size_t Subtract(Weakening weakening) const { return weakening_ == weakening ? 1 : 0; }
  bool Has(Weakening weakening) const { return weakening_ == weakening; }

  void Report(Violation violation) {
    if (result_.violation == Violation::kNone) result_.violation = violation;
  }

  // Replicas are interchangeable, so states that differ only in their order count as one. States
  // are stored as 64-bit hashes: the chance of any collision among ten million is below 1 in
  // 100,000.
  void Visit(State state, std::string_view step) {
    if (result_.violation != Violation::kNone) return;
    std::sort(state.replicas.begin(), state.replicas.begin() + bounds_.replica_count);
    const std::string_view bytes(reinterpret_cast<const char*>(&state), sizeof(state));
    if (!visited_.insert(std::hash<std::string_view>()(bytes)).second) return;
    CheckConfirmedPublishes(state);
    for (int id = 0; id < bounds_.origin_count; ++id) ExploreOrigin(state, id);
    if (result_.violation != Violation::kNone) result_.trace.insert(0, fmt::format("{}\n", step));
  }

  void CheckConfirmedPublishes(const State& state) {
    result_.max_confirmed_count =
        std::max(result_.max_confirmed_count, std::popcount(state.confirmed) - 1);
    for (int revision = state.highest_confirmed; revision < kMaxRevisionCount; ++revision) {
      const uint8_t content = state.contents[revision];
      if (content != 0 && (state.confirmed & ~content) != 0) Report(Violation::kLostPublish);
    }
  }

  size_t CountFlags(const State& state, int id, uint8_t flag) const {
    return std::ranges::count_if(state.replicas,
                                 [&](const Replica& replica) { return replica.flags[id] & flag; });
  }

  static void ClearFlags(State& state, int id, uint8_t flags) {
    for (Replica& replica : state.replicas) replica.flags[id] &= ~flags;
  }

  bool IsRotated(const State& state, uint8_t revision) const {
    return bounds_.has_rotation && (state.contents[revision] & kFirstPublishBit) != 0;
  }

  // Whether a node at revision `stored`, which knows the records in the bit set `records`, moves to
  // `offered`. The rotation voids every higher revision under the old key, and stays in effect.
  bool CanAdopt(const State& state, uint8_t stored, uint8_t offered, uint8_t records) const {
    if (IsRotated(state, stored) == IsRotated(state, offered)) return offered > stored;
    if (IsRotated(state, stored)) return false;
    const auto make_key_list = [](uint8_t is_rotated) { return Hash{{is_rotated}}; };
    std::vector<EpochHistory> histories;
    for (int index = 1; index < state.record_count; ++index) {
      const Record& record = state.records[index];
      if (records & GetRecordBit(index)) {
        histories.push_back({record.ToEpoch(), make_key_list(record.is_rotated)});
      }
    }
    return offered > stored || Has(Weakening::kLostRotationVoids) ||
           !IsSuperseded(histories, offered, make_key_list(1));
  }

  static uint8_t GetRecordBit(int record) { return record == 0 ? 0 : 1 << (record - 1); }

  void AddRecord(State& state, int id, Record record) const {
    record.is_rotated = IsRotated(state, state.origins[id].disk.revision);
    ZENITH_CHECK(state.record_count < state.records.size() && record.limit < kMaxRevisionCount);
    state.origins[id].disk.record = state.record_count;
    state.records[state.record_count++] = record;
  }

  // Returns false if the origin refuses the node's manifest, so that its answer does not count.
  bool ObserveNode(const State& state, Origin& origin, const Node& node) const {
    uint8_t& revision = origin.disk.revision;
    if (origin.phase == kQuerying) origin.seen_records |= GetRecordBit(node.record);
    const uint8_t records =
        origin.seen_records | GetRecordBit(node.record) | GetRecordBit(origin.disk.record);
    if (CanAdopt(state, revision, node.revision, records)) revision = node.revision;
    return node.revision <= revision;
  }

  static EpochList ListSeenEpochs(const State& state, const Origin& origin) {
    EpochList epochs;
    for (int index = 1; index < state.record_count; ++index) {
      if (origin.seen_records >> (index - 1) & 1) epochs.push_back(state.records[index].ToEpoch());
    }
    return epochs;
  }

  bool CanAccept(const State& state, const Replica& replica, uint8_t record) const {
    if (IsRotated(state, replica.disk.revision) && !state.records[record].is_rotated) return false;
    const Epoch stored = state.records[replica.disk.record].ToEpoch();
    const Epoch offered = state.records[record].ToEpoch();
    if (Has(Weakening::kAcceptAnyHigherLimit)) return stored.limit <= offered.limit;
    return CanReplaceEpoch(stored, offered);
  }

  // The fault assumption: at most ceil(R/2) of the R + 1 nodes are stale at a time. Calls `visit`
  // with each content that the disk of `node` may return with.
  template <typename Function>
  void ForEachOlderDisk(const State& state, const Node& node, const Function& visit) {
    size_t stale_count = state.origins[0].disk.is_stale + !node.is_stale;
    for (const Replica& replica : state.replicas) stale_count += replica.disk.is_stale;
    if (state.loss_count == bounds_.disk_loss_count ||
        stale_count >
            GetConfirmationQuorum(replica_count_) + Subtract(Weakening::kOneMoreStaleNode)) {
      return;
    }
    for (uint8_t revision = 0; revision <= node.revision; ++revision) {
      for (uint8_t record = 0; record <= node.record && state.contents[revision] != 0; ++record) {
        if (revision != node.revision || record != node.record) visit(Node{revision, record, 1});
      }
    }
  }

  // What a replica does between two exchanges is visible only in the second, so it happens here.
  // A restart with an intact disk only removes a vote, which adds no behavior.
  void ExploreReplica(const State& state, int id, int index) {
    const auto copy_and_exchange = [&](State next) {
      Replica& replica = next.replicas[index];
      const Node disk = replica.disk;
      for (uint8_t record = 0; record < next.record_count; ++record) {
        replica.disk = disk;
        if (record != disk.record && (record == 0 || !CanAccept(next, replica, record))) continue;
        for (uint8_t revision = 0; revision < kMaxRevisionCount; ++revision) {
          if (next.contents[revision] == 0) continue;
          replica.disk = {revision, record, disk.is_stale};
          // The sync follows the offer, or precedes it.
          if (revision == disk.revision ||
              CanAdopt(next, disk.revision, revision, GetRecordBit(record)) ||
              (next.records[record].is_rotated &&
               CanAdopt(next, disk.revision, revision, GetRecordBit(disk.record)))) {
            Exchange(next, id, index);
          }
        }
      }
    };
    copy_and_exchange(state);
    ForEachOlderDisk(state, state.replicas[index].disk, [&](const Node& older) {
      State next = state;
      ++next.loss_count;
      next.replicas[index].disk = older;
      next.replicas[index].is_voter = 0;
      copy_and_exchange(next);
    });
  }

  void Exchange(State state, int id, int index) {
    Origin& origin = state.origins[id];
    Replica& replica = state.replicas[index];
    uint8_t& flags = replica.flags[id];
    if (origin.phase == kQuerying) {
      if (flags & kAnswered) return;
      flags |= kAnswered;
      if (replica.is_voter || Has(Weakening::kRestartedReplicasVote)) flags |= kAnsweredAsVoter;
      if (!ObserveNode(state, origin, replica.disk)) return;
      return Visit(state, "a replica reports its status");
    }
    const bool holds_epoch = replica.disk.record == origin.disk.record;
    if (holds_epoch && !(flags & kStoredEpoch) &&
        (origin.phase == kProposing ||
         !state.records[origin.disk.record].ToEpoch().IsEstablished())) {
      flags |= kStoredEpoch;
      if (origin.phase == kProposing && !ObserveNode(state, origin, replica.disk)) return;
      return Visit(state, "a replica acknowledges the epoch");
    }
    if (origin.phase != kReady) return;
    if (holds_epoch && !replica.is_voter &&
        (replica.disk.revision >= origin.disk.revision || Has(Weakening::kAdmitBeforeCatchUp))) {
      replica.is_voter = 1;
      replica.disk.is_stale = 0;
      return Visit(state, "a replica becomes a voter");
    }
    const bool is_in_epoch =
        state.records[replica.disk.record].id == state.records[origin.disk.record].id;
    if (origin.target != 0 && !(flags & kServesTarget) && replica.is_voter &&
        replica.disk.revision >= origin.target &&
        (is_in_epoch || Has(Weakening::kConfirmWithoutEpoch))) {
      flags |= kServesTarget;
      Visit(state, "a replica serves the awaited revision");
    }
  }

  void ExploreOrigin(const State& state, int id) {
    const Phase phase = state.origins[id].phase;
    if (phase == kDown) return StartOrigin(state, id);
    if (phase == kQuerying) ProposeEpoch(state, id);
    if (phase == kProposing) EstablishEpoch(state, id);
    if (phase == kReady) {
      CommitRevision(state, id);
      ConfirmRevision(state, id);
      ExtendEpoch(state, id);
    }
    if (phase != kQuerying) StopOrigin(state, id);
    for (int index = 0; index < bounds_.replica_count; ++index) {
      if (index == 0 || state.replicas[index] != state.replicas[index - 1]) {
        ExploreReplica(state, id, index);
      }
    }
  }

  void StartOrigin(const State& state, int id) {
    if (state.start_count == bounds_.start_count) return;
    const auto start = [&](const Node& disk, int loss_count, std::string_view step) {
      State next = state;
      ++next.start_count;
      next.loss_count += loss_count;
      next.origins[id] = {.disk = disk, .phase = kQuerying};
      ObserveNode(next, next.origins[id], disk);
      Visit(next, step);
    };
    start(state.origins[id].disk, 0, "an origin starts");
    ForEachOlderDisk(state, state.origins[id].disk, [&](const Node& older) {
      start(older, 1, "an origin starts on an old disk");
    });
  }

  void ProposeEpoch(State state, int id) {
    Origin& origin = state.origins[id];
    const size_t voter_count = CountFlags(state, id, kAnsweredAsVoter);
    if (!OverlapsEveryConfirmation(replica_count_, CountFlags(state, id, kAnswered),
                                   voter_count + Subtract(Weakening::kSmallQueryQuorum))) {
      return;
    }
    const EpochList seen = ListSeenEpochs(state, origin);
    uint64_t last_revision = origin.disk.revision;
    if (seen.empty() && origin.disk.is_stale && !Has(Weakening::kRestoreWithoutNextRevision)) {
      // The operator's --next-revision.
      last_revision = std::max<uint64_t>(last_revision, bounds_.unreplicated_count);
    }
    Epoch epoch = PlanEpoch(state.record_count, seen, last_revision, bounds_.reserved_count);
    for (const Epoch& other : seen) {
      if (Has(Weakening::kAnyClosedEpoch) && other.last_revision) {
        epoch.first_revision = std::max<uint64_t>(*other.last_revision, origin.disk.revision) + 1;
      }
    }
    if (Has(Weakening::kNoReservation)) epoch.first_revision = origin.disk.revision + 1;
    AddRecord(state, id,
              {uint8_t(epoch.id), uint8_t(epoch.first_revision), uint8_t(epoch.limit),
               uint8_t(epoch.replaceable_limit)});
    ClearFlags(state, id, kAnswered | kAnsweredAsVoter);
    origin.phase = kProposing;
    Visit(state, "an origin proposes an epoch");
  }

  void EstablishEpoch(State state, int id) {
    Origin& origin = state.origins[id];
    const size_t quorum = GetMajority(replica_count_) - Subtract(Weakening::kSmallEpochQuorum);
    if (CountFlags(state, id, kStoredEpoch) < quorum) return;
    if (bounds_.origin_count == 1 && (state.confirmed & ~state.contents[origin.disk.revision])) {
      return Report(Violation::kLostPublish);
    }
    Record& record = state.records[origin.disk.record];
    origin.first_confirmable =
        Has(Weakening::kConfirmAnyHead)
            ? origin.disk.revision
            : GetFirstConfirmableRevision(record.ToEpoch(), ListSeenEpochs(state, origin),
                                          origin.disk.revision);
    record.replaceable_limit = record.limit;
    record.is_rotated = IsRotated(state, origin.disk.revision);
    ClearFlags(state, id, kStoredEpoch);
    origin.seen_records = 0;
    origin.disk.is_stale = 0;
    origin.phase = kReady;
    Visit(state, "an origin becomes ready");
  }

  static uint8_t GetNextRevision(const State& state, const Origin& origin) {
    return std::max<uint8_t>(origin.disk.revision + 1,
                             state.records[origin.disk.record].first_revision);
  }

  void CommitRevision(const State& state, int id) {
    const Origin& origin = state.origins[id];
    const uint8_t revision = GetNextRevision(state, origin);
    if (revision > state.records[origin.disk.record].replaceable_limit) return;
    const auto commit = [&](int publish_count, std::string_view step) {
      if (state.contents[revision] != 0) return Report(Violation::kReusedRevision);
      State next = state;
      next.publish_count += publish_count;
      next.contents[revision] = state.contents[origin.disk.revision] | publish_count
                                                                           << next.publish_count;
      next.origins[id].disk.revision = revision;
      Visit(next, step);
    };
    if (state.publish_count < bounds_.publish_count) commit(1, "an origin commits a publish");
    if (origin.disk.revision < origin.first_confirmable) commit(0, "an origin commits no change");
  }

  void ConfirmRevision(State state, int id) {
    Origin& origin = state.origins[id];
    if (origin.target == 0) {
      const uint8_t head = origin.disk.revision;
      if (head < origin.first_confirmable || !(state.contents[head] & ~state.confirmed)) return;
      origin.target = head;
      return Visit(state, "a publisher waits for the head");
    }
    const size_t quorum =
        GetConfirmationQuorum(replica_count_) - Subtract(Weakening::kSmallConfirmationQuorum);
    if (CountFlags(state, id, kServesTarget) < quorum) return;
    state.confirmed |= state.contents[origin.target];
    state.highest_confirmed = std::max(state.highest_confirmed, origin.target);
    origin.target = 0;
    ClearFlags(state, id, kServesTarget);
    Visit(state, "an origin confirms a publish");
  }

  void ExtendEpoch(State state, int id) {
    Record& record = state.records[state.origins[id].disk.record];
    if (!record.ToEpoch().IsEstablished()) {
      if (CountFlags(state, id, kStoredEpoch) < GetConfirmationQuorum(replica_count_)) return;
      record.replaceable_limit = record.limit;
      ClearFlags(state, id, kStoredEpoch);
      return Visit(state, "an extension is established");
    }
    if (state.extension_count == bounds_.extension_count) return;
    ++state.extension_count;
    Record extended = record;
    extended.limit += bounds_.reserved_count;
    AddRecord(state, id, extended);
    Visit(state, "an origin proposes an extension");
  }

  void StopOrigin(State state, int id) {
    if (state.start_count == bounds_.start_count) return;
    const Origin origin = state.origins[id];
    state.origins[id] = {.disk = origin.disk};
    ClearFlags(state, id, kStoredEpoch | kServesTarget);
    Visit(state, "an origin crashes");

    Record closed = state.records[origin.disk.record];
    if (origin.phase != kReady || !closed.ToEpoch().IsEstablished()) return;
    closed.last_revision = GetNextRevision(state, origin) - 1;
    AddRecord(state, id, closed);
    Visit(state, "an origin stops gracefully");
  }

  const ModelBounds bounds_;
  const Weakening weakening_;
  const size_t replica_count_;
  absl::flat_hash_set<uint64_t> visited_;
  ModelResult result_;
};

}  // namespace

ModelResult ExploreProtocol(const ModelBounds& bounds, Weakening weakening) {
  return Explorer(bounds, weakening).Run();
}

}  // namespace zenith
