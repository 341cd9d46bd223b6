#include <filesystem>
#include <fstream>
#include <random>

#include "base/file_system.h"
#include "base/thread_pool.h"
#include "worker/testing/client_fixture.h"

namespace zenith {
namespace {

using namespace std::chrono_literals;

// The parameter says whether a Zenith proxy serves ranges, or the replica whole packs.
class ClientReadTest : public ClientFixture, public ::testing::WithParamInterface<bool> {
 protected:
  ClientReadTest() {
    for (int index = 0; index < 3000; ++index) {
      files_[fmt::format("many/{}/{}", index % 3, index)] = fmt::format("content {}", index);
    }
    Publish(files_);
    if (GetParam()) UseProxy();
  }

  FakeServer& GetSource() { return GetParam() ? proxy_ : replica_; }

  std::set<Hash> GetRequestedPacks() {
    std::set<Hash> packs;
    for (const HttpRequest& request : GetSource().GetObjectRequests()) {
      const Hash hash = ParseObjectUrlPath(request.path)->hash;
      if (packs_.contains(hash)) packs.insert(hash);
    }
    return packs;
  }

  void CorruptCachedData() {
    for (const auto& item :
         std::filesystem::recursive_directory_iterator(options_.cache_directory + "/data-0")) {
      if (!item.is_regular_file()) continue;
      std::fstream file(item.path(), std::ios::in | std::ios::out | std::ios::binary);
      for (uint64_t offset = 500; offset < item.file_size(); offset += 5000) {
        file.seekp(static_cast<std::streamoff>(offset)).write("damage", 6);
      }
    }
  }

  TestFiles files_ = {{"empty", ""},
                      {"large", GenerateRandomBytes(2'000'000)},
                      {"sparse", "head" + std::string(100'000, '\0') + "tail"},
                      {"text", std::string(70'000, 'a') + std::string(70'000, 'b')}};
};

TEST_P(ClientReadTest, ConcurrentRandomReadsReturnTheSourceBytes) {
  ASSERT_OK(OpenClient());
  EXPECT_OK(RunInParallel(8, 8, [&](size_t seed) {
    std::mt19937 random(seed);
    for (int round = 0; round < 100; ++round) {
      for (const char* path : {"empty", "large", "sparse", "text", "many/1/1000"}) {
        const std::string& expected = files_.at(path);
        const uint64_t offset = random() % (expected.size() + 1);
        const uint64_t size = random() % 150'000;
        EXPECT_TRUE(ReadFile(path, offset, size).value_or("error") == expected.substr(offset, size))
            << path << " at " << offset;
      }
    }
    return OkStatus();
  }));
}

TEST_P(ClientReadTest, WalkingTheTreeFetchesNoPack) {
  SimulateColdProxy();
  ASSERT_OK(OpenClient());
  for (const auto& [path, content] : files_) {
    const std::string directory = path.substr(0, path.rfind('/') + 1);
    client_->GetAccessObserver()->ObserveAccess(
        MakeAccess(Access::Kind::kListing, directory).value());
    EXPECT_EQ(LookUp(path).value()->size, content.size());
  }
  client_.reset();
  EXPECT_THAT(GetRequestedPacks(), ::testing::IsEmpty());
  EXPECT_THAT(proxy_.GetHints(), ::testing::IsEmpty());
}

TEST_P(ClientReadTest, ReadingOneFileFetchesOnlyItsOwnPack) {
  SimulateColdProxy();
  ASSERT_OK(OpenClient());
  ASSERT_OK(LookUp("many/1/1000"));
  const size_t catalog_request_count = GetSource().GetObjectRequests().size();
  EXPECT_EQ(ReadFile("many/1/1000").value(), "content 1000");
  std::this_thread::sleep_for(300ms);  // Gives any speculation the time to show.
  EXPECT_EQ(GetSource().GetObjectRequests().size(), catalog_request_count + 1);
  EXPECT_THAT(GetRequestedPacks(), ::testing::ElementsAre(GetBlocks("many/1/1000")[0].pack.hash));
  EXPECT_THAT(proxy_.GetHints(), ::testing::IsEmpty());
}

TEST_P(ClientReadTest, NonBlockingReadSucceedsOnlyFromTheCache) {
  ASSERT_OK(OpenClient());
  const Access access{.entry = LookUp("large").value(), .offset = 5, .length = 100};
  std::string content(access.length, '?');
  const auto read = [&] { return client_->Read(access, content, *LoadContext::Create()); };
  EXPECT_TRUE(IsPending(read()));
  ASSERT_OK(ReadFile("large", 0, 10));
  ASSERT_OK(read());
  EXPECT_EQ(content, files_.at("large").substr(5, 100));
}

TEST_P(ClientReadTest, ServesCachedDataOfflineAfterARestart) {
  options_.enable_speculation = false;
  ASSERT_OK(OpenClient());
  ASSERT_OK(ReadFile("large"));
  ASSERT_OK(LookUp("text"));
  GetSource().Stop();
  options_.fetch.timeout = 1s;
  ASSERT_OK(OpenClient());
  EXPECT_TRUE(ReadFile("large").value() == files_.at("large"));
  EXPECT_THAT(ReadFile("text"), HasError(StatusCode::kUnavailable, GetSource().url()));
  EXPECT_FALSE(client_->GetStatus()["online"]);

  GetSource().Restart();
  EXPECT_EQ(ReadFile("text").value(), files_.at("text"));
}

TEST_P(ClientReadTest, RefetchesWhatIsCorruptOnDisk) {
  for (const bool is_corrupted_while_open : {false, true}) {
    ASSERT_OK(OpenClient());
    ASSERT_OK(ReadFile("large"));
    client_.reset();
    if (!is_corrupted_while_open) CorruptCachedData();
    ASSERT_OK(OpenClient());
    if (is_corrupted_while_open) CorruptCachedData();
    EXPECT_TRUE(ReadFile("large").value() == files_.at("large"));
  }
}

TEST_P(ClientReadTest, ReadsAFileThatIsLargerThanTheCache) {
  options_.cache_bytes = 100'000;
  ASSERT_OK(OpenClient());
  for (int round = 0; round < 2; ++round) {
    EXPECT_TRUE(ReadFile("large").value() == files_.at("large"));
  }
}

TEST_P(ClientReadTest, CorruptOrMissingObjectsAreErrorsButNeverAbsence) {
  ASSERT_OK(OpenClient());
  ASSERT_OK(LookUp("text"));
  GetSource().SetFault(FakeServer::MakeCorruptingFault());
  EXPECT_THAT(ReadFile("text"), HasError(StatusCode::kDataLoss, "verification"));
  GetSource().SetFault(FakeServer::MakeStatusFault(404));
  EXPECT_THAT(LookUp("many/2/2"), HasError(StatusCode::kUnavailable, "404"));
  EXPECT_GT(client_->GetStatus()["fetch"]["verification_failures"], 0);
  EXPECT_FALSE(client_->GetStatus()["recent_errors"].empty());
}

TEST_P(ClientReadTest, TwoClientsShareACacheDirectory) {
  ASSERT_OK(OpenClient());
  const std::unique_ptr<Client> first = std::move(client_);
  ASSERT_OK(OpenClient());
  EXPECT_EQ(ReadFile("text").value(), files_.at("text"));
}

INSTANTIATE_TEST_SUITE_P(Sources, ClientReadTest, ::testing::Bool(),
                         [](const auto& info) { return info.param ? "Ranges" : "WholePacks"; });

}  // namespace
}  // namespace zenith
