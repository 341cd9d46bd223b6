// The binary forms of reports, bundles and the index. docs/trace-protocol.md specifies them.
#include <algorithm>
#include <limits>

#include "base/byte_stream.h"
#include "base/compression.h"
#include "format/trace.h"
#include "format/wire_fields.h"

namespace zenith {
namespace {

constexpr std::string_view kReportMagic = "ZTRR";
constexpr std::string_view kBundleMagic = "ZTRB";
constexpr std::string_view kIndexMagic = "ZTRI";
constexpr uint64_t kVersion = 1;
constexpr uint64_t kMaxContentBytes = 32 * kMiB;
constexpr size_t kMaxBundleObjects = 65'536;
constexpr int kZstdLevel = 3;
constexpr int kStepKindBits = 2;

std::string EncodeMessage(std::string_view magic, const ByteWriter& content) {
  ByteWriter writer;
  writer.WriteBytes(magic);
  writer.WriteVarint(kVersion);
  writer.WriteVarint(content.bytes().size());
  writer.WriteBytes(Compress(content.bytes(), kZstdLevel));
  return writer.TakeBytes();
}

template <typename ReadContent>
auto DecodeMessage(std::string_view bytes, std::string_view magic, std::string_view description,
                   ReadContent read_content)
    -> StatusOr<std::invoke_result_t<ReadContent, ByteReader&>> {
  ByteReader header(bytes);
  if (header.ReadBytes(magic.size()) != magic || header.ReadVarint() != kVersion) {
    return InvalidArgumentError("not a {} of version {}", description, kVersion);
  }
  const uint64_t content_size = header.ReadVarint();
  if (bytes.size() > kMaxTraceMessageBytes || content_size > kMaxContentBytes) {
    return InvalidArgumentError("the {} exceeds {} bytes, or {} when decompressed", description,
                                kMaxTraceMessageBytes, kMaxContentBytes);
  }
  const StatusOr<std::string> content =
      Decompress(header.ReadBytes(header.remaining_size()), content_size);
  if (!content.ok()) return InvalidArgumentError("the {} is truncated or corrupt", description);
  ByteReader reader(*content);
  auto value = read_content(reader);
  return FinishDecoding(reader, std::move(value), description);
}

void WriteTraceSet(ByteWriter& writer, const TraceSet& set) {
  writer.WriteVarint(set.paths.size());
  std::string_view previous_path;
  for (const auto& [path, file_size] : set.paths) {
    const size_t shared_size = std::ranges::mismatch(path, previous_path).in1 - path.begin();
    writer.WriteVarint(shared_size);
    writer.WriteString(std::string_view(path).substr(shared_size));
    writer.WriteVarint(file_size);
    previous_path = path;
  }
  writer.WriteVarint(set.traces.size());
  for (const auto& [steps, attributes] : set.traces) {
    writer.WriteVarint(attributes.report_count);
    writer.WriteSignedVarint(attributes.last_report_unix_seconds);
    writer.WriteVarint(attributes.is_exact ? 1 : 0);
    writer.WriteVarint(steps.size());
    int64_t previous_index = 0;
    for (const TraceSet::Step& step : steps) {
      const int64_t distance = step.path_index - std::exchange(previous_index, step.path_index);
      writer.WriteSignedVarint(distance << kStepKindBits | static_cast<int64_t>(step.kind));
      if (step.kind != StepKind::kRead) continue;
      writer.WriteVarint(step.offset);
      const bool reaches_end = step.offset + step.length == set.paths[step.path_index].file_size;
      writer.WriteVarint(reaches_end ? 0 : step.length);
    }
  }
}

std::vector<TraceSet::Path> ReadPaths(ByteReader& reader, size_t max_count) {
  std::string path;
  bool is_first = true;
  uint64_t path_bytes = 0;
  return ReadList(reader, max_count, [&](ByteReader&) {
    const size_t prefix_size = reader.ReadVarint(path.size());
    const std::string_view suffix = reader.ReadString(kMaxTracePathBytes - prefix_size);
    const bool is_ascending =
        std::exchange(is_first, false) || suffix > std::string_view(path).substr(prefix_size);
    path.resize(prefix_size);
    path += suffix;
    path_bytes += path.size();
    if (path_bytes > kMaxProfileBytes || !is_ascending ||
        (!path.empty() && !IsValidStepPath(path))) {
      reader.Fail();
    }
    // The copy has no spare capacity, which would add a third to the memory of a large trace.
    return TraceSet::Path{path, reader.ReadVarint(kMaxFileBytes)};
  });
}

std::vector<TraceSet::Step> ReadSteps(ByteReader& reader, const std::vector<TraceSet::Path>& paths,
                                      size_t max_count) {
  uint64_t path_index = 0;
  uint64_t path_bytes = 0;
  return ReadList(reader, max_count, [&](ByteReader&) {
    const int64_t value = reader.ReadSignedVarint();
    path_index += static_cast<uint64_t>(value >> kStepKindBits);
    if (path_index >= paths.size()) {
      reader.Fail();
      return TraceSet::Step();
    }
    const auto& [path, file_size] = paths[path_index];
    TraceSet::Step step{static_cast<uint32_t>(path_index),
                        static_cast<StepKind>(value & ((1 << kStepKindBits) - 1))};
    path_bytes += path.size();
    if (path_bytes > kMaxProfileBytes || (path.empty() && step.kind != StepKind::kListing)) {
      reader.Fail();
    }
    if (step.kind != StepKind::kRead) return step;
    step.offset = reader.ReadVarint(file_size);
    step.length = reader.ReadVarint(file_size - step.offset);
    if (step.length == 0) step.length = file_size - step.offset;
    if (step.length == 0) reader.Fail();
    return step;
  });
}

TraceSet ReadTraceSet(ByteReader& reader, size_t max_trace_count) {
  size_t remaining_steps = std::min(kMaxTraceSetSteps, max_trace_count * kMaxProfileSteps);
  TraceSet set{.paths = ReadPaths(reader, remaining_steps)};
  set.traces = ReadList(reader, max_trace_count, [&](ByteReader&) {
    TraceSet::Member member;
    member.attributes.report_count = reader.ReadVarint(std::numeric_limits<uint32_t>::max());
    member.attributes.last_report_unix_seconds = reader.ReadSignedVarint();
    member.attributes.is_exact = ReadBool(reader);
    member.steps = ReadSteps(reader, set.paths, std::min(remaining_steps, kMaxProfileSteps));
    remaining_steps -= member.steps.size();
    return member;
  });
  return set;
}

std::string ReadReleasePath(ByteReader& reader) {
  const std::string_view path = reader.ReadString(kMaxTracePathBytes);
  if (!path.empty() && (!IsValidStepPath(path) || path.starts_with("../"))) reader.Fail();
  return std::string(path);
}

}  // namespace

std::string EncodeTraceReport(const TraceReport& report) {
  ByteWriter writer;
  writer.WriteVarint(report.report_id);
  WriteObjectRef(writer, report.root);
  WriteTraceSet(writer, BuildTraceSet({&report.trace, 1}));
  return EncodeMessage(kReportMagic, writer);
}

StatusOr<TraceReport> DecodeTraceReport(std::string_view bytes) {
  return DecodeMessage(bytes, kReportMagic, "trace report", [](ByteReader& reader) {
    TraceReport report{.report_id = reader.ReadVarint(), .root = ReadObjectRef(reader)};
    const TraceSet set = ReadTraceSet(reader, 1);
    if (set.traces.empty()) reader.Fail();
    if (!reader.failed()) report.trace = ExpandTrace(set, 0);
    return report;
  });
}

std::string EncodeTraceBundle(const TraceBundle& bundle) {
  ByteWriter writer;
  WriteTraceSet(writer, bundle.set);
  for (const auto* objects : {&bundle.catalogs, &bundle.packs}) {
    const size_t count = std::min(objects->size(), kMaxBundleObjects);
    writer.WriteVarint(count);
    for (const ObjectRef& object : std::span(*objects).first(count)) WriteObjectRef(writer, object);
  }
  return EncodeMessage(kBundleMagic, writer);
}

StatusOr<TraceBundle> DecodeTraceBundle(std::string_view bytes) {
  return DecodeMessage(bytes, kBundleMagic, "trace bundle", [](ByteReader& reader) {
    return TraceBundle{.set = ReadTraceSet(reader, kMaxTracesPerSet),
                       .catalogs = ReadList(reader, kMaxBundleObjects, ReadObjectRef),
                       .packs = ReadList(reader, kMaxBundleObjects, ReadObjectRef)};
  });
}

std::string EncodeTraceIndex(const TraceIndex& index) {
  ByteWriter writer;
  writer.WriteVarint(index.size());
  for (const TraceIndexEntry& entry : index) {
    writer.WriteString(entry.release);
    WriteObjectRef(writer, entry.bundle);
    writer.WriteVarint(entry.predecessor ? 1 : 0);
    if (entry.predecessor) writer.WriteString(*entry.predecessor);
  }
  return EncodeMessage(kIndexMagic, writer);
}

StatusOr<TraceIndex> DecodeTraceIndex(std::string_view bytes) {
  return DecodeMessage(bytes, kIndexMagic, "trace index", [](ByteReader& reader) {
    return ReadList(reader, kMaxTracedReleases, [&](ByteReader&) {
      TraceIndexEntry entry{.release = ReadReleasePath(reader), .bundle = ReadObjectRef(reader)};
      if (ReadBool(reader)) entry.predecessor = ReadReleasePath(reader);
      return entry;
    });
  });
}

}  // namespace zenith
