#include "origin/traces/trace_learner.h"

#include <malloc.h>

#include "base/metrics.h"
#include "http/protocol.h"
#include "origin/traces/trace_recovery.h"
#include "origin/tuning.h"
#include "trace/release_splitter.h"
#include "trace/report_validation.h"
#include "trace/service/state_file.h"

namespace zenith {
namespace {

using namespace origin_tuning;

using std::chrono::seconds;

// Each new bundle crosses the WAN to every site that runs its release.
const TokenBucket kReleaseChangeLimit(64, seconds(30));

// Runs `task` if it is due. It then takes at most a fifth of the time, however slow it is.
void RunIfDue(MonotonicTime& due_time, Duration min_interval, absl::FunctionRef<void()> task) {
  const MonotonicTime start_time = GetMonotonicTime();
  if (start_time < due_time) return;
  task();
  due_time = start_time + std::max(min_interval, 5 * (GetMonotonicTime() - start_time));
}

void LogFailure(std::string_view action, const Status& status) {
  if (!status.ok()) LogWarning("cannot {}: {}", action, status);
}

void CountLearnedReport(const char* result) {
  GetCounter("zenith_trace_learned_reports_total",
             "Invalid reports, and the effect of each valid one on each of its releases.",
             {{"result", result}})
      .Increment();
}

}  // namespace

TraceLearner::TraceLearner(Repository& repository, Duration lifetime,
                           std::vector<std::string> recovery_urls, std::function<bool()> is_ready)
    : repository_(repository),
      lifetime_(std::max(std::chrono::ceil<seconds>(lifetime), seconds(1))),
      recovery_urls_(std::move(recovery_urls)),
      is_ready_(std::move(is_ready)),
      tree_{[&repository](const ObjectRef& object) { return repository.objects().Get(object); }},
      state_(LoadStateFile(GetRealFileSystem(), state_path_, DecodeLearnerState)),
      thread_([this](const std::stop_token& stop_token) { RunUntilStopped(stop_token); }) {}

bool TraceLearner::TryHandleRequest(HttpRequest& request, const HttpResponder& responder) {
  if (is_recovering_ && request.method == "GET" && request.path == kTracesUrlPath) {
    responder.Send(MakeErrorResponse(UnavailableError("the origin is recovering its traces")));
    return true;
  }
  return intake_.TryHandleRequest(request, responder) ||
         store_.TryHandleRequest(request, responder);
}

std::optional<Hash> TraceLearner::FindBundle(std::string_view release, uint64_t revision) const {
  if (indexed_revision_ < revision) return std::nullopt;
  const std::shared_ptr<const VersionedIndex> index = store_.GetIndex();
  const auto found = index->releases.find(release);
  return found == index->releases.end() ? std::nullopt : std::optional(found->second.bundle.hash);
}

void TraceLearner::RunUntilStopped(const std::stop_token& stop_token) {
  for (bool is_stopping = false; !is_stopping; SleepUnlessStopped(kHeadCheckInterval, stop_token)) {
    is_stopping = stop_token.stop_requested();
    const MutexLock lock(mutex_);
    RunDueTasks(is_stopping);
  }
}

void TraceLearner::ConsumeReport(TraceReport report) {
  const MutexLock lock(mutex_);
  // Run them here too, since a stream of reports can starve `thread_` of `mutex_`.
  RunDueTasks(false);
  if (const Status status = LearnReport(std::move(report)); !status.ok()) {
    CountLearnedReport("invalid");
    LogDebug("ignoring a trace report: {}", status);
  }
}

void TraceLearner::RunDueTasks(bool is_stopping) {
  if (is_stopping) next_flush_time_ = next_save_time_ = {};
  LogFailure("pass traces to the new revision", FollowHead());
  if (tree_.root == nullptr) return;
  indexed_revision_ = tree_.revision;
  RunIfDue(next_expiry_time_, std::min(Duration(lifetime_) / 10, kMaxExpiryInterval), [&] {
    mutex_.AssumeHeld();
    table_.RemoveObsoleteTraces();
    is_state_changed_ |= !table_.releases().empty();
  });
  if (table_.HasChanges()) {
    is_state_changed_ = true;
    RunIfDue(next_flush_time_, kMinFlushInterval, [&] {
      mutex_.AssumeHeld();
      table_.Flush();
    });
  }
  if (!changed_releases_.empty() && !table_.HasChanges()) {
    RunIfDue(next_propagation_time_, kMinFlushInterval, [&] {
      mutex_.AssumeHeld();
      LogFailure("pass traces to other releases",
                 inheritance_.PropagateReports(std::exchange(changed_releases_, {}),
                                               std::exchange(new_releases_, {})));
      table_.Flush();
      is_state_changed_ = true;
    });
  }
  if (!is_state_changed_) return;
  RunIfDue(next_save_time_, kMinSaveInterval, [&] {
    mutex_.AssumeHeld();
    LogFailure("store the state of the traces", SaveState());
    malloc_trim(0);  // The expanded steps of a bundle take many times the memory that stays in use.
  });
}

Status TraceLearner::SaveState() {
  is_state_changed_ = false;
  FileSystem& file_system = GetRealFileSystem();
  ZENITH_RETURN_IF_ERROR(file_system.CreateDirectories(store_.directory()));
  return WriteFileDurably(file_system, state_path_, EncodeLearnerState(state_));
}

StatusOr<size_t> TraceLearner::DeleteTraces(const std::string& directory, std::string_view digest) {
  const MutexLock lock(mutex_);
  ZENITH_RETURN_IF_ERROR(FollowHead());
  if (tree_.root == nullptr) return UnavailableError("the origin has no revision yet");
  ZENITH_ASSIGN_OR_RETURN(const size_t trace_count, table_.DeleteTraces(directory, digest));
  ZENITH_RETURN_IF_ERROR(SaveState());
  return trace_count;
}

Status TraceLearner::FollowHead() {
  if (is_recovering_) {
    if (!is_ready_()) return OkStatus();
    LogFailure("recover the traces",
               RecoverTraces(recovery_urls_, store_, stop_source_.get_token()));
    table_.LoadIndex();
    is_recovering_ = false;
  }
  const std::shared_ptr<const RepositoryHead> head = repository_.GetHead();
  if (head == nullptr || followed_revision_ == head->manifest.revision) return OkStatus();
  followed_revision_ = head->manifest.revision;
  served_index_.FollowHead();  // It is more urgent, and would compete for the cores.
  const Status status = InheritTraces(head->manifest);
  served_index_.CompleteRevision(head->manifest.revision);
  return status;
}

Status TraceLearner::InheritTraces(const Manifest& manifest) {
  static Histogram& inheritance_seconds = GetLatencyHistogram(
      "zenith_trace_inheritance_seconds", "Time to bring the traces up to a new revision.");
  const MonotonicTime start_time = GetMonotonicTime();
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr root, tree_.reader.LoadRoot(manifest.root));
  table_.Flush();  // Before `tree_` changes, since the pending changes refer to the old tree.
  tree_.reader.cache()->Trim(kRetainedCatalogBytes);
  EntryPtr old_root = std::exchange(tree_.root, root);
  tree_.root_catalog = manifest.root;
  tree_.revision = manifest.revision;
  const ObjectRef old_catalog = std::exchange(state_.root, manifest.root);
  if (old_catalog == manifest.root) return OkStatus();
  if (old_root == nullptr && repository_.IsComplete(old_catalog)) {
    old_root = tree_.reader.LoadRoot(old_catalog).value_or(nullptr);
  }
  is_state_changed_ = true;
  ZENITH_ASSIGN_OR_RETURN(const auto releases, inheritance_.ApplyCommit(old_catalog, old_root));
  // Reset the rate limit of `releases`, so that reports can correct their mapped traces at once.
  for (const std::string& release : releases) change_tokens_.Erase(release);
  table_.Flush();
  inheritance_seconds.Observe(ToSeconds(GetMonotonicTime() - start_time));
  return OkStatus();
}

