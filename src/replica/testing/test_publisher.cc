#include "replica/testing/test_publisher.h"

#include "catalog/listing_builder.h"
#include "format/catalog_codec.h"
#include "replica/integrity_check.h"

namespace zenith {

TestPublisher::TestPublisher() {
  KeyList key_list;
  key_list.repository_name = "test";
  key_list.root_key = root_key_.public_key();
  key_list.signing_keys = {signing_key_.public_key()};
  key_list_ = WriteObject(objects_.GetWriter(), EncodeKeyList(key_list, root_key_)).value();
}

ObjectRef TestPublisher::WriteRelease(int seed) {
  std::vector<Entry> files(kFilesPerRelease);
  for (int index = 0; index < kFilesPerRelease; ++index) {
    const std::string content = fmt::format("file {} of release {}", index, seed);
    const auto size = static_cast<uint32_t>(content.size());
    const ObjectRef pack = WriteObject(objects_.GetWriter(), content + "unused").value();
    Entry& file = files[index];
    file.name = fmt::format("file{}", index);
    file.size = size;
    file.content_hash = ComputeHash(content);
    file.extents = {{BlockRef{pack, 0, size, size, file.content_hash}, 0, size}};
  }
  const std::string catalog = EncodeCatalog(*Listing::FromEntries(std::move(files)));
  return WriteObject(objects_.GetWriter(), catalog).value();
}

std::string TestPublisher::Publish(const std::map<std::string, int>& releases, bool keep_history) {
  std::vector<Entry> directories;
  for (const auto& [name, seed] : releases) {
    const ObjectRef catalog = WriteRelease(seed);
    directories.push_back(MakeDirectoryEntry(name));
    directories.back().listing =
        Listing::FromShards({MakeShard(catalog, *reader_.LoadCatalog(catalog).value())});
  }
  Entry root = MakeDirectoryEntry("");
  root.listing = Listing::FromEntries(std::move(directories));

  const ObjectWriter writer = objects_.GetWriter();
  Manifest manifest;
  manifest.repository_name = "test";
  manifest.revision = next_revision_++;
  manifest.root = WriteRootCatalog(writer, root).value();
  manifest.key_list = key_list_;
  if (!keep_history) index_ = RevisionIndex::CreateEmpty(reader_);
  ZENITH_CHECK(index_.AddRevision(writer, {manifest.revision, manifest.root}).ok());
  manifest.revision_index = index_.Write(writer).value();
  return EncodeManifest(manifest, signing_key_);
}

Status VerifyHead(Repository& repository) {
  const auto head = repository.GetHead();
  if (head == nullptr) return NotFoundError("the repository has no manifest");
  Status first_error;
  CheckOptions options;
  options.load_object = [&](const ObjectRef& object) { return repository.objects().Get(object); };
  options.handle_error = [&](const ObjectRef&, const Status& problem) {
    first_error.Update(problem);
    return problem;
  };
  ZENITH_RETURN_IF_ERROR(CheckObjects(head->manifest, options).status());
  return first_error;
}

size_t CountStoredObjects(Repository& repository) {
  ObjectStore& objects = repository.objects();
  ZENITH_CHECK(objects.Sync(objects.GetLostObjectCount()).ok());
  size_t count = 0;
  for (size_t bucket = 0; bucket < ObjectStore::kBucketCount; ++bucket) {
    count += objects.ListBucket(bucket).value().size();
  }
  return count;
}

}  // namespace zenith
