// Conversion between the client's messages and their HTTP/1.1 bytes. Internal to the client.
#pragma once

#include <memory>
#include <span>

#include "base/status.h"
#include "http/client.h"

namespace zenith {

// Returns the request line and the header, with `range` instead of that of `request`.
std::string FormatRequestHeader(const HttpClientRequest& request,
                                const std::optional<ByteRange>& range);

// An incremental parser of the response to `request`, which must outlive it. A body of known size
// is received in place. Not thread-safe.
class ResponseParser {
 public:
  explicit ResponseParser(const HttpClientRequest& request);
  ~ResponseParser();

  // Returns where the next input belongs. Requires !is_done().
  std::span<char> PrepareInput();
  // Parses the first `size` bytes of that span. Zero means the end of the input.
  Status CommitInput(size_t size);

  bool has_header() const { return has_header_; }  // Of the final response.
  bool is_done() const { return is_done_; }
  bool is_connection_reusable() const { return is_connection_reusable_; }
  std::optional<uint64_t> content_length() const { return content_length_; }
  uint64_t GetBodyBytes() const { return is_in_place_ ? in_place_bytes_ : response_.body.size(); }
  // The status and the headers so far.
  const HttpClientResponse& response() const { return response_; }

  // Returns the response with as much of its body as has arrived.
  HttpClientResponse TakeResponse();

 private:
  class Implementation;

  void BeginMessage();
  Status ParseInput();
  Status HandleHeader();
  Status CheckBodySize(uint64_t size);

  const HttpClientRequest& request_;
  std::unique_ptr<Implementation> implementation_;
  HttpClientResponse response_;
  std::string input_;  // The first `input_size_` bytes are received but not parsed.
  size_t input_size_ = 0;
  std::optional<uint64_t> content_length_;
  std::shared_ptr<char[]> pooled_body_;  // If set, it replaces `response_.body`.
  uint64_t in_place_bytes_ = 0;
  int interim_count_ = 0;
  bool has_header_ = false;
  bool is_in_place_ = false;
  bool is_done_ = false;
  bool is_connection_reusable_ = false;
};

}  // namespace zenith
