#include "replica/scrubber.h"

#include "base/logging.h"
#include "base/metrics.h"

namespace zenith {
namespace {

constexpr Duration kStartupCheckTimeout = std::chrono::seconds(5);
constexpr Duration kTickInterval = std::chrono::seconds(1);
constexpr Duration kMaxRetryDelay = std::chrono::minutes(1);
// Readers come first.
constexpr int kCheckThreadCount = 2;

}  // namespace

Scrubber::Scrubber(Repository* repository, ObjectRepairer* repairer, Duration scrub_interval,
                   std::stop_token stop_token)
    : repository_(*repository),
      repairer_(*repairer),
      stop_token_(std::move(stop_token)),
      startup_deadline_(GetMonotonicTime() + kStartupCheckTimeout),
      scrub_task_(&repository->file_system(), repository->state_directory() + "/last-scrub",
                  scrub_interval),
      thread_([this] { Run(); }) {}

void Scrubber::WaitForStartupCheck() const { startup_check_.wait_until(startup_deadline_); }

StatusOr<CheckReport> Scrubber::CheckRepository(bool verify_packs, const Hash& hash_to_verify) {
  const auto head = repository_.GetHead();
  if (head == nullptr) return UnavailableError("no manifest is stored");
  ObjectStore& objects = repository_.objects();
  // A lease on the roots keeps a collection from deleting what is about to be checked.
  ObjectLease lease(&repository_.leases());
  for (const Reference& root : ListReferences(head->manifest)) lease.Add(root.object.hash);

  CheckOptions options;
  options.load_object = [&](const ObjectRef& object) { return objects.Get(object); };
  if (!verify_packs) {
    options.check_pack = [&](const ObjectRef& pack) -> Status {
      if (pack.hash == hash_to_verify) return objects.Get(pack).status();
      ZENITH_ASSIGN_OR_RETURN(const bool is_present, objects.Contains(pack));
      return is_present ? OkStatus() : NotFoundError("the file is absent or has the wrong size");
    };
  }
  options.handle_error = [&](const ObjectRef& object, const Status& error) {
    repairer_.ReportDamage(object.hash, error);
    return repairer_.Repair(object.hash);
  };
  options.thread_count = kCheckThreadCount;
  options.stop_token = stop_token_;
  ZENITH_ASSIGN_OR_RETURN(const CheckReport report, CheckObjects(head->manifest, options));
  LogInfo("checked the {} of {} objects: {} repaired, {} still damaged",
          verify_packs ? "content" : "presence", report.object_count, report.repaired_count,
          report.damaged_count);
  return report;
}

bool Scrubber::HasIrreparableDamage(const Hash& hash_to_verify) {
  const StatusOr<CheckReport> report = CheckRepository(/*verify_packs=*/false, hash_to_verify);
  return report.ok() && report->damaged_count > 0;
}

bool Scrubber::RepairKnownDamage() {
  const uint64_t damaged_count = repairer_.GetDamagedCount();
  repairer_.RetryRepairs();
  if (repairer_.GetDamagedCount() >= damaged_count) return false;
  // A repaired catalog may reach further damage that no check could see so far.
  CheckRepository(/*verify_packs=*/false).IgnoreError();
  return true;
}

void Scrubber::Run() {
  static Gauge& damaged_objects =
      GetGauge("zenith_damaged_objects", "Stored objects that are known to need repair.");
  if (repository_.HasChangedSinceCommit()) CheckRepository(/*verify_packs=*/false).IgnoreError();
  startup_check_done_.set_value();

  Duration retry_delay = kTickInterval;
  MonotonicTime next_retry_time = GetMonotonicTime();
  while (SleepUnlessStopped(kTickInterval, stop_token_)) {
    if (scrub_task_.IsDue()) {
      repairer_.ClearDamageRecords();
      if (CheckRepository(/*verify_packs=*/true).ok()) scrub_task_.RecordRun();
    }
    const uint64_t damaged_count = repairer_.GetDamagedCount();
    damaged_objects.Set(static_cast<double>(damaged_count));
    if (damaged_count == 0 || GetMonotonicTime() < next_retry_time) continue;
    retry_delay = RepairKnownDamage() ? kTickInterval : std::min(2 * retry_delay, kMaxRetryDelay);
    next_retry_time = GetMonotonicTime() + retry_delay;
  }
}

}  // namespace zenith
