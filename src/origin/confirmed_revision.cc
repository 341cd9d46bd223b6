#include "origin/confirmed_revision.h"

#include <algorithm>

namespace zenith {

ConfirmedRevision::ConfirmedRevision(const Repository& repository)
    : file_system_(repository.file_system()), path_(repository.state_directory() + "/confirmed") {
  const StatusOr<std::string> text = ReadFile(file_system_, path_, kKiB);
  const auto head = repository.GetHead();
  if (const std::optional<uint64_t> revision = ParseUint64(text.value_or(""))) {
    revision_ = stored_revision_ = *revision;
  } else if (head != nullptr && !absl::IsNotFound(text.status())) {
    revision_ = head->manifest.revision;
  }
}

uint64_t ConfirmedRevision::GetRevision() const {
  const MutexLock lock(mutex_);
  return revision_;
}

Status ConfirmedRevision::RecordRevision(uint64_t revision) {
  const MutexLock lock(mutex_);
  revision_ = std::max(revision_, revision);
  if (revision <= stored_revision_) return OkStatus();
  ZENITH_RETURN_IF_ERROR(WriteFileDurably(file_system_, path_, std::to_string(revision_)));
  stored_revision_ = revision_;
  return OkStatus();
}

}  // namespace zenith
