#include "worker/vfs/directory_lister.h"

#include <sys/stat.h>
#include <unistd.h>

#include "worker/content/memory_budget.h"
#include "worker/vfs/tuning.h"

namespace zenith {
namespace {

constexpr uint64_t kDotEntryCount = 2;
constexpr int kMaxNonceAttemptCount = 8;

size_t GetDirentSize(std::string_view name) {
  return FUSE_DIRENT_ALIGN(FUSE_NAME_OFFSET + name.size());
}

// Returns ListingCookie::page_word_count after the kernel has appended `name` to its cache.
uint32_t AppendToCachePage(uint32_t page_word_count, std::string_view name) {
  static const size_t kPageBytes = sysconf(_SC_PAGESIZE);
  const size_t size = GetDirentSize(name);
  const size_t page_size_used = page_word_count * size_t{8} + size;
  return (page_size_used > kPageBytes ? size : page_size_used % kPageBytes) / 8;
}

bool IsHidden(const Node& directory, const Entry& entry) {
  return directory.path.empty() && entry.name == kReservedDirectoryPath;
}

class ListingReply {
 public:
  ListingReply(size_t max_size, bool has_attributes, ListingCookie cookie)
      : max_size_(max_size),
        prefix_size_(has_attributes ? sizeof(fuse_entry_out) : 0),
        cookie_(cookie) {}

  bool HasCapacity(std::string_view name) const {
    return bytes_.size() + prefix_size_ + GetDirentSize(name) <= max_size_;
  }
  void SkipEntry() { ++cookie_.index; }

  void AddEntry(std::string_view name, uint64_t inode_number, uint32_t file_type,
                const fuse_entry_out& lookup = {}) {
    const size_t size = GetDirentSize(name);
    cookie_.page_word_count = AppendToCachePage(cookie_.page_word_count, name);
    ++cookie_.index;
    const fuse_dirent dirent = {.ino = inode_number,
                                .off = cookie_.Encode(),
                                .namelen = static_cast<uint32_t>(name.size()),
                                .type = file_type >> 12};
    const size_t end = bytes_.size() + prefix_size_ + size;
    bytes_.append(GetStructureBytes(lookup).substr(0, prefix_size_))
        .append(GetStructureBytes(dirent))
        .append(name);
    bytes_.resize(end);
  }

  const ListingCookie& cookie() const { return cookie_; }
  const std::string& bytes() const { return bytes_; }

