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

class SquashfsSink final : public FileSink {
 public:
  SquashfsSink(pid_t pid, FileDescriptor pipe) : pid_(pid), pipe_(std::move(pipe)) {}
  ~SquashfsSink() override {
    if (pid_ == 0) return;
    kill(pid_, SIGKILL);
    WaitForProcess(pid_).IgnoreError();
    archive_write_fail(archive_.get());
  }

  Status OpenArchive() {
    // In a pax header, mksquashfs 4.5.1 drops the leading slash of a long symlink target.
    ZENITH_RETURN_IF_ERROR(CheckResult(archive_write_set_format_gnutar(archive_.get())));
    ZENITH_RETURN_IF_ERROR(CheckResult(archive_write_set_bytes_per_block(archive_.get(), kMiB)));
    ZENITH_RETURN_IF_ERROR(CheckResult(archive_write_set_bytes_in_last_block(archive_.get(), 1)));
    return CheckResult(archive_write_open_fd(archive_.get(), pipe_.get()));
  }

  int GetMaxThreadCount() const override { return 1; }

  Status AddEntry(const std::string& path, const Entry& entry) override {
    if (path.empty()) return OkStatus();
    const std::unique_ptr<archive_entry, decltype(&archive_entry_free)> header(archive_entry_new(),
                                                                               archive_entry_free);
    const mode_t type = entry.is_file() ? AE_IFREG : entry.is_directory() ? AE_IFDIR : AE_IFLNK;
    archive_entry_copy_pathname(header.get(), path.c_str());
    archive_entry_set_mode(header.get(), type | GetExportedMode(entry));
    archive_entry_set_uid(header.get(), entry.uid);
    archive_entry_set_gid(header.get(), entry.gid);
    // SquashFS has unsigned 32-bit seconds.
    archive_entry_set_mtime(header.get(), std::clamp<int64_t>(entry.mtime.seconds, 0, UINT32_MAX),
                            0);
    archive_entry_set_size(header.get(), entry.is_file() ? static_cast<int64_t>(entry.size) : 0);
    if (entry.is_symlink()) archive_entry_copy_symlink(header.get(), entry.symlink_target.c_str());
    return CheckResult(archive_write_header(archive_.get(), header.get()));
  }

  StatusOr<std::unique_ptr<Writer>> OpenFile(const std::string& path, const Entry& file) override {
    ZENITH_RETURN_IF_ERROR(AddEntry(path, file));
    return std::make_unique<MemberWriter>(*this);
  }

  Status Finish() override {
    ZENITH_RETURN_IF_ERROR(CheckResult(archive_write_close(archive_.get())));
    pipe_.Reset();
    if (WaitForSuccessfulExit(std::exchange(pid_, 0))) return OkStatus();
    return UnavailableError("mksquashfs has failed; {}", kProgramAdvice);
  }

 private:
  class MemberWriter final : public Writer {
   public:
    explicit MemberWriter(SquashfsSink& sink) : sink_(sink) {}
    Status Write(std::string_view bytes) override {
      return sink_.CheckResult(
          archive_write_data(sink_.archive_.get(), bytes.data(), bytes.size()));
    }
    Status Close() override { return OkStatus(); }

   private:
    SquashfsSink& sink_;
  };

  Status CheckResult(int64_t result) const {
    if (result >= 0) return OkStatus();
    const char* message = archive_error_string(archive_.get());
    return UnavailableError("cannot write to mksquashfs: {}; {}", message != nullptr ? message : "",
                            kProgramAdvice);
  }

  pid_t pid_;
  FileDescriptor pipe_;
  const std::unique_ptr<archive, decltype(&archive_write_free)> archive_{archive_write_new(),
                                                                         archive_write_free};
};

}  // namespace

StatusOr<std::unique_ptr<FileSink>> StartSquashfsSink(const std::string& path, const Entry& root) {
  const std::vector<std::string> arguments = {"mksquashfs",   "-",
                                              path,           "-tar",
                                              "-noappend",    "-quiet",
                                              "-no-progress", "-exit-on-error",
                                              "-root-mode",   fmt::format("{:o}", root.mode)};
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
  ZENITH_RETURN_IF_ERROR(sink->OpenArchive());
  return sink;
}

}  // namespace zenith
