// The certificates that the HTTP client trusts. Internal to the client.
#pragma once

#include <openssl/types.h>

#include <memory>
#include <string>

#include "base/status.h"

namespace zenith {

// Loads the certificates at the first use, since that takes longer than a whole mount. Not
// thread-safe.
class TlsContext {
 public:
  // An empty `ca_file` means the system's certificates.
  explicit TlsContext(std::string ca_file) : ca_file_(std::move(ca_file)) {}

  // Returns a client session on `descriptor` that accepts only a certificate for `host`.
  StatusOr<std::shared_ptr<SSL>> CreateSession(int descriptor, const std::string& host);

 private:
  Status LoadCertificates();

  const std::string ca_file_;
  std::shared_ptr<SSL_CTX> context_;
};

// Describes, and clears, this thread's last error of OpenSSL. `session` may be null.
Status TakeTlsError(const SSL* session);

}  // namespace zenith
