// A FUSE file system that shows variant symlinks as a CernVM-FS client does: readlink expands them,
// and the attribute xfsroot.rawlink has the raw target. The variable MOCK_ATTRIBUTES lists the
// extended attributes that it answers.
#define FUSE_USE_VERSION 31

#include <errno.h>
#include <fuse3/fuse.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

struct Symlink {
  const char* path;
  const char* visible_target;
  const char* raw_target;
};

static const struct Symlink kSymlinks[] = {{"/bin", "x86_64/bin", "$(ARCH:-x86_64)/bin"},
                                           {"/plain", "bin", "bin"},
                                           {"/siteconf", "", "$(LOCAL_SITE)"},
                                           {NULL, NULL, NULL}};

static const struct Symlink* FindSymlink(const char* path) {
  for (const struct Symlink* link = kSymlinks; link->path != NULL; ++link) {
    if (strcmp(link->path, path) == 0) return link;
  }
  return NULL;
}

static int GetAttributes(const char* path, struct stat* attributes, struct fuse_file_info* file) {
  const int is_root = strcmp(path, "/") == 0;
  attributes->st_mode = is_root ? S_IFDIR | 0755 : S_IFLNK | 0777;
  attributes->st_nlink = 1;
  return is_root || FindSymlink(path) != NULL ? 0 : -ENOENT;
}

static int ReadDirectory(const char* path, void* buffer, fuse_fill_dir_t add_entry, off_t offset,
                         struct fuse_file_info* file, enum fuse_readdir_flags flags) {
  for (const struct Symlink* link = kSymlinks; link->path != NULL; ++link) {
    add_entry(buffer, link->path + 1, NULL, 0, 0);
  }
  return 0;
}

static int ReadSymlink(const char* path, char* buffer, size_t size) {
  snprintf(buffer, size, "%s", FindSymlink(path)->visible_target);
  return 0;
}

static int GetExtendedAttribute(const char* path, const char* name, char* buffer, size_t size) {
  const struct Symlink* link = FindSymlink(path);
  if (strcmp(name, link != NULL ? "xfsroot.rawlink" : "user.fqrn") != 0 ||
      strstr(getenv("MOCK_ATTRIBUTES"), name) == NULL) {
    return -ENODATA;
  }
  const char* value = link != NULL ? link->raw_target : "sw.example.org";
  const size_t value_size = strlen(value);
  if (size > 0 && size < value_size) return -ERANGE;
  if (size > 0) memcpy(buffer, value, value_size);
  return (int)value_size;
}

int main(int argument_count, char** arguments) {
  const struct fuse_operations operations = {.getattr = GetAttributes,
                                             .readlink = ReadSymlink,
                                             .getxattr = GetExtendedAttribute,
                                             .readdir = ReadDirectory};
  return fuse_main(argument_count, arguments, &operations, NULL);
}
