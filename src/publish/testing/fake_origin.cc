#include "publish/testing/fake_origin.h"

#include <algorithm>

#include "catalog/listing_builder.h"
#include "catalog/tree_diff.h"
#include "catalog/tree_operations.h"
#include "format/key_list.h"

namespace zenith {

FakeOrigin::FakeOrigin() {
  const KeyList key_list{.repository_name = "test",
                         .root_key = root_key_.public_key(),
                         .signing_keys = {PrivateKey::Generate().public_key()}};
  manifest_.key_list =
      WriteObject(objects_.GetWriter(), EncodeKeyList(key_list, root_key_)).value();
  manifest_.root = WriteRootCatalog(objects_.GetWriter(), MakeDirectoryEntry("")).value();
}

StatusOr<std::string> FakeOrigin::GetObject(const ObjectRef& object) {
  return objects_.GetLoader()(object);
}

StatusOr<std::vector<std::vector<Extent>>> FakeOrigin::FindContent(std::span<const Hash> hashes) {
  std::vector<std::vector<Extent>> copies;
  for (const Hash& hash : hashes) {
    const auto found = copies_.find(hash);
    copies.push_back(found == copies_.end() ? std::vector<Extent>() : found->second);
  }
  return copies;
}

StatusOr<std::vector<ObjectRef>> FakeOrigin::FindMissingObjects(
    std::span<const ObjectRef> objects) {
  std::vector<ObjectRef> missing;
  std::ranges::copy_if(objects, std::back_inserter(missing),
                       [this](const ObjectRef& object) { return !GetObject(object).ok(); });
  return missing;
}

Status FakeOrigin::Upload(std::span<const UploadObject> objects) {
  ZENITH_RETURN_IF_ERROR(upload_error_);
  for (const UploadObject& object : objects) {
    ZENITH_RETURN_IF_ERROR(VerifyObject(object.ref, object.bytes));
    ZENITH_RETURN_IF_ERROR(objects_.GetWriter()(object.ref, std::string(object.bytes)));
  }
  return OkStatus();
}

StatusOr<CommitReply> FakeOrigin::Commit(std::vector<Operation> operations,
                                         std::span<const UploadObject> last_objects,
                                         std::optional<uint64_t> /*base_revision*/) {
  ZENITH_RETURN_IF_ERROR(Upload(last_objects));
  ZENITH_RETURN_IF_ERROR(commit_error_);
  for (const Operation& operation : operations) {
    if (!operation.AddsContent()) continue;
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr entry, reader_.LoadRoot(operation.root_catalog));
    ZENITH_RETURN_IF_ERROR(VerifyTree(*entry));
  }
  ZENITH_ASSIGN_OR_RETURN(const Entry root,
                          ApplyTreeOperations({reader_, objects_.GetWriter(), manifest_,
                                               manifest_.revision, manifest_.root},
                                              operations));
  const ObjectRef old_root = manifest_.root;
  ZENITH_ASSIGN_OR_RETURN(manifest_.root, WriteRootCatalog(objects_.GetWriter(), root));
  return CommitReply{CommitReply::State::kConfirmed, ++manifest_.revision,
                     manifest_.root != old_root};
}

EntryPtr FakeOrigin::FindEntry(std::string_view path) {
  return reader_.LookUpPath(reader_.LoadRoot(manifest_.root).value(), ParseTreePath(path).value())
      .value();
}

StatusOr<std::string> FakeOrigin::ReadContent(const Entry& file) {
  std::string content;
  ZENITH_ASSIGN_OR_RETURN(const auto extents, reader_.GetExtents(file, 0, file.size));
  for (const auto& [file_offset, extent] : extents) {
    if (!extent.block) {
      content.append(extent.length, '\0');
      continue;
    }
    const BlockRef& block = *extent.block;
    ZENITH_ASSIGN_OR_RETURN(const std::string pack, GetObject(block.pack));
    ZENITH_ASSIGN_OR_RETURN(const std::string block_content,
                            DecodeBlock(block, pack.substr(block.pack_offset, block.stored_size)));
    content.append(block_content, extent.block_offset, extent.length);
    IndexExtent(extent, block_content);
    if (extents.size() > 1) IndexExtent({block, 0, block.content_size}, block_content);
  }
  return content;
}

void FakeOrigin::IndexExtent(const Extent& extent, std::string_view block_content) {
  std::vector<Extent>& copies =
      copies_[ComputeHash(block_content.substr(extent.block_offset, extent.length))];
  if (std::ranges::count(copies, extent) == 0) copies.insert(copies.begin(), extent);
  copies.resize(std::min(copies.size(), kMaxCopyCount));
}

Status FakeOrigin::VerifyTree(const Entry& root) {
  return DiffTrees(
      reader_, nullptr, &root,
      [this](const TreePath& path, const Entry* /*old*/, const Entry* entry) -> StatusOr<bool> {
        if (!entry->is_file()) return true;
        ZENITH_ASSIGN_OR_RETURN(const std::string content, ReadContent(*entry));
        if (ComputeHash(content) == entry->content_hash) return false;
        return DataLossError("{} does not match its content hash", FormatTreePath(path));
      });
}

}  // namespace zenith
