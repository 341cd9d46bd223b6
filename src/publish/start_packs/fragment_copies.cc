#include "publish/start_packs/fragment_copies.h"

#include <algorithm>
#include <set>

#include "base/thread_pool.h"

namespace zenith {
namespace {

constexpr size_t kFragmentsPerTask = 512;

// Unlike the origin's index, this also finds a fragment whose boundaries have changed.
void AddPublishedCopy(const TreeReader& reader, const Entry* published, Fragment& fragment) {
  if (published == nullptr || !published->is_file() ||
      published->content_hash != fragment.file->item.entry.content_hash) {
    return;
  }
  // A corrupt predecessor only costs its copies.
  const auto extents = reader.GetExtents(*published, fragment.offset, fragment.size)
                           .value_or(std::vector<FileExtent>());
  if (extents.empty()) return;
  const auto& [first_offset, first] = extents.front();
  const bool is_contiguous = std::ranges::all_of(extents, [&](const FileExtent& next) {
    const FileExtent& front = extents.front();
    return next.extent.block == front.extent.block &&
           next.extent.block_offset - next.file_offset ==
               front.extent.block_offset - front.file_offset;
  });
  if (!first.block || !is_contiguous) return;
  const Extent copy{first.block,
                    static_cast<uint32_t>(first.block_offset + fragment.offset - first_offset),
                    fragment.size};
  std::erase(fragment.copies, copy);
  fragment.copies.insert(fragment.copies.begin(), copy);
  fragment.has_published_copy = true;
}

Status FindCopies(const DraftStore& draft, std::span<Fragment> fragments) {
  std::vector<Hash> hashes;
  std::string bytes;
  for (Fragment& fragment : fragments) {
    fragment.hash = fragment.piece->piece.hash;
    if (fragment.IsWholePiece()) continue;
    bytes.resize(fragment.size);
    ZENITH_RETURN_IF_ERROR(fragment.file->item.content->Read(fragment.offset, bytes));
    fragment.hash = hashes.emplace_back(ComputeHash(bytes));
  }
  ZENITH_ASSIGN_OR_RETURN(auto copies, draft.origin().FindContent(hashes));
  for (auto next_copies = copies.begin(); Fragment & fragment : fragments) {
    fragment.copies = fragment.IsWholePiece() ? fragment.piece->piece.copies : *next_copies++;
    for (const Entry* published : {fragment.predecessor, fragment.file->base.get()}) {
      AddPublishedCopy(draft.reader(), published, fragment);
    }
  }
  return OkStatus();
}

}  // namespace

Status RemoveLostExtents(OriginClient& origin, std::span<Fragment> fragments) {
  std::set<ObjectRef> packs;
  for (const Fragment& fragment : fragments) {
    for (const Extent& copy : fragment.copies) packs.insert(copy.block->pack);
    for (const FileExtent& match : fragment.matches) packs.insert(match.extent.block->pack);
  }
  ZENITH_ASSIGN_OR_RETURN(const auto lost_packs,
                          origin.FindMissingObjects(std::vector(packs.begin(), packs.end())));
  const auto is_lost = [&](const Extent& extent) {
    return std::ranges::binary_search(lost_packs, extent.block->pack);
  };
  for (Fragment& fragment : fragments) {
    std::erase_if(fragment.copies, is_lost);
    std::erase_if(fragment.matches, [&](const FileExtent& match) { return is_lost(match.extent); });
  }
  return OkStatus();
}

Status FindFragmentCopies(const DraftStore& draft, int thread_count,
                          std::span<Fragment> fragments) {
  const size_t task_count = (fragments.size() + kFragmentsPerTask - 1) / kFragmentsPerTask;
  return RunInParallel(task_count, thread_count, [&](size_t task) {
    const std::span<Fragment> remaining = fragments.subspan(task * kFragmentsPerTask);
    return FindCopies(draft, remaining.first(std::min(remaining.size(), kFragmentsPerTask)));
  });
}

}  // namespace zenith
