#include "publish/source.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <filesystem>

#include "base/file_descriptor.h"
#include "base/text.h"
#include "format/path.h"
#include "publish/archive_trailer.h"
#include "publish/directory_source.h"
#include "publish/image/image_source.h"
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

// `file` is the regular file that `descriptor` reads, if there is one.
StatusOr<std::unique_ptr<Source>> OpenArchive(FileDescriptor descriptor,
                                              const StatusOr<SourceFile>& file,
                                              const ImageOptions& options) {
  auto input = file.ok() && IsPlainArchive(*file) ? ArchiveInput::OpenPlainFile(*file)
                                                  : ArchiveInput::Open(std::move(descriptor));
  if (!input.ok()) return AddContext(input.status(), kNoArchiveContext);
  ZENITH_ASSIGN_OR_RETURN(std::unique_ptr<TarSource> archive, TarSource::Create());
  ZENITH_RETURN_IF_ERROR(archive->LoadArchive(*std::move(input)));
  const auto find_file = [&](const std::string& path) { return archive->FindFile(path); };
  if (ContainsImage(find_file)) return OpenImageSource(find_file, options);
  return archive;
}

StatusOr<std::unique_ptr<Source>> OpenDirectory(FileDescriptor descriptor, const std::string& path,
                                                const ImageOptions& options) {
  const auto find_file = [&](const std::string& relative_path) -> StatusOr<SourceFile> {
    ZENITH_ASSIGN_OR_RETURN(const TreePath names, ParseTreePath(relative_path));
    return OpenRegularFile(path + FormatTreePath(names));
  };
  if (ContainsImage(find_file)) return OpenImageSource(find_file, options);
  return OpenDirectorySource(std::move(descriptor), path);
}

StatusOr<std::unique_ptr<Source>> AddSourceName(StatusOr<std::unique_ptr<Source>> source,
                                                const std::string& name) {
  if (!source.ok()) return AddContext(source.status(), name);
  return source;
}

StatusOr<std::unique_ptr<Source>> OpenAnySource(const std::string& path,
                                                const ImageOptions& options) {
  if (path == "-") {
    if (isatty(STDIN_FILENO) != 0) {
      return InvalidArgumentError(
          "source \"-\" expects a tar archive, but the input is a terminal");
    }
    return AddSourceName(
        OpenArchive(FileDescriptor(dup(STDIN_FILENO)), NotFoundError("no regular file"), options),
        "standard input");
  }
  FileDescriptor descriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat attributes {};
  if (!descriptor.is_valid() || fstat(descriptor.get(), &attributes) != 0) {
    return ErrnoError(errno, fmt::format("cannot open source {}", Quote(path)));
  }
  if (S_ISDIR(attributes.st_mode)) {
    return AddSourceName(OpenDirectory(std::move(descriptor), path, options), Quote(path));
  }
  if (S_ISREG(attributes.st_mode) && !HasArchiveExtension(path) && !HasArchiveHeader(path)) {
    return OpenFileSource(path);
  }
  return AddSourceName(OpenArchive(std::move(descriptor), OpenRegularFile(path), options),
                       Quote(path));
}

}  // namespace

StatusOr<std::unique_ptr<Source>> OpenSource(const std::string& path, const ImageOptions& options) {
  ZENITH_ASSIGN_OR_RETURN(std::unique_ptr<Source> source, OpenAnySource(path, options));
  if (!options.SelectsImage() || source->IsImage()) return source;
  return InvalidArgumentError(
      "--image and --platform need an OCI layout or a `docker save` archive, and {} is neither",
      Quote(path));
}

SpecialKind GetSpecialKind(uint32_t mode, uint64_t device_number) {
  if (S_ISREG(mode) || S_ISDIR(mode) || S_ISLNK(mode)) return SpecialKind::kNone;
  return mode == S_IFCHR && device_number == 0 ? SpecialKind::kWhiteout : SpecialKind::kOther;
}

bool IsSignificantAttribute(std::string_view name) {
  return !name.empty() && name != "security.selinux";
}

}  // namespace zenith
