#include "publish/spool_file.h"

#include <cerrno>
#include <cstdlib>

#include "base/text.h"

namespace zenith {

std::string GetSpoolDirectory() {
  const char* directory = std::getenv("TMPDIR");
  return directory != nullptr && *directory != 0 ? directory : "/var/tmp";
}

StatusOr<std::unique_ptr<File>> CreateSpoolFile() {
  std::string path = GetSpoolDirectory() + "/zenith-publish-XXXXXX";
  const FileDescriptor created(mkstemp(path.data()));
  if (!created.is_valid()) {
    return ErrnoError(errno, fmt::format("cannot create {} (set TMPDIR)", Quote(path)));
  }
  auto file = GetRealFileSystem().OpenFile(path, OpenMode::kReadWrite);
  ZENITH_RETURN_IF_ERROR(GetRealFileSystem().RemoveFile(path));
  return file;
}

}  // namespace zenith
