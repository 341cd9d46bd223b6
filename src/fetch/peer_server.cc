#include "fetch/peer_server.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "base/metrics.h"

namespace zenith {
namespace {

constexpr double kBurstSeconds = 0.25;
constexpr std::chrono::milliseconds kMinIdleTime{500};

HttpResponse MakeLimitResponse() {
  return MakeTextResponse(kUploadLimitStatus, "the upload limit is reached");
}

}  // namespace

StatusOr<std::unique_ptr<PeerServer>> PeerServer::Start(const PeerOptions& options,
                                                        DiskCache* cache,
                                                        PurgeRevisionGetter get_purge_revision,
                                                        PurgePredicate may_be_purged) {
  auto server = std::make_unique<PeerServer>(options, cache, std::move(get_purge_revision),
                                             std::move(may_be_purged));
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
                       PurgeRevisionGetter get_purge_revision, PurgePredicate may_be_purged)
    : cache_(*cache),
      get_purge_revision_(std::move(get_purge_revision)),
      may_be_purged_(std::move(may_be_purged)),
      max_buffered_bytes_(options.buffer_bytes),
      upload_bytes_per_second_(static_cast<double>(options.upload_bytes_per_second)) {}

PeerServer::~PeerServer() { Stop(); }

void PeerServer::Stop() {
  if (server_ != nullptr) server_->Stop();
  reader_.WaitUntilIdle();
}

void PeerServer::RecordDownload(const Hash& object, std::span<const BlockRange> blocks,
                                uint64_t purge_revision) {
  inventory_.RecordDownload(object, blocks);
  const MutexLock lock(mutex_);
  budget_bytes_ += kMaxUploadRatio * GetCoveredRange(blocks).size;
  is_budget_exhausted_ = false;
  download_time_ = GetMonotonicTime();
  for (const BlockRange& block : blocks)
    offers_.InsertOrAssign(block.hash.GetPrefix(), {object, purge_revision, download_time_});
}

bool PeerServer::IsOffered(const Hash& block) {
  const uint64_t purge_revision = GetPurgeRevision();
  MutexLock lock(mutex_);
  const Offer* found = offers_.Find(block.GetPrefix());
  if (found == nullptr) return false;
  const Offer offer = *found;
  lock.unlock();
  return offer.purge_revision == purge_revision &&
         GetMonotonicTime() - offer.download_time <= InventoryLog::kEntryLifetime &&
         !(may_be_purged_ && may_be_purged_(offer.object));
}

void PeerServer::HandleRequest(const HttpRequest& request, const HttpResponder& responder) {
  if (request.method == "GET" && request.path == kInventoryUrlPath) {
    return responder.Send(ServeInventory(request));
  }
  if (request.method != "POST" || request.path != kPeerBlocksUrlPath) {
    return responder.Send(
        MakeTextResponse(404, "a worker serves only GET /inventory and POST /blocks"));
  }
  StatusOr<std::vector<ObjectRef>> blocks = DecodePrefetchHints(request.body);
  if (!blocks.ok()) return responder.Send(MakeErrorResponse(blocks.status()));
  uint64_t total_size = 0;
  for (const ObjectRef& block : *blocks) total_size += std::min(block.size, kMaxObjectBytes + 1);
  if (total_size > kMaxObjectBytes) {
    return responder.Send(
        MakeTextResponse(413, fmt::format("the blocks exceed {} bytes", kMaxObjectBytes)));
  }
  if (!reader_.TrySubmit([this, blocks = *std::move(blocks), total_size, responder] {
        responder.Send(ServeBlocks(blocks, total_size));
      })) {
    responder.Send(MakeLimitResponse());
  }
}

HttpResponse PeerServer::ServeInventory(const HttpRequest& request) {
  uint64_t from_index = 0;
  if (!absl::SimpleAtoi(std::string(request.GetQueryParameter("from").value_or("0")),
                        &from_index)) {
    return MakeTextResponse(400, "the parameter \"from\" must be a number");
  }
  if (!ReserveUpload(0)) return MakeLimitResponse();
  return MakeResponse(
      HttpBody::FromString(EncodeInventoryUpdate(inventory_.GetUpdate(from_index))));
}

bool PeerServer::ReserveUpload(uint64_t size) {
  const MutexLock lock(mutex_);
  const MonotonicTime now = GetMonotonicTime();
  const double elapsed_seconds = ToSeconds(now - std::exchange(allowance_time_, now));
  allowance_bytes_ = std::min(allowance_bytes_ + elapsed_seconds * upload_bytes_per_second_,
                              kBurstSeconds * upload_bytes_per_second_);
  if (size > 0) is_budget_exhausted_ = size > budget_bytes_;
  if (allowance_bytes_ <= 0 || is_budget_exhausted_) return false;
  allowance_bytes_ -= static_cast<double>(size);
  budget_bytes_ -= size;
  return true;
}

HttpResponse PeerServer::ServeBlocks(std::span<const ObjectRef> blocks, uint64_t total_size) {
  static Counter& uploaded_bytes =
      GetCounter("zenith_peer_uploaded_bytes_total", "Bytes of blocks sent to other workers.");
  if (buffered_bytes_ > max_buffered_bytes_ || !ReserveUpload(total_size))
    return MakeLimitResponse();
  std::string included(blocks.size(), '1');
  std::optional<HttpBody> body = FindContiguousBlocks(blocks);
  if (!body) {
    buffered_bytes_ += total_size;
    const std::shared_ptr<std::string> bytes(new std::string,
                                             [this, total_size](std::string* buffer) {
                                               buffered_bytes_ -= total_size;
                                               delete buffer;
                                             });
    bytes->reserve(total_size);
    for (size_t index = 0; index < blocks.size(); ++index) {
      if (!AppendBlock(blocks[index], *bytes)) included[index] = '0';
    }
    body = HttpBody::FromSharedString(bytes);
    const MutexLock lock(mutex_);
    budget_bytes_ += total_size - body->size();
  }
  uploaded_bytes.Increment(static_cast<double>(body->size()));
  HttpResponse response = MakeResponse(*std::move(body));
  response.headers.Add(kIncludedBlocksHeader, included);
  return response;
}

// Blocks that were downloaded together are adjacent in a cache file, and are sent without a copy.
std::optional<HttpBody> PeerServer::FindContiguousBlocks(std::span<const ObjectRef> blocks) {
  std::optional<CacheExtent> run;
  for (const ObjectRef& block : blocks) {
    if (!IsOffered(block.hash)) return std::nullopt;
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
  if (!IsOffered(block.hash)) return false;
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
