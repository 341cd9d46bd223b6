#include "http/tls_context.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <unistd.h>

namespace zenith {
namespace {

// A statically linked OpenSSL knows only the path of the distribution that built it.
const char* FindSystemCertificates() {
  for (const char* path : {"/etc/ssl/certs/ca-certificates.crt", "/etc/pki/tls/certs/ca-bundle.crt",
                           "/etc/ssl/ca-bundle.pem"}) {
    if (access(path, R_OK) == 0) return path;
  }
  return X509_get_default_cert_file();
}

}  // namespace

Status TlsContext::LoadCertificates() {
  std::shared_ptr<SSL_CTX> context(SSL_CTX_new(TLS_client_method()), SSL_CTX_free);
  if (context == nullptr) return TakeTlsError(nullptr);
  SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION);
  SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER, nullptr);
  SSL_CTX_set_mode(context.get(), SSL_MODE_ENABLE_PARTIAL_WRITE);
  SSL_CTX_set_options(context.get(), SSL_OP_IGNORE_UNEXPECTED_EOF);  // HTTP detects truncation.
  const char* path = ca_file_.empty() ? FindSystemCertificates() : ca_file_.c_str();
  if (SSL_CTX_load_verify_file(context.get(), path) != 1) {
    return UnavailableError("cannot load the certificates in {}: {}", path, TakeTlsError(nullptr));
  }
  context_ = std::move(context);
  return OkStatus();
}

StatusOr<std::shared_ptr<SSL>> TlsContext::CreateSession(int descriptor, const std::string& host) {
  if (context_ == nullptr) ZENITH_RETURN_IF_ERROR(LoadCertificates());
  std::shared_ptr<SSL> session(SSL_new(context_.get()), SSL_free);
  if (session == nullptr || SSL_set_fd(session.get(), descriptor) != 1) {
    return TakeTlsError(nullptr);
  }
  const bool is_address =
      X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(session.get()), host.c_str()) == 1;
  if (!is_address && (SSL_set1_host(session.get(), host.c_str()) != 1 ||
                      SSL_set_tlsext_host_name(session.get(), host.c_str()) != 1)) {
    return TakeTlsError(nullptr);
  }
  SSL_set_connect_state(session.get());
  return session;
}

Status TakeTlsError(const SSL* session) {
  const char* reason = ERR_reason_error_string(ERR_peek_last_error());
  ERR_clear_error();
  if (session != nullptr && SSL_get_verify_result(session) != X509_V_OK) {
    return UnavailableError("the server's certificate is not accepted: {}",
                            X509_verify_cert_error_string(SSL_get_verify_result(session)));
  }
  return UnavailableError("TLS error: {}", reason != nullptr ? reason : "connection lost");
}

}  // namespace zenith
