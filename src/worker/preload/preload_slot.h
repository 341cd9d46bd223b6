#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <string_view>

#include "base/text.h"

namespace zenith {

// Memory that holds one task, shared by the mount daemon and its preload process. It belongs to the
// process from the message that starts the task until the reply, except for `piece_states`.
struct PreloadSlot {
  enum class PieceState : uint8_t { kQueued, kCancelled, kStored };
  static constexpr size_t kMaxPieceCount = 256;
  static constexpr size_t kMaxWatchCount = 64;

  // Returns false, and appends nothing, if `bytes` do not fit.
  bool AppendBytes(std::string_view bytes) {
    if (bytes.size() > data.size() - size) return false;
    size += bytes.copy(data.data() + size, bytes.size());
    return true;
  }
  std::string_view GetBytes() const { return {data.data(), size}; }

  std::array<std::atomic<PieceState>, kMaxPieceCount> piece_states;  // Of a store task.
  uint64_t decoded_bytes;                                            // The result of a store task.
  // The result of a lookup task: for each watch, its ID or the negated errno.
  std::array<int, kMaxWatchCount> watch_ids;
  // Never read. Incrementing it before and after a task orders the accesses of the threads that use
  // this slot in turn.
  std::atomic<uint64_t> handover_count;
  size_t size;
  std::array<char, 4 * kMiB> data;
};

}  // namespace zenith
