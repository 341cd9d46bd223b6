// Measures the origin's deduplication index alone, and checks every answer.
//
//   zenith-index-bench EMPTY_DIRECTORY KEY_COUNT    (needs about 60 bytes of disk per key)

#include <sys/resource.h>

#include <bit>
#include <filesystem>

#include "base/clock.h"
#include "origin/content_index.h"

namespace zenith {
namespace {

constexpr uint64_t kKeysPerBlock = 8;  // Files of 15 KB in blocks of 128 KiB.
constexpr uint64_t kKeysPerPack = 400;
constexpr uint64_t kKeysPerCatalog = 1000;
constexpr uint64_t kLookupCount = 500'000;

// Cheaper than SHA-256, so that the index dominates the time.
Hash MakeHash(uint64_t number, uint64_t domain) {
  std::array<uint64_t, 4> words{};
  for (uint64_t i = 0; i < words.size(); ++i) words[i] = MixBits(MixBits(number * 4 + domain) + i);
  return std::bit_cast<Hash>(words);
}

IndexEntry MakeKey(uint64_t number) {
  const BlockRef block{{MakeHash(number / kKeysPerPack, 1), 2 * kMiB},
                       static_cast<uint32_t>(number % kKeysPerPack / kKeysPerBlock * 40'000),
                       40'000,
                       120'000,
                       MakeHash(number / kKeysPerBlock, 2)};
  return {MakeHash(number, 0),
          {block, static_cast<uint32_t>(number % kKeysPerBlock * 15'000), 15'000}};
}

void MeasurePhase(std::string_view name, uint64_t operation_count,
                  const std::function<void()>& run_phase) {
  const MonotonicTime start_time = GetMonotonicTime();
  run_phase();
  const double seconds = ToSeconds(GetMonotonicTime() - start_time);
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  fmt::print("{}: {:.2f} s, {:.0f}/s; so far {} CPU s, {} MB written, {} MB peak resident\n", name,
             seconds, static_cast<double>(operation_count) / seconds,
             usage.ru_utime.tv_sec + usage.ru_stime.tv_sec, usage.ru_oublock * 512 / 1'000'000,
             usage.ru_maxrss / 1000);
}

void MeasureLookups(const ContentIndex& index, uint64_t key_count, int thread_count) {
  for (const bool is_present : {true, false}) {
    const auto look_up_key = [&](size_t i) {
      const IndexEntry key = MakeKey(MixBits(i) % key_count + (is_present ? 0 : key_count));
      ZENITH_CHECK(index.FindExtents(key.hash) == std::vector(is_present ? 1 : 0, key.extent));
      return OkStatus();
    };
    MeasurePhase(fmt::format("{} on {} threads", is_present ? "hit" : "miss", thread_count),
                 kLookupCount,
                 [&] { RunInParallel(kLookupCount, thread_count, look_up_key).IgnoreError(); });
  }
}

void RunBenchmark(const std::string& directory, uint64_t key_count) {
  std::unique_ptr<ContentIndex> index = ContentIndex::Open(GetRealFileSystem(), directory).value();
  MeasurePhase("insert", key_count, [&] {
    std::vector<IndexEntry> keys;
    for (uint64_t number = 0; number < key_count; ++number) {
      keys.push_back(MakeKey(number));
      if (keys.size() == kKeysPerCatalog) index->AddEntries(std::exchange(keys, {}));
    }
    index->AddEntries(keys);
    index->WaitForMerges();
  });
  index.reset();
  MeasurePhase("open", 1,
               [&] { index = ContentIndex::Open(GetRealFileSystem(), directory).value(); });
  MeasureLookups(*index, key_count, 1);
  MeasureLookups(*index, key_count, 8);
  uint64_t disk_bytes = 0;
  for (const auto& item : std::filesystem::recursive_directory_iterator(directory)) {
    if (item.is_regular_file()) disk_bytes += item.file_size();
  }
  fmt::print("{} keys take {} MB of disk\n", index->GetKeyCount(), disk_bytes / 1'000'000);
}

}  // namespace
}  // namespace zenith

int main(int argument_count, char** arguments) {
  const uint64_t key_count =
      argument_count == 3 ? zenith::ParseUint64(arguments[2]).value_or(0) : 0;
  if (key_count == 0) {
    fmt::print(stderr, "usage: zenith-index-bench EMPTY_DIRECTORY KEY_COUNT\n");
    return 2;
  }
  zenith::RunBenchmark(arguments[1], key_count);
  return 0;
}
