#include "replica/integrity_check.h"

#include "base/mutex.h"
#include "replica/object_walker.h"

namespace zenith {
namespace {

StatusOr<std::vector<Reference>> CheckObject(const Reference& reference,
                                             const CheckOptions& options) {
  if (reference.kind == ObjectKind::kPack && options.check_pack) {
    ZENITH_RETURN_IF_ERROR(options.check_pack(reference.object));
    return std::vector<Reference>();
  }
  ZENITH_ASSIGN_OR_RETURN(const std::string bytes, options.load_object(reference.object));
  return ListReferences(reference.kind, bytes);
}

}  // namespace

StatusOr<CheckReport> CheckObjects(const Manifest& manifest, const CheckOptions& options) {
  Mutex mutex;
  CheckReport report;
  const auto visit = [&](const Reference& reference) -> StatusOr<std::vector<Reference>> {
    if (options.stop_token.stop_requested()) return CancelledError("the check was stopped");
    StatusOr<std::vector<Reference>> children = CheckObject(reference, options);
    const bool had_error = !children.ok();
    if (had_error && options.handle_error(reference.object, children.status()).ok()) {
      children = CheckObject(reference, options);
    }
    const MutexLock lock(mutex);
    ++report.object_count;
    report.byte_count += reference.object.size;
    if (had_error) ++(children.ok() ? report.repaired_count : report.corrupt_count);
    if (options.report_progress) options.report_progress(report);
    return std::move(children).value_or(std::vector<Reference>());
  };
  ZENITH_RETURN_IF_ERROR(ObjectWalker(options.thread_count).Walk(ListReferences(manifest), visit));
  return report;
}

}  // namespace zenith
