// One small request that any of several servers can answer.
#pragma once

#include <vector>

#include "http/client.h"

namespace zenith {

// Starts each of `requests` once the previous one has failed or has been unanswered for a moment.
// `callback` gets the first response of any HTTP status, or else the last error.
void SendHedgedRequest(HttpClient& http, std::vector<HttpClientRequest> requests,
                       HttpClient::Callback callback);

}  // namespace zenith
