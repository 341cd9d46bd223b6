#include "http/claim_protocol.h"

#include "base/byte_stream.h"
#include "http/url.h"

namespace zenith {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kMaxResponseTime{60'000};
constexpr uint64_t kMaxAddressBytes = 64;

}  // namespace

std::string EncodeClaim(const Claim& claim) {
  ByteWriter writer;
  writer.WriteVarint(claim.port);
  writer.WriteVarint(
      claim.response_time ? std::min(*claim.response_time, kMaxResponseTime).count() + 1 : 0);
  writer.WriteVarint(claim.object);
  writer.WriteVarint(claim.blocks.size());
  for (const ClaimedBlock& block : claim.blocks) {
    writer.WriteVarint(block.key);
    writer.WriteVarint(static_cast<uint64_t>(block.state));
  }
  return writer.TakeBytes();
}

StatusOr<Claim> DecodeClaim(std::string_view bytes) {
  ByteReader reader(bytes);
  Claim claim;
  claim.port = static_cast<uint16_t>(reader.ReadVarint(UINT16_MAX));
  if (const uint64_t value = reader.ReadVarint(kMaxResponseTime.count() + 1); value > 0)
    claim.response_time = milliseconds(value - 1);
  claim.object = reader.ReadVarint();
  claim.blocks.resize(reader.ReadVarint(kMaxClaimedBlocks));
  for (ClaimedBlock& block : claim.blocks) {
    block.key = reader.ReadVarint();
    block.state =
        static_cast<BlockState>(reader.ReadVarint(static_cast<uint64_t>(BlockState::kOverdue)));
  }
  if (!reader.IsFullyConsumed() || claim.port == 0)
    return InvalidArgumentError("malformed claim of {} bytes", bytes.size());
  return claim;
}

std::string EncodeAssignment(const Assignment& assignment) {
  ByteWriter writer;
  writer.WriteVarint(assignment.is_direct ? 1 : 0);
  writer.WriteVarint(assignment.has_duplicates ? 1 : 0);
  writer.WriteVarint(std::min(assignment.max_claim_delay, kMaxClaimDelay).count());
  writer.WriteVarint(assignment.worker_count);
  writer.WriteVarint(assignment.window_bytes);
  for (const bool is_granted : assignment.grants) writer.WriteVarint(is_granted ? 1 : 0);
  writer.WriteVarint(assignment.peers.size());
  for (const Introduction& peer : assignment.peers) {
    writer.WriteString(peer.address);
    writer.WriteVarint(peer.is_near ? 1 : 0);
  }
  return writer.TakeBytes();
}

StatusOr<Assignment> DecodeAssignment(std::string_view bytes, size_t block_count) {
  ByteReader reader(bytes);
  Assignment assignment;
  assignment.is_direct = reader.ReadVarint(1) == 1;
  assignment.has_duplicates = reader.ReadVarint(1) == 1;
  assignment.max_claim_delay = milliseconds(reader.ReadVarint(kMaxClaimDelay.count()));
  assignment.worker_count = reader.ReadVarint(UINT32_MAX);
  assignment.window_bytes = std::max(reader.ReadVarint(kMaxGrantWindowBytes), kMinGrantWindowBytes);
  while (assignment.grants.size() < block_count)
    assignment.grants.push_back(reader.ReadVarint(1) == 1);
  assignment.peers.resize(reader.ReadVarint(kMaxPeersPerResponse));
  for (Introduction& peer : assignment.peers) {
    const HostPort address =
        ParseHostPort(reader.ReadString(kMaxAddressBytes)).value_or(HostPort());
    if (address.host.empty()) reader.Fail();
    peer = {address.ToString(), reader.ReadVarint(1) == 1};
  }
  if (!reader.IsFullyConsumed()) {
    return DataLossError("malformed assignment of {} bytes for {} blocks", bytes.size(),
                         block_count);
  }
  return assignment;
}

}  // namespace zenith
