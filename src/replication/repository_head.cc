#include "replication/repository_head.h"

namespace zenith {

bool IsAbsentOrCorrupt(const Status& status) {
  return absl::IsNotFound(status) || absl::IsDataLoss(status);
}

}  // namespace zenith
