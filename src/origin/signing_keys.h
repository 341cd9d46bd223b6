// The origin's private signing keys.
#pragma once

#include <string>
#include <vector>

#include "base/mutex.h"
#include "base/signing.h"
#include "format/key_list.h"

namespace zenith {

// Returns kInvalidArgument if `key_path` is `served_directory` or lies inside it, after resolving
// symbolic links. Neither path has to exist.
Status CheckKeyIsNotServed(const std::string& key_path, const std::string& served_directory);

// Holds every key that one of its files has held since the start, so the operator can replace a
// file with the next key before or after the key list changes, without a restart. Thread-safe.
class SigningKeys {
 public:
  explicit SigningKeys(std::vector<std::string> paths) : paths_(std::move(paths)) {}

  // Reads the files again, and returns the first error.
  Status LoadFiles();

  std::vector<PrivateKey> GetKeys() const;

  // Returns the key that `key_list` names last among its signing keys, after reading the files
  // again, or kFailedPrecondition if it names none of them.
  StatusOr<PrivateKey> SelectKey(const KeyList& key_list);

 private:
  const std::vector<std::string> paths_;
  mutable Mutex mutex_;
  std::vector<PrivateKey> keys_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace zenith
