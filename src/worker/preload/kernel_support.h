#pragma once

#include <string>

namespace zenith {

// True if that kernel is known to zero the rest of a file's last page after a store. Others would
// show stale memory there to a program that maps the file (CVE-2024-44947).
bool CanStorePartialPages(const std::string& kernel_release);

}  // namespace zenith