 private:
  size_t max_size_;
  size_t prefix_size_;
  ListingCookie cookie_;
  std::string bytes_;
};

// Returns null if `revision` is nullopt, or lacks the directory.
StatusOr<EntryPtr> FindListedDirectory(const Node& node, const std::optional<Revision>& revision,
                                       RequestContext& call) {
  if (!revision) return nullptr;
  ZENITH_ASSIGN_OR_RETURN(EntryPtr entry,
                          TreeView(call.reader(), *revision, node.is_live()).FindEntry(node.path));
  return entry != nullptr && entry->is_directory() ? std::move(entry) : nullptr;
}

// Counts a lookup of each entry in `walks`, unless that is null.
Status AddEntries(MountContext& context, const Node& node, const Entry& directory, WalkGuard* walks,
                  RequestContext& call, ListingReply& reply) {
  if (directory.listing->name_count() > ListingCookie::kMaxIndex - kDotEntryCount) {
    return ResourceExhaustedError("the directory has more than {} entries",
                                  ListingCookie::kMaxIndex - kDotEntryCount);
  }
  if (reply.cookie().index == 0) reply.AddEntry(".", node.inode_number, S_IFDIR);
  if (reply.cookie().index == 1) reply.AddEntry("..", node.parent_inode_number, S_IFDIR);
  const uint64_t first_index = reply.cookie().index - kDotEntryCount;
  return call.reader().ListDirectory(directory, first_index, [&](const Entry& published) {
    const EntryPtr expanded = context.variants().ExpandEntry(published);
    const Entry& entry = expanded != nullptr ? *expanded : published;
    if (!reply.HasCapacity(entry.name)) return false;
    if (IsHidden(node, entry)) {
      reply.SkipEntry();
      return true;
    }
    const NodeKey key = ComputeChildKey(node, entry);
    const fuse_entry_out lookup =
        walks != nullptr ? walks->AddEntryLookup(node, entry, key) : fuse_entry_out{};
    const uint64_t inode_number =
        lookup.nodeid != 0 ? lookup.attr.ino
                           : context.table().AssignInodeNumber(key, entry.is_hard_link());
    reply.AddEntry(entry.name, inode_number, GetFileType(entry), lookup);
    return true;
  });
}

// A program nearly always lists a directory to its end, so a miss loads the next shards too.
void RequestFollowingShards(const Entry& directory, ListingCookie cookie,
                            const TreeReader& reader) {
  const uint64_t index = cookie.index - kDotEntryCount;
  const uint64_t name_count =
      GetShareBytes(kCatalogMemory) / vfs_tuning::kCatalogBytesPerRequestedName;
  reader.RequestShards(*directory.listing, index, index + name_count);
}

// The kernel marks its cache of a listing complete at the end of that listing, and discards a
// complete cache whose pages are missing. Besides listings with a nonce, it must not keep one that
// ends exactly at a page boundary: a reader of an older listing that searches such a cache for its
// cookie takes the end of the search for the end of the directory.
bool MustDiscardListing(const Node& node, const Entry& directory, ListingCookie end_cookie,
                        const TreeReader& local_reader) {
  if (!node.is_live()) return false;
  if (end_cookie.nonce != 0) return true;
  if (node.listing_version == 0) return false;
  if (end_cookie.format == ListingCookie::Format::kWide) return end_cookie.page_word_count == 0;
  uint32_t page_word_count = AppendToCachePage(AppendToCachePage(0, "."), "..");
  const Status status = local_reader.ListDirectory(directory, 0, [&](const Entry& entry) {
    if (!IsHidden(node, entry)) page_word_count = AppendToCachePage(page_word_count, entry.name);
    return true;
  });
  return !status.ok() || page_word_count == 0;
}

// A replay needs the inodes in any case, and would otherwise send a LOOKUP for each.
bool MayCreateInodes(MountContext& context, const Request& request) {
  if (context.table().IsGrowthSuspended()) return false;
  return context.table().GetNodeCount() < vfs_tuning::kMaxNodeCountForListings ||
         (context.preloader().IsOwnRequest(request) && !context.listing_preloader().IsTreeWalk());
}

ListingCookie::Format ChooseCookieFormat(const Node& node, const Entry& directory) {
  if (!node.is_live()) return ListingCookie::Format::kPinned;
  const bool is_small =
      directory.listing->name_count() <= ListingCookie::kMaxCompactIndex - kDotEntryCount;
  return is_small ? ListingCookie::Format::kCompact : ListingCookie::Format::kWide;
}

uint64_t EncodeFirstOffset(ListingCookie cookie) {
  cookie.index = 0;
  return cookie.Encode();
}

}  // namespace

std::optional<Revision> DirectoryLister::FindListedRevision(const Node& node,
                                                            const ListingCookie& cookie) const {
  if (!node.is_live() || cookie.HasVersion(node.listing_version)) return node.revision;
  if (cookie.nonce == 0) return context_.table().FindListingRevision(node.id, cookie.version);
  const uint32_t sequence =
      node.sequence - ((node.sequence - cookie.version) & cookie.version_mask);
  // Once the bits of a compact offset have wrapped, it may belong to an older listing.
  if (cookie.format == ListingCookie::Format::kCompact && sequence > cookie.version_mask &&
      nonce_sequences_.Find({node.id, EncodeFirstOffset(cookie)}) != sequence)
    return std::nullopt;
  return context_.table().FindLiveRevision(sequence);
}

void DirectoryLister::AssignNonce(const Node& node, uint32_t sequence, ListingCookie& cookie) {
  cookie.version = sequence & ListingCookie::kFullVersionMask;
  for (int attempt = 0; attempt < kMaxNonceAttemptCount; ++attempt) {
    cookie.nonce = 1 + next_nonce_++ % ListingCookie::kMaxNonce;
    if (cookie.format != ListingCookie::Format::kCompact) return;
    const std::pair key(node.id, EncodeFirstOffset(cookie));
    if (nonce_sequences_.Find(key).value_or(sequence) == sequence)
      return nonce_sequences_.Insert(key, sequence, /*cost=*/1);
  }
  cookie.format = ListingCookie::Format::kWide;  // Older listings may still use those offsets.
}

Status DirectoryLister::ListDirectory(const Request& request, const Node& node,
                                      RequestContext& call) {
  const auto argument = request.GetArgument<fuse_read_in>();
  auto cookie = ListingCookie::Decode(argument.offset, node.is_live());
  const bool is_start = cookie.index == 0;
  if (is_start) cookie = {.version = node.listing_version & ListingCookie::kFullVersionMask};
  ZENITH_ASSIGN_OR_RETURN(EntryPtr directory,
                          FindListedDirectory(node, FindListedRevision(node, cookie), call));
  uint32_t sequence = node.sequence;
  if (is_start && directory == nullptr && node.is_live()) {
    // The directory was opened before a switch removed it.
    sequence = node.listing_version - 1;
    ZENITH_ASSIGN_OR_RETURN(
        directory, FindListedDirectory(node, context_.table().FindLiveRevision(sequence), call));
  }
  if (directory == nullptr) {
    context_.channel().SendError(request, ESTALE);
    return OkStatus();
  }
  if (is_start) {
    context_.ObserveAccess(request, call,
                           MakeAccess(Access::Kind::kListing, request, node, directory));
  }
  const bool is_current = !node.is_live() || (!node.is_switching && sequence == node.sequence &&
                                              cookie.HasVersion(node.listing_version));
  if (is_start) cookie.format = ChooseCookieFormat(node, *directory);
  if (is_start && !is_current) AssignNonce(node, sequence, cookie);

  const bool has_attributes = request.header().opcode == FUSE_READDIRPLUS;
  const bool adds_lookups = has_attributes && is_current && MayCreateInodes(context_, request);
  ListingReply reply(argument.size, has_attributes, cookie);
  const Status status =
      AddEntries(context_, node, *directory, adds_lookups ? &walks_ : nullptr, call, reply);
  // Entries whose lookups are counted must reach the kernel, which then asks for the rest.
  if (!status.ok() && (reply.bytes().empty() ||
                       reply.cookie().index <= std::max<uint64_t>(cookie.index, kDotEntryCount))) {
    if (IsPending(status)) RequestFollowingShards(*directory, reply.cookie(), call.reader());
    return status;
  }
  if (is_start) name_filters_.AddDirectory(node, *directory, context_.client().GetMemoryReader());
  if (reply.bytes().empty() &&
      MustDiscardListing(node, *directory, cookie, context_.client().GetLocalReader())) {
    const auto invalidate = [this, id = node.id] { context_.channel().InvalidateInode(id); };
    ZENITH_RETURN_IF_ERROR(
        call.AwaitAction("an invalidation", TaskKind::kInvalidation, invalidate));
  }
  if (reply.bytes().empty()) {
    context_.listing_preloader().ObserveListing(request, node, *directory->listing, call.reader());
  }
  if (adds_lookups) {
    context_.preloader().ObserveListedInodes(
        request, reply.cookie().index - std::max<uint64_t>(cookie.index, kDotEntryCount));
  }
  context_.channel().SendReply(request, reply.bytes());
  return OkStatus();
}

}  // namespace zenith
