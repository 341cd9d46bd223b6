#pragma once

#include <span>
#include <string>

#include "http/client.h"

namespace zenith {

// Posts an encoded report to the first of `base_urls` that takes reports. It is dropped if none
// does. Blocks.
void ForwardTraceReport(HttpClient& http, std::span<const std::string> base_urls,
                        const std::string& body, const std::stop_token& stop_token);

}  // namespace zenith
