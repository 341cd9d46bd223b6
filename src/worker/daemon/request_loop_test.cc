#include "worker/daemon/request_loop.h"

#include <sys/mount.h>
#include <sys/socket.h>

#include "base/testing/status_matchers.h"
#include "base/testing/temporary_directory.h"
#include "worker/daemon/shared_state.h"
#include "worker/fuse/mount_point.h"
#include "worker/testing/fake_client.h"

namespace zenith {
namespace {

class CallbackHandler final : public RequestHandler {
 public:
  explicit CallbackHandler(std::function<void()> on_request) : on_request_(std::move(on_request)) {}

  Status HandleRequest(const Request& /*request*/, RequestContext& /*call*/) override {
    on_request_();
    return OkStatus();
  }
  bool IsPinnedRequest(const Request& /*request*/) override { return false; }
  JobLedger& GetJobLedger() override { return jobs_; }
  void FailRequest(const Request& /*request*/, const Status& error) override {
    ADD_FAILURE() << error;
  }

 private:
  JobLedger jobs_;
  const std::function<void()> on_request_;
};

// The state that a mount daemon leaves if it is killed after it has answered a request for a
// directory, but before it has cleared the request from the journal.
class RequestReplayTest : public testing::Test {
 protected:
  RequestReplayTest() {
    const fuse_in_header header = {
        .len = sizeof(header), .opcode = FUSE_GETATTR, .unique = 2, .nodeid = directory_id_};
    RequestJournal(&state_file_.state().journal).StoreRequest(Request(GetStructureBytes(header)));
    std::array<int, 2> descriptors{};
    EXPECT_EQ(socketpair(AF_UNIX, SOCK_SEQPACKET, 0, descriptors.data()), 0);
    device_.Reset(descriptors[0]);
    kernel_.Reset(descriptors[1]);
  }

  // Returns after the replayed request has been handled.
  void ReplayRequests(const std::function<void()>& on_request) {
    const Channel channel(device_.get());
    FakeClient client;
    CallbackHandler handler(on_request);
    const Preloader preloader;
    RequestLoop loop(channel, preloader, &state_file_.state().journal, {}, client, handler, [] {});
    loop.Start(table_, /*fail_pending_requests=*/false);
  }

  SharedStateFile state_file_ = SharedStateFile::Create().value();
  InodeTable table_{&state_file_.state().nodes, {.number = 1, .root = MakeObjectRef("root")}};
  const NodeId directory_id_ =
      table_.AddLookup(table_.GetNode(kRootNodeId), "d", NodeKind::kDirectory, {7, 7}).id;
  FileDescriptor device_;
  FileDescriptor kernel_;
};

TEST_F(RequestReplayTest, RequestForForgottenNodeIsNotReplayed) {
  table_.ForgetLookups(directory_id_, 1);
  int request_count = 0;
  ReplayRequests([&] { ++request_count; });
  EXPECT_EQ(request_count, 0);
}

TEST_F(RequestReplayTest, NodeOutlivesForgetDuringItsReplay) {
  NodeKind kind_during_replay = NodeKind::kFree;
  ReplayRequests([&] {
    table_.ForgetLookups(directory_id_, 1);
    kind_during_replay = table_.GetNode(directory_id_).kind;
  });
  EXPECT_EQ(kind_during_replay, NodeKind::kDirectory);
  EXPECT_EQ(table_.GetNodeCount(), 1);
}

TEST_F(RequestReplayTest, OnlyARequestThatTheKernelWaitsForIsReplayed) {
  if (geteuid() != 0) GTEST_SKIP() << "needs root";
  ReplayRequests([] {});  // Empties the journal.
  const TemporaryDirectory mount_point;
  device_ = MountFileSystem(mount_point.path(), {}).value();
  alignas(fuse_in_header) JournalStorage::ReceiveBuffer buffer{};
  const ssize_t size = read(device_.get(), buffer.data(), buffer.size());
  ASSERT_GT(size, 0);
  const Request init_request(std::span<const char>(buffer.data(), size));
  const auto count_replays = [&] {
    RequestJournal(&state_file_.state().journal).StoreRequest(init_request);
    int request_count = 0;
    ReplayRequests([&] { ++request_count; });
    return request_count;
  };
  EXPECT_EQ(count_replays(), 1);
  EXPECT_EQ(count_replays(), 1) << "the handler sent no reply";
  Channel(device_.get()).SendError(init_request, EPROTO);
  EXPECT_EQ(count_replays(), 0);
  EXPECT_EQ(umount2(mount_point.path().c_str(), MNT_DETACH), 0);
}

}  // namespace
}  // namespace zenith
