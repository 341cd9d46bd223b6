#include "trace/trace_mapping.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "catalog/testing/memory_object_store.h"

namespace zenith {
namespace {

constexpr uint64_t kBlockBytes = 128 * kKiB;
constexpr uint64_t kPageBytes = 4 * kKiB;

template <typename Record>
void AppendRecord(std::string& bytes, const Record& record) {
  bytes.append(reinterpret_cast<const char*>(&record), sizeof(record));
}

// An ELF file with one page of header, `data_bytes` of data, and a function "fN" of each size.
struct Library {
  uint64_t GetFunctionOffset(size_t index) const {
    return std::accumulate(sizes.begin(), sizes.begin() + static_cast<ptrdiff_t>(index),
                           kPageBytes + data_bytes);
  }

  std::string Encode() const {
    std::string names("\0.rodata\0.text\0.dynsym\0.dynstr\0", 31);
    std::string symbols;
    for (size_t index = 0; has_symbols && index < sizes.size(); ++index) {
      AppendRecord(symbols, Elf64_Sym{.st_name = static_cast<uint32_t>(names.size()),
                                      .st_shndx = 2,
                                      .st_value = GetFunctionOffset(index),
                                      .st_size = sizes[index]});
      names += fmt::format("f{}{}", index, '\0');
    }
    const uint64_t text_offset = GetFunctionOffset(0);
    const uint64_t symbols_offset = GetFunctionOffset(sizes.size());
    const uint64_t names_offset = symbols_offset + symbols.size();
    std::string bytes;
    AppendRecord(bytes, Elf64_Ehdr{.e_ident = {ELFMAG0, 'E', 'L', 'F', ELFCLASS64, ELFDATA2LSB},
                                   .e_shoff = names_offset + names.size(),
                                   .e_shentsize = sizeof(Elf64_Shdr),
                                   .e_shnum = 5,
                                   .e_shstrndx = 4});
    bytes.resize(symbols_offset);
    bytes += symbols + names;
    for (const Elf64_Shdr& section : std::initializer_list<Elf64_Shdr>{
             {},
             {1, SHT_PROGBITS, 0, kPageBytes, kPageBytes, data_bytes},
             {9, SHT_PROGBITS, 0, text_offset, text_offset, symbols_offset - text_offset},
             {15, SHT_DYNSYM, 0, 0, symbols_offset, symbols.size(), 4},
             {23, SHT_STRTAB, 0, 0, names_offset, names.size()}}) {
      AppendRecord(bytes, section);
    }
    return bytes;
  }

  uint64_t data_bytes = kMiB;
  std::vector<uint64_t> sizes = std::vector<uint64_t>(128, 64 * kKiB);
  bool has_symbols = true;
};

using Files = std::map<std::string, std::string>;

uint64_t SumLengths(const Trace& trace) {
  uint64_t byte_count = 0;
  for (const ProfileStep& step : trace.steps) byte_count += step.length;
  return byte_count;
}

std::vector<std::string> ListPaths(const Trace& trace) {
  std::vector<std::string> paths;
  for (const ProfileStep& step : trace.steps) paths.push_back(step.path);
  return paths;
}

Trace MakeWholeReads(const Files& files, const std::vector<std::string>& paths) {
  Trace trace{.attributes = {.is_exact = false}};
  for (const std::string& path : paths) {
    trace.steps.push_back({path, files.at(path).size(), 0, files.at(path).size()});
  }
  return trace;
}

class TraceMappingTest : public testing::Test {
 protected:
  Entry BuildFile(const std::string& name, const std::string& content) {
    Entry file{.name = name, .size = content.size(), .content_hash = ComputeHash(content)};
    for (uint64_t offset = 0; offset < content.size(); offset += kBlockBytes) {
      const std::string bytes = content.substr(offset, kBlockBytes);
      const ObjectRef pack{ComputeHash(bytes), bytes.size()};
      const auto size = static_cast<uint32_t>(bytes.size());
      EXPECT_TRUE(store_.GetWriter()(pack, bytes).ok());
      file.extents.push_back({BlockRef{pack, 0, size, size, pack.hash}, 0, size});
    }
    return file;
  }

  Entry BuildDirectory(const std::string& name, const Files& files) {
    std::map<std::string, Files> subtrees;
    std::vector<Entry> children;
    for (const auto& [path, content] : files) {
      if (const size_t slash = path.find('/'); slash != std::string::npos) {
        subtrees[path.substr(0, slash)][path.substr(slash + 1)] = content;
      } else {
        children.push_back(BuildFile(path, content));
      }
    }
    for (const auto& [child_name, subtree] : subtrees) {
      children.push_back(BuildDirectory(child_name, subtree));
    }
    std::ranges::sort(children, {}, &Entry::name);
    Entry directory = MakeDirectoryEntry(name);
    directory.listing = Listing::FromEntries(std::move(children));
    return directory;
  }

