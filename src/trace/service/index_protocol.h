// How nodes request the trace index. See docs/trace-protocol.md.
#pragma once

#include <string_view>

namespace zenith {

// On an index response: the fields of VersionedIndex.
inline constexpr std::string_view kTraceVersionHeader = "Zenith-Trace-Version";
inline constexpr std::string_view kTraceRevisionHeader = "Zenith-Trace-Revision";
// The response holds only the entries that changed since this version. That of a removed release
// has a bundle of size 0.
inline constexpr std::string_view kTraceBaseHeader = "Zenith-Trace-Base";
// The SHA-256 of the body, in hexadecimal.
inline constexpr std::string_view kTraceChecksumHeader = "Zenith-Trace-Checksum";
// "1" if the origin itself responds.
inline constexpr std::string_view kTraceOriginHeader = "Zenith-Trace-Origin";
// "1" if the server has no index yet, and sends an empty one instead.
inline constexpr std::string_view kTracePendingHeader = "Zenith-Trace-Pending";

// The query parameter that requests the IndexPage of a directory: a slash and its encoded path.
inline constexpr std::string_view kTracePathParameter = "path";
// On such a page: how many names of that path IndexPage::scope has. Without it, the response is the
// whole index.
inline constexpr std::string_view kTraceDepthHeader = "Zenith-Trace-Depth";
// "1" if IndexPage::is_partial.
inline constexpr std::string_view kTracePartialHeader = "Zenith-Trace-Partial";

}  // namespace zenith
