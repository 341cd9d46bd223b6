#include "trace/service/live_protocol.h"

#include <fmt/ranges.h>

#include "base/byte_stream.h"
#include "base/text.h"

namespace zenith {

uint64_t HashLivePath(std::string_view path) {
  constexpr size_t kHashBytes = 5;
  const Hash hash = ComputeHash(path);
  uint64_t value = 0;
  for (const char byte : hash.AsBytes().substr(0, kHashBytes)) {
    value = value << 8 | static_cast<uint8_t>(byte);
  }
  return value;
}

std::string MakeLiveUrlPath(const LiveQuery& query) {
  return fmt::format("{}?job={}&cursor={}&files={}", kLiveTracesUrlPath, query.job_id, query.cursor,
                     fmt::join(query.file_hashes, ","));
}

StatusOr<LiveQuery> ParseLiveQuery(const HttpRequest& request) {
  bool is_valid = true;
  const auto parse_number = [&](std::string_view text) {
    const std::optional<uint64_t> number = ParseUint64(text);
    is_valid &= number.has_value();
    return number.value_or(0);
  };
  LiveQuery query{parse_number(request.GetQueryParameter("job").value_or("")),
                  parse_number(request.GetQueryParameter("cursor").value_or(""))};
  const std::string files(request.GetQueryParameter("files").value_or(""));
  for (const std::string_view text : SplitText(files, ',')) {
    if (!files.empty()) query.file_hashes.push_back(parse_number(text));
  }
  if (is_valid && query.file_hashes.size() <= kMaxLiveQueryFiles) return query;
  return InvalidArgumentError("job and cursor must be numbers, and files a list of at most {}",
                              kMaxLiveQueryFiles);
}

void AppendLiveSegment(std::string_view segment, std::string& body) {
  ByteWriter writer;
  writer.WriteVarint(segment.size());
  body.append(writer.bytes()).append(segment);
}

StatusOr<TraceSet> DecodeLiveSegments(std::string_view body) {
  PathInterner paths;
  TraceSet::Member trace{.attributes = {.is_exact = false}};
  ByteReader reader(body);
  for (size_t count = 0; count < kMaxLiveSegments && reader.remaining_size() > 0 &&
                         trace.steps.size() < kMaxTraceSetSteps &&
                         paths.EstimateMemoryBytes() < TraceLimits().set_path_bytes;
       ++count) {
    ZENITH_ASSIGN_OR_RETURN(TraceReport segment, DecodeTraceReport(reader.ReadString()));
    std::ranges::copy(
        InternTrace(paths, segment.set.paths, std::move(segment.set.traces.front())).steps,
        std::back_inserter(trace.steps));
  }
  return MakeTraceSet(paths.table(), {std::move(trace)});
}

}  // namespace zenith
