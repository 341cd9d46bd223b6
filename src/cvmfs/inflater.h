#pragma once

#include <absl/functional/function_ref.h>
#include <zlib.h>

#include <string_view>

#include "base/status.h"

namespace zenith::cvmfs {

// Decompresses one zlib stream that arrives in parts. Not thread-safe.
class Inflater {
 public:
  Inflater() : result_(inflateInit(&stream_)) {}
  Inflater(const Inflater&) = delete;
  Inflater& operator=(const Inflater&) = delete;
  ~Inflater() { inflateEnd(&stream_); }

  // Returns kDataLoss for invalid data, or the first error of `write`.
  Status Inflate(std::string_view input, absl::FunctionRef<Status(std::string_view)> write);
  bool is_finished() const { return result_ == Z_STREAM_END; }

 private:
  z_stream stream_{};
  int result_;
};

}  // namespace zenith::cvmfs
