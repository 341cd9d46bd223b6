#include "proxy/peer_directory.h"

#include <arpa/inet.h>

#include <algorithm>

#include "proxy/tuning.h"

namespace zenith {

using namespace proxy_tuning;  // NOLINT(google-build-using-namespace)

RackId ComputeRackId(std::string_view label, std::string_view ip_address) {
  if (!label.empty()) return ComputeHash(label).GetPrefix();
  const std::string text(ip_address.substr(0, ip_address.find('%')));
  if (in_addr address = {}; inet_pton(AF_INET, text.c_str(), &address) == 1)
    return ntohl(address.s_addr) >> (32 - kRackPrefixBits);
  std::array<uint64_t, 2> halves = {};
  inet_pton(AF_INET6, text.c_str(), halves.data());
  return halves.front();
}

WorkerId PeerDirectory::RegisterWorker(const std::string& address, RackId rack, MonotonicTime now) {
  const auto [found, is_new] = ids_by_address_.try_emplace(address, next_id_);
  const WorkerId id = found->second;
  if (is_new && workers_.size() < kMaxWorkers) workers_.emplace_back();
  Worker& worker = workers_[id % kMaxWorkers];
  if (is_new) {
    ids_by_address_.erase(worker.address);
    worker = {next_id_++, address};
  }
  worker.rack = rack;
  worker.announcement_time = now;
  return id;
}

const PeerDirectory::Worker* PeerDirectory::FindWorker(WorkerId id, MonotonicTime now) const {
  const Worker& worker = workers_[id % kMaxWorkers];
  const bool is_current = worker.id == id && now - worker.announcement_time < kAnnouncementLifetime;
  return is_current ? &worker : nullptr;
}

uint64_t PeerDirectory::MakeRackKey(ObjectKey object, WorkerId worker) const {
  return object + MixBits(workers_[worker % kMaxWorkers].rack);
}

void PeerDirectory::AddHolder(ObjectKey object, WorkerId worker, MonotonicTime now) {
  AddToSample(site_holders_, object, kMaxHoldersPerObject, worker, now);
  AddToSample(rack_holders_, MakeRackKey(object, worker), kMaxHoldersPerRack, worker, now);
}

void PeerDirectory::AddToSample(HolderMap& map, uint64_t key, size_t max_size, WorkerId worker,
                                MonotonicTime now) {
  map.Insert(key);
  Holders& holders = *map.Find(key);
  const auto is_expired = [&](WorkerId holder) { return FindWorker(holder, now) == nullptr; };
  // Sampling makes the cost of a scan proportional to the number of holders that it removes.
  if (!holders.empty() && is_expired(holders[random_() % holders.size()]))
    std::erase_if(holders, is_expired);
  if (std::ranges::find(holders, worker) != holders.end()) return;
  if (holders.size() < max_size) {
    holders.push_back(worker);
  } else {
    holders[random_() % holders.size()] = worker;
  }
}

void PeerDirectory::DrawPeers(std::span<const ObjectKey> objects, WorkerId worker, bool is_near,
                              size_t peer_count, MonotonicTime now,
                              std::vector<Introduction>& peers) {
  constexpr size_t kDrawsPerPeer = 8;
  std::vector<const Holders*> samples;
  for (const ObjectKey object : objects) {
    const Holders* holders =
        is_near ? rack_holders_.Find(MakeRackKey(object, worker)) : site_holders_.Find(object);
    if (holders != nullptr && holders->size() > 1) samples.push_back(holders);
  }
  if (samples.empty()) return;
  for (size_t draw = 0; draw < kDrawsPerPeer * peer_count && peers.size() < peer_count; ++draw) {
    const Holders& holders = *samples[draw % samples.size()];
    AddPeer(holders[random_() % holders.size()], worker, now, peers);
  }
}

void PeerDirectory::AddPeer(WorkerId peer_id, WorkerId worker, MonotonicTime now,
                            std::vector<Introduction>& peers) const {
  const Worker* peer = FindWorker(peer_id, now);
  if (peer == nullptr || peer_id == worker ||
      std::ranges::count(peers, peer->address, &Introduction::address) > 0) {
    return;
  }
  peers.push_back({peer->address, peer->rack == workers_[worker % kMaxWorkers].rack});
}

}  // namespace zenith
