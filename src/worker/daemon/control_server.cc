#include "worker/daemon/control_server.h"

#include <linux/capability.h>

#include "base/byte_stream.h"
#include "base/metrics.h"
#include "worker/daemon/control_message.h"
#include "worker/daemon/job_revision.h"
#include "worker/daemon/shared_state.h"
#include "worker/fuse/thread_inspection.h"
#include "worker/privilege/broker_client.h"
#include "worker/privilege/credentials.h"
#include "worker/vfs/covered_files.h"
#include "worker/vfs/file_reader.h"

namespace zenith {
namespace {

constexpr uint64_t kMaxLongReplyBytes = 4 * kMiB;

std::string GetStringField(const nlohmann::json& object, const char* key) {
  const auto found = object.find(key);
  return found != object.end() && found->is_string() ? found->get<std::string>() : "";
}

// Root in a container has user ID 0 too, so root also needs the capability that mounting needs.
// `caller.pid` is 0 outside the daemon's PID namespace, where only the user ID is known.
bool IsPrivileged(const fuse_in_header& caller) {
  if (caller.uid != 0) return caller.uid == GetMountOwner().user_id;
  if (caller.pid == 0) return true;
  const uint64_t capabilities = ParseStatusMask(ReadProcessFile(caller.pid, "status"), "CapEff");
  return (capabilities & (uint64_t{1} << CAP_SYS_ADMIN)) != 0;
}

Status AuthorizeCommand(const std::string& name, bool changes_options,
                        const fuse_in_header& caller) {
  const uid_t owner_id = GetMountOwner().user_id;
  const std::string context = fmt::format(
      "permission denied: user {} may not {} a mount of user {}", caller.uid, name, owner_id);
  if (!IsPrivileged(caller))
    return PermissionDeniedError("{}{}", context, caller.uid == 0 ? " without CAP_SYS_ADMIN" : "");
  if (caller.uid != 0) return OkStatus();
  if (caller.pid == 0 && changes_options)
    return PermissionDeniedError("{} with new options from outside its PID namespace", context);
  if (caller.pid == 0 || owner_id != 0 || !HasBroker()) return OkStatus();
  // Any process can gain every capability in a new user namespace.
  return AddContext(
      CallBroker({BrokerOperation::kCheckUserNamespace, std::to_string(caller.pid)}).status(),
      context);
}

// Error messages tell which paths and releases a user has read.
void RemoveErrorsOfOtherUsers(uint32_t user_id, nlohmann::json& status) {
  nlohmann::json own_errors = nlohmann::json::array();
  for (const nlohmann::json& error : status["recent_errors"]) {
    if (error.contains("user_id") && error["user_id"] == user_id) own_errors.push_back(error);
  }
  status["recent_errors"] = std::move(own_errors);
}

nlohmann::json ParseCommand(const ControlMessage& message) {
  const std::string_view text(message.data.data(),
                              std::min<size_t>(message.total_size, message.data.size()));
  return nlohmann::json::parse(text, nullptr, /*allow_exceptions=*/false);
}

}  // namespace

// Reply IDs start at the monotonic time, so that those of an earlier daemon are not found.
ControlServer::ControlServer(MountContext* context, RevisionSwitcher* switcher,
                             SwitchPolicy* policy, PinnedTrees* pinned_trees, ControlHooks hooks)
    : context_(*context),
      switcher_(*switcher),
      policy_(*policy),
      pinned_trees_(*pinned_trees),
      hooks_(std::move(hooks)),
      next_reply_id_(GetMonotonicTime().time_since_epoch().count()),
      long_replies_(kMaxLongReplyBytes) {}

Status ControlServer::CheckHealth() const {
  static Gauge& is_healthy = GetGauge("zenith_mount_healthy", "1 if /health reports no problem.");
  Status status = context_.client().CheckRevocations();
  status.Update(context_.client().CheckHealth());
  const Status switch_status = policy_.CheckSwitches();
  if (!IsCoveredFileProblem(GetMessage(switch_status))) status.Update(switch_status);
  status.Update(policy_.CheckTag());
  status.Update(switch_status);
  is_healthy.Set(status.ok() ? 1 : 0);
  return status;
}

bool ControlServer::MayWaitForNetwork(const Request& request) {
  const auto message = request.GetArgument<ControlMessage>(sizeof(fuse_ioctl_in));
  if (message.reply_id != 0) return false;
  const nlohmann::json command = ParseCommand(message);
  return command.contains("tag") || command.contains("revision") || command.contains("renew") ||
         command.contains("sync") || GetStringField(command, "command") == "switch" ||
         GetStringField(command, "command") == "store_metadata";
}

void ControlServer::HandleRequest(const Request& request, const Node& node,
                                  Cancellation& cancellation) {
  auto message = request.GetArgument<ControlMessage>(sizeof(fuse_ioctl_in));
  const uint32_t user_id = request.header().uid;
  std::shared_ptr<const std::string> reply;
  if (message.reply_id == 0) {
    const StatusOr<nlohmann::json> result =
        RunCommand(ParseCommand(message), node, request.header(), cancellation);
    reply = std::make_shared<const std::string>(SerializeJson(
        result.ok() ? *result : nlohmann::json{{"error", GetMessage(result.status())}}));
    message.reply_id = next_reply_id_++;
    if (reply->size() > message.data.size())
      long_replies_.Insert({message.reply_id, user_id}, reply, reply->size());
  } else {
    reply = long_replies_.Find({message.reply_id, user_id}).value_or(nullptr);
  }
  if (reply == nullptr || message.offset > reply->size()) {
    context_.channel().SendError(request, ESTALE);
    return;
  }
  message.total_size = reply->size();
  reply->copy(message.data.data(), message.data.size(), message.offset);
  context_.channel().SendReply(
      request, std::string(GetStructureBytes(fuse_ioctl_out{})).append(GetStructureBytes(message)));
}

StatusOr<nlohmann::json> ControlServer::RunCommand(const nlohmann::json& command, const Node& node,
                                                   const fuse_in_header& caller,
                                                   Cancellation& cancellation) {
  const std::string name = GetStringField(command, "command");
  if (name == "status") return GetStatus(node, caller);
  if (name == "metrics") return nlohmann::json{{"metrics", SerializeMetrics()}};
  if (name == "begin_warming") {
    context_.warmed_revisions().Insert(GetWarmerKey(caller), node.revision, /*cost=*/1);
    return nlohmann::json::object();
  }
  if (name == "store_metadata") {
    ZENITH_ASSIGN_OR_RETURN(
        const TreePath path,
        ParseTreePath(PercentDecode(GetStringField(command, "path")).value_or("/")));
    ZENITH_RETURN_IF_ERROR(
        context_.client().StoreMetadata(node.revision.root, path, command.contains("recursive"),
                                        [&] { return cancellation.IsCancelled(); }));
    return nlohmann::json::object();
  }
  if (name == "count_absent_blocks") {
    const std::string hashes = DecodeHex(GetStringField(command, "hashes")).value_or("-");
    if (hashes.size() % (2 * Hash::kSize) != 0)
      return InvalidArgumentError("\"hashes\" are no pairs of hashes");
    std::vector<std::pair<Hash, Hash>> blocks;
    for (ByteReader reader(hashes); !reader.IsFullyConsumed();)
      blocks.push_back({reader.ReadHash(), reader.ReadHash()});
    if (command.contains("sync")) ZENITH_RETURN_IF_ERROR(context_.client().SyncCache());
    ZENITH_ASSIGN_OR_RETURN(const size_t count,
                            context_.client().CountAbsentBlocks(blocks, command.contains("renew")));
    return nlohmann::json{{"count", count}};
  }
  if (name == "pin") {
    if (command.contains("volume") && caller.uid == 0) context_.attributes().HideSetIdBits();
    context_.jobs().RecordSchedulerJobId(caller.pid, caller.uid, GetStringField(command, "job_id"));
    return PinRevision(command, node, caller.uid);
  }
  if (name == "begin_watch") {
    ZENITH_ASSIGN_OR_RETURN(const uint64_t id,
                            context_.jobs().watches().BeginWatch(caller.pid, caller.uid));
    return nlohmann::json{{"id", id}};
  }
  if (const auto id = command.find("id");
      name == "end_watch" && id != command.end() && id->is_number_unsigned()) {
    ZENITH_ASSIGN_OR_RETURN(const std::string text,
                            context_.jobs().watches().EndWatch(id->get<uint64_t>(), caller.uid));
    return nlohmann::json{{"text", text}};
  }
  if (const auto number = command.find("number");
      name == "expect" && number != command.end() && number->is_number_unsigned()) {
    pinned_trees_.ExpectRevision(number->get<uint64_t>());
    return nlohmann::json{{"adopted_revision", context_.client().GetAdoptedRevision().number}};
  }
  if (name != "switch" && (name != "reload" || !hooks_.request_reload)) {
    return InvalidArgumentError("unknown control command {}", Quote(name));
  }
  std::vector<std::string> arguments;
  for (const nlohmann::json& argument : command.value("arguments", nlohmann::json::array())) {
    if (argument.is_string()) arguments.push_back(argument);
  }
  ZENITH_RETURN_IF_ERROR(AuthorizeCommand(name, /*changes_options=*/!arguments.empty(), caller));
  if (name == "switch") return SwitchRevision(node, cancellation);
  // `arguments` derive from the current ones, so a later attempt would undo the changes of another
  // reload. The command of version 0.3.0 and older makes no later attempt.
  const bool can_retry = arguments.empty() && command.contains("can_retry");
  return RequestReload(arguments, can_retry, node, caller);
}

// Reloads must not overlap, because a command infers its outcome from the counters of the status.
StatusOr<nlohmann::json> ControlServer::RequestReload(const std::vector<std::string>& arguments,
                                                      bool can_retry, const Node& node,
                                                      const fuse_in_header& caller) const {
  if (!TryBeginReload(*hooks_.state)) {
    if (!can_retry) return AbortedError("another reload is in progress; try again");
    return nlohmann::json{{"is_reloading", true}};
  }
  nlohmann::json status = GetStatus(node, caller);
  if (const Status result = hooks_.request_reload(arguments); !result.ok()) {
    EndReload(*hooks_.state);
    return result;
  }
  return status;
}

nlohmann::json ControlServer::GetStatus(const Node& node, const fuse_in_header& caller) const {
  ready_.wait();
  nlohmann::json status = context_.client().GetStatus();
  if (context_.variants().is_enabled) status["variants"] = context_.variants().variables;
  status["revision"] = node.revision.number;
  status["job_revision"] = policy_.GetJobRevision().number;
  status["publish_time"] = FormatUnixTime(node.revision.publish_unix_seconds);
  status["pinned"] = !node.is_live();
  status["voided"] = !context_.client().CheckRevocations().ok();
  status["switch_count"] = node.sequence;
  status["switch_error"] = GetMessage(switcher_.GetLastOutcome());
  status["inode_count"] = context_.table().GetNodeCount();
  status["problem"] = GetMessage(CheckHealth());
  const Status tag_status = policy_.CheckTag();
  status["tag_warning"] = absl::IsFailedPrecondition(tag_status) ? GetMessage(tag_status) : "";
  if (!IsPrivileged(caller)) RemoveErrorsOfOtherUsers(caller.uid, status);
  if (hooks_.add_status) hooks_.add_status(status);
  return status;
}

StatusOr<nlohmann::json> ControlServer::PinRevision(const nlohmann::json& command, const Node& node,
                                                    uint32_t user_id) {
  JobRequest request = {.tag = GetStringField(command, "tag"),
                        .is_running_job = command.contains("running_job"),
                        .owns_mount = command.contains("owns_mount"),
                        .user_id = user_id};
  if (const auto number = command.find("revision");
      number != command.end() && number->is_number_unsigned()) {
    request.number = number->get<uint64_t>();
  }
  const MountedRevisions mount = {
      .live_number = context_.table().GetLiveRevision().number,
      .for_new_jobs = policy_.GetJobRevision(),
      .of_caller = node.revision,
      .is_tree_genuine = [&](uint64_t number) { return IsTreeGenuine(number, user_id); }};
  ZENITH_ASSIGN_OR_RETURN(const ResolvedTag selected,
                          SelectJobRevision(context_.client(), mount, request));
  // The job gets the root with which the inode table knows its revision.
  for (const Revision& known : context_.table().ListRevisions()) {
    if (known.number == selected.revision.number && IsResolved(known) &&
        IsResolved(selected.revision) && known.root != selected.revision.root)
      context_.client().RecordRewrittenTree(known.root, selected.revision.root);
  }
  return nlohmann::json{{"revision", selected.revision.number}, {"warning", selected.warning}};
}

bool ControlServer::IsTreeGenuine(uint64_t number, uint32_t user_id) const {
  const StatusOr<Revision> genuine = context_.client().FindRevisionForJob(number, user_id);
  std::vector<Revision> revisions = context_.table().ListRevisions();
  revisions.push_back(context_.table().GetLiveRevision());
  return genuine.ok() && std::ranges::all_of(revisions, [&](const Revision& revision) {
           return revision.number != number || revision == *genuine;
         });
}

StatusOr<nlohmann::json> ControlServer::SwitchRevision(const Node& node,
                                                       Cancellation& cancellation) {
  if (!node.is_live() || !hooks_.allows_switches)
    return FailedPreconditionError("this mount is pinned to revision {}", node.revision.number);
  const Status refresh_status = context_.client().RefreshAndCheckReplicas();
  ZENITH_RETURN_IF_ERROR(policy_.SwitchOnCommand(cancellation));
  ZENITH_RETURN_IF_ERROR(policy_.CheckTag());
  return nlohmann::json{{"previous_revision", node.revision.number},
                        {"revision", context_.table().GetLiveRevision().number},
                        {"refresh_error", GetMessage(refresh_status)}};
}

}  // namespace zenith
