// Prints lists of records, as text or JSON, to standard output.
#pragma once

#include <string>
#include <string_view>

#include "base/json.h"
#include "base/status.h"
#include "format/entry.h"

namespace zenith {

// Returns `text` unchanged if it is safe on one line of a terminal, and quoted otherwise.
std::string QuoteIfNeeded(std::string_view text);

// Sets object[key] to `bytes`. JSON cannot hold invalid UTF-8, so such a value is also given
// exactly, in hexadecimal, as "<key>_hex".
void SetBytesMember(nlohmann::json& object, const std::string& key, std::string_view bytes);

// Returns the type and attributes, without the name.
nlohmann::json DescribeEntry(const Entry& entry);

// Writes to standard output. A full disk is an error here or in FlushOutput.
Status WriteOutput(std::string_view bytes);
Status FlushOutput();

// From now on, a failed write to `stdout` or `stderr` is no error, and fmt::print does not throw.
// A command calls this before it changes a repository, so that its exit code reports only the
// change. The first failure of `stdout` prints a warning. No other thread may be printing.
void IgnoreOutputErrors();

// Prints records as lines of text, or as the elements of one JSON array, without holding them.
class RecordPrinter {
 public:
  explicit RecordPrinter(bool is_json) : is_json_(is_json) {}

  Status PrintLine(std::string_view line) const;
  Status PrintJson(const nlohmann::json& record);
  // Not called after an error, so that incomplete output is not valid JSON.
  Status Finish() const;

 private:
  const bool is_json_;
  bool is_empty_ = true;
};

}  // namespace zenith
