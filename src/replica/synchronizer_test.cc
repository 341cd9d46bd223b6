#include "replica/synchronizer.h"

#include "base/testing/status_matchers.h"
#include "base/testing/temporary_directory.h"
#include "http/protocol.h"
#include "http/server.h"
#include "replica/record_file.h"
#include "replica/testing/test_publisher.h"

namespace zenith {
namespace {

TEST(SynchronizerTest, CancellationEndsOnlyOneSyncAndReportsNoMissingObject) {
  TestPublisher publisher;
  const std::string manifest = publisher.Publish({{"a", 1}});
  const auto objects = publisher.objects().GetObjects();
  const Hash release = publisher.WriteRelease(1).hash;
  std::stop_source cancel_source;
  std::promise<void> is_requested;
  std::once_flag request_flag;
  std::vector<HttpResponder> held_responders;
  const auto handle_request = [&](const HttpRequest& request, const HttpResponder& responder) {
    const Hash hash = ParseObjectUrlPath(request.path).value_or(ObjectUrlPath()).hash;
    if (hash == release && !cancel_source.stop_requested()) {
      held_responders.push_back(responder);
      return std::call_once(request_flag, [&] { is_requested.set_value(); });
    }
    responder.Send({200, {}, HttpBody::FromString(objects.at(hash))});
  };
  const auto server =
      HttpServer::Start({.listen_address = {"127.0.0.1", 0}, .thread_count = 1, .stop_timeout = {}},
                        handle_request)
          .value();
  const TemporaryDirectory directory;
  const auto repository = Repository::Open(&GetRealFileSystem(), directory.GetPath("r")).value();
  Synchronizer synchronizer(repository.get(), {.trusted_root = publisher.root_key().public_key()});

  const std::jthread canceller([&] {
    is_requested.get_future().wait();
    cancel_source.request_stop();
  });
  EXPECT_THAT(synchronizer.SyncTo(manifest, {server->url()}, 0, {}, cancel_source.get_token()),
              HasError(StatusCode::kCancelled, "cannot sync"));
  EXPECT_EQ(synchronizer.GetMissingObject(), std::nullopt);
  EXPECT_OK(synchronizer.SyncTo(manifest, {server->url()}, 0));
  EXPECT_OK(VerifyHead(*repository));
}

TEST(SynchronizerTest, ReplicaDropsAKeyChangeIfItStoresALaterEpochDuringTheSync) {
  TestPublisher publisher;
  const TemporaryDirectory directory;
  const auto repository = Repository::Open(&GetRealFileSystem(), directory.GetPath("r")).value();
  ASSERT_OK(repository->Commit(publisher.Publish({}), publisher.GetSyncOptions()));
  const auto head = repository->GetHead();
  const PrivateKey next_key = PrivateKey::Generate();
  KeyList list = head->key_list;
  Manifest manifest = head->manifest;
  list.number = ++manifest.key_list_number;
  list.previous = manifest.key_list;
  list.signing_keys = {next_key.public_key()};
  manifest.key_list =
      WriteObject(publisher.objects().GetWriter(), EncodeKeyList(list, publisher.root_key()))
          .value();
  ++manifest.revision;
  const std::string rotation = EncodeManifest(manifest, next_key);

  const auto objects = publisher.objects().GetObjects();
  const auto handle_request = [&](const HttpRequest& request, const HttpResponder& responder) {
    const Hash hash = ParseObjectUrlPath(request.path).value_or(ObjectUrlPath()).hash;
    responder.Send({200, {}, HttpBody::FromString(objects.at(hash))});
  };
  const auto server =
      HttpServer::Start({.listen_address = {"127.0.0.1", 0}}, handle_request).value();
  const auto store_epoch = [&](const Manifest&) {
    return WriteNodeRecord(*repository,
                           {.role = replication::Role::kReplica,
                            .epoch = Epoch{.id = 1, .first_revision = 1001, .limit = 2000},
                            .key_list = head->manifest.key_list.hash});
  };
  Synchronizer synchronizer(repository.get(), {.trusted_root = publisher.root_key().public_key(),
                                               .refuses_superseded_key_changes = true,
                                               .check_objects = store_epoch});
  EXPECT_THAT(synchronizer.SyncTo(rotation, {server->url()}, 0),
              HasError(StatusCode::kUnavailable, "changes the signing keys"));
  EXPECT_EQ(repository->GetHead(), head);
  ASSERT_EQ(synchronizer.GetIgnoredKeyList(), manifest.key_list);
  synchronizer.ConfirmKeyList(manifest.key_list);
  EXPECT_OK(synchronizer.SyncTo(rotation, {server->url()}, 0));
  EXPECT_EQ(repository->GetHead()->text, rotation);
}

TEST(SynchronizerTest, ServerMayStopAtAnyTimeOfACancelledSync) {
  constexpr int kRoundCount = 200;
  TestPublisher publisher;
  const std::string manifest = publisher.Publish({{"a", 1}});
  const auto server =
      HttpServer::Start({.listen_address = {"127.0.0.1", 0}, .thread_count = 1, .stop_timeout = {}},
                        [](const HttpRequest&, const HttpResponder&) {})
          .value();
  const TemporaryDirectory directory;
  const auto repository = Repository::Open(&GetRealFileSystem(), directory.GetPath("r")).value();
  std::stop_source cancel_source;
  cancel_source.request_stop();
  Duration sync_duration{};
  for (int round = 0; round < kRoundCount; ++round) {
    std::stop_source stop_source;
    Synchronizer synchronizer(repository.get(), {.trusted_root = publisher.root_key().public_key(),
                                                 .stop_token = stop_source.get_token()});
    const std::jthread stopper([&, delay = sync_duration * round / kRoundCount] {
      std::this_thread::sleep_for(delay);
      stop_source.request_stop();
    });
    const MonotonicTime start_time = GetMonotonicTime();
    EXPECT_FALSE(
        synchronizer.SyncTo(manifest, {server->url()}, 0, {}, cancel_source.get_token()).ok());
    sync_duration = GetMonotonicTime() - start_time;
  }
}

}  // namespace
}  // namespace zenith
