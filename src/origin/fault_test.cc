// Crashes, disk errors and lost responses at every step of a publish.
#include <absl/strings/ascii.h>

#include <atomic>

#include "http/client.h"
#include "origin/testing/test_origin.h"

namespace zenith {
namespace {

using Files = std::map<std::string, std::string>;
constexpr Duration kNoRetry = Duration::zero();

class FaultTest : public OriginTest {
 protected:
  // Publishes two files whose content is that of `step`, with `step` as the publish id.
  StatusOr<CommitReply> PublishStep(int64_t step) {
    const std::string id = std::to_string(step);
    ZENITH_ASSIGN_OR_RETURN(const auto client,
                            TryBegin({.publish_id = id, .retry_timeout = kNoRetry}));
    return Publish(*client, {"a"}, {{"one", "one " + id}, {"two", "two " + id}});
  }

  static Status FailManifestWrite(std::string_view /*operation*/, const std::string& path) {
    return path.ends_with("/manifest.tmp") ? ErrnoError(ENOSPC, "injected") : OkStatus();
  }

  static Files GetTreeOfStep(int64_t step) {
    return {{"/a/one", fmt::format("one {}", step)}, {"/a/two", fmt::format("two {}", step)}};
  }

  // The tree must be the old or the new one as a whole, as `result` says if it says anything. A
  // retry must then leave exactly one new revision.
  void ExpectAtomicAndRetriable(int64_t step, const Status& result) {
    ASSERT_OK_AND_ASSIGN(const Files tree, ReadTree());
    const bool is_applied = tree == GetTreeOfStep(step);
    ASSERT_EQ(tree, GetTreeOfStep(is_applied ? step : step - 1));
    ASSERT_TRUE(absl::IsUnknown(result) || is_applied == result.ok()) << result;
    ASSERT_OK_AND_ASSIGN(const CommitReply reply, PublishStep(step));
    EXPECT_EQ(reply.revision, step + 2);
    EXPECT_EQ(ReadManifest().revision, step + 2);
    EXPECT_EQ(ReadTree().value(), GetTreeOfStep(step));
  }

  HttpResponse ForwardRequest(const HttpRequest& request) {
    const HttpClientResponse upstream =
        http_->Send({.method = request.method, .url = url_ + request.path, .body = request.body})
            .value();
    HttpResponse response{upstream.status, {}, HttpBody::FromString(upstream.body)};
    for (const auto& [name, value] : upstream.headers.fields()) {
      if (absl::AsciiStrToLower(name).starts_with("zenith")) response.headers.Add(name, value);
    }
    return response;
  }

  // The relay passes commits to `handle_commit`, and forwards other requests to the origin.
  std::unique_ptr<HttpServer> StartRelay(const BlockingHttpHandler& handle_commit) {
    const auto handle_request = [this, handle_commit](const HttpRequest& request) {
      if (request.method == "GET") return ForwardRequest(request);
      const PublishRequest::Type type = DecodePublishRequest(request.body).value().request.type;
      return type == PublishRequest::Type::kCommit ? handle_commit(request)
                                                   : ForwardRequest(request);
    };
    return HttpServer::Start({}, MakeBlockingHandler(handle_request, 1)).value();
  }

