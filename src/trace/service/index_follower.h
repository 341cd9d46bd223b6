// Keeps a copy of another server's trace index.
#pragma once

#include <stop_token>
#include <string>

#include "http/client.h"
#include "trace/release_map.h"

namespace zenith {

// Not thread-safe.
class TraceIndexFollower {
 public:
  TraceIndexFollower(HttpClient& http, std::string base_url, std::stop_token stop_token)
      : http_(http), base_url_(std::move(base_url)), stop_token_(std::move(stop_token)) {}

  // Updates the copy. Waits for a change for up to 30 s, except in the first call, after an error,
  // and if `is_retry` says that the caller could not use the last result. It paces the requests, so
  // call it in a plain loop. Returns kNotFound if the server does not support traces.
  Status Poll(bool is_retry = false);

  const VersionedIndex& index() const { return index_; }
  bool is_origin() const { return is_origin_; }

 private:
  Status FetchChanges(std::chrono::seconds wait);

  HttpClient& http_;
  const std::string base_url_;
  const std::stop_token stop_token_;
  VersionedIndex index_;
  bool is_origin_ = false;
  bool is_current_ = false;
  Duration poll_interval_{0};
  MonotonicTime last_poll_time_;
};

}  // namespace zenith
