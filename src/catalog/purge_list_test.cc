#include "catalog/purge_list.h"

#include "base/testing/status_matchers.h"
#include "catalog/revision_index.h"
#include "catalog/testing/memory_object_store.h"

namespace zenith {
namespace {

Extent MakeExtentInPack(int pack_index) {
  const ObjectRef pack = MakeObjectRef(fmt::format("pack {:05}", pack_index));
  return {BlockRef{pack, 0, 10, 10, pack.hash}, 0, 4};
}

// Relocates pack 0 in a list in which each of `pack_count` packs leads to the next.
StatusOr<Extent> RelocateThroughChain(int pack_count, bool is_cycle) {
  MemoryObjectStore store;
  const TreeReader reader(store.GetLoader());
  PurgedPacks packs;
  for (int index = 0; index < pack_count; ++index) {
    const BlockRef block = MakeExtentInPack(index).block.value_or(BlockRef());
    packs[block.pack.hash] = {
        {block, MakeExtentInPack(is_cycle ? (index + 1) % pack_count : index + 1)}};
  }
  Manifest manifest;
  ZENITH_ASSIGN_OR_RETURN(manifest.revision_index,
                          RevisionIndex::CreateEmpty(reader).Write(store.GetWriter()));
  ZENITH_RETURN_IF_ERROR(EditPurgeList(reader, store.GetWriter(), packs, {}, {}, manifest));
  return RelocateExtent(reader, manifest, MakeExtentInPack(0));
}

TEST(PurgeListTest, RelocatesAnExtentThroughAnyNumberOfPurges) {
  EXPECT_TRUE(RelocateThroughChain(3000, /*is_cycle=*/false).value() == MakeExtentInPack(3000));
}

TEST(PurgeListTest, EndsTheRelocationAtACycle) {
  EXPECT_TRUE(RelocateThroughChain(3, /*is_cycle=*/true).value() == MakeExtentInPack(0));
}

}  // namespace
}  // namespace zenith
