#pragma once

#include <optional>
#include <span>
#include <string_view>

#include "base/json.h"
#include "catalog/tree_reader.h"
#include "fuse/inode_table.h"

namespace zenith {

// What the kernel adapter needs from a repository. Thread-safe. With `may_block` false, a method
// fails at once where it would have to wait for the network.
class TreeSource {
 public:
  virtual ~TreeSource() = default;

  virtual const TreeReader& GetTreeReader(bool may_block) = 0;
  // Fills `output`, which ends within `file`, the entry of `node`, for the thread `thread_id`.
  virtual Status ReadContent(const Node& node, const Entry& file, uint64_t offset, std::span<char> output,
                             uint32_t thread_id, bool may_block) = 0;

  // Returns the newest revision that has been verified and recorded.
  virtual RevisionRoot GetAdoptedRevision() = 0;
  // Asks the servers for a newer revision now.
  virtual Status RefreshRevision() = 0;
  // These return kNotFound if the adopted revision does not retain the revision or have the tag.
  virtual StatusOr<RevisionRoot> FindRevision(uint64_t number) = 0;
  virtual StatusOr<RevisionRoot> FindTag(std::string_view name) = 0;

  // Returns the source's fields of `zenith status`.
  virtual nlohmann::json GetStatus() = 0;
  // Answers a control request that is not the adapter's own. `is_owner` is true for root and for the
  // user who mounted.
  virtual StatusOr<nlohmann::json> HandleControlRequest(const nlohmann::json& request, uint32_t user_id,
                                                        bool is_owner) = 0;
};

}  // namespace zenith
