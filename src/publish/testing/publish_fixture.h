#pragma once

#include <filesystem>
#include <fstream>
#include <map>
#include <random>

#include "base/testing/status_matchers.h"
#include "base/testing/temporary_directory.h"
#include "publish/publisher.h"
#include "publish/testing/fake_origin.h"

namespace zenith {

// A source directory with reproducible content, and an origin to publish it to.
class PublishFixture : public testing::Test {
 protected:
  PublishFixture() { options_.filter.makes_top_readable = true; }

  std::string MakeRandomBytes(size_t size) {
    std::string bytes(size, '\0');
    for (char& byte : bytes) byte = static_cast<char>(generator_());
    return bytes;
  }

  void WriteFile(const std::string& path, const std::string& content) {
    const std::filesystem::path full_path = source_.GetPath(path);
    std::filesystem::create_directories(full_path.parent_path());
    std::ofstream(full_path) << content;
    files_[path] = content;
  }

  std::mt19937 generator_{1};
  TemporaryDirectory source_;
  std::map<std::string, std::string> files_;
  FakeOrigin origin_;
  PublishOptions options_;
  std::unique_ptr<PublishStats> stats_;
};

}  // namespace zenith
