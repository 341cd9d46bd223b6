#include "cli/record_output.h"

#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <cstdio>
#include <mutex>

#include "base/logging.h"
#include "base/text.h"

namespace zenith {
namespace {

// Ends the process silently, like any filter, if the reader has closed the pipe.
Status HandleOutputError() {
  const int error_number = errno;
  if (error_number == EPIPE) {
    std::signal(SIGPIPE, SIG_DFL);
    std::raise(SIGPIPE);
  }
  return ErrnoError(error_number, "cannot write to standard output");
}

// Writes to the stream `cookie`, and reports success.
ssize_t ForwardOutput(void* cookie, const char* bytes, size_t size) {
  FILE* stream = static_cast<FILE*>(cookie);
  const bool has_failed_before = std::ferror(stream) != 0;
  const bool is_written = std::fwrite(bytes, 1, size, stream) == size && std::fflush(stream) == 0;
  if (!is_written && !has_failed_before && fileno(stream) == STDOUT_FILENO) {
    fmt::print(stderr, "warning: {}\n", ErrnoError(errno, "cannot write to standard output"));
  }
  return static_cast<ssize_t>(size);
}

void ReplaceStream(FILE*& stream, int buffering_mode) {
  FILE* replacement = fopencookie(stream, "w", {.write = ForwardOutput});
  ZENITH_CHECK(replacement != nullptr);
  std::setvbuf(replacement, nullptr, buffering_mode, 0);
  stream = replacement;
}

}  // namespace

void IgnoreOutputErrors() {
  static std::once_flag flag;
  std::call_once(flag, [] {
    ReplaceStream(stderr, _IONBF);
    ReplaceStream(stdout, _IOLBF);
  });
}

std::string QuoteIfNeeded(std::string_view text) {
  std::string quoted = Quote(text);
  return quoted.size() == text.size() + 2 ? std::string(text) : quoted;
}

void SetBytesMember(nlohmann::json& object, const std::string& key, std::string_view bytes) {
  const nlohmann::json& value = object[key] = bytes;
  if (SerializeJson(value) != value.dump(-1, ' ', false, nlohmann::json::error_handler_t::ignore)) {
    object[key + "_hex"] = EncodeHex(bytes);
  }
}

nlohmann::json DescribeEntry(const Entry& entry) {
  nlohmann::json object = {{"mode", fmt::format("{:04o}", entry.mode)},
                           {"uid", entry.uid},
                           {"gid", entry.gid},
                           {"size", entry.size},
                           {"mtime_seconds", entry.mtime.seconds},
                           {"mtime_nanoseconds", entry.mtime.nanoseconds}};
  if (entry.is_file()) {
    object["type"] = "file";
    object["sha256"] = entry.content_hash.ToHex();
  } else if (entry.is_symlink()) {
    object["type"] = "symlink";
    SetBytesMember(object, "target", entry.symlink_target);
  } else {
    object["type"] = "directory";
    object["subtree_entries"] = entry.listing->counts().entry_count;
    object["subtree_bytes"] = entry.listing->counts().byte_count;
  }
  return object;
}

Status WriteOutput(std::string_view bytes) {
  if (std::fwrite(bytes.data(), 1, bytes.size(), stdout) == bytes.size()) return OkStatus();
  return HandleOutputError();
}

Status FlushOutput() { return std::fflush(stdout) == 0 ? OkStatus() : HandleOutputError(); }

Status RecordPrinter::PrintLine(std::string_view line) const {
  return WriteOutput(fmt::format("{}\n", line));
}

Status RecordPrinter::PrintJson(const nlohmann::json& record) {
  return WriteOutput((std::exchange(is_empty_, false) ? "[\n" : ",\n") + SerializeJson(record));
}

Status RecordPrinter::Finish() const {
  if (is_json_) ZENITH_RETURN_IF_ERROR(WriteOutput(is_empty_ ? "[]\n" : "\n]\n"));
  return FlushOutput();
}

}  // namespace zenith
