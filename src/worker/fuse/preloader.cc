#include "worker/fuse/preloader.h"

#include <sys/prctl.h>
#include <sys/socket.h>

#include "base/poll_policy.h"
#include "base/process.h"
#include "worker/fuse/mount_point.h"
#include "worker/fuse/preload_process.h"
#include "worker/vfs/tree_view.h"

namespace zenith {
namespace {

constexpr int kSocketBufferBytes = kMiB;
constexpr uint64_t kMinLookupCount = 2;
// A listing of this many entries costs about as much as one lookup.
constexpr uint64_t kEntriesPerLookup = 32;
constexpr uint64_t kMaxListedEntries = 8192;
constexpr uint64_t kMinListingsOfTreeWalk = 16;
constexpr uint64_t kCreditPerListing = 4;
constexpr uint64_t kMaxListingCredit = 1024;

std::optional<uint64_t> GetPinnedNumber(const Node& node) {
  return node.is_live() ? std::nullopt : std::optional(node.revision.number);
}

// Adds the subdirectories in the cached shards of `listing`, one per unit of `credit`. They are in
// reverse order, so that the job and the process do not wait for the same request.
void AddSubdirectories(std::string_view path, const Listing& listing, const TreeReader& reader,
                       uint64_t& credit, PreloadList& list) {
  for (size_t index = listing.shards().size(); credit > 0 && index-- > 0;) {
    const Shard& shard = listing.shards()[index];
    if (!reader.IsCached(shard.catalog)) continue;
    const StatusOr<ListingPtr> child = reader.LoadShard(shard);
    if (child.ok()) AddSubdirectories(path, **child, reader, credit, list);
  }
  for (size_t index = listing.entries().size(); credit > 0 && index-- > 0;) {
    const Entry& entry = listing.entries()[index];
    if (!entry.is_directory() || entry.listing->name_count() > kMaxListedEntries) continue;
    --credit;
    // The kernel caches a listing only once a reader has reached its end.
    list.AddListing(JoinPath(path, entry.name), entry.listing->name_count() + 1);
  }
}

}  // namespace

Preloader::~Preloader() {
  if (process_id_ == 0) return;
  kill(process_id_, SIGKILL);
  WaitForProcess(process_id_).IgnoreError();
}

Status Preloader::Start(std::string mount_point, dev_t device_number,
                        std::function<void()> on_send) {
  mount_point_ = std::move(mount_point);
  device_number_ = device_number;
  on_send_ = std::move(on_send);
  // The first clone is made later: an automounter blocks `mount_point` until the mount is usable.
  if (!CanCloneMounts()) return PermissionDeniedError("cloning the mount needs CAP_SYS_ADMIN");
  std::array<int, 2> sockets{};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, sockets.data()) != 0) {
    return ErrnoError(errno, "create a socket pair");
  }
  socket_.Reset(sockets[0]);
  const FileDescriptor receiver(sockets[1]);
  setsockopt(socket_.get(), SOL_SOCKET, SO_SNDBUFFORCE, &kSocketBufferBytes, sizeof(int));
  const auto run = [&] {
    prctl(PR_SET_NAME, "zenith-preload");
    RunPreloadProcess(receiver.get());
    return 0;
  };
  ZENITH_ASSIGN_OR_RETURN(process_id_, StartChildProcess(receiver.get(), run));
  return OkStatus();
}

void Preloader::ObserveRead(const Node& file) {
  if (process_id_ == 0) return;
  const std::lock_guard lock(mutex_);
  listings_since_read_ = 0;
  pinned_numbers_by_root_.InsertOrAssign(file.revision.root.hash, GetPinnedNumber(file));
}

void Preloader::ObserveLookup(const Node& directory, const Listing& listing,
                              const TreeReader& reader) {
  const uint64_t min_lookup_count = kMinLookupCount + listing.name_count() / kEntriesPerLookup;
  if (process_id_ == 0 || listing.name_count() <= 2 * min_lookup_count ||
      listing.name_count() > kMaxListedEntries) {
    return;
  }
  const std::lock_guard lock(mutex_);
  lookup_counts_by_inode_.Insert(directory.key[0]);
  uint64_t& lookup_count = *lookup_counts_by_inode_.Find(directory.key[0]);
  const auto is_cached = [&](const Shard& shard) {
    return shard.level == 0 && reader.IsCached(shard.catalog);
  };
  if (++lookup_count != min_lookup_count || !std::ranges::all_of(listing.shards(), is_cached))
    return;
  PreloadList list;
  list.AddListing(directory.path, listing.name_count());
  if (!IsMachineFull()) SendList(GetPinnedNumber(directory), list);
}

void Preloader::ObserveListing(const Request& request, const Node& directory,
                               const Listing& listing, const TreeReader& reader) {
  if (process_id_ == 0) return;
  const std::lock_guard lock(mutex_);
  if (!IsOwnRequest(request)) {
    ++listings_since_read_;
    listing_credit_ = std::min(listing_credit_ + kCreditPerListing, kMaxListingCredit);
  }
  if (listings_since_read_ < kMinListingsOfTreeWalk) listing_credit_ = 0;
  PreloadList list;
  AddSubdirectories(directory.path, listing, reader, listing_credit_, list);
  if (!list.bytes().empty() && !IsMachineFull()) SendList(GetPinnedNumber(directory), list);
}

void Preloader::PreloadRanges(const ObjectRef& root, const PreloadList& list) {
  const std::lock_guard lock(mutex_);
  if (const auto* pinned_number = pinned_numbers_by_root_.Find(root.hash)) {
    SendList(*pinned_number, list);
  }
}

void Preloader::SendList(std::optional<uint64_t> pinned_number, const PreloadList& list) {
  PreloadHeader header{.send_time = GetMonotonicTime()};
  const std::string tree_path =
      pinned_number ? fmt::format("{}/{}", kRevisionsDirectoryPath, *pinned_number) : ".";
  tree_path.copy(header.tree_path.data(), header.tree_path.size() - 1);
  StatusOr<FileDescriptor> mount = FileDescriptor();
  if (header.send_time - last_send_time_ > kPreloadIdleTimeout / 2) {
    mount = CloneMount(mount_point_, device_number_);
  }
  if (!mount.ok() || !SendPreloadMessage(socket_.get(), header, list.bytes(), *mount)) return;
  last_send_time_ = header.send_time;
  on_send_();
}

}  // namespace zenith
