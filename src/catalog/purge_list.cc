#include "catalog/purge_list.h"

#include <algorithm>

#include "catalog/listing_builder.h"
#include "catalog/revision_index.h"
#include "catalog/tree_editor.h"
#include "format/wire_fields.h"

namespace zenith {
namespace {

// Each purge of a pack that an earlier purge has written adds one step.
constexpr int kMaxRelocationStepCount = 1024;

std::string GetNamePrefix(const BlockRef& block) {
  return fmt::format("{}-{}-", block.hash.ToHex(), block.content_size);
}

// Returns the directory of the relocations of `pack`, or null if `pack` is not purged.
StatusOr<EntryPtr> FindPack(const TreeReader& reader, const Manifest& manifest, const Hash& pack) {
  if (manifest.purge_list.size == 0) return nullptr;
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr root, reader.LoadRoot(manifest.purge_list));
  return reader.LookUp(*root, pack.ToHex());
}

StatusOr<Entry> MakePackEntry(const ObjectWriter& writer, std::span<const Relocation> relocations) {
  std::map<std::string, std::string> targets;
  for (const auto& [old_block, extent] : relocations) {
    ByteWriter target;
    WriteBlockRef(target, extent.block.value_or(BlockRef()));
    target.WriteVarint(extent.block_offset);
    target.WriteVarint(extent.length);
    targets[fmt::format("{}{}-{}", GetNamePrefix(old_block), extent.block_offset, extent.length)] =
        EncodeHex(target.bytes());
  }
  ListingBuilder builder(writer);
  for (const auto& [name, target] : targets) {
    ZENITH_RETURN_IF_ERROR(builder.AddEntry(MakeSymlinkEntry(name, target)));
  }
  Entry entry = MakeDirectoryEntry("");
  ZENITH_ASSIGN_OR_RETURN(entry.listing, builder.Finish());
  return entry;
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
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr directory, FindPack(reader, manifest, pack));
  return directory != nullptr;
}

StatusOr<Extent> RelocateExtent(const TreeReader& reader, const Manifest& manifest, Extent extent) {
  for (int step = 0; step < kMaxRelocationStepCount && extent.block; ++step) {
    const BlockRef old_block = *extent.block;
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr pack, FindPack(reader, manifest, old_block.pack.hash));
    if (pack == nullptr) break;
    const std::string prefix = GetNamePrefix(old_block);
    ZENITH_RETURN_IF_ERROR(reader.ListDirectory(*pack, 0, [&](const Entry& entry) {
      if (!entry.name.starts_with(prefix)) return entry.name < prefix;
      const std::string bytes = DecodeHex(entry.symlink_target).value_or("");
      ByteReader target(bytes);
      const Extent range = ReadExtentInBlock(target, ReadBlockRef(target));
      const bool is_match =
          target.IsFullyConsumed() && range.block_offset <= extent.block_offset &&
          extent.block_offset + extent.length <= range.block_offset + range.length;
      if (is_match) extent.block = range.block;
      return !is_match;
    }));
    if (extent.block == old_block) break;
  }
  return extent;
}

Status EditPurgeList(const TreeReader& reader, const ObjectWriter& writer,
                     const PurgedPacks& added_packs, std::span<const Hash> removed_packs,
                     Manifest& manifest) {
  Entry root = MakeDirectoryEntry("");
  if (manifest.purge_list.size != 0) {
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr old_root, reader.LoadRoot(manifest.purge_list));
    root = *old_root;
  }
  EditBatch batch;
  for (const auto& [pack, relocations] : added_packs) {
    ZENITH_ASSIGN_OR_RETURN(Entry entry, MakePackEntry(writer, relocations));
    batch.AddEdit({pack.ToHex()}, std::move(entry));
  }
  std::vector<std::string> names(removed_packs.size());
  std::ranges::transform(removed_packs, names.begin(), &Hash::ToHex);
  TreeEditor editor(reader, writer, {});
  ZENITH_ASSIGN_OR_RETURN(root, editor.ApplyBatch(root, batch));
  ZENITH_ASSIGN_OR_RETURN(root, editor.RemoveChildren(root, {}, std::move(names)));
  ZENITH_ASSIGN_OR_RETURN(manifest.purge_list, WriteRootCatalog(writer, root));
  ZENITH_ASSIGN_OR_RETURN(auto index, RevisionIndex::Open(reader, manifest.revision_index));
  ZENITH_RETURN_IF_ERROR(index.SetPurgeList(writer, manifest.purge_list));
  ZENITH_ASSIGN_OR_RETURN(manifest.revision_index, index.Write(writer));
  return OkStatus();
}

}  // namespace zenith
