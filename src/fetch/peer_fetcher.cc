#include "fetch/peer_fetcher.h"

#include "fetch/peer_transfer.h"

namespace zenith {
namespace {

constexpr int kMaxPeerTransfers = 256;  // Further fetches queue in the fallback.

class PeerFetcher final : public Fetcher {
 public:
  PeerFetcher(std::unique_ptr<Fetcher> fallback, std::unique_ptr<HttpClient> http,
              std::unique_ptr<PeerServer> server)
      : server_(std::move(server)), http_(std::move(http)), fallback_(std::move(fallback)) {}

  ~PeerFetcher() override { PeerFetcher::Stop(); }

  std::shared_ptr<FetchCall> FetchObject(const ObjectRef& object, FetchPolicy policy,
                                         BytesCallback callback) override {
    if (!CanUsePeers(object)) return fallback_->FetchObject(object, policy, std::move(callback));
    return StartTransfer(object, {{0, object.size, object.hash}}, policy, std::move(callback));
  }

  std::shared_ptr<FetchCall> FetchBlocks(const ObjectRef& pack, std::vector<BlockRange> blocks,
                                         FetchPolicy policy, BytesCallback callback) override {
    if (!CanUsePeers(pack) || blocks.size() > kMaxHintsPerRequest) {
      return fallback_->FetchBlocks(pack, std::move(blocks), policy, std::move(callback));
    }
    return StartTransfer(pack, std::move(blocks), policy, std::move(callback));
  }

  void FetchManifest(const ManifestRequest& request, ManifestCallback callback) override {
    fallback_->FetchManifest(request, std::move(callback));
  }

  void SendHints(std::span<const ObjectRef> objects, HintPriority priority) override {
    fallback_->SendHints(objects, priority);
  }

  void SendRequest(HttpClientRequest request, HttpClient::Callback callback) override {
    fallback_->SendRequest(std::move(request), std::move(callback));
  }

  void Schedule(Duration delay, std::function<void()> task) override {
    fallback_->Schedule(delay, std::move(task));
  }

  void Stop() override {
    server_->Stop();
    http_->Stop();
    fallback_->Stop();
  }

  SourceSelector& sources() override { return fallback_->sources(); }
  MonotonicTime GetLastMissTime() const override { return fallback_->GetLastMissTime(); }
  bool IsLinkSlow() const override { return fallback_->IsLinkSlow(); }
  void RecordMiss() override { fallback_->RecordMiss(); }
  FetchStatistics GetStatistics() const override { return fallback_->GetStatistics(); }

 private:
  bool CanUsePeers(const ObjectRef& object) const {
    return object.size > 0 && transfer_count_ < kMaxPeerTransfers &&
           !health_.IsPaused(GetMonotonicTime());
  }

  std::shared_ptr<FetchCall> StartTransfer(const ObjectRef& object, std::vector<BlockRange> blocks,
                                           FetchPolicy policy, BytesCallback callback) {
    ++transfer_count_;
    const auto transfer = std::make_shared<PeerTransfer>(
        PeerContext{*fallback_, *http_, *server_, health_, affinity_}, object, std::move(blocks),
        policy, [this, callback = std::move(callback)](const StatusOr<FetchedBytes>& result) {
          --transfer_count_;
          callback(result);
        });
    transfer->Start();
    return transfer;
  }

  PeerHealth health_;
  PeerAffinity affinity_;
  std::atomic<int> transfer_count_{0};
  const std::unique_ptr<PeerServer> server_;
  const std::unique_ptr<HttpClient> http_;
  const std::unique_ptr<Fetcher> fallback_;
};

}  // namespace

StatusOr<std::unique_ptr<Fetcher>> AddPeerExchange(std::unique_ptr<Fetcher> fallback,
                                                   const PeerOptions& options, DiskCache* cache) {
  if (!options.listen_address) return fallback;
  if (fallback->sources().proxy_count() == 0) {
    return InvalidArgumentError("peer exchange needs a --proxy, which introduces the peers");
  }
  ZENITH_ASSIGN_OR_RETURN(auto server, PeerServer::Start(options, cache));
  ZENITH_ASSIGN_OR_RETURN(auto http, HttpClient::Create({.max_idle_connections = 32}));
  return std::make_unique<PeerFetcher>(std::move(fallback), std::move(http), std::move(server));
}

}  // namespace zenith
