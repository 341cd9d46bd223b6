#pragma once

#include <cstdint>
#include <list>
#include <memory>
#include <string>

#include "base/mutex.h"
#include "base/thread_pool.h"

namespace zenith {

// Gives each user who has tasks a thread pool of their own, so that nobody's tasks wait behind
// another user's. Beyond kMaxPoolCount such users, the least used pool is shared. Thread-safe.
class UserThreadPools {
 public:
  static constexpr size_t kMaxPoolCount = 32;

  // `pool` stays with its user while any copy of `token` exists.
  struct Lease {
    ThreadPool& pool;
    std::shared_ptr<const void> token;
  };

  UserThreadPools(std::string name, int max_threads_per_user)
      : name_(std::move(name)), max_threads_per_user_(max_threads_per_user) {}

  Lease AcquirePool(uint32_t user_id);

 private:
  struct Entry {
    Entry(const std::string& name, int max_threads) : pool(name, max_threads) {}

    const std::shared_ptr<uint32_t> user_id = std::make_shared<uint32_t>();  // Also the token.
    ThreadPool pool;
  };

  const std::string name_;
  const int max_threads_per_user_;
  Mutex mutex_;
  std::list<Entry> entries_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace zenith
