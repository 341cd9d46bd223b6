#include <elf.h>

#include <random>

#include "base/metrics.h"
#include "worker/prefetch/heuristics/elf_dependencies.h"
#include "worker/prefetch/heuristics/tree_walk.h"
#include "worker/testing/client_fixture.h"

namespace zenith {
namespace {

using namespace std::chrono_literals;

template <typename Record>
void AppendRecord(std::string& bytes, const Record& record) {
  bytes.append(reinterpret_cast<const char*>(&record), sizeof record);
}

// Returns a shared library of 300,000 bytes, which are all loaded.
std::string MakeLibrary(const std::vector<std::string>& needed_names, const std::string& run_path) {
  constexpr uint64_t kSize = 300'000;
  constexpr uint64_t kDynamicOffset = 512;
  constexpr uint64_t kStringOffset = 1024;
  constexpr uint64_t kAddress = 0x400000;
  Elf64_Ehdr header{.e_ident = {ELFMAG0, 'E', 'L', 'F', ELFCLASS64, ELFDATA2LSB},
                    .e_phoff = sizeof header,
                    .e_phentsize = sizeof(Elf64_Phdr),
                    .e_phnum = 2};
  std::string bytes;
  AppendRecord(bytes, header);
  AppendRecord(bytes, Elf64_Phdr{.p_type = PT_LOAD, .p_vaddr = kAddress, .p_filesz = kSize});
  AppendRecord(bytes,
               Elf64_Phdr{.p_type = PT_DYNAMIC, .p_offset = kDynamicOffset, .p_filesz = 512});
  bytes.resize(kDynamicOffset);
  std::string strings = run_path + '\0';
  AppendRecord(bytes, Elf64_Dyn{DT_RUNPATH, {0}});
  AppendRecord(bytes, Elf64_Dyn{DT_STRTAB, {kAddress + kStringOffset}});
  for (const std::string& name : needed_names) {
    AppendRecord(bytes, Elf64_Dyn{DT_NEEDED, {strings.size()}});
    strings += name + '\0';
  }
  bytes.resize(kStringOffset);
  bytes += strings;
  return bytes + GenerateRandomBytes(kSize - bytes.size());
}

TEST(ElfDependenciesTest, ReadsNamesAndSurvivesAnyCorruption) {
  std::string bytes = MakeLibrary({"liba.so", "libb.so.1"}, "$ORIGIN/../lib:/opt").substr(0, 1100);
  const auto read = [&](uint64_t offset, uint64_t size) {
    return bytes.substr(std::min<uint64_t>(offset, bytes.size()), size);
  };
  const ElfDependencies dependencies = ReadElfDependencies(ReadElfLayout(read).value(), read);
  EXPECT_THAT(dependencies.needed_names, ::testing::ElementsAre("liba.so", "libb.so.1"));
  EXPECT_THAT(dependencies.search_directories, ::testing::ElementsAre("./../lib", "/opt"));
  for (char& byte : bytes) {
    const char original = std::exchange(byte, '\xff');
    if (const auto layout = ReadElfLayout(read)) {
      EXPECT_LE(ReadElfDependencies(*layout, read).needed_names.size(), 2);
    }
    byte = original;
  }
}

class SpeculationTest : public ClientFixture {
 protected:
  void Start() {
    Publish(files_);
    UseProxy();
    SimulateColdProxy();
    ASSERT_OK(OpenClient());
  }

  void AddFiles(const std::string& directory, int count, size_t size,
                const std::string& suffix = "") {
    for (int index = 0; index < count; ++index) {
      files_[fmt::format("{}/{:04}{}", directory, index, suffix)] = GenerateRandomBytes(size);
    }
  }

  void ExpectContent(const std::string& path) {
    EXPECT_TRUE(ReadFile(path).value_or("") == files_.at(path)) << path;
  }

  // Returns the fetched bytes once no more arrive.
  uint64_t GetSettledFetchedBytes() {
    for (uint64_t previous_bytes = 0;; std::this_thread::sleep_for(200ms)) {
      const uint64_t bytes = client_->GetStatus()["fetch"]["bytes"];
      if (std::exchange(previous_bytes, bytes) == bytes) return bytes;
    }
  }

