#include "origin/initialize.h"

#include <absl/cleanup/cleanup.h>

#include <vector>

#include "base/clock.h"
#include "catalog/listing_builder.h"
#include "catalog/revision_index.h"
#include "origin/signing_keys.h"
#include "replica/record_file.h"
#include "replica/repository.h"
#include "replica/status_signature.h"

namespace zenith {
namespace {

Status CheckAbsent(FileSystem& file_system, const std::string& path) {
  const Status status = file_system.GetFileInfo(path).status();
  if (status.ok()) return AlreadyExistsError("{} already exists", Quote(path));
  return absl::IsNotFound(status) ? OkStatus() : status;
}

Status CommitFirstRevision(Repository& repository, const InitializeOptions& options,
                           const PrivateKey& root_key, const PrivateKey& signing_key,
                           const PrivateKey& publisher_key) {
  const ObjectWriter writer = [&repository](const ObjectRef& object, const std::string& bytes) {
    return repository.objects().Put(object.hash, bytes);
  };
  KeyList key_list;
  key_list.repository_name = options.repository_name;
  key_list.root_key = root_key.public_key();
  key_list.signing_keys = {signing_key.public_key()};
  key_list.publisher_keys = {{publisher_key.public_key(), "publisher", {TreePath()}}};

  Manifest manifest;
  manifest.repository_name = options.repository_name;
  manifest.publish_unix_seconds = GetUnixSeconds();
  manifest.lifetime_seconds = options.lifetime_seconds;
  manifest.format_version = options.format_version;
  ZENITH_ASSIGN_OR_RETURN(manifest.key_list,
                          WriteObject(writer, EncodeKeyList(key_list, root_key)));
  ZENITH_ASSIGN_OR_RETURN(
      manifest.root,
      WriteRootCatalog(writer, MakeDirectoryEntry("root", {manifest.publish_unix_seconds})));
  const TreeReader reader(std::bind_front(&ObjectStore::Get, &repository.objects()));
  RevisionIndex index = RevisionIndex::CreateEmpty(reader);
  ZENITH_RETURN_IF_ERROR(index.AddRevision(
      writer, {0, manifest.root, manifest.publish_unix_seconds, "origin", "", "initialize"}));
  ZENITH_ASSIGN_OR_RETURN(manifest.revision_index, index.Write(writer));
  return repository.Commit(EncodeManifest(manifest, signing_key));
}

}  // namespace

Status InitializeRepository(FileSystem& file_system, const InitializeOptions& options) {
  ZENITH_RETURN_IF_ERROR(ValidateRepositoryName(options.repository_name));
  ZENITH_RETURN_IF_ERROR(CheckKeyIsNotServed(options.key_directory, options.directory));
  const std::string manifest_path = GetManifestPath(options.directory);
  ZENITH_RETURN_IF_ERROR(CheckAbsent(file_system, manifest_path));
  ZENITH_RETURN_IF_ERROR(GetRealFileSystem().CreateDirectories(options.key_directory));

  // The keys come first, because a repository without them is useless and blocks a second attempt.
  std::vector<std::string> key_paths;
  const absl::Cleanup remove_unused_keys = [&] {
    if (!CheckAbsent(GetRealFileSystem(), manifest_path).ok()) return;
    for (const std::string& path : key_paths) {
      GetRealFileSystem().RemoveFile(path).IgnoreError();
      GetRealFileSystem().RemoveFile(MakePublicKeyPath(path)).IgnoreError();
    }
  };
  std::vector<PrivateKey> keys;
  for (const char* name : {"root.key", "signing.key", "publisher.key", kReplicaKeyFileName}) {
    const std::string path = options.key_directory + "/" + name;
    ZENITH_ASSIGN_OR_RETURN(PrivateKey key, GenerateKeyFiles(path));
    keys.push_back(std::move(key));
    key_paths.push_back(path);
  }
  ZENITH_ASSIGN_OR_RETURN(const std::unique_ptr<Repository> repository,
                          Repository::Open(&file_system, options.directory));
  ZENITH_RETURN_IF_ERROR(CheckAbsent(file_system, manifest_path));  // Now under the lock.
  MigrateNodeRecord(*repository);  // Deletes what an earlier version has marked.
  ZENITH_RETURN_IF_ERROR(WriteNodeRecord(
      *repository, {.role = replication::Role::kOrigin, .requires_signatures = true}));
  return CommitFirstRevision(*repository, options, keys[0], keys[1], keys[2]);
}

std::string MakePublicKeyPath(const std::string& private_key_path) {
  constexpr std::string_view kSuffix = ".key";
  const size_t suffix_size = private_key_path.ends_with(kSuffix) ? kSuffix.size() : 0;
  return private_key_path.substr(0, private_key_path.size() - suffix_size) + ".pub";
}

StatusOr<PrivateKey> GenerateKeyFiles(const std::string& path) {
  FileSystem& file_system = GetRealFileSystem();
  const std::string public_key_path = MakePublicKeyPath(path);
  ZENITH_RETURN_IF_ERROR(CheckAbsent(file_system, path));
  ZENITH_RETURN_IF_ERROR(CheckAbsent(file_system, public_key_path));
  ZENITH_RETURN_IF_ERROR(CheckCryptographySupport());
  PrivateKey key = PrivateKey::Generate();
  ZENITH_RETURN_IF_ERROR(key.Save(path));
  const Status status =
      WriteFileDurably(file_system, public_key_path, key.public_key().ToFileContent());
  if (status.ok()) return key;
  file_system.RemoveFile(path).IgnoreError();
  return status;
}

}  // namespace zenith
