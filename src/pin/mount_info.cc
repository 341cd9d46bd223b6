#include "pin/mount_info.h"

#include <fcntl.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <array>
#include <cstdio>

#include "base/file_descriptor.h"

namespace zenith {
namespace {

std::optional<std::string> ReadProcessFile(const std::string& name) {
  const FileDescriptor file(open(("/proc/self/" + name).c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_valid()) return std::nullopt;
  std::string content;
  std::array<char, 4096> buffer;
  ssize_t size = 0;
  while ((size = read(file.get(), buffer.data(), buffer.size())) > 0)
    content.append(buffer.data(), size);
  if (size < 0) return std::nullopt;
  return content;
}

// Removes the text up to and including `separator` from `text`, and returns it without `separator`.
std::string_view TakeField(std::string_view& text, std::string_view separator) {
  const std::string_view field = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(text.size(), field.size() + separator.size()));
  return field;
}

int TakeNumber(std::string_view& text, std::string_view separator) {
  return std::atoi(std::string(TakeField(text, separator)).c_str());
}

MountInfo ParseMountLine(std::string_view line) {
  MountInfo mount;
  mount.id = TakeNumber(line, " ");
  mount.parent_id = TakeNumber(line, " ");
  const int major_number = TakeNumber(line, ":");
  mount.device_number = makedev(major_number, TakeNumber(line, " "));
  mount.root = UnescapeMountField(TakeField(line, " "));
  constexpr std::string_view kRemovedSuffix = "//deleted";
  mount.is_root_removed = mount.root.ends_with(kRemovedSuffix);
  if (mount.is_root_removed) mount.root.resize(mount.root.size() - kRemovedSuffix.size());
  mount.mount_point = UnescapeMountField(TakeField(line, " "));
  std::string_view mount_fields = TakeField(line, " - ");
  mount.mount_options = TakeField(mount_fields, " ");
  mount.type = TakeField(line, " ");
  mount.source = UnescapeMountField(TakeField(line, " "));
  mount.file_system_options = line;
  return mount;
}

}  // namespace

std::optional<MountTable> ReadMountTable() {
  const std::optional<std::string> content = ReadProcessFile("mountinfo");
  if (!content) return std::nullopt;
  return ParseMountTable(*content);
}

MountTable ParseMountTable(std::string_view text) {
  MountTable table;
  while (!text.empty()) table.push_back(ParseMountLine(TakeField(text, "\n")));
  return table;
}

const MountInfo* FindMountById(const MountTable& table, int id) {
  const auto found = std::ranges::find(table, id, &MountInfo::id);
  return found != table.end() ? &*found : nullptr;
}

const MountInfo* FindMountOfDescriptor(const MountTable& table, int descriptor) {
  const std::string content = ReadProcessFile("fdinfo/" + std::to_string(descriptor)).value_or("");
  std::string_view text = content;
  TakeField(text, "\nmnt_id:");
  return text.empty() ? nullptr : FindMountById(table, TakeNumber(text, "\n"));
}

const MountInfo& FindBottomMount(const MountTable& table, const MountInfo& mount) {
  const MountInfo* bottom = &mount;
  for (size_t depth = 0; depth < table.size(); ++depth) {
    const MountInfo* parent = FindMountById(table, bottom->parent_id);
    if (parent == nullptr || parent->device_number != mount.device_number ||
        parent->mount_point != mount.mount_point) {
      break;
    }
    bottom = parent;
  }
  return *bottom;
}

bool IsLiveTreeMount(const MountTable& table, const MountInfo& mount) {
  return mount.is_zenith() && !GetRelativePath(FindBottomMount(table, mount).root, "/.zenith");
}

std::optional<std::string> GetRelativePath(std::string_view path, std::string_view directory) {
  if (path == directory) return ".";
  const std::string prefix = directory == "/" ? "/" : std::string(directory) + "/";
  if (!path.starts_with(prefix)) return std::nullopt;
  return std::string(path.substr(prefix.size()));
}

std::string EscapeMountField(std::string_view text) {
  std::string field;
  for (const unsigned char character : text) {
    std::array<char, 5> escaped = {static_cast<char>(character)};
    if (character <= ' ' || character == '\\')
      std::snprintf(escaped.data(), escaped.size(), "\\%03o", character);
    field += escaped.data();
  }
  return field;
}

std::string UnescapeMountField(std::string_view field) {
  std::string text(TakeField(field, "\\"));
  while (!field.empty()) {
    const std::string digits(field.substr(0, 3));
    text += static_cast<char>(std::strtol(digits.c_str(), nullptr, 8));
    field.remove_prefix(digits.size());
    text += TakeField(field, "\\");
  }
  return text;
}

}  // namespace zenith
