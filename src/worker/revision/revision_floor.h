// The highest revision that a mount has used, recorded outside its cache.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "base/file_descriptor.h"
#include "format/trust.h"
#include "worker/client_options.h"

namespace zenith {

// Without it, a mount that has lost its cache would take whatever revision its tag names by now, or
// the first replicas offer. The record is one line, which is overwritten in place. Processes may
// share it: each writer locks any free sector of the file, and the highest number counts. Calls of
// RecordRevision must not overlap.
class RevisionFloor {
 public:
  // Opens the record for this host and the cache directory, root key, tag and mount ID of
  // `options`. Every record that `mount_point` has used with that tag counts too, with its present
  // number, if it is of the same repository. For a pilot, it must also be of the same cache
  // directory. Needs the privileges of the mount's owner, which the other methods do not.
  static StatusOr<std::unique_ptr<RevisionFloor>> Open(const ClientOptions& options,
                                                       const std::string& mount_point);

  // Fails if `number` is below the record at the time of Open, unless the key list of `adopted`
  // voids that. Another mount may have raised it since.
  Status CheckRevision(uint64_t number, const VerifiedManifest& adopted) const;
  // Durably records `number`, which `manifest` names, unless CheckRevision would refuse it. Logs a
  // failure.
  Status RecordRevision(uint64_t number, const VerifiedManifest& manifest);
  // Returns 0 if the record is empty, malformed or voided by `key_list`.
  uint64_t LoadNumber(const KeyList& key_list) const;
  // Likewise, at the time of Open.
  uint64_t LoadInitialNumber(const KeyList& key_list) const;

 private:
  RevisionFloor() = default;

  Status OpenRecord(const StatusOr<std::string>& directory);
  // Reads the records in the list `list_name`, and `shared_name` unless that is empty. The list
  // gets those of `other_list_names`: of an earlier host name, or where version 0.4.0 names the
  // mount point's last record.
  Status OpenRecordList(const std::string& list_name,
                        const std::vector<std::string>& other_list_names,
                        const std::string& shared_name);
  // Returns the numbers that all records that count had in Open, by name.
  std::map<std::string, uint64_t> ListInitialNumbers(const KeyList& key_list) const;

  std::string directory_;
  PublicKey trusted_root_;
  std::string name_;
  FileDescriptor file_;
  std::string initial_record_;
  // The text of the records that the mount point used with another cache, root key or host name.
  std::map<std::string, std::string> earlier_records_;
  // The append-only list of the mount point's records. Closed once it has `unlisted_names_`.
  FileDescriptor list_file_;
  std::string unlisted_names_;
  bool has_failed_ = false;  // The last write.
};

}  // namespace zenith
