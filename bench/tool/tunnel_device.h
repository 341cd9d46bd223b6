#pragma once

#include <string>

#include "base/file_descriptor.h"
#include "base/status.h"

namespace zenith::bench {

// Each packet on a tunnel device starts with a virtio header of this size. With it the kernel
// passes up to 64 KiB of TCP segments in one packet, while TCP still counts 1,500-byte segments.
inline constexpr size_t kTunnelHeaderBytes = 10;

// Creates the point-to-point TUN device `name` in the network namespace file `namespace_path`,
// and returns its non-blocking descriptor. The device exists until that is closed. Leaves the
// calling thread in that namespace, and makes TCP there use the largest offloaded packets.
StatusOr<FileDescriptor> CreateTunnelDevice(const std::string& namespace_path,
                                            const std::string& name,
                                            const std::string& local_address,
                                            const std::string& peer_address);

}  // namespace zenith::bench
