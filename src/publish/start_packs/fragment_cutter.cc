#include "publish/start_packs/fragment_cutter.h"

#include <algorithm>
#include <bit>

#include "publish/tuning.h"

namespace zenith {
namespace {

using namespace publish_tuning;

// A purge finds no shorter part of a piece in a pack that no revision of the file uses any more.
constexpr uint32_t kMinPartBytes = 16;

struct TracedPiece {
  Fragment whole;
  std::vector<Fragment> parts;
};

struct RankedPiece {
  std::pair<int, uint64_t> rank;
  uint32_t path_index = 0;
  PreparedPiece* piece = nullptr;
};

// `piece` is no run of zeros. The result has no parts if no trace reads it.
TracedPiece CutPiece(const MappedTraces& traces, uint32_t path_index, TracedFile& file,
                     PreparedPiece& piece) {
  const TraceModel& model = traces.model;
  TracedPiece result{{.file = &file,
                      .piece = &piece,
                      .predecessor = traces.histories[path_index].predecessor.get(),
                      .offset = piece.offset,
                      .size = static_cast<uint32_t>(piece.size),
                      .order = UINT64_MAX}};
  auto& [whole, parts] = result;
  for (auto [index, end] = model.FindUnits({path_index, StepKind::kRead, piece.offset, piece.size});
       index < end; ++index) {
    const TraceUnit& unit = model.units()[index];
    if (parts.empty() || parts.back().traces != unit.traces ||
        parts.back().offset + parts.back().size != unit.offset) {
      Fragment& part = parts.emplace_back(whole);
      part.offset = std::max(unit.offset, piece.offset);
      part.traces = unit.traces;
      part.order = UINT64_MAX;
    }
    Fragment& part = parts.back();
    part.size = std::min(unit.offset + unit.length, piece.offset + piece.size) - part.offset;
    const uint64_t first_trace = std::countr_zero(unit.traces);
    part.order = std::min(part.order, first_trace << 32 | model.GetPosition(first_trace, index));
    whole.traces |= part.traces;
    whole.order = std::min(whole.order, part.order);
  }
  return result;
}

// Returns the bytes that `fragment` adds to the starts of all traces together.
uint64_t GetFetchedBytes(const Fragment& fragment) {
  return uint64_t{fragment.size} * std::popcount(fragment.traces);
}

}  // namespace

std::vector<Fragment> CutFragments(const MappedTraces& traces, std::span<TracedFile* const> files,
                                   const PublishOptions& options) {
  // The budgets go to the pieces on which most traces agree.
  std::vector<RankedPiece> pieces;
  for (uint32_t path_index = 0; path_index < files.size(); ++path_index) {
    if (files[path_index] == nullptr) continue;
    for (PreparedPiece& piece : files[path_index]->pieces) {
      if (piece.piece.is_zero_run) continue;
      const Fragment whole = CutPiece(traces, path_index, *files[path_index], piece).whole;
      if (whole.traces == 0) continue;
      pieces.push_back({{-std::popcount(whole.traces), whole.order}, path_index, &piece});
    }
  }
  std::ranges::stable_sort(pieces, {}, &RankedPiece::rank);

  std::vector<Fragment> fragments;
  fragments.reserve(std::min(pieces.size(), kMaxFragmentCount));
  double total_budget_bytes = kMaxTracedFraction * traces.release_bytes;
  double copy_budget_bytes = std::max(kMaxCopiedFraction * traces.release_bytes,
                                      kMinCopiedPackCount * options.layout.pack_bytes);
  for (const auto& [rank, path_index, piece] : pieces) {
    if (total_budget_bytes <= 0 || fragments.size() >= kMaxFragmentCount) break;
    const auto [whole, parts] = CutPiece(traces, path_index, *files[path_index], *piece);
    uint64_t part_bytes = 0;
    uint64_t fetched_bytes = 0;
    for (const Fragment& part : parts) {
      part_bytes += part.size;
      fetched_bytes += GetFetchedBytes(part);
    }
    // A wrongly predicted page would be fetched on top of its ordinary block.
    const bool is_approximate = (whole.traces & ~traces.histories[path_index].scaled_traces) == 0;
    const bool has_short_part =
        std::ranges::any_of(parts, [](const Fragment& part) { return part.size < kMinPartBytes; });
    if (is_approximate || has_short_part ||
        whole.file->item.entry.size <= options.start_packs.whole_file_bytes ||
        fetched_bytes >= kDenseFraction * GetFetchedBytes(whole)) {
      fragments.push_back(whole);
      total_budget_bytes -= whole.size;
    } else if (part_bytes <= copy_budget_bytes) {
      fragments.insert(fragments.end(), parts.begin(), parts.end());
      total_budget_bytes -= part_bytes;
      copy_budget_bytes -= part_bytes;
    }
  }
  return fragments;
}

}  // namespace zenith
