#include "fetch/peer_server.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "base/metrics.h"
#include "fetch/tuning.h"

namespace zenith {
namespace {

constexpr double kBurstSeconds = 0.25;
constexpr std::chrono::milliseconds kMinIdleTime{500};
// Further long polls are answered at once.
constexpr size_t kMaxInventoryWaiters = 256;

HttpResponse MakeLimitResponse() {
  return MakeTextResponse(kUploadLimitStatus, "the upload limit is reached");
}

}  // namespace

StatusOr<std::unique_ptr<PeerServer>> PeerServer::Start(const PeerOptions& options,
                                                        DiskCache* cache,
                                                        PurgeRevisionGetter get_purge_revision,
                                                        PurgePredicate may_be_purged,
                                                        RootPredicate is_adopted_root) {
  auto server = std::make_unique<PeerServer>(options, cache, std::move(get_purge_revision),
                                             std::move(may_be_purged), std::move(is_adopted_root));
  ZENITH_ASSIGN_OR_RETURN(
      server->server_,
      HttpServer::Start({.listen_address = options.listen_address.value_or(HostPort()),
                         .thread_count = 1,
                         .max_connections = 1024,
                         .max_total_body_bytes = options.buffer_bytes / 4,
                         .idle_timeout = std::chrono::seconds(30),
                         .stall_timeout = std::chrono::seconds(5),
                         .stop_timeout = std::chrono::seconds(0),
                         .congestion_control = kLanCongestionControl,
                         .serves_metrics = false},
                        std::bind_front(&PeerServer::HandleRequest, server.get())));
  return server;
}

PeerServer::PeerServer(const PeerOptions& options, DiskCache* cache,
                       PurgeRevisionGetter get_purge_revision, PurgePredicate may_be_purged,
                       RootPredicate is_adopted_root)
    : cache_(*cache),
      get_purge_revision_(std::move(get_purge_revision)),
      may_be_purged_(std::move(may_be_purged)),
      is_adopted_root_(std::move(is_adopted_root)),
      max_buffered_bytes_(options.buffer_bytes),
      upload_bytes_per_second_(static_cast<double>(options.upload_bytes_per_second)),
      recent_blocks_(options.buffer_bytes * 3 / 4) {}

PeerServer::~PeerServer() { Stop(); }

void PeerServer::Stop() {
  if (server_ != nullptr) server_->Stop();
  reader_.WaitUntilIdle();
}

void PeerServer::RecordDownload(const Hash& object, std::span<const BlockRange> blocks,
                                const SharedBytes& bytes, uint64_t purge_revision) {
  MutexLock lock(mutex_);
  download_time_ = GetMonotonicTime();
  inventory_.RecordDownload(object.GetPrefix(), blocks, download_time_);
  recent_blocks_.AddBlocks(blocks, bytes);
  for (const BlockRange& block : blocks)
    offers_.InsertOrAssign(block.hash.GetPrefix(), {object, purge_revision, download_time_});
  const std::vector<InventoryWaiter> waiters = std::exchange(inventory_waiters_, {});
  lock.unlock();
  for (const auto& [id, from_index, responder] : waiters)
    responder.Send(ServeInventory(from_index));
}

bool PeerServer::TakeUpload(const Hash& block, bool is_required) {
  const uint64_t purge_revision = GetPurgeRevision();
  MutexLock lock(mutex_);
  Offer* found = offers_.Find(block.GetPrefix());
  if (found == nullptr) return false;
  if (found->upload_count < fetch_tuning::kMaxUploadsPerBlock) {
    ++found->upload_count;
  } else if (!is_required) {
    return false;
  }
  const Offer offer = *found;
  lock.unlock();
  if (is_adopted_root_ && is_adopted_root_(block)) return true;
  return offer.purge_revision == purge_revision &&
         GetMonotonicTime() - offer.download_time <= InventoryLog::kEntryLifetime &&
         !(may_be_purged_ && may_be_purged_(offer.object));
}

void PeerServer::HandleRequest(const HttpRequest& request, const HttpResponder& responder) {
  if (request.method == "GET" && request.path == kInventoryUrlPath)
    return HandleInventoryRequest(request, responder);
  if (request.method == "POST" && request.path == kPeerBlocksUrlPath)
    return HandleBlocksRequest(request, responder);
  responder.Send(MakeTextResponse(404, "a worker serves only GET /inventory and POST /blocks"));
}

void PeerServer::HandleInventoryRequest(const HttpRequest& request,
                                        const HttpResponder& responder) {
  uint64_t from_index = 0;
  if (!absl::SimpleAtoi(std::string(request.GetQueryParameter("from").value_or("0")),
                        &from_index)) {
    return responder.Send(MakeTextResponse(400, "the parameter \"from\" must be a number"));
  }
  if (!ReserveUpload(0)) return responder.Send(MakeLimitResponse());
  MutexLock lock(mutex_);
  const bool should_wait = request.GetQueryParameter("wait") == "1" &&
                           from_index == inventory_.end_index() &&
                           inventory_waiters_.size() < kMaxInventoryWaiters;
  const uint64_t id = ++last_waiter_id_;
  if (should_wait) inventory_waiters_.push_back({id, from_index, responder});
  lock.unlock();
  if (!should_wait) return responder.Send(ServeInventory(from_index));
  responder.CallAfter(kMaxInventoryWaitTime, [this, id, from_index, responder] {
    MutexLock waiter_lock(mutex_);
    std::erase_if(inventory_waiters_, [&](const InventoryWaiter& other) { return other.id == id; });
    waiter_lock.unlock();
    responder.Send(ServeInventory(from_index));
  });
}

HttpResponse PeerServer::ServeInventory(uint64_t from_index) {
  MutexLock lock(mutex_);
  const InventoryUpdate update = inventory_.GetUpdate(from_index, GetMonotonicTime());
  lock.unlock();
  HttpResponse response = MakeResponse(HttpBody::FromString(EncodeInventoryUpdate(update)));
  response.headers.Add(kLongPollHeader, "1");
  return response;
}

bool PeerServer::ReserveUpload(uint64_t size) {
  const MutexLock lock(mutex_);
  const MonotonicTime now = GetMonotonicTime();
  const double elapsed_seconds = ToSeconds(now - std::exchange(allowance_time_, now));
  allowance_bytes_ = std::min(allowance_bytes_ + elapsed_seconds * upload_bytes_per_second_,
                              kBurstSeconds * upload_bytes_per_second_);
  if (allowance_bytes_ <= 0) return false;
  allowance_bytes_ -= static_cast<double>(size);
  return true;
}

void PeerServer::HandleBlocksRequest(const HttpRequest& request, const HttpResponder& responder) {
  static Counter& uploaded_bytes =
      GetCounter("zenith_peer_uploaded_bytes_total", "Bytes of blocks sent to other workers.");
  const StatusOr<std::vector<ObjectRef>> blocks = DecodePrefetchHints(request.body);
  if (!blocks.ok()) return responder.Send(MakeErrorResponse(blocks.status()));
  uint64_t total_size = 0;
  for (const ObjectRef& block : *blocks) total_size += std::min(block.size, kMaxObjectBytes + 1);
  if (total_size > kMaxObjectBytes) {
    return responder.Send(
        MakeTextResponse(413, fmt::format("the blocks exceed {} bytes", kMaxObjectBytes)));
  }
  if (buffered_bytes_ > max_buffered_bytes_ || !ReserveUpload(0))
    return responder.Send(MakeLimitResponse());
  const bool is_required = request.headers.Contains(kRequiredHeader);
  std::string included;
  std::vector<ObjectRef> offered_blocks;
  uint64_t offered_bytes = 0;
  for (const ObjectRef& block : *blocks) {
    included += TakeUpload(block.hash, is_required) ? '1' : '0';
    if (included.back() == '0') continue;
    offered_blocks.push_back(block);
    offered_bytes += block.size;
  }
  ReserveUpload(offered_bytes);
  const auto send = [this, responder](HttpBody body, const std::string& digits) {
    uploaded_bytes.Increment(static_cast<double>(body.size()));
    HttpResponse response = MakeResponse(std::move(body));
    response.headers.Add(kIncludedBlocksHeader, digits);
    responder.Send(std::move(response));
  };
  MutexLock lock(mutex_);
  const std::optional<SharedBytes> bytes = recent_blocks_.FindAdjacentBlocks(offered_blocks);
  lock.unlock();
  if (bytes) return send(MakeCountedBody(*bytes), included);
  if (!reader_.TrySubmit([this, offered_blocks, included, send, responder]() mutable {
        if (buffered_bytes_ > max_buffered_bytes_) return responder.Send(MakeLimitResponse());
        HttpBody body = ReadBlocks(offered_blocks, included);
        send(std::move(body), included);
      })) {
    responder.Send(MakeLimitResponse());
  }
}

HttpBody PeerServer::ReadBlocks(std::span<const ObjectRef> blocks, std::string& included) {
  if (std::optional<HttpBody> body = FindContiguousBlocks(blocks)) return *std::move(body);
  std::string bytes;
  size_t index = 0;
  for (char& digit : included) {
    if (digit == '1' && !AppendBlock(blocks[index++], bytes)) digit = '0';
  }
  return MakeCountedBody(SharedBytes::FromString(std::move(bytes)));
}

HttpBody PeerServer::MakeCountedBody(const SharedBytes& bytes) {
  buffered_bytes_ += bytes.view.size();
  const auto release = [this, bytes](const void*) { buffered_bytes_ -= bytes.view.size(); };
  return HttpBody::FromMemory(bytes.view, std::shared_ptr<const void>(this, release));
}

// Blocks that were downloaded together are adjacent in a cache file, and are sent without a copy.
std::optional<HttpBody> PeerServer::FindContiguousBlocks(std::span<const ObjectRef> blocks) {
  std::optional<CacheExtent> run;
  for (const ObjectRef& block : blocks) {
    std::optional<CacheExtent> extent = cache_.FindVerified(block.hash);
    if (!extent || extent->size != block.size) return std::nullopt;
    if (!run) {
      run = std::move(extent);
    } else if (extent->descriptor == run->descriptor && extent->offset == run->offset + run->size) {
      run->size += extent->size;
    } else {
      return std::nullopt;
    }
  }
  if (!run) return std::nullopt;
  return HttpBody::FromDescriptor(run->descriptor, {run->offset, run->size}, run->owner);
}

bool PeerServer::AppendBlock(const ObjectRef& block, std::string& output) {
  MutexLock lock(mutex_);
  const std::optional<SharedBytes> recent = recent_blocks_.FindAdjacentBlocks({&block, 1});
  lock.unlock();
  if (recent) {
    output += recent->view;
    return true;
  }
  const std::optional<CacheExtent> extent = cache_.FindVerified(block.hash);
  const std::optional<std::string> bytes = extent && extent->size == block.size
                                               ? cache_.ReadRange(block.hash, 0, block.size)
                                               : cache_.Get(block.hash);
  if (!bytes || bytes->size() != block.size) return false;
  output += *bytes;
  return true;
}

HttpResponse PeerServer::MakeResponse(HttpBody body) {
  HttpResponse response{200, {}, std::move(body)};
  const MutexLock lock(mutex_);
  if (GetMonotonicTime() - download_time_ < kMinIdleTime) {
    response.headers.Add(kDownloadingHeader, "1");
  }
  return response;
}

}  // namespace zenith
