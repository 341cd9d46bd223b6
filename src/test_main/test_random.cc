#include "test_main/test_random.h"

#include <sys/types.h>

#include <algorithm>
#include <atomic>
#include <cstring>
#include <random>

namespace zenith {

// cmake/test_main.cmake passes each of these symbols to the linker's --wrap.
ssize_t FillWithSeededBytes(void* buffer, size_t size, unsigned flags) asm("__wrap_getrandom");
unsigned GenerateSeededNumber(void* device) asm("__wrap__ZNSt13random_device9_M_getvalEv");

namespace {

// Each call has its own seed. The seeding thread counts down, and all others count up.
std::atomic<uint64_t> next_shared_seed = 0;
thread_local uint64_t last_own_seed = 0;
thread_local bool is_seeding_thread = false;

}  // namespace

void SeedTestRandomness(std::string_view test_name) {
  is_seeding_thread = true;
  next_shared_seed = last_own_seed = std::hash<std::string_view>()(test_name);
}

ssize_t FillWithSeededBytes(void* buffer, size_t size, unsigned /*flags*/) {
  std::mt19937_64 generator(is_seeding_thread
                                ? --last_own_seed
                                : next_shared_seed.fetch_add(1, std::memory_order_relaxed));
  for (size_t offset = 0; offset < size; offset += sizeof(uint64_t)) {
    const uint64_t word = generator();
    std::memcpy(static_cast<char*>(buffer) + offset, &word, std::min(sizeof word, size - offset));
  }
  return static_cast<ssize_t>(size);
}

unsigned GenerateSeededNumber(void* /*device*/) {
  unsigned number = 0;
  FillWithSeededBytes(&number, sizeof number, 0);
  return number;
}

}  // namespace zenith
