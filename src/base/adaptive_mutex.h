#pragma once

#include <pthread.h>

#include "base/mutex.h"

namespace zenith {

// A Mutex that spins for a few microseconds before it sleeps. Use it where several threads take the
// mutex at a high rate, for less time than a wake-up costs.
class ABSL_LOCKABLE AdaptiveMutex : public Mutex {
 public:
  AdaptiveMutex() { *native_handle() = PTHREAD_ADAPTIVE_MUTEX_INITIALIZER_NP; }
};

}  // namespace zenith
