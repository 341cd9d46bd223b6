// How the workers of a site agree on who fetches a block from the proxies. See docs/protocol.md.
#pragma once

#include <optional>

#include "base/hash.h"
#include "http/peer_protocol.h"

namespace zenith {

// POST to a proxy itself, with a body from EncodeClaim. The response is from EncodeAssignment.
inline constexpr std::string_view kClaimsUrlPath = "/claims";
inline constexpr size_t kMaxClaimedBlocks = 4096;
inline constexpr uint64_t kMaxAssignmentBytes = 8 << 10;
// A worker repeats the claim of a block that it is fetching at this interval.
inline constexpr std::chrono::milliseconds kLeaseRenewalInterval{150};
inline constexpr std::chrono::milliseconds kMaxClaimDelay{2000};
inline constexpr uint64_t kMinGrantWindowBytes = 256 << 10;
inline constexpr uint64_t kMaxGrantWindowBytes = 4 << 20;

// Names a block by its position. It does not suffice to fetch the block.
using BlockKey = uint64_t;
constexpr BlockKey MakeBlockKey(ObjectKey object, uint64_t offset) {
  return object + MixBits(offset);
}

enum class BlockState : uint8_t {
  kFetching,  // The worker has requested it from the proxies.
  kMissing,   // None of its peers has it.
  kOverdue,   // The same, long after an earlier claim was denied.
};

struct ClaimedBlock {
  BlockKey key = 0;
  BlockState state = BlockState::kMissing;
};

struct Claim {
  uint16_t port = 0;
  // The proxies' mean response time since the previous claim, weighted by bytes, if it is known.
  std::optional<std::chrono::milliseconds> response_time;
  ObjectKey object = 0;  // Of the block that the worker needs first.
  std::vector<ClaimedBlock> blocks;
};

struct Assignment {
  bool is_direct = true;        // The worker may use the proxies without a grant.
  bool has_duplicates = false;  // Another worker has lately claimed one of the blocks.
  // How long a worker whose claims are denied should wait before it claims further blocks.
  std::chrono::milliseconds max_claim_delay{0};
  uint64_t worker_count = 0;  // Those that have lately sent a claim.
  // How much the worker should claim and fetch at once. At the maximum, it may exceed this.
  uint64_t window_bytes = kMaxGrantWindowBytes;
  std::vector<bool> grants;  // For each claimed block.
  std::vector<Introduction> peers;
};

std::string EncodeClaim(const Claim& claim);
StatusOr<Claim> DecodeClaim(std::string_view bytes);
std::string EncodeAssignment(const Assignment& assignment);
// `block_count` is that of the claim.
StatusOr<Assignment> DecodeAssignment(std::string_view bytes, size_t block_count);

}  // namespace zenith
