// Change sets, concurrent publishers, retries and authorization.
#include <set>

#include "catalog/listing_builder.h"
#include "http/client.h"
#include "origin/initialize.h"
#include "origin/key_list_edits.h"
#include "origin/testing/test_origin.h"

namespace zenith {
namespace {

using testing::ElementsAre;
using testing::Pair;
using CommitTest = OriginTest;

TEST_F(CommitTest, AppliesSeveralOperationsAsOneRevisionOrNotAtAll) {
  ASSERT_OK(Publish(*Begin(), {"old"}, {{"a", "1"}, {"b", "2"}}));
  TestUpload upload;
  std::vector<Operation> operations = {
      Operation::MakeCopy({"old"}, {"x", "new"}, std::nullopt, false),
      Operation::MakeOverlay({"x", "new"}, upload.AddFiles({{"b", "3"}})),
      Operation::MakeRemove({"old"}), Operation::MakeRemove({"absent"})};
  EXPECT_THAT(Begin()->Commit(operations, upload.objects()),
              HasError(StatusCode::kFailedPrecondition, "absent"));
  EXPECT_EQ(ReadManifest().revision, 1);

  operations.pop_back();
  EXPECT_EQ(Begin()->Commit(operations, upload.objects()).value(),
            (CommitReply{CommitReply::State::kConfirmed, 2, true, false}));
  EXPECT_THAT(ReadTree().value(), ElementsAre(Pair("/x/new/a", "1"), Pair("/x/new/b", "3")));
}

TEST_F(CommitTest, ADryRunChecksButStoresNothing) {
  const auto client = Begin({.dry_run = true});
  TestUpload upload;
  const ObjectRef root = upload.AddFiles({{"file", "1"}});
  EXPECT_THAT(client->Upload(upload.objects()),
              HasError(StatusCode::kFailedPrecondition, "dry run"));
  EXPECT_EQ(client->Commit({Operation::MakePut({"a"}, root)}).value().state,
            CommitReply::State::kDryRun);
  EXPECT_FALSE(client->Commit({Operation::MakeRemove({"a"})}).ok());
  EXPECT_EQ(ReadManifest().revision, 0);
}

TEST_F(CommitTest, RefusesOverlappingButNotDisjointChanges) {
  for (const bool restart : {false, true}) {
    const std::string top = restart ? "restart" : "running";
    std::vector<std::pair<TreePath, std::unique_ptr<OriginClient>>> overlapping;
    for (const TreePath& path : {TreePath{}, {top}, {top, "a"}, {top, "a", "file"}}) {
      overlapping.emplace_back(path, Begin());
    }
    const auto disjoint = Begin();
    ASSERT_OK(Publish(*Begin(), {top, "a"}, {{"file", "1"}}));
    if (restart) {
      ASSERT_OK(RestartOrigin());
    }
    for (const auto& [path, client] : overlapping) {
      EXPECT_THAT(Publish(*client, path, {{"file", "2"}}),
                  HasError(StatusCode::kAborted, "conflict"));
    }
    EXPECT_OK(Publish(*disjoint, {top, "ab"}, {{"file", "3"}}));
  }
}

TEST_F(CommitTest, RefusesAChangeBelowAConcurrentlyRemovedDirectory) {
  ASSERT_OK(Publish(*Begin(), {"a"}, {{"file", "1"}}));
  const auto client = Begin();
  ASSERT_OK(Begin()->Commit({Operation::MakeRemove({"a"})}));
  EXPECT_THAT(Publish(*client, {"a", "new"}, {{"file", "2"}}),
              HasError(StatusCode::kAborted, "revision 2"));
}

TEST_F(CommitTest, ConcurrentDisjointPublishesAllCommit) {
  constexpr size_t kPublishCount = 40;
  std::vector<uint64_t> revisions(kPublishCount);
  ASSERT_OK(RunInParallel(kPublishCount, 8, [&](size_t i) -> Status {
    ZENITH_ASSIGN_OR_RETURN(const CommitReply reply,
                            Publish(*Begin(), {"shared", std::to_string(i)}, {{"file", "same"}}));
    revisions[i] = reply.revision;
    return OkStatus();
  }));
  EXPECT_EQ(std::set(revisions.begin(), revisions.end()).size(), kPublishCount);
  EXPECT_EQ(ReadTree().value().size(), kPublishCount);
}

TEST_F(CommitTest, AppliesAPublishIdOnceAlsoAfterARestart) {
  ASSERT_OK(Publish(*Begin({.publish_id = "id"}), {"a"}, {{"file", "1"}}));
  ASSERT_OK(Publish(*Begin(), {"a"}, {{"file", "2"}}));
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(Publish(*Begin({.publish_id = "id"}), {"a"}, {{"file", "1"}}).value(),
              (CommitReply{CommitReply::State::kConfirmed, 1, true, true, true}));
    EXPECT_THAT(Publish(*Begin({.publish_id = "id"}), {"b"}, {{"file", "1"}}),
                HasError(StatusCode::kAlreadyExists, "another change"));
    ASSERT_OK(RestartOrigin());
  }
  EXPECT_THAT(ReadTree().value(), ElementsAre(Pair("/a/file", "2")));
}

TEST_F(CommitTest, APublishContinuesAcrossAGracefulRestart) {
  TestUpload upload;
  const ObjectRef root = upload.AddFiles({{"file", "1"}});
  const auto client = Begin();
  ASSERT_OK(client->Upload(upload.objects()));
  ASSERT_OK(RestartOrigin());
  EXPECT_OK(client->Commit({Operation::MakePut({"a"}, root)}));
  EXPECT_THAT(ReadTree().value(), ElementsAre(Pair("/a/file", "1")));
}

TEST_F(CommitTest, EnforcesPrefixesAtTheCommitToo) {
  const PrivateKey key = AddPublisher("alice", {"a", "b"});
  for (const TreePath& path : {TreePath{}, {"a"}, {"a", "bc"}, {"b"}}) {
    EXPECT_THAT(TryBegin({.paths = {path}}, &key), HasError(StatusCode::kPermissionDenied, "/a/b"));
    EXPECT_THAT(Publish(*Begin({}, &key), path, {{"file", "1"}}),
                HasError(StatusCode::kPermissionDenied, "/a/b"));
  }
  EXPECT_OK(Publish(*Begin({}, &key), {"a", "b"}, {{"file", "1"}}));
  EXPECT_THAT(Begin({}, &key)->Commit({Operation::MakeExpireRevisions({0})}),
              HasError(StatusCode::kPermissionDenied, "whole tree"));
  EXPECT_THAT(Begin({}, &key)->CollectGarbage(""),
              HasError(StatusCode::kPermissionDenied, "whole tree"));
}

TEST_F(CommitTest, OnlyPublisherKeysMayPublish) {
  for (const PrivateKey& key : {PrivateKey::Generate(), LoadKey("signing")}) {
    EXPECT_THAT(TryBegin({}, &key), HasError(StatusCode::kUnauthenticated, "not a publisher key"));
  }
  const PrivateKey root_key = LoadKey("root");
  EXPECT_THAT(Publish(*Begin({}, &root_key), {"a"}, {{"file", "1"}}),
              HasError(StatusCode::kPermissionDenied, "root key"));
}

TEST_F(CommitTest, ARevocationEndsAPublishInProgress) {
  const PrivateKey key = AddPublisher("alice", {"a"});
  const auto client = Begin({}, &key);
  ASSERT_OK(ChangeKeys([&](KeyList& list) { return RevokeKey(list, key.public_key(), 0); }));
  EXPECT_THAT(Publish(*client, {"a"}, {{"file", "1"}}),
              HasError(StatusCode::kUnauthenticated, "key"));
}

TEST_F(CommitTest, APublisherCannotInstallAKeyListOfItsOwn) {
  const auto client = Begin();
  const ObjectRef object = client->base_manifest().key_list;
  KeyList list = MakeNextKeyList(DecodeKeyList(client->GetObject(object).value()).value(), object);
  list.root_key = LoadKey("publisher").public_key();
  EXPECT_THAT(
      client->Commit({Operation::MakeSetKeyList(EncodeKeyList(list, LoadKey("publisher")))}),
      HasError(StatusCode::kUnauthenticated, "root key"));
}

TEST_F(CommitTest, ASigningKeyRotationNeedsTheNewKeyAndVoidsNoRevision) {
  ASSERT_OK(Publish(*Begin(), {"a"}, {{"file", "1"}}));
  const PrivateKey next_key = GenerateKeyFiles(directory_.GetPath("keys/next.key")).value();
  const PublicKey old_key = LoadKey("signing").public_key();
  const auto rotate_key = [&](uint64_t last_valid_revision) {
    return ChangeKeys([&](KeyList& list) {
      ZENITH_RETURN_IF_ERROR(AddSigningKey(list, next_key.public_key()));
      return RevokeKey(list, old_key, last_valid_revision);
    });
  };
  EXPECT_THAT(rotate_key(1), HasError(StatusCode::kFailedPrecondition, "--key"));
  ASSERT_OK(GetRealFileSystem().RenameFile(directory_.GetPath("keys/next.key"),
                                           options_.signing_key_paths[0]));
  EXPECT_THAT(rotate_key(0), HasError(StatusCode::kAborted, "would void"));
  ASSERT_OK(rotate_key(1));
  EXPECT_EQ(ReadManifest().signing_key, next_key.public_key());
}

TEST_F(CommitTest, APublisherWithAPrefixMovesOnlyItsOwnTags) {
  const PrivateKey key = AddPublisher("alice", {"a"});
  ASSERT_OK(Begin()->Commit({Operation::MakeSetTag("theirs", std::nullopt, false)}));
  const auto commit = [&](const Operation& operation) {
    return Begin({}, &key)->Commit({operation});
  };
  EXPECT_THAT(commit(Operation::MakeSetTag("theirs", 0, true)),
              HasError(StatusCode::kPermissionDenied, "theirs"));
  EXPECT_THAT(commit(Operation::MakeRemoveTag("theirs")),
              HasError(StatusCode::kPermissionDenied, "theirs"));
  ASSERT_OK(commit(Operation::MakeSetTag("ours", std::nullopt, false)));
  EXPECT_THAT(commit(Operation::MakeSetTag("ours", std::nullopt, false)),
              HasError(StatusCode::kAlreadyExists, "ours"));
  EXPECT_OK(commit(Operation::MakeSetTag("ours", std::nullopt, true)));
  EXPECT_OK(commit(Operation::MakeRemoveTag("ours")));
}

TEST_F(CommitTest, ATagBelongsToItsLastSetterWhicheverRevisionItNames) {
  const PrivateKey alice = AddPublisher("alice", {"a"});
  const PrivateKey bob = AddPublisher("bob", {"b"});
  const auto commit = [&](const PrivateKey* key, const Operation& operation) {
    return Begin({}, key)->Commit({operation});
  };
  const auto is_denied = HasError(StatusCode::kPermissionDenied, "may not change tag");
  ASSERT_OK(Publish(*Begin({}, &alice), {"a"}, {{"file", "1"}}));
  const uint64_t revision = ReadManifest().revision;
  ASSERT_OK(commit(&bob, Operation::MakeSetTag("stable", revision, false)));
  ASSERT_OK(commit(&alice, Operation::MakeSetTag("stable", revision, true)));  // Changes nothing.
  ASSERT_OK(commit(nullptr, Operation::MakeExpireRevisions({revision + 1})));
  EXPECT_THAT(commit(&alice, Operation::MakeSetTag("stable", 0, true)), is_denied);
  EXPECT_THAT(commit(&alice, Operation::MakeRemoveTag("stable")), is_denied);
  EXPECT_OK(commit(&bob, Operation::MakeSetTag("stable", std::nullopt, true)));
  EXPECT_OK(commit(&bob, Operation::MakeRemoveTag("stable")));
  ASSERT_OK(commit(&alice, Operation::MakeSetTag("stable", std::nullopt, false)));
  ASSERT_OK(commit(nullptr, Operation::MakeSetTag("stable", std::nullopt, true)));
  EXPECT_THAT(commit(&alice, Operation::MakeRemoveTag("stable")), is_denied);
}

TEST_F(CommitTest, ALinkAndTheConcurrentRemovalOfItsTargetConflict) {
  for (const char* name : {"v1", "v2"}) ASSERT_OK(Publish(*Begin(), {name}, {{"file", name}}));
  const auto set_link = [&](OriginClient& client, const char* name, const char* target) {
    TestUpload upload;
    const auto keep_object = [&](const ObjectRef&, std::string bytes) {
      upload.AddCatalog(std::move(bytes));
      return OkStatus();
    };
    const ObjectRef link = *WriteRootCatalog(keep_object, MakeSymlinkEntry("", target));
    return client.Commit({Operation::MakePut({name}, link)}, upload.objects());
  };
  const auto late_removal = Begin();
  const auto late_link = Begin();
  const auto forced_link = Begin();
  ASSERT_OK(set_link(*Begin(), "latest", "v1"));
  ASSERT_OK(Begin()->Commit({Operation::MakeRemove({"v2"})}));
  EXPECT_THAT(late_removal->Commit({Operation::MakeRemove({"v1"})}),
              HasError(StatusCode::kAborted, "/latest"));
  EXPECT_THAT(set_link(*late_link, "stable", "v2"), HasError(StatusCode::kAborted, "/stable"));
  EXPECT_OK(set_link(*forced_link, "next", "v3"));
}

TEST_F(CommitTest, ExpiryKeepsTaggedAndCurrentRevisions) {
  for (const char* content : {"1", "2"}) ASSERT_OK(Publish(*Begin(), {"a"}, {{"file", content}}));
  ASSERT_OK(Begin()->Commit({Operation::MakeSetTag("stable", 1, false)}));
  ASSERT_OK(Begin()->Commit({Operation::MakeExpireRevisions({0, 1, 2, 3, 4})}));
  const auto roll_back = [&](uint64_t revision) {
    return Begin()->Commit({Operation::MakeCopy({}, {}, revision, true)});
  };
  EXPECT_THAT(roll_back(2), HasError(StatusCode::kFailedPrecondition, "expired"));
  EXPECT_OK(roll_back(3));
  EXPECT_OK(roll_back(1));
  EXPECT_THAT(ReadTree().value(), ElementsAre(Pair("/a/file", "1")));
}

TEST_F(CommitTest, RefusesEveryReplayedRequest) {
  const auto http = HttpClient::Create().value();
  const auto post = [&](const std::string& body) {
    return http->Send({.method = "POST", .url = url_ + "/publish", .body = body}).value();
  };
  std::vector<std::string> recorded;
  const auto send_twice = [&](const PublishRequest& request) {
    const std::string& body =
        recorded.emplace_back(EncodePublishRequest(request, LoadKey("publisher")));
    const HttpClientResponse response = post(body);
    EXPECT_OK(response.ToStatus());
    EXPECT_THAT(post(body).body, testing::HasSubstr("replay"));
    return response.body;
  };
  using Type = PublishRequest::Type;
  const std::string session_id =
      DecodeBeginReply(send_twice({Type::kBegin, GenerateRandomBytes(kSessionIdBytes), 0,
                                   EncodeMessage(BeginMessage{"id"})}))
          .value()
          .session_id;
  TestUpload upload;
  const ChangeSet change_set{0, {Operation::MakePut({"a"}, upload.AddFiles({{"file", "1"}}))}};
  send_twice({Type::kQuery, session_id, 1, EncodeMessage(QueryMessage{})});
  send_twice({Type::kUpload, session_id, 2, "", upload.objects()});
  send_twice({Type::kCommit, session_id, 3, EncodeChangeSet(change_set)});

  ASSERT_OK(Begin()->Commit({Operation::MakeRemove({"a"})}));
  ASSERT_OK(RestartOrigin());
  post(recorded[0]);  // Begins a session that no recorded request can use.
  for (size_t i = 1; i < recorded.size(); ++i) EXPECT_FALSE(post(recorded[i]).ToStatus().ok());
  EXPECT_EQ(ReadManifest().revision, 2);
}

}  // namespace
}  // namespace zenith
