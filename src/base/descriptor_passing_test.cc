#include "base/descriptor_passing.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/socket.h>

#include <array>
#include <cstring>

namespace zenith {
namespace {

TEST(DescriptorPassingTest, ReceiverKeepsOnlyTheFirstDescriptor) {
  std::array<int, 2> descriptors = {};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, descriptors.data()), 0);
  const FileDescriptor sender(descriptors[0]);
  const FileDescriptor receiver(descriptors[1]);
  ASSERT_EQ(pipe2(descriptors.data(), O_NONBLOCK | O_CLOEXEC), 0);
  const FileDescriptor pipe_reader(descriptors[0]);
  FileDescriptor pipe_writer(descriptors[1]);

  char byte = 0;
  iovec part = {&byte, sizeof(byte)};
  descriptors.fill(pipe_writer.get());
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(descriptors))> buffer{};
  const msghdr message = {.msg_iov = &part,
                          .msg_iovlen = 1,
                          .msg_control = buffer.data(),
                          .msg_controllen = buffer.size()};
  cmsghdr* control = CMSG_FIRSTHDR(&message);
  control->cmsg_len = CMSG_LEN(sizeof(descriptors));
  control->cmsg_level = SOL_SOCKET;
  control->cmsg_type = SCM_RIGHTS;
  std::memcpy(CMSG_DATA(control), descriptors.data(), sizeof(descriptors));
  ASSERT_EQ(sendmsg(sender.get(), &message, 0), 1);
  pipe_writer.Reset();

  FileDescriptor received;
  ASSERT_EQ(ReceiveWithDescriptor(receiver.get(), {&part, 1}, received), 1);
  EXPECT_EQ(read(pipe_reader.get(), &byte, 1), -1);
  received.Reset();
  EXPECT_EQ(read(pipe_reader.get(), &byte, 1), 0) << "a copy of pipe_writer is still open";
}

}  // namespace
}  // namespace zenith
