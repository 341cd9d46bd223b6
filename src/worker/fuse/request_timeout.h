// Since Linux 6.15, the kernel aborts a connection on which a request is unanswered for too long.
// The limit is fixed at INIT, from the reply and the sysctls fs.fuse.default_request_timeout and
// fs.fuse.max_request_timeout.
#pragma once

#include <linux/fuse.h>

#include <cstdint>

namespace zenith {

// If the kernel would apply a default timeout, makes `reply` ask for the longest one instead.
void RequestMaxTimeout(const fuse_init_in& offer, fuse_init_out& reply);

// Returns the limit of a connection whose INIT is answered now, with or without RequestMaxTimeout.
// UINT64_MAX is no limit.
uint64_t ReadRequestTimeoutSeconds(bool is_max_requested);

}  // namespace zenith
