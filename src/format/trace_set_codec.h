// The two binary forms of a trace set. docs/trace-protocol.md specifies them. Each Read function
// marks its reader as failed if the set is malformed or exceeds a limit.
#pragma once

#include "base/byte_stream.h"
#include "format/trace.h"

namespace zenith {

// Version 1 is a list of whole paths, without TraceAttributes::is_truncated.
inline constexpr TraceLimits kVersion1TraceLimits{.set_step_count = 1'000'000,
                                                  .set_path_bytes = kMaxProfileBytes,
                                                  .trace_step_count = kMaxProfileSteps,
                                                  .trace_path_bytes = kMaxProfileBytes};

// `set` is within kVersion1TraceLimits.
void WriteVersion1TraceSet(ByteWriter& writer, const TraceSet& set);
TraceSet ReadVersion1TraceSet(ByteReader& reader);

void WriteTraceSet(ByteWriter& writer, const TraceSet& set);
TraceSet ReadTraceSet(ByteReader& reader);

}  // namespace zenith
