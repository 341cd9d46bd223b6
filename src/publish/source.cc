#include "publish/source.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <filesystem>

#include "base/file_descriptor.h"
#include "base/text.h"
#include "publish/archive_reader.h"
#include "publish/directory_source.h"
#include "publish/tar_source.h"

namespace zenith {
namespace {

// A failed download under such a name must be an error, and not be published as a file.
bool HasArchiveExtension(const std::filesystem::path& path) {
  constexpr auto kExtensions =
      std::to_array<std::string_view>({".tar", ".tgz", ".tbz", ".tbz2", ".txz", ".tzst", ".zip"});
  return path.stem().extension() == ".tar" ||
         std::ranges::count(kExtensions, path.extension().native()) != 0;
}

// A tar reader takes zeros for an empty archive, but that has at most one record of 10 KiB.
bool HasArchiveHeader(const std::string& path, off_t size) {
  FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  std::array<char, 512> header{};
  if (size > 10240 && pread(file.get(), header.data(), header.size(), 0) > 0 &&
      header == decltype(header){}) {
    return false;
  }
  return ArchiveReader::Open(std::move(file)).ok();
}

}  // namespace

StatusOr<std::unique_ptr<Source>> OpenSource(const std::string& path) {
  if (path == "-") {
    if (isatty(STDIN_FILENO) != 0) {
      return InvalidArgumentError(
          "source \"-\" expects a tar archive, but the input is a terminal");
    }
    return OpenTarSource(FileDescriptor(dup(STDIN_FILENO)), "standard input");
  }
  FileDescriptor descriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat attributes {};
  if (!descriptor.is_valid() || fstat(descriptor.get(), &attributes) != 0) {
    return ErrnoError(errno, fmt::format("cannot open source {}", Quote(path)));
  }
  if (S_ISDIR(attributes.st_mode)) return OpenDirectorySource(std::move(descriptor), path);
  if (S_ISREG(attributes.st_mode) && !HasArchiveExtension(path) &&
      !HasArchiveHeader(path, attributes.st_size)) {
    return OpenFileSource(path);
  }
  return OpenTarSource(std::move(descriptor), Quote(path));
}

Status MakeUnsupportedTypeError(const std::string& path, uint32_t mode) {
  std::string_view type_name = "an entry of unknown type";
  if (S_ISCHR(mode)) type_name = "a character device";
  if (S_ISBLK(mode)) type_name = "a block device";
  if (S_ISFIFO(mode)) type_name = "a FIFO (named pipe)";
  if (S_ISSOCK(mode)) type_name = "a socket";
  return InvalidArgumentError(
      "{} is {}; only directories, regular files and symlinks can be published", Quote(path),
      type_name);
}

}  // namespace zenith
