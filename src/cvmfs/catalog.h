// A catalog of a CernVM-FS repository. Paths are as in "/a/b", and the root is "".
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "cvmfs/database.h"
#include "format/entry.h"

namespace zenith::cvmfs {

struct CatalogRef {
  ObjectName GetObjectName() const { return {hash, "C"}; }

  ContentHash hash;
  uint64_t stored_size = 0;  // 0 if unknown.
};

// The object that holds `size` bytes at `offset` of a file.
struct FilePart {
  friend bool operator==(const FilePart&, const FilePart&) = default;

  ObjectName object;
  uint64_t offset = 0;
  uint64_t size = 0;
};

struct CatalogEntry {
  Entry entry;                  // Without content or children.
  std::vector<FilePart> parts;  // Of a file. They cover it, in order.
  uint32_t link_group = 0;      // Unless 0, equal for the hard links in one directory.
  bool has_other_attributes = false;
  const CatalogRef* nested_catalog = nullptr;  // Of a directory. Valid as long as its Catalog.
  std::string defect;  // Why it cannot be imported, such as "an external file", or empty.
};

// Returns null unless `children`, a result of ListDirectory, has `name` without a defect.
const CatalogEntry* FindChild(const std::vector<CatalogEntry>& children, const std::string& name);

// Not thread-safe.
class Catalog {
 public:
  static StatusOr<std::shared_ptr<const Catalog>> Open(ObjectCache& cache, const CatalogRef& ref);

  // Returns the entry of the catalog's own top directory.
  StatusOr<CatalogEntry> LoadTopEntry(const std::string& path) const;
  // Returns the children in the order of their names, without those that a client hides.
  StatusOr<std::vector<CatalogEntry>> ListDirectory(const std::string& path) const;
  // Counts what this catalog holds itself.
  StatusOr<SubtreeCounts> CountEntries() const;
  // The group whose members alone may use the repository, or "". Only a root catalog has one.
  StatusOr<std::string> LoadRequiredMembership() const { return LoadProperty("voms_authz"); }
  // By path.
  const std::map<std::string, CatalogRef>& nested_catalogs() const { return nested_catalogs_; }

 private:
  explicit Catalog(Database database) : database_(std::move(database)) {}

  // Returns "" for an absent one.
  StatusOr<std::string> LoadProperty(std::string_view key) const;
  Status LoadSchema();
  // `key_columns` is "md5path" or "parent".
  StatusOr<std::vector<CatalogEntry>> SelectEntries(std::string_view key_columns,
                                                    const std::string& path) const;
  Status LoadParts(const Row& row, CatalogEntry& file) const;

  const Database database_;
  std::string entry_columns_;
  std::map<std::string, CatalogRef> nested_catalogs_;
};

}  // namespace zenith::cvmfs
