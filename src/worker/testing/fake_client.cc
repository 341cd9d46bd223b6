#include "worker/testing/fake_client.h"

#include "base/json.h"
#include "catalog/tree_builder.h"

namespace zenith {
namespace {

struct FakeDirectory {
  std::map<std::string, FakeTree> subdirectories;
  FakeTree files;
  ExtendedAttributes attributes;
};

FakeDirectory SplitTree(const FakeTree& tree) {
  FakeDirectory directory;
  for (const auto& [path, content] : tree) {
    const size_t slash = path.find('/');
    if (slash != std::string::npos) {
      directory.subdirectories[path.substr(0, slash)][path.substr(slash + 1)] = content;
    } else if (IsUserAttribute(path)) {
      directory.attributes[path] = content;
    } else if (!path.empty()) {
      directory.files[path] = content;
    }
  }
  return directory;
}

Entry MakeLeafEntry(const std::string& name, const std::string& content) {
  if (content.starts_with("->")) return MakeSymlinkEntry(name, content.substr(2));
  Entry file = {
      .name = name, .mode = 0644, .size = content.size(), .content_hash = ComputeHash(content)};
  if (!content.empty()) file.extents.push_back({.length = content.size()});
  return file;
}

// NOLINTNEXTLINE(misc-no-recursion): test trees are shallow.
void AddDirectory(TreeBuilder& builder, const std::string& name, const FakeTree& tree,
                  Timestamp mtime) {
  const FakeDirectory directory = SplitTree(tree);
  Entry entry = MakeDirectoryEntry(name, mtime);
  entry.SetAttributes(directory.attributes);
  ZENITH_CHECK(builder.BeginDirectory(std::move(entry)).ok());
  std::set<std::string> names;
  for (const auto& [child_name, subtree] : directory.subdirectories) names.insert(child_name);
  for (const auto& [child_name, content] : directory.files) names.insert(child_name);
  for (const std::string& child_name : names) {
    if (const auto file = directory.files.find(child_name); file != directory.files.end()) {
      ZENITH_CHECK(builder.AddEntry(MakeLeafEntry(child_name, file->second)).ok());
    } else {
      AddDirectory(builder, child_name, directory.subdirectories.at(child_name), mtime);
    }
  }
  ZENITH_CHECK(builder.EndDirectory().ok());
}

}  // namespace

Revision FakeClient::Publish(const FakeTree& tree, int64_t directory_mtime_seconds) {
  TreeBuilder builder(store_.GetWriter());
  AddDirectory(builder, "", tree, {.seconds = directory_mtime_seconds});
  const ObjectRef root = builder.Finish().value();
  const MutexLock lock(mutex_);
  for (const auto& [path, content] : tree) contents_[ComputeHash(content)] = content;
  const uint64_t number = revisions_.empty() ? 1 : revisions_.rbegin()->first + 1;
  return revisions_[number] = {.number = number, .root = root};
}

void FakeClient::ExpireRevision(uint64_t number) {
  const MutexLock lock(mutex_);
  const ObjectRef root = revisions_.extract(number).mapped().root;
  expired_roots_.insert(root);
  blocking_reader_.cache()->Erase(root);
}

void FakeClient::SetFetchHook(FetchHook hook) {
  const MutexLock lock(mutex_);
  fetch_hook_ = std::move(hook);
}

std::vector<std::string> FakeClient::GetIoErrors() const {
  const MutexLock lock(mutex_);
  return io_errors_;
}

Revision FakeClient::GetAdoptedRevision() const {
  const MutexLock lock(mutex_);
  return revisions_.rbegin()->second;
}

Status FakeClient::CheckRevocations() const {
  const uint64_t number = voided_number_;
  return number == 0 ? OkStatus() : FailedPreconditionError("revision {} is voided", number);
}

StatusOr<Revision> FakeClient::FindRevision(uint64_t number) {
  const MutexLock lock(mutex_);
  if (!revisions_.contains(number)) return NotFoundError("no revision {}", number);
  return revisions_.at(number);
}

StatusOr<std::string> FakeClient::LoadCatalog(const ObjectRef& catalog) {
  ZENITH_RETURN_IF_ERROR(Fetch(catalog, ""));
  return store_.GetLoader()(catalog);
}

TreeReader FakeClient::MakeReader(LoadContext& loads) {
  const auto load = [this, &loads](const ObjectRef& catalog) {
    return loads.AwaitTask<std::string>(catalog.hash.ToHex(),
                                        std::bind_front(&ThreadPool::TrySubmit, &fetch_pool_),
                                        [this, catalog] { return LoadCatalog(catalog); });
  };
  return TreeReader(load, blocking_reader_.cache());
}

Status FakeClient::Read(const Access& read, std::span<char> output, LoadContext& loads) {
  const ObjectRef& root = read.tree.revision.root;
  const auto fetch = [this, root, path = std::string(read.path)]() -> StatusOr<std::monostate> {
    ZENITH_RETURN_IF_ERROR(Fetch(root, path));
    return std::monostate();
  };
  ZENITH_RETURN_IF_ERROR(
      loads
          .AwaitTask<std::monostate>("content of " + root.hash.ToHex(),
                                     std::bind_front(&ThreadPool::TrySubmit, &fetch_pool_), fetch)
          .status());
  const MutexLock lock(mutex_);
  contents_.at(read.entry->content_hash).copy(output.data(), output.size(), read.offset);
  return OkStatus();
}

void FakeClient::ReportIoError(std::string_view path, const Status& error, uint32_t /*user_id*/) {
  const MutexLock lock(mutex_);
  io_errors_.push_back(fmt::format("{}: {}", path, error));
}

nlohmann::json FakeClient::GetStatus() const { return {{"recent_errors", GetIoErrors()}}; }

Status FakeClient::Fetch(const ObjectRef& object, std::string_view path) {
  MutexLock lock(mutex_);
  if (expired_roots_.contains(object)) return UnavailableError("no replica has {}", object.hash);
  const FetchHook hook = fetch_hook_;
  lock.unlock();
  return hook ? hook(path) : OkStatus();
}

}  // namespace zenith
