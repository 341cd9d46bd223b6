#pragma once

#include "worker/content/file_reader.h"
#include "worker/prefetch/prefetch_executor.h"

namespace zenith {

// The services that the planners of all jobs of a mount share. Thread-safe; no method blocks.
class PrefetchContext {
 public:
  // The arguments must outlive this object and its copies.
  PrefetchContext(Fetcher& fetcher, CatalogStore& catalogs, FileReader& files,
                  PrefetchExecutor& executor, ErrorLog& errors, ThreadPool& pool)
      : fetcher_(fetcher),
        catalogs_(catalogs),
        files_(files),
        executor_(executor),
        errors_(errors),
        pool_(pool) {}

  Fetcher& fetcher() const { return fetcher_; }
  CatalogStore& catalogs() const { return catalogs_; }
  FileReader& files() const { return files_; }
  PrefetchExecutor& executor() const { return executor_; }
  ErrorLog& errors() const { return errors_; }

  // Runs `task`, which may block, on another thread. Returns false, and drops `task`, if the queue
  // is full: the callers are request threads and the network thread, which must not wait.
  bool TrySubmitTask(std::function<void()> task) const { return pool_.TrySubmit(std::move(task)); }

 private:
  Fetcher& fetcher_;
  CatalogStore& catalogs_;
  FileReader& files_;
  PrefetchExecutor& executor_;
  ErrorLog& errors_;
  ThreadPool& pool_;
};

}  // namespace zenith
