#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "cvmfs/object_cache.h"

struct sqlite3;
struct sqlite3_stmt;

namespace zenith::cvmfs {

// One row of a result. A NULL is 0 or empty.
class Row {
 public:
  explicit Row(sqlite3_stmt* statement) : statement_(statement) {}

  int64_t GetNumber(int column) const;
  // Valid until the next row.
  std::string_view GetBytes(int column) const;

 private:
  sqlite3_stmt* statement_;
};

// A read-only SQLite database in an object. Not thread-safe.
class Database {
 public:
  // Waits for the download.
  static StatusOr<Database> Open(ObjectCache& cache, const ObjectName& name, uint64_t stored_size);

  // Binds `parameters` in order, and visits the rows up to the first error.
  Status RunQuery(const std::string& sql, std::span<const int64_t> parameters,
                  absl::FunctionRef<Status(const Row&)> visit) const;
  // Returns `column` if `table` has it, and else "NULL". Older schemas lack some.
  std::string SelectOptionalColumn(const std::string& table, const std::string& column) const;

 private:
  Database(const ObjectContent& content, std::string path, sqlite3* handle);

  Status MakeError() const;

  ObjectContent content_;
  std::string path_;
  std::unique_ptr<sqlite3, int (*)(sqlite3*)> handle_;
};

}  // namespace zenith::cvmfs
