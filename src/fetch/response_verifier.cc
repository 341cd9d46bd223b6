#include "fetch/response_verifier.h"

#include <span>

namespace zenith {
namespace {

StatusOr<HttpClientResponse> VerifyResponse(HttpClientResponse response,
                                            std::span<const ObjectRef> expected_parts) {
  std::string_view rest = response.GetBody();
  for (const ObjectRef& part : expected_parts) {
    ZENITH_RETURN_IF_ERROR(VerifyObject(part, rest.substr(0, part.size)));
    rest.remove_prefix(part.size);
  }
  if (!rest.empty()) return DataLossError("the body has {} bytes more than expected", rest.size());
  return response;
}

}  // namespace

void ResponseVerifier::Verify(HttpClientResponse response, std::vector<ObjectRef> expected_parts,
                              bool is_thread_idle, Callback callback) {
  if (is_thread_idle || response.GetBody().size() <= kMaxInlineBytes) {
    return callback(VerifyResponse(std::move(response), expected_parts));
  }
  pool_.Submit([this, response = std::move(response), expected_parts = std::move(expected_parts),
                callback = std::move(callback)]() mutable {
    http_.Post([result = VerifyResponse(std::move(response), expected_parts),
                callback = std::move(callback)]() mutable { callback(std::move(result)); });
  });
}

}  // namespace zenith
