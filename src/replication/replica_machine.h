// A replica's side of the replication protocol, without I/O. See docs/replication.md.
#pragma once

#include <deque>

#include "replication/transition.h"

namespace zenith::replication {

// The options, and what the start has found in the directory.
struct ReplicaConfig {
  std::string instance;      // Random.
  std::string url;           // If not empty, the replica's name.
  std::string default_name;  // Otherwise, unless the record has one.
  ReplicaUrls upstream_urls;
  bool is_restored_copy = false;
  // A mirror may serve its stored manifest without evidence that it is current.
  bool allows_old_manifest = false;
};

// Each names what the replica waits for.
enum class ReplicaPhase {
  kStarting,
  // The steps of one attempt to catch up. The replica serves no manifest.
  kWaiting,
  kValidatingHead,
  kQueryingUpstreams,
  kQueryingReplicas,
  kSyncing,       // The manifests of the confirming replicas.
  kCheckingHead,  // It has caught up, but may lack objects.
  kMarkingCaughtUp,
  // The replica serves.
  kServing,
  kRepairingHead,       // The check of the directory, which a voter must have finished.
  kCheckingMembership,  // The statuses that show whether it has become a mirror.
  kDiscovering,         // A mirror's upstreams, which know the confirming replicas.
};

// A plain value, which only HandleEvent changes.
struct ReplicaState {
  ReplicaState(ReplicaConfig options, const NodeRecord& stored)
      : config(std::move(options)), core(stored) {}

  ReplicaConfig config;
  NodeCore core;
  ReplicaPhase phase = ReplicaPhase::kStarting;
  MonotonicTime next_attempt_time;  // In kWaiting and kServing.
  Status catch_up_error;
  bool is_stale = false;             // As in NodeStatus.
  bool is_epoch_unverified = false;  // Likewise. It ends once the admitting epoch is stored.
  bool is_store_checked = false;
  UpstreamsPolled upstreams;
  bool has_new_progress = false;  // Since the current attempt began.

  // The list under which an origin has admitted this process, unless it has established another.
  std::optional<ReplicaUrls> admitted_urls;
  std::deque<OfferReceived> offers;
  enum class OfferStep { kQueued, kStoringSameEpoch, kStoringNewEpoch };
  OfferStep offer_step = OfferStep::kQueued;  // Of the first of `offers`.
  // Each offer that exceeds it adds kMaxLimitIncrease, so an origin that is far ahead only repeats.
  uint64_t max_limit_increase = kMaxLimitIncrease;

  MonotonicTime heartbeat_time;  // Or that of the start, or of the first offer of the stored epoch.
  // Of the latest accepted offer, which precedes each admission. If set, a heartbeat needs its
  // signature and a higher sequence number.
  std::optional<PublicKey> heartbeat_key;
  uint64_t heartbeat_sequence_number = 0;
  std::optional<MonotonicTime> origin_failure_time;  // Since when its polls fail in this epoch.

  // The latest list of confirming replicas that any node has reported, and the limit of its epoch.
  ReplicaUrls known_urls;
  uint64_t known_urls_limit = 0;
  MonotonicTime next_discovery_time;
  // By URL, the first status of each upstream that is a ready origin or in step with one. Its
  // latest revision would be out of reach for as long as publishes follow each other closely.
  std::map<std::string, NodeStatus> first_statuses;

  // Of the current attempt or check.
  struct Attempt {
    NodeStatus own_status;  // When it began.
    UpstreamsPolled upstreams;
    std::vector<NodeResponse> upstream_responses;
    std::optional<Epoch> origin_epoch;  // Of a ready origin whose manifest this replica holds.
    ReplicaUrls queried_urls;
    bool is_listed = false;     // In `queried_urls`.
    size_t response_count = 0;  // Of those, before the sync.
  } attempt;
};

Output HandleEvent(ReplicaState& state, Event event, const Environment& environment);

inline bool IsServing(const ReplicaState& state) { return state.phase >= ReplicaPhase::kServing; }

// Returns for how long the origin of the stored epoch has sent no heartbeat, or has failed the
// replica's polls. A confirmation needs both directions.
std::chrono::milliseconds GetOriginSilence(const ReplicaState& state, MonotonicTime now);

// Fills in what only the machine knows. The head must have been read before, because a status that
// holds an epoch promises that any later epoch's acknowledgement includes its revision.
void AddStatus(const ReplicaState& state, NodeStatus& status);

}  // namespace zenith::replication
