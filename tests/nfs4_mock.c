// A FUSE file system that answers for ACLs as an NFSv4 client does. Its file "tool" has mode 0755
// and the ACL that the variable MOCK_ACL holds in hexadecimal. MOCK_NAME, if set, replaces the name
// of its attribute.
#define FUSE_USE_VERSION 31

#include <errno.h>
#include <fuse3/fuse.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static int GetAttributes(const char* path, struct stat* attributes, struct fuse_file_info* file) {
  const int is_root = strcmp(path, "/") == 0;
  attributes->st_mode = (is_root ? S_IFDIR : S_IFREG) | 0755;
  attributes->st_nlink = 1;
  return is_root || strcmp(path, "/tool") == 0 ? 0 : -ENOENT;
}

static int ReadDirectory(const char* path, void* buffer, fuse_fill_dir_t add_entry, off_t offset,
                         struct fuse_file_info* file, enum fuse_readdir_flags flags) {
  return add_entry(buffer, "tool", NULL, 0, 0);
}

static int GetExtendedAttribute(const char* path, const char* name, char* buffer, size_t size) {
  const char* acl_name = getenv("MOCK_NAME") ? getenv("MOCK_NAME") : "system.nfs4_acl";
  if (strcmp(name, acl_name) != 0 || strcmp(path, "/tool") != 0) return -ENOTSUP;
  const char* digits = getenv("MOCK_ACL");
  const size_t value_size = strlen(digits) / 2;
  if (size > 0 && size < value_size) return -ERANGE;
  for (size_t index = 0; size > 0 && index < value_size; ++index) {
    sscanf(digits + 2 * index, "%2hhx", (unsigned char*)&buffer[index]);
  }
  return (int)value_size;
}

int main(int argument_count, char** arguments) {
  const struct fuse_operations operations = {
      .getattr = GetAttributes, .getxattr = GetExtendedAttribute, .readdir = ReadDirectory};
  return fuse_main(argument_count, arguments, &operations, NULL);
}
