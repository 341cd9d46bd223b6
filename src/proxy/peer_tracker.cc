#include "proxy/peer_tracker.h"

#include <algorithm>
#include <bitset>

#include "http/peer_protocol.h"

namespace zenith {
namespace {

constexpr size_t kMaxHolders = 512;
// A holder that announced this long ago has probably finished its download. Preferring such holders
// keeps one slow download from delaying every worker that arrives after it.
constexpr std::chrono::seconds kSettleTime{2};
constexpr std::chrono::minutes kHolderLifetime{10};
// Each worker prefers the same few peers for all objects, which lets it reuse its connections.
constexpr uint64_t kPreferredPeerCount = 8;

// One bit for each equal part of an object; a part of a usual pack is smaller than a block.
constexpr uint64_t kPartCount = 256;
using PartSet = std::bitset<kPartCount>;

struct Holder {
  std::string address;
  uint64_t address_hash = 0;
  PartSet parts;
  MonotonicTime announce_time;
};

PartSet GetParts(uint64_t object_size, ByteRange range) {
  const uint64_t first = range.offset * kPartCount / object_size;
  const uint64_t last = (range.offset + range.size - 1) * kPartCount / object_size;
  return (~PartSet() >> (kPartCount - (last - first + 1))) << first;
}

// Picks the holders that cover `parts` best, and then others to fall back on. Ties are decided by
// rendezvous hashing, which spreads the requesters evenly. Every other choice prefers a settled
// holder; the rest do not, since the few that are settled early in a storm may be busy.
std::vector<std::string> ChoosePeers(std::vector<const Holder*> holders, const PartSet& parts,
                                     uint64_t seed, MonotonicTime now) {
  std::vector<std::string> addresses;
  PartSet uncovered = parts;
  while (addresses.size() < kMaxPeersPerResponse && !holders.empty()) {
    auto best = holders.begin();
    const bool prefers_settled = addresses.size() % 2 == 0;
    std::tuple<size_t, bool, uint64_t> best_score;
    for (auto holder = holders.begin(); holder != holders.end(); ++holder) {
      const PartSet covered = (*holder)->parts & uncovered;
      const std::tuple score(covered == uncovered ? kPartCount : covered.count(),
                             prefers_settled && now - (*holder)->announce_time > kSettleTime,
                             MixBits((*holder)->address_hash ^ seed));
      if (score > best_score) std::tie(best, best_score) = std::pair(holder, score);
    }
    addresses.push_back((*best)->address);
    uncovered &= ~(*best)->parts;
    if (uncovered.none()) uncovered = parts;
    holders.erase(best);
  }
  return addresses;
}

}  // namespace

struct PeerTracker::Swarm {
  std::mutex mutex;
  std::vector<Holder> holders;  // Guarded by `mutex`.
};

PeerTracker::Introduction PeerTracker::Announce(const ObjectRef& object, ByteRange range,
                                                const std::string& address, MonotonicTime now) {
  std::shared_ptr<Swarm> swarm = swarms_.Find(object.hash).value_or(nullptr);
  if (!swarm) {
    const std::lock_guard lock(creation_mutex_);
    swarm = swarms_.Find(object.hash).value_or(std::make_shared<Swarm>());
    swarms_.Insert(object.hash, swarm, kMaxHolders * sizeof(Holder));
  }
  const PartSet parts = GetParts(object.size, range);
  const uint64_t address_hash = std::hash<std::string>()(address);

  const std::lock_guard lock(swarm->mutex);
  std::vector<Holder>& holders = swarm->holders;
  std::erase_if(holders, [now](const Holder& holder) {
    return now - holder.announce_time > kHolderLifetime;
  });
  std::vector<const Holder*> candidates;
  candidates.reserve(holders.size());
  for (const Holder& holder : holders) {
    if (holder.address_hash != address_hash && (holder.parts & parts).any()) {
      candidates.push_back(&holder);
    }
  }
  const uint64_t seed = MixBits(address_hash + object.hash.GetPrefix() % kPreferredPeerCount);
  Introduction introduction{++sequence_number_,
                            ChoosePeers(std::move(candidates), parts, seed, now)};

  auto own = std::ranges::find(holders, address_hash, &Holder::address_hash);
  if (own == holders.end()) {
    own = holders.size() < kMaxHolders
              ? holders.emplace(holders.end())
              : std::ranges::min_element(holders, {}, &Holder::announce_time);
    *own = {address, address_hash};
  }
  own->parts |= parts;
  own->announce_time = now;
  return introduction;
}

}  // namespace zenith
