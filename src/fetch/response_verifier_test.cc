#include "fetch/response_verifier.h"

#include <future>

#include "base/signing.h"
#include "base/testing/status_matchers.h"

namespace zenith {
namespace {

// The parameters are the size of each of two parts, and `is_thread_idle`.
class ResponseVerifierTest : public ::testing::TestWithParam<std::tuple<size_t, bool>> {
 protected:
  ~ResponseVerifierTest() override { http_->Stop(); }

  StatusOr<HttpClientResponse> VerifyBody(std::string body) {
    const auto promise = std::make_shared<std::promise<StatusOr<HttpClientResponse>>>();
    http_->Post([&, promise] {
      verifier_.Verify({.body = std::move(body)}, {MakeObjectRef(first_), MakeObjectRef(second_)},
                       std::get<bool>(GetParam()),
                       [promise](auto result) { promise->set_value(std::move(result)); });
    });
    return promise->get_future().get();
  }

  const std::string first_ = GenerateRandomBytes(std::get<size_t>(GetParam()));
  const std::string second_ = GenerateRandomBytes(first_.size());
  const std::string body_ = first_ + second_;
  const std::unique_ptr<HttpClient> http_ = HttpClient::Create().value();
  ResponseVerifier verifier_{*http_, 2};
};

TEST_P(ResponseVerifierTest, ReturnsAnIntactResponse) {
  ASSERT_OK_AND_ASSIGN(const HttpClientResponse response, VerifyBody(body_));
  EXPECT_TRUE(response.body == body_);
}

TEST_P(ResponseVerifierTest, RejectsAFlippedBitInAnyPart) {
  for (const size_t offset : {size_t{0}, first_.size() - 1, first_.size(), body_.size() - 1}) {
    std::string body = body_;
    body[offset] ^= 1;
    EXPECT_EQ(VerifyBody(body).status().code(), StatusCode::kDataLoss) << offset;
  }
}

TEST_P(ResponseVerifierTest, RejectsMissingExtraAndReorderedBytes) {
  for (const std::string& body :
       {std::string(), first_, body_.substr(0, body_.size() - 1), body_ + "x", second_ + first_}) {
    EXPECT_EQ(VerifyBody(body).status().code(), StatusCode::kDataLoss) << body.size();
  }
}

INSTANTIATE_TEST_SUITE_P(InlineAndOnThePool, ResponseVerifierTest,
                         ::testing::Combine(::testing::Values(100,
                                                              ResponseVerifier::kMaxInlineBytes),
                                            ::testing::Bool()));

}  // namespace
}  // namespace zenith