  TestFiles files_;
};

TEST_F(SpeculationTest, ReadsAheadInAFileAndHintsTheRestOfIt) {
  files_ = {{"data", GenerateRandomBytes(8 * kMiB)}, {"other", GenerateRandomBytes(kMiB)}};
  Start();
  ASSERT_OK(ReadFile("data", 0, 100));
  EXPECT_TRUE(WaitUntil([&] { return WasRequested(GetBlocks("data").at(10)); }));
  EXPECT_TRUE(WaitUntil([&] { return WasHinted(GetBlocks("data").back().pack); }));
  EXPECT_LT(GetSettledFetchedBytes(), 2 * kMiB);
  EXPECT_FALSE(WasHinted(GetBlocks("other").back().pack));
}

TEST_F(SpeculationTest, ScatteredReadsInsideAFileWasteABoundedNumberOfBytes) {
  files_ = {{"data", GenerateRandomBytes(32 * kMiB)}};
  Start();
  for (uint64_t index = 1; index < 32; ++index) ASSERT_OK(ReadFile("data", index * kMiB, 1));
  EXPECT_LT(GetSettledFetchedBytes(), 2 * kMiB);
}

TEST_F(SpeculationTest, ScatteredReadsAtAColdSiteWasteABoundedNumberOfPacks) {
  files_ = {{"data", GenerateRandomBytes(96 * kMiB)}};
  Start();
  for (uint64_t index = 0; index < 40; ++index)
    ASSERT_OK(ReadFile("data", (95 - 2 * index) * kMiB, 1));
  GetSettledFetchedBytes();
  EXPECT_LT(client_->GetStatus()["fetch"]["hinted_bytes"], 10 * kMiB);
}

TEST_F(SpeculationTest, TheWindowAroundUnorderedReadsGrowsWithTheirHits) {
  files_ = {{"data", GenerateRandomBytes(16 * kMiB)}};
  Start();
  constexpr uint64_t kReadBytes = 128 * kKiB;
  for (uint64_t index = 0; index < 32; ++index)
    ASSERT_OK(ReadFile("data", 4 * kMiB + (index ^ 5) * kReadBytes, kReadBytes));
  const BlockRef distant_block = GetBlocks("data").at(9 * kMiB / kBlockBytes);
  EXPECT_TRUE(WaitUntil([&] { return WasRequested(distant_block); }));
}

TEST_F(SpeculationTest, GuessesDoNotCountAsReplayed) {
  files_ = {{"data", GenerateRandomBytes(8 * kMiB)}};
  Start();
  const auto format_counters = [] {
    std::vector<std::string> lines;
    for (const std::string metrics = SerializeMetrics();
         const auto line : SplitText(metrics, '\n')) {
      if (line.starts_with("zenith_client_replayed_") && !line.ends_with(" 0"))
        lines.emplace_back(line);
    }
    return lines;
  };
  const std::vector<std::string> initial_counters = format_counters();
  for (uint64_t offset = 0; offset < 8 * kMiB; offset += kMiB)
    ASSERT_OK(ReadFile("data", offset, kMiB));
  EXPECT_EQ(format_counters(), initial_counters);
}

TEST_F(SpeculationTest, DisabledSpeculationFetchesOnlyWhatIsRead) {
  AddFiles("app", 100, 30'000);
  options_.enable_speculation = false;
  Start();
  for (const char* path : {"app/0001", "app/0002", "app/0003"}) ASSERT_OK(ReadFile(path, 0, 1));
  EXPECT_LT(GetSettledFetchedBytes(), 3 * kBlockBytes + 20'000);
  EXPECT_THAT(proxy_.GetHints(), ::testing::IsEmpty());
}

TEST_F(SpeculationTest, PrefetchesFilesOfTheSameKindInsideTheJobsDirectory) {
  AddFiles("app/a", 64, 16'384, ".h");
  AddFiles("app/b", 64, 16'384, ".a");
  AddFiles("app/c", 64, 16'384, ".h");
  AddFiles("other", 64, 16'384, ".h");
  Start();
  ExpectContent("app/a/0000.h");
  ExpectContent("app/c/0063.h");
  EXPECT_TRUE(WaitUntil([&] { return WasHinted(GetBlocks("app/a/0063.h")[0].pack); }));
  EXPECT_FALSE(WasHinted(GetBlocks("app/b/0030.a")[0].pack));
  EXPECT_FALSE(WasHinted(GetBlocks("other/0000.h")[0].pack));
}

TEST_F(SpeculationTest, SendsNoHintsToAWarmSite) {
  AddFiles("app", 200, 16'384);
  Publish(files_);
  UseProxy();
  ASSERT_OK(OpenClient());
  for (const char* path : {"app/0000", "app/0100", "app/0150"}) ExpectContent(path);
  GetSettledFetchedBytes();
  EXPECT_THAT(proxy_.GetHints(), ::testing::IsEmpty());
}

TEST_F(SpeculationTest, FetchesTheCatalogsOfTheJobsSubtreeOnly) {
  for (const char* directory : {"app/bin", "app/lib", "app/share/deep", "other"}) {
    AddFiles(directory, 1500, 4);
  }
  Start();
  ExpectContent("app/bin/0000");
  ExpectContent("app/lib/0000");
  const auto is_cached = [&](const TreePath& path) {
    const Revision revision = client_->GetAdoptedRevision();
    const EntryPtr directory = FindEntry(client_->GetBlockingReader(), revision.root, path);
    return proxy_.CountRequests(directory->listing->shards().back().catalog.hash) > 0;
  };
  EXPECT_TRUE(WaitUntil([&] { return is_cached({"app", "share", "deep"}); }));
  EXPECT_FALSE(is_cached({"other"}));
}

TEST_F(SpeculationTest, OnlyHintsTheCatalogsBelowALargeDirectory) {
  for (int index = 0; index < 101'000; ++index) {
    files_[fmt::format("app/{:03}/{}", index / 1000, index)] = kSymlinkPrefix + "target";
  }
  files_["app/000/file"] = "first";
  files_["app/100/file"] = "second";
  Start();
  ExpectContent("app/000/file");
  ExpectContent("app/100/file");
  ASSERT_OK_AND_ASSIGN(const EntryPtr directory, LookUp("app/050"));
  const ObjectRef catalog = directory->listing->shards().at(0).catalog;
  EXPECT_TRUE(WaitUntil([&] { return WasHinted(catalog); }));
  EXPECT_EQ(proxy_.CountRequests(catalog.hash), 0);
}

TEST_F(SpeculationTest, FollowsLibraryDependenciesThroughSymlinksAndCycles) {
  files_ = {{"app/config", "settings"},
            {"app/plugins/main.so", MakeLibrary({"libc.so.6", "liba.so"}, "$ORIGIN/../lib")},
            {"app/lib/liba.so", kSymlinkPrefix + "liba.so.1"},
            {"app/lib/liba.so.1", MakeLibrary({"libb.so", "loop.so"}, "/mnt/sw/base/lib")},
            {"app/lib/loop.so", kSymlinkPrefix + "loop.so"},
            {"base/lib/libb.so", MakeLibrary({"liba.so"}, "")},
            {"base/lib/unused.so", MakeLibrary({}, "")}};
  Start();
  ExpectContent("app/config");
  ASSERT_OK(ReadFile("app/plugins/main.so", 0, 100));
  const std::vector<BlockRef> blocks = GetBlocks("base/lib/libb.so");
  EXPECT_TRUE(WaitUntil([&] { return WasRequested(blocks[0]) && WasHinted(blocks[10].pack); }));
  EXPECT_FALSE(WasRequested(GetBlocks("base/lib/unused.so").front()));
}

TEST_F(SpeculationTest, FollowsTheDependenciesOfALoneFileOnlyIfItIsExecuted) {
  files_ = {{"app/bin/main.so", MakeLibrary({"liba.so"}, "$ORIGIN/../lib")},
            {"app/lib/liba.so", MakeLibrary({}, "")}};
  Start();
  ASSERT_OK(ReadFile("app/bin/main.so", 0, 100));
  GetSettledFetchedBytes();
  const BlockRef header = GetBlocks("app/lib/liba.so").front();
  EXPECT_FALSE(WasRequested(header));

  ASSERT_OK(ReadFile("app/bin/main.so", 100'000, 100, /*is_executed=*/true));
  EXPECT_TRUE(WaitUntil([&] { return WasRequested(header); }));
}

TEST_F(SpeculationTest, PrefetchesTheModulesOfAnEnteredPackageAndTheirLibraries) {
  files_ = {{"app/first.so", MakeLibrary({}, "")},
            {"app/lib/liba.so.1", MakeLibrary({}, "")},
            {"app/other/core/module.so", MakeLibrary({}, "")},
            {"app/package/core/module.so", MakeLibrary({"liba.so.1"}, "$ORIGIN/../../lib")},
            {"app/package/scripts/main.script", "load"},
            {"app/package/sysroot/libc.so", MakeLibrary({}, "")},
            {"app/package/sysroot/libc.so.6", "versioned"}};
  AddFiles("app/package/share", 200, 16'000);  // Too much for DirectoryPredictor.
  Start();
  ExpectContent("app/first.so");
  ExpectContent("app/package/scripts/main.script");
  EXPECT_TRUE(WaitUntil([&] {
    return WasHinted(GetBlocks("app/package/core/module.so")[10].pack) &&
           WasHinted(GetBlocks("app/lib/liba.so.1")[10].pack);
  }));
  EXPECT_FALSE(WasHinted(GetBlocks("app/other/core/module.so")[10].pack));
  EXPECT_FALSE(WasHinted(GetBlocks("app/package/sysroot/libc.so")[10].pack));
}

TEST_F(SpeculationTest, ReadsAheadWhileAJobReadsWholeDirectoriesInAnyOrder) {
  for (int index = 0; index < 20; ++index) AddFiles(fmt::format("app/{:02}", index), 30, 16'000);
  Start();
  std::mt19937 random(1);
  for (int index = 0; index < 20; ++index) {
    const std::string directory = fmt::format("app/{:02}", index * 7 % 20);
    const int first = static_cast<int>(random() % 30);
    for (int step = 0; step < 30; ++step) {
      const std::string path = fmt::format("{}/{:04}", directory, (first + step * 13) % 30);
      if (index > 0 && step > 0) {
        ASSERT_TRUE(WaitUntil([&] { return WasRequested(GetBlocks(path)[0]); })) << path;
      }
      ExpectContent(path);
    }
  }
}

TEST_F(SpeculationTest, BacksOffOnScatteredReads) {
  for (int index = 0; index < 100; ++index) AddFiles(fmt::format("app/{:02}", index), 25, 16'000);
  Start();
  for (int index = 0; index < 100; ++index) {
    ExpectContent(fmt::format("app/{:02}/{:04}", index * 37 % 100, index % 25));
  }
  // Of 40 MB, the job read 1.6 MB; the two LAN budgets start with 3.3 MiB together.
  EXPECT_LT(GetSettledFetchedBytes(), 6 * kMiB);
}

}  // namespace
}  // namespace zenith
