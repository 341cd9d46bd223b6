#include "catalog/purge_list.h"

#include <algorithm>
#include <bit>

#include "catalog/listing_builder.h"
#include "catalog/revision_index.h"
#include "catalog/tree_diff.h"
#include "catalog/tree_editor.h"
#include "format/catalog_codec.h"
#include "format/references.h"
#include "format/wire_fields.h"

namespace zenith {
namespace {

constexpr uint64_t kDecodedSizeFactor = 5;  // See CatalogCache.
constexpr char kInventoryDirectory[] = "inventory";
constexpr char kContentDirectory[] = "content";
constexpr char kUnlistedDirectory[] = "unlisted";
constexpr size_t kPrefixesPerLink = kMaxSymlinkTargetBytes / (2 * sizeof(HashPrefix));

std::string GetNamePrefix(const BlockRef& block) {
  return fmt::format("{}-{}-", block.hash.ToHex(), block.content_size);
}

// Returns null if the purge list has no directory `name`.
StatusOr<EntryPtr> FindDirectory(const TreeReader& reader, const Manifest& manifest,
                                 std::string_view name) {
  if (manifest.purge_list.size == 0) return nullptr;
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr root, reader.LoadRoot(manifest.purge_list));
  ZENITH_ASSIGN_OR_RETURN(EntryPtr entry, reader.LookUp(*root, name));
  return entry != nullptr && entry->is_directory() ? entry : nullptr;
}

bool HasFileAttributes(const Listing& listing) {
  return std::ranges::any_of(listing.entries(), [](const Entry& entry) {
    return entry.is_directory() ? HasFileAttributes(*entry.listing)
                                : !entry.GetMetadata().attributes.empty();
  });
}

// Loads no shard.
bool HasContentAmong(const Listing& listing, const std::set<Hash>& content_ids) {
  return std::ranges::any_of(listing.entries(), [&](const Entry& entry) {
    if (entry.is_directory()) return HasContentAmong(*entry.listing, content_ids);
    return entry.is_file() && content_ids.contains(ComputePurgedContentId(entry.content_hash));
  });
}

StatusOr<Entry> LoadOrCreateRoot(const TreeReader& reader, const Manifest& manifest) {
  if (manifest.purge_list.size == 0) return MakeDirectoryEntry("");
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr root, reader.LoadRoot(manifest.purge_list));
  return *root;
}

StatusOr<Entry> MakeLinkDirectory(const ObjectWriter& writer,
                                  const std::map<std::string, std::string>& bytes_by_name) {
  ListingBuilder builder(writer);
  for (const auto& [name, bytes] : bytes_by_name) {
    ZENITH_RETURN_IF_ERROR(builder.AddEntry(MakeSymlinkEntry(name, EncodeHex(bytes))));
  }
  Entry entry = MakeDirectoryEntry("");
  ZENITH_ASSIGN_OR_RETURN(entry.listing, builder.Finish());
  return entry;
}

StatusOr<Entry> MakeInventoryEntry(const ObjectWriter& writer,
                                   std::span<const HashPrefix> prefixes) {
  std::map<std::string, std::string> targets;
  for (size_t index = 0; index < prefixes.size(); ++index) {
    const auto bytes = std::bit_cast<std::array<char, sizeof(HashPrefix)>>(prefixes[index]);
    targets[std::to_string(index / kPrefixesPerLink)].append(bytes.data(), bytes.size());
  }
  return MakeLinkDirectory(writer, targets);
}

StatusOr<Entry> MakePackEntry(const ObjectWriter& writer, std::span<const Relocation> relocations) {
  std::map<std::string, std::string> targets;
  for (const auto& [old_block, extent] : relocations) {
    ByteWriter target;
    WriteBlockRef(target, extent.block.value_or(BlockRef()));
    target.WriteVarint(extent.block_offset);
    target.WriteVarint(extent.length);
    targets[fmt::format("{}{}-{}", GetNamePrefix(old_block), extent.block_offset, extent.length)] =
        target.bytes();
  }
  return MakeLinkDirectory(writer, targets);
}

// No object has the size 0, so the key is that of no other value in a CatalogCache.
ObjectRef ComputeRedactionKey(const Manifest& manifest, const ObjectRef& catalog) {
  return {.hash = ComputeHash(manifest.purge_list.hash.ToHex() + catalog.hash.ToHex()), .size = 0};
}

// Returns the directory that `object` had when it was removed from the list, or null.
StatusOr<EntryPtr> FindUnlistedDirectory(const TreeReader& reader, const Manifest& manifest,
                                         const Hash& object) {
  ZENITH_ASSIGN_OR_RETURN(EntryPtr directory, FindDirectory(reader, manifest, kUnlistedDirectory));
  return reader.LookUpPath(std::move(directory), TreePath{object.ToHex()});
}

