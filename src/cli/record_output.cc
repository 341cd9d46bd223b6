#include "cli/record_output.h"

#include <cerrno>
#include <csignal>
#include <cstdio>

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

}  // namespace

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
