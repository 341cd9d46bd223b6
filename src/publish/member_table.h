#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "format/entry.h"
#include "publish/source.h"

struct sqlite3;
struct sqlite3_stmt;

namespace zenith {

// An entry of an archive's tree.
struct MemberRecord {
  Entry entry;  // Name and attributes.
  // For a directory, the id that its children have as parent. For a file, where its content starts.
  uint64_t location = 0;
  bool is_implied = false;
  // A hard link that precedes its target, whose path is in entry.symlink_target.
  bool is_forward_link = false;
  SpecialKind special_kind = SpecialKind::kNone;
  bool has_dropped_attributes = false;
  bool has_unknown_acl = false;
  uint16_t storage_index = 0;  // Names the file that holds the content.
  uint16_t layer_number = 0;   // The last image layer that wrote the entry, or one below it.
  uint64_t file_id = 0;        // Shared by the records that hard links have copied from it.
};

// A sorted map from (parent id, name) to a record, for more entries than fit in memory. It is a
// SQLite database that spills to an unnamed file in $TMPDIR beyond 128 MiB. Not thread-safe.
class MemberTable {
 public:
  static StatusOr<MemberTable> Create();

  // Inserts or replaces the record named record.entry.name.
  Status PutRecord(uint64_t parent_id, const MemberRecord& record);
  Status RemoveRecord(uint64_t parent_id, std::string_view name);
  StatusOr<std::optional<MemberRecord>> FindRecord(uint64_t parent_id, std::string_view name);
  // Returns the first `max_count` records whose names follow `after_name` in byte order.
  StatusOr<std::vector<MemberRecord>> ListRecords(uint64_t parent_id, std::string_view after_name,
                                                  size_t max_count);

 private:
  struct Deleter {
    void operator()(sqlite3* database) const;
    void operator()(sqlite3_stmt* statement) const;
  };
  using Statement = std::unique_ptr<sqlite3_stmt, Deleter>;

  MemberTable() = default;

  StatusOr<Statement> PrepareStatement(const char* sql);
  // Binds the key, runs `statement` and decodes up to `max_count` rows.
  StatusOr<std::vector<MemberRecord>> RunStatement(const Statement& statement, uint64_t parent_id,
                                                   std::string_view name, size_t max_count);
  Status MakeDatabaseError() const;

  std::unique_ptr<sqlite3, Deleter> database_;
  Statement put_;
  Statement remove_;
  Statement find_;
  Statement list_;
};

}  // namespace zenith