  EntryPtr BuildTree(const Files& files) {
    Entry root = MakeDirectoryEntry("");
    root.listing = Listing::FromEntries({BuildDirectory("release", files)});
    return std::make_shared<Entry>(root);
  }

  // Continues with the `predicted_files_` of the previous call.
  Trace MapTrace(const Trace& trace, const Files& old_files, const Files& new_files) {
    const TraceSet set = BuildTraceSet({&trace, 1});
    const MappedTraceSet mapped = MapTraces({.reader = reader_,
                                             .release = {BuildTree(new_files), "release"},
                                             .predecessor = {{BuildTree(old_files), "release"}},
                                             .predicted_files = &predicted_files_,
                                             .aligner = &aligner_},
                                            {&set, 1})
                                      .value();
    predicted_files_ = mapped.predicted_files;
    return ExpandTrace(BuildMappedSet(mapped, "release"), 0);
  }

  // Returns the mapped read of the function at `index`.
  ProfileStep MapFunction(const Library& old_library, const Library& new_library, size_t index,
                          bool is_exact = false) {
    const std::string old_bytes = old_library.Encode();
    const Trace trace{{{"lib.so.1", old_bytes.size(), old_library.GetFunctionOffset(index),
                        old_library.sizes[index]}},
                      {.is_exact = is_exact}};
    const Trace mapped =
        MapTrace(trace, {{"lib.so.1", old_bytes}}, {{"lib.so.2", new_library.Encode()}});
    EXPECT_FALSE(mapped.attributes.is_exact);
    EXPECT_EQ(ListPaths(mapped), std::vector<std::string>{"lib.so.2"});
    return mapped.steps.at(0);
  }

