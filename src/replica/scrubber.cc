#include "replica/scrubber.h"

#include <algorithm>

#include "base/logging.h"
#include "base/metrics.h"
#include "replica/clean_stop.h"
#include "replica/object_walker.h"
#include "replica/tuning.h"

namespace zenith {
namespace {

using namespace replica_tuning;

constexpr uint64_t kMaxMarksFileBytes = 256 * kMiB;
// A further attempt follows only if a source has failed during the check, and recovered since.
constexpr int kMaxRepairAttemptCount = 4;

}  // namespace

Scrubber::Scrubber(Repository* repository, ObjectRepairer* repairer, Duration scrub_interval,
                   std::stop_token stop_token)
    : repository_(*repository),
      repairer_(*repairer),
      stop_token_(std::move(stop_token)),
      startup_deadline_(GetMonotonicTime() + kStartupCheckTimeout),
      marks_path_(repository->state_directory() + "/damaged"),
      scrub_task_(&repository->file_system(), repository->state_directory() + "/last-scrub",
                  scrub_interval) {
  if (const Status status = repository_.objects().watcher().Start(); !status.ok()) {
    LogWarning("corruption by other processes will be found only by requests and scrubs: {}",
               status);
    has_missed_changes_ = true;
  }
  repository_.SetStartupCheck(startup_check_done_.get_future(), startup_deadline_);
  thread_ = std::jthread([this] { Run(); });
}

Scrubber::~Scrubber() {
  thread_.join();
  const MutexLock lock(unread_mutex_);
  if (!has_missed_changes_ && is_complete_set_checked_ && unread_objects_.empty())
    RecordCleanStop(repository_);
}

void Scrubber::WaitForStartupCheck() const { repository_.WaitForStartupCheck(); }

StatusOr<CheckReport> Scrubber::CheckRepository(bool verify_packs,
                                                const std::function<void(const Hash&)>& on_loaded) {
  while (true) {
    StatusOr<CheckReport> report = CheckHead(verify_packs, on_loaded);
    if (!absl::IsAborted(report.status())) return report;
  }
}

StatusOr<CheckReport> Scrubber::CheckHead(bool verify_packs,
                                          const std::function<void(const Hash&)>& on_loaded) {
  const auto head = repository_.GetHead();
  if (head == nullptr) return UnavailableError("no manifest is stored");
  ObjectStore& objects = repository_.objects();
  // A lease on the roots keeps a collection from deleting what is about to be checked.
  ObjectLease lease(&repository_.leases());
  for (const Reference& root : ListReferences(head->manifest)) lease.Add(root.object.hash);

  Mutex mutex;
  absl::flat_hash_set<Hash> unread_objects;
  CheckOptions options;
  options.load_object = [&](const ObjectRef& object) {
    StatusOr<std::string> bytes = objects.Get(object);
    if (bytes.ok() && on_loaded) on_loaded(object.hash);
    const MutexLock lock(mutex);
    if (bytes.ok()) {
      unread_objects.erase(object.hash);
    } else {
      unread_objects.insert(object.hash);
    }
    return bytes;
  };
  const auto check_pack = [&](const ObjectRef& pack) -> Status {
    if (verify_packs) return objects.Get(pack).status();
    ZENITH_ASSIGN_OR_RETURN(const bool is_present, objects.Contains(pack));
    if (!is_present) return NotFoundError("the file is absent or has the wrong size");
    ZENITH_ASSIGN_OR_RETURN(const int64_t change_time_ns, objects.GetChangeTimeNs(pack.hash));
    const bool has_changed = change_time_ns >= repository_.initial_commit_time_ns();
    return has_changed ? objects.Verify(pack.hash) : OkStatus();
  };
  options.check_pack = check_pack;
  std::stop_source stop_source;
  const std::stop_callback on_stop(stop_token_, [&] { stop_source.request_stop(); });
  options.handle_error = [&](const ObjectRef& object, const Status& error) -> Status {
    {
      // A purge that is newer than `head` deletes packs despite the lease. Its sweep either
      // precedes this, or sees the mark.
      const SweepBlocker sweep_blocker(&repository_.leases());
      if (repository_.GetHead()->manifest.purge_revision != head->manifest.purge_revision) {
        stop_source.request_stop();
        return error;
      }
      objects.MarkCorrupt(object.hash, error);
    }
    objects.SetUnreachable(object.hash, false);
    return repairer_.RepairMarked(object.hash);
  };
  options.thread_count = kScrubThreadCount;
  options.stop_token = stop_source.get_token();
  const StatusOr<CheckReport> result = CheckObjects(head->manifest, options);
  if (stop_source.stop_requested() && !stop_token_.stop_requested()) {
    return AbortedError("a purge has deleted objects of revision {}", head->manifest.revision);
  }
  ZENITH_ASSIGN_OR_RETURN(const CheckReport report, result);
  LogInfo("checked the {} of {} objects: {} repaired, {} still corrupt",
          verify_packs ? "content" : "presence", report.object_count, report.repaired_count,
          report.corrupt_count);
  const MutexLock lock(unread_mutex_);
  unread_objects_ = std::move(unread_objects);
  return report;
}

Status Scrubber::RepairReachable(std::span<const Reference> roots,
                                 const std::function<bool(const Hash&)>& is_ignored) {
  WaitForStartupCheck();
  ObjectStore& objects = repository_.objects();
  const auto visit = [&](const Reference& reference) -> StatusOr<std::vector<Reference>> {
    const Hash& hash = reference.object.hash;
    if (objects.IsCorrupt(hash) && !objects.Verify(hash).ok()) {
      objects.SetUnreachable(hash, false);
      const Status repair = is_ignored(hash) ? OkStatus() : repairer_.RepairMarked(hash);
      if (is_ignored(hash)) return std::vector<Reference>();
      ZENITH_RETURN_IF_ERROR(AddContext(repair, fmt::format("cannot repair object {}", hash)));
    }
    return ReadReferences(reference);
  };
  for (int attempt = 0; attempt < kMaxRepairAttemptCount; ++attempt) {
    DetectCorruption();
    const Status status = std::ranges::all_of(objects.ListCorruptObjects(), is_ignored)
                              ? OkStatus()
                              : ObjectWalker(kScrubThreadCount).Walk(roots, visit);
    if (!HasUncheckedSubtree()) return status;
  }
  return UnavailableError("the objects below a repaired catalog are not checked yet");
}

bool Scrubber::HasUncheckedSubtree() {
  const MutexLock lock(unread_mutex_);
  return !std::ranges::all_of(unread_objects_,
                              std::bind_front(&ObjectStore::IsCorrupt, &repository_.objects()));
}

void Scrubber::VerifyHeldObject(const Hash& hash) {
  ObjectStore& objects = repository_.objects();
  if (const Status status = objects.Verify(hash); !status.ok()) objects.MarkCorrupt(hash, status);
}

void Scrubber::DetectCorruption() {
  const MutexLock lock(detection_mutex_);
  // An object that a sweep removes must not be marked as corrupt.
  const SweepBlocker sweep_blocker(&repository_.leases());
  const ObjectWatcher::Changes changes = repository_.objects().watcher().TakeChanges();
  for (const Hash& hash : changes.hashes) VerifyHeldObject(hash);
  if (changes.is_incomplete) has_missed_changes_ = true;
  if (changes.is_incomplete || HasUncheckedSubtree()) {
    CheckRepository(/*verify_packs=*/false).IgnoreError();
  }
  // Repair changed objects without checking that they are reachable, which would cost more. Run
  // repairs those that remain at `deadline`.
  const MonotonicTime deadline = GetMonotonicTime() + kScrubTickInterval;
  for (const Hash& hash : changes.hashes) {
    if (GetMonotonicTime() >= deadline) break;
    if (repository_.objects().IsCorrupt(hash)) repairer_.RepairMarked(hash).IgnoreError();
  }
  if (!changes.hashes.empty()) ClassifyCorruption();
  SaveCorruptionMarks();
}

void Scrubber::ClassifyCorruption() {
  ObjectStore& objects = repository_.objects();
  const std::vector<Hash> hashes = objects.ListCorruptObjects();
  const auto head = repository_.GetHead();
  if (hashes.empty() || head == nullptr) return;
  const auto visit = [&](const Reference& reference) -> StatusOr<std::vector<Reference>> {
    if (objects.IsCorrupt(reference.object.hash)) return std::vector<Reference>();
    return ReadReferences(reference);
  };
  ObjectWalker walker(kScrubThreadCount);
  if (!walker.Walk(ListReferences(head->manifest), visit).ok()) return;
  for (const Hash& hash : hashes) objects.SetUnreachable(hash, !walker.HasVisited(hash));
}

StatusOr<std::vector<Reference>> Scrubber::ReadReferences(const Reference& reference) {
  if (stop_token_.stop_requested()) return CancelledError("the server is stopping");
  if (reference.kind == ObjectKind::kPack) return std::vector<Reference>();
  const StatusOr<std::string> bytes = repository_.objects().Get(reference.object);
  if (bytes.ok()) return ListReferences(reference.kind, *bytes);
  repository_.objects().MarkCorrupt(reference.object.hash, bytes.status());
  return bytes.status();
}

void Scrubber::LoadCorruptionMarks() {
  const MutexLock lock(marks_mutex_);
  saved_marks_ = ReadFile(repository_.file_system(), marks_path_, kMaxMarksFileBytes).value_or("");
  for (const std::string_view line : SplitText(saved_marks_, '\n')) {
    // An absent object may have been purged since. The check marks it again if it is needed.
    if (const StatusOr<Hash> hash = Hash::FromHex(line); hash.ok()) {
      repository_.objects().Verify(*hash).IgnoreError();
    }
  }
}

void Scrubber::SaveCorruptionMarks() {
  const MutexLock lock(marks_mutex_);
  std::string marks;
  for (const Hash& hash : repository_.objects().ListCorruptObjects()) marks += hash.ToHex() + "\n";
  if (marks != saved_marks_ &&
      WriteFileDurably(repository_.file_system(), marks_path_, marks).ok()) {
    saved_marks_ = std::move(marks);
  }
}

bool Scrubber::RetryRepairs() {
  bool has_repaired = false;
  for (const Hash& hash : repository_.objects().ListCorruptObjects()) {
    if (stop_token_.stop_requested()) return false;
    // `zenith check` may have replaced it.
    has_repaired |= repository_.objects().Verify(hash).ok() || repairer_.RepairMarked(hash).ok();
  }
  if (HasUncheckedSubtree()) DetectCorruption();
  return has_repaired;
}

void Scrubber::RunStartupCheck() {
  LoadCorruptionMarks();
  if (IsUnchangedSinceCleanStop(repository_, stop_token_) &&
      repository_.objects().ListCorruptObjects().empty()) {
    LogInfo("no object has changed since the last stop");
    repairer_.FinishStartupCheck();
    is_complete_set_checked_ = has_checked_head_ = true;
    startup_check_done_.set_value();
    // Only reading a catalog shows the decay of its medium.
    return CheckRepository(/*verify_packs=*/false).IgnoreError();
  }
  const auto first_head = repository_.GetHead();
  Mutex mutex;
  absl::flat_hash_set<Hash> checked_hashes;
  const auto record_hash = [&](const Hash& hash) {
    const MutexLock lock(mutex);
    checked_hashes.insert(hash);
  };
  const bool is_checked =
      first_head != nullptr && CheckRepository(/*verify_packs=*/false, record_hash).ok();
  // Any other catalog may have lost objects while no process watched, and may be published again.
  const auto forget_unchecked_catalogs = [&] {
    if (!is_checked) return;
    const Status status = repository_.complete_set().RetainOnly(
        [&](const Reference& member) { return checked_hashes.contains(member.object.hash); });
    if (!status.ok()) LogWarning("cannot save the set of complete catalogs: {}", status);
  };
  forget_unchecked_catalogs();
  ClassifyCorruption();
  repairer_.FinishStartupCheck();
  has_checked_head_ = !is_checked || GetMonotonicTime() < startup_deadline_;
  startup_check_done_.set_value();
  is_complete_set_checked_ = (is_checked || first_head == nullptr) && has_checked_head_;
  if (has_checked_head_) return;

  // A commit that has not waited for the check may rely on the forgotten catalogs.
  repository_.WaitForRunningCommit();
  if (repository_.GetHead()->text != first_head->text) {
    forget_unchecked_catalogs();
    CheckRepository(/*verify_packs=*/false).IgnoreError();
  }
  is_complete_set_checked_ = !stop_token_.stop_requested();
  has_checked_head_ = true;
}

void Scrubber::Run() {
  static Gauge& corrupt_objects =
      GetGauge("zenith_damaged_objects", "Stored objects that are known to need repair.");
  RunStartupCheck();

  Duration retry_delay = kScrubTickInterval;
  MonotonicTime next_retry_time = GetMonotonicTime();
  MonotonicTime next_check_time = next_retry_time;
  MonotonicTime next_classification_time = next_retry_time;
  std::pair<std::shared_ptr<const RepositoryHead>, std::vector<Hash>> classified_state;
  MonotonicTime next_detection_time = next_retry_time + kDetectionInterval;
  while (SleepUnlessStopped(kScrubTickInterval, stop_token_)) {
    if (scrub_task_.IsDue() && CheckRepository(/*verify_packs=*/true).ok()) scrub_task_.RecordRun();
    const MonotonicTime now = GetMonotonicTime();
    if (now >= next_check_time && repairer_.TakeUnexplainedAbsence()) {
      CheckRepository(/*verify_packs=*/false).IgnoreError();
      next_check_time = now + kDetectionInterval + kCheckPauseFactor * (GetMonotonicTime() - now);
    }
    if (now >= next_detection_time || HasUncheckedSubtree()) {
      DetectCorruption();
      next_detection_time = now + kDetectionInterval;
    }
    // A replica withholds its manifest for a mark until it is known to be of garbage.
    if (now >= next_classification_time && repository_.objects().GetCorruptCount() > 0) {
      std::pair state(repository_.GetHead(), repository_.objects().ListCorruptObjects());
      std::ranges::sort(state.second);
      if (std::exchange(classified_state, state) != state) {
        const MonotonicTime start_time = GetMonotonicTime();
        ClassifyCorruption();
        next_classification_time =
            start_time + kClassificationPauseFactor * (GetMonotonicTime() - start_time);
      }
    }
    SaveCorruptionMarks();
    const uint64_t corrupt_count = repository_.objects().GetCorruptCount();
    corrupt_objects.Set(static_cast<double>(corrupt_count));
    if (corrupt_count == 0 || GetMonotonicTime() < next_retry_time) continue;
    retry_delay =
        RetryRepairs() ? kScrubTickInterval : std::min(2 * retry_delay, kMaxRepairRetryDelay);
    next_retry_time = GetMonotonicTime() + retry_delay;
  }
}

}  // namespace zenith
