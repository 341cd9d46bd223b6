// How the proxy reports a failure of an upstream to its own clients.
#pragma once

#include "base/status.h"
#include "http/client.h"
#include "http/message.h"

namespace zenith {

// Returns OK only for a complete response with status 200.
inline Status CheckUpstreamResult(const std::string& url,
                                  const StatusOr<HttpClientResponse>& result) {
  if (!result.ok()) return result.status();
  if (result->status == 200) return OkStatus();
  if (result->status / 100 == 2) return UnavailableError("{}: HTTP status {}", url, result->status);
  return AddContext(result->ToStatus(), url);
}

// Status 403 and 503 are reserved for the proxy's own refusals, so an upstream's become 502.
inline HttpResponse MakeUpstreamErrorResponse(const Status& error) {
  int status = 502;
  if (absl::IsNotFound(error)) status = 404;
  if (absl::IsDeadlineExceeded(error)) status = 504;
  return MakeTextResponse(status, GetMessage(error));
}

}  // namespace zenith
