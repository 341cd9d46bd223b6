// Finds the releases that a job has used, from the shape of the tree.
// journal/trace-learning.md has the reasons.
#pragma once

#include <map>
#include <string>

#include "catalog/tree_reader.h"
#include "format/trace.h"

namespace zenith {

inline constexpr size_t kMaxReleasesPerTrace = 512;

// True for names such as "3.12", "v2", "nightly-20270108" and "zlib-1.3-q2w3e4r".
bool IsVersionName(std::string_view name);

// True if a good part of `directory` lies in subdirectories such as bin, lib and share.
StatusOr<bool> IsInstallPrefix(const TreeReader& reader, const Entry& directory);

// Returns the trace of each release, with paths relative to it. `set` has passed ValidateTrace.
// Steps outside every release are left out. If the job spans a package tree, the result also has
// that directory, with the steps of all its small releases in the job's order.
StatusOr<std::map<std::string, TraceSet>> SplitIntoReleases(const TreeReader& reader,
                                                            const EntryPtr& root,
                                                            const TraceSet& set);

}  // namespace zenith
