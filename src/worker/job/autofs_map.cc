#include "worker/job/autofs_map.h"

#include <sys/stat.h>

#include <fstream>
#include <set>
#include <sstream>

#include "base/text.h"

namespace zenith {
namespace {

// The grammar is: KEY [-OPTIONS]... {[/OFFSET [-OPTIONS]...] LOCATION...}...
void AddEntry(const std::vector<std::string>& fields, AutofsMap& map) {
  AutofsLocation entry = {.key = fields[0]};
  std::string common_options;
  for (size_t index = 1; index < fields.size(); ++index) {
    const std::string& field = fields[index];
    if (field.starts_with('-')) {
      entry.options += "," + field.substr(1);
      if (entry.offset.empty()) common_options = entry.options;
    } else if (field.starts_with('/') && index + 1 < fields.size()) {
      entry.offset = field;
      entry.options = common_options;
    } else {
      entry.location = field;
      map.locations.push_back(entry);
    }
  }
}

void AddMapFile(std::string name, std::set<std::string>& visited_paths, AutofsMap& map) {
  for (const std::string_view prefix : {"file:", "file,sun:", ":"}) {
    if (name.starts_with(prefix)) name.erase(0, prefix.size());
  }
  const std::string path = name.starts_with('/') ? name : "/etc/" + name;
  // A map that includes its own name continues in the next source of nsswitch.conf.
  struct stat attributes = {};
  if (!visited_paths.insert(path).second || stat(path.c_str(), &attributes) != 0 ||
      !S_ISREG(attributes.st_mode) || (attributes.st_mode & S_IXUSR) != 0) {
    map.is_complete = false;
    return;
  }
  for (std::vector<std::string>& fields : ReadEntryFields(path)) {
    for (std::string& field : fields)
      std::erase_if(field, [](char character) { return character == '\\' || character == '"'; });
    if (fields[0].starts_with('+')) {
      AddMapFile(fields[0].substr(1), visited_paths, map);
    } else {
      AddEntry(fields, map);
    }
  }
}

}  // namespace

std::string AutofsLocation::GetOption(std::string_view prefix) const {
  std::string value;
  for (const std::string_view option : SplitText(options, ',')) {
    if (option.starts_with(prefix)) value = option.substr(prefix.size());
  }
  return value;
}

AutofsMap ReadAutofsMap(const std::string& name) {
  AutofsMap map;
  std::set<std::string> visited_paths;
  AddMapFile(name, visited_paths, map);
  return map;
}

std::vector<std::vector<std::string>> ReadEntryFields(const std::string& path) {
  std::vector<std::vector<std::string>> entries(1);
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    const bool is_continued = line.ends_with('\\');
    std::istringstream fields(line.substr(0, line.size() - is_continued));
    for (std::string field; fields >> field && !field.starts_with('#');)
      entries.back().push_back(field);
    if (!is_continued) entries.emplace_back();
  }
  std::erase(entries, std::vector<std::string>());
  return entries;
}

}  // namespace zenith
