// Streams a tar archive to mksquashfs, so that no tree is written, and any user keeps the owners.
#include <archive.h>
#include <archive_entry.h>
#include <fcntl.h>
#include <spawn.h>

#include <array>

#include "base/file_descriptor.h"
#include "base/process.h"
#include "export/file_sink.h"

namespace zenith {
namespace {

constexpr const char* kProgramAdvice =
    "--format squashfs needs mksquashfs, of squashfs-tools 4.5 or later";

using Archive = std::unique_ptr<archive, decltype(&archive_write_free)>;
using Header = std::unique_ptr<archive_entry, decltype(&archive_entry_free)>;

Status CheckResult(const Archive& stream, int64_t result) {
  if (result >= 0) return OkStatus();
  const char* message = archive_error_string(stream.get());
  return UnavailableError("cannot write to mksquashfs: {}; {}", message != nullptr ? message : "",
                          kProgramAdvice);
}

Header MakeHeader(const std::string& path, const Entry& entry) {
  Header header(archive_entry_new(), archive_entry_free);
  const mode_t type = entry.is_file() ? AE_IFREG : entry.is_directory() ? AE_IFDIR : AE_IFLNK;
  archive_entry_copy_pathname(header.get(), path.c_str());
  archive_entry_set_mode(header.get(), type | GetExportedMode(entry));
  archive_entry_set_uid(header.get(), entry.uid);
  archive_entry_set_gid(header.get(), entry.gid);
  // SquashFS has unsigned 32-bit seconds.
  archive_entry_set_mtime(header.get(), std::clamp<int64_t>(entry.mtime.seconds, 0, UINT32_MAX), 0);
  archive_entry_set_size(header.get(), entry.is_file() ? static_cast<int64_t>(entry.size) : 0);
  if (entry.is_symlink()) archive_entry_copy_symlink(header.get(), entry.symlink_target.c_str());
  for (const auto& [name, value] : entry.GetMetadata().attributes)
    archive_entry_xattr_add_entry(header.get(), name.c_str(), value.data(), value.size());
  return header;
}

class MemberWriter final : public FileSink::Writer {
 public:
  explicit MemberWriter(const Archive& stream) : stream_(stream) {}
  Status Write(std::string_view bytes) override {
    return CheckResult(stream_, archive_write_data(stream_.get(), bytes.data(), bytes.size()));
  }
  Status Close() override {
    return CheckResult(stream_, archive_write_finish_entry(stream_.get()));
  }

 private:
  const Archive& stream_;
};

// Only a pax header holds extended attributes, but in one, mksquashfs 4.5.1 drops the leading slash
// of a long symlink target. So two unbuffered writers take turns.
class SquashfsSink final : public FileSink {
 public:
  SquashfsSink(pid_t pid, FileDescriptor pipe) : pid_(pid), pipe_(std::move(pipe)) {}
  ~SquashfsSink() override {
    for (const Archive* stream : {&pax_, &gnu_}) archive_write_fail(stream->get());
    if (pid_ == 0) return;
    kill(pid_, SIGKILL);
    WaitForProcess(pid_).IgnoreError();
  }

  Status OpenArchives() {
    ZENITH_RETURN_IF_ERROR(CheckResult(gnu_, archive_write_set_format_gnutar(gnu_.get())));
    ZENITH_RETURN_IF_ERROR(CheckResult(pax_, archive_write_set_format_pax_restricted(pax_.get())));
    ZENITH_RETURN_IF_ERROR(CheckResult(
        pax_, archive_write_set_options(pax_.get(), "hdrcharset=BINARY,xattrheader=LIBARCHIVE")));
    for (const Archive* stream : {&pax_, &gnu_}) {
      ZENITH_RETURN_IF_ERROR(
          CheckResult(*stream, archive_write_set_bytes_per_block(stream->get(), 0)));
      ZENITH_RETURN_IF_ERROR(
          CheckResult(*stream, archive_write_open_fd(stream->get(), pipe_.get())));
    }
    return OkStatus();
  }

  int GetMaxThreadCount() const override { return 1; }

