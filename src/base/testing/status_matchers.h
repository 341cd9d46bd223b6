// GoogleTest assertions for Status and StatusOr.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/status.h"

namespace zenith {

inline Status ToStatus(const Status& status) { return status; }
template <typename T>
Status ToStatus(const StatusOr<T>& result) {
  return result.status();
}

// EXPECT_THAT(Parse(text), HasError(StatusCode::kDataLoss, "truncated"));
MATCHER_P2(HasError, code, substring, "") {
  const Status status = ToStatus(arg);
  *result_listener << "status is " << status;
  return status.code() == code && GetMessage(status).find(substring) != std::string_view::npos;
}

}  // namespace zenith

#define EXPECT_OK(...) EXPECT_EQ(::zenith::ToStatus(__VA_ARGS__), ::absl::OkStatus())
#define ASSERT_OK(...) ASSERT_EQ(::zenith::ToStatus(__VA_ARGS__), ::absl::OkStatus())
#define ASSERT_OK_AND_ASSIGN(target, ...) \
  ASSERT_OK_AND_ASSIGN_USING(ZENITH_CONCAT(zenith_result_, __COUNTER__), target, __VA_ARGS__)
#define ASSERT_OK_AND_ASSIGN_USING(result, target, ...) \
  auto result = (__VA_ARGS__);                          \
  ASSERT_OK(result);                                    \
  target = *std::move(result)
