#include "bench/tool/content_generator.h"

#include <algorithm>
#include <cstring>

#include "base/status.h"
#include "bench/tool/random.h"

namespace zenith::bench {
namespace {

constexpr size_t kVocabularyBytes = 2048;
constexpr size_t kPieceBytes = 128 * 1024;
constexpr size_t kMaxMatchBytes = 64;
// Copies have a fixed size and may write this far past the end of a piece.
constexpr size_t kPaddingBytes = sizeof(uint64_t) + kMaxMatchBytes;

// Eight characters from the 32 that follow '`' in ASCII.
uint64_t ToLetters(uint64_t bits) { return (bits & 0x1f1f1f1f1f1f1f1f) | 0x6060606060606060; }

// Fills buffer[kVocabularyBytes, end) with literals and copies of earlier bytes.
void FillPiece(ContentKind kind, Random& random, char* buffer, size_t end) {
  const bool is_text = kind == ContentKind::kText;
  for (size_t position = kVocabularyBytes; position < end;) {
    const uint64_t literals = is_text ? ToLetters(random.Next()) : random.Next();
    std::memcpy(buffer + position, &literals, sizeof(literals));
    if (kind == ContentKind::kRandom) {
      position += sizeof(literals);
      continue;
    }
    const uint64_t bits = random.Next();
    position += bits & 7;
    // Distances are log-uniform from 64 B to 128 KiB. Those beyond the start use the vocabulary.
    const size_t distance = kMaxMatchBytes + ((bits >> 8) & ((1U << (6 + (bits >> 32) % 12)) - 1));
    const size_t source =
        distance <= position ? position - distance : distance % (kVocabularyBytes - kMaxMatchBytes);
    std::memcpy(buffer + position, buffer + source, kMaxMatchBytes);
    position += 4 + (bits >> 56) % (is_text ? 44 : 28);
  }
}

}  // namespace

ContentGenerator::ContentGenerator(uint64_t vocabulary_seed)
    : buffer_(kVocabularyBytes + kPieceBytes + kPaddingBytes) {
  Random random(vocabulary_seed);
  for (size_t position = 0; position < kVocabularyBytes; position += sizeof(uint64_t)) {
    const uint64_t letters = ToLetters(random.Next());
    std::memcpy(&buffer_[position], &letters, sizeof(letters));
  }
}

Status ContentGenerator::GenerateFile(ContentKind kind, uint64_t seed, uint64_t size_bytes,
                                      Writer write) {
  Random random(seed);
  for (uint64_t offset = 0; offset < size_bytes; offset += kPieceBytes) {
    const size_t piece_bytes = std::min<uint64_t>(kPieceBytes, size_bytes - offset);
    FillPiece(kind, random, buffer_.data(), kVocabularyBytes + piece_bytes);
    ZENITH_RETURN_IF_ERROR(write({&buffer_[kVocabularyBytes], piece_bytes}));
  }
  return OkStatus();
}

}  // namespace zenith::bench
