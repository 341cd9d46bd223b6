// The binary forms of reports, bundles and the index. docs/trace-protocol.md specifies them.
#include <absl/functional/function_ref.h>

#include <algorithm>

#include "base/compression.h"
#include "format/trace_set_codec.h"
#include "format/wire_fields.h"

namespace zenith {
namespace {

constexpr std::string_view kReportMagic = "ZTRR";
constexpr std::string_view kBundleMagic = "ZTRB";
constexpr std::string_view kIndexMagic = "ZTRI";
constexpr uint64_t kVersion = 1;
constexpr uint64_t kMaxContentBytes = 32 * kMiB;
// Version 2 lies in a skippable zstd frame before the frame of version 1. Releases up to 0.4.0 skip
// it, and so get as much of the traces as their limits allow.
constexpr std::string_view kSkippableFrameMagic = "\x52\x2A\x4D\x18";
// The ranges of a bundle's packs lie in another skippable frame, at the end.
constexpr std::string_view kRangeFrameMagic = "\x53\x2A\x4D\x18";
constexpr size_t kFrameSizeBytes = 4;
constexpr uint64_t kMaxVersion2ContentBytes = 64 * kMiB;
constexpr size_t kMaxBundleObjects = 65'536;
constexpr int kZstdLevel = 3;

using SetWriter = absl::FunctionRef<void(ByteWriter&)>;
using SetReader = TraceSet (*)(ByteReader&);

std::string EncodeMessage(std::string_view magic, const ByteWriter& content,
                          std::string_view skippable_frame = "") {
  ByteWriter writer;
  writer.WriteBytes(magic);
  writer.WriteVarint(kVersion);
  writer.WriteVarint(content.bytes().size());
  writer.WriteBytes(skippable_frame);
  writer.WriteBytes(Compress(content.bytes(), kZstdLevel));
  return writer.TakeBytes();
}

std::string EncodeSkippableFrame(std::string_view magic, const ByteWriter& content) {
  const std::string payload = Compress(content.bytes(), kZstdLevel);
  std::string frame(magic);
  for (size_t index = 0; index < kFrameSizeBytes; ++index) {
    frame += static_cast<char>(payload.size() >> 8 * index);
  }
  return frame + payload;
}

// `write_content` writes the fields of the message, and calls its second argument for `set`.
std::string EncodeSetMessage(std::string_view magic, const TraceSet& set,
                             absl::FunctionRef<void(ByteWriter&, SetWriter)> write_content) {
  const auto encode_content = [&](const TraceSet& part, auto write_set) {
    ByteWriter content;
    write_content(content, [&](ByteWriter& writer) { write_set(writer, part); });
    return content;
  };
  TraceSet head = MakeTraceSet(set.paths, set.traces, kVersion1TraceLimits);
  const ByteWriter head_content = encode_content(head, WriteVersion1TraceSet);
  const bool does_head_fit = head_content.bytes().size() <= kMaxContentBytes;
  if (does_head_fit && std::ranges::none_of(head.traces, [](const TraceSet::Member& trace) {
        return trace.attributes.is_truncated || trace.attributes.is_page_exact ||
               trace.attributes.is_sampled;
      })) {
    std::string message = EncodeMessage(magic, head_content);
    if (message.size() <= kMaxTraceMessageBytes) return message;
  }
  head = {};  // Frees its memory for `part`.
  const ByteWriter empty_content;
  const auto shorten = [](TraceSet part) {
    const size_t step_count = part.CountSteps();
    part = SampleSmallFiles(std::move(part));
    if (part.CountSteps() < step_count) return part;
    return MakeTraceSet(part.paths, std::move(part.traces), {.set_step_count = step_count * 3 / 4});
  };
  for (TraceSet part = MakeTraceSet(set.paths, set.traces);; part = shorten(std::move(part))) {
    const ByteWriter content = encode_content(part, WriteTraceSet);
    if (content.bytes().size() > kMaxVersion2ContentBytes) continue;
    const std::string frame = EncodeSkippableFrame(kSkippableFrameMagic, content);
    for (const ByteWriter* version1_content :
         {does_head_fit ? &head_content : &empty_content, &empty_content}) {
      std::string message = EncodeMessage(magic, *version1_content, frame);
      if (message.size() <= kMaxTraceMessageBytes) return message;
    }
  }
}

// `read_content` gets the function that reads a trace set of the content's version.
template <typename ReadContent>
auto DecodeMessage(std::string_view bytes, std::string_view magic, std::string_view description,
                   ReadContent read_content)
    -> StatusOr<std::invoke_result_t<ReadContent, ByteReader&, SetReader>> {
  ByteReader header(bytes);
  if (header.ReadBytes(magic.size()) != magic || header.ReadVarint() != kVersion) {
    return InvalidArgumentError("not a {} of version {}", description, kVersion);
  }
  const uint64_t content_size = header.ReadVarint();
  if (bytes.size() > kMaxTraceMessageBytes || content_size > kMaxContentBytes) {
    return InvalidArgumentError("the {} exceeds {} bytes, or {} when decompressed", description,
                                kMaxTraceMessageBytes, kMaxContentBytes);
  }
  const std::string_view frames = header.ReadBytes(header.remaining_size());
  const size_t payload_offset = kSkippableFrameMagic.size() + kFrameSizeBytes;
  const bool is_version2 =
      frames.starts_with(kSkippableFrameMagic) && frames.size() > payload_offset;
  const StatusOr<std::string> content =
      is_version2 ? DecompressFirstFrame(frames.substr(payload_offset), kMaxVersion2ContentBytes)
                  : Decompress(frames, content_size);
  if (!content.ok()) return InvalidArgumentError("the {} is truncated or corrupt", description);
  ByteReader reader(*content);
  auto value = read_content(reader, is_version2 ? ReadTraceSet : ReadVersion1TraceSet);
  return FinishDecoding(reader, std::move(value), description);
}

// `message` is the valid encoding of `bundle`.
StatusOr<TraceBundle> DecodePackRanges(std::string_view message, TraceBundle bundle) {
  ByteReader header(message.substr(kBundleMagic.size()));
  header.ReadVarint();  // The version.
  header.ReadVarint();  // The size of the content.
  std::string_view frames = header.ReadBytes(header.remaining_size());
  while (!frames.empty() && !frames.starts_with(kRangeFrameMagic)) {
    frames.remove_prefix(GetFirstFrameSize(frames).value_or(frames.size()));
  }
  if (frames.empty()) return bundle;
  frames.remove_prefix(std::min(frames.size(), kRangeFrameMagic.size() + kFrameSizeBytes));
  const std::string content = DecompressFirstFrame(frames, kMaxTraceMessageBytes).value_or("");
  ByteReader reader(content);
  bundle.is_predicted = ReadBool(reader);
  bundle.pack_ranges = ReadList(reader, bundle.packs.size(), ReadRangeList);
  return FinishDecoding(reader, std::move(bundle), "list of ranges in the trace bundle");
}

// Returns nothing if the frame would exceed `max_size`. Proxies then fetch whole packs.
std::string EncodePackRanges(const TraceBundle& bundle, size_t max_size) {
  const size_t count = std::min(bundle.pack_ranges.size(), kMaxBundleObjects);
  ByteWriter content;
  content.WriteVarint(bundle.is_predicted ? 1 : 0);
  content.WriteVarint(count);
  for (size_t index = 0; index < count; ++index) WriteRangeList(content, bundle.pack_ranges[index]);
  const std::string frame = EncodeSkippableFrame(kRangeFrameMagic, content);
  const bool does_fit = frame.size() <= max_size && content.bytes().size() <= kMaxTraceMessageBytes;
  return count > 0 && does_fit ? frame : "";
}

std::string ReadReleasePath(ByteReader& reader) {
  const std::string_view path = reader.ReadString(kMaxTracePathBytes);
  if (!path.empty() && (!IsValidStepPath(path) || path.starts_with("../"))) reader.Fail();
  return std::string(path);
}

}  // namespace

std::string EncodeTraceReport(const TraceReport& report) {
  return EncodeSetMessage(kReportMagic, report.set, [&](ByteWriter& writer, SetWriter write_set) {
    writer.WriteVarint(report.report_id);
    WriteObjectRef(writer, report.root);
    write_set(writer);
  });
}

StatusOr<TraceReport> DecodeTraceReport(std::string_view bytes) {
  return DecodeMessage(
      bytes, kReportMagic, "trace report", [](ByteReader& reader, SetReader read_set) {
        TraceReport report{reader.ReadVarint(), ReadObjectRef(reader), read_set(reader)};
        if (report.set.traces.size() != 1) reader.Fail();
        return report;
      });
}

std::string EncodeTraceBundle(const TraceBundle& bundle) {
  const auto write_content = [&](ByteWriter& writer, SetWriter write_set) {
    write_set(writer);
    for (const auto* objects : {&bundle.catalogs, &bundle.packs}) {
      const size_t count = std::min(objects->size(), kMaxBundleObjects);
      writer.WriteVarint(count);
      for (const ObjectRef& object : std::span(*objects).first(count))
        WriteObjectRef(writer, object);
    }
  };
  const std::string message = EncodeSetMessage(kBundleMagic, bundle.set, write_content);
  return message + EncodePackRanges(bundle, kMaxTraceMessageBytes - message.size());
}

StatusOr<TraceBundle> DecodeTraceBundle(std::string_view bytes) {
  const auto read_content = [](ByteReader& reader, SetReader read_set) {
    return TraceBundle{.set = read_set(reader),
                       .catalogs = ReadList(reader, kMaxBundleObjects, ReadObjectRef),
                       .packs = ReadList(reader, kMaxBundleObjects, ReadObjectRef)};
  };
  ZENITH_ASSIGN_OR_RETURN(TraceBundle bundle,
                          DecodeMessage(bytes, kBundleMagic, "trace bundle", read_content));
  return DecodePackRanges(bytes, std::move(bundle));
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
  return DecodeMessage(bytes, kIndexMagic, "trace index", [](ByteReader& reader, SetReader) {
    return ReadList(reader, kMaxTracedReleases, [&](ByteReader&) {
      TraceIndexEntry entry{.release = ReadReleasePath(reader), .bundle = ReadObjectRef(reader)};
      if (ReadBool(reader)) entry.predecessor = ReadReleasePath(reader);
      return entry;
    });
  });
}

}  // namespace zenith
