#include "base/testing/golden.h"

#include <cstdlib>

#include "base/file_system.h"
#include "base/testing/status_matchers.h"
#include "base/text.h"

namespace zenith {

std::string LoadGoldenFile(const std::string& name, std::string_view current_encoding) {
  FileSystem& file_system = GetRealFileSystem();
  const std::string path = ZENITH_GOLDEN_DIRECTORY "/" + name;
  if (std::getenv("ZENITH_CREATE_GOLDEN") != nullptr && !file_system.GetFileInfo(path).ok()) {
    EXPECT_OK(file_system.CreateDirectories(GetParentPath(path)));
    EXPECT_OK(WriteFileDurably(file_system, path, current_encoding));
  }
  const StatusOr<std::string> content = ReadFile(file_system, path, 16 * kMiB);
  EXPECT_OK(content);
  return content.value_or("");
}

}  // namespace zenith
