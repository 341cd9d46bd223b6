#include "worker/revision/revision_floor.h"

#include <absl/cleanup/cleanup.h>

#include <cstdlib>

#include "base/testing/status_matchers.h"
#include "base/testing/temporary_directory.h"

namespace zenith {
namespace {

TEST(RevisionFloorTest, ConcurrentMountDoesNotRaiseTheFloorOfAStartingOne) {
  const TemporaryDirectory directory;
  setenv("XDG_STATE_HOME", directory.GetPath("state").c_str(), 1);
  const absl::Cleanup unset_variable = [] { unsetenv("XDG_STATE_HOME"); };
  const ClientOptions options = {.cache_directory = "/cache"};
  const VerifiedManifest manifest = {};
  ASSERT_OK_AND_ASSIGN(const auto running, RevisionFloor::Open(options, "/first"));
  ASSERT_OK(running->RecordRevision(10, manifest));
  ASSERT_OK_AND_ASSIGN(const auto starting, RevisionFloor::Open(options, "/second"));
  ASSERT_OK(running->RecordRevision(11, manifest));
  EXPECT_OK(starting->CheckRevision(10, manifest));
  EXPECT_FALSE(starting->CheckRevision(9, manifest).ok());
  EXPECT_EQ(starting->LoadNumber(manifest.key_list), 11);
  ASSERT_OK_AND_ASSIGN(const auto later, RevisionFloor::Open(options, "/second"));
  EXPECT_FALSE(later->CheckRevision(10, manifest).ok());
}

}  // namespace
}  // namespace zenith
