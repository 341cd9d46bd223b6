// A client, a fake replica and a fake Zenith proxy around a repository in memory.
#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <set>
#include <string>

#include "base/testing/status_matchers.h"
#include "base/testing/temporary_directory.h"
#include "catalog/revision_index.h"
#include "fetch/testing/fake_server.h"
#include "worker/client.h"

namespace zenith {

// Paths and their content. Content that starts with kSymlinkPrefix makes a symlink.
using TestFiles = std::map<std::string, std::string>;
inline const std::string kSymlinkPrefix = "symlink:";

class ClientFixture : public ::testing::Test {
 protected:
  static constexpr size_t kBlockBytes = 16 << 10;
  static constexpr size_t kBlocksPerPack = 8;

  ClientFixture();

  // Stores `files` as the next revision, and returns its manifest. No server offers it yet. Blocks
  // and packs follow the directory order, and each file starts a block.
  std::string BuildRevision(const TestFiles& files, const std::string& tag = "");
  // BuildRevision, and has the replica and the proxy offer the result.
  void Publish(const TestFiles& files, const std::string& tag = "");

  Status OpenClient();
  void UseProxy() { options_.fetch.proxy_urls = {proxy_.url()}; }
  // Has the proxy report the first request for each object that was not hinted as a miss.
  void SimulateColdProxy();

  StatusOr<EntryPtr> LookUp(const std::string& path);
  StatusOr<std::string> ReadFile(const std::string& path, uint64_t offset = 0,
                                 uint64_t size = 1 << 26, bool is_executed = false);
  // Returns the access of a job to `path` in the adopted revision. It refers to `path`.
  StatusOr<Access> MakeAccess(Access::Kind kind, const std::string& path);
  // The blocks of `path` in the newest revision that was built. Sends no request.
  std::vector<BlockRef> GetBlocks(const std::string& path);
  // True if the proxy has been asked for a range that holds `block`.
  bool WasRequested(const BlockRef& block) const;
  bool WasHinted(const ObjectRef& pack) const;

  TemporaryDirectory directory_;
  FakeRepository repository_;
  FakeServer replica_{repository_};
  FakeServer proxy_{repository_, FakeServer::Kind::kZenithProxy};
  std::set<Hash> packs_;
  uint64_t next_revision_ = 1;
  ClientOptions options_;
  std::unique_ptr<Client> client_;

 private:
  std::map<TreePath, Entry> StoreContent(const TestFiles& files);

  const ObjectWriter writer_;
  const TreeReader reader_;
  RevisionIndex index_ = RevisionIndex::CreateEmpty(reader_);
  ObjectRef root_;
};

}  // namespace zenith
