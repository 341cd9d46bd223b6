// Records which files of each release's traces inheritance has added. Reports cannot tell those
// from the files that jobs read.
#pragma once

#include <string>

#include "trace/release_map.h"
#include "trace/trace_mapping.h"

namespace zenith {

// Keeps one file per release in `directory`. If one is lost, its files stay in the traces until an
// exact report replaces them, so errors are only logged. Not thread-safe.
class PredictedFileStore {
 public:
  explicit PredictedFileStore(std::string directory) : directory_(std::move(directory)) {}

  PredictedFiles LoadFiles(const std::string& release) const;
  void StoreFiles(const std::string& release, const PredictedFiles& files);
  void RemoveOtherReleases(const ReleaseMap& releases);

 private:
  std::string GetPath(const std::string& release) const;

  const std::string directory_;
};

}  // namespace zenith