  const std::unique_ptr<HttpClient> http_ = HttpClient::Create().value();
};

TEST_F(FaultTest, APowerLossAtAnyStepLosesNoConfirmedPublish) {
  ASSERT_OK(PublishStep(-1));
  int success_count = 0;
  for (int64_t step = 0; success_count < 5; ++step) {
    SCOPED_TRACE(step);
    ASSERT_LT(step, 1000);
    file_system_.FailAfter(step, ErrnoError(EIO, "injected"));
    const Status result = PublishStep(step).status();
    success_count += result.ok() ? 1 : 0;
    file_system_.FailAfter(0, ErrnoError(EIO, "injected"));
    server_.reset();
    file_system_.SimulatePowerLoss(step % 2 == 0 ? 0 : step);
    ASSERT_OK(RestartOrigin());
    ASSERT_NO_FATAL_FAILURE(ExpectAtomicAndRetriable(step, result));
  }
}

// A web server on the origin's directory serves the manifest as soon as it is renamed.
TEST_F(FaultTest, TheNumberOfAVisibleManifestIsNeverIssuedAgain) {
  int64_t step = 0;
  for (const bool has_power_loss : {false, true}) {
    SCOPED_TRACE(has_power_loss);
    const uint64_t visible_revision = ReadManifest().revision + 1;
    file_system_.SetFaultHook(
        [is_renamed = false](std::string_view operation, const std::string& path) mutable {
          if (is_renamed) return ErrnoError(EIO, "injected");
          is_renamed = operation == "rename" && path.ends_with("/manifest");
          return OkStatus();
        });
    ASSERT_FALSE(PublishStep(step++).ok());
    ASSERT_EQ(ReadManifest().revision, visible_revision);
    if (has_power_loss) {
      server_.reset();
      file_system_.SimulatePowerLoss(0);
      ASSERT_LT(ReadManifest().revision, visible_revision);
      ASSERT_OK(RestartOrigin());
    }
    file_system_.SetFaultHook(nullptr);
    ASSERT_OK_AND_ASSIGN(const CommitReply reply, PublishStep(step++));
    EXPECT_EQ(reply.revision, visible_revision + 1);
  }
}

TEST_F(FaultTest, ACommitThatFailedBeforeTheRenameIsNotFinishedLater) {
  ASSERT_OK(PublishStep(0));
  file_system_.SetFaultHook(FailManifestWrite);
  ASSERT_FALSE(PublishStep(1).ok());
  file_system_.SetFaultHook(nullptr);
  ASSERT_OK(RestartOrigin());
  EXPECT_EQ(ReadTree().value(), GetTreeOfStep(0));
  EXPECT_EQ(PublishStep(2).value().revision, 2);
}

TEST_F(FaultTest, AnOriginThatCannotFinishItsLastCommitStartsAndSkipsThatNumber) {
  ASSERT_OK(PublishStep(0));
  // As after a crash, the pending manifest stays.
  file_system_.SetFaultHook([](std::string_view operation, const std::string& path) {
    return operation == "remove" ? ErrnoError(EIO, "injected") : FailManifestWrite(operation, path);
  });
  ASSERT_FALSE(PublishStep(1).ok());
  file_system_.SetFaultHook(FailManifestWrite);
  ASSERT_OK(RestartOrigin());
  file_system_.SetFaultHook(nullptr);
  ASSERT_OK(RestartOrigin());
  EXPECT_EQ(ReadTree().value(), GetTreeOfStep(0));
  EXPECT_EQ(PublishStep(2).value().revision, 3);
}

TEST_F(FaultTest, OneDiskErrorAtAnyStepNeedsNoRestart) {
  ASSERT_OK(PublishStep(-1));
  for (int64_t step = 0;; ++step) {
    SCOPED_TRACE(step);
    ASSERT_LT(step, 1000);
    std::atomic<int64_t> operation_count = 0;
    file_system_.SetFaultHook([&](std::string_view, const std::string&) {
      return operation_count++ == step ? ErrnoError(ENOSPC, "injected") : OkStatus();
    });
    const Status result = PublishStep(step).status();
    file_system_.SetFaultHook(nullptr);
    ASSERT_NO_FATAL_FAILURE(ExpectAtomicAndRetriable(step, result));
    if (operation_count <= step) break;
  }
}

TEST_F(FaultTest, ANearlyFullDiskRefusesUploadsButStillCommitsRemovals) {
  ASSERT_OK(PublishStep(0));
  file_system_.SetDiskSpace({.total_bytes = 100 * kGiB, .available_bytes = 100 * kMiB});
  EXPECT_THAT(PublishStep(1), HasError(StatusCode::kResourceExhausted, "no space left"));
  EXPECT_EQ(ReadTree().value(), GetTreeOfStep(0));
  EXPECT_OK(Begin()->Commit({Operation::MakeRemove({"a"})}));
}

TEST_F(FaultTest, ALostCorruptOrReplayedResponseIsRetriedAndAppliedOnce) {
  std::vector<HttpResponse> responses;
  const auto relay = StartRelay([&](const HttpRequest& request) {
    HttpResponse response = responses.emplace_back(ForwardRequest(request));
    if (responses.size() == 1) return MakeTextResponse(502, "bad gateway");
    if (responses.size() == 2) {
      response.body =
          HttpBody::FromString(EncodeMessage(CommitReply{CommitReply::State::kConfirmed, 9}));
    }
    return responses.size() == 3 ? responses.front() : response;
  });
  EXPECT_EQ(Publish(*Begin({.url = relay->url()}), {"a"}, {{"file", "1"}}).value(),
            (CommitReply{CommitReply::State::kConfirmed, 1, true, false}));
  relay->Stop();
  EXPECT_EQ(responses.size(), 4);
  EXPECT_EQ(ReadManifest().revision, 1);
}

// The client sends a request again if a reused connection closes without a response.
TEST_F(FaultTest, TheRefusalOfADuplicatedCommitIsNotReportedAsAFailure) {
  const auto relay = StartRelay([&](const HttpRequest& request) {
    ForwardRequest(request);
    return ForwardRequest(request);
  });
  EXPECT_THAT(
      Publish(*Begin({.url = relay->url(), .retry_timeout = kNoRetry}), {"a"}, {{"file", "1"}}),
      HasError(StatusCode::kUnknown, "may or may not be committed"));
  EXPECT_EQ(ReadManifest().revision, 1);
}

TEST_F(FaultTest, AnUnansweredCommitIsReportedAsUnknownWithItsPublishId) {
  const auto client = Begin({.publish_id = "the-id", .retry_timeout = kNoRetry});
  server_.reset();
  EXPECT_THAT(Publish(*client, {"a"}, {{"file", "1"}}),
              HasError(StatusCode::kUnknown, "--publish-id the-id"));
}

}  // namespace
}  // namespace zenith
