#include "publish/file_attributes.h"

#include <sys/xattr.h>

#include <algorithm>
#include <cerrno>

#include "base/text.h"
#include "publish/source.h"

namespace zenith {
namespace {

// A CernVM-FS client can list its own state, such as this name, as attributes of every file.
constexpr std::string_view kCvmfsAttribute = "user.fqrn";

// `read` takes a buffer and its size, as getxattr(2) does.
std::optional<std::string> ReadSizedValue(auto read) {
  ssize_t size = read(nullptr, 0);
  std::string value(std::max<ssize_t>(size, 0), '\0');
  if (size > 0) size = read(value.data(), value.size());
  if (size < 0) return std::nullopt;
  value.resize(size);
  return value;
}

}  // namespace

std::optional<std::string> ReadAttribute(const std::string& path, const char* name) {
  return ReadSizedValue(
      [&](char* buffer, size_t size) { return lgetxattr(path.c_str(), name, buffer, size); });
}

std::optional<LocalAttributes> ReadLocalAttributes(const std::string& path) {
  const std::optional<std::string> list = ReadSizedValue(
      [&](char* buffer, size_t size) { return llistxattr(path.c_str(), buffer, size); });
  if (!list) return errno == ENOTSUP ? std::optional(LocalAttributes()) : std::nullopt;
  LocalAttributes attributes;
  const std::vector<std::string_view> names = SplitText(*list, '\0');
  const bool is_cvmfs = std::ranges::count(names, kCvmfsAttribute) > 0;
  for (const std::string_view name : names) {
    if (is_cvmfs || !IsUserAttribute(name)) {
      attributes.has_other_attributes |= IsSignificantAttribute(name);
      continue;
    }
    std::optional<std::string> value = ReadAttribute(path, std::string(name).c_str());
    if (!value) return std::nullopt;
    attributes.user_attributes.emplace(name, *std::move(value));
  }
  return attributes;
}

}  // namespace zenith
