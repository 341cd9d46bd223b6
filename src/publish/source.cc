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

// For gzip, bzip2, xz, zstd, lz4, and a skippable frame of the last two.
bool HasCompressionMagic(std::string_view bytes) {
  constexpr auto kMagics = std::to_array<std::string_view>(
      {"\x1f\x8b\x08", "\xfd\x37zXZ", "\x28\xb5\x2f\xfd", "\x04\x22\x4d\x18", "\x50\x2a\x4d\x18"});
  if (bytes.starts_with("BZh") && bytes.size() > 4) return bytes.substr(4).starts_with("1AY&SY");
  return std::ranges::any_of(kMagics, [&](auto magic) { return bytes.starts_with(magic); });
}

// Decides for the regular file `file` at `path`.
StatusOr<bool> IsArchive(const std::string& path, const SourceFile& file) {
  ZENITH_ASSIGN_OR_RETURN(const std::string first_block, ReadFirstBlock(file));
  if (HasArchiveExtension(path)) {
    // A tar reader takes zeros for an empty archive, but a compressor never writes them.
    if (path.ends_with(".tar") || first_block != std::string(kTarBlockBytes, '\0')) return true;
    return AddContext(MakeCorruptArchiveError("it starts with zeros"), Quote(path));
  }
  const auto input = ArchiveInput::Open(FileDescriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC)));
  const StatusOr<std::string_view> header =
      input.ok() ? (*input)->PeekBytes(0, kTarBlockBytes) : input.status();
  if (header.ok()) return IsTarHeader(*header);
  // What cannot be decompressed may be a truncated archive, whose reader reports the error.
  return HasCompressionMagic(first_block);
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
  const StatusOr<SourceFile> file = OpenRegularFile(path);
  if (S_ISREG(attributes.st_mode)) {
    ZENITH_RETURN_IF_ERROR(file.status());
    ZENITH_ASSIGN_OR_RETURN(const bool is_archive, IsArchive(path, *file));
    if (!is_archive) return OpenFileSource(path);
  }
  return AddSourceName(OpenArchive(std::move(descriptor), file, options), Quote(path));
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

bool IsUnknownAclAttribute(std::string_view name) {
  constexpr auto kNames = std::to_array<std::string_view>(
      {"afs.acl", "com.apple.acl.text", "security.NTACL", "security.nfs4acl_ndr",
       "security.nfs4acl_xdr", "system.cifs_acl", "system.gpfs_nfs4_acl", "system.nfs4_acl_xdr",
       "system.ntfs_acl", "system.richacl", "system.smb3_acl"});
  return std::ranges::count(kNames, name) > 0;
}

}  // namespace zenith
