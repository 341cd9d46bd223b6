#include "replica/bundle_copier.h"

#include "http/protocol.h"
#include "replica/tuning.h"

namespace zenith {

Status CopyBundles(HttpClient& http, const std::string& url, const VersionedIndex& index,
                   TraceStore& store, const std::stop_token& stop_token) {
  const std::vector<ObjectRef> absent = store.MarkAbsentBundles(index);
  return RunInParallel(
      absent.size(), replica_tuning::kParallelBundleRequestCount, [&](size_t position) -> Status {
        const ObjectRef& bundle = absent[position];
        if (store.HasBundle(bundle)) return OkStatus();
        const StatusOr<std::string> bytes =
            http.FetchBody({.url = url + MakeObjectUrlPath(bundle.hash),
                            .max_response_bytes = kMaxTraceMessageBytes},
                           stop_token);
        // A bundle that the upstream has lost must not hold back the others.
        if (absl::IsNotFound(bytes.status())) return OkStatus();
        ZENITH_RETURN_IF_ERROR(bytes.ok() ? VerifyObject(bundle, *bytes) : bytes.status());
        return store.WriteBundle(*bytes).status();
      });
}

}  // namespace zenith
