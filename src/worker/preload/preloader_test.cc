#include <fcntl.h>
#include <sys/mman.h>
#include <sys/sendfile.h>

#include <filesystem>
#include <future>
#include <random>

#include "base/metrics.h"
#include "base/process.h"
#include "base/signing.h"
#include "worker/fuse/mount_point.h"
#include "worker/fuse/thread_inspection.h"
#include "worker/prefetch/prefetch_executor.h"
#include "worker/testing/mount_fixture.h"

namespace zenith {
namespace {

using Kind = PrefetchStep::Kind;
using testing::ElementsAre;

const uint64_t kPageBytes = getpagesize();

// Has compressible, incompressible and zero parts.
std::string GenerateContent(uint64_t size, std::mt19937& random) {
  std::string content = "content";
  while (content.size() < size) {
    const size_t part_size = 1 + random() % 60'000;
    const uint64_t kind = random() % 3;
    std::string part = kind == 0 ? std::string(part_size, '\0') : GenerateRandomBytes(part_size);
    for (char& byte : part) byte = static_cast<char>(kind == 1 ? byte & 3 : byte);
    content += part;
  }
  return content.substr(0, size);
}

class MappedFile {
 public:
  MappedFile(const FileDescriptor& file, uint64_t size, int flags = 0)
      : size_((size + kPageBytes - 1) / kPageBytes * kPageBytes),
        address_(mmap(nullptr, size_, PROT_READ, MAP_PRIVATE | flags, file.get(), 0)) {}
  MappedFile(const MappedFile&) = delete;
  ~MappedFile() { munmap(address_, size_); }

  // Includes the rest of the last page.
  std::string_view GetBytes() const { return {static_cast<const char*>(address_), size_}; }
  std::vector<size_t> ListCachedPages() const {
    std::vector<unsigned char> flags(size_ / kPageBytes);
    EXPECT_EQ(mincore(address_, size_, flags.data()), 0);
    std::vector<size_t> pages;
    for (size_t index = 0; index < flags.size(); ++index) {
      if ((flags[index] & 1) != 0) pages.push_back(index);
    }
    return pages;
  }

 private:
  const size_t size_;
  void* const address_;
};

// A mount of a FakeClient, and an executor whose blocks are all in its disk cache.
class PreloaderTest : public testing::Test {
 protected:
  void SetUp() override {
    if (geteuid() != 0 || access("/dev/fuse", R_OK | W_OK) != 0)
      GTEST_SKIP() << "needs root and /dev/fuse";
  }

  void TearDown() override {
    if (!server_) return;
    executor_->Stop();
    fetcher_->Stop();
    blocks_->Stop();
    pool_.WaitUntilIdle();  // Its tasks use `catalogs_`, which is destroyed first.
    EXPECT_OK(UnmountFileSystem(mount_point_.path(), state_file_.state().device_number));
    server_.reset();
  }

  void Mount(const FakeTree& files, bool stores_partial_pages = true) {
    files_ = files;
    tree_.revision = client_.Publish(files);
    device_ = MountFileSystem(mount_point_.path(), {}).value();
    state_file_.state().device_number = GetDeviceNumber(mount_point_.path()).value();
    MountServerOptions options{.mount_point = mount_point_.path(), .switch_automatically = false};
    options.preload.process = PreloadProcess::Start(device_.get()).value();
    options.preload.stores_partial_pages &= stores_partial_pages;
    server_.emplace(&client_, tree_.revision, device_.get(), &state_file_.state(), options);
    fetcher_ = Fetcher::Create({.replica_urls = {"http://127.0.0.1:1"}}).value();
    fetcher_->Stop();
    writer_.emplace(*disk_, *catalog_cache_, errors_);
    blocks_.emplace(*fetcher_, *disk_, *writer_, errors_, std::chrono::minutes(10));
    catalogs_.emplace(*blocks_, catalog_cache_, pool_);
    executor_.emplace(*fetcher_, *blocks_, block_cache_, *catalogs_);
    executor_->SetPreloadTarget(client_.GetPreloadTarget());
  }

