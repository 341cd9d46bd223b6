// The protocol of peer exchange between the workers of a site. See docs/protocol.md.
#pragma once

#include <chrono>
#include <string_view>

namespace zenith {

// A worker announces that it is about to fetch a range of an object: a POST to the object's URL
// through the proxy that owns it, with a Range header and this one, which holds its listening port.
// Once the proxy has the object, it answers with one "HOST:PORT" line for each of a few workers
// that announced those bytes earlier.
inline constexpr std::string_view kPeerPortHeader = "Zenith-Peer-Port";
inline constexpr size_t kMaxPeersPerResponse = 4;

// In that answer, the serial number of the announcement. The worker passes it on to the peers,
// which wait only for their own downloads with a lower number. So no peers wait for each other in a
// cycle.
inline constexpr std::string_view kSequenceHeader = "Zenith-Sequence";

// POST to a peer, with a body from EncodePrefetchHints that lists blocks. The response holds the
// blocks that the peer has, concatenated. Status 503 means that its upload limit is reached.
inline constexpr std::string_view kPeerBlocksUrlPath = "/blocks";

// In that response, "1" or "0" for each listed block.
inline constexpr std::string_view kIncludedBlocksHeader = "Zenith-Included-Blocks";

// A proxy or peer that is still waiting for the bytes after this time answers with this status, and
// is asked again. Silence therefore means failure.
inline constexpr std::chrono::milliseconds kMaxPeerHoldTime{400};
inline constexpr int kStillWaitingStatus = 202;

}  // namespace zenith