// `pack` is the directory of the pack of `extent`, or null. Returns whether it has that range.
StatusOr<bool> ApplyRelocation(const TreeReader& reader, const EntryPtr& pack, Extent& extent) {
  if (!IsDirectory(pack.get()) || !extent.block) return false;
  const BlockRef old_block = *extent.block;
  const std::string prefix = GetNamePrefix(old_block);
  ZENITH_RETURN_IF_ERROR(reader.ListDirectory(*pack, 0, [&](const Entry& entry) {
    if (!entry.name.starts_with(prefix)) return entry.name < prefix;
    const std::string bytes = DecodeHex(entry.symlink_target).value_or("");
    ByteReader target(bytes);
    const Extent range = ReadExtentInBlock(target, ReadBlockRef(target));
    const bool is_match = target.IsFullyConsumed() && range.block_offset <= extent.block_offset &&
                          extent.block_offset + extent.length <= range.block_offset + range.length;
    if (is_match) extent.block = range.block;
    return !is_match;
  }));
  return extent.block != old_block;
}

// Adds the relocations of those `names` that `root` lists to kUnlistedDirectory.
StatusOr<Entry> KeepRelocations(const TreeReader& reader, TreeEditor& editor, const Entry& root,
                                std::span<const std::string> names) {
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr unlisted, reader.LookUp(root, kUnlistedDirectory));
  EditBatch batch;
  for (const std::string& name : names) {
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr pack, reader.LookUp(root, name));
    if (pack == nullptr) continue;
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr earlier, reader.LookUpPath(unlisted, {&name, 1}));
    if (earlier == nullptr) {
      batch.AddEdit({kUnlistedDirectory, name}, *pack);
      continue;
    }
    ZENITH_RETURN_IF_ERROR(reader.ListDirectory(*pack, 0, [&](const Entry& link) {
      batch.AddEdit({kUnlistedDirectory, name, link.name}, link);
      return true;
    }));
  }
  return editor.ApplyBatch(root, batch);
}

}  // namespace

StatusOr<std::vector<Hash>> ListPurgedPacks(const TreeReader& reader, const Manifest& manifest) {
  std::vector<Hash> packs;
  if (manifest.purge_list.size == 0) return packs;
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr root, reader.LoadRoot(manifest.purge_list));
  ZENITH_RETURN_IF_ERROR(reader.ListDirectory(*root, 0, [&](const Entry& entry) {
    if (const StatusOr<Hash> hash = Hash::FromHex(entry.name); hash.ok()) packs.push_back(*hash);
    return true;
  }));
  return packs;
}

StatusOr<bool> IsPackPurged(const TreeReader& reader, const Manifest& manifest, const Hash& pack) {
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr directory, FindDirectory(reader, manifest, pack.ToHex()));
  return directory != nullptr;
}

StatusOr<Extent> RelocateExtent(const TreeReader& reader, const Manifest& manifest, Extent extent) {
  // Each purge of a pack that an earlier purge has written adds one step. The list has no more
  // steps than entries, unless it has a cycle.
  std::set<BlockRef> visited_blocks;
  while (extent.block) {
    const BlockRef old_block = *extent.block;
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr pack,
                            FindDirectory(reader, manifest, old_block.pack.hash.ToHex()));
    if (pack == nullptr || !visited_blocks.insert(old_block).second) break;
    ZENITH_ASSIGN_OR_RETURN(const bool is_relocated, ApplyRelocation(reader, pack, extent));
    if (is_relocated) continue;
    // A second purge of a pack relocates only the files that have used it since the first.
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr unlisted,
                            FindUnlistedDirectory(reader, manifest, old_block.pack.hash));
    ZENITH_ASSIGN_OR_RETURN(const bool was_relocated, ApplyRelocation(reader, unlisted, extent));
    if (!was_relocated) break;
  }
  return extent;
}

StatusOr<Extent> RelocateUnlistedExtent(const TreeReader& reader, const Manifest& manifest,
                                        const Extent& extent) {
  ZENITH_ASSIGN_OR_RETURN(
      const EntryPtr pack,
      FindUnlistedDirectory(reader, manifest, extent.block.value_or(BlockRef()).pack.hash));
  Extent relocated = extent;
  ZENITH_RETURN_IF_ERROR(ApplyRelocation(reader, pack, relocated).status());
  return relocated;
}

