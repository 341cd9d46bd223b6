// The repositories below its allowed URLs that a proxy follows again after a restart.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "proxy/background_writer.h"

namespace zenith {

// The file has one URL per line. An absent or unreadable file is an empty list. Thread-safe.
class RepositoryList {
 public:
  explicit RepositoryList(std::string path);

  const std::vector<std::string>& initial_urls() const { return initial_urls_; }

  // Calls `list_urls` on another thread, and writes its result if that has changed. Never blocks.
  void Save(std::function<std::vector<std::string>()> list_urls);

 private:
  const std::string path_;
  const std::vector<std::string> initial_urls_;
  std::vector<std::string> saved_urls_ = initial_urls_;  // Used by `writer_` only.
  BackgroundWriter writer_{"the repositories in use"};
};

}  // namespace zenith
