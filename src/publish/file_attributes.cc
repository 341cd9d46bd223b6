#include "publish/file_attributes.h"

#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>

#include "base/text.h"
#include "publish/source.h"

namespace zenith {
namespace {

// The C library has neither wrappers nor numbers for these. They are equal on x86-64 and arm64.
constexpr int kGetXattrAtNumber = 464;
constexpr int kListXattrAtNumber = 465;

ssize_t GetAttribute(const AttributePath& file, const char* name, char* buffer, size_t size) {
  if (file.directory_descriptor == AT_FDCWD)
    return lgetxattr(file.path.c_str(), name, buffer, size);
  const struct {
    uint64_t value;
    uint32_t size;
    uint32_t flags;
  } arguments{reinterpret_cast<uintptr_t>(buffer), static_cast<uint32_t>(size), 0};
  return syscall(kGetXattrAtNumber, file.directory_descriptor, file.path.c_str(),
                 AT_SYMLINK_NOFOLLOW, name, &arguments, sizeof(arguments));
}

ssize_t ListAttributes(const AttributePath& file, char* buffer, size_t size) {
  if (file.directory_descriptor == AT_FDCWD) return llistxattr(file.path.c_str(), buffer, size);
  return syscall(kListXattrAtNumber, file.directory_descriptor, file.path.c_str(),
                 AT_SYMLINK_NOFOLLOW, buffer, size);
}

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

bool HasRelativeAttributeCalls() {
  // The kernel refuses the flags. A seccomp filter answers ENOSYS or EPERM.
  const auto has_call = [](int number) {
    return syscall(number, AT_FDCWD, "/", ~0U, nullptr, nullptr, size_t{0}) < 0 && errno == EINVAL;
  };
  static const bool has_calls = has_call(kGetXattrAtNumber) && has_call(kListXattrAtNumber);
  return has_calls;
}

std::optional<std::string> ReadAttribute(const AttributePath& file, const char* name) {
  return ReadSizedValue(
      [&](char* buffer, size_t size) { return GetAttribute(file, name, buffer, size); });
}

std::optional<LocalAttributes> ReadLocalAttributes(const AttributePath& file) {
  const std::optional<std::string> list =
      ReadSizedValue([&](char* buffer, size_t size) { return ListAttributes(file, buffer, size); });
  if (!list) return errno == ENOTSUP ? std::optional(LocalAttributes()) : std::nullopt;
  LocalAttributes attributes;
  const std::vector<std::string_view> names = SplitText(*list, '\0');
  const bool is_cvmfs = std::ranges::count(names, kCvmfsAttribute) > 0;
  for (const std::string_view name : names) {
    if (is_cvmfs || !IsUserAttribute(name)) {
      attributes.has_other_attributes |= IsSignificantAttribute(name);
      attributes.has_unknown_acl |= IsUnknownAclAttribute(name);
      continue;
    }
    std::optional<std::string> value = ReadAttribute(file, std::string(name).c_str());
    if (!value) return std::nullopt;
    attributes.user_attributes.emplace(name, *std::move(value));
  }
  return attributes;
}

}  // namespace zenith
