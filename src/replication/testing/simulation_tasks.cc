// What a server's repository does for its machine.
#include <algorithm>

#include "replication/sync_order.h"
#include "replication/testing/simulation.h"

namespace zenith::replication {
namespace {

uint64_t GetLowestBit(uint64_t bits) { return bits & -bits; }

}  // namespace

Status Simulation::ReadObject(int index, uint64_t object) const {
  if ((nodes_[index].disk.objects & object) == 0) return NotFoundError("the object is absent");
  return nodes_[index].has_read_errors ? InternalError("Input/output error") : OkStatus();
}

uint64_t Simulation::ListFetchableObjects(int index, const ReplicaUrls& urls) const {
  uint64_t objects = 0;
  for (const std::string& url : urls) {
    const int source = FindNode(url);
    if (CanReach(index, source) && CanReach(source, index) && !nodes_[source].has_read_errors) {
      objects |= nodes_[source].disk.objects;
    }
  }
  return objects;
}

Status Simulation::CommitHead(int index, const RevisionPointer& revision, uint64_t needed_objects,
                              const RunTask& task) {
  Node& node = nodes_[index];
  SimulatedDisk& disk = node.disk;
  uint64_t missing_objects = needed_objects & ~(node.has_read_errors ? 0 : disk.objects);
  if (node.is_disk_full && (revision != disk.head || missing_objects != 0)) {
    return ResourceExhaustedError("disk full");
  }
  const uint64_t fetched_objects = missing_objects & ListFetchableObjects(index, task.source_urls);
  disk.objects |= fetched_objects;
  missing_objects &= ~fetched_objects;
  const auto is_reachable = [&](const std::string& url) {
    return CanReach(index, FindNode(url)) && CanReach(FindNode(url), index);
  };
  if (task.loss_witness_urls && std::ranges::all_of(*task.loss_witness_urls, is_reachable)) {
    uint64_t held_objects = disk.objects;
    for (const std::string& url : *task.loss_witness_urls) {
      held_objects |= nodes_[FindNode(url)].disk.objects;
    }
    missing_objects &= held_objects;
  }
  node.missing_object.reset();
  if (missing_objects != 0) {
    node.missing_object = Hash{{static_cast<uint8_t>(std::countr_zero(missing_objects))}};
    return UnavailableError("no source has an object of revision {}", revision->number());
  }
  for (const auto& [first_revision, publish] : confirmations_) {
    if (IsOrigin(index) && disk.head && disk.head->number() >= first_revision &&
        (disk.head->publishes & ~revision->publishes & publish) != 0) {
      Report("an origin has dropped a confirmed publish");
    }
  }
  if (IsOrigin(index) && revision->is_forged) Report("an origin has adopted a forged revision");
  disk.head = revision;
  return OkStatus();
}

Status Simulation::SyncTo(int index, const RevisionPointer& revision, const RunTask& task,
                          std::span<const EpochHistory> histories) {
  const SimulatedDisk& disk = nodes_[index].disk;
  ZENITH_ASSIGN_OR_RETURN(const bool should_adopt,
                          ShouldAdopt(disk, *revision, histories, !IsOrigin(index)));
  if (!should_adopt) return OkStatus();
  return CommitHead(index, revision, revision->publishes & ~(disk.head ? disk.head->publishes : 0),
                    task);
}

TaskFinished Simulation::RunRepositoryTask(int index, const RunTask& task) {
  using enum RunTask::Type;
  Node& node = nodes_[index];
  SimulatedDisk& disk = node.disk;
  const RevisionPointer named =
      task.manifest.empty() ? nullptr : revisions_[std::stoi(task.manifest)];
  TaskFinished finished{.query = task.query, .is_store_checked = !DrawChance(30)};
  if (task.type == kSyncToResponses) {
    SyncNewestFirst(finished.query, [&](const NodeStatus& status, const ReplicaUrls& urls,
                                        size_t source_index,
                                        std::span<const EpochHistory> histories) {
      const RevisionPointer revision = revisions_[std::stoi(status.manifest)];
      if (node.origin && source_index == 0) {
        node.required_publishes |= revision->publishes & confirmed_publishes_;
      }
      return SyncTo(index, revision,
                    {.source_urls = urls, .loss_witness_urls = task.loss_witness_urls}, histories);
    });
  } else if (task.type == kMarkCaughtUp) {
    disk.is_restored_copy = false;
  } else if (task.type == kCompleteHead) {
    finished.result = CommitHead(index, disk.head, disk.head->publishes, task);
    if (node.missing_object) {
      finished.missing_object_error =
          ReadObject(index, uint64_t{1} << node.missing_object->bytes[0]);
    }
  } else if (task.type == kReplaceHead || task.type == kResetHead) {
    if (task.type == kResetHead && (disk.head->publishes & ~disk.objects) == 0) {
      Report("an origin has abandoned revisions although it has all their objects");
    }
    finished.result = CommitHead(index, named, named->publishes, task);
  } else if (task.type == kDetectLoss) {
    uint64_t objects = disk.head->publishes & ~named->publishes &
                       ~ListFetchableObjects(index, node.origin->config.replica_urls);
    while (objects != 0 && !IsAbsentOrCorrupt(ReadObject(index, GetLowestBit(objects)))) {
      objects ^= GetLowestBit(objects);
    }
    if (objects == 0) finished.result = NotFoundError("no object is lost");
  } else if (task.type == kCheckHead && disk.head == nullptr) {
    finished.result = UnavailableError("no manifest is stored");
  }
  return finished;
}

void Simulation::PollUpstreams(int index) {
  Node& node = nodes_[index];
  UpstreamsPolled& progress = node.progress;
  progress.urls.clear();
  progress.working_urls.clear();
  progress.unreachable_urls.clear();
  node.upstreams.clear();
  // Each replica follows the origins and its neighbor. Only an offer names a standby.
  const int neighbor = index + 1 < std::ssize(nodes_) ? index + 1 : scenario_->origin_count;
  for (int other = 0; other < std::ssize(nodes_); ++other) {
    const bool is_known_origin =
        IsOrigin(other) && (other == 0 || !scenario_->has_standby ||
                            node.replica->core.record.origin_url == nodes_[other].url);
    if (other != index && (is_known_origin || other == neighbor)) {
      progress.urls.push_back(nodes_[other].url);
    }
  }
  for (const std::string& url : progress.urls) {
    const int other = FindNode(url);
    const Node& upstream = nodes_[other];
    const bool serves =
        CanReach(index, other) && CanReach(other, index) && upstream.resume_time <= now_ &&
        (upstream.origin ? upstream.origin->is_serving : IsServing(*upstream.replica)) &&
        !upstream.disk.head->is_forged;
    if (!serves) progress.unreachable_urls.push_back(url);
    if (url == node.origin_url) progress.is_origin_unreachable = !serves;
    if (serves && upstream.origin) {
      node.origin_url = url;
      progress.is_origin_unreachable = false;
    }
    if (!serves || !SyncTo(index, upstream.disk.head, {.source_urls = progress.urls}, {}).ok()) {
      node.upstreams.push_back({url, std::nullopt, "failed"});
      continue;
    }
    node.upstreams.push_back({url, upstream.disk.head->number()});
    progress.working_urls.push_back(url);
    if (node.disk.head == upstream.disk.head && (upstream.replica || IsAvailable(other))) {
      node.timestamp =
          std::max(node.timestamp,
                   upstream.replica ? upstream.timestamp
                                    : upstream.origin->leader.quorum_time - upstream.clock_offset);
    }
    (upstream.origin ? progress.has_reached_origin : progress.has_reached_copy) = true;
  }
  progress.has_tried_every_upstream = true;
  progress.has_fresh_timestamp = node.timestamp > node.start_time;
  Dispatch(index, progress);
}

bool Simulation::StartCommit(int index, uint64_t publish, bool rotates_key) {
  const Node& node = nodes_[index];
  const StatusOr<uint64_t> number = GetNextRevision(*node.origin, &node.disk.head->head);
  if (!number.ok() || node.origin->is_committing || node.is_disk_full) return false;
  if (publish != 0) publish_revisions_.push_back(*number);
  ScheduleCommit(index, {*number, publish, rotates_key});
  Dispatch(index, CommitStarted());
  return true;
}

void Simulation::FinishCommit(int index, const Commit& commit) {
  Node& node = nodes_[index];
  if (!HasHappened(Move::kRestartForced) &&
      std::ranges::count(revisions_, commit.number, &SimulatedRevision::number) > 0) {
    Report("a revision number names two trees");
  }
  node.disk.head = revisions_.emplace_back(MakeRevision(
      *node.disk.head, revisions_.size(), commit.number, commit.publish, commit.rotates_key));
  node.disk.objects |= commit.publish;
  CheckRevision(*node.disk.head);
  if (commit.publish != 0) node.waiters.emplace_back(commit.number, commit.publish);
  Dispatch(index, CommitFinished());
}

}  // namespace zenith::replication
