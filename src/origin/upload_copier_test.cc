#include "origin/upload_copier.h"

#include "base/testing/status_matchers.h"
#include "http/server.h"
#include "origin/tuning.h"
#include "replication/copy_request.h"

namespace zenith {
namespace {

TEST(UploadCopierTest, StopsWaitingForAReplicaWhoseCopyNeverEnds) {
  const auto replica =
      HttpServer::Start({}, [](const HttpRequest&, const HttpResponder& responder) {
        responder.CallAfter(std::chrono::milliseconds(50),
                            [=] { responder.Send({kCopyPendingStatusCode}); });
      }).value();
  const auto http = HttpClient::Create().value();
  const CopyTargets targets{
      .replica_urls = {replica->url()},
      .http = http.get(),
      .sign_request = [](std::string_view payload) { return std::string(payload); },
      .min_batch_timeout = Duration(0)};
  UploadCopier copier(&targets);
  copier.AddObject({ComputeHash("pack"), origin_tuning::kMinCopiedPublishBytes});
  EXPECT_TRUE(copier.WaitUntilCopied(GetMonotonicTime() + std::chrono::minutes(1)));
}

}  // namespace
}  // namespace zenith
