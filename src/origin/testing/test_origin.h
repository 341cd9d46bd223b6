// A fixture with a real origin in this process, and hand-made uploads for it.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/testing/faulty_file_system.h"
#include "base/testing/status_matchers.h"
#include "origin/origin_server.h"
#include "publish/origin_client.h"

namespace zenith {

// Collects the objects of one publish. Nothing is checked, so that tests can build wrong trees.
class TestUpload {
 public:
  // Stores each of `chunks` as a block, all in one new pack.
  Entry AddFile(std::string name, const std::vector<std::string>& chunks);
  ObjectRef AddCatalog(std::string bytes);
  // Returns the root catalog of a directory with `children`, which are in name order.
  ObjectRef AddDirectory(std::vector<Entry> children);
  // Like AddDirectory, from names and contents.
  ObjectRef AddFiles(const std::map<std::string, std::string>& files);

  // In order of creation, which puts an object after those that it references.
  const std::vector<UploadObject>& objects() const { return objects_; }

 private:
  ObjectRef AddObject(UploadObject::Kind kind, std::string bytes);

  std::deque<std::string> buffers_;
  std::vector<UploadObject> objects_;
};

class OriginTest : public testing::Test {
 protected:
  void SetUp() override;

  // Starts the origin again at the same URL.
  Status RestartOrigin();

  // `key` defaults to the publisher key for the whole tree.
  StatusOr<std::unique_ptr<OriginClient>> TryBegin(OriginClientOptions options = {},
                                                   const PrivateKey* key = nullptr);
  std::unique_ptr<OriginClient> Begin(OriginClientOptions options = {},
                                      const PrivateKey* key = nullptr);

  // Publishes a directory of `files` at `path`.
  static StatusOr<CommitReply> Publish(OriginClient& client, const TreePath& path,
                                       const std::map<std::string, std::string>& files);

  // Changes the key list by `edit`, signed with the root key.
  StatusOr<CommitReply> ChangeKeys(const std::function<Status(KeyList&)>& edit);
  PrivateKey AddPublisher(const std::string& name, const TreePath& prefix);

  // These read the repository's directory, as a static web server would.
  Manifest ReadManifest() const;
  std::string GetObjectFilePath(const Hash& hash) const;
  // Returns the verified content of every file of the current revision, by path.
  StatusOr<std::map<std::string, std::string>> ReadTree() const;

  PrivateKey LoadKey(const std::string& name) const;

  TemporaryDirectory directory_;
  FaultyFileSystem file_system_;
  OriginOptions options_;
  std::string url_;
  std::unique_ptr<OriginServer> server_;
};

}  // namespace zenith
