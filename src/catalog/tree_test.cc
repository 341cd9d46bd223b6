// Checks the builder, reader, editor and diff against a model: a map from path to entry.
#include <map>
#include <thread>

#include "base/testing/status_matchers.h"
#include "catalog/testing/memory_object_store.h"
#include "catalog/tree_builder.h"
#include "catalog/tree_diff.h"
#include "catalog/tree_editor.h"
#include "format/catalog_codec.h"
#include "format/testing/random_entries.h"

namespace zenith {
namespace {

// Directories are stored with an empty listing. Map order is depth-first order.
using Model = std::map<TreePath, Entry>;

TreePath JoinPaths(TreePath parent, const TreePath& child) {
  parent.insert(parent.end(), child.begin(), child.end());
  return parent;
}

void EraseSubtree(Model& model, const TreePath& path) {
  for (auto item = model.lower_bound(path);
       item != model.end() && HasPathPrefix(item->first, path);) {
    item = model.erase(item);
  }
}

void ApplyOverlay(Model& model, const TreePath& path, const Model& subtree) {
  for (auto [relative_path, entry] : subtree) {
    const TreePath full_path = JoinPaths(path, relative_path);
    if (!entry.is_directory()) EraseSubtree(model, full_path);
    entry.name = full_path.back();
    if (!model[full_path].is_directory()) model[full_path] = entry;
  }
}

// Names come from a small set, so that two generated trees overlap.
Model GenerateModel(EntryGenerator& generator, uint64_t entry_count) {
  Model model = {{{}, MakeDirectoryEntry("root")}};
  std::vector<TreePath> directories = {{}};
  for (uint64_t i = 0; i < entry_count; ++i) {
    const TreePath& parent =
        directories[generator.GenerateNumber(generator.GenerateNumber(directories.size() - 1))];
    Entry entry = generator.GenerateNumber(100) == 50 ? MakeDirectoryEntry("")
                                                      : generator.GenerateLeafEntry();
    entry.name = std::to_string(generator.GenerateNumber(entry.is_directory() ? 20 : 20000));
    const TreePath path = JoinPaths(parent, {entry.name});
    if (model.emplace(path, entry).second && entry.is_directory()) directories.push_back(path);
  }
  return model;
}

class TreeTest : public ::testing::Test {
 protected:
  Entry BuildTree(const Model& model) {
    TreeBuilder builder(store_.GetWriter());
    size_t depth = 0;
    for (const auto& [path, entry] : model) {
      for (; depth > path.size(); --depth) EXPECT_OK(builder.EndDirectory());
      EXPECT_OK(entry.is_directory() ? builder.BeginDirectory(entry) : builder.AddEntry(entry));
      depth += entry.is_directory();
    }
    for (; depth > 0; --depth) EXPECT_OK(builder.EndDirectory());
    return *reader_.LoadRoot(builder.Finish().value()).value();
  }

  Model ReadTree(const Entry& root) {
    Model model;
    EXPECT_OK(DiffTrees(reader_, nullptr, &root,
                        [&](const TreePath& path, const Entry*, const Entry* entry) {
                          model[path] = *entry;
                          if (entry->is_directory()) model[path].listing = Listing::FromEntries({});
                          return true;
                        }));
    return model;
  }

  void ExpectDiffTransforms(const Entry& old_root, Model model, const Entry& new_root,
                            const Model& expected) {
    EXPECT_OK(DiffTrees(
        reader_, &old_root, &new_root,
        [&](const TreePath& path, const Entry*, const Entry* entry) {
          model.erase(path);
          if (entry == nullptr) return true;
          model[path] = *entry;
          if (entry->is_directory()) model[path].listing = Listing::FromEntries({});
          return true;
        },
        CatalogLoading::kParallel));
    EXPECT_TRUE(model == expected);
  }

  Entry BuildFlatDirectory(uint64_t entry_count) {
    TreeBuilder builder(store_.GetWriter());
    EXPECT_OK(builder.BeginDirectory(MakeDirectoryEntry("")));
    for (uint64_t i = 0; i < entry_count; ++i) {
      const std::string name = fmt::format("{:07}", 2 * i);
      EXPECT_OK(builder.AddEntry({.name = name, .content_hash = ComputeHash(name)}));
    }
    EXPECT_OK(builder.EndDirectory());
    return *reader_.LoadRoot(builder.Finish().value()).value();
  }

