#include "proxy/parts/part_assembly.h"

#include <algorithm>

namespace zenith {
namespace {

class PartAssembly {
 public:
  PartAssembly(ObjectPart part, size_t source_count, MissWaiter waiter)
      : part_(std::move(part)), missing_source_count_(source_count), waiter_(std::move(waiter)) {}

  void AddResult(const ObjectPart& source, const StatusOr<MissResult>& result) {
    if (!waiter_.on_result) return;
    if (!result.ok()) return Finish(result.status());
    result_.has_crossed_wan |= result->has_crossed_wan;
    if (!result->upstream_url.empty()) result_.upstream_url = result->upstream_url;
    uint64_t body_offset = 0;
    for (const ByteRange& range :
         source.IsWhole() ? RangeList{{0, result->body.size()}} : source.ranges) {
      for (const ByteRange& used : IntersectRanges({range}, missing_ranges_)) {
        slices_[used.offset] =
            result->body.Slice({body_offset + used.offset - range.offset, used.size});
      }
      missing_ranges_ = SubtractRanges(missing_ranges_, {range});
      body_offset += range.size;
    }
    if (--missing_source_count_ > 0) return;
    if (!missing_ranges_.empty()) {
      return Finish(InvalidArgumentError("object {} has no byte at offset {}", part_.object.hash,
                                         missing_ranges_.front().offset));
    }
    std::vector<HttpBody> bodies;
    for (const auto& [offset, slice] : slices_) bodies.push_back(slice);
    result_.body = HttpBody::Concatenate(bodies);
    Finish(result_);
  }

  bool ReportProgress(uint64_t bytes_per_second) const {
    return waiter_.on_result &&
           (!waiter_.report_progress || waiter_.report_progress(bytes_per_second));
  }

 private:
  void Finish(const StatusOr<MissResult>& result) { std::exchange(waiter_, {}).on_result(result); }

  const ObjectPart part_;
  RangeList missing_ranges_ = part_.ranges;
  size_t missing_source_count_;
  MissWaiter waiter_;                    // Empty once it has its result.
  std::map<uint64_t, HttpBody> slices_;  // By their offsets in the object.
  MissResult result_;
};

}  // namespace

std::vector<MissWaiter> SplitWaiter(const ObjectPart& part, const std::vector<ObjectPart>& sources,
                                    MissWaiter waiter) {
  const auto assembly = std::make_shared<PartAssembly>(part, sources.size(), std::move(waiter));
  std::vector<MissWaiter> waiters;
  for (const ObjectPart& source : sources) {
    waiters.push_back({std::bind_front(&PartAssembly::AddResult, assembly, source),
                       std::bind_front(&PartAssembly::ReportProgress, assembly)});
  }
  return waiters;
}

}  // namespace zenith
