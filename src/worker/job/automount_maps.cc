#include "worker/job/automount_maps.h"

#include <absl/strings/str_replace.h>
#include <glob.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <filesystem>
#include <fstream>
#include <sstream>

#include "base/text.h"

namespace zenith {
namespace {

constexpr int kMaxLinkCount = 40;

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

// Returns the local directory that an entry of an autofs map binds, or an empty string.
std::string GetBindSource(const MapEntry& entry) {
  for (const std::string_view prefix : {":/", "localhost:/"}) {
    if (entry.back().starts_with(prefix)) return entry.back().substr(prefix.size() - 1);
  }
  return "";
}

bool IsInAnyDirectory(const std::string& path, const std::set<std::string>& directories) {
  return std::ranges::any_of(directories, [&](const std::string& directory) {
    return GetRelativePath(path, directory).has_value();
  });
}

// automount(8) gives the path of the map as the source. The keys of a direct map are absolute.
// Binds count if their source is in one of `zenith_directories`.
void AddMap(const MountInfo& mount, const std::set<std::string>& zenith_directories,
            Automounts& automounts) {
  const auto get_path = [&](const std::string& key) -> std::string {
    return std::filesystem::path(mount.mount_point) / key;
  };
  std::set<std::string> paths;
  std::set<std::string> other_paths;
  std::set<std::string> growing_sources;  // A publish can add an entry that binds one of these.
  bool has_bind_wildcard = false;
  bool has_unknown_keys = false;
  for (const MapEntry& entry : ReadEntries(mount.source)) {
    std::set<std::string> keys = ListZenithKeys(entry);
    for (const std::string& key : keys) automounts.mount_points.insert(get_path(key));
    const std::string source = GetBindSource(entry);
    if (keys.empty() && IsInAnyDirectory(source, zenith_directories)) {
      keys = entry[0] == "*" ? FindKeys(source) : std::set{entry[0]};
      for (const std::string& key : keys)
        automounts.bind_sources.emplace(get_path(key), absl::StrReplaceAll(source, {{"&", key}}));
      has_bind_wildcard |= entry[0] == "*";
      if (entry[0] == "*" ||
          access(absl::StrReplaceAll(source, {{"&", entry[0]}}).c_str(), F_OK) != 0)
        growing_sources.insert(source);
    } else if (keys.empty() && (entry[0] == "*" || entry[0].starts_with('+'))) {
      has_unknown_keys = true;
    } else if (keys.empty()) {
      other_paths.insert(get_path(entry[0]));
    }
    for (const std::string& key : keys) paths.insert(get_path(key));
  }
  if (mount.file_system_options.find(",indirect") == std::string::npos) return;
  const bool is_mixed = (has_unknown_keys && !has_bind_wildcard) ||
                        (growing_sources.empty() && (paths.empty() || !other_paths.empty()));
  paths.merge(other_paths);
  if (is_mixed) {
    automounts.mixed_directories[mount.mount_point] = paths;
    return;
  }
  // A job cannot receive only some of the directory's later mounts. So it gets none, and all
  // entries are mounted before it starts.
  automounts.mixed_directories.erase(mount.mount_point);
  if (paths.empty()) paths.insert(mount.mount_point);
  for (const std::string& source : growing_sources) {
    for (const std::string& path : paths) automounts.bind_sources.emplace(path, source);
  }
  automounts.exclusive_directories[mount.mount_point] = paths;
}

// As mount(8) does, this resolves the symbolic links that lead to the mount point. It does not
// access the mount point itself, which may be hung.
std::string ResolveMountPoint(const std::string& field) {
  std::filesystem::path path = std::filesystem::path(UnescapeMountField(field)).lexically_normal();
  if (!path.has_filename()) path = path.parent_path();
  for (int link_count = 0; link_count < kMaxLinkCount; ++link_count) {
    std::error_code error;
    const std::filesystem::path parent = std::filesystem::canonical(path.parent_path(), error);
    if (error) break;
    path = parent / path.filename();
    std::array<char, PATH_MAX> target = {};
    if (readlink(path.c_str(), target.data(), target.size() - 1) < 0) break;
    path = (parent / target.data() / "").lexically_normal().parent_path();
  }
  return path;
}

bool HasOption(const MapEntry& entry, std::initializer_list<std::string_view> names) {
  return entry.size() > 3 && std::ranges::any_of(SplitText(entry[3], ','), [&](auto option) {
           return std::ranges::find(names, option) != names.end();
         });
}

}  // namespace

Automounts ListAutomounts(const MountTable& table) {
  Automounts automounts;
  const std::vector<MapEntry> fstab_entries = ReadEntries("/etc/fstab");
  for (const MapEntry& entry : fstab_entries) {
    if (entry.size() < 3 || (entry[2] != "zenith" && entry[2] != "fuse.zenith")) continue;
    const std::string mount_point = ResolveMountPoint(entry[1]);
    if (HasOption(entry, {"user", "users", "owner", "group"}) &&
        !HasOption(entry, {"x-systemd.automount"})) {
      continue;
    }
    automounts.mount_points.insert(mount_point);
    automounts.fstab_mount_points.insert(mount_point);
  }
  std::map<std::pair<std::string, std::string>, const MountInfo*> maps;
  std::set<std::string> zenith_directories;
  for (const MountInfo& mount : table) {
    if (mount.is_zenith()) zenith_directories.insert(mount.mount_point);
    if (mount.type != "autofs" || !mount.source.starts_with('/')) continue;
    // Each key of a direct map has a mount, but the map is read once.
    const bool is_direct = mount.file_system_options.find(",direct") != std::string::npos;
    if (maps.emplace(std::pair(mount.source, is_direct ? "" : mount.mount_point), &mount).second)
      AddMap(mount, {}, automounts);
  }
  // The source of a bind entry may be in a mount of any other map.
  zenith_directories.insert(automounts.mount_points.begin(), automounts.mount_points.end());
  for (const auto& [key, mount] : maps) AddMap(*mount, zenith_directories, automounts);
  for (const MapEntry& entry : fstab_entries) {
    const std::string source = UnescapeMountField(entry[0]);
    if (HasOption(entry, {"bind", "rbind"}) && IsInAnyDirectory(source, zenith_directories))
      automounts.bind_sources.emplace(ResolveMountPoint(entry[1]), source);
  }
  return automounts;
}

}  // namespace zenith