StatusOr<ListingPtr> LoadRedactedCatalog(const TreeReader& reader, const Manifest& manifest,
                                         const ObjectRef& catalog) {
  ZENITH_ASSIGN_OR_RETURN(const bool is_purged, IsPackPurged(reader, manifest, catalog.hash));
  if (!is_purged) return nullptr;
  ZENITH_ASSIGN_OR_RETURN(const auto index, RevisionIndex::Open(reader, manifest.revision_index));
  ZENITH_ASSIGN_OR_RETURN(const ObjectRef redacted, index.GetReplacedObject(catalog.hash));
  ZENITH_ASSIGN_OR_RETURN(ListingPtr listing, reader.LoadCatalog(redacted));
  reader.cache()->Insert(ComputeRedactionKey(manifest, catalog), listing,
                         redacted.size * kDecodedSizeFactor);
  return listing;
}

ListingPtr FindRedactedCatalog(CatalogCache& cache, const Manifest& manifest,
                               const ObjectRef& catalog) {
  if (manifest.purge_list.size == 0) return nullptr;
  const auto cached = cache.Find(ComputeRedactionKey(manifest, catalog));
  return cached ? std::get<ListingPtr>(*cached) : nullptr;
}

StatusOr<ListingPtr> ReuseRedactedCatalog(const TreeReader& reader, const Manifest& manifest,
                                          const Manifest& earlier, const ObjectRef& catalog) {
  ListingPtr listing = FindRedactedCatalog(*reader.cache(), earlier, catalog);
  if (listing == nullptr || earlier.revision > manifest.revision) return nullptr;
  ZENITH_ASSIGN_OR_RETURN(const bool is_purged, IsPackPurged(reader, manifest, catalog.hash));
  if (!is_purged) return nullptr;
  ZENITH_ASSIGN_OR_RETURN(const std::set<Hash> later_ids,
                          ListPurgedContentIds(reader, manifest, earlier.purge_revision));
  if (HasContentAmong(*listing, later_ids)) return nullptr;
  reader.cache()->Insert(ComputeRedactionKey(manifest, catalog), listing,
                         catalog.size * kDecodedSizeFactor);
  return listing;
}

StatusOr<std::string> GetInventoryId(const TreeReader& reader, const Manifest& manifest) {
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr directory,
                          FindDirectory(reader, manifest, kInventoryDirectory));
  return directory == nullptr ? "" : ComputeHash(EncodeCatalog(*directory->listing)).ToHex();
}

StatusOr<Inventory> LoadInventory(const TreeReader& reader, const Manifest& manifest) {
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr directory,
                          FindDirectory(reader, manifest, kInventoryDirectory));
  if (directory == nullptr) return NotFoundError("revision {} has no inventory", manifest.revision);
  Inventory inventory;
  ZENITH_RETURN_IF_ERROR(reader.ListDirectory(*directory, 0, [&](const Entry& entry) {
    const std::string bytes = DecodeHex(entry.symlink_target).value_or("");
    HashPrefix prefix = 0;
    for (size_t offset = 0; offset + sizeof prefix <= bytes.size(); offset += sizeof prefix) {
      std::memcpy(&prefix, bytes.data() + offset, sizeof prefix);
      inventory.insert(prefix);
    }
    return true;
  }));
  return inventory;
}

bool IsMetadataObject(std::string_view bytes) {
  return std::ranges::any_of(
      std::array{ObjectKind::kCatalog, ObjectKind::kExtentPage, ObjectKind::kKeyList},
      [&](ObjectKind kind) { return ListReferences(kind, bytes).ok(); });
}

bool MayHoldPurgedData(std::string_view bytes) {
  const StatusOr<ListingPtr> listing = DecodeCatalog(bytes);
  return listing.ok() ? HasFileAttributes(**listing) : !IsMetadataObject(bytes);
}

