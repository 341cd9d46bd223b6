#include "publish/review/draft_store.h"

#include "base/testing/status_matchers.h"
#include "catalog/listing_builder.h"
#include "publish/testing/fake_origin.h"

namespace zenith {
namespace {

TEST(DraftStoreTest, LoadsFromMemoryFromItsSpoolFileAndFromTheOrigin) {
  FakeOrigin origin;
  DraftStore store(origin);
  std::vector<ObjectRef> catalogs;
  for (int index = 0; index < 4; ++index) {
    catalogs.push_back(
        WriteRootCatalog(store.writer(), MakeSymlinkEntry("", std::to_string(index))).value());
    if (index == 0) {
      ASSERT_OK(WriteObject(store.writer(), std::string(32 * kMiB - catalogs[0].size, 'x')));
    }
  }
  for (size_t index = 0; index < catalogs.size(); ++index) {
    ASSERT_OK_AND_ASSIGN(const EntryPtr entry, store.reader().LoadRoot(catalogs[index]));
    EXPECT_EQ(entry->symlink_target, std::to_string(index));
  }
  EXPECT_OK(store.reader().LoadRoot(origin.base_manifest().root));
}

}  // namespace
}  // namespace zenith
