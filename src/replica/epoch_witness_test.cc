#include "replica/epoch_witness.h"

#include <gtest/gtest.h>

#include <filesystem>

namespace zenith {
namespace {

using replication::NodeRecord;

bool HasEpochWitness(NodeRecord record) {
  LoadEpochWitness(record);
  return record.is_witnessed;
}

class EpochWitnessTest : public testing::Test {
 protected:
  void TearDown() override {
    for (const auto& entry : std::filesystem::directory_iterator("/dev/shm")) {
      if (entry.path().string().starts_with(shared_path_)) std::filesystem::remove(entry.path());
    }
  }

  NodeRecord MakeRecord(const std::string& repository, uint64_t epoch_id) const {
    return {.epoch = Epoch{.id = epoch_id, .limit = 1000},
            .repository = RepositoryIdentity{repository, ComputeHash(repository)},
            .is_witnessed = true,
            .default_name = name_};
  }

  const std::string name_ = GenerateNonce();
  const std::string shared_path_ = fmt::format("/dev/shm/zenith-epoch-{}", ComputeHash(name_));
};

TEST_F(EpochWitnessTest, ReplicasOfTwoRepositoriesWithOneNameKeepTheirWitnesses) {
  UpdateEpochWitness(MakeRecord("first", 1));
  UpdateEpochWitness(MakeRecord("second", 2));
  UpdateEpochWitness(MakeRecord("first", 3));
  EXPECT_FALSE(HasEpochWitness(MakeRecord("first", 1)));
  EXPECT_TRUE(HasEpochWitness(MakeRecord("second", 2)));
  EXPECT_TRUE(HasEpochWitness(MakeRecord("first", 3)));

  NodeRecord unverified = MakeRecord("second", 2);
  unverified.is_witnessed = false;
  UpdateEpochWitness(unverified);
  EXPECT_FALSE(HasEpochWitness(MakeRecord("second", 2)));
  EXPECT_TRUE(HasEpochWitness(MakeRecord("first", 3)));
}

TEST_F(EpochWitnessTest, ChangeByAnEarlierVersionOutdatesTheOwnWitness) {
  UpdateEpochWitness(MakeRecord("first", 1));
  UpdateEpochWitness(MakeRecord("second", 2));
  std::filesystem::remove(shared_path_);
  EXPECT_FALSE(HasEpochWitness(MakeRecord("first", 1)));
  std::filesystem::create_symlink("3-1000", shared_path_);
  EXPECT_FALSE(HasEpochWitness(MakeRecord("first", 1)));
  EXPECT_TRUE(HasEpochWitness(MakeRecord("first", 3)));
}

TEST_F(EpochWitnessTest, FirstInstanceSurvivesOnlyWithTheLatestEpoch) {
  NodeRecord record = MakeRecord("first", 2);
  record.is_witnessed = false;
  record.first_instance = "process";
  UpdateEpochWitness(record);
  for (const uint64_t epoch_id : {1, 2}) {
    NodeRecord loaded = MakeRecord("first", epoch_id);
    LoadEpochWitness(loaded);
    EXPECT_FALSE(loaded.is_witnessed);
    EXPECT_EQ(loaded.first_instance, epoch_id == 2 ? "process" : "");
  }
}

}  // namespace
}  // namespace zenith
