#include "cvmfs/catalog.h"

#include <sys/stat.h>

#include <algorithm>

#include "cvmfs/attribute_list.h"
#include "format/path.h"
#include "publish/access_acl.h"
#include "publish/source.h"

namespace zenith::cvmfs {
namespace {

constexpr std::string_view kSchema = "2.5";  // Unchanged since 2013. Its revisions add columns.

constexpr int64_t kNestedMountPointFlag = 2;
constexpr int64_t kChunkedFlag = 64;
constexpr int64_t kExternalFlag = 128;
constexpr int kAlgorithmShift = 8;
constexpr int kCompressionShift = 11;
constexpr int64_t kFieldMask = 7;
constexpr int64_t kBindMountPointFlag = 1 << 14;
constexpr int64_t kHiddenFlag = 1 << 15;
constexpr int64_t kNanosecondsPerSecond = 1'000'000'000;

// In the order of Catalog::entry_columns_.
enum Column {
  kName,
  kFlags,
  kMode,
  kUid,
  kGid,
  kMtime,
  kSize,
  kHash,
  kSymlink,
  kHardLinks,
  kKey1,
  kKey2,
  kNanoseconds,
  kAttributes
};

std::string DescribeDefect(const Row& row) {
  const int64_t flags = row.GetNumber(kFlags);
  const int64_t mode = row.GetNumber(kMode);
  if (!IsValidName(row.GetBytes(kName))) return "an entry with an invalid name";
  if (S_ISLNK(mode)) {
    const std::string_view target = row.GetBytes(kSymlink);
    const bool is_valid = !target.empty() && target.size() <= kMaxSymlinkTargetBytes &&
                          target.find('\0') == std::string_view::npos;
    return is_valid ? "" : "a symlink with an empty or invalid target";
  }
  if (S_ISDIR(mode)) return (flags & kBindMountPointFlag) != 0 ? "a bind mount point" : "";
  if (!S_ISREG(mode)) return "a device node, socket or FIFO";
  if ((flags & kExternalFlag) != 0) return "an external file";
  if ((flags >> kAlgorithmShift & kFieldMask) > static_cast<int>(HashAlgorithm::kShake128)) {
    return "a file with an unknown hash algorithm";
  }
  return (flags >> kCompressionShift & kFieldMask) > 1 ? "a file with an unknown compression" : "";
}

CatalogEntry ConvertRow(const Row& row) {
  CatalogEntry result{.defect = DescribeDefect(row)};
  Entry& entry = result.entry;
  const int64_t mode = row.GetNumber(kMode);
  if (S_ISDIR(mode)) entry = MakeDirectoryEntry("");
  if (S_ISLNK(mode)) entry = MakeSymlinkEntry("", std::string(row.GetBytes(kSymlink)));
  if (S_ISREG(mode)) entry.size = row.GetNumber(kSize);
  entry.name = row.GetBytes(kName);
  entry.mode = mode & ALLPERMS;
  entry.uid = row.GetNumber(kUid);
  entry.gid = row.GetNumber(kGid);
  entry.mtime = {row.GetNumber(kMtime),
                 static_cast<uint32_t>(std::clamp<int64_t>(row.GetNumber(kNanoseconds), 0,
                                                           kNanosecondsPerSecond - 1))};
  if (!entry.is_directory()) result.link_group = row.GetNumber(kHardLinks) >> 32;
  std::optional<ExtendedAttributes> attributes = ParseAttributeList(row.GetBytes(kAttributes));
  if (!attributes) {
    result.defect = "an entry with attributes in an unknown encoding";
    return result;
  }
  if (const auto acl = attributes->find(kAccessAclAttribute); acl != attributes->end())
    entry.mode = RestrictModeToAcl(mode, ParseAclAttribute(acl->second)) & ALLPERMS;
  std::erase_if(*attributes, [&](const auto& attribute) {
    const bool is_dropped = !IsUserAttribute(attribute.first) || entry.is_symlink();
    result.has_other_attributes |= is_dropped && IsSignificantAttribute(attribute.first);
    return is_dropped;
  });
  if (CountAttributeBytes(*attributes) > kMaxAttributeBytes)
    result.defect = "an entry with over 64 KiB of attributes";
  entry.SetAttributes(*std::move(attributes));
  return result;
}

}  // namespace

StatusOr<std::shared_ptr<const Catalog>> Catalog::Open(ObjectCache& cache, const CatalogRef& ref) {
  ZENITH_ASSIGN_OR_RETURN(Database database,
                          Database::Open(cache, ref.GetObjectName(), ref.stored_size));
  const std::shared_ptr<Catalog> catalog(new Catalog(std::move(database)));
  ZENITH_RETURN_IF_ERROR(catalog->LoadSchema());
  return catalog;
}

StatusOr<std::string> Catalog::LoadProperty(std::string_view key) const {
  std::string value;
  ZENITH_RETURN_IF_ERROR(database_.RunQuery(
      fmt::format("SELECT value FROM properties WHERE key = '{}'", key), {}, [&](const Row& row) {
        value = row.GetBytes(0);
        return OkStatus();
      }));
  return value;
}

Status Catalog::LoadSchema() {
  ZENITH_ASSIGN_OR_RETURN(const std::string schema, LoadProperty("schema"));
  if (!schema.starts_with(kSchema)) {
    return UnimplementedError(
        "a CernVM-FS catalog has schema {}, and only {} can be imported; run `cvmfs_server "
        "migrate`",
        Quote(schema), kSchema);
  }
  entry_columns_ = fmt::format(
      "name, flags, mode, uid, gid, mtime, size, hash, symlink, hardlinks, md5path_1, md5path_2, "
      "{}, {}",
      database_.SelectOptionalColumn("catalog", "mtimens"),
      database_.SelectOptionalColumn("catalog", "xattr"));
  return database_.RunQuery(fmt::format("SELECT path, sha1, {} FROM nested_catalogs",
                                        database_.SelectOptionalColumn("nested_catalogs", "size")),
                            {}, [&](const Row& row) -> Status {
                              CatalogRef& ref = nested_catalogs_[std::string(row.GetBytes(0))];
                              ZENITH_ASSIGN_OR_RETURN(ref.hash,
                                                      ContentHash::Parse(row.GetBytes(1)));
                              ref.stored_size = row.GetNumber(2);
                              return OkStatus();
                            });
}

const CatalogEntry* FindChild(const std::vector<CatalogEntry>& children, const std::string& name) {
  const auto found = std::ranges::lower_bound(
      children, name, {}, [](const CatalogEntry& child) -> auto& { return child.entry.name; });
  const bool is_found = found != children.end() && found->entry.name == name;
  return is_found && found->defect.empty() ? &*found : nullptr;
}

StatusOr<CatalogEntry> Catalog::LoadTopEntry(const std::string& path) const {
  ZENITH_ASSIGN_OR_RETURN(std::vector<CatalogEntry> entries, SelectEntries("md5path", path));
  if (entries.size() == 1 && entries.front().entry.is_directory()) return entries.front();
  return DataLossError("the CernVM-FS catalog of {} lacks that directory", Quote(path + '/'));
}

StatusOr<std::vector<CatalogEntry>> Catalog::ListDirectory(const std::string& path) const {
  ZENITH_ASSIGN_OR_RETURN(std::vector<CatalogEntry> entries, SelectEntries("parent", path));
  std::ranges::sort(
      entries, {}, [](const CatalogEntry& child) -> auto& { return child.entry.name; });
  return entries;
}

StatusOr<std::vector<CatalogEntry>> Catalog::SelectEntries(std::string_view key_columns,
                                                           const std::string& path) const {
  ZENITH_ASSIGN_OR_RETURN(const auto key, ComputePathKey(path));
  std::vector<CatalogEntry> entries;
  const auto add_entry = [&](const Row& row) -> Status {
    if ((row.GetNumber(kFlags) & kHiddenFlag) != 0) return OkStatus();
    CatalogEntry& added = entries.emplace_back(ConvertRow(row));
    if (!added.defect.empty()) return OkStatus();
    if (added.entry.is_file()) return LoadParts(row, added);
    if (!added.entry.is_directory() || (row.GetNumber(kFlags) & kNestedMountPointFlag) == 0) {
      return OkStatus();
    }
    const auto found = nested_catalogs_.find(path + '/' + added.entry.name);
    if (found == nested_catalogs_.end()) {
      added.defect = "a directory whose nested catalog is not listed";
    } else {
      added.nested_catalog = &found->second;
    }
    return OkStatus();
  };
  ZENITH_RETURN_IF_ERROR(
      database_.RunQuery(fmt::format("SELECT {0} FROM catalog WHERE {1}_1 = ? AND {1}_2 = ?",
                                     entry_columns_, key_columns),
                         key, add_entry));
  return entries;
}

Status Catalog::LoadParts(const Row& row, CatalogEntry& file) const {
  if (file.entry.size == 0) return OkStatus();
  const int64_t flags = row.GetNumber(kFlags);
  uint64_t covered_bytes = 0;
  bool is_valid = true;
  const auto add_part = [&](std::string_view hash, std::string_view suffix, uint64_t offset,
                            uint64_t size) {
    is_valid &= hash.size() == ContentHash::kSize && offset == covered_bytes &&
                size <= file.entry.size - covered_bytes;
    if (!is_valid || size == 0) return OkStatus();
    ObjectName object{{static_cast<HashAlgorithm>(flags >> kAlgorithmShift & kFieldMask)},
                      suffix,
                      (flags >> kCompressionShift & kFieldMask) == 0};
    std::ranges::copy(hash, object.hash.bytes.begin());
    file.parts.push_back({object, offset, size});
    covered_bytes += size;
    return OkStatus();
  };
  ZENITH_RETURN_IF_ERROR(
      (flags & kChunkedFlag) == 0
          ? add_part(row.GetBytes(kHash), "", 0, file.entry.size)
          : database_.RunQuery(
                "SELECT hash, offset, size FROM chunks WHERE md5path_1 = ? AND "
                "md5path_2 = ? ORDER BY offset",
                std::array{row.GetNumber(kKey1), row.GetNumber(kKey2)}, [&](const Row& chunk) {
                  return add_part(chunk.GetBytes(0), "P", chunk.GetNumber(1), chunk.GetNumber(2));
                }));
  if (!is_valid || covered_bytes != file.entry.size || covered_bytes > kMaxFileBytes) {
    file.defect = "a file whose objects do not cover its size";
  }
  return OkStatus();
}

StatusOr<SubtreeCounts> Catalog::CountEntries() const {
  SubtreeCounts counts;
  ZENITH_RETURN_IF_ERROR(
      database_.RunQuery("SELECT count(*), total(size) FROM catalog", {}, [&](const Row& row) {
        counts = {static_cast<uint64_t>(row.GetNumber(0)), static_cast<uint64_t>(row.GetNumber(1))};
        return OkStatus();
      }));
  return counts;
}

}  // namespace zenith::cvmfs
