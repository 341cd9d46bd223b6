#include "origin/sorted_run.h"

#include <algorithm>
#include <array>

#include "origin/tuning.h"

namespace zenith {
namespace {

constexpr size_t kPagePairCount = 128;
constexpr uint64_t kMaxFilteredPairCount = uint64_t{1} << 24;

uint64_t GetFilterWordCount(uint64_t pair_count) {
  return pair_count <= kMaxFilteredPairCount ? pair_count / 8 + 1 : 0;
}

// A key sets four bits of one word, for about 4% of false positives. Keys are uniform, so the high
// half selects the word and the low half the bits.
size_t GetFilterIndex(uint64_t key, uint64_t word_count) { return (key >> 32) * word_count >> 32; }

uint64_t GetFilterMask(uint64_t key) {
  uint64_t mask = 0;
  for (int shift = 0; shift < 24; shift += 6) mask |= uint64_t{1} << (key >> shift & 63);
  return mask;
}

template <typename Element>
std::span<char> AsWritableChars(std::span<Element> elements) {
  return {reinterpret_cast<char*>(elements.data()), elements.size_bytes()};
}

template <typename Element>
Status AppendElements(File& file, const std::vector<Element>& elements, uint64_t& file_size) {
  const std::string_view bytes(reinterpret_cast<const char*>(elements.data()),
                               elements.size() * sizeof(Element));
  ZENITH_RETURN_IF_ERROR(file.WriteAt(file_size, bytes));
  file_size += bytes.size();
  return OkStatus();
}

Status WriteRunFile(File& file, uint64_t pair_count, const SortedRun::PairSource& source) {
  std::vector<KeyOffset> buffer;
  std::vector<uint64_t> trailer;
  std::vector<uint64_t> filter(GetFilterWordCount(pair_count));
  uint64_t file_size = 0;
  for (uint64_t i = 0; i < pair_count; ++i) {
    ZENITH_ASSIGN_OR_RETURN(const KeyOffset pair, source());
    if (i % kPagePairCount == 0) trailer.push_back(pair.key);
    if (!filter.empty()) filter[GetFilterIndex(pair.key, filter.size())] |= GetFilterMask(pair.key);
    buffer.push_back(pair);
    if (buffer.size() < origin_tuning::kRunBufferPairCount) continue;
    ZENITH_RETURN_IF_ERROR(AppendElements(file, buffer, file_size));
    buffer.clear();
  }
  trailer.insert(trailer.end(), filter.begin(), filter.end());
  trailer.push_back(pair_count);
  ZENITH_RETURN_IF_ERROR(AppendElements(file, buffer, file_size));
  ZENITH_RETURN_IF_ERROR(AppendElements(file, trailer, file_size));
  return file.Sync();
}

// Reads a run sequentially.
struct RunCursor {
  // Refills `pairs` if it is empty. It stays empty at the end of the run.
  Status Refill() {
    if (!pairs.empty() || next_index == run->pair_count()) return OkStatus();
    buffer.resize(origin_tuning::kRunBufferPairCount);
    ZENITH_ASSIGN_OR_RETURN(pairs, run->ReadPairs(next_index, buffer));
    next_index += pairs.size();
    return OkStatus();
  }

