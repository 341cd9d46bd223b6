#include "origin/offset_table.h"

#include <algorithm>

#include "base/logging.h"
#include "base/mutex.h"
#include "base/text.h"
#include "origin/tuning.h"

namespace zenith {

StatusOr<std::unique_ptr<OffsetTable>> OffsetTable::Open(FileSystem& file_system,
                                                         const std::string& directory,
                                                         uint64_t log_size) {
  std::unique_ptr<OffsetTable> table(new OffsetTable(file_system, directory));
  ZENITH_RETURN_IF_ERROR(file_system.CreateDirectories(directory));
  ZENITH_ASSIGN_OR_RETURN(const std::vector<std::string> names,
                          file_system.ListDirectory(directory));
  std::vector<Level> candidates;
  for (const std::string& name : names) {
    const std::vector<std::string_view> fields = SplitText(name, '-');
    const std::optional<uint64_t> log_begin = ParseUint64(fields.front());
    const std::optional<uint64_t> log_end = ParseUint64(fields.back());
    if (log_begin && log_end && *log_begin < *log_end && *log_end <= log_size) {
      candidates.push_back({*log_begin, *log_end, nullptr});
    } else {
      file_system.RemoveFile(directory + "/" + name).IgnoreError();
    }
  }
  // A crash during a merge leaves both its inputs and its output. The widest range goes first.
  std::ranges::sort(candidates, [](const Level& left, const Level& right) {
    return std::tie(left.log_begin, right.log_end) < std::tie(right.log_begin, left.log_end);
  });
  std::vector<Level> levels;
  for (const Level& level : candidates) {
    const std::string path = table->MakeRunPath(level.log_begin, level.log_end);
    if (level.log_begin == (levels.empty() ? 0 : levels.back().log_end)) {
      StatusOr<SortedRun::Pointer> run = SortedRun::Open(file_system, path);
      if (run.ok()) {
        levels.push_back({level.log_begin, level.log_end, *std::move(run)});
        continue;
      }
      LogWarning("discarding a file of the deduplication index: {}", run.status());
    }
    file_system.RemoveFile(path).IgnoreError();
  }
  table->levels_ = std::make_shared<const std::vector<Level>>(std::move(levels));
  return table;
}

OffsetTable::~OffsetTable() { stop_source_.request_stop(); }

void OffsetTable::Insert(std::span<const KeyOffset> pairs) {
  const WriterLock lock(mutex_);
  for (const KeyOffset& pair : pairs) {
    auto& offsets = unflushed_offsets_[pair.key];
    if (!offsets.empty() && offsets.back() == pair.offset) continue;
    offsets.push_back(pair.offset);
    ++unflushed_pair_count_;
  }
}

Status OffsetTable::Flush(uint64_t log_size) {
  const uint64_t log_begin = GetFlushedLogSize();
  if (log_begin == log_size) return OkStatus();
  // No lock is needed to read unflushed_offsets_, since only Insert and Flush write it.
  std::vector<KeyOffset> pairs;
  for (const auto& [key, offsets] : ABSL_TS_UNCHECKED_READ(unflushed_offsets_)) {
    for (const uint64_t offset : offsets) pairs.push_back({key, offset});
  }
  std::sort(pairs.begin(), pairs.end());
  ZENITH_ASSIGN_OR_RETURN(
      SortedRun::Pointer run,
      SortedRun::Write(file_system_, MakeRunPath(log_begin, log_size), pairs.size(),
                       [next = pairs.begin()]() mutable { return *next++; }));
  {
    const WriterLock lock(mutex_);
    auto levels = std::make_shared<std::vector<Level>>(*levels_);
    levels->push_back({log_begin, log_size, std::move(run)});
    levels_ = std::move(levels);
    unflushed_offsets_.clear();
    unflushed_pair_count_ = 0;
  }
  // If the queue is full, the task that waits in it will see the new level.
  merge_thread_.TrySubmit([this] {
    const Status status = MergeNewestLevels();
    if (status.ok() || stop_source_.stop_requested()) return;
    LogWarning("cannot merge files of the deduplication index: {}", status);
  });
  return OkStatus();
}

StatusOr<std::vector<uint64_t>> OffsetTable::Find(uint64_t key, size_t max_count) const {
  std::vector<uint64_t> offsets;
  std::shared_ptr<const std::vector<Level>> levels;
  {
    const ReaderLock lock(mutex_);
    if (const auto found = unflushed_offsets_.find(key); found != unflushed_offsets_.end()) {
      std::copy_n(found->second.rbegin(), std::min(found->second.size(), max_count),
                  std::back_inserter(offsets));
    }
    levels = levels_;
  }
  for (auto level = levels->rbegin(); level != levels->rend(); ++level) {
    ZENITH_RETURN_IF_ERROR(level->run->FindOffsets(key, max_count, offsets));
  }
  return offsets;
}

uint64_t OffsetTable::GetFlushedLogSize() const {
  const auto levels = GetLevels();
  return levels->empty() ? 0 : levels->back().log_end;
}

size_t OffsetTable::GetUnflushedPairCount() const {
  const ReaderLock lock(mutex_);
  return unflushed_pair_count_;
}

uint64_t OffsetTable::GetPairCount() const {
  const ReaderLock lock(mutex_);
  uint64_t pair_count = unflushed_pair_count_;
  for (const Level& level : *levels_) pair_count += level.run->pair_count();
  return pair_count;
}

std::shared_ptr<const std::vector<OffsetTable::Level>> OffsetTable::GetLevels() const {
  const ReaderLock lock(mutex_);
  return levels_;
}

std::string OffsetTable::MakeRunPath(uint64_t log_begin, uint64_t log_end) const {
  return fmt::format("{}/{}-{}", directory_, log_begin, log_end);
}

// Merges from the oldest level that is no larger than all newer ones together. Each merge thus at
// least doubles the size of the file that holds a pair.
Status OffsetTable::MergeNewestLevels() {
  const auto snapshot = GetLevels();
  size_t first_index = snapshot->size();
  uint64_t newer_pair_count = 0;
  for (size_t i = snapshot->size(); i-- > 0;) {
    if ((*snapshot)[i].run->pair_count() <= newer_pair_count) first_index = i;
    newer_pair_count += (*snapshot)[i].run->pair_count();
  }
  const std::span<const Level> inputs = std::span(*snapshot).subspan(first_index);
  if (inputs.size() < origin_tuning::kMinMergeLevelCount) return OkStatus();

  std::vector<SortedRun::Pointer> runs;
  runs.reserve(inputs.size());
  for (const Level& input : inputs) runs.push_back(input.run);
  Level output{inputs.front().log_begin, inputs.back().log_end, nullptr};
  ZENITH_ASSIGN_OR_RETURN(
      output.run, SortedRun::Merge(file_system_, MakeRunPath(output.log_begin, output.log_end),
                                   runs, stop_source_.get_token()));
  {
    const WriterLock lock(mutex_);
    auto levels = std::make_shared<std::vector<Level>>(*levels_);
    const auto first = levels->begin() + static_cast<ptrdiff_t>(first_index);
    *first = output;
    levels->erase(first + 1, first + static_cast<ptrdiff_t>(inputs.size()));
    levels_ = std::move(levels);
  }
  ZENITH_RETURN_IF_ERROR(file_system_.SyncDirectory(directory_));
  for (const Level& input : inputs) {
    ZENITH_RETURN_IF_ERROR(file_system_.RemoveFile(MakeRunPath(input.log_begin, input.log_end)));
  }
  return OkStatus();
}

}  // namespace zenith