  MemoryObjectStore store_;
  const TreeReader reader_{store_.GetLoader()};
  TreeEditor editor_{reader_, store_.GetWriter(), {}};
};

TEST_F(TreeTest, RandomEditsMatchModelAndFreshBuild) {
  for (uint64_t seed = 0; seed < 4; ++seed) {
    EntryGenerator generator(seed);
    Model model = GenerateModel(generator, 6000);
    Entry root = BuildTree(model);
    ASSERT_TRUE(ReadTree(root) == model);
    for (int step = 0; step < 18 && model.size() > 1; ++step) {
      SCOPED_TRACE(fmt::format("seed {} step {}", seed, step));
      const Model old_model = model;
      const Entry old_root = root;
      TreePath path =
          std::next(model.begin(), 1 + generator.GenerateNumber(model.size() - 2))->first;
      if (step % 2 == 0 && path.size() > 1) path.pop_back();
      const Model subtree =
          GenerateModel(generator, generator.GenerateNumber(step % 4 == 0 ? 2000 : 5));
      if (step % 3 != 0) EraseSubtree(model, path);
      if (step % 3 != 2) ApplyOverlay(model, path, subtree);
      ASSERT_OK_AND_ASSIGN(root, step % 3 == 0   ? editor_.Overlay(root, path, BuildTree(subtree))
                                 : step % 3 == 1 ? editor_.Put(root, path, BuildTree(subtree))
                                                 : editor_.Remove(root, path));
      ASSERT_TRUE(root == BuildTree(model));
      ExpectDiffTransforms(old_root, old_model, root, model);
    }
    for (const auto& [path, entry] : model) {
      ASSERT_OK_AND_ASSIGN(const EntryPtr found,
                           reader_.LookUpPath(std::make_shared<Entry>(root), path));
      ASSERT_TRUE(found != nullptr && HaveSameAttributesAndContent(*found, entry));
    }
    EXPECT_EQ(GetSubtreeCounts(root).entry_count, model.size());
  }
}

TEST_F(TreeTest, BatchGivesTheSameTreeAsSingleEdits) {
  for (uint64_t seed = 0; seed < 4; ++seed) {
    EntryGenerator generator(seed);
    const Model model = GenerateModel(generator, 3000);
    const Entry root = BuildTree(model);
    Entry expected = root;
    EditBatch batch;
    for (int step = 0; step < 40; ++step) {
      TreePath path = std::next(model.begin(), generator.GenerateNumber(model.size() - 1))->first;
      if (step % 4 == 1 && !path.empty()) {
        path.back() = "new";
        path = JoinPaths(path, {"implied", std::to_string(step)});
      }
      if (!batch.CanAdd(path)) continue;
      std::optional<Entry> entry;
      if (step % 2 == 1) entry = BuildTree(GenerateModel(generator, step));
      batch.AddEdit(path, entry);
      ASSERT_OK_AND_ASSIGN(
          expected, entry ? editor_.Put(expected, path, *entry) : editor_.Remove(expected, path));
    }
    EXPECT_TRUE(editor_.ApplyBatch(root, batch).value() == expected) << "seed " << seed;
  }
}

TEST(EditBatchTest, AcceptsOnlyDisjointPaths) {
  EditBatch batch;
  batch.AddEdit({"a", "b"}, std::nullopt);
  for (const char* path : {"/", "a", "a/b", "a/b/c"}) {
    EXPECT_FALSE(batch.CanAdd(*ParseTreePath(path))) << path;
  }
  for (const char* path : {"a/a", "a/bb", "b"}) {
    EXPECT_TRUE(batch.CanAdd(*ParseTreePath(path))) << path;
  }
  EXPECT_FALSE(batch.CanAdd(TreePath(kMaxPathDepth, "z")));
}

TEST_F(TreeTest, HugeDirectoryIsSplitAndCheapToSearchEditAndCompare) {
  const Entry root = BuildFlatDirectory(200'000);
  ASSERT_EQ(root.listing->shards().front().level, 1);
  EXPECT_NE(*reader_.LookUp(root, "0123456"), nullptr);
  for (const char* absent : {"", "0123457", "9"}) EXPECT_EQ(*reader_.LookUp(root, absent), nullptr);

  std::vector<std::string> names;
  ASSERT_OK(reader_.ListDirectory(root, 199'998, [&](const Entry& entry) {
    names.push_back(entry.name);
    return true;
  }));
  EXPECT_THAT(names, ::testing::ElementsAre("0399996", "0399998"));

  const uint64_t stored_bytes = store_.stored_bytes();
  ASSERT_OK_AND_ASSIGN(const Entry edited, editor_.Put(root, TreePath{"0123457"}, Entry()));
  EXPECT_LT(store_.stored_bytes() - stored_bytes, 160 * kKiB);
  int difference_count = 0;
  ASSERT_OK(
      DiffTrees(reader_, &root, &edited, [&](const TreePath& path, const Entry*, const Entry*) {
        if (!path.empty()) ++difference_count;
        return path.empty();
      }));
  EXPECT_EQ(difference_count, 1);
  EXPECT_LT(store_.loaded_bytes(), 400 * kKiB);
  EXPECT_TRUE(*editor_.Remove(edited, TreePath{"0123457"}) == root);
}

TEST_F(TreeTest, ParallelDiffLoadsTheSameCatalogsAsSerialDiffOnOtherThreads) {
  const Entry root = BuildFlatDirectory(200'000);
  Entry edited = root;
  for (const char* name : {"0000001", "0123457", "0200001", "0399997"}) {
    ASSERT_OK_AND_ASSIGN(edited, editor_.Put(edited, TreePath{name}, Entry()));
  }
  const std::thread::id caller_id = std::this_thread::get_id();
  const auto measure_loaded_bytes = [&](const Entry* old_root, CatalogLoading loading) {
    const TreeReader reader([&](const ObjectRef& object) {
      EXPECT_EQ(std::this_thread::get_id() == caller_id, loading == CatalogLoading::kOnDemand);
      return store_.GetLoader()(object);
    });
    const uint64_t initial_bytes = store_.loaded_bytes();
    const auto descend = [](const TreePath&, const Entry*, const Entry*) { return true; };
    EXPECT_OK(DiffTrees(reader, old_root, &edited, descend, loading));
    return store_.loaded_bytes() - initial_bytes;
  };
  for (const Entry* old_root : std::vector<const Entry*>{nullptr, &root}) {
    EXPECT_EQ(measure_loaded_bytes(old_root, CatalogLoading::kParallel),
              measure_loaded_bytes(old_root, CatalogLoading::kOnDemand));
  }
}

TEST_F(TreeTest, ShrunkenDirectoryIsInlinedAgain) {
  std::vector<std::string> names;
  for (int i = 0; i < 4999; ++i) names.push_back(fmt::format("{:07}", 2 * i));
  ASSERT_OK_AND_ASSIGN(const Entry root,
                       editor_.RemoveChildren(BuildFlatDirectory(5000), {}, names));
  EXPECT_EQ(root.listing->entries().size(), 1);
}

TEST_F(TreeTest, LongExtentListIsPagedAndSearchable) {
  const std::vector<Extent> extents = EntryGenerator(1).GenerateExtents(5000);
  const Entry file = BuildTree({{{}, {.size = GetTotalLength(extents), .extents = extents}}});
  EXPECT_EQ(file.extent_pages.size(), 3);
  uint64_t offset = 0;
  for (const Extent& extent : extents) {
    ASSERT_OK_AND_ASSIGN(const auto found, reader_.GetExtents(file, offset, extent.length));
    ASSERT_TRUE(found.size() == 1 && found[0].extent == extent && found[0].file_offset == offset);
    offset += extent.length;
  }
  EXPECT_EQ(reader_.GetExtents(file, 0, UINT64_MAX)->size(), extents.size());
  EXPECT_TRUE(reader_.GetExtents(file, file.size, 1)->empty());
}

TEST_F(TreeTest, StoresPathOfMaximumDepth) {
  const TreePath path(kMaxPathDepth, "d");
  ASSERT_OK_AND_ASSIGN(const Entry root, editor_.Put(MakeDirectoryEntry(""), path, Entry()));
  EXPECT_TRUE((*reader_.LookUpPath(std::make_shared<Entry>(root), path))->is_file());
}

TEST_F(TreeTest, CombinesTreesOfMaximumDepth) {
  const TreePath directory(kMaxPathDepth - 1, "d");
  const auto add_file = [&](const Entry& root, const char* name) {
    return *editor_.Put(root, JoinPaths(directory, {name}), Entry());
  };
  const Entry base = add_file(MakeDirectoryEntry(""), "a");
  const Entry head = add_file(base, "b");
  const Entry edited = add_file(base, "c");
  const Entry expected = add_file(head, "c");
  ASSERT_OK_AND_ASSIGN(const Entry overlaid, editor_.Overlay(head, {}, edited));
  EXPECT_TRUE(overlaid == expected);
  ASSERT_OK_AND_ASSIGN(const Entry merged, editor_.Merge(head, {}, &base, edited));
  EXPECT_TRUE(merged == expected);
  EXPECT_OK(editor_.ReconcileMtimes(&head, edited));
}

TEST_F(TreeTest, RefusesInvalidEdits) {
  const Entry root =
      *editor_.Put(MakeDirectoryEntry(""), TreePath{"link"}, MakeSymlinkEntry("", "x"));
  EXPECT_THAT(editor_.Put(root, TreePath{"link", "a"}, Entry()),
              HasError(StatusCode::kFailedPrecondition, "symlink"));
  EXPECT_THAT(editor_.Put(root, {}, Entry()), HasError(StatusCode::kFailedPrecondition, "root"));
  EXPECT_THAT(editor_.Remove(root, TreePath{"absent"}),
              HasError(StatusCode::kFailedPrecondition, "does not exist"));
  EXPECT_THAT(WriteRootCatalog(store_.GetWriter(), {.size = 5}),
              HasError(StatusCode::kInvalidArgument, "cannot store"));
}

TEST_F(TreeTest, RefusesObjectThatDiffersFromItsReference) {
  Shard shard = BuildFlatDirectory(5000).listing->shards().front();
  const TreeReader corrupt_reader([](const ObjectRef& ref) { return std::string(ref.size, 'x'); });
  EXPECT_THAT(corrupt_reader.LoadShard(shard),
              HasError(StatusCode::kDataLoss, "fails verification"));
  ++shard.counts.byte_count;
  EXPECT_THAT(reader_.LoadShard(shard), HasError(StatusCode::kDataLoss, "does not match"));
}

}  // namespace
}  // namespace zenith