  const SortedRun* run = nullptr;
  uint64_t next_index = 0;
  std::vector<KeyOffset> buffer;
  std::span<KeyOffset> pairs;
};

}  // namespace

StatusOr<SortedRun::Pointer> SortedRun::Open(FileSystem& file_system, const std::string& path) {
  auto run = std::make_shared<SortedRun>();
  ZENITH_ASSIGN_OR_RETURN(run->file_, file_system.OpenFile(path, OpenMode::kRead));
  ZENITH_ASSIGN_OR_RETURN(const uint64_t size, run->file_->GetSize());
  if (size < sizeof(uint64_t)) return DataLossError("{} is truncated to {} bytes", path, size);
  const std::span<char> count_bytes = AsWritableChars(std::span(&run->pair_count_, 1));
  ZENITH_RETURN_IF_ERROR(run->file_->ReadAt(size - sizeof(uint64_t), count_bytes).status());

  const uint64_t page_count = (run->pair_count_ + kPagePairCount - 1) / kPagePairCount;
  const uint64_t pairs_size = run->pair_count_ * sizeof(KeyOffset);
  const uint64_t filter_offset = pairs_size + page_count * sizeof(uint64_t);
  const uint64_t filter_word_count = GetFilterWordCount(run->pair_count_);
  if (run->pair_count_ > size ||
      filter_offset + (filter_word_count + 1) * sizeof(uint64_t) != size) {
    return DataLossError("{} has {} bytes, which do not hold {} pairs", path, size,
                         run->pair_count_);
  }
  run->page_keys_.resize(page_count);
  ZENITH_RETURN_IF_ERROR(
      run->file_->ReadAt(pairs_size, AsWritableChars(std::span(run->page_keys_))).status());
  run->filter_.resize(filter_word_count);
  ZENITH_RETURN_IF_ERROR(
      run->file_->ReadAt(filter_offset, AsWritableChars(std::span(run->filter_))).status());
  if (!std::ranges::is_sorted(run->page_keys_)) {
    return DataLossError("the page keys of {} are not sorted", path);
  }
  return run;
}

StatusOr<SortedRun::Pointer> SortedRun::Write(FileSystem& file_system, const std::string& path,
                                              uint64_t pair_count, const PairSource& source) {
  const std::string temporary_path = path + ".tmp";
  ZENITH_ASSIGN_OR_RETURN(const std::unique_ptr<File> file,
                          file_system.OpenFile(temporary_path, OpenMode::kTruncate));
  Status status = WriteRunFile(*file, pair_count, source);
  if (status.ok()) status = file_system.RenameFile(temporary_path, path);
  if (!status.ok()) {
    file_system.RemoveFile(temporary_path).IgnoreError();
    return status;
  }
  return Open(file_system, path);
}

StatusOr<SortedRun::Pointer> SortedRun::Merge(FileSystem& file_system, const std::string& path,
                                              std::span<const Pointer> runs,
                                              const std::stop_token& stop_token) {
  std::vector<RunCursor> cursors(runs.size());
  uint64_t pair_count = 0;
  for (size_t i = 0; i < runs.size(); ++i) {
    cursors[i].run = runs[i].get();
    pair_count += runs[i]->pair_count();
    ZENITH_RETURN_IF_ERROR(cursors[i].Refill());
  }
  return Write(file_system, path, pair_count, [&]() -> StatusOr<KeyOffset> {
    RunCursor* lowest = nullptr;
    for (RunCursor& cursor : cursors) {
      if (cursor.pairs.empty()) continue;
      if (lowest == nullptr || cursor.pairs.front() < lowest->pairs.front()) lowest = &cursor;
    }
    ZENITH_CHECK(lowest != nullptr);
    const KeyOffset pair = lowest->pairs.front();
    lowest->pairs = lowest->pairs.subspan(1);
    if (lowest->pairs.empty()) {
      if (stop_token.stop_requested()) return CancelledError("the merge into {} stopped", path);
      ZENITH_RETURN_IF_ERROR(lowest->Refill());
    }
    return pair;
  });
}

Status SortedRun::FindOffsets(uint64_t key, size_t max_count,
                              std::vector<uint64_t>& offsets) const {
  if (!filter_.empty() &&
      (GetFilterMask(key) & ~filter_[GetFilterIndex(key, filter_.size())]) != 0) {
    return OkStatus();
  }
  // The pairs of `key` may begin in the page before the first one whose key is not lower.
  size_t page = std::ranges::lower_bound(page_keys_, key) - page_keys_.begin();
  if (page > 0) --page;
  std::array<KeyOffset, kPagePairCount> buffer;
  for (; page < page_keys_.size() && page_keys_[page] <= key && offsets.size() < max_count;
       ++page) {
    ZENITH_ASSIGN_OR_RETURN(const std::span<KeyOffset> pairs,
                            ReadPairs(page * kPagePairCount, buffer));
    for (const KeyOffset& pair : pairs) {
      if (pair.key == key && offsets.size() < max_count) offsets.push_back(pair.offset);
    }
  }
  return OkStatus();
}

StatusOr<std::span<KeyOffset>> SortedRun::ReadPairs(uint64_t first_index,
                                                    std::span<KeyOffset> buffer) const {
  buffer = buffer.first(std::min<uint64_t>(buffer.size(), pair_count_ - first_index));
  ZENITH_ASSIGN_OR_RETURN(const size_t size,
                          file_->ReadAt(first_index * sizeof(KeyOffset), AsWritableChars(buffer)));
  if (size != buffer.size_bytes()) {
    return DataLossError("a sorted run ends before pair {}", first_index + buffer.size());
  }
  return buffer;
}

}  // namespace zenith
