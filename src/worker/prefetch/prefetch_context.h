// What the planners of all jobs of a mount work with.
#pragma once

#include "worker/content/file_reader.h"
#include "worker/prefetch/prefetch_executor.h"

namespace zenith {

struct PrefetchContext {
  Fetcher& fetcher;
  CatalogStore& catalogs;
  FileReader& files;
  PrefetchExecutor& executor;
  ErrorLog& errors;
  ThreadPool& pool;  // Use TrySubmit.
};

}  // namespace zenith
