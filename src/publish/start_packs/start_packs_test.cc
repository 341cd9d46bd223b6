#include <filesystem>

#include "base/testing/status_matchers.h"
#include "catalog/tree_editor.h"
#include "format/trace.h"
#include "publish/publisher.h"
#include "publish/testing/start_pack_fixture.h"

namespace zenith {
namespace {

uint64_t GetReadBytes(const Profile& profile) {
  uint64_t byte_count = 0;
  for (const ProfileStep& step : profile) byte_count += step.length;
  return byte_count;
}

using StartPacksTest = StartPackFixture;

TEST_F(StartPacksTest, GivesEachProfileDensePacks) {
  const Profile first = MakeProfile("lib/a.so.1", 8);
  const Profile second = MakeProfile("lib/b.so", 4);
  WriteFile(".zenith-profiles/first", EncodeProfile(first));
  WriteFile(".zenith-profiles/invalid", "no profile");
  WriteFile(".zenith-profiles/second", EncodeProfile(second));
  Publish("v1");
  EXPECT_EQ(GetFetched("v1", first).pack_bytes, GetReadBytes(first));
  EXPECT_EQ(GetFetched("v1", second).pack_bytes, GetReadBytes(second));
}

TEST_F(StartPacksTest, StoresFilesInReadingOrder) {
  Profile profile;
  for (int index = 9; index >= 0; --index) {
    profile.push_back({fmt::format("small/{}", index), 20'000, 0, 20'000});
    WriteFile(profile.back().path, MakeRandomBytes(20'000));
  }
  WriteFile(".zenith-profiles/job", EncodeProfile(profile));
  Publish("v1");
  std::vector<uint32_t> pack_offsets;
  for (const ProfileStep& step : profile) {
    pack_offsets.push_back(GetFetched("v1", {step}).blocks.begin()->pack_offset);
  }
  EXPECT_TRUE(std::ranges::is_sorted(pack_offsets));
  EXPECT_LT(pack_offsets.front(), pack_offsets.back());
}

TEST_F(StartPacksTest, StoresWholeFilesOnce) {
  Profile profile;
  for (int index = 0; index < 100; ++index) {
    const std::string path = fmt::format("small/{}", index);
    WriteFile(path, MakeRandomBytes(5000));
    if (index % 4 == 0) profile.push_back({path, 5000, 0, 1});
  }
  WriteFile(".zenith-profiles/job", EncodeProfile(profile));
  Publish("v1");
  EXPECT_EQ(GetFetched("v1", profile).pack_bytes, 25 * 5000);
  EXPECT_LE(stats_->uploaded_pack_bytes, stats_->content_bytes);
}

TEST_F(StartPacksTest, SuccessorInheritsTracesAndKeepsStartBlocksOfUnchangedFiles) {
  Publish("v1");
  const Profile unchanged = MakeProfile("lib/b.so", 8);
  SetTraces("v1", {{MakeProfile("lib/a.so.1", 8)}, {unchanged}});
  Repack("v1");
  std::filesystem::remove(source_.GetPath("lib/a.so.1"));
  files_.erase("lib/a.so.1");
  WriteFile("lib/a.so.2", MakeRandomBytes(kLibraryBytes));
  Publish("v2");
  const Profile renamed = MakeProfile("lib/a.so.2", 8);
  EXPECT_EQ(GetFetched("v2", renamed).pack_bytes, GetReadBytes(renamed));
  EXPECT_EQ(GetFetched("v2", unchanged).blocks, GetFetched("v1", unchanged).blocks);
  EXPECT_EQ(stats_->start_block_bytes, GetReadBytes(renamed));
}

TEST_F(StartPacksTest, SuccessiveReleasesDoNotAccumulateSmallPacks) {
  Profile profile;
  for (int index = 0; index < 64; ++index) {
    const std::string path = fmt::format("modules/{}.py", index);
    WriteFile(path, MakeRandomBytes(kPageBytes * 4));
    profile.push_back({path, kPageBytes * 4, 0, kPageBytes * 4});
  }
  WriteFile(".zenith-profiles/job", EncodeProfile(profile));
  Publish("v");
  const size_t first_pack_count = GetFetched("v", profile).packs.size();
  uint64_t start_block_bytes = 0;
  for (int release = 0; release < 30; ++release) {
    WriteFile(profile[release * 2].path, MakeRandomBytes(kPageBytes * 4));
    Publish("v");
    EXPECT_LE(GetFetched("v", profile).packs.size(), 2 * first_pack_count + 3);
    start_block_bytes += stats_->start_block_bytes;
  }
  EXPECT_LE(start_block_bytes, 3 * GetReadBytes(profile));
}

TEST_F(StartPacksTest, DoesNotCopyPagesOfFileWhoseSizeHasChanged) {
  WriteFile(".zenith-profiles/job", EncodeProfile(MakeProfile("lib/b.so", 32)));
  WriteFile("lib/b.so", MakeRandomBytes(kLibraryBytes + 100'000));
  Publish("v1");
  EXPECT_GT(stats_->start_block_bytes, 0);
  EXPECT_LE(stats_->uploaded_pack_bytes, stats_->content_bytes);
}

TEST_F(StartPacksTest, RepeatedPublishAndRepackChangeNothing) {
  Publish("v1");
  SetTraces("v1", {{MakeProfile("lib/b.so", 8)}, {MakeProfile("lib/b.so", 6)}});
  EXPECT_FALSE(Publish("v1"));
  EXPECT_TRUE(Repack("v1"));
  EXPECT_FALSE(Repack("v1"));
  EXPECT_FALSE(Publish("v1"));
  origin_.SetTraceIndex("");
  EXPECT_FALSE(Repack("v1"));
}

TEST_F(StartPacksTest, RepackStoresOnlyPagesThatTraceGained) {
  Publish("v1");
  Profile profile = MakeProfile("lib/b.so", 8);
  SetTraces("v1", {{profile}});
  Repack("v1");
  profile.back().offset += 3 * kPageBytes;
  SetTraces("v1", {{profile}});
  Repack("v1");
  EXPECT_EQ(stats_->uploaded_pack_bytes, kPageBytes);
}

TEST_F(StartPacksTest, RepackReleasesStartPacksOfExpiredTraces) {
  Publish("v1");
  const Entry original = *FindFile("v1", "lib/b.so");
  SetTraces("v1", {{MakeProfile("lib/b.so", 8)}});
  Repack("v1");
  EXPECT_NE(*FindFile("v1", "lib/b.so"), original);
  SetTraces("v1", {{MakeProfile("lib/a.so.1", 8)}});
  Repack("v1");
  EXPECT_EQ(*FindFile("v1", "lib/b.so"), original);
}

TEST_F(StartPacksTest, RepackKeepsConcurrentChangeOfMtime) {
  Publish("v1");
  const EntryPtr base = origin_.FindEntry("v1");
  SetTraces("v1", {{MakeProfile("lib/b.so", 8)}});
  Entry touched = *FindFile("v1", "lib/b.so");
  ++touched.mtime.seconds;
  ASSERT_TRUE(Repack("v1"));
  TreeEditor editor(reader_, origin_.objects().GetWriter(), {});
  const TreePath path = {"lib", "b.so"};
  const Entry head = editor.Put(*base, path, touched).value();
  const Entry merged = editor.Merge(head, {}, base.get(), *origin_.FindEntry("v1")).value();
  EXPECT_EQ(*reader_.LookUpPath(std::make_shared<Entry>(merged), path).value(), touched);
}

TEST_F(StartPacksTest, IgnoresTraceThatReadsMostOfRelease) {
  Publish("v1");
  const Profile sparse = MakeProfile("lib/b.so", 8);
  const Profile complete = {{"lib/a.so.1", kLibraryBytes, 0, kLibraryBytes},
                            {"lib/b.so", kLibraryBytes, 0, kLibraryBytes}};
  SetTraces("v1", {{complete}});
  EXPECT_FALSE(Repack("v1"));
  SetTraces("v1", {{complete}, {sparse}});
  Repack("v1");
  EXPECT_EQ(stats_->uploaded_pack_bytes, GetReadBytes(sparse));
}

TEST_F(StartPacksTest, BoundsCopiesThatFalseTracesCause) {
  for (int index = 0; index < 8; ++index) {
    WriteFile(fmt::format(".zenith-profiles/{}", index),
              EncodeProfile(MakeProfile(index < 4 ? "lib/a.so.1" : "lib/b.so", 5, index % 4)));
  }
  Publish("v1");
  EXPECT_GT(stats_->start_block_bytes, 0);
  EXPECT_LE(stats_->uploaded_pack_bytes, stats_->content_bytes * 5 / 4);
}

TEST_F(StartPacksTest, PublishesWithoutTracesThatCannotBeLoaded) {
  Publish("v1");
  origin_.SetTraceIndex(EncodeTraceIndex({{"v1", MakeObjectRef("absent")}}));
  WriteFile("lib/b.so", MakeRandomBytes(kLibraryBytes));
  EXPECT_TRUE(Publish("v1"));
  origin_.SetTraceIndex("no index");
  EXPECT_TRUE(Publish("v2"));
  EXPECT_EQ(stats_->traced_bytes, 0);
}

TEST_F(StartPacksTest, RandomTracesNeverChangeContent) {
  WriteFile("copy", files_.at("lib/b.so"));
  WriteFile("lib.txt", MakeRandomBytes(70'001));
  WriteFile("segments", MakeRandomBytes(300'000) + std::string(8 * kMiB - 400'000, '\0') +
                            MakeRandomBytes(300'001));
  Publish("v1");
  for (int round = 0; round < 6; ++round) {
    std::vector<Trace> traces(1 + generator_() % kMaxTracesPerSet);
    for (Trace& trace : traces) {
      for (const auto& [path, content] : files_) {
        const uint64_t size = content.size() + (round == 4 ? 12'345 : 0);
        const uint64_t offset = size - 1 - generator_() % std::min(size, kLibraryBytes);
        const uint64_t length = std::min<uint64_t>(1 + generator_() % 50'000, size - offset);
        trace.steps.push_back({path, size, offset, length});
      }
      trace.steps.push_back({"lib", 1, 0, 1});
      trace.steps.push_back({"lib/b.so/absent", 1, 0, 1});
    }
    SetTraces("v1", traces);
    if (round % 2 == 0) WriteFile("lib/a.so.1", MakeRandomBytes(kLibraryBytes));
    EXPECT_TRUE(round % 2 == 0 ? Publish("v1") : Repack("v1"));
    EXPECT_GT(stats_->start_block_bytes, 0);
    if (round % 2 == 0) continue;
    EXPECT_FALSE(Repack("v1"));
  }
}

}  // namespace
}  // namespace zenith
