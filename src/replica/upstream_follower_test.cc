#include "replica/upstream_follower.h"

#include <future>

#include "base/testing/status_matchers.h"
#include "base/testing/temporary_directory.h"
#include "http/manifest_evidence.h"
#include "http/protocol.h"
#include "replica/repository_service.h"
#include "replica/testing/test_publisher.h"

namespace zenith {
namespace {

// The successor answers first, and then holds its long poll. The former origin then answers once.
TEST(UpstreamFollowerTest, FormerOriginThatFailsDoesNotHideItsSuccessor) {
  TestPublisher publisher;
  const std::string manifest = publisher.Publish({});
  const TemporaryDirectory directory;
  const auto repository = Repository::Open(&GetRealFileSystem(), directory.GetPath("r")).value();
  ASSERT_OK(repository->Commit(manifest, publisher.GetSyncOptions()));
  const auto send_manifest = [&](const HttpRequest& request, const HttpResponder& responder) {
    HttpResponse response{200, {}, HttpBody::FromString(manifest)};
    const std::string nonce(request.GetQueryParameter(kNonceParameter).value_or(""));
    response.headers.Add(kRoleHeader, kOriginRole);
    response.headers.Add(kDigestHeader, ComputeManifestDigest(nonce, kOriginRole, manifest));
    responder.Send(std::move(response));
  };
  const HttpServerOptions options{
      .listen_address = {"127.0.0.1", 0}, .thread_count = 1, .stop_timeout = {}};
  std::vector<HttpResponder> held_responders;
  std::atomic<int> successor_count = 0;
  const auto successor =
      HttpServer::Start(options, [&](const HttpRequest& request, const HttpResponder& responder) {
        if (++successor_count == 1) return send_manifest(request, responder);
        held_responders.push_back(responder);
      }).value();
  int former_count = 0;
  std::promise<void> has_failed;
  const auto former =
      HttpServer::Start(options, [&](const HttpRequest& request, const HttpResponder& responder) {
        if (successor_count > 1 && ++former_count == 1) return send_manifest(request, responder);
        if (former_count == 3) has_failed.set_value();
        responder.Send({503});
      }).value();

  const PublicKey root = publisher.root_key().public_key();
  const auto http = HttpClient::Create().value();
  Synchronizer synchronizer(repository.get(), {.trusted_root = root});
  TimestampStore timestamps(repository.get());
  UpstreamList list(repository.get(), {former->url(), successor->url()}, root);
  list.Update(false, "");
  std::stop_source stop_source;
  UpstreamFollower follower(
      &synchronizer, &timestamps, http.get(), &list, "own", std::chrono::minutes(1), [] {},
      stop_source.get_token());
  follower.StartNewUpstreams();
  has_failed.get_future().wait();
  const FollowerProgress progress = follower.GetProgress();
  stop_source.request_stop();
  EXPECT_FALSE(progress.is_origin_unreachable);
  EXPECT_EQ(progress.origin_url, successor->url());
}

}  // namespace
}  // namespace zenith
