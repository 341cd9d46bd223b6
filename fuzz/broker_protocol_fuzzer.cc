// Sends packets to the broker's parser and file service, on a cache in a temporary directory. No
// request may open or change a file outside the cache's subdirectories.
#include <fcntl.h>
#include <sys/socket.h>

#include <array>
#include <filesystem>
#include <fstream>

#include "base/descriptor_passing.h"
#include "worker/privilege/broker_file_service.h"

namespace zenith {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxPacketBytes = 16 << 10;

std::array<FileDescriptor, 2> CreateSocketPair(int type) {
  std::array<int, 2> sockets = {};
  ZENITH_CHECK(socketpair(AF_UNIX, type, 0, sockets.data()) == 0);
  return {FileDescriptor(sockets[0]), FileDescriptor(sockets[1])};
}

// A cache, with a protected file inside it and one beside it, and links to both.
class TestCache {
 public:
  TestCache() {
    std::string directory = fs::canonical(fs::temp_directory_path()) / "zenith-fuzz-XXXXXX";
    ZENITH_CHECK(mkdtemp(directory.data()) != nullptr);
    root_ = directory;
    fs::create_directories(GetPath() / "data-0");
    for (const fs::path& path : ListProtectedPaths()) {
      std::ofstream(path) << 1;
    }
    fs::create_symlink("../../outside", GetPath() / "data-0/a");
    fs::create_symlink("..", GetPath() / "data-0/b");
  }
  ~TestCache() { fs::remove_all(root_); }

  fs::path GetPath() const { return root_ / "cache"; }
  std::array<fs::path, 2> ListProtectedPaths() const {
    return {root_ / "outside", GetPath() / "mount.toml"};
  }

 private:
  fs::path root_;
};

// The text of the request is appended to `prefix`, so it starts in the temporary directory.
void CheckRequest(std::string packet, std::string_view prefix) {
  const auto [client, broker] = CreateSocketPair(SOCK_SEQPACKET);
  const auto [reply_reader, reply_writer] = CreateSocketPair(SOCK_STREAM);
  iovec part = {packet.data(), std::min(packet.size(), kMaxPacketBytes)};
  ZENITH_CHECK(SendWithDescriptor(client.get(), {&part, 1}, reply_writer.get()));
  FileDescriptor reply_socket;
  std::optional<BrokerRequest> request = ReceiveBrokerRequest(broker.get(), reply_socket);
  if (!request) return;

  const TestCache cache;
  request->text.insert(0, cache.GetPath() / prefix);
  // Only the files of this test may be at risk if the service has a fault.
  const fs::path path = fs::path(request->text).lexically_normal();
  if (!path.string().starts_with(cache.GetPath().parent_path().string() + '/')) return;
  const StatusOr<BrokerReply> sent = BrokerFileService(cache.GetPath()).HandleRequest(*request);
  SendBrokerReply(reply_socket.get(), sent);
  const StatusOr<BrokerReply> reply = ReceiveBrokerReply(reply_reader.get());
  ZENITH_CHECK(reply.ok() == sent.ok() && (!reply.ok() || reply->bytes == sent->bytes));
  for (const fs::path& protected_path : cache.ListProtectedPaths()) {
    ZENITH_CHECK(fs::file_size(protected_path) == 1);
    if (!reply.ok() || !reply->descriptor.is_valid()) continue;
    const fs::path opened_path = fmt::format("/proc/self/fd/{}", reply->descriptor.get());
    ZENITH_CHECK(!fs::equivalent(opened_path, protected_path));
  }
}

}  // namespace
}  // namespace zenith

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  // Random mutations rarely produce a valid header, so the first two bytes also stand for one.
  if (size < 2) return 0;
  const std::string input(data, size);
  zenith::CheckRequest(input, "");
  constexpr std::array<uint32_t, 4> kFlags = {O_RDONLY, O_RDWR, O_WRONLY | O_CREAT | O_TRUNC,
                                              O_DIRECTORY};
  const std::array<uint32_t, 3> header = {static_cast<uint8_t>(data[0]) % 8U, kFlags[data[1] & 3],
                                          0644};
  const std::string packet =
      std::string(reinterpret_cast<const char*>(header.data()), sizeof(header)) + input.substr(2);
  zenith::CheckRequest(packet, (data[1] & 4) != 0 ? "data-0/" : "");
  return 0;
}
