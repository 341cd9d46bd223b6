#include "worker/inode/inode_table.h"

#include <sys/stat.h>
#include <sys/wait.h>

#include <csignal>
#include <random>
#include <set>
#include <thread>

#include "base/testing/status_matchers.h"
#include "worker/daemon/shared_state.h"
#include "worker/inode/tree_view.h"

namespace zenith {
namespace {

Revision MakeRevision(uint64_t number) {
  return {.number = number, .root = MakeObjectRef(std::to_string(number))};
}

LookupResult AddChild(InodeTable& table, NodeId parent_id, const std::string& name, NodeKind kind) {
  const Node parent = table.GetNode(parent_id);
  return table.AddLookup(parent, name, kind,
                         ComputeDirectoryKey(JoinPath(parent.path, name), {}, /*is_live=*/true));
}

void RunSwitch(InodeTable& table, const std::vector<NodeId>& invalidated_ids,
               const std::vector<NodeId>& directory_ids) {
  table.BeginSwitch();
  table.SuspendCaching();
  table.CommitSwitch(MakeRevision(table.GetLiveRevision().number + 1), invalidated_ids,
                     directory_ids);
  table.EndSwitch();
}

LookupResult AddFile(InodeTable& table, const NodeKey& key, bool is_hard_link) {
  return table.AddLookup(table.GetNode(kRootNodeId), std::to_string(key[0]), NodeKind::kFile, key,
                         /*is_regular_file=*/true, /*layout_digest=*/1, is_hard_link);
}

NodeKey MakeCollidingKey(uint64_t inode_number) {
  return {inode_number - NodeStorage::kMaxWordCount, 0};
}

class InodeTableTest : public testing::Test {
 protected:
  // Returns their inode numbers. Every second file is a hard link.
  std::vector<uint64_t> LookUpAndForgetFiles(size_t file_count, size_t max_inode_count) {
    InodeTable table(&state_file_.state().nodes, MakeRevision(1), max_inode_count);
    std::vector<uint64_t> numbers;
    for (uint64_t index = 1; index <= file_count; ++index) {
      const LookupResult file = AddFile(table, {MixBits(index), MixBits(~index)}, index % 2 == 0);
      numbers.push_back(file.inode_number);
      table.ForgetLookups(file.id, 1);
    }
    return numbers;
  }

  // Returns the IDs of the files. Their keys are distinct for each `name_size`.
  static std::vector<NodeId> AddFiles(InodeTable& table, NodeId parent_id, size_t file_count,
                                      size_t name_size) {
    std::vector<NodeId> ids;
    for (uint64_t index = 1; index <= file_count; ++index) {
      ids.push_back(table
                        .AddLookup(table.GetNode(parent_id), std::string(name_size, '\1'),
                                   NodeKind::kFile, {MixBits(index << 8 | name_size), parent_id})
                        .id);
    }
    return ids;
  }

  InodeTable OpenTable() { return {&state_file_.state().nodes, MakeRevision(1)}; }

