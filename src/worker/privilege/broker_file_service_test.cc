#include "worker/privilege/broker_file_service.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

#include <filesystem>
#include <fstream>

#include "base/testing/temporary_directory.h"

namespace zenith {
namespace {

using enum BrokerOperation;

class BrokerFileServiceTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(service_.HandleRequest({kCreateDirectories, cache_ + "/data-0"}).ok());
  }

  bool IsDenied(const BrokerRequest& request) const {
    return absl::IsPermissionDenied(service_.HandleRequest(request).status());
  }

  TemporaryDirectory directory_;
  const std::string cache_ = directory_.GetPath("cache");
  const BrokerFileService service_{cache_};
};

TEST_F(BrokerFileServiceTest, DeniesFilesOutsideTheSubdirectoriesOfTheCache) {
  std::ofstream(directory_.GetPath("secret")) << "secret";
  std::ofstream(cache_ + "/mount.toml") << "options";
  for (const std::string& name :
       std::vector<std::string>{"mount.toml", "../secret", "data-0/../mount.toml", "data-x/file",
                                std::string("data-0/..") + '\0' + "/mount.toml"}) {
    EXPECT_TRUE(IsDenied({kOpenFile, cache_ + "/" + name, O_RDONLY})) << name;
    EXPECT_TRUE(IsDenied({kRemoveFile, cache_ + "/" + name})) << name;
  }
  std::filesystem::create_symlink("../../secret", cache_ + "/data-0/link");
  EXPECT_TRUE(IsDenied({kOpenFile, cache_ + "/data-0/link", O_RDONLY}));
  EXPECT_TRUE(IsDenied({kOpenFile, cache_ + "/data-0/link", O_PATH}));
  EXPECT_TRUE(IsDenied({kOpenFile, "", O_RDONLY}));
}

TEST_F(BrokerFileServiceTest, CreatesNoExecutableOrWorldWritableFile) {
  const auto reply =
      service_.HandleRequest({kOpenFile, cache_ + "/data-0/file", O_RDWR | O_CREAT, 06777});
  struct stat attributes = {};
  ASSERT_EQ(fstat(reply.value().descriptor.get(), &attributes), 0);
  EXPECT_EQ(attributes.st_mode & 07133, 0);
}

TEST_F(BrokerFileServiceTest, ReadsOnlyPublicFilesOfProc) {
  const std::string process = "/proc/" + std::to_string(getpid());
  EXPECT_TRUE(service_.HandleRequest({kOpenFile, process + "/status", O_RDONLY}).ok());
  EXPECT_TRUE(service_.HandleRequest({kListDirectory, process + "/task"}).ok());
  EXPECT_TRUE(IsDenied({kOpenFile, process + "/status", O_RDWR}));
  for (const char* name : {"/environ", "/mem", "/syscall", "/fd/0", "/cwd/status", "/task/../maps"})
    EXPECT_TRUE(IsDenied({kOpenFile, process + name, O_RDONLY})) << name;
}

}  // namespace
}  // namespace zenith
