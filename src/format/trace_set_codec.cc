#include "format/trace_set_codec.h"

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <array>
#include <numeric>

#include "format/wire_fields.h"

namespace zenith {
namespace {

constexpr int kStepKindBits = 2;
// The bits of a trace's flags. Version 1 has only the first.
constexpr uint64_t kExactFlag = 1;
constexpr uint64_t kTruncatedFlag = 2;
constexpr uint64_t kPageExactFlag = 4;
constexpr uint64_t kSampledFlag = 8;

// Writes strings in ascending order, each without the prefix that it shares with the previous one.
class SortedStringWriter {
 public:
  void WriteString(ByteWriter& writer, std::string_view text) {
    const size_t shared_size = std::ranges::mismatch(text, previous_).in1 - text.begin();
    writer.WriteVarint(shared_size);
    writer.WriteString(text.substr(shared_size));
    previous_ = text;
  }

 private:
  std::string_view previous_;
};

class SortedStringReader {
 public:
  // The result is valid until the next call.
  std::string_view ReadString(ByteReader& reader) {
    const size_t shared_size = reader.ReadVarint(text_.size());
    const std::string_view suffix = reader.ReadString(kMaxTracePathBytes - shared_size);
    if (!std::exchange(is_first_, false) && suffix <= std::string_view(text_).substr(shared_size))
      reader.Fail();
    text_.resize(shared_size);
    return text_ += suffix;
  }

