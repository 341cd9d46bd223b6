// Verifies every object that a manifest reaches, each once.
#pragma once

#include <cstdint>
#include <functional>
#include <stop_token>

#include "format/manifest.h"
#include "format/object_ref.h"

namespace zenith {

struct CheckReport {
  uint64_t object_count = 0;
  uint64_t byte_count = 0;
  uint64_t repaired_count = 0;
  // Still absent, corrupt or unreadable. What only such a catalog reaches was not checked.
  uint64_t corrupt_count = 0;
};

// The functions are called on several threads at once.
struct CheckOptions {
  // Returns the verified bytes of an object.
  ObjectLoader load_object;
  // If set, checks packs instead of `load_object`, for a quick check that reads none.
  std::function<Status(const ObjectRef&)> check_pack;
  // Called for each object with an error. Returns OK if it has repaired the object.
  std::function<Status(const ObjectRef&, const Status& error)> handle_error;
  // If set, called after each object, one call at a time.
  std::function<void(const CheckReport&)> report_progress;
  int thread_count = 1;
  std::stop_token stop_token;
};

// Fails only if it is stopped: problems are counted in the report.
StatusOr<CheckReport> CheckObjects(const Manifest& manifest, const CheckOptions& options);

}  // namespace zenith