  MemoryObjectStore store_;
  TreeReader reader_{store_.GetLoader()};
  FileAligner aligner_{reader_,
                       [this](const BlockRef& block) { return store_.GetLoader()(block.pack); }};
  PredictedFiles predicted_files_;
};

TEST_F(TraceMappingTest, RangeFollowsItsSection) {
  const Library rebuilt{.data_bytes = 5 * kMiB, .has_symbols = false};
  const ProfileStep step = MapFunction({}, rebuilt, 10);
  EXPECT_EQ(step.offset, rebuilt.GetFunctionOffset(10));
  EXPECT_EQ(step.length, 64 * kKiB);
}

TEST_F(TraceMappingTest, RangeFollowsItsSymbol) {
  Library rebuilt;
  rebuilt.sizes[3] = 4 * kMiB;
  const ProfileStep step = MapFunction({}, rebuilt, 10);
  EXPECT_EQ(step.offset, rebuilt.GetFunctionOffset(10));
  EXPECT_EQ(step.length, 64 * kKiB);
}

TEST_F(TraceMappingTest, ExactRangeGetsMargin) {
  const Library rebuilt{.data_bytes = 2 * kMiB};
  const ProfileStep step = MapFunction({}, rebuilt, 10, /*is_exact=*/true);
  EXPECT_EQ(step.offset, rebuilt.GetFunctionOffset(9));
  EXPECT_EQ(step.length, 192 * kKiB);
}

TEST_F(TraceMappingTest, RangesOfOtherFileAreScaledAndDisjointWithoutSmallGaps) {
  const uint64_t size = 2 * kMiB;
  const Trace trace{{{"module.pcm", size, 4 * kPageBytes, kPageBytes},
                     {"module.pcm", size, 4 * kPageBytes + 9, 1},
                     {"module.pcm", size, 0, kPageBytes},
                     {"module.pcm", size, size - kPageBytes, kPageBytes}},
                    {.is_exact = false}};
  const Profile expected = {{"module.pcm", 2 * size, 2 * kPageBytes, 8 * kPageBytes},
                            {"module.pcm", 2 * size, 0, 2 * kPageBytes},
                            {"module.pcm", 2 * size, 2 * size - 2 * kPageBytes, 2 * kPageBytes}};
  EXPECT_EQ(MapTrace(trace, {{"module.pcm", std::string(size, 'a')}},
                     {{"module.pcm", std::string(2 * size, 'b')}})
                .steps,
            expected);
}

TEST_F(TraceMappingTest, CorruptElfFileGivesMonotonicMap) {
  const Library library{.data_bytes = 100, .sizes = std::vector<uint64_t>(8, 20 * kKiB)};
  const std::string original = library.Encode();
  const uint64_t table_bytes = original.size() - library.GetFunctionOffset(8);
  std::mt19937_64 random(1);
  const auto make_reader = [](const std::string& bytes) {
    return [&bytes](uint64_t offset, uint64_t size) {
      EXPECT_LE(size, 128 * kMiB);
      return bytes.substr(std::min<uint64_t>(offset, bytes.size()), size);
    };
  };
  for (int round = 0; round < 2000; ++round) {
    std::string corrupt = original;
    corrupt[random() % (8 * sizeof(Elf64_Ehdr))] = static_cast<char>(random());
    for (int count = 0; count < 8; ++count) {
      corrupt[corrupt.size() - 1 - random() % table_bytes] = static_cast<char>(random());
    }
    const OffsetMap map(original.size(), corrupt.size(),
                        FindElfAnchors(make_reader(original), make_reader(corrupt)));
    for (uint64_t offset = 0; offset < original.size(); offset += kPageBytes) {
      ASSERT_LE(map.MapOffset(offset), map.MapOffset(offset + kPageBytes));
    }
    ASSERT_EQ(map.MapOffset(original.size()), corrupt.size());
  }
}

TEST_F(TraceMappingTest, RangesDoNotGrowInThirtyRebuilds) {
  std::mt19937_64 random(1);
  Library library;
  Files files = {{"lib.so", library.Encode()}};
  Trace trace;
  const std::vector<size_t> function_indexes = {5, 9, 40, 70, 71, 120};
  for (const size_t index : function_indexes) {
    trace.steps.push_back(
        {"lib.so", files["lib.so"].size(), library.GetFunctionOffset(index), library.sizes[index]});
  }
  uint64_t first_bytes = 0;
  for (int release = 0; release < 30; ++release) {
    library.data_bytes += random() % 100'000;
    for (uint64_t& size : library.sizes) size += random() % 2001 - 1000;
    const Files old_files = std::exchange(files, {{"lib.so", library.Encode()}});
    trace = MapTrace(trace, old_files, files);
    if (release == 0) first_bytes = SumLengths(trace);
  }
  EXPECT_LE(SumLengths(trace), 1.1 * first_bytes);
  for (const size_t index : function_indexes) {
    const uint64_t offset = library.GetFunctionOffset(index);
    EXPECT_TRUE(std::ranges::any_of(trace.steps, [&](const ProfileStep& step) {
      return step.offset <= offset && offset < step.offset + step.length;
    })) << index;
  }
}

TEST_F(TraceMappingTest, AddsNewFilesOfTracedKindsInAndBesideTracedDirectories) {
  const Files old_files = {{"doc/index.pyc", "a"}, {"pkg/a/one.py", "a"},
                           {"pkg/a/one.pyc", "a"}, {"pkg/b/skipped.pyc", "a"},
                           {"pkg/b/two.pyc", "a"}, {"pkg/b/v1.pyc", "a"}};
  Files files = old_files;
  files.erase("pkg/b/v1.pyc");
  for (const char* path : {"doc/new.pyc", "pkg/a/new.py", "pkg/a/new.pyc", "pkg/b/v2.pyc",
                           "pkg/c/cache/new.pyc", "pkg/c/new.py"}) {
    files[path] = "a";
  }
  files["pkg/a/large.pyc"] = std::string(9 * kMiB, 'a');
  const Trace trace = MakeWholeReads(old_files, {"pkg/a/one.pyc", "pkg/b/two.pyc"});
  EXPECT_EQ(MapTrace(trace, old_files, files), trace);

  files["pkg/b/two.pyc"] = "changed";
  EXPECT_EQ(ListPaths(MapTrace(trace, old_files, files)),
            (std::vector<std::string>{"pkg/a/one.pyc", "pkg/a/new.pyc", "pkg/c/cache/new.pyc",
                                      "pkg/b/two.pyc"}));
}

TEST_F(TraceMappingTest, AddedFilesDoNotAccumulateInThirtyReleases) {
  Files files;
  std::vector<std::string> used_paths;
  for (int index = 0; index < 200; ++index) {
    files[used_paths.emplace_back(fmt::format("pkg/used{}.pyc", index))] = "a";
  }
  Trace trace = MakeWholeReads(files, used_paths);
  const auto publish_release = [&](int release) {
    const Files old_files = files;
    files[used_paths.front()] += "a";
    for (int index = 0; index < 50; ++index)
      files[fmt::format("pkg/r{}_{}.pyc", release, index)] = "a";
    trace = MapTrace(trace, old_files, files);
  };
  for (int release = 0; release < 30; ++release) publish_release(release);
  EXPECT_EQ(predicted_files_.size(), 256);  // The smallest budget, at 8 KiB per file.
  EXPECT_EQ(trace.steps.size(), used_paths.size() + predicted_files_.size());

  // An exact report confirms its files, which frees the budget.
  trace.attributes.is_exact = true;
  publish_release(30);
  EXPECT_EQ(predicted_files_.size(), 50);
  EXPECT_EQ(trace.steps.size(), used_paths.size() + 256 + 50);
}

}  // namespace
}  // namespace zenith
