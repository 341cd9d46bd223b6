#include "worker/job/automount_maps.h"

#include <absl/strings/str_replace.h>
#include <glob.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <deque>
#include <filesystem>

#include "base/text.h"
#include "worker/job/autofs_map.h"

namespace zenith {
namespace {

constexpr int kMaxLinkCount = 40;
constexpr int kMaxNestedMapDepth = 8;

using FstabEntry = std::vector<std::string>;

bool IsZenithType(const std::string& type) { return type == "zenith" || type == "fuse.zenith"; }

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
std::set<std::string> ListZenithKeys(const AutofsLocation& entry) {
  const std::string type = entry.GetOption("fstype=");
  if (!IsZenithType(type)) {
    // The type may be in the master map, and then only the URL identifies the entry.
    const bool is_url =
        entry.location.starts_with(":http://") || entry.location.starts_with(":https://");
    if (!type.empty() || !is_url) return {};
  }
  if (entry.key != "*") return {entry.key};
  const std::set<std::string> keys = FindKeys(entry.GetOption("trust="));
  return keys.empty() ? FindKeys(entry.GetOption("config=")) : keys;
}

// Returns the local directory that `location` binds, or an empty string.
std::string GetBindSource(const std::string& location) {
  const size_t path_index = location.find(':') + 1;  // 0 if there is no colon.
  const std::string host = location.substr(0, std::max<size_t>(path_index, 1) - 1);
  std::array<char, HOST_NAME_MAX + 1> own_name = {};
  gethostname(own_name.data(), HOST_NAME_MAX);
  const auto shorten = [](std::string_view name) { return name.substr(0, name.find('.')); };
  const bool is_local = host.empty() || host == "localhost" || host == "127.0.0.1" ||
                        shorten(host) == shorten(own_name.data());
  const std::string path = location.substr(path_index);
  return is_local && (path.starts_with('$') || (path.starts_with('/') && !path.starts_with("//")))
             ? path
             : "";
}

bool IsInAnyDirectory(const std::string& path, const std::set<std::string>& directories) {
  return std::ranges::any_of(directories, [&](const std::string& directory) {
    return GetRelativePath(path, directory).has_value();
  });
}

// As mount(8) does, this resolves symbolic links. It accesses nothing inside `opaque_directories`,
// nor inside the last component, which may be a hung mount.
std::string ResolvePath(const std::filesystem::path& path,
                        const std::set<std::string>& opaque_directories = {}) {
  std::deque<std::filesystem::path> names(path.begin(), path.end());
  std::filesystem::path resolved = "/";
  for (int link_count = 0; !names.empty();) {
    const std::filesystem::path parent = resolved;
    resolved = (parent / names.front() / "").lexically_normal().parent_path();
    names.pop_front();
    std::array<char, PATH_MAX> buffer = {};
    if (IsInAnyDirectory(resolved, opaque_directories) ||
        readlink(resolved.c_str(), buffer.data(), buffer.size() - 1) < 0 ||
        ++link_count > kMaxLinkCount) {
      continue;
    }
    const std::filesystem::path target = buffer.data();
    names.insert(names.begin(), target.begin(), target.end());
    resolved = parent;
  }
  return resolved;
}

// Returns the paths in `zenith_directories` that a bind of `source` may show. `source` may contain
// "&" and variables, whose values only the automounter knows.
std::set<std::string> FindBoundPaths(const std::string& source,
                                     const std::set<std::string>& zenith_directories) {
  if (source.empty() || zenith_directories.empty()) return {};
  const size_t pattern_index = source.find_first_of("&$");
  const size_t prefix_size =
      pattern_index == std::string::npos ? source.size() : source.rfind('/', pattern_index) + 1;
  const std::string prefix = ResolvePath(source.substr(0, prefix_size), zenith_directories);
  if (IsInAnyDirectory(prefix, zenith_directories))
    return {prefix_size == source.size() ? prefix : prefix + "/" + source.substr(prefix_size)};
  std::set<std::string> paths;
  for (const std::string& directory : zenith_directories) {
    if (source.find('$') != std::string::npos && GetRelativePath(directory, prefix))
      paths.insert(directory);
  }
  return paths;
}

// A wildcard that binds directories outside the Zenith mounts may still reach one, as "* :/mnt/&"
// or a symbolic link does. This adds an entry for each such key.
void ExpandBindWildcards(const std::set<std::string>& zenith_directories, AutofsMap& map) {
  for (AutofsLocation entry : std::vector(map.locations)) {
    const std::string source = GetBindSource(entry.location);
    if (entry.key != "*" || zenith_directories.empty() ||
        !FindBoundPaths(source, zenith_directories).empty()) {
      continue;
    }
    for (const std::string& key : FindKeys(source)) {
      entry.key = key;
      if (!FindBoundPaths(absl::StrReplaceAll(source, {{"&", key}}), zenith_directories).empty())
        map.locations.push_back(entry);
    }
  }
}

// Adds the map `name`, which serves `directory`, or is a direct map if that is empty. Binds count
// if their source is in one of `zenith_directories`.
void AddMap(const std::string& name, const std::string& directory,
            const std::set<std::string>& zenith_directories, Automounts& automounts,
            int depth = 0) {
  AutofsMap map = ReadAutofsMap(name);
  ExpandBindWildcards(zenith_directories, map);
  std::set<std::string> paths;
  std::set<std::string> other_paths;
  std::set<std::string> growing_sources;  // A publish can add an entry that binds one of these.
  bool has_bind_wildcard = false;
  bool has_unknown_keys = !map.is_complete;
  for (const AutofsLocation& entry : map.locations) {
    if (entry.key.starts_with('/') != directory.empty()) continue;
    const auto get_path = [&](const std::string& key) -> std::string {
      const std::filesystem::path path = std::filesystem::path(directory) / (key + entry.offset);
      return (path / "").lexically_normal().parent_path();
    };
    const auto substitute = [](const std::string& text, const std::string& key) {
      return key == "*" ? text : absl::StrReplaceAll(text, {{"&", key}});
    };
    const bool is_wildcard = entry.key == "*";
    const bool is_nested_map = entry.GetOption("fstype=") == "autofs";
    const std::string location = substitute(entry.location, entry.key);
    if (is_nested_map && !is_wildcard && depth < kMaxNestedMapDepth)
      AddMap(location, get_path(entry.key), zenith_directories, automounts, depth + 1);
    std::set<std::string> keys = ListZenithKeys(entry);
    for (const std::string& key : keys) automounts.mount_points.insert(get_path(key));
    const std::set<std::string> sources = FindBoundPaths(
        keys.empty() && !is_nested_map ? GetBindSource(location) : "", zenith_directories);
    for (const std::string& source : sources) {
      keys = is_wildcard ? FindKeys(source) : std::set{entry.key};
      for (const std::string& key : keys)
        automounts.bind_sources.emplace(get_path(key), substitute(source, key));
      has_bind_wildcard |= is_wildcard;
      if (is_wildcard || access(source.c_str(), F_OK) != 0) growing_sources.insert(source);
    }
    if (keys.empty() && sources.empty()) {
      has_unknown_keys |= is_wildcard;
      if (!is_wildcard) other_paths.insert(get_path(entry.key));
    }
    for (const std::string& key : keys) paths.insert(get_path(key));
  }
  if (directory.empty()) return;
  const bool is_mixed = (has_unknown_keys && !has_bind_wildcard) ||
                        (growing_sources.empty() && (paths.empty() || !other_paths.empty()));
  paths.merge(other_paths);
  if (is_mixed) {
    automounts.mixed_directories[directory] = paths;
    return;
  }
  // A job cannot receive only some of the directory's later mounts. So it gets none, and all
  // entries are mounted before it starts.
  automounts.mixed_directories.erase(directory);
  if (paths.empty()) paths.insert(directory);
  for (const std::string& source : growing_sources) {
    for (const std::string& path : paths) automounts.bind_sources.emplace(path, source);
  }
  automounts.exclusive_directories[directory] = paths;
}

bool HasOption(const FstabEntry& entry, std::initializer_list<std::string_view> names) {
  return entry.size() > 3 && std::ranges::any_of(SplitText(entry[3], ','), [&](auto option) {
           return std::ranges::find(names, option) != names.end();
         });
}

// Returns the name and directory of each map, as AddMap takes them. automount(8) gives the name as
// the source of its mounts.
std::set<std::pair<std::string, std::string>> ListMaps(const MountTable& table) {
  std::set<std::pair<std::string, std::string>> maps;
  for (const MountInfo& mount : table) {
    if (mount.type == "autofs" && !mount.HasFileSystemOption("offset"))
      maps.emplace(mount.source, mount.HasFileSystemOption("indirect") ? mount.mount_point : "");
  }
  return maps;
}

// Finds no bind entries, and so triggers no mount of their sources.
Automounts ListZenithEntries(const MountTable& table) {
  Automounts automounts;
  for (const FstabEntry& entry : ReadEntryFields("/etc/fstab")) {
    if (entry.size() < 3 || !IsZenithType(entry[2])) continue;
    const std::string mount_point = ResolvePath(UnescapeMountField(entry[1]));
    const bool is_automount = HasOption(entry, {"x-systemd.automount"});
    if (HasOption(entry, {"user", "users", "owner", "group"}) && !is_automount) continue;
    automounts.mount_points.insert(mount_point);
    automounts.fstab_mount_points.insert(mount_point);
    if (HasOption(entry, {"noauto"}) && !is_automount)
      automounts.optional_mount_points.insert(mount_point);
  }
  for (const auto& [name, directory] : ListMaps(table)) AddMap(name, directory, {}, automounts);
  return automounts;
}

}  // namespace

Automounts ListAutomounts(const MountTable& table) {
  Automounts automounts = ListZenithEntries(table);
  // The source of a bind entry may be in a mount of any other map.
  std::set<std::string> zenith_directories = automounts.mount_points;
  for (const MountInfo& mount : table) {
    if (mount.is_zenith()) zenith_directories.insert(mount.mount_point);
  }
  for (const auto& [name, directory] : ListMaps(table))
    AddMap(name, directory, zenith_directories, automounts);
  for (const FstabEntry& entry : ReadEntryFields("/etc/fstab")) {
    // No other entry can arrive in a running job.
    if (!HasOption(entry, {"bind", "rbind"}) || !HasOption(entry, {"x-systemd.automount"}))
      continue;
    for (const std::string& source :
         FindBoundPaths(UnescapeMountField(entry[0]), zenith_directories))
      automounts.bind_sources.emplace(ResolvePath(UnescapeMountField(entry[1])), source);
  }
  return automounts;
}

bool IsUnlistedAutomount(const MountTable& table, const std::string& mount_point) {
  const MountInfo* enclosing = FindEnclosingMount(table, mount_point);
  if (enclosing == nullptr || enclosing->type != "autofs") return false;
  // Only the outermost autofs mount is certain to exist when a job starts.
  const MountInfo* outermost = enclosing;
  for (const MountInfo& mount : table) {
    if (mount.type == "autofs" && GetRelativePath(outermost->mount_point, mount.mount_point))
      outermost = &mount;
  }
  return !ListZenithEntries({*outermost}).mount_points.contains(mount_point);
}

}  // namespace zenith
