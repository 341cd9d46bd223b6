#include "proxy/repository_list.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include "base/file_system.h"
#include "base/text.h"

namespace zenith {

RepositoryList::RepositoryList(std::string path)
    : path_(std::move(path)),
      initial_urls_(absl::StrSplit(ReadFile(GetRealFileSystem(), path_, kMiB).value_or(""), '\n',
                                   absl::SkipEmpty())) {}

void RepositoryList::Save(std::function<std::vector<std::string>()> list_urls) {
  writer_.SubmitWrite([this, list_urls = std::move(list_urls)] {
    std::vector<std::string> urls = list_urls();
    if (urls == saved_urls_) return OkStatus();
    Status status = WriteFileDurably(GetRealFileSystem(), path_, absl::StrJoin(urls, "\n"));
    if (status.ok()) saved_urls_ = std::move(urls);
    return status;
  });
}

}  // namespace zenith
