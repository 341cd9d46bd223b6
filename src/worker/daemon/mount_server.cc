#include "worker/daemon/mount_server.h"

#include <pthread.h>

#include <functional>

#include "base/buffer_pool.h"
#include "base/logging.h"
#include "base/metrics.h"
#include "worker/fuse/mount_point.h"
#include "worker/preload/mount_clone.h"
#include "worker/vfs/page_cache_hold.h"
#include "worker/vfs/tuning.h"

namespace zenith {
namespace {

// A round visits every cached file.
constexpr int kReportsPerUsageRound = 10;

}  // namespace

MountServer::MountServer(Client* client, const Revision& first_revision, int device_descriptor,
                         SharedState* state, MountServerOptions options)
    : options_(std::move(options)),
      device_number_(state->device_number),
      context_(client, options_.variants, Channel(device_descriptor, options_.clone_descriptor),
               &state->nodes, first_revision, options_.max_inode_count, options_.serves_attributes,
               &state->hides_set_id_bits),
      inode_limit_(context_.table().max_weighted_count()),
      walks_(&context_, options_.allows_other_users, options_.may_have_anonymous_callers,
             std::bind_front(&RequestLoop::ListPendingRequests, &loop_)),
      switcher_(&context_, &walks_, device_number_),
      policy_(&context_, &switcher_, options_.switch_automatically),
      root_shards_(client),
      reaper_(client->GetAdoptedRevision().number),
      pinned_trees_(&context_, &reaper_, device_number_),
      live_tree_guard_(&context_, &walks_, device_number_, !options_.omits_live_tree,
                       &state->checks_callers),
      control_(&context_, &switcher_, &policy_, &pinned_trees_, MakeControlHooks()),
      dispatcher_(&context_, &walks_, &pinned_trees_, &live_tree_guard_, &control_,
                  options_.reclaim_guard, options_.is_external_mount,
                  [this] { CheckInodeCount(); }),
      loop_(context_.channel(), context_.preloader(), &state->journal, options_.max_poll_time,
            *client, dispatcher_, options_.on_unmount),
      background_thread_("fuse-switch", /*max_threads=*/1, /*max_queued_tasks=*/1),
      inode_thread_(std::bind_front(&MountServer::RunInodeThread, this)) {
  SetResponseMemoryLimit(GetResponseMemoryBytes());
  state->omits_live_tree = options_.omits_live_tree;
  state->omits_attributes = !options_.serves_attributes;
  state->has_served_format_1 |= client->GetFormatVersion() < kMetadataFormatVersion;
  has_served_format_1_ = state->has_served_format_1;
  state->variant_digest = options_.variants.ComputeDigest();
  // The previous daemon may have ended before it renewed their catalogs.
  std::vector<Revision> revisions = context_.table().ListRevisions();
  revisions.push_back(context_.table().GetLiveRevision());
  for (const Revision& revision : revisions) {
    if (IsResolved(revision)) client->RecordTreeUse(revision.root);
  }
  if (options_.preload.process != nullptr) StartPreloading();
  loop_.Start(context_.table(), options_.fail_pending_requests);
  walk_thread_ = walks_.StartMonitor();
  control_.ReportReady();
  client->SetAdoptionCallback([this](const Revision&) { ScheduleBackgroundWork(); });
  RunMaintenance();
}

MountServer::~MountServer() {
  is_stopping_ = true;
  context_.client().SetAdoptionCallback([](const Revision&) {});
  walks_.CancelWaits();
  if (reporter_.GetInterval()) warm_uses_.EndRound();
  reporter_.SendFinalReport();
  context_.client().Stop();
}

bool MountServer::IsReusable() {
  if (!policy_.IsReusable()) return false;
  return !has_served_format_1_ || !options_.serves_attributes ||
         context_.client().GetFormatVersion() < kMetadataFormatVersion;
}

StatusOr<FileDescriptor> MountServer::OpenMount() const {
  return options_.preload.open_mount ? options_.preload.open_mount()
                                     : CloneMountAsAnyUser(options_.mount_point, device_number_);
}

ControlHooks MountServer::MakeControlHooks() const {
  ControlHooks hooks = options_.hooks;
  hooks.allows_switches = !options_.is_external_mount;
  hooks.add_status = [this](nlohmann::json& status) {
    live_tree_guard_.AddStatus(status);
    if (options_.hooks.add_status) options_.hooks.add_status(status);
  };
  return hooks;
}

void MountServer::StartPreloading() {
  PreloadOptions preload = options_.preload;
  preload.open_mount = [this] { return OpenMount(); };
  context_.preloader().Start(std::move(preload), context_.table());
  context_.client().SetPreloadTarget(&context_.preloader());
}

void MountServer::RunMaintenance() {
  static Gauge& revision =
      GetGauge("zenith_mount_revision", "The revision that the live tree shows.");
  static Gauge& inode_count =
      GetGauge("zenith_mount_inodes", "Inodes and absent names that the kernel knows.");
  const Revision live = context_.table().GetLiveRevision();
  revision.Set(static_cast<double>(live.number));
  inode_count.Set(static_cast<double>(context_.table().GetNodeCount()));
  root_shards_.StartLoads(live);
  if (const Revision target = GetTargetRevision(context_.client()); IsResolved(target))
    context_.client().ScheduleCatalogRenewal(target.root);
  if (policy_.NeedsUpdate() || live_tree_guard_.NeedsUpdate() ||
      context_.negatives().HasExcessEntries())
    ScheduleBackgroundWork();
  CheckInodeCount();
  if (renewer_.IsRoundDue() || IsUsageRoundDue()) WakeInodeThread();
  context_.jobs().watches().RemoveAbandonedWatches();
  reporter_.SendReportIfDue();
}

bool MountServer::HasExcessInodes() {
  return inode_limit_.IsDropDue(
      context_.table().GetWeightedNodeCount(),
      reaper_.HasExcessTrees(context_.client().GetAdoptedRevision().number), GetMonotonicTime());
}

void MountServer::CheckInodeCount() {
  const bool is_drop_due = !is_stopping_ && HasExcessInodes();
  InodeTable& table = context_.table();
  table.SetGrowthSuspended(is_drop_due &&
                           inode_limit_.IsFarOverLimit(table.GetWeightedNodeCount()));
  if (is_drop_due) WakeInodeThread();
}

void MountServer::WakeInodeThread() {
  if (!has_inode_work_.exchange(true)) has_inode_work_.notify_one();
}

void MountServer::RunInodeThread(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "fuse-inodes");
  const std::stop_callback wake_on_stop(stop, [this] {
    has_inode_work_ = true;
    has_inode_work_.notify_one();
  });
  while (!stop.stop_requested()) {
    has_inode_work_.wait(false);
    if (!stop.stop_requested()) DropExcessInodes();
    if (!stop.stop_requested() && renewer_.IsRoundDue()) RenewUsedFiles();
    if (!stop.stop_requested() && IsUsageRoundDue()) FindWarmUses();
    has_inode_work_ = false;
  }
}

