#include "publish/member_table.h"

#include <sqlite3.h>

#include <cstring>

#include "base/byte_stream.h"

namespace zenith {
namespace {

constexpr const char* kSetupSql =
    "PRAGMA page_size = 16384; PRAGMA journal_mode = OFF; PRAGMA cache_size = -131072; BEGIN;"
    "CREATE TABLE members (parent INTEGER, name BLOB, attributes BLOB, target BLOB, xattrs BLOB,"
    "                      PRIMARY KEY (parent, name)) WITHOUT ROWID;";

// The fixed-size fields of a record. Only this process reads them, so they are stored as in memory.
struct Attributes {
  uint64_t size;
  uint64_t location;
  int64_t mtime_seconds;
  uint32_t mtime_nanoseconds;
  uint32_t mode;
  uint32_t uid;
  uint32_t gid;
  EntryType type;
  bool is_implied;
  bool is_forward_link;
  SpecialKind special_kind;
  bool has_dropped_attributes;
  bool has_unknown_acl;
  uint16_t storage_index;
  uint16_t layer_number;
  uint64_t file_id;
};

// `bytes` must stay valid until the statement has run.
void BindBytes(sqlite3_stmt* statement, int parameter, std::string_view bytes) {
  // A null pointer would bind NULL rather than an empty value.
  sqlite3_bind_blob64(statement, parameter, bytes.empty() ? "" : bytes.data(), bytes.size(),
                      SQLITE_STATIC);
}

std::string_view GetColumnBytes(sqlite3_stmt* statement, int column) {
  const auto* bytes = static_cast<const char*>(sqlite3_column_blob(statement, column));
  return {bytes, static_cast<size_t>(sqlite3_column_bytes(statement, column))};
}

MemberRecord DecodeRow(sqlite3_stmt* statement) {
  Attributes attributes{};
  std::memcpy(&attributes, sqlite3_column_blob(statement, 1), sizeof(attributes));
  MemberRecord record{.location = attributes.location,
                      .is_implied = attributes.is_implied,
                      .is_forward_link = attributes.is_forward_link,
                      .special_kind = attributes.special_kind,
                      .has_dropped_attributes = attributes.has_dropped_attributes,
                      .has_unknown_acl = attributes.has_unknown_acl,
                      .storage_index = attributes.storage_index,
                      .layer_number = attributes.layer_number,
                      .file_id = attributes.file_id};
  Entry& entry = record.entry;
  entry.name = GetColumnBytes(statement, 0);
  entry.type = attributes.type;
  entry.mode = attributes.mode;
  entry.uid = attributes.uid;
  entry.gid = attributes.gid;
  entry.mtime = {attributes.mtime_seconds, attributes.mtime_nanoseconds};
  entry.size = attributes.size;
  entry.symlink_target = GetColumnBytes(statement, 2);
  ExtendedAttributes extended_attributes;
  for (ByteReader reader(GetColumnBytes(statement, 3)); reader.remaining_size() > 0;) {
    const std::string_view name = reader.ReadString();
    extended_attributes.emplace(name, reader.ReadString());
  }
  entry.SetAttributes(std::move(extended_attributes));
  return record;
}

}  // namespace

void MemberTable::Deleter::operator()(sqlite3* database) const { sqlite3_close_v2(database); }
void MemberTable::Deleter::operator()(sqlite3_stmt* statement) const {
  sqlite3_finalize(statement);
}

StatusOr<MemberTable> MemberTable::Create() {
  MemberTable table;
  sqlite3* database = nullptr;
  const int result =
      sqlite3_open_v2("", &database, SQLITE_OPEN_READWRITE | SQLITE_OPEN_NOMUTEX, nullptr);
  table.database_.reset(database);
  if (result != SQLITE_OK ||
      sqlite3_exec(database, kSetupSql, nullptr, nullptr, nullptr) != SQLITE_OK) {
    return table.MakeDatabaseError();
  }
  ZENITH_ASSIGN_OR_RETURN(table.put_,
                          table.PrepareStatement("REPLACE INTO members VALUES (?, ?, ?, ?, ?)"));
  ZENITH_ASSIGN_OR_RETURN(
      table.remove_, table.PrepareStatement("DELETE FROM members WHERE parent = ? AND name = ?"));
  ZENITH_ASSIGN_OR_RETURN(
      table.find_, table.PrepareStatement("SELECT name, attributes, target, xattrs FROM members "
                                          "WHERE parent = ? AND name = ?"));
  ZENITH_ASSIGN_OR_RETURN(
      table.list_, table.PrepareStatement("SELECT name, attributes, target, xattrs FROM members "
                                          "WHERE parent = ? AND name > ? ORDER BY name"));
  return table;
}

Status MemberTable::PutRecord(uint64_t parent_id, const MemberRecord& record) {
  const Entry& entry = record.entry;
  const Attributes attributes = {entry.size,
                                 record.location,
                                 entry.mtime.seconds,
                                 entry.mtime.nanoseconds,
                                 entry.mode,
                                 entry.uid,
                                 entry.gid,
                                 entry.type,
                                 record.is_implied,
                                 record.is_forward_link,
                                 record.special_kind,
                                 record.has_dropped_attributes,
                                 record.has_unknown_acl,
                                 record.storage_index,
                                 record.layer_number,
                                 record.file_id};
  BindBytes(put_.get(), 3, {reinterpret_cast<const char*>(&attributes), sizeof(attributes)});
  BindBytes(put_.get(), 4, entry.symlink_target);
  ByteWriter extended_attributes;
  for (const auto& [name, value] : entry.GetMetadata().attributes) {
    extended_attributes.WriteString(name);
    extended_attributes.WriteString(value);
  }
  BindBytes(put_.get(), 5, extended_attributes.bytes());
  return RunStatement(put_, parent_id, entry.name, 1).status();
}

Status MemberTable::RemoveRecord(uint64_t parent_id, std::string_view name) {
  return RunStatement(remove_, parent_id, name, 1).status();
}

StatusOr<std::optional<MemberRecord>> MemberTable::FindRecord(uint64_t parent_id,
                                                              std::string_view name) {
  ZENITH_ASSIGN_OR_RETURN(auto records, RunStatement(find_, parent_id, name, 1));
  if (records.empty()) return std::nullopt;
  return std::move(records.front());
}

StatusOr<std::vector<MemberRecord>> MemberTable::ListRecords(uint64_t parent_id,
                                                             std::string_view after_name,
                                                             size_t max_count) {
  return RunStatement(list_, parent_id, after_name, max_count);
}

StatusOr<MemberTable::Statement> MemberTable::PrepareStatement(const char* sql) {
  sqlite3_stmt* statement = nullptr;
  if (sqlite3_prepare_v2(database_.get(), sql, -1, &statement, nullptr) != SQLITE_OK) {
    return MakeDatabaseError();
  }
  return Statement(statement);
}

StatusOr<std::vector<MemberRecord>> MemberTable::RunStatement(const Statement& statement,
                                                              uint64_t parent_id,
                                                              std::string_view name,
                                                              size_t max_count) {
  sqlite3_bind_int64(statement.get(), 1, static_cast<int64_t>(parent_id));
  BindBytes(statement.get(), 2, name);
  std::vector<MemberRecord> records;
  while (records.size() < max_count && sqlite3_step(statement.get()) == SQLITE_ROW) {
    records.push_back(DecodeRow(statement.get()));
  }
  // Resetting returns the error of the last step.
  if (sqlite3_reset(statement.get()) != SQLITE_OK) return MakeDatabaseError();
  return records;
}

Status MemberTable::MakeDatabaseError() const {
  return InternalError("cannot keep the list of archive members in $TMPDIR: {}",
                       sqlite3_errmsg(database_.get()));
}

}  // namespace zenith
