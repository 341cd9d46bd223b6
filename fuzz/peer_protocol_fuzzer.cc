// Parses what a worker receives from a peer, and what a proxy receives from a worker. Whatever
// parses must survive a round trip, and an inventory must claim exactly the bytes of its entries.
#include <algorithm>

#include "fetch/peer_inventory.h"
#include "fetch/peer_transfer.h"
#include "http/claim_protocol.h"

namespace zenith {
namespace {

constexpr uint64_t kBlockBytes = 4;
constexpr size_t kBlockCount = 8;

std::vector<BlockRange> MakeBlocks() {
  std::vector<BlockRange> blocks;
  for (size_t index = 0; index < kBlockCount; ++index) {
    blocks.push_back({index * kBlockBytes, kBlockBytes, ComputeHash(std::to_string(index))});
  }
  return blocks;
}

void CheckAnnouncement(std::string_view bytes) {
  const auto announcement = DecodeAnnouncement(bytes);
  if (!announcement.ok()) return;
  ZENITH_CHECK(announcement->objects.size() <= kMaxAnnouncedObjects);
  const std::string encoded = EncodeAnnouncement(*announcement);
  ZENITH_CHECK(EncodeAnnouncement(DecodeAnnouncement(encoded).value()) == encoded);
}

void CheckClaim(std::string_view bytes) {
  const auto claim = DecodeClaim(bytes);
  if (!claim.ok()) return;
  const std::string encoded = EncodeClaim(*claim);
  ZENITH_CHECK(EncodeClaim(DecodeClaim(encoded).value()) == encoded);
}

void CheckAssignment(std::string_view bytes) {
  const auto assignment = DecodeAssignment(bytes, /*block_count=*/2);
  if (!assignment.ok()) return;
  ZENITH_CHECK(assignment->grants.size() == 2 && assignment->peers.size() <= kMaxPeersPerResponse);
  ZENITH_CHECK(assignment->max_claim_delay <= kMaxClaimDelay);
}

bool ContainsBlock(const InventoryUpdate& update, ObjectKey object, const BlockRange& block) {
  for (uint64_t offset = block.offset; offset < block.offset + block.size; ++offset) {
    const auto contains_offset = [&](const InventoryEntry& entry) {
      return entry.object == object && offset - entry.range.offset < entry.range.size;
    };
    if (std::ranges::none_of(update.entries, contains_offset)) return false;
  }
  return true;
}

void CheckInventory(std::string_view bytes, std::span<const BlockRange> blocks) {
  const auto update = DecodeInventoryUpdate(bytes);
  if (!update.ok() || update->entries.empty()) return;
  const std::string encoded = EncodeInventoryUpdate(*update);
  ZENITH_CHECK(EncodeInventoryUpdate(DecodeInventoryUpdate(encoded).value()) == encoded);
  PeerInventory inventory;
  inventory.AddEntries(update->entries);
  const ObjectKey object = update->entries.front().object;
  const uint64_t block_count = std::ranges::count_if(
      blocks, [&](const BlockRange& block) { return ContainsBlock(*update, object, block); });
  ZENITH_CHECK(inventory.CountHeldBytes(object, blocks) == block_count * kBlockBytes);
}

// `text` holds the Zenith-Included-Blocks headers of successive responses.
void CheckBlockAssembly(std::string_view text, const std::vector<BlockRange>& blocks) {
  const std::string pack = ComputeHash("").ToHex().substr(0, kBlockCount * kBlockBytes);
  BlockAssembly assembly({ComputeHash(pack), pack.size()}, blocks);
  while (!assembly.missing_blocks().empty()) {
    HttpHeaders headers;
    const std::string_view digits = text.substr(0, assembly.missing_blocks().size());
    headers.Add(kIncludedBlocksHeader, digits);
    text.remove_prefix(digits.size());
    const auto included = ListIncludedBlocks(assembly.missing_blocks(), headers);
    if (!included.ok()) return;
    std::string body;
    for (const BlockRange& block : *included) body += pack.substr(block.offset, block.size);
    assembly.AddBlocks(*included, SharedBytes::FromString(body));
  }
  ZENITH_CHECK(assembly.GetResult().bytes.view == pack);
}

}  // namespace
}  // namespace zenith

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  static const std::vector<zenith::BlockRange> blocks = zenith::MakeBlocks();
  zenith::CheckAnnouncement({data, size});
  zenith::CheckClaim({data, size});
  zenith::CheckAssignment({data, size});
  zenith::CheckInventory({data, size}, blocks);
  zenith::CheckBlockAssembly({data, size}, blocks);
  return 0;
}
