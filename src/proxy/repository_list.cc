#include "proxy/repository_list.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include "base/file_system.h"
#include "base/logging.h"
#include "base/text.h"

namespace zenith {

RepositoryList::RepositoryList(std::string path)
    : path_(std::move(path)),
      initial_urls_(absl::StrSplit(ReadFile(GetRealFileSystem(), path_, kMiB).value_or(""), '\n',
                                   absl::SkipEmpty())) {}

void RepositoryList::Save(std::function<std::vector<std::string>()> list_urls) {
  // If the queue is full, the task in it will list the current URLs.
  thread_.TrySubmit([this, list_urls = std::move(list_urls)] {
    std::vector<std::string> urls = list_urls();
    if (urls == saved_urls_) return;
    const Status status = WriteFileDurably(GetRealFileSystem(), path_, absl::StrJoin(urls, "\n"));
    if (!status.ok()) return LogWarning("cannot record the repositories in use: {}", status);
    saved_urls_ = std::move(urls);
  });
}

}  // namespace zenith