// The held files and their directories must leave the inode count well below its limit.
std::vector<HeldFile> MountServer::ListHeldFiles() const {
  return ListFilesToHold(context_.table(), std::min(vfs_tuning::kMaxHeldFileCount,
                                                    context_.table().max_weighted_count() / 4));
}

void MountServer::RenewUsedFiles() {
  renewer_.EndRound();
  const Status status =
      renewer_.BeginRound(OpenMount(), ListHeldFiles(), dispatcher_.file_holder());
  if (!status.ok()) LogWarning("the disk cache may evict files that are in use: {}", status);
}

bool MountServer::IsUsageRoundDue() const {
  const std::optional<Duration> interval = reporter_.GetInterval();
  return interval &&
         GetMonotonicTime() >= usage_round_time_.load() + kReportsPerUsageRound * *interval;
}

void MountServer::FindWarmUses() {
  usage_round_time_ = GetMonotonicTime();
  const Status status =
      warm_uses_.BeginRound(OpenMount(), warm_uses_.EndRound(), dispatcher_.file_holder());
  if (!status.ok()) LogDebug("warm reads are not reported: {}", status);
}

void MountServer::DropExcessInodes() {
  if (!HasExcessInodes()) return;  // The request was decided during the previous drop.
  const size_t inode_count = context_.table().GetNodeCount();
  reaper_.RecordDrop(context_.client().GetAdoptedRevision().number);
  const bool had_round = renewer_.EndRound();
  const bool reports_uses = reporter_.GetInterval().has_value();
  if (reports_uses) warm_uses_.EndRound();
  const std::vector<HeldFile> files = ListHeldFiles();
  const auto drop_inodes = [this] {
    const Status status = options_.drop_unused_inodes
                              ? options_.drop_unused_inodes()
                              : DropUnusedInodes(options_.mount_point, device_number_);
    return status.ok() ? status : context_.channel().PruneInodes(context_.table().ListInodes());
  };
  const StatusOr<FileDescriptor> root = OpenMount();
  const Status status = root.ok()
                            ? RunWithFilesHeld(*root, files, dispatcher_.file_holder(), drop_inodes)
                            : drop_inodes();
  if (!status.ok()) LogWarning("the kernel keeps {} inodes: {}", inode_count, status);
  inode_limit_.RecordDrop(context_.table().GetWeightedNodeCount(), GetMonotonicTime());
  if (had_round) RenewUsedFiles();
  if (reports_uses) FindWarmUses();
}

void MountServer::ScheduleBackgroundWork() {
  // If the queue is full, the task in it does this work.
  background_thread_.TrySubmit([this] {
    // RunMaintenance retries after a failure.
    if (live_tree_guard_.NeedsUpdate()) live_tree_guard_.Update();
    policy_.Update();
    root_shards_.StartLoads(context_.table().GetLiveRevision());
    if (context_.negatives().HasExcessEntries())
      switcher_.RunExclusively([this] { context_.negatives().EvictEntries().IgnoreError(); });
  });
}

}  // namespace zenith
