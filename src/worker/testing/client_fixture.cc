#include "worker/testing/client_fixture.h"

#include "catalog/tree_builder.h"
#include "worker/content/file_reader.h"

namespace zenith {

ClientFixture::ClientFixture()
    : options_{.fetch = {.replica_urls = {replica_.url()}, .timeout = std::chrono::seconds(60)},
               .trusted_root = repository_.root_key.public_key(),
               .cache_directory = directory_.GetPath("cache")},
      writer_([this](const ObjectRef&, std::string bytes) {
        repository_.AddObject(std::move(bytes));
        return OkStatus();
      }),
      reader_([this](const ObjectRef& object) {
        return repository_.FindObject(object.hash).value();
      }) {}

std::map<TreePath, Entry> ClientFixture::StoreContent(const TestFiles& files) {
  std::map<TreePath, Entry> entries;
  std::map<TreePath, std::string_view> sorted_files;
  for (const auto& [path, content] : files) sorted_files[ParseTreePath(path).value()] = content;
  std::string pack;
  std::vector<BlockRef*> pack_blocks;
  const auto finish_pack = [&] {
    const ObjectRef object = repository_.AddObject(std::exchange(pack, {}));
    packs_.insert(object.hash);
    for (BlockRef* block : std::exchange(pack_blocks, {})) block->pack = object;
  };
  for (const auto& [path, content] : sorted_files) {
    Entry& entry = entries[path];
    if (content.starts_with(kSymlinkPrefix)) {
      entry = MakeSymlinkEntry(path.back(), std::string(content.substr(kSymlinkPrefix.size())));
      continue;
    }
    entry = {.name = path.back(), .mode = 0644, .size = content.size()};
    entry.content_hash = ComputeHash(content);
    entry.extents.resize((content.size() + kBlockBytes - 1) / kBlockBytes);
    for (size_t index = 0; index < entry.extents.size(); ++index) {
      const std::string_view piece = content.substr(index * kBlockBytes, kBlockBytes);
      Extent& extent = entry.extents[index];
      extent.length = piece.size();
      if (piece.find_first_not_of('\0') == std::string_view::npos) continue;
      const std::string stored = EncodeBlock(piece, 1);
      extent.block = {.pack_offset = static_cast<uint32_t>(pack.size()),
                      .stored_size = static_cast<uint32_t>(stored.size()),
                      .content_size = static_cast<uint32_t>(piece.size()),
                      .hash = ComputeHash(stored)};
      pack += stored;
      pack_blocks.push_back(&*extent.block);
      if (pack_blocks.size() == kBlocksPerPack) finish_pack();
    }
  }
  if (!pack.empty()) finish_pack();
  return entries;
}

std::string ClientFixture::BuildRevision(const TestFiles& files, const std::string& tag) {
  TreeBuilder builder(writer_);
  EXPECT_OK(builder.BeginDirectory(MakeDirectoryEntry("root")));
  TreePath open_path;
  for (auto& [path, entry] : StoreContent(files)) {
    for (; !HasPathPrefix(path, open_path); open_path.pop_back()) EXPECT_OK(builder.EndDirectory());
    while (open_path.size() + 1 < path.size()) {
      open_path.push_back(path[open_path.size()]);
      EXPECT_OK(builder.BeginDirectory(MakeDirectoryEntry(open_path.back())));
    }
    EXPECT_OK(builder.AddEntry(std::move(entry)));
  }
  for (size_t depth = 0; depth <= open_path.size(); ++depth) EXPECT_OK(builder.EndDirectory());
  root_ = builder.Finish().value();
  const uint64_t revision = next_revision_++;
  EXPECT_OK(index_.AddRevision(writer_, {.revision = revision, .root = root_}));
  if (!tag.empty()) {
    EXPECT_OK(index_.SetTag(writer_, tag, revision));
  }
  return repository_.SignManifest(revision, root_, index_.Write(writer_).value());
}

void ClientFixture::Publish(const TestFiles& files, const std::string& tag) {
  const std::string manifest = BuildRevision(files, tag);
  replica_.SetManifest(manifest);
  proxy_.SetManifest(manifest);
}

Status ClientFixture::OpenClient() {
  client_.reset();
  ZENITH_ASSIGN_OR_RETURN(client_, Client::Open(options_));
  return OkStatus();
}

void ClientFixture::SimulateColdProxy() {
  proxy_.SetFault([cached = std::set<Hash>()](const HttpRequest& request,
                                              HttpResponse& response) mutable {
    if (request.path == kPrefetchUrlPath) {
      const std::vector<PrefetchHint> hints = DecodePrefetchHints(request.body).value();
      for (const PrefetchHint& hint : hints) cached.insert(hint.hash);
    } else if (const auto path = ParseObjectUrlPath(request.path)) {
      response.headers.Set(kCacheHeader, cached.insert(path->hash).second ? kCacheMiss : kCacheHit);
    }
    return true;
  });
}

StatusOr<EntryPtr> ClientFixture::LookUp(const std::string& path) {
  const TreeReader& reader = client_->GetBlockingReader();
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr root, reader.LoadRoot(client_->GetAdoptedRevision().root));
  return reader.LookUpPath(root, ParseTreePath(path).value());
}

StatusOr<Access> ClientFixture::MakeAccess(Access::Kind kind, const std::string& path) {
  ZENITH_ASSIGN_OR_RETURN(EntryPtr entry, LookUp(path));
  if (entry == nullptr) return NotFoundError("no file {}", path);
  return Access{.kind = kind,
                .tree = {client_->GetAdoptedRevision()},
                .path = path,
                .entry = std::move(entry)};
}

StatusOr<std::string> ClientFixture::ReadFile(const std::string& path, uint64_t offset,
                                              uint64_t size, bool is_executed) {
  ZENITH_ASSIGN_OR_RETURN(Access read, MakeAccess(Access::Kind::kRead, path));
  read.offset = std::min(offset, read.entry->size);
  read.length = std::min(size, read.entry->size - read.offset);
  read.is_executed = is_executed;
  ZENITH_RETURN_IF_ERROR(
      client_->GetBlockingReader().GetExtents(*read.entry, read.offset, read.length).status());
  if (AccessObserver* observer = client_->GetAccessObserver()) observer->ObserveAccess(read);
  std::string content(read.length, '?');
  ZENITH_RETURN_IF_ERROR(RunSynchronously(FetchPriority::kDemand, [&](LoadContext& loads) {
    return client_->Read(read, content, loads);
  }));
  return content;
}

std::vector<BlockRef> ClientFixture::GetBlocks(const std::string& path) {
  const EntryPtr file =
      reader_.LookUpPath(reader_.LoadRoot(root_).value(), ParseTreePath(path).value()).value();
  return ListBlocks(reader_.GetExtents(*file, 0, file->size).value());
}

bool ClientFixture::WasRequested(const BlockRef& block) const {
  return std::ranges::any_of(proxy_.GetObjectRequests(), [&](const HttpRequest& request) {
    const auto range = ParseRangeHeader(request.headers.Get("Range").value_or(""), block.pack.size);
    return request.path == MakeObjectUrlPath(block.pack.hash) &&
           (!range || (range->offset <= block.pack_offset &&
                       block.pack_offset < range->offset + range->size));
  });
}

bool ClientFixture::WasHinted(const ObjectRef& pack) const {
  return std::ranges::count(proxy_.GetHints(), pack.hash, &PrefetchHint::hash) > 0;
}

}  // namespace zenith
