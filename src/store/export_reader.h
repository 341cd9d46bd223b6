// Reads a store that `zenith export` has written, without a lock or a write.
#pragma once

#include <memory>
#include <string>

#include "base/file_system.h"
#include "base/lru_cache.h"
#include "base/mutex.h"
#include "base/token_bucket.h"
#include "format/export_index.h"

namespace zenith {

// Returns kNotFound, with advice, if `store` has no finished export.
StatusOr<ExportIndex> LoadExportIndex(const std::string& store,
                                      FileSystem& file_system = GetRealFileSystem());

// Returns true if `error`, with any code and context, is that of a path which was not exported.
bool IsOutsideExportError(const Status& error);

// Thousands of nodes share the metadata server of a store, so a reader opens each file once.
// Thread-safe. Methods block unless they say otherwise.
class ExportReader {
 public:
  // `file_system` must outlive the reader.
  ExportReader(std::string store, FileSystem& file_system)
      : store_(std::move(store)), file_system_(file_system) {}

  // Loads the index if another export has replaced it.
  Status UpdateIndex();
  // Call before reporting that something is outside the export, which the loaded index may be too
  // old to have. Returns true if the caller should update the index first, which it does not while
  // misses follow each other so fast that the index is at most kRecheckInterval old. Never blocks.
  bool TryBeginRecheck() const;
  // Null until UpdateIndex has succeeded. Never blocks.
  std::shared_ptr<const ExportIndex> GetIndex() const;

  // Returns `size` unverified bytes at `offset` of `object`, or kNotFound if it was not exported.
  StatusOr<std::string> ReadRange(const ObjectRef& object, uint64_t offset, uint64_t size);
  // Returns kNotFound unless an exported file has `extent`, whose pack may be exported all the
  // same. Never blocks.
  Status CheckExtent(const Extent& extent) const;

  // Returns false if the loaded index lacks the pack of `extent`. Never blocks.
  bool HasPack(const Extent& extent) const;

 private:
  static constexpr int kMaxRecheckBurst = 10;
  static constexpr std::chrono::milliseconds kRecheckInterval{100};

  Status MakeOutsideError() const;

  const std::string store_;
  FileSystem& file_system_;
  Mutex update_mutex_;
  std::string index_version_ ABSL_GUARDED_BY(update_mutex_);
  Mutex open_mutex_;
  mutable Mutex mutex_;  // Never held across I/O.
  std::shared_ptr<const ExportIndex> index_ ABSL_GUARDED_BY(mutex_);
  mutable TokenBucket recheck_tokens_ ABSL_GUARDED_BY(mutex_){kMaxRecheckBurst, kRecheckInterval};
  // By segment number. The index and the files change together, since a store may be replaced.
  using FileCache = LruCache<uint64_t, std::shared_ptr<File>>;
  std::shared_ptr<FileCache> files_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace zenith