 private:
  std::string text_;
  bool is_first_ = true;
};

// `get_index` returns the encoded index of a path of `set`.
void WriteTraces(ByteWriter& writer, const TraceSet& set, uint64_t flag_mask,
                 absl::FunctionRef<int64_t(uint32_t)> get_index) {
  writer.WriteVarint(set.traces.size());
  for (const auto& [steps, attributes] : set.traces) {
    writer.WriteVarint(attributes.report_count);
    writer.WriteSignedVarint(attributes.last_report_unix_seconds);
    writer.WriteVarint(flag_mask & ((attributes.is_exact ? kExactFlag : 0) |
                                    (attributes.is_truncated ? kTruncatedFlag : 0) |
                                    (attributes.is_page_exact ? kPageExactFlag : 0) |
                                    (attributes.is_sampled ? kSampledFlag : 0)));
    writer.WriteVarint(steps.size());
    int64_t previous_index = 0;
    for (const TraceSet::Step& step : steps) {
      const int64_t index = get_index(step.path_index);
      const int64_t distance = index - std::exchange(previous_index, index);
      writer.WriteSignedVarint(distance << kStepKindBits | static_cast<int64_t>(step.kind));
      if (step.kind != StepKind::kRead) continue;
      writer.WriteVarint(step.offset);
      const bool reaches_end = step.offset + step.length == set.paths.GetFileSize(step.path_index);
      writer.WriteVarint(reaches_end ? 0 : step.length);
    }
  }
}

std::vector<TraceSet::Step> ReadSteps(ByteReader& reader, const PathTable& paths,
                                      size_t max_count) {
  uint64_t path_index = 0;
  return ReadList(reader, max_count, [&](ByteReader&) {
    const int64_t value = reader.ReadSignedVarint();
    path_index += static_cast<uint64_t>(value >> kStepKindBits);
    if (path_index >= paths.size()) {
      reader.Fail();
      return TraceSet::Step();
    }
    TraceSet::Step step{static_cast<uint32_t>(path_index),
                        static_cast<StepKind>(value & ((1 << kStepKindBits) - 1))};
    if (step.kind != StepKind::kRead) return step;
    const uint64_t file_size = paths.GetFileSize(step.path_index);
    step.offset = reader.ReadVarint(file_size);
    step.length = reader.ReadVarint(file_size - step.offset);
    if (step.length == 0) step.length = file_size - step.offset;
    if (step.length == 0) reader.Fail();
    return step;
  });
}

// Ignores unknown flags.
std::vector<TraceSet::Member> ReadTraces(ByteReader& reader, const PathTable& paths,
                                         const TraceLimits& limits) {
  size_t remaining_count = limits.set_step_count;
  return ReadList(reader, kMaxTracesPerSet, [&](ByteReader&) {
    TraceSet::Member member;
    member.attributes.report_count = reader.ReadVarint(UINT32_MAX);
    member.attributes.last_report_unix_seconds = reader.ReadSignedVarint();
    const uint64_t flags = reader.ReadVarint();
    member.attributes.is_exact = (flags & kExactFlag) != 0;
    member.attributes.is_truncated = (flags & kTruncatedFlag) != 0;
    member.attributes.is_page_exact = (flags & kPageExactFlag) != 0;
    member.attributes.is_sampled = (flags & kSampledFlag) != 0;
    member.steps = ReadSteps(reader, paths, std::min(remaining_count, limits.trace_step_count));
    remaining_count -= member.steps.size();
    return member;
  });
}

// Exactly the listings have an empty name.
void CheckNames(ByteReader& reader, const PathTable& paths,
                std::span<const TraceSet::Member> traces) {
  for (const TraceSet::Member& trace : traces) {
    for (const TraceSet::Step& step : trace.steps) {
      if (reader.failed()) return;
      if (paths.GetName(step.path_index).empty() != (step.kind == StepKind::kListing))
        reader.Fail();
    }
  }
}

bool IsValidPrefix(std::string_view prefix) {
  return IsValidStepPath(std::string(prefix) + "name") && (prefix.empty() || prefix.ends_with('/'));
}

}  // namespace

void WriteVersion1TraceSet(ByteWriter& writer, const TraceSet& set) {
  // A string for each path would take several times the memory of `set`.
  const auto copy_path = [&](uint32_t index, std::string& path) -> const std::string& {
    const auto [prefix, name] = set.paths.GetSplitPath(index);
    if (path.assign(prefix).append(name).ends_with('/')) path.pop_back();
    return path;
  };
  std::array<std::string, 2> buffers;
  std::vector<uint32_t> indexes(set.paths.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::stable_sort(indexes, [&](uint32_t left, uint32_t right) {
    if (set.paths.GetDirectory(left) == set.paths.GetDirectory(right))
      return set.paths.GetName(left) < set.paths.GetName(right);
    return copy_path(left, buffers[0]) < copy_path(right, buffers[1]);
  });
  // A directory's name sorts before its listing, and both have one path.
  std::vector<uint32_t> new_indexes(indexes.size());
  uint32_t path_count = 0;
  ByteWriter path_writer;
  SortedStringWriter strings;
  for (const uint32_t index : indexes) {
    // The other buffer holds the last written path, to which `strings` refers.
    const std::string& path = copy_path(index, buffers[path_count % 2]);
    if (path_count == 0 || path != buffers[1 - path_count % 2]) {
      strings.WriteString(path_writer, path);
      path_writer.WriteVarint(set.paths.GetFileSize(index));
      ++path_count;
    }
    new_indexes[index] = path_count - 1;
  }
  writer.WriteVarint(path_count);
  writer.WriteBytes(path_writer.bytes());
  WriteTraces(writer, set, kExactFlag, [&](uint32_t index) { return new_indexes[index]; });
}

TraceSet ReadVersion1TraceSet(ByteReader& reader) {
  PathInterner paths;
  SortedStringReader strings;
  uint64_t path_bytes = 0;
  for (uint64_t count = reader.ReadVarint(kVersion1TraceLimits.set_step_count);
       count > 0 && !reader.failed(); --count) {
    const std::string_view text = strings.ReadString(reader);
    const SplitPath path = SplitPath::FromPath(text);
    const size_t directory_count = paths.table().directories().size();
    paths.InternPath(path, reader.ReadVarint(kMaxFileBytes));
    path_bytes += text.size();
    if (path_bytes > kVersion1TraceLimits.set_path_bytes ||
        (!text.empty() && !IsValidName(path.name)) ||
        (paths.table().directories().size() > directory_count && !IsValidPrefix(path.prefix))) {
      reader.Fail();
    }
  }
  std::vector<TraceSet::Member> traces = ReadTraces(reader, paths.table(), kVersion1TraceLimits);
  if (reader.failed()) return {};
  for (TraceSet::Member& trace : traces) {
    for (TraceSet::Step& step : trace.steps) {
      if (step.kind != StepKind::kListing) continue;
      step = InternStep(paths, {.path = paths.table().GetPath(step.path_index), .kind = step.kind});
    }
  }
  CheckNames(reader, paths.table(), traces);
  return MakeTraceSet(paths.table(), std::move(traces));
}

void WriteTraceSet(ByteWriter& writer, const TraceSet& set) {
  writer.WriteVarint(set.paths.directories().size());
  SortedStringWriter prefixes;
  for (const auto& [prefix, first_path, end_path] : set.paths.directories()) {
    prefixes.WriteString(writer, prefix);
    writer.WriteVarint(end_path - first_path);
    SortedStringWriter names;
    for (uint32_t index = first_path; index < end_path; ++index) {
      names.WriteString(writer, set.paths.GetName(index));
    }
  }
  for (uint32_t index = 0; index < set.paths.size(); ++index) {
    writer.WriteVarint(set.paths.GetFileSize(index));
  }
  WriteTraces(writer, set, UINT64_MAX, [](uint32_t index) { return index; });
}

TraceSet ReadTraceSet(ByteReader& reader) {
  constexpr TraceLimits kLimits;
  TraceSet set;
  SortedStringReader prefixes;
  uint64_t path_bytes = 0;
  for (uint64_t count = reader.ReadVarint(); count > 0 && !reader.failed(); --count) {
    const std::string_view prefix = prefixes.ReadString(reader);
    const uint32_t directory = set.paths.AppendDirectory(prefix);
    uint64_t name_count = reader.ReadVarint(kLimits.set_step_count - set.paths.size());
    if (name_count == 0 || !IsValidPrefix(prefix)) reader.Fail();
    for (SortedStringReader names; name_count > 0 && !reader.failed(); --name_count) {
      const SplitPath path{prefix, names.ReadString(reader)};
      set.paths.AppendName(directory, path.name, 0);
      path_bytes += path.size();
      if (path.size() > kMaxTracePathBytes || path_bytes > kLimits.set_path_bytes ||
          (!path.name.empty() && !IsValidName(path.name))) {
        reader.Fail();
      }
    }
  }
  for (uint32_t index = 0; index < set.paths.size(); ++index) {
    set.paths.SetFileSize(index, reader.ReadVarint(kMaxFileBytes));
  }
  set.traces = ReadTraces(reader, set.paths, kLimits);
  CheckNames(reader, set.paths, set.traces);
  return set;
}

}  // namespace zenith
