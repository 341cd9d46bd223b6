// What the planners of all jobs of a mount work with.
#pragma once

#include "worker/content/file_reader.h"
#include "worker/prefetch/prefetch_executor.h"
#include "worker/prefetch/prefetcher.h"

namespace zenith {

struct PrefetchContext {
  Fetcher& fetcher;
  CatalogStore& catalogs;
  FileReader& files;
  BlockStore& blocks;
  Prefetcher& prefetcher;
  PrefetchExecutor& executor;
  ErrorLog& errors;
  ThreadPool& pool;  // Use TrySubmit.
  // The most that may be fetched ahead without being evicted from the disk cache before its use.
  uint64_t max_lookahead_bytes = 0;
};

}  // namespace zenith
