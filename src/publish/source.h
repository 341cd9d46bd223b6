// What a publish reads from: a tree, whatever holds it.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/status.h"
#include "format/entry.h"

namespace zenith {

// The bytes of one regular file. Thread-safe, and valid as long as its Source.
class FileContent {
 public:
  virtual ~FileContent() = default;

  // Fills `buffer`, which must lie within the size that the entry states. Fails if the file is no
  // longer the one that the entry describes.
  virtual Status Read(uint64_t offset, std::span<char> buffer) const = 0;
  // Whether its file system shows that nothing was written from `offset` to its end.
  virtual bool HasUnwrittenEnd(uint64_t /*offset*/) const { return false; }
  // Names the file in messages.
  virtual std::string GetPath() const = 0;
};

struct SourceFile {
  std::shared_ptr<const FileContent> content;
  uint64_t size = 0;
};

// The file types that a repository cannot hold.
enum class SpecialKind : uint8_t {
  kNone,
  kWhiteout,  // The device node by which overlayfs marks a deletion.
  kOther,     // Any other device node, a socket or a FIFO.
};

// `mode` and `device_number` are st_mode and st_rdev.
SpecialKind GetSpecialKind(uint32_t mode, uint64_t device_number);

// Whether dropping the extended attribute `name` loses information. An SELinux label does not
// count, because the machine's policy gives one to every file.
bool IsSignificantAttribute(std::string_view name);

struct PreparedPiece;

// Equal for the names of one file of a source, and for no other file of it.
using FileIdentity = std::pair<uint64_t, uint64_t>;

struct SourceItem {
  // True if the entry's children follow, and then an item that ends it.
  bool OpensDirectory() const { return entry.is_directory() && !is_published; }

  // If set, the innermost open directory has no more children, and the other fields are unused.
  bool ends_directory = false;
  // A directory that an archive has no entry for, so its attributes are defaults.
  bool is_implied = false;
  SpecialKind special_kind = SpecialKind::kNone;  // Unless kNone, `entry` has only a name.
  bool has_dropped_attributes = false;            // An ACL, or attributes that `entry` cannot hold.
  bool has_unknown_acl = false;                   // See IsUnknownAclAttribute.
  std::optional<FileIdentity> identity;           // Set if the file may have several names.
  // The mode comes from the repository, and is therefore neither checked nor changed.
  bool has_published_mode = false;
  bool has_published_attributes = false;  // Likewise for its extended attributes.
  // `entry` is complete: it refers to content or children that the repository holds.
  bool is_published = false;
  bool is_excludable = true;                   // Whether --exclude applies to it.
  bool holds_moved_entries = false;            // Excluding it would remove published content.
  Status refusal;                              // The error of a publish that does not omit it.
  Entry entry;                                 // Without content hash, extents or children.
  std::shared_ptr<const FileContent> content;  // Regular files only.
  // Set if `content` was read and hashed already. `entry` then has its content hash.
  const std::vector<PreparedPiece>* prepared_pieces = nullptr;
};

// Yields one top-level entry and everything below it, depth-first, with the names of each directory
// ascending in byte order. Not thread-safe.
class Source {
 public:
  virtual ~Source() = default;

  // Returns nullopt after the last item.
  virtual StatusOr<std::optional<SourceItem>> ReadNextItem() = 0;
  // Omits the children and the end of the directory that the last item opened.
  virtual void SkipDirectory() = 0;
  // Like SkipDirectory, but returns a source of the omitted items, which another thread may read
  // once. Returns null, and omits nothing, if this kind of source cannot be split.
  virtual std::unique_ptr<Source> SplitDirectory() { return nullptr; }
  // Starts again at the first item.
  virtual void Rewind() = 0;
  // Whether this is the root filesystem of a container image.
  virtual bool IsImage() const { return false; }
  // Whether it is an image from whose configuration ImageOptions has omitted `name`.
  virtual bool HasOmittedSetting(const std::string& /*name*/) const { return false; }
  // Whether digests prove that no entry is missing, as they do for the layers of an image. Such a
  // source may remove entries although it comes from a pipe.
  virtual bool IsProvenComplete() const { return IsImage(); }
  // Fails if this is an incremental or unfinished archive that may lack files which the publish
  // would need.
  virtual Status CheckCompleteness(bool /*is_overlay*/) const { return OkStatus(); }
};

// Names of an image's variables, labels and commands.
struct SettingChoices {
  std::vector<std::string> kept_names;
  std::vector<std::string> omitted_names;
};

inline constexpr char kProvenancePath[] = ".singularity.d/registry-source";

struct ImageOptions {
  bool SelectsImage() const { return !name.empty() || !platform.empty(); }

  // These choose among the images of a source. An empty one matches any.
  std::string name;
  std::string platform;  // OS/ARCHITECTURE[/VARIANT].
  SettingChoices settings;
  std::string provenance;  // If not empty, the content of the image's kProvenancePath.
};

// Opens a directory, a tar archive, a single file, or for "-" the tar archive on standard input.
// A regular file is an archive if its name or its first header says so. A directory or archive that
// holds a container image yields the image's root filesystem.
StatusOr<std::unique_ptr<Source>> OpenSource(const std::string& path,
                                             const ImageOptions& options = {});

// True for an attribute with an ACL in a vendor's format, which the publisher cannot evaluate.
bool IsUnknownAclAttribute(std::string_view name);

}  // namespace zenith
