// How servers follow each other's trace index. See docs/traces.md.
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

}  // namespace zenith
