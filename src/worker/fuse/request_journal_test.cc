#include "worker/fuse/request_journal.h"

#include <sys/socket.h>
#include <unistd.h>

#include <thread>

#include "base/testing/status_matchers.h"
#include "worker/daemon/shared_state.h"

namespace zenith {
namespace {

Request ReceiveRequest(std::span<char> buffer, uint32_t opcode, uint64_t unique,
                       const std::string& name) {
  const fuse_in_header header = {.len = static_cast<uint32_t>(sizeof(header) + name.size() + 1),
                                 .opcode = opcode,
                                 .unique = unique};
  (std::string(GetStructureBytes(header)) + name + '\0').copy(buffer.data(), buffer.size());
  return Request(buffer.first(header.len));
}

TEST(RequestJournalTest, RecoversUnansweredRequestsExceptForget) {
  const SharedStateFile state_file = SharedStateFile::Create().value();
  RequestJournal journal(&state_file.state().journal);
  const std::span<char> buffer = journal.PrepareReceiveBuffer(0);
  const size_t answered_slot =
      journal.StoreRequest(ReceiveRequest(buffer, FUSE_LOOKUP, 2, "answered")).value();
  ASSERT_TRUE(journal.StoreRequest(ReceiveRequest(buffer, FUSE_LOOKUP, 4, "deferred")));
  journal.ReleaseSlot(answered_slot);
  RequestJournal::ClearBuffer(buffer);
  ReceiveRequest(journal.PrepareReceiveBuffer(1), FUSE_LOOKUP, 6, "received");
  ReceiveRequest(journal.PrepareReceiveBuffer(2), FUSE_FORGET, 8, "forget");

  // The second mount daemon is killed too, before it answers anything.
  for (int daemon_index = 0; daemon_index < 2; ++daemon_index) {
    RequestJournal next_journal(&state_file.state().journal);
    std::vector<std::string_view> names;
    for (const size_t slot : next_journal.RecoverRequests())
      names.push_back(next_journal.GetRequest(slot).GetName());
    EXPECT_THAT(names, testing::UnorderedElementsAre("deferred", "received"));
  }
}

TEST(RequestJournalTest, RecoveredRequestKeepsItsStoreTime) {
  const SharedStateFile state_file = SharedStateFile::Create().value();
  RequestJournal journal(&state_file.state().journal);
  const Request request = ReceiveRequest(journal.PrepareReceiveBuffer(0), FUSE_LOOKUP, 2, "name");
  const MonotonicTime start_time = GetMonotonicTime();
  const size_t slot = journal.StoreRequest(request).value();
  const MonotonicTime end_time = GetMonotonicTime();

  RequestJournal next_journal(&state_file.state().journal);
  ASSERT_THAT(next_journal.RecoverRequests(), testing::Contains(slot));
  EXPECT_GE(next_journal.GetStoreTime(slot), start_time);
  EXPECT_LE(next_journal.GetStoreTime(slot), end_time);
}

TEST(RequestJournalTest, ListsQueuedRequestsThoughTheQueueIsNeverEmpty) {
  const SharedStateFile state_file = SharedStateFile::Create().value();
  RequestJournal journal(&state_file.state().journal);
  std::array<int, 2> sockets = {};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, sockets.data()), 0);
  const FileDescriptor device(sockets[0]);
  const FileDescriptor kernel(sockets[1]);
  std::atomic<uint64_t> last_unique = 0;
  const auto queue_lookup = [&](uint32_t thread_id) {
    const fuse_in_header header = {
        .len = sizeof(header), .opcode = FUSE_LOOKUP, .unique = last_unique += 2, .pid = thread_id};
    EXPECT_EQ(write(kernel.get(), &header, sizeof(header)), sizeof(header));
  };
  const std::span<char> buffer = journal.PrepareReceiveBuffer(0);
  const auto answer_request = [&] {
    EXPECT_GT(journal.ReceiveRequest(device.get(), buffer), 0);
    const uint32_t thread_id = Request(buffer).header().pid;
    RequestJournal::ClearBuffer(buffer);
    return thread_id;
  };
  // Thread 1 is answered before the listing, 2 during its action, and 3 to 6 later. Only 4 and 5
  // send further requests.
  for (uint32_t thread_id = 1; thread_id <= 6; ++thread_id) queue_lookup(thread_id);
  answer_request();
  std::jthread reader;
  const auto requests = journal.ListRequests(device.get(), [&] {
    answer_request();
    reader = std::jthread([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        if (const uint32_t id = answer_request(); id == 4 || id == 5) queue_lookup(id);
        std::this_thread::yield();
      }
    });
  });
  ASSERT_TRUE(requests.has_value());
  std::vector<uint32_t> sender_ids;
  for (const fuse_in_header& header : *requests) sender_ids.push_back(header.pid);
  EXPECT_THAT(sender_ids, testing::UnorderedElementsAre(2, 3, 4, 5, 6));
}

TEST(RequestRecorderTest, PassesTheInstantOnlyWithMoreRequestsThanCouldBeUnansweredAtIt) {
  RequestRecorder recorder(/*max_background_count=*/2);
  recorder.AddRequest({.opcode = FUSE_LOOKUP, .pid = 1});
  recorder.MarkInstant();
  recorder.AddRequest({.opcode = FUSE_LOOKUP, .pid = 1});
  for (int count = 0; count < 3; ++count) {
    recorder.AddRequest({.opcode = FUSE_LOOKUP, .pid = 0});
    recorder.AddRequest({.opcode = FUSE_READ, .pid = 1});
  }
  EXPECT_FALSE(recorder.HasPassedInstant());
  recorder.AddRequest({.opcode = FUSE_READ, .pid = 1});
  EXPECT_TRUE(recorder.HasPassedInstant());
}

}  // namespace
}  // namespace zenith
