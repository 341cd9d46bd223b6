#include "worker/job/automount_maps.h"

#include <absl/strings/str_replace.h>
#include <glob.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <sstream>

#include "base/text.h"

namespace zenith {
namespace {

using MapEntry = std::vector<std::string>;

// Returns the fields of each entry of an fstab or autofs map file, or nothing if it is unreadable.
std::vector<MapEntry> ReadEntries(const std::string& path) {
  std::vector<MapEntry> entries(1);
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    const bool is_continued = line.ends_with('\\');
    std::istringstream fields(line.substr(0, line.size() - is_continued));
    for (std::string field; fields >> field && !field.starts_with('#');)
      entries.back().push_back(field);
    if (!is_continued) entries.emplace_back();
  }
  std::erase(entries, MapEntry());
  return entries;
}

// Returns the value of the mount option that starts with `prefix`, or an empty string.
std::string GetOption(const MapEntry& entry, std::string_view prefix) {
  for (const std::string_view field : entry) {
    for (const std::string_view option : SplitText(field.substr(field.starts_with('-')), ',')) {
      if (option.starts_with(prefix)) return std::string(option.substr(prefix.size()));
    }
  }
  return "";
}

// Returns the keys that turn `pattern` into an existing path when they replace each "&".
std::set<std::string> FindKeys(const std::string& pattern) {
  std::set<std::string> keys;
  const size_t key_offset = pattern.find('&');
  if (key_offset == std::string::npos) return keys;
  const auto substitute = [&](const std::string& key) {
    return absl::StrReplaceAll(pattern, {{"&", key}});
  };
  glob_t matches = {};
  glob(substitute("*").c_str(), 0, nullptr, &matches);  // NOLINT(concurrency-mt-unsafe)
  for (size_t index = 0; index < matches.gl_pathc; ++index) {
    const std::string path = matches.gl_pathv[index];
    for (size_t size = 1; key_offset + size <= path.size(); ++size) {
      if (substitute(path.substr(key_offset, size)) == path)
        keys.insert(path.substr(key_offset, size));
    }
  }
  globfree(&matches);
  return keys;
}

// Returns nothing for another type of file system, or if the keys cannot be listed.
std::set<std::string> ListZenithKeys(const MapEntry& entry) {
  const std::string type = GetOption(entry, "fstype=");
  if (type != "zenith" && type != "fuse.zenith") return {};
  if (entry[0] != "*") return {entry[0]};
  const std::set<std::string> keys = FindKeys(GetOption(entry, "trust="));
  return keys.empty() ? FindKeys(GetOption(entry, "config=")) : keys;
}

// automount(8) gives the path of the map as the source. The keys of a direct map are absolute.
void AddMap(const MountInfo& mount, Automounts& automounts) {
  std::set<std::string> paths;
  bool is_exclusive = mount.file_system_options.find(",indirect") != std::string::npos;
  for (const MapEntry& entry : ReadEntries(mount.source)) {
    const std::set<std::string> keys = ListZenithKeys(entry);
    is_exclusive &= !keys.empty();
    for (const std::string& key : keys)
      paths.insert(std::filesystem::path(mount.mount_point) / key);
  }
  if (is_exclusive && !paths.empty()) automounts.exclusive_directories[mount.mount_point] = paths;
  automounts.mount_points.merge(paths);
}

}  // namespace

Automounts ListAutomounts(const MountTable& table) {
  Automounts automounts;
  if (std::ranges::count(table, "autofs", &MountInfo::type) == 0) return automounts;
  for (const MapEntry& entry : ReadEntries("/etc/fstab")) {
    if (entry.size() > 2 && (entry[2] == "zenith" || entry[2] == "fuse.zenith"))
      automounts.mount_points.insert(UnescapeMountField(entry[1]));
  }
  for (const MountInfo& mount : table) {
    if (mount.type == "autofs" && mount.source.starts_with('/')) AddMap(mount, automounts);
  }
  return automounts;
}

}  // namespace zenith
