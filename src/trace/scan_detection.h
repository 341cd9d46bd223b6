// Recognizes the traces of jobs that walk a tree, as tar, grep -r and find do.
#pragma once

#include "format/trace.h"

namespace zenith {

// These take a set of one trace.

// A scan's paths lie in directories that it has listed or, if the kernel's cache hid the listings,
// are in ascending order. The order counts only for an exact trace, because a worker partly sorts
// an inexact one.
bool IsScan(const TraceSet& set);

// True if the trace touches nearly all of the `name_count` names in the directories that it lists,
// and hardly anything else that exists.
bool IsExhaustive(const TraceSet& set, uint64_t name_count);

}  // namespace zenith
