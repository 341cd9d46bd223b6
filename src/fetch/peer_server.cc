#include "fetch/peer_server.h"

#include <algorithm>

#include "base/metrics.h"
#include "http/peer_protocol.h"

namespace zenith {
namespace {

constexpr uint64_t kMaxBufferedBytes = 32 * kMiB;
constexpr double kBurstSeconds = 0.25;
constexpr size_t kMaxWaitersPerDownload = 256;

HttpResponse MakeBusyResponse() { return MakeTextResponse(503, "the upload limit is reached"); }

}  // namespace

struct PeerServer::Upload {
  std::vector<ObjectRef> blocks;
  uint64_t total_size = 0;
  uint64_t sequence_number = 0;
  HttpResponder responder;
  std::atomic<bool> is_expired{false};
};

struct PeerServer::Download {
  std::vector<BlockRange> blocks;
  uint64_t sequence_number = 0;  // Until it is known, every upload waits.
  std::vector<std::shared_ptr<Upload>> waiters;
};

StatusOr<std::unique_ptr<PeerServer>> PeerServer::Start(const PeerOptions& options,
                                                        DiskCache* cache) {
  auto server = std::make_unique<PeerServer>(options, cache);
  ZENITH_ASSIGN_OR_RETURN(
      server->server_,
      HttpServer::Start({.listen_address = options.listen_address.value(),
                         .thread_count = 1,
                         .max_connections = 1024,
                         .max_total_body_bytes = 8 * kMiB,
                         .idle_timeout = std::chrono::seconds(20),
                         .stall_timeout = std::chrono::seconds(3),
                         .stop_timeout = std::chrono::milliseconds(0),
                         .congestion_control = kLanCongestionControl},
                        std::bind_front(&PeerServer::HandleRequest, server.get())));
  return server;
}

PeerServer::PeerServer(const PeerOptions& options, DiskCache* cache)
    : cache_(*cache),
      upload_bytes_per_second_(static_cast<double>(options.upload_bytes_per_second)) {}

PeerServer::~PeerServer() = default;

void PeerServer::Stop() {
  server_->Stop();
  std::unique_lock lock(mutex_);
  is_stopped_ = true;
  lock.unlock();
  reader_.WaitUntilIdle();
}

std::shared_ptr<PeerServer::Download> PeerServer::BeginDownload(
    const std::vector<BlockRange>& blocks) {
  auto download = std::make_shared<Download>(Download{blocks});
  const std::lock_guard lock(mutex_);
  for (const BlockRange& block : blocks) downloads_.try_emplace(block.hash, download);
  return download;
}

void PeerServer::SetSequenceNumber(Download& download, uint64_t sequence_number) {
  const std::lock_guard lock(mutex_);
  download.sequence_number = sequence_number;
  ResumeUploads(download);
}

void PeerServer::FinishDownload(Download& download, const StatusOr<FetchedBytes>& result) {
  if (result.ok()) {
    const HttpBody body = HttpBody::FromSharedString(result->bytes);
    // The blocks share `body`, so each is charged for the bytes around it too.
    const uint64_t cost = body.size() / download.blocks.size() + 256;
    for (const BlockRange& block : download.blocks) {
      recent_blocks_.Insert(block.hash, body.Slice({block.offset - result->offset, block.size}),
                            cost);
    }
  }
  const std::lock_guard lock(mutex_);
  for (const BlockRange& block : download.blocks) {
    const auto found = downloads_.find(block.hash);
    if (found != downloads_.end() && found->second.get() == &download) downloads_.erase(found);
  }
  ResumeUploads(download);
}

void PeerServer::HandleRequest(const HttpRequest& request, const HttpResponder& responder) {
  if (request.method != "POST" || request.path != kPeerBlocksUrlPath) {
    return responder.Send(MakeTextResponse(404, "a worker serves only POST /blocks"));
  }
  StatusOr<std::vector<ObjectRef>> blocks = DecodePrefetchHints(request.body);
  if (!blocks.ok()) return responder.Send(MakeErrorResponse(blocks.status()));
  uint64_t total_size = 0;
  for (const ObjectRef& block : *blocks) total_size += std::min(block.size, kMaxObjectBytes + 1);
  if (total_size > kMaxObjectBytes) {
    return responder.Send(
        MakeTextResponse(413, fmt::format("the blocks exceed {} bytes", kMaxObjectBytes)));
  }
  const std::shared_ptr<Upload> upload(
      new Upload{*std::move(blocks), total_size,
                 request.headers.GetNumber(kSequenceHeader).value_or(0), responder});
  responder.CallAfter(kMaxPeerHoldTime, [upload] {
    upload->is_expired = true;
    upload->responder.Send(MakeTextResponse(kStillWaitingStatus, "still downloading"));
  });
  const std::lock_guard lock(mutex_);
  ServeOrWait(upload);
}

void PeerServer::ServeOrWait(const std::shared_ptr<Upload>& upload) {
  if (upload->is_expired || is_stopped_) return;
  for (const ObjectRef& block : upload->blocks) {
    const auto found = downloads_.find(block.hash);
    if (found == downloads_.end() || found->second->sequence_number >= upload->sequence_number)
      continue;
    std::vector<std::shared_ptr<Upload>>& waiters = found->second->waiters;
    std::erase_if(waiters, [](const auto& waiter) { return waiter->is_expired.load(); });
    if (waiters.size() < kMaxWaitersPerDownload) return waiters.push_back(upload);
  }
  if (!HasUploadAllowance() || !reader_.TrySubmit([this, upload] { SendBlocks(*upload); })) {
    return upload->responder.Send(MakeBusyResponse());
  }
  allowance_bytes_ -= static_cast<double>(upload->total_size);
}

void PeerServer::ResumeUploads(Download& download) {
  for (const auto& upload : std::exchange(download.waiters, {})) ServeOrWait(upload);
}

bool PeerServer::HasUploadAllowance() {
  const MonotonicTime now = GetMonotonicTime();
  const double elapsed_seconds = ToSeconds(now - std::exchange(allowance_time_, now));
  allowance_bytes_ = std::min(allowance_bytes_ + elapsed_seconds * upload_bytes_per_second_,
                              kBurstSeconds * upload_bytes_per_second_);
  return allowance_bytes_ > 0;
}

void PeerServer::SendBlocks(const Upload& upload) {
  static Counter& uploaded_bytes =
      GetCounter("zenith_peer_uploaded_bytes_total", "Bytes of blocks sent to other workers.");
  if (upload.is_expired) return;
  if (buffered_bytes_ > kMaxBufferedBytes) return upload.responder.Send(MakeBusyResponse());
  buffered_bytes_ += upload.total_size;
  const std::shared_ptr<std::string> bytes(new std::string,
                                           [this, size = upload.total_size](std::string* buffer) {
                                             buffered_bytes_ -= size;
                                             delete buffer;
                                           });
  bytes->reserve(upload.total_size);
  std::string included;
  for (const ObjectRef& block : upload.blocks) included += AppendBlock(block, *bytes) ? '1' : '0';
  uploaded_bytes.Increment(static_cast<double>(bytes->size()));
  HttpResponse response{200, {}, HttpBody::FromSharedString(bytes)};
  response.headers.Add(kIncludedBlocksHeader, included);
  upload.responder.Send(std::move(response));
}

bool PeerServer::AppendBlock(const ObjectRef& block, std::string& output) {
  std::optional<HttpBody> body = recent_blocks_.Find(block.hash);
  if (!body) {
    const std::optional<CacheExtent> extent = cache_.FindVerified(block.hash);
    std::optional<std::string> bytes = extent && extent->size == block.size
                                           ? cache_.ReadRange(block.hash, 0, block.size)
                                           : cache_.Get(block.hash);
    if (bytes) body = HttpBody::FromString(*std::move(bytes));
  }
  if (!body || body->size() != block.size) return false;
  output += body->bytes();
  return true;
}

}  // namespace zenith
