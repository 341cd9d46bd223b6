// The signed, line-oriented text that manifests and key lists share:
//
//   KIND VERSION
//   KEY VALUE...
//   signature PUBLIC_KEY SIGNATURE
//
// Each signature covers every byte before the first signature line.
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/signing.h"
#include "format/object_ref.h"

namespace zenith {

class SignedTextWriter {
 public:
  SignedTextWriter(std::string_view kind, uint64_t version) { AddLine("{} {}", kind, version); }

  // Values must be non-empty and hold no space or control character; see PercentEncode.
  template <typename... Args>
  void AddLine(fmt::format_string<Args...> format, Args&&... args) {
    body_ += fmt::format(format, std::forward<Args>(args)...) + "\n";
  }
  void AddObjectRef(std::string_view key, const ObjectRef& object) {
    AddLine("{} {} {}", key, object.hash, object.size);
  }

  std::string Sign(const std::vector<const PrivateKey*>& keys) const;

 private:
  std::string body_;
};

// Points into the parsed bytes. Unknown keys are ignored. The getters return a default value on
// an error and record the first one, so a caller checks status() once at the end.
class SignedTextReader {
 public:
  using Values = std::vector<std::string_view>;

  // Verifies every signature against the key on its line.
  static StatusOr<SignedTextReader> Parse(std::string_view bytes, std::string_view kind,
                                          uint64_t max_version, uint64_t max_bytes);

  // Returns the lines with `key`, each of which must have at least `value_count` values.
  std::vector<Values> GetLines(std::string_view key, size_t value_count);
  // The key must appear exactly once.
  Values GetLine(std::string_view key, size_t value_count);
  bool HasKey(std::string_view key) const { return lines_.contains(key); }
  uint64_t GetNumber(std::string_view key) { return ParseNumber(GetLine(key, 1)[0]); }
  ObjectRef GetObjectRef(std::string_view key);

  uint64_t ParseNumber(std::string_view value);
  PublicKey ParsePublicKey(std::string_view value);
  std::string ParsePercentEncoded(std::string_view value);
  // Records `error` as kDataLoss, unless it is OK.
  void RecordError(const Status& error);

  uint64_t version() const { return version_; }
  const std::vector<PublicKey>& signers() const { return signers_; }
  const Status& status() const { return status_; }

 private:
  Status ParseLine(std::string_view line, std::string_view signed_bytes);

  std::string_view kind_;
  uint64_t version_ = 0;
  std::multimap<std::string_view, Values> lines_;
  std::vector<PublicKey> signers_;
  Status status_;
};

}  // namespace zenith
