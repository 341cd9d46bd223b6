// Copies trace bundles from another server.
#pragma once

#include <stop_token>
#include <string>

#include "http/client.h"
#include "replica/trace_store.h"

namespace zenith {

// Writes to `store` the bundles of `index` that it lacks and that the server at `url` has.
Status CopyBundles(HttpClient& http, const std::string& url, const VersionedIndex& index,
                   TraceStore& store, const std::stop_token& stop_token);

}  // namespace zenith
