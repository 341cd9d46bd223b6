// Which workers of a site have lately fetched an object, in each rack and in the whole site.
#pragma once

#include <string>
#include <vector>

#include "proxy/block_leases.h"

namespace zenith {

// Workers with equal values are near each other.
using RackId = uint64_t;

// `label` is the worker's kRackHeader. If it is empty, the prefix of `ip_address` names the rack.
RackId ComputeRackId(std::string_view label, std::string_view ip_address);

// Its state is approximate and disposable. Uses about 170 MiB at most. No I/O; not thread-safe.
class PeerDirectory {
 public:
  explicit PeerDirectory(std::minstd_rand& random) : random_(random) {}

  WorkerId RegisterWorker(const std::string& address, RackId rack, MonotonicTime now);
  // The other methods take a `worker` that was just registered.
  void AddHolder(ObjectKey object, WorkerId worker, MonotonicTime now);

  // Adds random holders of `objects` to `peers`, until it has `peer_count` entries. With `is_near`,
  // they are in the rack of `worker`.
  void DrawPeers(std::span<const ObjectKey> objects, WorkerId worker, bool is_near,
                 size_t peer_count, MonotonicTime now, std::vector<Introduction>& peers);
  // Adds `peer`, unless it is `worker`, has expired or is in `peers`.
  void AddPeer(WorkerId peer, WorkerId worker, MonotonicTime now,
               std::vector<Introduction>& peers) const;

 private:
  static constexpr size_t kMaxWorkers = 65536;

  struct Worker {
    WorkerId id = 0;
    std::string address;
    RackId rack = 0;
    MonotonicTime announcement_time;
  };
  // A random sample of the workers that announced an object, in which recent ones prevail.
  using Holders = std::vector<WorkerId>;
  using HolderMap = RecentMap<uint64_t, Holders>;

  // Returns null if the worker's last announcement has expired.
  const Worker* FindWorker(WorkerId id, MonotonicTime now) const;
  uint64_t MakeRackKey(ObjectKey object, WorkerId worker) const;
  void AddToSample(HolderMap& map, uint64_t key, size_t max_size, WorkerId worker,
                   MonotonicTime now);

  std::minstd_rand& random_;
  WorkerId next_id_ = 0;
  std::vector<Worker> workers_;  // Indexed by ID modulo kMaxWorkers.
  absl::flat_hash_map<std::string, WorkerId> ids_by_address_;
  HolderMap site_holders_{28'000};   // By object.
  HolderMap rack_holders_{229'000};  // By MakeRackKey.
};

}  // namespace zenith
