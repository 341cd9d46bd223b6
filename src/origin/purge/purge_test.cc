// Power losses at every step of a purge, and publishes that overlap one.
#include <atomic>
#include <filesystem>
#include <fstream>
#include <random>

#include "base/testing/golden.h"
#include "base/testing/wait_until.h"
#include "catalog/revision_index.h"
#include "catalog/testing/memory_object_store.h"
#include "format/catalog_codec.h"
#include "origin/purge/pack_rewriter.h"
#include "origin/purge/purge_messages.h"
#include "origin/purge/tree_rewriter.h"
#include "origin/testing/test_origin.h"
#include "publish/chunker.h"
#include "replica/check_target.h"

namespace zenith {
namespace {

using Files = std::map<std::string, std::string>;

class PurgeTest : public OriginTest {
 protected:
  // Returns a directory whose files `kept` and `secret` are two blocks of one pack. A high
  // `link_count` puts them in a nested catalog.
  static ObjectRef AddRelease(TestUpload& upload, const std::string& secret, int link_count = 0) {
    Entry kept_file = upload.AddFile("kept", {"kept", secret});
    Entry secret_file = kept_file;
    secret_file.name = "secret";
    secret_file.extents.erase(secret_file.extents.begin());
    kept_file.extents.pop_back();
    for (auto [file, content] :
         {std::pair(&kept_file, std::string("kept")), {&secret_file, secret}}) {
      file->size = content.size();
      file->content_hash = ComputeHash(content);
    }
    std::vector<Entry> children = {kept_file, secret_file};
    for (int index = 0; index < link_count; ++index) {
      children.push_back(MakeSymlinkEntry(fmt::format("symlink{:05}", index), "kept"));
    }
    return upload.AddDirectory(std::move(children));
  }

  Status PublishRelease(const std::string& secret) {
    TestUpload upload;
    const ObjectRef root = AddRelease(upload, secret);
    return Begin()->Commit({Operation::MakePut({"a"}, root)}, upload.objects()).status();
  }

  Status Purge(const std::string& secret) {
    ZENITH_ASSIGN_OR_RETURN(const auto client, TryBegin({.retry_timeout = Duration::zero()}));
    PurgeRequest request{{ComputeHash(secret)}};
    AddFingerprints(secret, request.fingerprints);
    return client->Purge(EncodePurgeRequest(request)).status();
  }

  // The sweeper fails, and retries, until CompleteDeletion.
  void PurgeWithoutDeletion() {
    ASSERT_OK(PublishRelease("secret"));
    const std::string pack_path = GetObjectFilePath(ComputeHash("keptsecret"));
    file_system_.SetFaultHook([pack_path](std::string_view operation, const std::string& path) {
      return operation == "remove" && path == pack_path ? ErrnoError(EIO, "injected") : OkStatus();
    });
    ASSERT_OK(Purge("secret"));
  }

  void CompleteDeletion() {
    file_system_.SetFaultHook(nullptr);
    ASSERT_TRUE(WaitUntil(
        [&] { return std::filesystem::exists(options_.directory + "/state/purge-inventory"); }));
  }

