#include "worker/preload/page_storer.h"

#include "worker/inode/tree_view.h"
#include "worker/preload/content_counters.h"
#include "worker/preload/store_task.h"

namespace zenith {
namespace {

using PieceState = PreloadSlot::PieceState;

// In bytes of decompressed blocks.
constexpr uint64_t kTaskBytes = 3 * kMiB / 2;
// A job waits for these, so even a small slice is spread over several threads.
constexpr uint64_t kUrgentTaskBytes = kTaskBytes / 4;

PageTracker::Range GetTrackedRange(const PageRange& range) {
  return {range.file->node_key[0], range.begin_offset, range.end_offset};
}

}  // namespace

std::vector<PageRange> PageStorer::ClaimPages(const PrefetchStep& step, uint64_t offset,
                                              uint64_t end_offset) {
  const NodeKey key = ComputeFileKey(JoinPath(step.directory->path, step.GetName()), *step.entry);
  const auto file = std::make_shared<const PreloadFile>(
      PreloadFile{step.directory, step.entry, key, step.is_file_read_whole});
  const PageTracker::Range range{key[0], offset, end_offset};
  std::vector<PageRange> ranges;
  const MutexLock lock(mutex_);
  if (tracker_.IsAnyPageCached(range) && table_.FindNode(key) == 0) tracker_.RecordEviction(range);
  for (const PageTracker::Range& run : tracker_.ClaimPages(range)) {
    ranges.push_back({file, run.begin_offset, std::min(run.end_offset, step.entry->size)});
  }
  return ranges;
}

void PageStorer::ReleaseClaim(const PageRange& range) {
  const MutexLock lock(mutex_);
  tracker_.EndClaim(GetTrackedRange(range), /*is_stored=*/false);
}

void PageStorer::StorePieces(std::vector<PageRange> pieces, BlockBytesMap blocks,
                             const std::shared_ptr<void>& completion, bool is_urgent) {
  const auto shared_blocks = std::make_shared<const BlockBytesMap>(std::move(blocks));
  for (auto piece = pieces.begin(); piece != pieces.end();) {
    const auto task = std::make_shared<Task>(Task{shared_blocks, completion});
    uint64_t task_bytes = 0;
    Hash last_hash;
    task->pieces.reserve(std::min<size_t>(pieces.end() - piece, PreloadSlot::kMaxPieceCount));
    for (; piece != pieces.end() && task->pieces.size() < PreloadSlot::kMaxPieceCount; ++piece) {
      const BlockRef block = piece->extents.back().extent.block.value_or(BlockRef());
      if (std::exchange(last_hash, block.hash) != block.hash) {
        if (task_bytes >= (is_urgent ? kUrgentTaskBytes : kTaskBytes)) break;
        task_bytes += block.content_size;
      }
      task->pieces.push_back(std::move(*piece));
    }
    scheduler_.Submit(PreloadTaskKind::kStore,
                      {[this, task](PreloadSlot& slot) { return BeginTask(*task, slot); },
                       [this, task] { EndTask(*task); }, is_urgent, shared_blocks});
  }
}

NodeId PageStorer::RetainFile(const NodeKey& key) {
  const NodeId id = table_.FindNode(key);
  if (id == 0 || !table_.RetainNode(id)) return 0;
  if (table_.FindNode(key) == id) return id;
  table_.ForgetLookups(id, 1);  // The ID was reused in between.
  return 0;
}

bool PageStorer::BeginTask(Task& task, PreloadSlot& slot) {
  {
    const MutexLock lock(mutex_);
    task.slot = &slot;
    slot.decoded_bytes = 0;
    running_tasks_.insert(&task);
    for (size_t index = 0; index < task.pieces.size(); ++index) {
      const bool was_read = tracker_.IsAnyPageCached(GetTrackedRange(task.pieces[index]));
      slot.piece_states[index] = was_read ? PieceState::kCancelled : PieceState::kQueued;
    }
  }
  for (size_t index = 0; index < task.pieces.size(); ++index) {
    const bool is_queued = slot.piece_states[index] == PieceState::kQueued;
    task.node_ids.push_back(is_queued ? RetainFile(task.pieces[index].file->node_key) : 0);
    const auto id = static_cast<NodeId>(task.node_ids.back());
    if (id != 0 && task.pieces[index].checkpoint_cache == nullptr)
      table_.RecordSentContent(id, task.pieces[index].end_offset - task.pieces[index].begin_offset);
  }
  if (!EncodeStoreTask(task.pieces, task.node_ids, *task.blocks, scheduler_.buffer_pool(), slot))
    return false;
  task.encoded_size = slot.size;
  return true;
}

void PageStorer::EndTask(Task& task) {
  for (const uint64_t id : task.node_ids) {
    if (id != 0) table_.ForgetLookups(static_cast<NodeId>(id), 1);
  }
  if (task.encoded_size > 0) ReadCheckpointPages(task.pieces, *task.slot, task.encoded_size);
  uint64_t stored_bytes = 0;
  const MutexLock lock(mutex_);
  running_tasks_.erase(&task);
  for (size_t index = 0; index < task.pieces.size(); ++index) {
    const PageRange& piece = task.pieces[index];
    if (piece.checkpoint_cache != nullptr) continue;  // It stays claimed until its read.
    const bool is_stored =
        task.slot != nullptr && task.slot->piece_states[index] == PieceState::kStored;
    tracker_.EndClaim(GetTrackedRange(piece), is_stored);
    if (is_stored) stored_bytes += piece.end_offset - piece.begin_offset;
  }
  CountContentBytes(stored_bytes, /*is_preloaded=*/true);
  static Counter& decoded_bytes = GetCounter("zenith_mount_preload_decoded_bytes_total",
                                             "Content that the preload process decompressed.");
  if (task.slot != nullptr) decoded_bytes.Increment(static_cast<double>(task.slot->decoded_bytes));
}

void PageStorer::ObserveRead(const PageTracker::Range& range) {
  const MutexLock lock(mutex_);
  const bool is_claimed = tracker_.IsAnyPageClaimed(range);
  tracker_.RecordRead(range);
  if (!is_claimed) return;
  for (const Task* task : running_tasks_) {
    for (size_t index = 0; index < task->pieces.size(); ++index) {
      const PageRange& piece = task->pieces[index];
      if (piece.begin_offset < range.end_offset && range.begin_offset < piece.end_offset &&
          piece.file->node_key[0] == range.inode_number) {
        task->slot->piece_states[index] = PieceState::kCancelled;
      }
    }
  }
}

}  // namespace zenith
