// Reads the map files of automount(8), in the format of autofs(5).
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace zenith {

// One location of an entry. A multi-mount entry has several.
struct AutofsLocation {
  std::string key;
  std::string offset;   // Empty, or the path below the key, such as "/sw".
  std::string options;  // Separated by commas. Those of the master map are absent.
  std::string location;

  // Returns the last value of the option that starts with `prefix`, or an empty string.
  std::string GetOption(std::string_view prefix) const;
};

struct AutofsMap {
  std::vector<AutofsLocation> locations;
  bool is_complete = true;  // False if a program or a directory service provides entries.
};

// `name` is the source of an autofs mount, or the location of a nested map.
AutofsMap ReadAutofsMap(const std::string& name);

// Returns the fields of each entry of an fstab or autofs map file, or nothing if it is unreadable.
std::vector<std::vector<std::string>> ReadEntryFields(const std::string& path);

}  // namespace zenith
