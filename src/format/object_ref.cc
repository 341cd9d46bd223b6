#include "format/object_ref.h"

namespace zenith {
namespace {

constexpr std::string_view kObjectDirectory = "objects/";

}  // namespace

ObjectRef MakeObjectRef(std::string_view bytes) { return {ComputeHash(bytes), bytes.size()}; }

Status VerifyObject(const ObjectRef& ref, std::string_view bytes) {
  if (bytes.size() != ref.size) {
    return DataLossError("object {} has {} bytes, expected {}", ref.hash, bytes.size(), ref.size);
  }
  if (const Hash actual = ComputeHash(bytes); actual != ref.hash) {
    return DataLossError("object {} fails verification: its bytes hash to {}", ref.hash, actual);
  }
  return OkStatus();
}

StatusOr<std::string> LoadVerifiedObject(const ObjectLoader& loader, const ObjectRef& ref) {
  ZENITH_ASSIGN_OR_RETURN(std::string bytes, loader(ref));
  ZENITH_RETURN_IF_ERROR(VerifyObject(ref, bytes));
  return bytes;
}

StatusOr<ObjectRef> WriteObject(const ObjectWriter& writer, std::string bytes) {
  const ObjectRef ref = MakeObjectRef(bytes);
  ZENITH_RETURN_IF_ERROR(writer(ref, std::move(bytes)));
  return ref;
}

std::string GetObjectPath(const Hash& hash) {
  return std::string(kObjectDirectory) + hash.ToHex().insert(2, "/");
}

std::optional<Hash> ParseObjectPath(std::string_view path) {
  constexpr size_t kLength = kObjectDirectory.size() + 2 * Hash::kSize + 1;
  if (path.size() < kLength) return std::nullopt;
  if (path.size() > kLength && path[path.size() - kLength - 1] != '/') return std::nullopt;
  path = path.substr(path.size() - kLength);
  if (!path.starts_with(kObjectDirectory)) return std::nullopt;
  std::string digits(path.substr(kObjectDirectory.size()));
  if (digits[2] != '/') return std::nullopt;
  const std::optional<std::string> raw = DecodeHex(digits.erase(2, 1));
  return raw ? std::optional(Hash::FromBytes(*raw)) : std::nullopt;
}

}  // namespace zenith