Status EditPurgeList(const TreeReader& reader, const ObjectWriter& writer,
                     const PurgedPacks& added_packs, std::span<const Hash> removed_packs,
                     std::span<const HashPrefix> inventory, Manifest& manifest) {
  ZENITH_ASSIGN_OR_RETURN(Entry root, LoadOrCreateRoot(reader, manifest));
  EditBatch batch;
  for (const auto& [pack, relocations] : added_packs) {
    ZENITH_ASSIGN_OR_RETURN(Entry entry, MakePackEntry(writer, relocations));
    batch.AddEdit({pack.ToHex()}, std::move(entry));
  }
  if (!inventory.empty()) {
    ZENITH_ASSIGN_OR_RETURN(Entry entry, MakeInventoryEntry(writer, inventory));
    batch.AddEdit({kInventoryDirectory}, std::move(entry));
  }
  std::vector<std::string> names(removed_packs.size());
  std::ranges::transform(removed_packs, names.begin(), &Hash::ToHex);
  TreeEditor editor(reader, writer, {});
  ZENITH_ASSIGN_OR_RETURN(root, editor.ApplyBatch(root, batch));
  ZENITH_ASSIGN_OR_RETURN(root, KeepRelocations(reader, editor, root, names));
  ZENITH_ASSIGN_OR_RETURN(root, editor.RemoveChildren(root, {}, std::move(names)));
  ZENITH_ASSIGN_OR_RETURN(manifest.purge_list, WriteRootCatalog(writer, root));
  ZENITH_ASSIGN_OR_RETURN(auto index, RevisionIndex::Open(reader, manifest.revision_index));
  ZENITH_RETURN_IF_ERROR(index.SetPurgeList(writer, manifest.purge_list));
  ZENITH_ASSIGN_OR_RETURN(manifest.revision_index, index.Write(writer));
  return OkStatus();
}

Hash ComputePurgedContentId(const Hash& content_hash) { return ComputeHash(content_hash.ToHex()); }

Status RecordPurgedContent(const TreeReader& reader, const ObjectWriter& writer,
                           const std::set<Hash>& content_hashes, Manifest& manifest) {
  EditBatch batch;
  for (const Hash& hash : content_hashes) {
    const std::string name = ComputePurgedContentId(hash).ToHex();
    batch.AddEdit({kContentDirectory, name},
                  MakeSymlinkEntry(name, std::to_string(manifest.revision)));
  }
  ZENITH_ASSIGN_OR_RETURN(Entry root, LoadOrCreateRoot(reader, manifest));
  ZENITH_ASSIGN_OR_RETURN(root, TreeEditor(reader, writer, {}).ApplyBatch(root, batch));
  ZENITH_ASSIGN_OR_RETURN(manifest.purge_list, WriteRootCatalog(writer, root));
  return OkStatus();
}

StatusOr<std::set<Hash>> ListPurgedContentIds(const TreeReader& reader, const Manifest& manifest,
                                              uint64_t revision) {
  std::set<Hash> ids;
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr directory,
                          FindDirectory(reader, manifest, kContentDirectory));
  if (directory == nullptr) return ids;
  ZENITH_RETURN_IF_ERROR(reader.ListDirectory(*directory, 0, [&](const Entry& entry) {
    const StatusOr<Hash> id = Hash::FromHex(entry.name);
    if (id.ok() && ParseUint64(entry.symlink_target) >= revision) ids.insert(*id);
    return true;
  }));
  return ids;
}

StatusOr<std::set<Hash>> ListRestoredContentIds(const TreeReader& reader,
                                                const Manifest& manifest) {
  std::set<Hash> ids;
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr directory,
                          FindDirectory(reader, manifest, kContentDirectory));
  if (directory == nullptr) return ids;
  ZENITH_ASSIGN_OR_RETURN(const auto purged_ids, ListPurgedContentIds(reader, manifest, 0));
  uint64_t first_revision = manifest.revision;
  ZENITH_RETURN_IF_ERROR(reader.ListDirectory(*directory, 0, [&](const Entry& entry) {
    first_revision = std::min(first_revision, ParseUint64(entry.symlink_target).value_or(0));
    return true;
  }));
  // Each purge rewrites the retained revisions, so this one has no purged content.
  ZENITH_ASSIGN_OR_RETURN(const auto index, RevisionIndex::Open(reader, manifest.revision_index));
  ZENITH_ASSIGN_OR_RETURN(const auto record, index.FindRevision(first_revision));
  EntryPtr old_root;
  if (record) {
    ZENITH_ASSIGN_OR_RETURN(old_root, reader.LoadRoot(record->root));
  }
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr root, reader.LoadRoot(manifest.root));
  const auto visit = [&](const TreePath& /*path*/, const Entry* /*old_entry*/, const Entry* entry) {
    if (entry != nullptr && entry->is_file() && entry->size > 0) {
      const Hash id = ComputePurgedContentId(entry->content_hash);
      if (purged_ids.contains(id)) ids.insert(id);
    }
    return entry != nullptr;
  };
  ZENITH_RETURN_IF_ERROR(
      DiffTrees(reader, old_root.get(), root.get(), visit, CatalogLoading::kParallel));
  return ids;
}

Status CheckNoPurgeSince(uint64_t purge_revision, const Manifest& manifest) {
  if (manifest.purge_revision <= purge_revision) return OkStatus();
  return AbortedError(
      "conflict: this change began before the purge of revision {}, and may hold the purged "
      "content; nothing was committed",
      manifest.purge_revision);
}

}  // namespace zenith
