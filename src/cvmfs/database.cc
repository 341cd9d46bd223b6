#include "cvmfs/database.h"

#include <sqlite3.h>

#include "base/text.h"

namespace zenith::cvmfs {
namespace {

using Statement = std::unique_ptr<sqlite3_stmt, int (*)(sqlite3_stmt*)>;

// Returns null for an error.
Statement PrepareStatement(sqlite3* database, const std::string& sql) {
  sqlite3_stmt* statement = nullptr;
  sqlite3_prepare_v2(database, sql.c_str(), -1, &statement, nullptr);
  return {statement, sqlite3_finalize};
}

}  // namespace

int64_t Row::GetNumber(int column) const { return sqlite3_column_int64(statement_, column); }

std::string_view Row::GetBytes(int column) const {
  const auto* bytes = static_cast<const char*>(sqlite3_column_blob(statement_, column));
  return {bytes, static_cast<size_t>(sqlite3_column_bytes(statement_, column))};
}

Database::Database(const ObjectContent& content, std::string path, sqlite3* handle)
    : content_(content.get(), [content](const ObjectBytes* bytes) { bytes->ReleasePages(); }),
      path_(std::move(path)),
      handle_(handle, sqlite3_close_v2) {}

StatusOr<Database> Database::Open(ObjectCache& cache, const ObjectName& name,
                                  uint64_t stored_size) {
  const ObjectCache::Download download = cache.RequestDatabase(name, stored_size);
  ZENITH_ASSIGN_OR_RETURN(const ObjectContent content, download.get());
  sqlite3* handle = nullptr;
  const int result =
      sqlite3_open_v2(":memory:", &handle, SQLITE_OPEN_READWRITE | SQLITE_OPEN_NOMUTEX, nullptr);
  Database database(content, name.GetPath(), handle);
  auto* const bytes = reinterpret_cast<unsigned char*>(const_cast<char*>(content->bytes.data()));
  // A view or trigger could make a query run without end.
  if (result != SQLITE_OK ||
      sqlite3_db_config(handle, SQLITE_DBCONFIG_ENABLE_VIEW, 0, nullptr) != SQLITE_OK ||
      sqlite3_db_config(handle, SQLITE_DBCONFIG_TRUSTED_SCHEMA, 0, nullptr) != SQLITE_OK ||
      sqlite3_deserialize(handle, "main", bytes, std::ssize(content->bytes),
                          std::ssize(content->bytes), SQLITE_DESERIALIZE_READONLY) != SQLITE_OK) {
    return database.MakeError();
  }
  return database;
}

Status Database::RunQuery(const std::string& sql, std::span<const int64_t> parameters,
                          absl::FunctionRef<Status(const Row&)> visit) const {
  const Statement statement = PrepareStatement(handle_.get(), sql);
  if (statement == nullptr) return MakeError();
  for (int index = 0; index < std::ssize(parameters); ++index) {
    sqlite3_bind_int64(statement.get(), index + 1, parameters[index]);
  }
  while (true) {
    const int result = sqlite3_step(statement.get());
    if (result != SQLITE_ROW) return result == SQLITE_DONE ? OkStatus() : MakeError();
    ZENITH_RETURN_IF_ERROR(visit(Row(statement.get())));
  }
}

std::string Database::SelectOptionalColumn(const std::string& table,
                                           const std::string& column) const {
  return PrepareStatement(handle_.get(), fmt::format("SELECT {} FROM {}", column, table)) ? column
                                                                                          : "NULL";
}

Status Database::MakeError() const {
  return DataLossError("cannot read the CernVM-FS database {}: {}", path_,
                       EscapeControlCharacters(sqlite3_errmsg(handle_.get())));
}

}  // namespace zenith::cvmfs
