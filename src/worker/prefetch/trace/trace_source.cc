#include "worker/prefetch/trace/trace_source.h"

#include "base/logging.h"
#include "trace/step_resolver.h"

namespace zenith {

void TraceSource::LoadTraces(size_t key, Builder build, LoadCallback callback) {
  if (const ReleaseTracesPtr cached = cache_->Find(key))
    return callback(cache_->Acquire(key, cached));
  const auto result = std::make_shared<ReleaseTracesPtr>();
  const auto attempt = [this, key, result, build = std::move(build)](const TreeReader&,
                                                                     LoadContext& loads) -> Status {
    const MutexLock lock(decoding_mutex_);
    ReleaseTracesPtr traces = cache_->Find(key);
    if (traces == nullptr) {
      ZENITH_ASSIGN_OR_RETURN(traces, build(loads));
      cache_->Insert(key, traces);
    }
    *result = cache_->Acquire(key, traces);
    return *result ? OkStatus() : ResourceExhaustedError("other jobs use the memory for traces");
  };
  const auto finish = [result, callback = std::move(callback)](const Status& status) {
    if (!status.ok()) LogDebug("cannot load traces: {}", status);
    callback(std::exchange(*result, nullptr));
  };
  // The priority is kDemand, because a job's start waits for these traces.
  const auto start = [=, this] {
    context_.catalogs().RunOperation(FetchPriority::kDemand, attempt, finish);
  };
  if (!context_.TrySubmitTask(start)) finish(UnavailableError("the prefetch queue is full"));
}

void TraceSource::LoadBundle(const std::string& release, const ObjectRef& bundle,
                             LoadCallback callback) {
  const auto build = [this, release, bundle](LoadContext& loads) -> StatusOr<ReleaseTracesPtr> {
    ZENITH_ASSIGN_OR_RETURN(const SharedBytes bytes, context_.catalogs().LoadObject(bundle, loads));
    ZENITH_ASSIGN_OR_RETURN(TraceBundle decoded, DecodeTraceBundle(bytes.view));
    LogInfo("loaded {} learned traces of {}", decoded.set.traces.size(), Quote("/" + release));
    return std::make_shared<ReleaseTraces>(release, std::move(decoded), TraceOrigin::kLearned);
  };
  LoadTraces(absl::HashOf(release, bundle), build, std::move(callback));
}

ReleaseTracesPtr TraceSource::AdoptLiveTrace(TraceSet set) {
  const auto traces =
      std::make_shared<const ReleaseTraces>("", TraceBundle{std::move(set)}, TraceOrigin::kLive);
  return cache_->Acquire(absl::HashOf(traces.get()), traces);
}

StatusOr<ReleaseTracesPtr> TraceSource::ReadProfiles(const std::string& release,
                                                     std::span<const Entry> files,
                                                     LoadContext& loads) {
  Status status;
  std::vector<std::string> texts;
  uint64_t total_bytes = 0;
  for (const Entry& file : files) {
    if ((total_bytes += file.size) > 2 * kMaxProfileBytes) break;
    StatusOr<std::string> text = context_.files().ReadRange(file, 0, file.size, loads);
    status.Update(text.status());
    texts.push_back(std::move(text).value_or(""));
  }
  ZENITH_RETURN_IF_ERROR(status);

  PathInterner paths;
  std::vector<TraceSet::Member> traces;
  for (size_t index = 0; index < texts.size(); ++index) {
    const std::string description = Quote(
        *JoinStepPath(release, fmt::format("{}/{}", kProfileDirectoryName, files[index].name)));
    TraceSet::Member trace;
    size_t step_count = 0;
    const auto add_step = [&](ProfileStep step) {
      ++step_count;
      std::optional<std::string> path = JoinStepPath(release, step.path);
      if (!path) return;
      step.path = *std::move(path);
      trace.steps.push_back(InternStep(paths, step));
    };
    status = VisitProfileSteps(std::exchange(texts[index], {}), add_step);
    if (!status.ok()) {
      context_.errors().AddWarning(fmt::format("ignoring profile {}: {}", description, status));
      continue;
    }
    LogInfo("replaying profile {} of {} steps for the jobs that match it", description, step_count);
    traces.push_back(std::move(trace));
  }
  TraceSet set = MakeTraceSet(std::exchange(paths, {}).table(), std::move(traces));
  return std::make_shared<ReleaseTraces>("", TraceBundle{std::move(set)}, TraceOrigin::kProfile);
}

void TraceSource::LoadProfiles(const ObjectRef& root, const std::string& release,
                               LoadCallback callback) {
  const auto files = std::make_shared<std::vector<Entry>>();
  const auto list_files = [=](const TreeReader& reader, LoadContext&) -> Status {
    ZENITH_ASSIGN_OR_RETURN(const TreePath path, ParseTreePath(release));
    ZENITH_ASSIGN_OR_RETURN(EntryPtr directory, reader.LoadRoot(root));
    ZENITH_ASSIGN_OR_RETURN(directory, reader.LookUpPath(directory, path));
    if (directory == nullptr) return OkStatus();
    ZENITH_ASSIGN_OR_RETURN(*files, ListProfiles(reader, *directory));
    return OkStatus();
  };
  const auto load_files = [=, this, callback = std::move(callback)](const Status&) {
    if (files->empty()) return callback(nullptr);
    size_t key = absl::HashOf(release);
    for (const Entry& file : *files) key = absl::HashOf(key, file.content_hash);
    LoadTraces(
        key, [=, this](LoadContext& loads) { return ReadProfiles(release, *files, loads); },
        callback);
  };
  context_.catalogs().RunOperation(FetchPriority::kSpeculative, list_files, load_files);
}

}  // namespace zenith
