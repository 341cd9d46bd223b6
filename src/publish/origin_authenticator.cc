#include "publish/origin_authenticator.h"

#include <set>

#include "base/file_system.h"
#include "base/state_directory.h"
#include "base/text.h"
#include "format/trust.h"

namespace zenith {
namespace {

StatusOr<std::string> FindRecordPath(const std::string& url, const PublicKey& publisher) {
  ZENITH_ASSIGN_OR_RETURN(const std::string directory, FindStateDirectory("zenith-publisher"));
  return directory + "/" + ComputeHash(publisher.ToHex() + url).ToHex();
}

// Concurrent commands may write the same record.
Status WriteRecordFile(const std::string& url, const PublicKey& publisher,
                       std::string_view content) {
  ZENITH_ASSIGN_OR_RETURN(const std::string path, FindRecordPath(url, publisher));
  FileSystem& file_system = GetRealFileSystem();
  const std::string staged_path = path + "." + EncodeHex(GenerateRandomBytes(8));
  ZENITH_RETURN_IF_ERROR(file_system.CreateDirectories(GetParentPath(path)));
  ZENITH_RETURN_IF_ERROR(WriteFileDurably(file_system, staged_path, content));
  return file_system.RenameFile(staged_path, path);
}

// Decodes `record`, after reading it from `path` if it is empty.
StatusOr<std::optional<KeyList>> LoadRecord(const StatusOr<std::string>& path,
                                            std::string& record) {
  if (!record.empty()) return DecodeKeyList(record);
  FileSystem& file_system = GetRealFileSystem();
  if (!path.ok() || !file_system.GetFileInfo(*path).ok()) return std::nullopt;
  ZENITH_ASSIGN_OR_RETURN(std::string bytes, ReadFile(file_system, *path, kMaxKeyListBytes));
  StatusOr<KeyList> list = DecodeKeyList(bytes);
  if (!list.ok()) {
    return DataLossError("the recorded key list {} is corrupt; delete it", Quote(*path));
  }
  record = std::move(bytes);
  return *std::move(list);
}

std::string DescribeRecordRemedy(const StatusOr<std::string>& path) {
  if (!path.ok()) return "";
  return fmt::format(
      "; if the origin has lost a key change, repeat it; if the repository was replaced, delete {}",
      Quote(*path));
}

// `recorded` is the newer list if `presented` is a replay, or the origin has lost a key change.
std::vector<PublicKey> ListValidSigningKeys(const KeyList& presented,
                                            const std::optional<KeyList>& recorded) {
  std::vector<PublicKey> keys = presented.signing_keys;
  if (!recorded) return keys;
  if (recorded->root_key == presented.root_key) {
    keys.insert(keys.end(), recorded->signing_keys.begin(), recorded->signing_keys.end());
  }
  for (const KeyList* list : {&presented, &*recorded}) {
    for (const auto& revoked : list->revoked_signing_keys) std::erase(keys, revoked.key);
  }
  return keys;
}

}  // namespace

std::string GetDefaultRootPath(const std::string& key_path) {
  return GetParentPath(key_path) + "/root.pub";
}

OriginAuthenticator::OriginAuthenticator(OriginTrustOptions options, std::string url,
                                         const PublicKey& publisher)
    : options_(std::move(options)), url_(std::move(url)), publisher_(publisher) {
  if (options_.persists_record) record_path_ = FindRecordPath(url_, publisher);
}

StatusOr<std::vector<PublicKey>> OriginAuthenticator::AuthenticateSession(
    std::string_view manifest, const ResponseSignatures& signatures, const ObjectLoader& loader) {
  if (options_.skips_verification) return std::vector<PublicKey>();
  ZENITH_ASSIGN_OR_RETURN(const std::optional<KeyList> recorded, LoadRecord(record_path_, record_));
  std::optional<PublicKey> root = options_.trusted_root;
  if (!root && recorded) root = recorded->root_key;
  if (!root && GetRealFileSystem().GetFileInfo(options_.default_root_path).ok()) {
    ZENITH_ASSIGN_OR_RETURN(root, PublicKey::Load(options_.default_root_path));
  }
  if (signatures.header.empty()) {
    return UnavailableError(
        "the response of {} is not signed: the origin needs an upgrade from 0.3.0 or earlier, or "
        "the response is forged; --allow-unverified-origin accepts it",
        url_);
  }

  ZENITH_ASSIGN_OR_RETURN(const Manifest decoded, DecodeManifest(manifest));
  ZENITH_ASSIGN_OR_RETURN(const std::string list_bytes, decoded.key_list == MakeObjectRef(record_)
                                                            ? record_
                                                            : loader(decoded.key_list));
  ZENITH_ASSIGN_OR_RETURN(const KeyList list, DecodeKeyList(list_bytes));
  // The root key may repeat its own rotation, if the origin has lost that.
  if (!options_.trusted_root && list.root_key == publisher_) root = publisher_;
  const auto load_list = [&](const ObjectRef& object) {
    return object == decoded.key_list ? list_bytes : loader(object);
  };
  const Status status =
      VerifyManifest(manifest, root.value_or(publisher_), nullptr, load_list).status();
  if (absl::IsUnauthenticated(status) && !options_.trusted_root) {
    if (recorded)
      return UnauthenticatedError("{}{}", GetMessage(status), DescribeRecordRemedy(record_path_));
    return UnauthenticatedError(
        "cannot verify the origin {} with {}: {}; give the repository's root.pub as --trust, or "
        "else pass --allow-unverified-origin",
        url_, Quote(options_.default_root_path), root ? GetMessage(status) : "no such file");
  }
  ZENITH_RETURN_IF_ERROR(status);
  if (list.root_key != publisher_) ZENITH_RETURN_IF_ERROR(EnforceRootRotation(manifest, load_list));

  std::vector<PublicKey> keys = ListValidSigningKeys(list, recorded);
  if (options_.list_next_signing_keys && !signatures.IsSignedByAny(keys)) {
    keys = options_.list_next_signing_keys(list);
    std::erase_if(keys, std::bind_front(&KeyList::HasSigningKey, &list));
  }
  if (!signatures.IsSignedByAny(keys)) {
    return UnavailableError(
        "the response of {} is forged, or none of the origin's --key files holds a signing key "
        "that is listed and not revoked{}",
        url_,
        signatures.IsSignedByAny(list.signing_keys) ? DescribeRecordRemedy(record_path_) : "");
  }
  verified_root_ = root;
  if (list_bytes != record_ || (root && root != list.root_key)) SaveRecord(list_bytes);
  return keys;
}

Status OriginAuthenticator::EnforceRootRotation(std::string_view manifest,
                                                const ObjectLoader& loader) const {
  if (!options_.trusted_root || !options_.persists_record) return OkStatus();
  const StatusOr<std::string> path = FindRecordPath(url_, *options_.trusted_root);
  std::string bytes;
  ZENITH_ASSIGN_OR_RETURN(const std::optional<KeyList> recorded, LoadRecord(path, bytes));
  if (!recorded || recorded->root_key == *options_.trusted_root) return OkStatus();
  Status status = VerifyManifest(manifest, recorded->root_key, nullptr, loader).status();
  if (!absl::IsUnauthenticated(status)) return status;
  return UnauthenticatedError("the root key of --trust was replaced, and {}{}", GetMessage(status),
                              DescribeRecordRemedy(path));
}

void OriginAuthenticator::SaveRecord(const std::string& key_list) {
  // A root key is used so rarely that it would often have no record. That of a former one names
  // its successor.
  std::set<PublicKey> keys = {publisher_, verified_root_.value_or(publisher_)};
  record_ = key_list;
  if (const StatusOr<KeyList> list = DecodeKeyList(record_); list.ok()) keys.insert(list->root_key);
  if (!options_.persists_record) return;
  // The session is verified already, and a later one that cannot verify the origin is refused.
  for (const PublicKey& key : keys) WriteRecordFile(url_, key, record_).IgnoreError();
}

}  // namespace zenith
