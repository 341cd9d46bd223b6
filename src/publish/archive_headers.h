// Reads what libarchive ignores in the headers of a tar member.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "base/status.h"
#include "format/entry.h"

namespace zenith {

// Parses the value of a pax record such as mtime.
StatusOr<Timestamp> ParsePaxTime(const std::string& value);

// Replaces the names in `attributes` that the member's SCHILY.xattr records escape. `header_bytes`
// are all its header blocks.
Status DecodeAttributeNames(std::string_view header_bytes, ExtendedAttributes& attributes);

// The global pax records of one archive.
class GlobalPaxRecords {
 public:
  // Takes all header blocks of each member in turn, and gives `entry` the global owner and mtime
  // that its own records do not override. Fails if the member continues a file of an earlier
  // volume, or if a global record sets a name or size.
  Status ApplyToMember(std::string_view header_bytes, Entry& entry);

 private:
  std::map<std::string, std::string> values_by_keyword_;
};

}  // namespace zenith
