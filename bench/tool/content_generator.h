#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "absl/functional/function_ref.h"
#include "base/status.h"

namespace zenith::bench {

enum class ContentKind { kText, kBinary, kRandom };

// Generates file content as a random LZ77 stream, so that it compresses about as well as real
// software. The files of one generator share a vocabulary, as those of a package do, and so
// compress better together than alone. Not thread-safe.
class ContentGenerator {
 public:
  using Writer = absl::FunctionRef<Status(std::string_view)>;

  explicit ContentGenerator(uint64_t vocabulary_seed);

  // Passes `size_bytes` of content to `write` in pieces. Stops at its first error.
  Status GenerateFile(ContentKind kind, uint64_t seed, uint64_t size_bytes, Writer write);

 private:
  std::vector<char> buffer_;  // The vocabulary, then one piece.
};

}  // namespace zenith::bench
