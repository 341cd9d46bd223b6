// The protocol of peer exchange between the workers of a site. See docs/protocol.md.
#pragma once

#include <chrono>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "http/headers.h"

namespace zenith {

// Hash::GetPrefix() of an object. It does not suffice to fetch the object.
using ObjectKey = uint64_t;

// POST to a proxy itself, with a body from EncodeAnnouncement. While the site is loaded, the
// response has one "HOST:PORT" line for each of a few workers that announced the same objects.
inline constexpr std::string_view kPeersUrlPath = "/peers";
inline constexpr std::chrono::milliseconds kAnnouncementInterval{500};
inline constexpr size_t kMaxAnnouncedObjects = 128;
inline constexpr size_t kMaxPeersPerResponse = 8;

// In that response: how many of the first lines name workers in the requester's rack.
inline constexpr std::string_view kNearPeersHeader = "Zenith-Near-Peers";
// In an announcement or a claim: text that is equal for the workers of one rack. Optional.
inline constexpr std::string_view kRackHeader = "Zenith-Rack";

struct Introduction {
  std::string address;  // "HOST:PORT".
  bool is_near = false;
};

// What a worker has done since its previous announcement.
struct Announcement {
  uint16_t port = 0;
  std::chrono::milliseconds wait_time{0};  // With at least one fetch in progress.
  std::vector<ObjectKey> objects;          // Those that it has requested, the latest first.
};

// Limits `wait_time` to twice kAnnouncementInterval.
std::string EncodeAnnouncement(const Announcement& announcement);
StatusOr<Announcement> DecodeAnnouncement(std::string_view bytes);

// GET from a peer, with the query "from=INDEX". The response is from EncodeInventoryUpdate.
inline constexpr std::string_view kInventoryUrlPath = "/inventory";
// With "wait=1" too, a peer that has no new entry answers at its next one, or after this time.
inline constexpr std::chrono::milliseconds kMaxInventoryWaitTime{250};
// "1" in the responses of a peer that supports "wait=1".
inline constexpr std::string_view kLongPollHeader = "Zenith-Long-Poll";
inline constexpr size_t kMaxInventoryEntries = 32768;
inline constexpr uint64_t kMaxInventoryBytes = 1 << 20;

struct InventoryEntry {
  ObjectKey object = 0;
  ByteRange range;
};

// A part of the log of the ranges that a worker has downloaded.
struct InventoryUpdate {
  uint64_t end_index = 0;  // The "from" of the next request.
  std::vector<InventoryEntry> entries;
};

std::string EncodeInventoryUpdate(const InventoryUpdate& update);
StatusOr<InventoryUpdate> DecodeInventoryUpdate(std::string_view bytes);

// POST to a peer, with a body from EncodePrefetchHints that lists blocks. The response holds the
// blocks that the peer has, concatenated.
inline constexpr std::string_view kPeerBlocksUrlPath = "/blocks";
// "1" in that request if no other source has delivered the blocks. It lifts the peer's limit on the
// uploads of each block, but not that on its rate.
inline constexpr std::string_view kRequiredHeader = "Zenith-Required";
// In the response, "1" or "0" for each listed block.
inline constexpr std::string_view kIncludedBlocksHeader = "Zenith-Included-Blocks";

// "1" on a peer's responses while it is downloading, so that its inventory is polled more often.
inline constexpr std::string_view kDownloadingHeader = "Zenith-Downloading";
// A peer's response to either request while an upload limit is reached.
inline constexpr int kUploadLimitStatus = 503;

}  // namespace zenith
