// Feeds the decoders of trace reports, bundles and indexes, and builds a model of each bundle.
#include "base/byte_stream.h"
#include "base/compression.h"
#include "format/trace_set_codec.h"
#include "trace/service/live_protocol.h"
#include "trace/trace_model.h"

namespace {

// Gives `content` a valid header and frame, so that mutations reach the parser behind them.
std::string WrapContent(std::string_view magic, std::string_view content) {
  zenith::ByteWriter writer;
  writer.WriteBytes(magic);
  writer.WriteVarint(1);
  writer.WriteVarint(content.size());
  writer.WriteBytes(zenith::Compress(content, 1));
  return writer.TakeBytes();
}

void CheckModel(zenith::TraceSet set) {
  const zenith::TraceModel model(std::move(set));
  for (const zenith::TraceUnit& unit : model.units()) ZENITH_CHECK(unit.traces != 0);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  const std::string_view input(data, size);
  zenith::DecodeTraceReport(input).IgnoreError();
  if (const auto report = zenith::DecodeTraceReport(WrapContent("ZTRR", input)); report.ok()) {
    ZENITH_CHECK(ExpandTrace(zenith::DecodeTraceReport(EncodeTraceReport(*report))->set, 0) ==
                 ExpandTrace(report->set, 0));
  }
  if (const auto index = zenith::DecodeTraceIndex(WrapContent("ZTRI", input)); index.ok()) {
    ZENITH_CHECK(zenith::DecodeTraceIndex(EncodeTraceIndex(*index)).value() == *index);
  }
  if (auto bundle = zenith::DecodeTraceBundle(WrapContent("ZTRB", input)); bundle.ok()) {
    CheckModel(std::move(bundle->set));
  }
  std::string body;
  zenith::AppendLiveSegment(WrapContent("ZTRR", input), body);
  zenith::DecodeLiveSegments(body + body + std::string(input)).IgnoreError();
  zenith::ByteReader reader(input);
  if (zenith::TraceSet set = ReadTraceSet(reader); !reader.failed()) CheckModel(std::move(set));
  return 0;
}
