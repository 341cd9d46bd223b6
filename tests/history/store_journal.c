// An LD_PRELOAD library that records the changes to a server's directory as they happen.
//
// HISTORY_JOURNAL_DIRECTORY receives a copy of each object and manifest that the server installs.
// Its file `changes` gets a line "+ HASH TIME" before an absent object is installed, and a line
// "- HASH TIME" before an object is removed. TIME is CLOCK_MONOTONIC in seconds.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

// An object's path ends with "/objects/", two hexadecimal digits, a slash and 62 further digits.
enum { kObjectSuffixLength = 9 + 2 + 1 + 62 };

static const char* FindSuffix(const char* path, size_t length, const char* prefix) {
  if (strlen(path) < length) return NULL;
  const char* suffix = path + strlen(path) - length;
  return strncmp(suffix, prefix, strlen(prefix)) == 0 ? suffix : NULL;
}

static double GetMonotonicTime(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec + now.tv_nsec / 1e9;
}

static void FormatJournalPath(char path[PATH_MAX], const char* suffix) {
  snprintf(path, PATH_MAX, "%s%s", getenv("HISTORY_JOURNAL_DIRECTORY"), suffix);
}

static void AppendChange(char sign, const char* object_suffix, double time) {
  char path[PATH_MAX];
  FormatJournalPath(path, "/changes");
  const int fd = open(path, O_WRONLY | O_APPEND | O_CLOEXEC);
  if (dprintf(fd, "%c %.2s%s %.6f\n", sign, object_suffix + 9, object_suffix + 12, time) < 0) abort();
  close(fd);
}

// The copy is atomic. The system calls are direct, because host_faults.c blocks their wrappers.
static void CopyToJournal(const char* source_path, const char* suffix) {
  const int source = open(source_path, O_RDONLY | O_CLOEXEC);
  if (source < 0) return;
  char staging_suffix[32], staging_path[PATH_MAX], target_path[PATH_MAX];
  snprintf(staging_suffix, sizeof staging_suffix, "/staging-%d", gettid());
  FormatJournalPath(staging_path, staging_suffix);
  FormatJournalPath(target_path, suffix);
  const int target = open(staging_path, O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0644);
  long size = 1;
  while (size > 0) size = syscall(SYS_sendfile, target, source, NULL, 1 << 30);
  if (size < 0 || renameat(AT_FDCWD, staging_path, AT_FDCWD, target_path) != 0) abort();
  close(target);
  close(source);
}

int rename(const char* from, const char* to) {
  // `time` precedes the access() call, so the object was absent at or after `time`.
  const double time = GetMonotonicTime();
  const char* object_suffix = FindSuffix(to, kObjectSuffixLength, "/objects/");
  if (object_suffix != NULL) {
    if (access(to, F_OK) != 0) AppendChange('+', object_suffix, time);
    CopyToJournal(from, object_suffix);
  }
  const int result = ((__typeof__(&rename))dlsym(RTLD_NEXT, "rename"))(from, to);
  // A manifest is copied only after the rename, because the copy counts as a stored revision.
  if (result == 0 && FindSuffix(to, strlen("/manifest"), "/manifest") != NULL) {
    char suffix[64];
    snprintf(suffix, sizeof suffix, "/manifests/%020.6f", time);
    CopyToJournal(to, suffix);
  }
  return result;
}

int unlink(const char* path) {
  const char* object_suffix = FindSuffix(path, kObjectSuffixLength, "/objects/");
  if (object_suffix != NULL && access(path, F_OK) == 0) {
    AppendChange('-', object_suffix, GetMonotonicTime());
  }
  return ((__typeof__(&unlink))dlsym(RTLD_NEXT, "unlink"))(path);
}
