// The options and the output that log, diff, ls and cat share.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/json.h"
#include "cli/command.h"
#include "publish/repository_browser.h"

namespace zenith {

struct BrowseOptions {
  FetcherOptions fetch;
  PublicKey trusted_root;
  std::optional<std::string> revision;  // A number or a tag.
};

// Adds --revision and --tag.
void AddRevisionOptions(Command& command, BrowseOptions& options);

// Returns the root directory of the revision that `options` select.
StatusOr<EntryPtr> LoadSelectedRoot(const RepositoryBrowser& browser, const BrowseOptions& options);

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
