#pragma once

#include <atomic>
#include <functional>
#include <latch>
#include <memory>
#include <string>

#include "base/json.h"
#include "base/lru_cache.h"
#include "worker/daemon/switch_policy.h"
#include "worker/vfs/pinned_trees.h"

namespace zenith {

struct SharedState;

// What the process around a mount adds to the control channel. Each member may be empty.
struct ControlHooks {
  std::function<void(nlohmann::json& status)> add_status;
  std::function<Status(const std::vector<std::string>& arguments)> request_reload;
  SharedState* state = nullptr;  // Required with `request_reload`.
  bool allows_switches = true;
};

// Answers the control channel (see control_message.h). Any user who can open the mount may send
// "status", "metrics", "pin", "expect", "begin_watch" and "end_watch"; only an ordinary user who
// has mounted it, and root with CAP_SYS_ADMIN, may send "switch" and "reload", and see the errors
// of other users. Thread-safe.
class ControlServer {
 public:
  ControlServer(MountContext* context, RevisionSwitcher* switcher, SwitchPolicy* policy,
                PinnedTrees* pinned_trees, ControlHooks hooks);

  // An error while the mount is voided, reads fail, the tag cannot be followed, or a newer
  // revision cannot be adopted or switched to. Also updates the metric. Never blocks.
  Status CheckHealth() const;

  // Unblocks "status". `zenith reload` ends with the first status, so the new options must apply by
  // now.
  void ReportReady() { ready_.count_down(); }

  // Answers an IOCTL request for kControlIoctl. Blocks.
  void HandleRequest(const Request& request, const Node& node, Cancellation& cancellation);
  // False for the commands that must stay fast during an outage, such as a job's usual "pin".
  static bool MayWaitForNetwork(const Request& request);

 private:
  StatusOr<nlohmann::json> RunCommand(const nlohmann::json& command, const Node& node,
                                      const fuse_in_header& caller, Cancellation& cancellation);
  nlohmann::json GetStatus(const Node& node, const fuse_in_header& caller) const;
  StatusOr<nlohmann::json> PinRevision(const nlohmann::json& command, const Node& node,
                                       uint32_t user_id);
  // True if the adopted manifest names every tree that the mount has for revision `number`.
  bool IsTreeGenuine(uint64_t number, uint32_t user_id) const;
  // Returns the status before the reload, or {"is_reloading": true} if it has requested none.
  StatusOr<nlohmann::json> RequestReload(const std::vector<std::string>& arguments, bool can_retry,
                                         const Node& node, const fuse_in_header& caller) const;
  StatusOr<nlohmann::json> SwitchRevision(const Node& node, Cancellation& cancellation);

  MountContext& context_;
  RevisionSwitcher& switcher_;
  SwitchPolicy& policy_;
  PinnedTrees& pinned_trees_;
  const ControlHooks hooks_;
  std::latch ready_{1};
  std::atomic<uint64_t> next_reply_id_;
  // Replies that need more than one message, by reply ID and user ID.
  LruCache<std::pair<uint64_t, uint32_t>, std::shared_ptr<const std::string>> long_replies_;
};

}  // namespace zenith
