#include "base/compression.h"

#define ZSTD_STATIC_LINKING_ONLY  // For ZSTD_c_literalCompressionMode.
#include <zstd.h>

#include <memory>

namespace zenith {

std::string Compress(std::string_view data, int level, bool has_raw_literals) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  const size_t capacity = ZSTD_compressBound(data.size());
  const auto buffer = std::make_unique_for_overwrite<char[]>(capacity);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, level);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_literalCompressionMode,
                         has_raw_literals ? ZSTD_ps_disable : ZSTD_ps_auto);
  const size_t size =
      ZSTD_compress2(context.get(), buffer.get(), capacity, data.data(), data.size());
  ZENITH_CHECK(!ZSTD_isError(size));
  return {buffer.get(), size};
}

Status DecompressInto(std::string_view frame, std::span<char> output) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  const size_t size =
      ZSTD_decompressDCtx(context.get(), output.data(), output.size(), frame.data(), frame.size());
  if (ZSTD_isError(size)) return DataLossError("invalid zstd frame: {}", ZSTD_getErrorName(size));
  if (size != output.size()) {
    return DataLossError("zstd frame holds {} bytes, expected {}", size, output.size());
  }
  return OkStatus();
}

StatusOr<std::string> Decompress(std::string_view frame, size_t content_size) {
  std::string content(content_size, '\0');
  ZENITH_RETURN_IF_ERROR(DecompressInto(frame, content));
  return content;
}

StatusOr<size_t> GetFirstFrameSize(std::string_view data) {
  const size_t frame_size = ZSTD_findFrameCompressedSize(data.data(), data.size());
  if (ZSTD_isError(frame_size)) return DataLossError("incomplete zstd frame");
  return frame_size;
}

StatusOr<std::string> DecompressFirstFrame(std::string_view data, size_t max_content_size) {
  // The error values of ZSTD_getFrameContentSize exceed every size.
  const uint64_t content_size = ZSTD_getFrameContentSize(data.data(), data.size());
  if (content_size > max_content_size) return DataLossError("no zstd frame of a permitted size");
  ZENITH_ASSIGN_OR_RETURN(const size_t frame_size, GetFirstFrameSize(data));
  return Decompress(data.substr(0, frame_size), content_size);
}

}  // namespace zenith
