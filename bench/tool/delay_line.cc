#include "bench/tool/delay_line.h"

#include <poll.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdio>
#include <deque>
#include <future>
#include <string_view>
#include <thread>

#include "base/status.h"
#include "bench/tool/tunnel_device.h"

namespace zenith::bench {
namespace {

using Clock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;

constexpr size_t kMaxPacketBytes = kTunnelHeaderBytes + 65'536;
constexpr size_t kMaxReadsPerWakeup = 32;
constexpr double kMinQueueS = 0.02;
// A 1,500-byte segment carries 1,448 bytes of data and occupies 1,538 on an Ethernet link.
constexpr double kWireBitsPerByte = 8.0 * 1538 / 1448;

Clock::duration ToDuration(double seconds) {
  return std::chrono::duration_cast<Clock::duration>(Seconds(seconds));
}

// Returns the request line at the start of an IPv4 packet's TCP payload, and the value of any
// Range header after a space. Otherwise returns an empty string.
std::string DescribeRequest(std::string_view packet) {
  constexpr size_t kMinHeaderBytes = 20;
  if (packet.size() < 2 * kMinHeaderBytes || packet[0] != 0x45 || packet[9] != 6) return {};
  const size_t tcp_header_bytes = (static_cast<uint8_t>(packet[kMinHeaderBytes + 12]) >> 4) * 4UL;
  packet.remove_prefix(std::min(packet.size(), kMinHeaderBytes + tcp_header_bytes));
  if (!packet.starts_with("GET /") && !packet.starts_with("GET http://")) return {};
  const std::string_view line = packet.substr(0, packet.find("\r\n"));
  if (!line.ends_with(" HTTP/1.1")) return {};
  constexpr std::string_view kRangeField = "\r\nRange: ";
  const size_t range_offset = packet.find(kRangeField);
  if (range_offset == std::string_view::npos) return std::string(line);
  packet.remove_prefix(range_offset + kRangeField.size());
  return fmt::format("{} {}", line, packet.substr(0, packet.find("\r\n")));
}

// One direction of the link.
class PacketQueue {
 public:
  PacketQueue(const DelayLineOptions& options, int input, int output)
      : options_(options), input_(input), output_(output) {}

  Status ForwardPackets() {
    prctl(PR_SET_TIMERSLACK, 1000);  // In nanoseconds; the default adds up to 50 us to each delay.
    while (true) {
      ZENITH_RETURN_IF_ERROR(ReceivePackets());
      const Clock::time_point now = Clock::now();
      for (; !packets_.empty() && packets_.front().delivery_time <= now; packets_.pop_front()) {
        // A write fails while the device is down. The packet is then lost, as in a partition.
        std::ignore = write(output_, packets_.front().bytes.data(), packets_.front().bytes.size());
      }
      const int64_t wait_ns =
          packets_.empty() ? 0
                           : std::chrono::nanoseconds(packets_.front().delivery_time - now).count();
      const timespec timeout = {wait_ns / 1'000'000'000, wait_ns % 1'000'000'000};
      pollfd readable = {input_, POLLIN, 0};
      ppoll(&readable, 1, packets_.empty() ? nullptr : &timeout, nullptr);
    }
  }

 private:
  struct Packet {
    Clock::time_point delivery_time;
    std::string bytes;
  };

  Status ReceivePackets() {
    for (size_t count = 0; count < kMaxReadsPerWakeup; ++count) {
      const ssize_t size = read(input_, buffer_.data(), buffer_.size());
      if (size < 0 && errno == EAGAIN) break;
      if (size < 0) return ErrnoError(errno, "cannot read " + options_.device_name);
      EnqueuePacket({buffer_.data(), static_cast<size_t>(size)});
    }
    return OkStatus();
  }

  void EnqueuePacket(std::string_view bytes) {
    const Clock::time_point now = Clock::now();
    const double round_trip_s = options_.round_trip_ms / 1000;
    if (link_idle_time_ - now > ToDuration(std::max(round_trip_s, kMinQueueS))) return;
    link_idle_time_ = std::max(link_idle_time_, now);
    if (options_.mbit_per_s > 0) {
      link_idle_time_ += ToDuration(static_cast<double>(bytes.size()) * kWireBitsPerByte /
                                    (options_.mbit_per_s * 1e6));
    }
    packets_.push_back({link_idle_time_ + ToDuration(round_trip_s / 2), std::string(bytes)});
    if (!options_.log_requests) return;
    if (const std::string line = DescribeRequest(bytes.substr(kTunnelHeaderBytes)); !line.empty()) {
      fmt::print("{:.4f} {}\n", Seconds(now.time_since_epoch()).count(), line);
      std::fflush(stdout);
    }
  }

  const DelayLineOptions options_;
  const int input_;
  const int output_;
  std::array<char, kMaxPacketBytes> buffer_{};
  // Bounded by the rate limit and the queue time or, without a limit, by the senders' windows.
  std::deque<Packet> packets_;
  Clock::time_point link_idle_time_;  // When the last queued packet has been transmitted.
};

}  // namespace

Status RunDelayLine(const DelayLineOptions& options) {
  std::array<FileDescriptor, 2> devices;
  for (size_t side = 0; side < 2; ++side) {
    // In a new thread, so that /proc/self/ns/net keeps naming the original namespace.
    ZENITH_ASSIGN_OR_RETURN(
        devices.at(side),
        std::async(std::launch::async, CreateTunnelDevice, options.namespace_paths[side],
                   options.device_name, options.addresses[side], options.addresses[1 - side])
            .get());
  }
  std::puts("ready");
  std::fflush(stdout);
  // The reverse direction fails only when its device is deleted, which also ends the link.
  std::thread([options, input = devices[1].get(), output = devices[0].get()] {
    PacketQueue(options, input, output).ForwardPackets().IgnoreError();
  }).detach();
  return PacketQueue(options, devices[0].get(), devices[1].get()).ForwardPackets();
}

}  // namespace zenith::bench
