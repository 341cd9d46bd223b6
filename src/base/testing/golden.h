#pragma once

#include <string>
#include <string_view>

namespace zenith {

// Returns the content of tests/golden/`name`. Tests decode it, because stored data must open in
// every later release. A missing file fails the test; with ZENITH_CREATE_GOLDEN=1 in the
// environment it is created from `current_encoding` instead. An existing file is never replaced.
std::string LoadGoldenFile(const std::string& name, std::string_view current_encoding);

}  // namespace zenith
