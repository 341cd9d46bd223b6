#include "bench/tool/release_writer.h"

#include <archive.h>
#include <archive_entry.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>
#include <memory>

#include "base/status.h"
#include "base/thread_pool.h"

namespace zenith::bench {
namespace {

using Archive = std::unique_ptr<archive, decltype(&archive_write_free)>;

Status CheckArchive(archive* writer, int64_t result, std::string_view path) {
  if (result >= 0) return OkStatus();
  const char* cause = archive_error_string(writer);
  return InternalError("cannot write {}: {}", path, cause != nullptr ? cause : "unknown error");
}

mode_t ToFileType(GeneratedEntry::Type type) {
  if (type == GeneratedEntry::Type::kDirectory) return S_IFDIR;
  return type == GeneratedEntry::Type::kFile ? S_IFREG : S_IFLNK;
}

// `writer` is a tar stream or libarchive's extractor, so that both outputs are the same tree.
Status WritePackage(const GeneratedPackage& package, archive* writer) {
  ContentGenerator generator(package.vocabulary_seed);
  const std::unique_ptr<archive_entry, decltype(&archive_entry_free)> header(archive_entry_new(),
                                                                             archive_entry_free);
  for (const GeneratedEntry& entry : package.entries) {
    archive_entry_clear(header.get());
    archive_entry_set_pathname(header.get(), entry.path.c_str());
    archive_entry_set_mode(header.get(), ToFileType(entry.type) | entry.mode);
    archive_entry_set_size(header.get(), static_cast<int64_t>(entry.size_bytes));
    archive_entry_set_mtime(header.get(), entry.mtime_s, 0);
    if (entry.type == GeneratedEntry::Type::kSymlink) {
      archive_entry_set_symlink(header.get(), entry.symlink_target.c_str());
    }
    ZENITH_RETURN_IF_ERROR(
        CheckArchive(writer, archive_write_header(writer, header.get()), entry.path));
    ZENITH_RETURN_IF_ERROR(generator.GenerateFile(
        entry.content_kind, entry.content_seed, entry.size_bytes, [&](std::string_view piece) {
          return CheckArchive(writer, archive_write_data(writer, piece.data(), piece.size()),
                              entry.path);
        }));
  }
  return OkStatus();
}

}  // namespace

Status WriteReleaseDirectory(const ReleaseModel& model, const std::string& directory) {
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  if (!error) std::filesystem::current_path(directory, error);
  if (error) return ErrnoError(error.value(), "cannot create " + directory);
  if (!std::filesystem::is_empty(".", error)) {
    return FailedPreconditionError("{} is not empty", directory);
  }
  // The extractor reads the umask by setting it to zero for a moment, which races between threads.
  umask(0);
  return RunInParallel(model.package_count(), GetCoreCount(), [&](uint64_t index) {
    const Archive writer(archive_write_disk_new(), archive_write_free);
    archive_write_disk_set_options(writer.get(), ARCHIVE_EXTRACT_TIME);
    ZENITH_RETURN_IF_ERROR(WritePackage(model.BuildPackage(index), writer.get()));
    return CheckArchive(writer.get(), archive_write_close(writer.get()), directory);
  });
}

Status WriteReleaseTar(const ReleaseModel& model) {
  const Archive writer(archive_write_new(), archive_write_free);
  archive_write_set_format_gnutar(writer.get());
  archive_write_set_bytes_per_block(writer.get(), 64 * 1024);
  ZENITH_RETURN_IF_ERROR(CheckArchive(
      writer.get(), archive_write_open_fd(writer.get(), STDOUT_FILENO), "standard output"));
  for (size_t index = 0; index < model.package_count(); ++index) {
    ZENITH_RETURN_IF_ERROR(WritePackage(model.BuildPackage(index), writer.get()));
  }
  return CheckArchive(writer.get(), archive_write_close(writer.get()), "standard output");
}

}  // namespace zenith::bench
