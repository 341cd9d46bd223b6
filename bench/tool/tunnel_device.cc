#include "bench/tool/tunnel_device.h"

#include <arpa/inet.h>
#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <cstring>
#include <fstream>

#include "base/status.h"

namespace zenith::bench {
namespace {

// Long enough that only the delay line's own queue drops packets.
constexpr int kDeviceQueuePackets = 16'384;

Status CheckCall(int result, const std::string& description) {
  return result < 0 ? ErrnoError(errno, "cannot " + description) : OkStatus();
}

Status SetAddress(int control, uint64_t command, ifreq request, const std::string& address) {
  sockaddr_in socket_address{};
  socket_address.sin_family = AF_INET;
  if (inet_pton(AF_INET, address.c_str(), &socket_address.sin_addr) != 1) {
    return InvalidArgumentError("{} is not an IPv4 address", address);
  }
  std::memcpy(&request.ifr_addr, &socket_address, sizeof(socket_address));
  return CheckCall(ioctl(control, command, &request), "set the address " + address);
}

Status ConfigureDevice(ifreq request, const std::string& local_address,
                       const std::string& peer_address) {
  const FileDescriptor control(socket(AF_INET, SOCK_DGRAM, 0));
  ZENITH_RETURN_IF_ERROR(CheckCall(control.get(), "create a socket"));
  ZENITH_RETURN_IF_ERROR(SetAddress(control.get(), SIOCSIFADDR, request, local_address));
  ZENITH_RETURN_IF_ERROR(SetAddress(control.get(), SIOCSIFDSTADDR, request, peer_address));
  request.ifr_qlen = kDeviceQueuePackets;
  ZENITH_RETURN_IF_ERROR(
      CheckCall(ioctl(control.get(), SIOCSIFTXQLEN, &request), "set the queue size"));
  request.ifr_flags = IFF_UP | IFF_POINTOPOINT | IFF_NOARP;
  return CheckCall(ioctl(control.get(), SIOCSIFFLAGS, &request), "enable the device");
}

}  // namespace

StatusOr<FileDescriptor> CreateTunnelDevice(const std::string& namespace_path,
                                            const std::string& name,
                                            const std::string& local_address,
                                            const std::string& peer_address) {
  const FileDescriptor network_namespace(open(namespace_path.c_str(), O_RDONLY));
  ZENITH_RETURN_IF_ERROR(CheckCall(network_namespace.get(), "open " + namespace_path));
  ZENITH_RETURN_IF_ERROR(
      CheckCall(setns(network_namespace.get(), CLONE_NEWNET), "enter " + namespace_path));

  FileDescriptor device(open("/dev/net/tun", O_RDWR | O_NONBLOCK));
  ZENITH_RETURN_IF_ERROR(CheckCall(device.get(), "open /dev/net/tun"));
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_VNET_HDR;
  ZENITH_RETURN_IF_ERROR(CheckCall(ioctl(device.get(), TUNSETIFF, &request), "create " + name));
  ZENITH_RETURN_IF_ERROR(CheckCall(ioctl(device.get(), TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4),
                                   "enable segmentation offload on " + name));
  ZENITH_RETURN_IF_ERROR(ConfigureDevice(request, local_address, peer_address));
  // TCP shrinks its packets as the round trip grows, and 3 KB packets saturate a delay line at
  // 60 MB/s (journal/benchmark-method.md). Kernels before 5.18 lack this setting.
  std::ofstream("/proc/sys/net/ipv4/tcp_tso_rtt_log") << 20;
  return device;
}

}  // namespace zenith::bench
