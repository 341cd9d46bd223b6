// An LD_PRELOAD library that hangs the disk of one process and resolves the names of links.
//
// HISTORY_HUNG_DEVICE_FILE holds a 64-bit device number; I/O on that device blocks while it is set.
// HISTORY_ADDRESS_FILE holds one byte N per port: link-PORT.history.test is 127.0.0.(N + 1).
// Both files are mapped, so a write to them takes effect at once.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <netdb.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

static const volatile uint64_t* hung_device = NULL;
static const volatile uint8_t* address_indexes = NULL;

static void* MapFile(const char* variable, size_t size) {
  const char* path = getenv(variable);
  const int fd = path == NULL ? -1 : open(path, O_RDONLY | O_CLOEXEC);
  void* mapping = mmap(NULL, size, PROT_READ, MAP_SHARED, fd, 0);
  if (mapping == MAP_FAILED) abort();
  close(fd);
  return mapping;
}

__attribute__((constructor)) static void MapControlFiles(void) {
  hung_device = MapFile("HISTORY_HUNG_DEVICE_FILE", sizeof(uint64_t));
  address_indexes = MapFile("HISTORY_ADDRESS_FILE", UINT16_MAX + 1);
}

static void WaitForDisk(int fd) {
  struct stat status;
  if (hung_device == NULL || *hung_device == 0 || fstat(fd, &status) != 0) return;
  while (*hung_device == status.st_dev) usleep(10000);
}

#define BLOCK_ON_HUNG_DISK(type, name, parameters, arguments)      \
  type name parameters {                                           \
    WaitForDisk(fd);                                               \
    return ((type(*) parameters)dlsym(RTLD_NEXT, #name))arguments; \
  }

BLOCK_ON_HUNG_DISK(ssize_t, pread64, (int fd, void* data, size_t size, off64_t offset),
                   (fd, data, size, offset))
BLOCK_ON_HUNG_DISK(ssize_t, pwrite64, (int fd, const void* data, size_t size, off64_t offset),
                   (fd, data, size, offset))
BLOCK_ON_HUNG_DISK(ssize_t, pwritev64,
                   (int fd, const struct iovec* parts, int count, off64_t offset),
                   (fd, parts, count, offset))
BLOCK_ON_HUNG_DISK(ssize_t, sendfile64, (int socket, int fd, off64_t* offset, size_t size),
                   (socket, fd, offset, size))
BLOCK_ON_HUNG_DISK(int, fsync, (int fd), (fd))
BLOCK_ON_HUNG_DISK(int, fdatasync, (int fd), (fd))

int getaddrinfo(const char* host, const char* service, const struct addrinfo* hints,
                struct addrinfo** result) {
  char address[16];
  uint16_t port = 0;
  const int allows_names = hints == NULL || (hints->ai_flags & AI_NUMERICHOST) == 0;
  if (host != NULL && allows_names && sscanf(host, "link-%hu.history.test", &port) == 1) {
    snprintf(address, sizeof address, "127.0.0.%d", address_indexes[port] + 1);
    host = address;
  }
  return ((__typeof__(&getaddrinfo))dlsym(RTLD_NEXT, "getaddrinfo"))(host, service, hints, result);
}