  // The file gets extents of `extent_bytes` or of random sizes, at random offsets in their blocks.
  PrefetchStep MakeRange(const std::string& path, uint64_t offset = 0, uint64_t length = UINT64_MAX,
                         uint64_t extent_bytes = 0) {
    Entry file = *FindEntry(path);
    file.extents.clear();
    for (std::string_view rest = files_.at(path); !rest.empty();) {
      const std::string_view part =
          rest.substr(0, extent_bytes > 0 ? extent_bytes
                                          : 1 + random_() % (random_() % 4 == 0 ? 1000 : 50'000));
      rest.remove_prefix(part.size());
      Extent& extent = file.extents.emplace_back(Extent{.length = part.size()});
      if (part.find_first_not_of('\0') == std::string_view::npos) continue;
      extent.block_offset = random_() % 10;
      const std::string content =
          GenerateRandomBytes(extent.block_offset).append(part).append("end");
      const std::string stored = EncodeBlock(content, 1);
      extent.block = MakeWholeObjectBlock(MakeObjectRef(stored));
      extent.block->content_size = content.size();
      EXPECT_OK(disk_->Put(extent.block->hash, stored));
    }
    return {Kind::kRange, GetDirectory(path), std::make_shared<const Entry>(std::move(file)),
            offset, length};
  }

  PrefetchStep MakeLookup(const std::string& path) {
    return {.directory = GetDirectory(path), .absent_name = path.substr(path.rfind('/') + 1)};
  }

  // Returns the directory that holds `path`.
  PrefetchDirectoryPtr GetDirectory(const std::string& path) {
    const std::string parent = std::filesystem::path(path).parent_path();
    const auto directory =
        std::make_shared<const PrefetchDirectory>(PrefetchDirectory{parent, UINT32_MAX});
    return directories_.try_emplace(parent, directory).first->second;
  }

  Status RunBatch(std::vector<PrefetchStep> steps) {
    const auto result = std::make_shared<std::promise<Status>>();
    std::future<Status> future = result->get_future();
    EXPECT_TRUE(executor_->Submit(
        stream_, {.tree = tree_,
                  .steps = std::move(steps),
                  .on_done = [result](const Status& status) { result->set_value(status); }}));
    return future.get();
  }

  EntryPtr FindEntry(const std::string& path) const {
    return TreeView(client_.GetBlockingReader(), tree_.revision, false).FindEntry(path).value();
  }
  FileDescriptor OpenPath(const std::string& path, int flags = 0) const {
    return FileDescriptor(open(mount_point_.GetPath(path).c_str(), O_RDONLY | O_CLOEXEC | flags));
  }
  std::string ReadPath(const std::string& path) const {
    return ReadRelativePath({}, mount_point_.GetPath(path));
  }
  std::vector<size_t> ListCachedPages(const std::string& path) const {
    return MappedFile(OpenPath(path), files_.at(path).size()).ListCachedPages();
  }

  PrefetchStreamPtr stream_ = MakeStream({PrefetchTarget::kPageCache});
  std::mt19937 random_{1};
  FakeTree files_;
  std::map<std::string, PrefetchDirectoryPtr> directories_;
  MountedTree tree_;
  TemporaryDirectory mount_point_;
  TemporaryDirectory cache_directory_;
  FakeClient client_;
  SharedStateFile state_file_ = SharedStateFile::Create().value();
  FileDescriptor device_;
  std::optional<MountServer> server_;

  ErrorLog errors_;
  ThreadPool pool_{"test", 1};
  const std::shared_ptr<CatalogCache> catalog_cache_ = std::make_shared<CatalogCache>(kMiB);
  const std::unique_ptr<DiskCache> disk_ =
      DiskCache::Open({.directory = cache_directory_.path()}).value();
  BlockCache block_cache_{[] { return 256 * kPageBytes; }};
  std::unique_ptr<Fetcher> fetcher_;
  std::optional<CacheWriter> writer_;
  std::optional<BlockStore> blocks_;
  std::optional<CatalogStore> catalogs_;
  std::optional<PrefetchExecutor> executor_;
};

// The parameter is PreloadOptions::stores_partial_pages.
class PreloadedContentTest : public PreloaderTest, public testing::WithParamInterface<bool> {};

TEST_P(PreloadedContentTest, EqualsTheSourceAndEndsInZeros) {
  FakeTree files = {{"large", GenerateContent(10 * kMiB + 5, random_)},
                    {"aligned", GenerateContent(8 * kPageBytes, random_)}};
  for (int index = 0; index < 600; ++index) {
    files[fmt::format("{}/{}", index % 7, index)] = GenerateContent(1 + index * index / 4, random_);
  }
  Mount(files, GetParam());
  std::vector<PrefetchStep> steps;
  for (const auto& [path, content] : files) steps.push_back(MakeRange(path));
  std::ranges::shuffle(steps, random_);
  const Counter& preloaded_bytes =
      GetCounter("zenith_mount_preloaded_bytes_total",
                 "File content passed to the kernel before a job read it.");
  double expected_bytes = preloaded_bytes.Value();
  ASSERT_OK(RunBatch(steps));
  for (auto [path, content] : files) {
    expected_bytes += static_cast<double>(content.size());
    EXPECT_TRUE(ReadPath(path) == content) << path;
    const MappedFile mapping(OpenPath(path), content.size());
    content.resize(mapping.GetBytes().size());
    EXPECT_TRUE(mapping.GetBytes() == content) << path;
  }
  EXPECT_TRUE(WaitUntil([&] { return preloaded_bytes.Value() >= expected_bytes; }));
}

INSTANTIATE_TEST_SUITE_P(Kernels, PreloadedContentTest, testing::Bool());

TEST_F(PreloaderTest, AProbeFindsMappedPagesAndLoadsNone) {
  using enum PageState;
  if (madvise(nullptr, 0, MADV_POPULATE_READ) != 0) GTEST_SKIP() << "needs Linux 5.14";
  Mount({{"file", GenerateRandomBytes(128 * kPageBytes)}});
  ASSERT_OK(RunBatch({MakeRange("file", 0, 96 * kPageBytes, 32 * kPageBytes)}));
  const MappedFile mapping(OpenPath("file"), 128 * kPageBytes);
  EXPECT_EQ(mapping.GetBytes().substr(48 * kPageBytes, 1),
            files_.at("file").substr(48 * kPageBytes, 1));
  const auto file =
      std::make_shared<const MappingProbe::File>(MappingProbe::File{GetDirectory("file"), "file"});
  const auto absent_file = std::make_shared<const MappingProbe::File>(
      MappingProbe::File{file->directory, "absent", /*key=*/1});
  const auto probe_pages = [&](const MountedTree& tree) {
    const auto result = std::make_shared<std::promise<std::vector<PageState>>>();
    client_.GetPreloadTarget()->ProbeMappings(
        {tree, {{file, 0, 2}, {file, 100, 1}, {file, 48, 1}, {absent_file, 0, 1}}},
        [result](std::vector<PageState> states) { result->set_value(std::move(states)); });
    return result->get_future().get();
  };
  // The second probe must not find the mappings of the first.
  for (int round = 0; round < 2; ++round)
    EXPECT_THAT(probe_pages(tree_), ElementsAre(kUnmapped, kUnmapped, kUnknown, kMapped, kUnknown));
  EXPECT_EQ(ListCachedPages("file").size(), 96);
  EXPECT_TRUE(ReadPath("file") == files_.at("file"));
  // The live tree is no longer, or not yet, that of this revision.
  EXPECT_THAT(probe_pages({client_.Publish({{"file", "other"}}), /*is_live=*/true}), ElementsAre());
}

TEST_F(PreloaderTest, StoresThePlannedPagesAndTheRestOfTheirBlocks) {
  Mount({{"file", GenerateRandomBytes(100 * kPageBytes)}});
  const uint64_t extent_bytes = 4 * kPageBytes + kPageBytes / 2;
  ASSERT_OK(RunBatch({MakeRange("file", 11 * kPageBytes - 1, 2, extent_bytes),
                      MakeRange("file", 99 * kPageBytes, 1, extent_bytes),
                      MakeRange("file", UINT64_MAX)}));
  EXPECT_THAT(ListCachedPages("file"), ElementsAre(9, 10, 11, 12, 99));
}

TEST_F(PreloaderTest, LeavesOneExtentOfASliceForTheJobToConfirm) {
  Mount({{"file", GenerateRandomBytes(100 * kPageBytes)}});
  stream_ = MakeStream({.target = PrefetchTarget::kPageCache, .limits = {.initial_bytes = kGiB}});
  const PrefetchStep step = MakeRange("file", 0, UINT64_MAX, 4 * kPageBytes);
  ASSERT_OK(RunBatch({step}));
  const std::vector<size_t> pages = ListCachedPages("file");
  ASSERT_EQ(pages.size(), 96);
  ASSERT_OK(RunBatch({step}));  // Another job does not hide the checkpoint.
  EXPECT_EQ(ListCachedPages("file"), pages);

  size_t missing_page = 0;
  while (std::ranges::count(pages, missing_page) > 0) ++missing_page;
  executor_->ConfirmRead(*step.entry, pages.front() * kPageBytes, kPageBytes);
  EXPECT_LT(stream_->GetAvailableBytes(), kGiB - 100 * kPageBytes / 3);  // Content costs a third.
  executor_->ConfirmRead(*step.entry, missing_page * kPageBytes, kPageBytes);
  EXPECT_GT(stream_->GetAvailableBytes(), kGiB - kPageBytes);
}

TEST_F(PreloaderTest, EachPageOfTheCheckpointOfAMappedFileReachesTheBlockCache) {
  const uint64_t extent_bytes = 10 * kPageBytes + 100;
  const std::string content = GenerateRandomBytes(2 * extent_bytes);
  Mount({{"file", content}});
  stream_ = MakeStream({.target = PrefetchTarget::kPageCache, .limits = {.initial_bytes = kGiB}});
  const PrefetchStep step = MakeRange("file", 0, UINT64_MAX, extent_bytes);
  ASSERT_OK(RunBatch({step}));
  EXPECT_THAT(ListCachedPages("file"),
              testing::Each(testing::AnyOf(testing::Lt(6), testing::Gt(14))));
  for (uint64_t offset = 6 * kPageBytes, size = 0; offset < 15 * kPageBytes; offset += size) {
    size = std::min(kPageBytes - offset % kPageBytes, extent_bytes - offset % extent_bytes);
    const Extent& extent = step.entry->extents.at(offset / extent_bytes);
    std::string part(size, '\0');
    EXPECT_TRUE(block_cache_.TakePart(
        {extent.block.value_or(BlockRef()), extent.block_offset + offset % extent_bytes, size},
        part));
    EXPECT_EQ(part, content.substr(offset, size)) << offset;
  }
}

TEST_F(PreloaderTest, CheckpointPageReachesTheBlockCacheInsteadOfTheKernel) {
  const std::string content = EncodeHex(GenerateRandomBytes(2 * kPageBytes));
  Mount({{"file", content}});
  stream_ = MakeStream({.target = PrefetchTarget::kPageCache, .limits = {.initial_bytes = kGiB}});
  PrefetchStep step = MakeRange("file", 0, UINT64_MAX, content.size());
  step.is_file_read_whole = true;
  ASSERT_OK(RunBatch({step}));
  EXPECT_THAT(ListCachedPages("file"), ElementsAre(1, 2, 3));
  const Extent& extent = step.entry->extents.front();
  std::string page(kPageBytes, '\0');
  EXPECT_TRUE(block_cache_.TakePart(
      {extent.block.value_or(BlockRef()), extent.block_offset, kPageBytes}, page));
  EXPECT_EQ(page, content.substr(0, kPageBytes));
}

TEST_F(PreloaderTest, ProcessKeepsTheInputOfAnUnfinishedTask) {
  const FileDescriptor device(open("/dev/null", O_RDWR | O_CLOEXEC));
  std::unique_ptr<PreloadProcess> process = PreloadProcess::Start(device.get()).value();
  auto input = std::make_shared<int>();
  const std::weak_ptr<int> weak_input = input;
  ASSERT_TRUE(process->StartTask(PreloadTaskKind::kStore, 0, FileDescriptor(), std::move(input)));
  EXPECT_FALSE(weak_input.expired());
  process.reset();
  EXPECT_TRUE(weak_input.expired());
}

TEST(PreloadProcessTest, DisownsTheIdsOfItsThreadsOnceItIsKilled) {
  const FileDescriptor device(open("/dev/null", O_RDWR | O_CLOEXEC));
  std::array<int, 2> ends = {};
  ASSERT_EQ(pipe2(ends.data(), O_CLOEXEC), 0);
  const std::array pipe = {FileDescriptor(ends[0]), FileDescriptor(ends[1])};
  uint32_t pid = 0;
  const auto report_pid = [&] {
    pid = getpid();
    return write(pipe[1].get(), &pid, sizeof(pid)) > 0 ? OkStatus() : ErrnoError(errno, "write");
  };
  const auto process = PreloadProcess::Start(device.get(), report_pid).value();
  ASSERT_EQ(read(pipe[0].get(), &pid, sizeof(pid)), sizeof(pid));
  uint32_t thread_id = 0;
  ASSERT_TRUE(WaitUntil([&] {
    for (const auto& task :
         std::filesystem::directory_iterator(fmt::format("/proc/{}/task", pid))) {
      thread_id = ParseUint64(task.path().filename().native()).value_or(0);
      if (thread_id != pid && process->HasThread(thread_id)) return true;
    }
    return false;
  }));
  kill(static_cast<pid_t>(pid), SIGKILL);
  ASSERT_TRUE(WaitUntil([&] { return HasExited(thread_id); }));
  EXPECT_FALSE(process->HasThread(thread_id));
}

TEST(PreloadProcessTest, EndsAProcessThatItsOwnerMayNotSignal) {
  if (geteuid() != 0) GTEST_SKIP() << "needs root";
  const FileDescriptor device(open("/dev/null", O_RDWR | O_CLOEXEC));
  EXPECT_OK(RunInChildProcess(device.get(), [&] {
    constexpr uid_t kUserId = 65534;
    auto process = PreloadProcess::Start(device.get());  // It stays root.
    if (!process.ok() || setresuid(kUserId, kUserId, kUserId) != 0) return EPERM;
    alarm(60);
    process->reset();
    return 0;
  }));
}

TEST_F(PreloaderTest, StoresAgainOnlyAfterAReadHasShownAnEviction) {
  Mount({{"file", GenerateContent(2 * kPageBytes, random_)},
         {"other", GenerateContent(kPageBytes, random_)}});
  const std::vector steps = {MakeRange("file"), MakeRange("other")};
  ASSERT_OK(RunBatch(steps));
  for (const char* path : {"file", "other"})
    posix_fadvise(OpenPath(path).get(), 0, 0, POSIX_FADV_DONTNEED);
  ASSERT_OK(RunBatch(steps));
  EXPECT_THAT(ListCachedPages("file"), ElementsAre());
  EXPECT_EQ(ReadPath("other"), files_.at("other"));
  ASSERT_OK(RunBatch(steps));
  EXPECT_THAT(ListCachedPages("file"), ElementsAre(0, 1));
}

TEST_F(PreloaderTest, ReplayedMetadataNeedsNoRequest) {
  Mount({{"a/b/file", ""}, {"listed/one", ""}, {"listed/two", ""}, {"link", "->a/b"}});
  for (const std::string prefix : {"", ".zenith/revisions/1/"}) {
    tree_.is_live = prefix.empty();
    ASSERT_OK(RunBatch({MakeLookup("a/b/file"),
                        MakeLookup("a/absent"),
                        MakeLookup("../../outside"),
                        MakeLookup(std::string("a/nul\0byte", 10)),
                        {Kind::kLookup, GetDirectory("link"), FindEntry("link")},
                        {Kind::kListing, GetDirectory("listed/one")}}));
    const auto count_requests = [] {
      return GetRequestCount("lookup") + GetRequestCount("readlink") + GetRequestCount("readdir") +
             GetRequestCount("readdirplus");
    };
    const uint64_t request_count = count_requests();
    EXPECT_EQ(ReadPath(prefix + "link/file"), "");
    EXPECT_EQ(ReadPath(prefix + "a/absent"), "ENOENT");
    EXPECT_EQ(std::ranges::distance(
                  std::filesystem::directory_iterator(mount_point_.GetPath(prefix + "listed"))),
              2);
    EXPECT_EQ(count_requests(), request_count);
  }
}

TEST_F(PreloaderTest, EachAbsentNameCostsOneRequestOnAtMostTwoReaders) {
  constexpr int kNameCount = 10'000;
  Mount({{"file", ""}});
  std::vector<PrefetchStep> steps(kNameCount);
  for (int index = 0; index < kNameCount; ++index) steps[index] = MakeLookup(std::to_string(index));
  const uint64_t lookup_count = GetRequestCount("lookup");
  ASSERT_OK(RunBatch(steps));
  EXPECT_EQ(GetRequestCount("lookup") - lookup_count, kNameCount);
  int reader_count = 0;
  for (const auto& thread : std::filesystem::directory_iterator("/proc/self/task"))
    reader_count += ReadRelativePath({}, thread.path() / "comm") == "fuse-reader\n" ? 1 : 0;
  EXPECT_THAT(reader_count, testing::AnyOf(1, 2));
}

TEST_F(PreloaderTest, ListingCreatesEveryInodeWithOneRequestPerPage) {
  for (const int file_count : {10, 1000})
    files_.merge(MakeFiles(fmt::format("{}/", file_count), file_count));
  Mount(files_);
  // A page has room for 25 entries. One more request finds the end.
  for (const auto& [file_count, max_request_count] : {std::pair(10, 2), {1000, 42}}) {
    const std::string path = std::to_string(file_count);
    const auto directory = std::make_shared<const PrefetchDirectory>(
        PrefetchDirectory{path, static_cast<uint64_t>(file_count)});
    const auto count_listings = [] {
      return GetRequestCount("readdir") + GetRequestCount("readdirplus");
    };
    const uint64_t listing_count = count_listings();
    const uint64_t lookup_count = GetRequestCount("lookup");
    ASSERT_OK(RunBatch({{Kind::kListing, directory}}));
    for (const auto& file : std::filesystem::directory_iterator(mount_point_.GetPath(path)))
      EXPECT_TRUE(std::filesystem::exists(file.path()));
    EXPECT_LE(count_listings() - listing_count, max_request_count);
    EXPECT_EQ(GetRequestCount("lookup") - lookup_count, 1) << "only the directory needs one";
  }
}

TEST_F(PreloaderTest, PlanOfAnOlderRevisionStoresNothingInTheNewFile) {
  Mount({{"file", std::string(kPageBytes, 'o')}});
  const std::string new_content(kPageBytes, 'n');
  ASSERT_OK(server_->switcher().SwitchTo(client_.Publish({{"file", new_content}})));
  ASSERT_OK(RunBatch({MakeRange("file")}));
  EXPECT_EQ(ReadPath("file"), new_content);
}

TEST_F(PreloaderTest, DoesNotWaitForPagesOfAPendingRead) {
  Mount({{"file", GenerateContent(4 * kMiB, random_)}});
  const FileDescriptor file = OpenPath("file");
  std::atomic<bool> is_pending = false;
  std::promise<void> release;
  client_.SetFetchHook([&, released = release.get_future().share()](std::string_view) {
    is_pending = true;
    released.wait();
    return OkStatus();
  });
  auto content = std::async(std::launch::async, [&] { return ReadOpenFile(file); });
  EXPECT_TRUE(WaitUntil([&] { return is_pending.load(); }));
  EXPECT_OK(RunBatch({MakeRange("file")}));
  EXPECT_THAT(ListCachedPages("file"), testing::Contains(3 * kMiB / kPageBytes));
  release.set_value();
  EXPECT_TRUE(content.get() == files_.at("file"));
}

TEST_F(PreloaderTest, FailedFetchEndsTheBatchAndReleasesItsPages) {
  Mount({{"file", GenerateContent(kPageBytes, random_)}});
  PrefetchStep step = MakeRange("file");
  Entry file = *step.entry;
  file.extents.front().block->hash = file.extents.front().block->pack.hash = ComputeHash("absent");
  step.entry = std::make_shared<const Entry>(file);
  EXPECT_FALSE(RunBatch({step}).ok());
  EXPECT_THAT(ListCachedPages("file"), ElementsAre());
  ASSERT_OK(RunBatch({MakeRange("file")}));
  EXPECT_THAT(ListCachedPages("file"), ElementsAre(0));
}

class ExactPagesTest : public PreloaderTest, public AccessObserver {
 protected:
  void SetUp() override {
    PreloaderTest::SetUp();
    if (IsSkipped()) return;
    Mount({{"file", content_}});
    client_.SetAccessObserver(this);
    const auto is_read_ahead_refused = [&] {
      EXPECT_EQ(MappedFile(OpenUncachedFile(), content_.size()).GetBytes()[0], content_[0]);
      return observed_bytes_ == kPageBytes;
    };
    if (!PollUntil(is_read_ahead_refused, std::chrono::seconds(20))) {
      GTEST_SKIP() << "this kernel's read-ahead cannot be refused";
    }
  }

  FileDescriptor OpenUncachedFile(int flags = 0) {
    posix_fadvise(OpenPath("file").get(), 0, 0, POSIX_FADV_DONTNEED);
    observed_bytes_ = 0;
    return OpenPath("file", flags);
  }

  void ObserveAccess(const Access& access) override { observed_bytes_ += access.length; }
  bool NeedsExactPages(const Access& /*read*/) override { return true; }

  const std::string content_ = GenerateContent(64 * kPageBytes, random_);
  std::atomic<uint64_t> observed_bytes_ = 0;
};

TEST_F(ExactPagesTest, OnlyTouchedPagesAreObserved) {
  const MappedFile mapping(OpenUncachedFile(), content_.size());
  for (const size_t page : {40, 3, 41})
    EXPECT_EQ(mapping.GetBytes()[page * kPageBytes], content_[page * kPageBytes]);
  EXPECT_EQ(observed_bytes_, 3 * kPageBytes);
  EXPECT_THAT(mapping.ListCachedPages(), ElementsAre(3, 40, 41));
}

TEST_F(ExactPagesTest, NoKindOfReadSeesARefusal) {
  const auto size = static_cast<ssize_t>(content_.size());
  std::string buffer(size, '?');
  const auto check_read = [&](const FileDescriptor& file) {
    return pread(file.get(), buffer.data(), size, 0) == size && buffer == content_;
  };
  const std::vector<std::pair<int, std::function<bool(const FileDescriptor&)>>> checks = {
      {0, check_read},
      {O_DIRECT, check_read},
      {0, [&](const auto& file) { return MappedFile(file, size).GetBytes() == content_; }},
      {0,
       [&](const auto& file) {
         return MappedFile(file, size, MAP_POPULATE).GetBytes() == content_;
       }},
      {0, [&](const auto& file) {
         const FileDescriptor copy(memfd_create("copy", MFD_CLOEXEC));
         // A stop signal makes sendfile return early, without an error.
         for (off_t offset = 0; offset < size;) {
           if (sendfile(copy.get(), file.get(), &offset, size - offset) <= 0) return false;
         }
         return check_read(copy);
       }}};
  // A page fault may hold its process's address space locked, which the server needs too.
  EXPECT_OK(RunInParallel(20 * checks.size(), 8, [&](size_t index) {
    const auto& check = checks[index % checks.size()];
    const FileDescriptor file = OpenUncachedFile(check.first);
    return RunInChildProcess(file.get(), [&] { return check.second(file) ? 0 : EIO; });
  }));
}

TEST(PageTrackerTest, RemembersThePagesOfAJobWith200000Files) {
  constexpr uint64_t kFileCount = 200'000;
  PageTracker tracker;
  for (uint64_t inode_number = 0; inode_number < kFileCount; ++inode_number) {
    const PageTracker::Range range{inode_number, 0, kPageBytes};
    ASSERT_THAT(tracker.ClaimPages(range), ElementsAre(range));
    tracker.EndClaim(range, /*is_stored=*/true);
  }
  for (uint64_t inode_number = 0; inode_number < kFileCount; ++inode_number)
    ASSERT_TRUE(tracker.ClaimPages({inode_number, 0, kPageBytes}).empty()) << inode_number;
}

TEST(KernelSupportTest, PartialPagesNeedAKernelThatZeroesTheirRest) {
  for (const char* release :
       {"5.15.166", "6.1.120-1", "6.11.0-rc7", "6.12.48+deb13-amd64", "7.0"}) {
    EXPECT_TRUE(CanStorePartialPages(release)) << release;
  }
  for (const char* release :
       {"5.14.0-427.el9.x86_64", "5.15.165", "6.1.0-25-amd64", "6.8.0-200", ""}) {
    EXPECT_FALSE(CanStorePartialPages(release)) << release;
  }
}

}  // namespace
}  // namespace zenith
