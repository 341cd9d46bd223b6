// Conversion between the server's messages and their HTTP/1.1 bytes. Internal to the server.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "http/message.h"

namespace zenith {

// What the response to a request has to respect.
struct ResponseMode {
  bool keep_alive = false;
  bool omit_body = false;  // The request's method is HEAD.
};

// An incremental parser of the requests on one connection. Not thread-safe.
class RequestParser {
 public:
  RequestParser(uint32_t max_header_bytes, uint64_t max_body_bytes);
  ~RequestParser();

  // Returns how many bytes of `input` it consumed. The caller passes the rest again, with more.
  size_t Parse(std::string_view input);

  // If not 0, the input is invalid and is to be answered with this status and `error_message()`.
  int error_status() const { return error_status_; }
  const std::string& error_message() const { return error_message_; }

  bool IsHeaderDone() const;
  bool IsDone() const;

  // The request so far.
  const HttpRequest& GetRequest() const;

  // Requires IsDone(). Resets the parser for the next request.
  HttpRequest TakeRequest(ResponseMode* mode);

 private:
  class Implementation;

  void ResetImplementation();

  const uint32_t max_header_bytes_;
  const uint64_t max_body_bytes_;
  std::unique_ptr<Implementation> implementation_;
  int error_status_ = 0;
  std::string error_message_;
};

// Replaces `output` with the status line and the header of `response`.
void FormatResponseHeader(const HttpResponse& response, ResponseMode mode, std::string* output);

}  // namespace zenith
