// The functions that the build machine's glibc has and glibc 2.28 lacks, as far as Zenith or its
// static libraries use them. With these, the objects of the ordinary build link against 2.28; see
// cmake/sysroot.cmake. A missing one is a link error.
#include <dlfcn.h>
#include <fcntl.h>
#include <link.h>
#include <pthread.h>
#include <sys/random.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <chrono>
#include <cstdint>
#include <span>

#if !defined(__x86_64__) && !defined(__aarch64__)
#error "This file assumes that glibc's struct stat is the kernel's, as on x86-64 and AArch64"
#endif

// The assembler name avoids a conflict with the prototype in glibc's headers.
#define ZENITH_DEFINE_SYSTEM_CALL(name, number)                        \
  long Call_##name(long a, long b, long c, long d, long e) asm(#name); \
  long Call_##name(long a, long b, long c, long d, long e) {           \
    return syscall(number, a, b, c, d, e);                             \
  }

// AArch64 has no system calls stat and lstat.
#define ZENITH_DEFINE_STAT(name, flags)                                  \
  long Call_##name(const char* path, void* attributes) asm(#name);       \
  long Call_##name(const char* path, void* attributes) {                 \
    return syscall(SYS_newfstatat, AT_FDCWD, path, attributes, (flags)); \
  }

// NOLINTBEGIN: the names and signatures are glibc's.
ZENITH_DEFINE_SYSTEM_CALL(close_range, SYS_close_range)
ZENITH_DEFINE_SYSTEM_CALL(fsconfig, SYS_fsconfig)
ZENITH_DEFINE_SYSTEM_CALL(fsmount, SYS_fsmount)
ZENITH_DEFINE_SYSTEM_CALL(fsopen, SYS_fsopen)
ZENITH_DEFINE_SYSTEM_CALL(fspick, SYS_fspick)
ZENITH_DEFINE_SYSTEM_CALL(fstat, SYS_fstat)
ZENITH_DEFINE_SYSTEM_CALL(fstat64, SYS_fstat)
ZENITH_DEFINE_SYSTEM_CALL(fstatat, SYS_newfstatat)
ZENITH_DEFINE_SYSTEM_CALL(fstatat64, SYS_newfstatat)
ZENITH_DEFINE_SYSTEM_CALL(getdents64, SYS_getdents64)
ZENITH_DEFINE_SYSTEM_CALL(gettid, SYS_gettid)
ZENITH_DEFINE_STAT(lstat, AT_SYMLINK_NOFOLLOW)
ZENITH_DEFINE_STAT(lstat64, AT_SYMLINK_NOFOLLOW)
ZENITH_DEFINE_SYSTEM_CALL(move_mount, SYS_move_mount)
ZENITH_DEFINE_SYSTEM_CALL(open_tree, SYS_open_tree)
ZENITH_DEFINE_STAT(stat, 0)
ZENITH_DEFINE_STAT(stat64, 0)

extern "C" {

char __libc_single_threaded = 0;

// For std::random_device.
uint32_t arc4random() noexcept {
  uint32_t value = 0;
  if (TEMP_FAILURE_RETRY(getrandom(&value, sizeof(value), 0)) < 0) __builtin_trap();
  return value;
}

// For every timed wait of std::condition_variable. Before glibc 2.30, such a wait can only follow
// the wall clock, so setting that clock back lengthens the waits in progress.
int pthread_cond_clockwait(pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t clock,
                           const timespec* deadline) {
  static const auto native_function = reinterpret_cast<decltype(&pthread_cond_clockwait)>(
      dlsym(RTLD_NEXT, "pthread_cond_clockwait"));
  if (native_function != nullptr) return native_function(condition, mutex, clock, deadline);
  timespec now = {};
  timespec wall_time = {};
  clock_gettime(clock, &now);
  clock_gettime(CLOCK_REALTIME, &wall_time);
  constexpr long kSecond = std::nano::den;
  const long nanoseconds = kSecond + wall_time.tv_nsec + deadline->tv_nsec - now.tv_nsec;
  wall_time.tv_sec += deadline->tv_sec - now.tv_sec - 1 + nanoseconds / kSecond;
  wall_time.tv_nsec = nanoseconds % kSecond;
  return pthread_cond_timedwait(condition, mutex, &wall_time);
}

// For libgcc's exception unwinder, which reads only dlfo_eh_frame.
int _dl_find_object(void* address, dl_find_object* result) noexcept {
  *result = {.dlfo_map_start = address};
  const auto search_object = [](dl_phdr_info* object, size_t, void* argument) {
    auto& found = *static_cast<dl_find_object*>(argument);
    const uintptr_t offset = reinterpret_cast<uintptr_t>(found.dlfo_map_start) - object->dlpi_addr;
    bool contains_address = false;
    found.dlfo_eh_frame = nullptr;
    for (const auto& segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
      contains_address |= segment.p_type == PT_LOAD && offset - segment.p_vaddr < segment.p_memsz;
      if (segment.p_type == PT_GNU_EH_FRAME)
        found.dlfo_eh_frame = reinterpret_cast<void*>(object->dlpi_addr + segment.p_vaddr);
    }
    return contains_address ? 1 : 0;
  };
  return dl_iterate_phdr(search_object, result) == 1 ? 0 : -1;
}

}  // extern "C"
// NOLINTEND
