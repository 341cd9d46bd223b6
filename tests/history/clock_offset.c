// An LD_PRELOAD library that shifts the real-time clock of one process, as a clock step does.
//
// The offset is a signed 64-bit count of seconds in the file named by HISTORY_CLOCK_OFFSET_FILE.
// The file is mapped, so a write to it takes effect at once. Monotonic clocks are unchanged.
// The library makes no libc call that a sanitizer intercepts after start-up.

#define _GNU_SOURCE
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

static const volatile int64_t* offset_s = NULL;

__attribute__((constructor)) static void MapOffsetFile(void) {
  const char* path = getenv("HISTORY_CLOCK_OFFSET_FILE");
  const int fd = path == NULL ? -1 : open(path, O_RDONLY | O_CLOEXEC);
  if (fd < 0) abort();
  void* mapping = mmap(NULL, sizeof(int64_t), PROT_READ, MAP_SHARED, fd, 0);
  if (mapping == MAP_FAILED) abort();
  offset_s = mapping;
  close(fd);
}

int clock_gettime(clockid_t clock, struct timespec* now) {
  const int result = (int)syscall(SYS_clock_gettime, clock, now);
  const int is_real_time = clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE;
  if (result == 0 && is_real_time && offset_s != NULL) now->tv_sec += *offset_s;
  return result;
}

int gettimeofday(struct timeval* now, void* timezone) {
  (void)timezone;
  struct timespec precise;
  const int result = clock_gettime(CLOCK_REALTIME, &precise);
  now->tv_sec = precise.tv_sec;
  now->tv_usec = precise.tv_nsec / 1000;
  return result;
}

time_t time(time_t* result) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  if (result != NULL) *result = now.tv_sec;
  return now.tv_sec;
}