  SharedStateFile state_file_ = SharedStateFile::Create().value();
};

TEST_F(InodeTableTest, LayoutDigestIsUnknownOnceTwoLookupsDiffer) {
  InodeTable table = OpenTable();
  const auto look_up_file = [&](uint32_t layout_digest) {
    const LookupResult result = table.AddLookup(table.GetNode(kRootNodeId), "f", NodeKind::kFile,
                                                {7, 7}, /*is_regular_file=*/true, layout_digest);
    return table.GetNode(result.id).layout_digest;
  };
  EXPECT_EQ(look_up_file(3), 3);
  EXPECT_EQ(look_up_file(3), 3);
  EXPECT_EQ(look_up_file(5), 0);
  EXPECT_EQ(look_up_file(3), 0);
}

TEST_F(InodeTableTest, HardLinksShareANumberThatNoOtherInodeHas) {
  uint64_t shared_number = 0;
  {
    InodeTable table = OpenTable();
    const uint64_t preferred_number = ComputeInodeNumber({1, 7}, InodeNumbering::kFirstShared);
    const LookupResult other = AddFile(table, MakeCollidingKey(preferred_number), false);
    ASSERT_EQ(other.inode_number, preferred_number);
    const LookupResult first = AddFile(table, {1, 7}, true);
    shared_number = first.inode_number;
    EXPECT_NE(shared_number, preferred_number);
    EXPECT_LE(shared_number, UINT32_MAX);
    const LookupResult second = AddFile(table, {4, 7}, true);
    EXPECT_EQ(second.inode_number, shared_number);
    table.ForgetLookups(second.id, 1);
    table.ForgetLookups(other.id, 1);
    table.ForgetLookups(first.id, 1);
    EXPECT_EQ(AddFile(table, {2, 7}, true).inode_number, shared_number);
  }
  InodeTable table = OpenTable();
  EXPECT_EQ(table.AssignInodeNumber({3, 7}, /*is_hard_link=*/true), shared_number);
  EXPECT_NE(AddFile(table, MakeCollidingKey(shared_number), false).inode_number, shared_number);
}

// Their hashes have about 19 equal pairs.
TEST_F(InodeTableTest, ForgottenFilesKeepDistinct32BitNumbers) {
  const std::vector<uint64_t> numbers = LookUpAndForgetFiles(400'000, UINT32_MAX);
  EXPECT_EQ(absl::flat_hash_set<uint64_t>(numbers.begin(), numbers.end()).size(), numbers.size());
  EXPECT_LE(std::ranges::max(numbers), UINT32_MAX);
  EXPECT_TRUE(LookUpAndForgetFiles(numbers.size(), UINT32_MAX) == numbers);
}

TEST_F(InodeTableTest, FilesBeyondTheNumberTableKeepDistinct64BitNumbers) {
  const std::vector<uint64_t> numbers = LookUpAndForgetFiles(20'000, /*max_inode_count=*/5000);
  EXPECT_EQ(absl::flat_hash_set<uint64_t>(numbers.begin(), numbers.end()).size(), numbers.size());
  EXPECT_LE(std::ranges::max(std::span(numbers).first(14'990)), UINT32_MAX);
  EXPECT_GT(std::ranges::min(std::span(numbers).subspan(15'000)), UINT32_MAX);
  // A reload with a higher limit changes no number.
  EXPECT_TRUE(LookUpAndForgetFiles(numbers.size(), UINT32_MAX) == numbers);
}

TEST_F(InodeTableTest, NumbersOfAnEarlierVersionStayReserved) {
  const NodeKey link_key = {MixBits(1), MixBits(2)};
  const NodeKey file_key = {MixBits(3), MixBits(4)};
  const InodeNumbering second_choice{static_cast<uint8_t>(InodeNumbering::kFirstShared) + 1};
  NodeAllocator earlier_version(&state_file_.state().nodes);
  earlier_version.AllocateRecord(
      {.kind = NodeKind::kDirectory, .lookup_count = 1, .key = kRootNodeKey}, "");
  for (const auto& [key, numbering] :
       {std::pair(link_key, second_choice), std::pair(file_key, InodeNumbering::kHashed)}) {
    earlier_version.AllocateRecord(
        {.kind = NodeKind::kFile, .numbering = numbering, .lookup_count = 1, .key = key}, "");
  }
  InodeTable table = OpenTable();
  EXPECT_EQ(table.AssignInodeNumber({5, link_key[1]}, /*is_hard_link=*/true),
            ComputeInodeNumber(link_key, second_choice));
  const uint64_t file_number = table.AssignInodeNumber(file_key);
  table.ForgetLookups(table.FindNode(file_key), 1);
  EXPECT_NE(table.AssignInodeNumber(MakeCollidingKey(file_number)), file_number);
  EXPECT_EQ(table.AssignInodeNumber(file_key), file_number);
}

TEST_F(InodeTableTest, RootKeepsItsNodeWhetherOrNotALookupIsResolved) {
  const NodeId id = OpenTable().AddRevisionLookup({.number = 5});
  InodeTable table = OpenTable();
  EXPECT_FALSE(IsResolved(table.GetNode(id).revision));
  EXPECT_TRUE(table.ListRevisions().empty());
  EXPECT_EQ(table.AddRevisionLookup(MakeRevision(5)), id);
  EXPECT_EQ(table.GetNode(id).revision, MakeRevision(5));
  EXPECT_EQ(table.AddRevisionLookup({.number = 5}), id);
  const NodeId resolved_id = table.AddRevisionLookup(MakeRevision(6));
  EXPECT_EQ(table.AddRevisionLookup({.number = 6}), resolved_id);
  EXPECT_EQ(table.ListRevisions().size(), 2);
}

TEST_F(InodeTableTest, RootKeepsItsNodeAndCatalogWhenItsNumberGetsAnotherCatalog) {
  InodeTable table = OpenTable();
  const NodeId id = table.AddRevisionLookup({.number = 5});
  table.ResolveRevision(MakeRevision(5));
  EXPECT_EQ(table.AddRevisionLookup({.number = 5, .root = MakeRevision(6).root}), id);
  EXPECT_EQ(table.GetNode(id).revision, MakeRevision(5));
}

TEST_F(InodeTableTest, RevisionNeverSharesTheNodeOfTheRootOrOfAVariable) {
  InodeTable table = OpenTable();
  table.SetVariable(0, 7);
  for (const uint64_t number : {UINT64_MAX - 1, uint64_t{10839530715563148753U}}) {
    EXPECT_FALSE(InodeTable::HasRevisionKey({.number = number}));
    EXPECT_EQ(table.AddRevisionLookup({.number = number}), 0);
    ASSERT_TRUE(InodeTable::HasRevisionKey(MakeRevision(number)));
    const Node root = table.GetNode(table.AddRevisionLookup(MakeRevision(number)));
    EXPECT_EQ(root.kind, NodeKind::kRevision);
    EXPECT_EQ(root.revision, MakeRevision(number));
  }
  EXPECT_THAT(table.ListVariables(), testing::ElementsAre(testing::Pair(0, 7)));
}

TEST_F(InodeTableTest, NodeLivesUntilItsLookupsAndChildrenAreForgotten) {
  InodeTable table = OpenTable();
  const NodeId directory_id = AddChild(table, kRootNodeId, "d", NodeKind::kDirectory).id;
  const NodeId file_id = AddChild(table, directory_id, "f", NodeKind::kFile).id;
  EXPECT_EQ(AddChild(table, directory_id, "f", NodeKind::kFile).id, file_id);
  EXPECT_TRUE(table.AddNegativeLookup(table.GetNode(directory_id), "absent",
                                      ComputeNegativeKey("d/absent")));
  EXPECT_EQ(table.GetNodeCount(), 4);
  table.ForgetLookups(directory_id, 1);
  table.ForgetLookups(file_id, 1);
  EXPECT_EQ(table.GetNode(file_id).path, "d/f");
  table.ForgetLookups(file_id, 1);
  EXPECT_EQ(table.GetNodeCount(), 1);
}

TEST_F(InodeTableTest, InvalidatedFileKeepsItsRevisionAndOthersFollow) {
  InodeTable table = OpenTable();
  const NodeId changed_id = AddChild(table, kRootNodeId, "changed", NodeKind::kFile).id;
  const NodeId same_id = AddChild(table, kRootNodeId, "same", NodeKind::kFile).id;
  RunSwitch(table, {changed_id}, {kRootNodeId});
  EXPECT_EQ(table.GetNode(changed_id).revision, MakeRevision(1));
  EXPECT_EQ(table.GetNode(same_id).revision, MakeRevision(2));
}

TEST_F(InodeTableTest, LookupThatBeganBeforeSwitchIsNotCacheable) {
  InodeTable table = OpenTable();
  const Node old_root = table.GetNode(kRootNodeId);
  RunSwitch(table, {}, {kRootNodeId});
  const LookupResult result = table.AddLookup(old_root, "f", NodeKind::kFile, {7, 7});
  EXPECT_FALSE(result.may_cache_entry);
  EXPECT_EQ(table.GetNode(result.id).revision, MakeRevision(1));
  EXPECT_FALSE(table.AddNegativeLookup(old_root, "absent", {8, 8}));
}

TEST_F(InodeTableTest, ChangedDirectoryIsCacheableFromOneThreadsThirdRequest) {
  InodeTable table = OpenTable();
  RunSwitch(table, {}, {kRootNodeId});
  const Node root = table.GetNode(kRootNodeId);
  for (const uint32_t thread_id : {1, 2, 3, 4, 1, 2})
    EXPECT_FALSE(table.RecordAttributeRequest(root, thread_id));
  EXPECT_TRUE(table.RecordAttributeRequest(root, 1));
  EXPECT_TRUE(table.RecordAttributeRequest(root, 5));
}

TEST_F(InodeTableTest, PreviousListingIsFoundHoweverOldItIs) {
  InodeTable table = OpenTable();
  const NodeId id = AddChild(table, kRootNodeId, "d", NodeKind::kDirectory).id;
  for (size_t count = 0; count < 2 * NodeStorage::kHistorySize; ++count) RunSwitch(table, {}, {});
  const Revision last_unchanged = table.GetLiveRevision();
  RunSwitch(table, {}, {id});
  EXPECT_EQ(table.FindListingRevision(id, 0), last_unchanged);
  EXPECT_EQ(table.FindListingRevision(id, 5), std::nullopt);
  for (int count = 0; count < 1000; ++count) RunSwitch(table, {}, {id});
  EXPECT_EQ(table.FindListingRevision(id, 0), last_unchanged);
  for (int count = 0; count < 30; ++count) RunSwitch(table, {}, {id});
  EXPECT_EQ(table.FindListingRevision(id, 0), std::nullopt);
}

TEST_F(InodeTableTest, AbsentNamesAreBoundedAndReclaimed) {
  InodeTable table = OpenTable();
  const Node root = table.GetNode(kRootNodeId);
  for (uint64_t index = 0; index < InodeTable::kMaxNegativeCount; ++index) {
    ASSERT_TRUE(table.AddNegativeLookup(root, "name", {MixBits(index + 9), 1}));
  }
  EXPECT_FALSE(table.AddNegativeLookup(root, "name", {2, 2}));
  table.BeginSwitch();
  const std::vector<NodeId> ids = table.MarkNegatives();
  EXPECT_TRUE(table.AddNegativeLookup(root, "name", {MixBits(9), 1}));
  table.RemoveMarkedNegatives(ids);
  table.EndSwitch();
  EXPECT_EQ(table.GetNodeCount(), 2) << "the root and the name that was looked up again";
}

TEST_F(InodeTableTest, FreedMemoryServesNamesOfAnyLength) {
  constexpr size_t kFileCount = 2000;
  InodeTable table = OpenTable();
  for (size_t name_size = 1; name_size <= 255; name_size += 8) {
    const std::vector<NodeId> ids = AddFiles(table, kRootNodeId, kFileCount, name_size);
    // The last file stays in use, so the storage cannot be truncated.
    for (const NodeId id : std::span(ids).first(kFileCount - 1)) table.ForgetLookups(id, 1);
  }
  EXPECT_LT(state_file_.state().nodes.end_id * 8, 1.1 * kFileCount * (sizeof(NodeRecord) + 256));
}

TEST_F(InodeTableTest, FreedMemoryAtTheEndReturnsToTheKernel) {
  const auto count_file_blocks = [&] {
    struct stat attributes = {};
    EXPECT_EQ(fstat(state_file_.descriptor(), &attributes), 0);
    return attributes.st_blocks;
  };
  InodeTable table(&state_file_.state().nodes, MakeRevision(1), /*max_weighted_count=*/1000);
  const std::vector<NodeId> ids = AddFiles(table, kRootNodeId, 100'000, 255);
  const blkcnt_t peak_block_count = count_file_blocks();
  for (const NodeId id : ids) table.ForgetLookups(id, 1);
  EXPECT_LT(count_file_blocks(), peak_block_count / 4);
}

TEST_F(InodeTableTest, FreedIdInsideAnotherRecordNamesNoNode) {
  InodeTable table = OpenTable();
  const std::vector<NodeId> freed_ids = AddFiles(table, kRootNodeId, 5, 1);
  for (const NodeId id : freed_ids) table.ForgetLookups(id, 1);
  const NodeId file_id = AddFiles(table, kRootNodeId, 1, 255).front();
  ASSERT_EQ(file_id, freed_ids.front());
  for (const NodeId id : std::span(freed_ids).subspan(1)) {
    EXPECT_FALSE(table.RetainNode(id));
    EXPECT_EQ(table.GetNode(id).kind, NodeKind::kFree);
    table.ForgetLookups(id, 1);
    table.RecordSentContent(id, 1);
  }
  EXPECT_EQ(table.GetNode(file_id).path, std::string(255, '\1'));
}

TEST_F(InodeTableTest, ChainOfRecordsStaysReadableForEarlierVersions) {
  InodeTable table = OpenTable();
  const NodeStorage& storage = state_file_.state().nodes;
  std::mt19937 random(1);
  std::vector<NodeId> ids;
  for (int round = 0; round < 200; ++round) {
    std::ranges::copy(AddFiles(table, kRootNodeId, random() % 2000, 1 + random() % 255),
                      std::back_inserter(ids));
    std::ranges::shuffle(ids, random);
    for (const size_t kept_count = random() % (ids.size() + 1); ids.size() > kept_count;
         ids.pop_back())
      table.ForgetLookups(ids.back(), 1);
    std::set<NodeId> found_ids;
    NodeId id = kRootNodeId;
    while (id < storage.end_id) {
      const auto& record = reinterpret_cast<const NodeRecord&>(storage.words[id]);
      ASSERT_THAT(record.word_count, testing::AllOf(testing::Ge(1), testing::Le(40)));
      if (record.kind == NodeKind::kFile) found_ids.insert(id);
      id += record.word_count;
    }
    ASSERT_EQ(id, storage.end_id);
    ASSERT_TRUE(found_ids == std::set<NodeId>(ids.begin(), ids.end()));
  }
}

TEST_F(InodeTableTest, SwitchHoldsOnlyTheNodesThatItHasListed) {
  InodeTable table = OpenTable();
  const NodeId listed_id = AddChild(table, kRootNodeId, "listed", NodeKind::kDirectory).id;
  table.BeginSwitch();
  ASSERT_EQ(table.ListChildren(kRootNodeId).size(), 1);
  for (const NodeId id : AddFiles(table, listed_id, 100, 8)) table.ForgetLookups(id, 1);
  table.ForgetLookups(listed_id, 1);
  EXPECT_EQ(table.GetNodeCount(), 2);
  EXPECT_EQ(table.GetKnownChild(listed_id).name, "listed");
  table.EndSwitch();
  EXPECT_EQ(table.GetNodeCount(), 1);
}

TEST_F(InodeTableTest, SmallStorageExceedsItsLimitBeforeItIsFull) {
  state_file_.state().nodes.SetWordLimit(100'000);
  InodeTable table = OpenTable();
  const std::vector<NodeId> ids = AddFiles(table, kRootNodeId, 9700, 1);
  ASSERT_NE(ids.back(), 0);
  EXPECT_GT(table.GetWeightedNodeCount(), 2 * table.max_weighted_count());
  // Few nodes remain, but no gap between them holds a long name.
  for (size_t index = 0; index < ids.size(); ++index) {
    if (index % 5 != 0) table.ForgetLookups(ids[index], 1);
  }
  ASSERT_LT(table.GetNodeCount(), table.max_weighted_count());
  EXPECT_EQ(table.GetWeightedNodeCount(), 2 * table.max_weighted_count());
}

[[noreturn]] void ChurnTable(InodeTable table, NodeId directory_id, uint32_t seed) {
  std::mt19937 random(seed);
  while (true) {
    const NodeId child_id =
        AddChild(table, directory_id, std::string(1 + random() % 40, 'c'), NodeKind::kDirectory).id;
    const NodeId file_id = AddChild(table, child_id, std::to_string(random()), NodeKind::kFile).id;
    if (random() % 4 == 0) RunSwitch(table, {file_id}, {child_id});
    table.ForgetLookups(child_id, 1);
    table.ForgetLookups(file_id, 1);
  }
}

TEST_F(InodeTableTest, SurvivesKillAtAnyInstruction) {
  NodeId directory_id = 0;
  NodeId file_id = 0;
  {
    InodeTable table = OpenTable();
    directory_id = AddChild(table, kRootNodeId, "d", NodeKind::kDirectory).id;
    file_id = AddChild(table, directory_id, "held", NodeKind::kFile).id;
    RunSwitch(table, {file_id}, {});
  }
  for (uint32_t round = 1; round <= 300; ++round) {
    const pid_t pid = fork();
    ASSERT_GE(pid, 0);
    if (pid == 0) ChurnTable(OpenTable(), directory_id, round);
    std::this_thread::sleep_for(std::chrono::microseconds(500 + round * 7));
    kill(pid, SIGKILL);
    int wait_status = 0;
    waitpid(pid, &wait_status, 0);
    ASSERT_EQ(WTERMSIG(wait_status), SIGKILL);
    const InodeTable table = OpenTable();
    ASSERT_EQ(table.GetNode(file_id).path, "d/held");
    ASSERT_EQ(table.GetNode(file_id).revision, MakeRevision(1));
    ASSERT_EQ(table.GetLiveRevision(), MakeRevision(table.GetSequence() + 1));
    // A kill leaks at most a directory, a file and a revision.
    ASSERT_LE(table.GetNodeCount(), 4 + 3 * round);
  }
}

}  // namespace
}  // namespace zenith