Status TraceLearner::LearnReport(TraceReport report) {
  if (tree_.root == nullptr) return UnavailableError("the origin has no revision yet");
  static Counter& truncated_count = GetCounter("zenith_trace_truncated_reports_total",
                                               "Valid reports of jobs that exceeded a limit.");
  ZENITH_RETURN_IF_ERROR(ValidateTrace(tree_.reader, tree_.root, report.set));
  TraceAttributes& attributes = report.set.traces.front().attributes;
  if (attributes.is_truncated) truncated_count.Increment();
  attributes.last_report_unix_seconds = GetUnixSeconds();
  ZENITH_ASSIGN_OR_RETURN(auto pieces, SplitIntoReleases(tree_.reader, tree_.root, report.set));
  for (auto& [release, piece] : pieces) {
    ZENITH_RETURN_IF_ERROR(inheritance_.UpgradeReport(report.root, release, piece));
    LearnTrace(report.report_id, release, piece);
  }
  is_state_changed_ = true;
  return OkStatus();
}

void TraceLearner::LearnTrace(uint64_t report_id, const std::string& release, const TraceSet& set) {
  Contribution contribution{.step_count = set.CountSteps()};
  for (const TraceSet::Step& step : set.traces.front().steps)
    contribution.byte_count += step.length;
  const size_t key = absl::HashOf(report_id, release);
  if (const Contribution* earlier = contributions_.Find(key)) {
    // Ignore a report that is no larger than `earlier`, since reports can arrive out of order.
    // Bytes are compared first, because merged ranges can lower a later report's step count.
    if (std::pair(contribution.byte_count, contribution.step_count) <=
        std::pair(earlier->byte_count, earlier->step_count)) {
      return CountLearnedReport("ignored");
    }
    contribution.trace_id = earlier->trace_id;
  }
  change_tokens_.Insert(release, kReleaseChangeLimit);
  TokenBucket& tokens = *change_tokens_.Find(release);
  const MonotonicTime now = GetMonotonicTime();
  const ReleaseTable::HistoryPtr history = table_.OpenHistory(release);
  const bool is_new_release = history->ListRecords().empty();
  const auto [trace_id, has_changed_steps, is_candidate] =
      history->AddReport(set, contribution.trace_id, tokens.HasToken(now));
  contribution.trace_id = trace_id;
  contributions_.InsertOrAssign(key, contribution);
  if (!has_changed_steps) {
    table_.RecordVotes(release, history);
    return CountLearnedReport(is_candidate ? "candidate" : "vote");
  }
  tokens.TakeToken(now);
  changed_releases_.insert(release);
  if (is_new_release) new_releases_.insert(release);
  table_.RecordNewSteps(release, history);
  CountLearnedReport("stored");
}

}  // namespace zenith
