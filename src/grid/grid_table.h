// The origin's record of the sites' reports.
#pragma once

#include "grid/reports.h"

namespace zenith {

// Does no I/O. Every `now` is a Unix time in seconds. Not thread-safe.
class GridTable {
 public:
  // `state` is what an earlier process has stored, or empty.
  explicit GridTable(GridState state, int64_t now);

  // Returns the ID of the proxy's record, or kResourceExhausted if there is no room for it.
  StatusOr<uint64_t> AddReport(SiteReport report, int64_t now);
  void RemoveOldRecords(int64_t now);

  // The result is valid until the next call of any method.
  const GridState& GetState(uint64_t revision, int64_t now);

 private:
  // Replaces the status of `report` if its site has no room for another proxy.
  Status MakeRoom(SiteReport& report, int64_t now);

  GridState state_;
  const int64_t start_unix_seconds_;
  int64_t refill_end_unix_seconds_ = 0;
  size_t proxy_count_ = 0;
  uint64_t next_record_id_;
};

}  // namespace zenith
