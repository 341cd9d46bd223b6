#include "fetch/peer_fetcher.h"

#include "fetch/peer_client.h"
#include "fetch/peer_server.h"

namespace zenith {
namespace {

// To peers and trackers together: one for each request that the windows allow.
constexpr int kMaxIdleConnections = 64;

class PeerFetcher final : public Fetcher {
 public:
  PeerFetcher(std::unique_ptr<Fetcher> fallback, std::unique_ptr<HttpClient> http,
              std::unique_ptr<PeerServer> server, std::string_view rack)
      : server_(std::move(server)),
        http_(std::move(http)),
        fallback_(std::move(fallback)),
        client_(http_, *fallback_, *server_, rack) {}

  ~PeerFetcher() override { PeerFetcher::Stop(); }

  std::shared_ptr<FetchCall> FetchObject(const ObjectRef& object, FetchPolicy policy,
                                         BytesCallback callback) override {
    return client_.StartFetch(object, {{0, object.size, object.hash}}, policy, std::move(callback));
  }

  std::shared_ptr<FetchCall> FetchBlocks(const ObjectRef& pack, std::vector<BlockRange> blocks,
                                         FetchPolicy policy, BytesCallback callback) override {
    return client_.StartFetch(pack, std::move(blocks), policy, std::move(callback));
  }

  void FetchManifest(const ManifestRequest& request, ManifestCallback callback) override {
    fallback_->FetchManifest(request, std::move(callback));
  }

  void SendHints(std::span<const ObjectPart> objects, HintPriority priority) override {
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
    client_.CancelAll();
    fallback_->Stop();
  }

  SourceSelector& sources() override { return fallback_->sources(); }
  MonotonicTime GetLastMissTime() const override { return fallback_->GetLastMissTime(); }
  bool IsLinkSlow() const override { return fallback_->IsLinkSlow(); }
  bool AreProxiesSaturated() const override { return client_.AreProxiesSaturated(); }
  FetchStatistics GetStatistics() const override { return fallback_->GetStatistics(); }

 private:
  const std::unique_ptr<PeerServer> server_;
  const std::shared_ptr<HttpClient> http_;
  const std::unique_ptr<Fetcher> fallback_;
  PeerClient client_;
};

}  // namespace

Status AddPeerExchange(std::unique_ptr<Fetcher>& fetcher, const PeerOptions& options,
                       DiskCache* cache, PurgeRevisionGetter get_purge_revision,
                       PurgePredicate may_be_purged, RootPredicate is_adopted_root) {
  if (!options.listen_address || fetcher->sources().proxy_count() == 0) return OkStatus();
  ZENITH_ASSIGN_OR_RETURN(auto server,
                          PeerServer::Start(options, cache, std::move(get_purge_revision),
                                            std::move(may_be_purged), std::move(is_adopted_root)));
  const auto refuse_redirect = [](const Url&) {
    return PermissionDeniedError("a peer must not redirect");
  };
  ZENITH_ASSIGN_OR_RETURN(auto http,
                          HttpClient::Create({.max_idle_connections = kMaxIdleConnections,
                                              .check_redirect = refuse_redirect}));
  fetcher = std::make_unique<PeerFetcher>(std::move(fetcher), std::move(http), std::move(server),
                                          options.rack);
  return OkStatus();
}

}  // namespace zenith
