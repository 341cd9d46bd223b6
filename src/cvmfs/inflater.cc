#include "cvmfs/inflater.h"

#include <array>

#include "base/text.h"

namespace zenith::cvmfs {

Status Inflater::Inflate(std::string_view input,
                         absl::FunctionRef<Status(std::string_view)> write) {
  std::array<char, 64 * kKiB> buffer;
  stream_.next_in = reinterpret_cast<Bytef*>(const_cast<char*>(input.data()));
  stream_.avail_in = input.size();
  while (result_ == Z_OK) {
    stream_.next_out = reinterpret_cast<Bytef*>(buffer.data());
    stream_.avail_out = buffer.size();
    const int result = inflate(&stream_, Z_NO_FLUSH);
    if (result == Z_BUF_ERROR) return OkStatus();  // It needs more input.
    result_ = result;
    ZENITH_RETURN_IF_ERROR(write({buffer.data(), buffer.size() - stream_.avail_out}));
  }
  return is_finished() ? OkStatus() : DataLossError("zlib reports {}", Quote(zError(result_)));
}

}  // namespace zenith::cvmfs
