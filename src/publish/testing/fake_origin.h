#pragma once

#include <map>
#include <mutex>
#include <string>

#include "catalog/testing/memory_object_store.h"
#include "catalog/tree_reader.h"
#include "publish/origin_client.h"

namespace zenith {

// A repository in memory, behind the interface of one endless session. A commit checks the content
// of every file against its hash. Thread-safe, except for Commit.
class FakeOrigin : public OriginClient {
 public:
  FakeOrigin();

  const std::string& publish_id() const override { return publish_id_; }
  PublicKey GetSigner() const override { return root_key_.public_key(); }
  const Manifest& base_manifest() const override { return manifest_; }
  uint64_t GetStartRevision() const override { return manifest_.revision; }
  uint64_t GetContentRevision() const override { return manifest_.revision; }
  StatusOr<Manifest> FetchCurrentManifest() override { return manifest_; }
  StatusOr<Manifest> PeekCurrentManifest() override { return manifest_; }
  StatusOr<std::string> GetObject(const ObjectRef& object) override;
  StatusOr<std::string> GetObjectRange(const ObjectRef& object, uint64_t offset,
                                       uint64_t size) override {
    ZENITH_ASSIGN_OR_RETURN(const std::string bytes, GetObject(object));
    return bytes.substr(offset, size);
  }
  StatusOr<std::string> GetTraceIndex() override { return trace_index_; }
  StatusOr<std::string> GetServerStatus() override { return R"({"can_purge_deltas":true})"; }
  StatusOr<std::vector<std::vector<Extent>>> FindContent(std::span<const Hash> hashes) override;
  StatusOr<std::vector<ObjectRef>> FindMissingObjects(std::span<const ObjectRef> objects) override;
  Status Upload(std::span<const UploadObject> objects) override;
  StatusOr<CommitReply> Commit(std::vector<Operation> operations,
                               std::span<const UploadObject> last_objects,
                               std::optional<uint64_t> base_revision) override;
  StatusOr<bool> ConfirmBaseRevision() override { return true; }
  StatusOr<std::string> CollectGarbage(std::string_view /*parameters*/) override {
    return UnimplementedError("FakeOrigin collects no garbage");
  }
  StatusOr<std::string> Purge(std::string_view /*request*/) override {
    return UnimplementedError("FakeOrigin purges nothing");
  }
  StatusOr<std::string> FindIncomingLinks(std::string_view /*query*/) override {
    return InvalidArgumentError("the fake origin has no index of symlinks");
  }
  StatusOr<uint64_t> FetchHeadAgeMilliseconds() override { return 0; }
  StatusOr<DeleteTracesReply> DeleteTraces(const DeleteTracesMessage& /*message*/) override {
    return UnimplementedError("FakeOrigin deletes no traces");
  }

  // Returns the entry at `path` in the current revision, or null.
  EntryPtr FindEntry(std::string_view path);
  // Returns the content of `file`, and indexes its extents.
  StatusOr<std::string> ReadContent(const Entry& file);

  const PrivateKey& root_key() const { return root_key_; }
  MemoryObjectStore& objects() { return objects_; }
  void SetTraceIndex(std::string encoded) { trace_index_ = std::move(encoded); }
  // Makes every later upload fail.
  void SetUploadError(Status error) { upload_error_ = std::move(error); }
  // Likewise for commits, after their upload.
  void SetCommitError(Status error) { commit_error_ = std::move(error); }

 private:
  void IndexExtent(const Extent& extent, std::string_view block_content);
  Status VerifyTree(const Entry& root);

  const std::string publish_id_ = "test";
  const PrivateKey root_key_ = PrivateKey::Generate();
  MemoryObjectStore objects_;
  const TreeReader reader_{objects_.GetLoader()};
  Manifest manifest_;
  std::map<Hash, std::vector<Extent>> copies_;
  Status upload_error_;
  Status commit_error_;
  std::string trace_index_;
};

}  // namespace zenith
