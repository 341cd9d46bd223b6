#include "publish/source.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <filesystem>

#include "base/file_descriptor.h"
#include "base/text.h"
#include "publish/archive_trailer.h"
#include "publish/directory_source.h"
#include "publish/tar_source.h"

namespace zenith {
namespace {

// A failed download under such a name must be an error, and not be published as a file.
bool HasArchiveExtension(const std::filesystem::path& path) {
  constexpr auto kArchiveExtensions =
      std::to_array<std::string_view>({".tar", ".tgz", ".tbz", ".tbz2", ".txz", ".tpxz", ".tzst"});
  constexpr auto kCompressionExtensions = std::to_array<std::string_view>(
      {".gz", ".bz2", ".xz", ".zst", ".zstd", ".lz4", ".lz", ".lzma", ".lzo", ".Z"});
  const std::string extension = path.extension();
  return std::ranges::count(kArchiveExtensions, extension) != 0 ||
         (path.stem().extension() == ".tar" &&
          std::ranges::count(kCompressionExtensions, extension) != 0);
}

// Zeros are no header, although a tar reader takes them for an empty archive.
bool HasArchiveHeader(const std::string& path) {
  const auto input = ArchiveInput::Open(FileDescriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC)));
  return input.ok() && IsTarHeader((*input)->PeekBytes(0, kTarBlockBytes).value_or(""));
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
  if (S_ISREG(attributes.st_mode) && !HasArchiveExtension(path) && !HasArchiveHeader(path)) {
    return OpenFileSource(path);
  }
  return OpenTarSource(std::move(descriptor), Quote(path));
}

SpecialKind GetSpecialKind(uint32_t mode, uint64_t device_number) {
  if (S_ISREG(mode) || S_ISDIR(mode) || S_ISLNK(mode)) return SpecialKind::kNone;
  return mode == S_IFCHR && device_number == 0 ? SpecialKind::kWhiteout : SpecialKind::kOther;
}

bool IsSignificantAttribute(std::string_view name) {
  return !name.empty() && name != "security.selinux";
}

}  // namespace zenith
