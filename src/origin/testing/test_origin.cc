#include "origin/testing/test_origin.h"

#include "catalog/listing_builder.h"
#include "catalog/tree_diff.h"
#include "format/catalog_codec.h"
#include "origin/initialize.h"
#include "origin/key_list_edits.h"
#include "replica/repository.h"

namespace zenith {

Entry TestUpload::AddFile(std::string name, const std::vector<std::string>& chunks) {
  Entry file;
  file.name = std::move(name);
  Hasher hasher;
  std::string pack;
  std::vector<BlockRef> blocks;
  for (const std::string& chunk : chunks) {
    const std::string stored = EncodeBlock(chunk, 1);
    blocks.push_back({{},
                      static_cast<uint32_t>(pack.size()),
                      static_cast<uint32_t>(stored.size()),
                      static_cast<uint32_t>(chunk.size()),
                      ComputeHash(stored)});
    pack += stored;
    hasher.Update(chunk);
    file.size += chunk.size();
  }
  file.content_hash = hasher.Finish();
  if (pack.empty()) return file;
  const ObjectRef pack_ref = AddObject(UploadObject::Kind::kPack, std::move(pack));
  for (BlockRef& block : blocks) {
    block.pack = pack_ref;
    file.extents.push_back({block, 0, block.content_size});
  }
  return file;
}

ObjectRef TestUpload::AddCatalog(std::string bytes) {
  const bool is_page = IsExtentPage(bytes);
  return AddObject(is_page ? UploadObject::Kind::kExtentPage : UploadObject::Kind::kCatalog,
                   std::move(bytes));
}

ObjectRef TestUpload::AddDirectory(std::vector<Entry> children) {
  const ObjectWriter writer = [this](const ObjectRef&, std::string bytes) {
    AddCatalog(std::move(bytes));
    return OkStatus();
  };
  ListingBuilder builder(writer);
  for (Entry& child : children) EXPECT_OK(builder.AddEntry(std::move(child)));
  Entry directory = MakeDirectoryEntry("root");
  directory.listing = builder.Finish().value();
  return WriteRootCatalog(writer, std::move(directory)).value();
}

ObjectRef TestUpload::AddFiles(const std::map<std::string, std::string>& files) {
  std::vector<Entry> children;
  children.reserve(files.size());
  for (const auto& [name, content] : files) children.push_back(AddFile(name, {content}));
  return AddDirectory(std::move(children));
}

ObjectRef TestUpload::AddObject(UploadObject::Kind kind, std::string bytes) {
  const std::string& buffer = buffers_.emplace_back(std::move(bytes));
  return objects_.emplace_back(UploadObject{kind, MakeObjectRef(buffer), buffer}).ref;
}

void OriginTest::SetUp() {
  options_.directory = directory_.GetPath("origin");
  options_.signing_key_paths = {directory_.GetPath("keys/signing.key")};
  ASSERT_OK(InitializeRepository(file_system_, {.directory = options_.directory,
                                                .repository_name = "test",
                                                .key_directory = directory_.GetPath("keys"),
                                                .format_version = 1}));
  // Unlike 127.0.0.1, no other test binds this address, so the port stays free during a restart.
  const std::string random = GenerateRandomBytes(2);
  options_.listen_address.host =
      fmt::format("127.{}.{}.2", static_cast<uint8_t>(random[0]), static_cast<uint8_t>(random[1]));
  ASSERT_OK(RestartOrigin());
  url_ = server_->url();
  options_.listen_address = ParseUrl(url_).value().authority;
}

Status OriginTest::RestartOrigin() {
  server_.reset();
  ZENITH_ASSIGN_OR_RETURN(server_, OriginServer::Start(file_system_, options_));
  return OkStatus();
}

StatusOr<std::unique_ptr<OriginClient>> OriginTest::TryBegin(OriginClientOptions options,
                                                             const PrivateKey* key) {
  if (options.url.empty()) options.url = url_;
  options.trust.default_root_path = directory_.GetPath("keys/root.pub");
  return OriginClient::Begin(std::move(options), key != nullptr ? *key : LoadKey("publisher"));
}

std::unique_ptr<OriginClient> OriginTest::Begin(OriginClientOptions options,
                                                const PrivateKey* key) {
  return TryBegin(std::move(options), key).value();
}

StatusOr<CommitReply> OriginTest::Publish(OriginClient& client, const TreePath& path,
                                          const std::map<std::string, std::string>& files) {
  TestUpload upload;
  const ObjectRef root = upload.AddFiles(files);
  return client.Commit({Operation::MakePut(path, root)}, upload.objects());
}

StatusOr<CommitReply> OriginTest::ChangeKeys(const std::function<Status(KeyList&)>& edit) {
  const PrivateKey root_key = LoadKey("root");
  ZENITH_ASSIGN_OR_RETURN(const auto client, TryBegin({}, &root_key));
  const ObjectRef object = client->base_manifest().key_list;
  ZENITH_ASSIGN_OR_RETURN(const std::string bytes, client->GetObject(object));
  ZENITH_ASSIGN_OR_RETURN(KeyList list, DecodeKeyList(bytes));
  list = MakeNextKeyList(std::move(list), object);
  ZENITH_RETURN_IF_ERROR(edit(list));
  return client->Commit({Operation::MakeSetKeyList(EncodeKeyList(list, root_key))});
}

PrivateKey OriginTest::AddPublisher(const std::string& name, const TreePath& prefix) {
  PrivateKey key = PrivateKey::Generate();
  EXPECT_OK(ChangeKeys([&](KeyList& list) {
    return AddPublisherKey(list, {key.public_key(), name, {prefix}});
  }));
  return key;
}

Manifest OriginTest::ReadManifest() const {
  const std::string path = GetManifestPath(options_.directory);
  return DecodeManifest(ReadFile(GetRealFileSystem(), path, kMaxManifestBytes).value()).value();
}

std::string OriginTest::GetObjectFilePath(const Hash& hash) const {
  return options_.directory + "/" + GetObjectPath(hash);
}

StatusOr<std::map<std::string, std::string>> OriginTest::ReadTree() const {
  const ObjectLoader loader = [this](const ObjectRef& object) {
    return ReadFile(GetRealFileSystem(), GetObjectFilePath(object.hash), object.size);
  };
  const TreeReader reader(loader);
  std::map<std::string, std::string> files;
  const auto read_file = [&](const TreePath& path, const Entry*,
                             const Entry* entry) -> StatusOr<bool> {
    if (!entry->is_file()) return true;
    std::string& content = files[FormatTreePath(path)];
    ZENITH_ASSIGN_OR_RETURN(const auto extents, reader.GetExtents(*entry, 0, entry->size));
    for (const auto& [file_offset, extent] : extents) {
      content.resize(file_offset + (extent.block ? 0 : extent.length));
      if (!extent.block) continue;
      ZENITH_ASSIGN_OR_RETURN(const std::string pack,
                              LoadVerifiedObject(loader, extent.block->pack));
      ZENITH_ASSIGN_OR_RETURN(const std::string block,
                              DecodeBlock(*extent.block, pack.substr(extent.block->pack_offset,
                                                                     extent.block->stored_size)));
      content += block.substr(extent.block_offset, extent.length);
    }
    return false;
  };
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr root, reader.LoadRoot(ReadManifest().root));
  ZENITH_RETURN_IF_ERROR(DiffTrees(reader, nullptr, root.get(), read_file));
  return files;
}

PrivateKey OriginTest::LoadKey(const std::string& name) const {
  return PrivateKey::Load(directory_.GetPath("keys/" + name + ".key")).value();
}

}  // namespace zenith
