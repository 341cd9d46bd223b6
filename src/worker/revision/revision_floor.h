// The highest revision that the mounts of one cache directory have used, recorded outside it.
#pragma once

#include <memory>
#include <string>

#include "base/file_descriptor.h"
#include "format/trust.h"
#include "worker/client_options.h"

namespace zenith {

// Without it, a mount that has lost its cache would take whatever revision its tag names by now, or
// the first replicas offer. The record is one line, which is overwritten in place. Processes may
// share it. Calls must not overlap.
class RevisionFloor {
 public:
  // Opens the record for this host and the cache directory, root key and tag of `options`. Needs
  // the privileges of the mount's owner, which the other methods do not.
  static StatusOr<std::unique_ptr<RevisionFloor>> Open(const ClientOptions& options);

  // Fails if `number` is below the record, unless the key list of `adopted` voids that.
  Status CheckRevision(uint64_t number, const VerifiedManifest& adopted) const;
  // Durably records `number`, which `manifest` names, unless CheckRevision would refuse it. Only
  // logs a failure, because the cache has a record too.
  void RecordRevision(uint64_t number, const VerifiedManifest& manifest);

 private:
  RevisionFloor(std::string path, FileDescriptor file)
      : path_(std::move(path)), file_(std::move(file)) {}

  // Returns 0 if the record is empty, malformed or voided by `key_list`.
  uint64_t LoadNumber(const KeyList& key_list) const;

  const std::string path_;
  const FileDescriptor file_;
};

}  // namespace zenith