  bool IsStored(const std::string& secret) const {
    return std::filesystem::exists(GetObjectFilePath(ComputeHash("kept" + secret)));
  }
};

TEST_F(PurgeTest, APowerLossAtAnyStepLosesNothingElse) {
  const Files kept_files = {{"/a/kept", "kept"}};
  for (int64_t step = 0, completed_count = 0; completed_count < 2; ++step) {
    SCOPED_TRACE(step);
    ASSERT_LT(step, 1000);
    const std::string secret = fmt::format("secret {:09}", step);
    ASSERT_OK(PublishRelease(secret));
    std::atomic<int64_t> write_count = 0;
    file_system_.SetFaultHook([&](std::string_view operation, const std::string&) {
      const bool is_write = operation == "write" || operation == "sync" || operation == "rename" ||
                            operation == "remove";
      return (write_count += is_write ? 1 : 0) > step ? ErrnoError(EIO, "injected") : OkStatus();
    });
    const Status result = Purge(secret);
    ASSERT_TRUE(WaitUntil([&] { return write_count > step || !IsStored(secret); }));
    completed_count += IsStored(secret) ? 0 : 1;
    file_system_.FailAfter(0, ErrnoError(EIO, "injected"));
    server_.reset();
    file_system_.SimulatePowerLoss(step % 2 == 0 ? 0 : step);
    ASSERT_OK(RestartOrigin());
    if (ReadManifest().purge_revision != ReadManifest().revision) {
      ASSERT_FALSE(result.ok());
      ASSERT_EQ(ReadTree().value(), (Files{{"/a/kept", "kept"}, {"/a/secret", secret}}));
      ASSERT_OK(Purge(secret));
    }
    ASSERT_TRUE(WaitUntil([&] { return !IsStored(secret); }));
    ASSERT_EQ(ReadTree().value(), kept_files);
    const CheckTargetOptions check{
        .report_error = [](const Hash&, const Status& error, const Status&) { FAIL() << error; }};
    ASSERT_OK(CheckDirectory(options_.directory, check));
  }
}

TEST_F(PurgeTest, AnOverlappingPublishFailsOnlyIfItUsesAPurgedPack) {
  ASSERT_OK(PublishRelease("secret"));
  const auto unrelated_client = Begin({.paths = {{"b"}}});
  const auto stale_client = Begin({.paths = {{"c"}}});
  ASSERT_OK(Purge("secret"));
  // Although a session has leased the revision before the purge.
  ASSERT_TRUE(WaitUntil([&] { return !IsStored("secret"); }));
  TestUpload upload;
  const ObjectRef root = AddRelease(upload, "secret");
  EXPECT_THAT(stale_client->Commit({Operation::MakePut({"c"}, root)}, upload.objects()),
              HasError(StatusCode::kAborted, "purged"));
  EXPECT_OK(Publish(*unrelated_client, {"b"}, {{"file", "1"}}));
  EXPECT_EQ(ReadTree().value(), (Files{{"/a/kept", "kept"}, {"/b/file", "1"}}));
}

TEST_F(PurgeTest, OnlyAnOverlappingPublishCannotUploadTheContentInAnotherPack) {
  ASSERT_OK(PublishRelease("secret"));
  const auto stale_client = Begin({.paths = {{"b"}}});
  ASSERT_OK(Purge("secret"));
  ASSERT_OK(Purge("another"));
  TestUpload upload;
  upload.AddFile("copy", {"moved secret"});
  EXPECT_THAT(stale_client->Upload(upload.objects()), HasError(StatusCode::kAborted, "purge"));
  EXPECT_FALSE(std::filesystem::exists(GetObjectFilePath(ComputeHash("moved secret"))));
  EXPECT_OK(Begin({.paths = {{"b"}}})->Upload(upload.objects()));
}

TEST_F(PurgeTest, AnOverlappingPublishCannotReuseAnExpiredCatalogOfAPurgedPack) {
  const std::string first_root_path = GetObjectFilePath(ReadManifest().root.hash);
  TestUpload upload;
  const ObjectRef root = AddRelease(upload, "secret", /*link_count=*/5000);
  ASSERT_OK(Begin()->Commit({Operation::MakePut({"a"}, root)}, upload.objects()));
  const uint64_t revision = ReadManifest().revision;
  ASSERT_OK(Begin()->Commit({Operation::MakeRemove({"a"})}, {}));
  ASSERT_OK(Begin()->Commit({Operation::MakeExpireRevisions({revision})}, {}));
  const auto stale_client = Begin({.paths = {{"b"}}});
  ASSERT_OK(Purge("secret"));
  // The sweeper, which prunes the complete set too, now cannot mark.
  file_system_.SetFaultHook([first_root_path](std::string_view, const std::string& path) {
    return path == first_root_path ? ErrnoError(EMFILE, "injected") : OkStatus();
  });
  EXPECT_THAT(stale_client->Commit({Operation::MakePut({"b"}, root)}, upload.objects()),
              HasError(StatusCode::kAborted, "purged"));
}

TEST_F(PurgeTest, AnUploadSurvivesTheDeletionOfPacksThatTheInventoryOmits) {
  PurgeWithoutDeletion();
  EXPECT_OK(Publish(*Begin(), {"b"}, {{"file", "committed"}}));
  const auto client = Begin({.paths = {{"c"}}});
  TestUpload upload;
  const ObjectRef root = upload.AddFiles({{"file", "uploaded"}});
  EXPECT_OK(client->Upload(upload.objects()));
  CompleteDeletion();
  EXPECT_OK(client->Commit({Operation::MakePut({"c"}, root)}, {}));
  EXPECT_EQ(ReadTree().value(),
            (Files{{"/a/kept", "kept"}, {"/b/file", "committed"}, {"/c/file", "uploaded"}}));
}

TEST_F(PurgeTest, APowerLossDoesNotRestoreAPackThatTheInventoryOmits) {
  PurgeWithoutDeletion();
  TestUpload upload;
  AddRelease(upload, "unscanned");
  ASSERT_OK(Begin()->Upload(upload.objects()));
  ASSERT_OK(Publish(*Begin(), {"b"}, {{"file", "1"}}));  // Flushes the upload.
  ASSERT_OK(RestartOrigin());                            // Ends its lease.
  CompleteDeletion();
  ASSERT_OK(file_system_.SyncDirectory(options_.directory + "/state"));
  file_system_.FailAfter(0, ErrnoError(EIO, "injected"));
  server_.reset();
  file_system_.SimulatePowerLoss();
  EXPECT_FALSE(IsStored("unscanned"));
}

TEST(PurgeFormatTest, DecodesGoldenRequest) {
  PurgeRequest request{{ComputeHash("secret")}, {}, /*dry_run=*/true};
  AddFingerprints("secret", request.fingerprints);
  ASSERT_OK_AND_ASSIGN(
      const PurgeRequest decoded,
      DecodePurgeRequest(LoadGoldenFile("publish-purge-v1", EncodePurgeRequest(request))));
  EXPECT_TRUE(decoded.dry_run && decoded.content_hashes == request.content_hashes);
  EXPECT_TRUE(ContainsFingerprint("a secret", decoded.fingerprints));
  EXPECT_FALSE(ContainsFingerprint("public", decoded.fingerprints));
}

TEST(PurgeFormatTest, OpensGoldenManifestAndList) {
  MemoryObjectStore store;
  const ObjectWriter writer = store.GetWriter();
  const TreeReader reader(store.GetLoader());
  const BlockRef old_block{MakeObjectRef("keptsecret"), 0, 10, 10, ComputeHash("keptsecret")};
  const BlockRef new_block{MakeObjectRef("kept000000"), 0, 10, 10, ComputeHash("kept000000")};
  const HashPrefix prefix = GetHashPrefix(new_block.pack.hash);
  Manifest manifest{.repository_name = "test",
                    .revision = 2,
                    .root = MakeObjectRef("root"),
                    .key_list = MakeObjectRef("key list"),
                    .revision_index = *RevisionIndex::CreateEmpty(reader).Write(writer),
                    .purge_revision = 2};
  ASSERT_OK(EditPurgeList(reader, writer, {{old_block.pack.hash, {{old_block, {new_block, 0, 4}}}}},
                          {}, {&prefix, 1}, manifest));
  ASSERT_OK(WriteObject(writer,
                        LoadGoldenFile("purge_list.v1", *store.GetLoader()(manifest.purge_list))));
  const PrivateKey key = PrivateKey::FromSeed(std::string(kKeySize, 'n'));
  ASSERT_OK_AND_ASSIGN(
      manifest, DecodeManifest(LoadGoldenFile("purge_manifest.v1", EncodeManifest(manifest, key))));
  EXPECT_EQ(manifest.purge_revision, 2);
  EXPECT_TRUE(*ListPurgedPacks(reader, manifest) == std::vector{old_block.pack.hash});
  EXPECT_TRUE(*LoadInventory(reader, manifest) == Inventory{prefix});
  EXPECT_TRUE(*RelocateExtent(reader, manifest, {old_block, 1, 3}) == (Extent{new_block, 1, 3}));
  // The new block has other bytes at offset 4.
  EXPECT_TRUE(*RelocateExtent(reader, manifest, {old_block, 1, 4}) == (Extent{old_block, 1, 4}));
}

TEST(ContentScannerTest, FindsTheLastPartialPageAlone) {
  std::mt19937 random(1);
  std::string content(kFingerprintBytes + 100, '\0');
  for (char& byte : content) byte = static_cast<char>(random());
  Fingerprints fingerprints;
  AddFingerprints(content, fingerprints);
  EXPECT_TRUE(ContainsFingerprint(content.substr(kFingerprintBytes), fingerprints));
}

TEST_F(PurgeTest, AMalformedRequestIsRefused) {
  EXPECT_THAT(Begin()->Purge("\x01\x05"), HasError(StatusCode::kInvalidArgument, "malformed"));
}

TEST(PackRewriterTest, KeepsExactlyTheUsedBytes) {
  std::mt19937 random(1);
  const std::string pack(64, 'x');
  const BlockRef block{MakeObjectRef(pack), 0, 64, 64, ComputeHash(pack)};
  for (int round = 0; round < 1000; ++round) {
    BlockRanges used_ranges;
    BlockRanges purged_ranges;
    std::string expected(pack.size(), '\0');
    const auto draw_extent = [&] {
      return Extent{block, static_cast<uint32_t>(random() % 48), 1 + random() % 16};
    };
    for (int count = 0; count <= round % 8; ++count) {
      const Extent extent = draw_extent();
      AddRange(extent, used_ranges);
      expected.replace(extent.block_offset, extent.length, extent.length, 'x');
    }
    const Extent purged = draw_extent();
    AddRange(purged, purged_ranges);
    const std::string kept_part = expected.substr(purged.block_offset, purged.length);
    ASSERT_EQ(OverlapsRange(purged, used_ranges), kept_part.find('x') != std::string::npos);
    std::string new_pack;
    const auto keep_pack = [&](const ObjectRef&, std::string bytes) {
      new_pack = std::move(bytes);
      return OkStatus();
    };
    ASSERT_OK_AND_ASSIGN(const auto relocations,
                         RewritePack(pack, used_ranges, purged_ranges, {}, keep_pack));
    ASSERT_EQ(relocations.has_value(), kept_part.find('\0') != std::string::npos);
    for (const Relocation& relocation : relocations.value_or(std::vector<Relocation>())) {
      ASSERT_EQ(DecodeBlock(relocation.extent.block.value_or(block), new_pack).value(), expected);
    }
  }
}

TEST_F(PurgeTest, DeletesAPackThatWasUploadedAfterTheScan) {
  ASSERT_OK(PublishRelease("secret"));
  const std::string scanned_path = GetObjectFilePath(ComputeHash("keptsecret"));
  const std::string late_path = GetObjectFilePath(ComputeHash("late secret"));
  std::atomic<bool> is_uploaded = false;
  file_system_.SetFaultHook([&](std::string_view, const std::string& path) {
    if (path == scanned_path && !is_uploaded.exchange(true)) {
      std::filesystem::create_directories(GetParentPath(late_path));
      std::ofstream(late_path) << "late secret";
    }
    return OkStatus();
  });
  ASSERT_OK(Purge("secret"));
  file_system_.SetFaultHook(nullptr);
  ASSERT_TRUE(is_uploaded);
  EXPECT_TRUE(WaitUntil([&] { return !std::filesystem::exists(late_path); }));
}

TEST(TreeRewriterTest, RewritesATreeOfAnyDepth) {
  MemoryObjectStore objects;
  const ObjectWriter writer = objects.GetWriter();
  const TreeReader reader(objects.GetLoader());
  Entry entry = MakeSymlinkEntry("d", "target");
  ObjectRef catalog;
  for (int depth = 0; depth < 50'000; ++depth) {
    const ListingPtr listing = Listing::FromEntries({entry});
    ASSERT_OK_AND_ASSIGN(catalog, WriteObject(writer, EncodeCatalog(*listing)));
    entry = MakeDirectoryEntry("d");
    entry.listing = Listing::FromShards({MakeShard(catalog, *listing)});
  }
  const std::set<Hash> content_hashes = {ComputeHash("secret")};
  const SharedBytesByContent shared_bytes;
  TreeRewriter rewriter(reader, writer, content_hashes, shared_bytes);
  ASSERT_OK_AND_ASSIGN(const auto result, rewriter.RewriteCatalog(catalog));
  EXPECT_EQ(result.shard.value().catalog, catalog);
}

TEST(ContentScannerTest, FindsTheFirstAndLastPageOfEachChunkOfEachSize) {
  std::mt19937 random(1);
  std::string content(4 * kMiB, '\0');
  for (char& byte : content) byte = static_cast<char>(random());
  content.replace(100'000, 200'000, 200'000, '\0');
  content.replace(300'100, 8000, 8000, '\0');
  Fingerprints fingerprints;
  AddFingerprints(content, fingerprints);
  for (size_t chunk_bytes = 4 * kKiB; chunk_bytes <= kMaxBlockContentBytes / 2; chunk_bytes *= 2) {
    std::set<size_t> offsets = {0};
    for (const Chunk& chunk : SplitIntoChunks(content, chunk_bytes))
      offsets.insert(*offsets.rbegin() + chunk.size);
    for (size_t offset = 0; offset < content.size(); offset += kFingerprintBytes)
      offsets.insert(offset);
    for (auto next = offsets.begin(); *next < content.size(); ++next) {
      const std::string fragment = content.substr(*next, *std::next(next) - *next);
      if (fragment.size() < 16 || std::set(fragment.begin(), fragment.end()).size() < 8) continue;
      EXPECT_TRUE(ContainsFingerprint(fragment, fingerprints)) << chunk_bytes << " " << *next;
    }
  }
}

TEST(ContentScannerTest, FindsAWindowAtEachOffset) {
  const std::string content = GenerateRandomBytes(kScanWindowBytes);
  Fingerprints fingerprints;
  AddFingerprints(content, fingerprints);
  for (size_t offset = 0; offset < 40'000; offset += offset % 4096 < 2 ? 1 : 4093) {
    EXPECT_TRUE(ContainsWindow(std::string(offset, 'x') + content, fingerprints)) << offset;
    EXPECT_FALSE(ContainsWindow(std::string(offset, 'x') + content.substr(1), fingerprints) &&
                 content.front() != 'x');
  }
}

TEST(ContentScannerTest, FindsEveryChunkOfAFile) {
  std::string content = GenerateRandomBytes(20'000) + std::string(kMinZeroRunBytes, '\0') +
                        GenerateRandomBytes(20'000);
  Fingerprints fingerprints;
  AddFingerprints(content, fingerprints);
  for (const size_t run_end : {size_t{20'000}, content.size()}) {
    EXPECT_TRUE(ContainsFingerprint(content.substr(run_end - 40, 40), fingerprints));
    for (size_t offset = run_end - 20'000; offset + 2048 <= run_end; offset += 333) {
      EXPECT_TRUE(ContainsFingerprint(content.substr(offset, 2048), fingerprints)) << offset;
    }
  }
  EXPECT_FALSE(ContainsFingerprint(std::string(10'000, '\0'), fingerprints));
}

}  // namespace
}  // namespace zenith