  Status AddEntry(const std::string& path, const Entry& entry) override {
    if (path.empty()) return OkStatus();
    // libarchive percent-encodes these, and mksquashfs 4.5.1 does not decode them.
    const auto is_encoded = [](unsigned char byte) {
      return byte <= ' ' || byte > '~' || byte == '%' || byte == '=';
    };
    for (const auto& [name, value] : entry.GetMetadata().attributes) {
      if (std::ranges::none_of(name, is_encoded)) continue;
      return InvalidArgumentError(
          "mksquashfs cannot take the name of the attribute {} of {}; use --no-xattrs, or --format "
          "tree",
          Quote(name), Quote(path));
    }
    const Archive& stream = entry.is_symlink() ? gnu_ : pax_;
    return CheckResult(stream, archive_write_header(stream.get(), MakeHeader(path, entry).get()));
  }

  StatusOr<std::unique_ptr<Writer>> OpenFile(const std::string& path, const Entry& file) override {
    ZENITH_RETURN_IF_ERROR(AddEntry(path, file));
    return std::make_unique<MemberWriter>(pax_);
  }

  Status AddHardLink(const std::string& path, const std::string& first_path) override {
    const Header header = MakeHeader(path, Entry());
    archive_entry_copy_hardlink(header.get(), first_path.c_str());
    return CheckResult(gnu_, archive_write_header(gnu_.get(), header.get()));
  }

  Status Finish() override {
    ZENITH_RETURN_IF_ERROR(CheckResult(pax_, archive_write_close(pax_.get())));
    pipe_.Reset();
    if (WaitForSuccessfulExit(std::exchange(pid_, 0))) return OkStatus();
    return UnavailableError("mksquashfs has failed; {}", kProgramAdvice);
  }

 private:
  pid_t pid_;
  FileDescriptor pipe_;
  const Archive pax_{archive_write_new(), archive_write_free};
  const Archive gnu_{archive_write_new(), archive_write_free};
};

}  // namespace

StatusOr<std::unique_ptr<FileSink>> StartSquashfsSink(const std::string& path, const Entry& root,
                                                      bool uses_zstd) {
  // The default level of gzip takes ten times as long, for 10% fewer bytes (journal/exports.md).
  const std::vector<std::string> arguments = {"mksquashfs",
                                              "-",
                                              path,
                                              "-tar",
                                              "-noappend",
                                              "-quiet",
                                              "-no-progress",
                                              "-exit-on-error",
                                              "-root-mode",
                                              fmt::format("{:o}", root.mode),
                                              "-comp",
                                              uses_zstd ? "zstd" : "gzip",
                                              "-Xcompression-level",
                                              uses_zstd ? "3" : "1"};
  std::array<int, 2> pipe_ends = {};
  if (pipe2(pipe_ends.data(), O_CLOEXEC) != 0) return ErrnoError(errno, "create a pipe");
  const FileDescriptor reader(pipe_ends[0]);
  FileDescriptor writer(pipe_ends[1]);
  fcntl(writer.get(), F_SETPIPE_SZ, static_cast<int>(kMiB));
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, reader.get(), STDIN_FILENO);
  posix_spawn_file_actions_adddup2(&actions, STDERR_FILENO, STDOUT_FILENO);
  // With this variable, mksquashfs would clamp the times.
  std::vector<char*> environment;
  for (char** variable = environ; *variable != nullptr; ++variable) {
    if (!std::string_view(*variable).starts_with("SOURCE_DATE_EPOCH="))
      environment.push_back(*variable);
  }
  environment.push_back(nullptr);
  pid_t pid = 0;
  const int error_number = posix_spawnp(&pid, arguments[0].c_str(), &actions, nullptr,
                                        MakeArgumentVector(arguments).data(), environment.data());
  posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) return ErrnoError(error_number, kProgramAdvice);
  auto sink = std::make_unique<SquashfsSink>(pid, std::move(writer));
  ZENITH_RETURN_IF_ERROR(sink->OpenArchives());
  return sink;
}

}  // namespace zenith
