// The comparison of FUSE, EROFS and composefs that journal/kernel-interfaces.md reports. It is not
// built. Compile it as cold_start with -lzstd -lcrypto, and run it in private mount and network
// namespaces.
//   cold_start pack TREE PREFIX
//   cold_start run PREFIX DIRECTORY JOB_BINARY PLAN [key=value...]
// mode=fuse|erofs|composefs; history=PLAN,PLAN; see GetOption calls for the others.
// Catalogs and blocks arrive over TCP with an emulated round trip and rate, and pass SHA-256 and
// zstd.
#include <arpa/inet.h>
#include <bits/stdc++.h>
#include <fcntl.h>
#include <linux/fuse.h>
#include <linux/loop.h>
#include <netinet/tcp.h>
#include <openssl/sha.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>
#include <zstd.h>
using namespace std;
#define CHECK(x)                                                 \
  do {                                                           \
    if (!(x)) {                                                  \
      fprintf(stderr, "line %d: %s failed: %m\n", __LINE__, #x); \
      EndRun(1);                                                 \
    }                                                            \
  } while (0)
constexpr uint64_t kBlockSize = 128 << 10, kPageSize = 4096, kRegionSize = 64 << 20,
                   kDataOffset = 1ull << 36, kImageNodeId = 1 << 30;
struct Node {
  uint64_t size, image_offset;
  uint32_t mode, parent, first_child, child_count, name_offset, link_offset, package, first_extent,
      extent_count;
};
struct Object {
  uint64_t pack_offset;
  uint32_t size, stored_size, first_extent, extent_count;
  uint8_t digest[32];
};
struct Extent {
  uint32_t node, block, block_offset, length;
  uint64_t file_offset, image_offset;
};
struct Package {
  uint32_t root, first_node, end_node, first_block, end_block;
  Object catalog;
};
struct Task {
  uint32_t package, first_block, end_block;
  bool is_predicted, is_fetched = false;
  atomic<bool> is_taken{false};
  mutex lock;
  atomic<shared_ptr<char>> content;
};
struct PackageState {
  once_flag load_flag, store_flag;
  atomic<bool> is_loaded, is_entered;
  bool is_traced = false;
  string metadata;
  uint32_t first_task, end_task;
};
vector<Node> nodes;
vector<Object> blocks;
vector<Extent> extents;
vector<Package> packages;
vector<char> names;
deque<Task> tasks;
deque<PackageState> package_states;
vector<uint32_t> block_tasks, block_offsets;
vector<char> is_selected;
vector<vector<string>> absent_names;
unique_ptr<once_flag[]> listing_flags;
map<string, string> options;
string fuse_path, root_metadata;
int pack_fd, fuse_fd, tree_fd = -1, view_fd = -1, server_port;
bool has_tree, has_image;
uint64_t image_size, task_size;
atomic<uint64_t> request_counts[2][64], fetched_bytes, fetch_count, decoded_bytes, stored_bytes;
vector<char> is_own_thread(1 << 22);
[[noreturn]] void EndRun(int code) {
  fflush(stdout);
  if (!fuse_path.empty()) umount2(fuse_path.c_str(), MNT_FORCE | MNT_DETACH);
  _exit(code);
}
long GetOption(const char* key, long fallback) {
  auto i = options.find(key);
  return i == options.end() ? fallback : stol(i->second);
}
double GetTime(clockid_t clock = CLOCK_MONOTONIC) {
  timespec t;
  clock_gettime(clock, &t);
  return t.tv_sec + t.tv_nsec * 1e-9;
}
uint64_t AlignUp(uint64_t value, uint64_t alignment = kPageSize) {
  return (value + alignment - 1) / alignment * alignment;
}
const char* GetName(uint32_t node) { return &names[nodes[node].name_offset]; }
string GetPath(uint32_t node) {
  return !node                ? "."
         : nodes[node].parent ? GetPath(nodes[node].parent) + "/" + GetName(node)
                              : GetName(node);
}
span<Extent> GetExtents(uint32_t block) {
  return {&extents[blocks[block].first_extent], blocks[block].extent_count};
}
void SetCores(int first, int last) {
  cpu_set_t set;
  CPU_ZERO(&set);
  for (int c = first; c <= last; ++c) CPU_SET(c, &set);
  sched_setaffinity(0, sizeof set, &set);
}
int FindChild(uint32_t parent, const char* name) {
  for (int low = nodes[parent].first_child, high = low + nodes[parent].child_count; low < high;) {
    int middle = (low + high) / 2, order = strcmp(name, GetName(middle));
    if (!order) return middle;
    if (order < 0)
      high = middle;
    else
      low = middle + 1;
  }
  return -1;
}

// Packing. A package is a top-level directory. Small files share blocks, without padding.
uint32_t AddName(const string& name) {
  names.insert(names.end(), name.c_str(), name.c_str() + name.size() + 1);
  return names.size() - name.size() - 1;
}
void ScanDirectory(uint32_t directory) {
  set<string> entries;
  static bool is_block_shared;
  for (auto& entry : filesystem::directory_iterator(GetPath(directory)))
    entries.insert(entry.path().filename());
  uint32_t first = nodes[directory].first_child = nodes.size();
  nodes[directory].child_count = entries.size();
  for (auto& name : entries) {
    string path = GetPath(directory) + "/" + name;
    struct stat s;
    CHECK(!lstat(path.c_str(), &s));
    Node node{(uint64_t)s.st_size,
              image_size,
              s.st_mode,
              directory,
              0,
              0,
              AddName(name),
              0,
              directory ? nodes[directory].package : uint32_t(nodes.size() - 1),
              (uint32_t)extents.size()};
    if (S_ISLNK(s.st_mode)) node.link_offset = AddName(filesystem::read_symlink(path));
    if (S_ISREG(s.st_mode))
      for (uint64_t offset = 0; offset < node.size; offset += kBlockSize) {
        uint32_t length = min(kBlockSize, node.size - offset);
        if (!is_block_shared || blocks.back().size + length > kBlockSize)
          blocks.push_back({.first_extent = (uint32_t)extents.size()});
        is_block_shared = node.size < kBlockSize;
        extents.push_back({(uint32_t)nodes.size(), uint32_t(blocks.size() - 1), blocks.back().size,
                           length, offset, image_size});
        blocks.back().size += length;
        ++blocks.back().extent_count;
        ++node.extent_count;
        image_size += AlignUp(length);
      }
    nodes.push_back(node);
  }
  for (uint32_t i = first; i < first + entries.size(); ++i)
    if (S_ISDIR(nodes[i].mode)) {
      if (!directory) {
        is_block_shared = false;
        packages.push_back({i, (uint32_t)nodes.size(), 0, (uint32_t)blocks.size()});
      }
      ScanDirectory(i);
      packages.back().end_node = nodes.size();
      packages.back().end_block = blocks.size();
    }
}
template <class T>
void TransferVector(FILE* file, vector<T>& items, bool is_write) {
  uint64_t count = items.size();
  if (is_write) {
    fwrite(&count, 8, 1, file);
    fwrite(items.data(), sizeof(T), count, file);
    return;
  }
  CHECK(fread(&count, 8, 1, file));
  items.resize(count);
  CHECK(fread(items.data(), sizeof(T), count, file) == count);
}
void TransferIndex(const string& prefix, bool is_write) {
  FILE* file = fopen((prefix + ".index").c_str(), is_write ? "w" : "r");
  CHECK(file);
  TransferVector(file, nodes, is_write);
  TransferVector(file, blocks, is_write);
  TransferVector(file, extents, is_write);
  TransferVector(file, packages, is_write);
  TransferVector(file, names, is_write);
  fclose(file);
}
int PackTree(const string& tree, const string& prefix) {
  CHECK(!chdir(tree.c_str()));
  AddName("");
  nodes.push_back({4096, 0, S_IFDIR | 0755});
  ScanDirectory(0);
  ofstream pack(prefix + ".pack");
  vector<string> stored(4096);
  auto compress_object = [](Object& object, const string& content) {
    thread_local auto* context = ZSTD_createCCtx();
    string output(ZSTD_compressBound(content.size()), 0);
    output.resize(ZSTD_compressCCtx(context, output.data(), output.size(), content.data(),
                                    content.size(), 3));
    object.size = content.size();
    object.stored_size = output.size();
    SHA256((uint8_t*)output.data(), output.size(), object.digest);
    return output;
  };
  for (size_t base = 0; base < blocks.size(); base += 4096) {
    size_t end = min(base + 4096, blocks.size());
    atomic<size_t> next = base;
    {
      vector<jthread> threads;
      for (int t = 0; t < 8; ++t)
        threads.emplace_back([&] {
          for (size_t b; (b = next++) < end;) {
            string content(blocks[b].size, 0);
            for (auto& e : GetExtents(b)) {
              int fd = open(GetPath(e.node).c_str(), O_RDONLY);
              CHECK(pread(fd, &content[e.block_offset], e.length, e.file_offset) == e.length);
              close(fd);
            }
            stored[b - base] = compress_object(blocks[b], content);
          }
        });
    }
    for (size_t b = base; b < end; ++b) {
      blocks[b].pack_offset = pack.tellp();
      pack << stored[b - base];
    }
  }
  mt19937 random;  // A catalog has a realistic size: names, sizes and 32 incompressible bytes per
                   // entry.
  for (auto& package : packages) {
    string content;
    for (uint32_t n = package.first_node; n < package.end_node; ++n)
      content += GetName(n) + to_string(nodes[n].size);
    for (uint32_t n = 0;
         n < 32 * (package.end_node - package.first_node + package.end_block - package.first_block);
         ++n)
      content += char(random());
    package.catalog.pack_offset = pack.tellp();
    pack << compress_object(package.catalog, content);
  }
  TransferIndex(prefix, true);
  printf("nodes=%zu blocks=%zu packages=%zu padded=%lu stored=%lu\n", nodes.size(), blocks.size(),
         packages.size(), image_size, (uint64_t)pack.tellp());
  return 0;
}

// The proxy: a process on cores 8 and 9 that delays each response by rtt_us and a shared link of
// mbit.
void StartServer() {
  int listener = socket(AF_INET, SOCK_STREAM, 0);
  sockaddr_in address{AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  socklen_t length = sizeof address;
  CHECK(!::bind(listener, (sockaddr*)&address, length) && !listen(listener, 256) &&
        !getsockname(listener, (sockaddr*)&address, &length));
  server_port = address.sin_port;
  if (fork()) return;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  SetCores(8, 9);
  static mutex lock;
  static double link_free_time, round_trip = GetOption("rtt_us", 2000) * 1e-6,
                                rate = GetOption("mbit", 9400) * 1e6 / 8;
  for (;;)
    thread([fd = accept(listener, nullptr, nullptr)] {
      int one = 1;
      setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &one, 4);
      for (off_t range[2]; recv(fd, range, 16, MSG_WAITALL) == 16;) {
        lock.lock();
        double send_time =
            (link_free_time = max(link_free_time, GetTime()) + range[1] / rate) + round_trip;
        lock.unlock();
        this_thread::sleep_for(chrono::duration<double>(send_time - GetTime()));
        for (ssize_t size; range[1] > 0 && (size = sendfile(fd, pack_fd, &range[0], range[1])) > 0;)
          range[1] -= size;
      }
    }).detach();
}
// Fetches, verifies and decodes adjacent objects. is_cached reads them from the local pack instead.
void LoadObjects(span<Object> objects, char* output, bool is_cached) {
  thread_local int fd = -1;
  thread_local auto* context = ZSTD_createDCtx();
  thread_local char* input = (char*)malloc(8 << 20);
  off_t range[2] = {
      (off_t)objects[0].pack_offset,
      off_t(objects.back().pack_offset + objects.back().stored_size - objects[0].pack_offset)};
  if (fd < 0) {
    fd = socket(AF_INET, SOCK_STREAM, 0);
    sockaddr_in address{AF_INET, (uint16_t)server_port, {htonl(INADDR_LOOPBACK)}};
    CHECK(!connect(fd, (sockaddr*)&address, sizeof address));
  }
  if (is_cached)
    CHECK(pread(pack_fd, input, range[1], range[0]) == range[1]);
  else {
    CHECK(write(fd, range, 16) == 16 && recv(fd, input, range[1], MSG_WAITALL) == range[1]);
    fetched_bytes += range[1];
    ++fetch_count;
  }
  for (auto& object : objects) {
    char* stored = input + object.pack_offset - range[0];
    uint8_t digest[32];
    SHA256_CTX hash;
    SHA256_Init(&hash);
    SHA256_Update(&hash, stored, object.stored_size);
    SHA256_Final(digest, &hash);
    CHECK(!memcmp(digest, object.digest, 32));
    CHECK(ZSTD_decompressDCtx(context, output, object.size, stored, object.stored_size) ==
          object.size);
    output += object.size;
    decoded_bytes += object.size;
  }
}
shared_ptr<char> LoadTask(Task& task) {
  static mutex pool_lock;
  static vector<char*> free_buffers;
  static deque<Task*> recent_tasks;
  lock_guard guard(task.lock);
  shared_ptr<char> content = task.content;
  if (content) return content;
  char* buffer = nullptr;
  Task* evicted = nullptr;
  {
    lock_guard pool_guard(pool_lock);
    if (!free_buffers.empty()) {
      buffer = free_buffers.back();
      free_buffers.pop_back();
    }
    recent_tasks.push_back(&task);
    if (recent_tasks.size() > 96) {
      evicted = recent_tasks.front();
      recent_tasks.pop_front();
    }
  }
  if (evicted) evicted->content = shared_ptr<char>();
  content.reset(buffer ?: (char*)malloc(task_size + kBlockSize), [](char* p) {
    lock_guard pool_guard(pool_lock);
    free_buffers.push_back(p);
  });
  LoadObjects({&blocks[task.first_block], task.end_block - task.first_block}, content.get(),
              exchange(task.is_fetched, true));
  task.content = content;
  return content;
}

// EROFS. Each package has a fixed region of the image, whose bytes are built when its catalog
// arrives.
template <class T>
void PutValue(string& bytes, size_t offset, T value) {
  memcpy(&bytes[offset], &value, sizeof value);
}
uint64_t GetRegionOffset(uint32_t package) { return (package + 1) * kRegionSize; }
string BuildMetadata(uint64_t base, uint32_t root, uint32_t first_node, uint32_t end_node) {
  vector<uint32_t> members{root};
  for (uint32_t n = first_node; n < end_node; ++n) members.push_back(n);
  vector<uint64_t> offsets;
  vector<string> redirects;
  uint64_t end = root ? 0 : 2048;
  for (uint32_t n : members) {
    redirects.push_back(has_tree && S_ISREG(nodes[n].mode) && nodes[n].size ? "/" + GetPath(n)
                                                                            : "");
    offsets.push_back(end);
    end += redirects.back().empty()
               ? 64
               : AlignUp(64 + 52 + AlignUp(redirects.back().size(), 4) + 4, 32);
  }
  auto get_nid = [&](uint32_t n) {
    return (!n                 ? 2048
            : !nodes[n].parent ? GetRegionOffset(nodes[n].package)
                               : base + offsets[n - first_node + 1]) /
           32;
  };
  string bytes(AlignUp(end), 0);
  for (size_t index = 0; index < members.size(); ++index) {
    uint32_t n = members[index];
    auto& node = nodes[n];
    uint64_t at = offsets[index], size = node.size, start = bytes.size();
    PutValue<uint16_t>(bytes, at, 1);
    PutValue<uint16_t>(bytes, at + 4, node.mode);
    PutValue<uint32_t>(bytes, at + 20, n);
    PutValue<uint32_t>(bytes, at + 44, 1);
    PutValue<uint32_t>(
        bytes, at + 16,
        (S_ISREG(node.mode) ? kDataOffset + node.image_offset : base + start) / kPageSize);
    if (S_ISLNK(node.mode)) bytes += &names[node.link_offset];
    if (S_ISDIR(node.mode)) {
      vector<pair<string_view, uint32_t>> entries{{".", n}, {"..", node.parent}};
      for (uint32_t c = node.first_child; c < node.first_child + node.child_count; ++c)
        entries.push_back({GetName(c), c});
      inplace_merge(entries.begin(), entries.begin() + 2, entries.end());
      for (size_t first = 0, last; first < entries.size(); first = last) {
        size_t used = 0, page = AlignUp(bytes.size());
        for (last = first;
             last < entries.size() && used + 12 + entries[last].first.size() <= kPageSize; ++last)
          used += 12 + entries[last].first.size();
        bytes.resize(page + 12 * (last - first));
        for (size_t k = first; k < last; ++k) {
          size_t entry = page + 12 * (k - first);
          uint32_t mode = nodes[entries[k].second].mode;
          PutValue<uint64_t>(bytes, entry, get_nid(entries[k].second));
          PutValue<uint16_t>(bytes, entry + 8, bytes.size() - page);
          bytes[entry + 10] = S_ISDIR(mode) ? 2 : S_ISLNK(mode) ? 7 : 1;
          bytes += entries[k].first;
        }
      }
      size = bytes.size() - start;
    }
    PutValue<uint64_t>(bytes, at + 8, size);
    bytes.resize(AlignUp(bytes.size()));
    if (auto& target = redirects[index]; !target.empty()) {
      size_t attribute_size = 52 + AlignUp(target.size(), 4);
      PutValue<uint16_t>(bytes, at, 1 | 4 << 1);
      PutValue<uint16_t>(bytes, at + 2, (attribute_size - 12) / 4 + 1);
      PutValue<uint32_t>(bytes, at + 16, 19);
      PutValue<uint32_t>(bytes, at + 76, 16 | 4 << 8);
      memcpy(&bytes[at + 80], "overlay.metacopy", 16);
      PutValue<uint32_t>(bytes, at + 96, 16 | 4 << 8 | target.size() << 16);
      memcpy(&bytes[at + 100], "overlay.redirect", 16);
      memcpy(&bytes[at + 116], target.data(), target.size());
      PutValue<int32_t>(bytes, at + 64 + attribute_size, -1);
    }
  }
  if (!root) {
    PutValue<uint32_t>(bytes, 1024, 0xE0F5E1E2);
    bytes[1036] = 12;
    PutValue<uint16_t>(bytes, 1038, 64);
    PutValue<uint32_t>(bytes, 1060, 2 * kDataOffset / kPageSize);
    PutValue<uint32_t>(bytes, 1104, has_tree ? 4 : 0);
  }
  return bytes;
}
void LoadCatalog(uint32_t index) {
  call_once(package_states[index].load_flag, [&] {
    auto& package = packages[index];
    vector<char> content(package.catalog.size);
    LoadObjects({&package.catalog, 1}, content.data(), false);
    if (has_image)
      package_states[index].metadata =
          BuildMetadata(GetRegionOffset(index), package.root, package.first_node, package.end_node);
    package_states[index].is_loaded = true;
  });
}

// Preloading. One queue holds the traced packages in order; a package that the job enters moves to
// its front.
template <class T>
struct Queue {
  mutex lock;
  condition_variable has_items;
  deque<T> items;
  void PushItem(T item, bool is_urgent) {
    {
      lock_guard guard(lock);
      is_urgent ? items.push_front(move(item)) : items.push_back(move(item));
    }
    has_items.notify_one();
  }
  T PopItem() {
    unique_lock guard(lock);
    has_items.wait(guard, [&] { return !items.empty(); });
    T item = move(items.front());
    items.pop_front();
    return item;
  }
};
Queue<uint32_t> task_queue, catalog_queue;
Queue<string> waiting_requests;
vector<uint32_t> traced_packages;
atomic<double> last_store_time;
char zeros[1 << 20];
void SendMessage(uint64_t unique, int error, vector<iovec> parts) {
  fuse_out_header header{sizeof header, error, unique};
  for (auto& part : parts) header.len += part.iov_len;
  parts.insert(parts.begin(), {&header, sizeof header});
  ignore = writev(fuse_fd, parts.data(), parts.size());
}
void StorePages(uint64_t node_id, uint64_t offset, vector<iovec> parts) {
  fuse_notify_store_out store{node_id, offset};
  for (auto& part : parts) store.size += part.iov_len;
  stored_bytes += AlignUp(store.size);
  parts.insert(parts.begin(), {&store, sizeof store});
  SendMessage(0, FUSE_NOTIFY_STORE, move(parts));
}
void PreloadCatalog(uint32_t index) {
  LoadCatalog(index);
  auto& state = package_states[index];
  if (has_image)
    call_once(state.store_flag, [&] {
      StorePages(kImageNodeId, GetRegionOffset(index),
                 {{state.metadata.data(), state.metadata.size()}});
    });
}
void EnterPackage(uint32_t index) {
  static once_flag start_flag;
  auto& state = package_states[index];
  if (state.is_entered.exchange(true)) return;
  for (uint32_t t = state.end_task; t-- > state.first_task;)
    if (tasks[t].is_predicted && !tasks[t].is_taken) task_queue.PushItem(t, true);
  call_once(start_flag, [] {
    for (uint32_t p : traced_packages) {
      catalog_queue.PushItem(p, false);
      if (GetOption("background", 1))
        for (uint32_t t = package_states[p].first_task; t < package_states[p].end_task; ++t)
          if (tasks[t].is_predicted) task_queue.PushItem(t, false);
    }
  });
}
void RunTask(Task& task) {
  static bool warms_view = GetOption("warm", 0), is_direct = GetOption("direct", 0),
              drops_backing_pages = GetOption("drop", 0);
  if (task.is_taken.exchange(true)) return;
  PreloadCatalog(task.package);
  struct stat attributes;
  span<Extent> task_extents(&extents[blocks[task.first_block].first_extent],
                            &GetExtents(task.end_block - 1).back() + 1);
  if (has_tree)
    for (auto& e : task_extents)
      call_once(listing_flags[nodes[e.node].parent], [&] {
        uint32_t directory = nodes[e.node].parent;
        int fd = openat(tree_fd, GetPath(directory).c_str(), O_RDONLY | O_DIRECTORY);
        alignas(8) char buffer[32768];
        for (long size; (size = syscall(SYS_getdents64, fd, buffer, sizeof buffer)) > 0;)
          if (has_image && size > 0 && lseek(fd, 0, SEEK_CUR) == nodes[directory].child_count + 2)
            break;
        if (!has_image)
          for (auto& name : absent_names[directory]) fstatat(fd, name.c_str(), &attributes, 0);
        close(fd);
      });
  auto content = LoadTask(task);
  auto get_bytes = [&](Extent& e) {
    return content.get() + block_offsets[e.block] + e.block_offset;
  };
  uint64_t begin = task_extents[0].image_offset,
           end = task_extents.back().image_offset + AlignUp(task_extents.back().length);
  if (has_tree) {
    for (auto& e : task_extents)
      if (is_selected[e.node]) StorePages(e.node + 1, e.file_offset, {{get_bytes(e), e.length}});
  } else if (!is_direct)
    for (size_t first = 0; first < task_extents.size(); first += 500) {
      vector<iovec> parts;
      for (auto& e : task_extents.subspan(first, min<size_t>(500, task_extents.size() - first))) {
        parts.push_back({get_bytes(e), e.length});
        if (e.length % kPageSize) parts.push_back({zeros, AlignUp(e.length) - e.length});
      }
      StorePages(kImageNodeId, kDataOffset + task_extents[first].image_offset, move(parts));
    }
  if (warms_view)
    for (auto& e : task_extents)
      if (is_selected[e.node] && (!has_tree || !e.file_offset)) {
        int fd = openat(view_fd, GetPath(e.node).c_str(), O_RDONLY);
        if (!has_tree) posix_fadvise(fd, e.file_offset, e.length, POSIX_FADV_WILLNEED);
        close(fd);
      }
  if (drops_backing_pages) {
    fuse_notify_inval_inode_out range{kImageNodeId, int64_t(kDataOffset + begin),
                                      int64_t(end - begin)};
    SendMessage(0, FUSE_NOTIFY_INVAL_INODE, {{&range, sizeof range}});
  }
  if (!is_direct) task.content = shared_ptr<char>();
  last_store_time = GetTime();
}

// FUSE requests.
fuse_entry_out MakeEntry(uint64_t node_id) {
  fuse_entry_out entry{node_id, 0, 1 << 30, 1 << 30};
  if (!node_id) return entry;
  entry.attr = {.ino = node_id,
                .size = node_id == kImageNodeId ? 2 * kDataOffset : nodes[node_id - 1].size,
                .mode = node_id == kImageNodeId ? S_IFREG | 0444 : nodes[node_id - 1].mode,
                .nlink = 1};
  return entry;
}
// Returns false, without a reply, if the request needs a fetch and may_wait is false.
bool HandleRequest(fuse_in_header* header, bool may_wait) {
  static bool answers_open = GetOption("open", 0);
  auto send_reply = [&](auto value) {
    SendMessage(header->unique, 0, {{&value, sizeof value}});
    return true;
  };
  uint32_t node = header->nodeid - 1;
  auto* read = (fuse_read_in*)(header + 1);
  bool is_job = !is_own_thread[header->pid], is_image = header->nodeid == kImageNodeId;
  auto require_catalog = [&](uint32_t package) {
    if (is_job) EnterPackage(package);
    if (may_wait) LoadCatalog(package);
    return package_states[package].is_loaded.load();
  };
  switch (header->opcode) {
    case FUSE_INIT:
      return send_reply(fuse_init_out{
          .major = 7,
          .minor = 31,
          .max_readahead = 1 << 17,
          .flags = FUSE_ASYNC_READ | FUSE_ASYNC_DIO | FUSE_DO_READDIRPLUS | FUSE_PARALLEL_DIROPS |
                   FUSE_MAX_PAGES | FUSE_CACHE_SYMLINKS | FUSE_EXPLICIT_INVAL_DATA,
          .max_background = 1024,
          .congestion_threshold = 1024,
          .max_write = 4096,
          .max_pages = 256});
    case FUSE_FORGET:
    case FUSE_BATCH_FORGET:
      return true;
    case FUSE_GETATTR:
      return send_reply(fuse_attr_out{1 << 30, 0, 0, MakeEntry(header->nodeid).attr});
    case FUSE_STATFS:
      return send_reply(fuse_statfs_out{{.bsize = 4096, .namelen = 255}});
    case FUSE_RELEASE:
      SendMessage(header->unique, 0, {});
      return true;
    case FUSE_READLINK:
      SendMessage(header->unique, 0, {{&names[nodes[node].link_offset], nodes[node].size}});
      return true;
    case FUSE_LOOKUP:
      if (node && !require_catalog(nodes[node].package)) return false;
      return send_reply(MakeEntry(!node && !strcmp((char*)read, ".image")
                                      ? kImageNodeId
                                      : FindChild(node, (char*)read) + 1));
    case FUSE_READDIRPLUS: {
      if (node && !require_catalog(nodes[node].package)) return false;
      alignas(8) char buffer[65536];
      size_t size = 0;
      for (uint64_t i = read->offset; i < nodes[node].child_count + 2; ++i) {
        uint32_t child = i < 2 ? node : nodes[node].first_child + i - 2;
        const char* name = i < 2 ? &".."[1 - i] : GetName(child);
        uint32_t length = strlen(name);
        size_t record_size = AlignUp(FUSE_NAME_OFFSET_DIRENTPLUS + length, 8);
        if (size + record_size > min<size_t>(read->size, sizeof buffer)) break;
        auto* record = (fuse_direntplus*)(buffer + size);
        record->entry_out = MakeEntry(i < 2 ? 0 : child + 1);
        size += record_size;
        record->dirent.ino = child + 1;
        record->dirent.off = i + 1;
        record->dirent.namelen = length;
        record->dirent.type = nodes[child].mode >> 12;
        memcpy(record->dirent.name, name, length);
      }
      SendMessage(header->unique, 0, {{buffer, size}});
      return true;
    }
    case FUSE_READ: {
      vector<iovec> parts;
      vector<shared_ptr<char>> buffers;
      if (is_image && read->offset < kDataOffset) {
        uint64_t region = read->offset / kRegionSize, offset = read->offset % kRegionSize;
        if (region && !require_catalog(region - 1)) return false;
        string& bytes = region ? package_states[region - 1].metadata : root_metadata;
        size_t size = offset < bytes.size() ? min<size_t>(read->size, bytes.size() - offset) : 0;
        SendMessage(header->unique, 0, {{bytes.data() + offset, size}, {zeros, read->size - size}});
        return true;
      }
      uint64_t position =
                   is_image ? read->offset - kDataOffset : nodes[node].image_offset + read->offset,
               end = position + (is_image
                                     ? read->size
                                     : min<uint64_t>(read->size, nodes[node].size - read->offset));
      for (auto e = ranges::upper_bound(extents, position, {}, &Extent::image_offset) - 1;
           e != extents.end() && position < end; ++e) {
        if (position >= e->image_offset + e->length) break;
        Task& task = tasks[block_tasks[e->block]];
        if (is_job) EnterPackage(task.package);
        if (parts.empty() && !exchange(is_selected[e->node], true))
          for (uint32_t t = block_tasks
                   [extents[nodes[e->node].first_extent + nodes[e->node].extent_count - 1].block];
               t > block_tasks[e->block]; --t)
            task_queue.PushItem(t, true);
        buffers.push_back(may_wait ? LoadTask(task) : task.content.load());
        if (!buffers.back()) return false;
        uint64_t data_end = min(end, e->image_offset + e->length),
                 padded_end = min(end, AlignUp(data_end));
        parts.push_back({buffers.back().get() + block_offsets[e->block] + e->block_offset +
                             position - e->image_offset,
                         data_end - position});
        parts.push_back({zeros, padded_end - data_end});
        position = padded_end;
      }
      parts.push_back({zeros, end - position});
      SendMessage(header->unique, 0, move(parts));
      return true;
    }
    case FUSE_OPEN:
      if (answers_open) return send_reply(fuse_open_out{.open_flags = FOPEN_KEEP_CACHE});
  }
  SendMessage(header->unique, -ENOSYS, {});
  return true;
}
// follow=1: a SCHED_IDLE thread spins on the job's core, so that core never halts. follow=2: that
// thread also answers requests, and the other readers poll on a timer, so a request wakes no other
// core.
atomic<int> job_thread_id;
atomic<double> job_request_time, own_request_time;
bool ReceiveRequest() {
  alignas(8) char buffer[16384];
  auto* header = (fuse_in_header*)buffer;
  ssize_t size = read(fuse_fd, buffer, sizeof buffer);
  if (size < 0) {
    if (errno == ENODEV) pause();
    return false;
  }
  ++request_counts[(int)is_own_thread[header->pid]][header->opcode % 64];
  if (is_own_thread[header->pid])
    own_request_time = GetTime();
  else {
    job_thread_id = header->pid;
    job_request_time = GetTime();
  }
  if (!HandleRequest(header, false)) waiting_requests.PushItem(string(buffer, size), false);
  return true;
}
void RunReader() {
  double poll_time = GetOption("poll_us", 0) * 1e-6;
  bool uses_timer = GetOption("follow", 0) == 2;
  for (pollfd event{fuse_fd, POLLIN};;) {
    if (poll_time)
      for (double deadline = GetTime() + poll_time; !poll(&event, 1, 0) && GetTime() < deadline;) {
      }
    if (ReceiveRequest()) continue;
    if (uses_timer && GetTime() - own_request_time > 0.005)
      usleep(1000);
    else
      poll(&event, 1, 5);
  }
}
void RunFollower() {
  static bool answers_requests = GetOption("follow", 0) == 2;
  if (GetTime() - job_request_time > 0.005)
    usleep(500);
  else if (answers_requests)
    ReceiveRequest();
}
void TrackJobCore(int follower_id) {
  usleep(2000);
  string text;
  getline(ifstream("/proc/" + to_string(job_thread_id) + "/stat"), text);
  if (text.empty()) return;
  stringstream fields(text.substr(text.rfind(')') + 2));
  for (int i = 3; i <= 39; ++i) fields >> text;
  static int last_core = -1;
  if (stoi(text) == last_core) return;
  last_core = stoi(text);
  cpu_set_t set;
  CPU_ZERO(&set);
  CPU_SET(last_core, &set);
  sched_setaffinity(follower_id, sizeof set, &set);
}

// Selects the files that any plan of history= reads, and all files of the packages that none
// enters.
void PlanTasks() {
  package_states.resize(packages.size());
  is_selected.resize(nodes.size());
  absent_names.resize(nodes.size());
  listing_flags.reset(new once_flag[nodes.size()]);
  stringstream history(options["history"]);
  bool takes_names = GetOption("names", 0);
  for (string plan_path; getline(history, plan_path, ','); takes_names = false) {
    ifstream plan(plan_path);
    for (string type, digest, path; plan >> type >> digest >> path;) {
      int node = 0, parent = 0;
      char* name = nullptr;
      for (char* part = strtok(path.data(), "/"); part && node >= 0; part = strtok(nullptr, "/"))
        node = FindChild(parent = node, name = part);
      if (node < 0) {
        if (takes_names) absent_names[parent].push_back(name);
        continue;
      }
      is_selected[node] = true;
      if (!exchange(package_states[nodes[node].package].is_traced, true))
        traced_packages.push_back(nodes[node].package);
    }
  }
  bool selects_all = GetOption("whole", 0);
  for (uint32_t n = 1; n < nodes.size(); ++n)
    if (selects_all || !package_states[nodes[n].package].is_traced) is_selected[n] = true;
  for (uint32_t p = 0; p < packages.size(); ++p) {
    if (GetOption("whole", 0) == 2 && !package_states[p].is_traced)
      traced_packages.push_back(p);  // The rest of the release follows.
    package_states[p].first_task = tasks.size();
    uint32_t size = 0;
    for (uint32_t b = packages[p].first_block; b < packages[p].end_block; ++b) {
      bool is_predicted =
          ranges::any_of(GetExtents(b), [](Extent& e) { return is_selected[e.node]; });
      if (!size || size >= task_size || is_predicted != tasks.back().is_predicted) {
        Task& task = tasks.emplace_back();
        task.package = p;
        task.first_block = b;
        task.end_block = b;
        task.is_predicted = is_predicted;
        size = 0;
      }
      block_tasks.push_back(tasks.size() - 1);
      block_offsets.push_back(size);
      size += blocks[b].size;
      ++tasks.back().end_block;
    }
    package_states[p].end_task = tasks.size();
  }
}
uint64_t CountCachedBytes(int directory_fd, const string& path) {
  uint64_t range[2] = {}, result[5] = {};
  int fd = openat(directory_fd, path.c_str(), O_RDONLY);
  syscall(451 /* cachestat */, fd, range, result, 0);
  close(fd);
  return result[0] * kPageSize;
}
int main(int argc, char** argv) {
  if (argv[1] == "pack"s) return PackTree(argv[2], argv[3]);
  for (int i = 6; i < argc; ++i)
    options[string(argv[i], strchr(argv[i], '='))] = strchr(argv[i], '=') + 1;
  string prefix = argv[2], directory = argv[3], mode = options["mode"];
  has_tree = mode != "erofs";
  has_image = mode != "fuse";
  task_size = GetOption("task_kb", 1024) << 10;
  pack_fd = open((prefix + ".pack").c_str(), O_RDONLY);
  StartServer();
  TransferIndex(prefix, false);
  int last_core = GetOption("cores", 8) - 1;
  SetCores(0, last_core);
  double plan_time = GetTime();
  PlanTasks();
  double start_time = GetTime(), start_cpu = GetTime(CLOCK_PROCESS_CPUTIME_ID);
  string view = directory + "/fuse";
  is_own_thread[gettid()] = true;
  for (auto name : {"/fuse", "/erofs", "/overlay"}) mkdir((directory + name).c_str(), 0755);
  fuse_fd = open("/dev/fuse", O_RDWR | O_CLOEXEC);
  CHECK(!mount("prototype", view.c_str(), "fuse", MS_RDONLY | MS_NOATIME,
               ("fd=" + to_string(fuse_fd) +
                ",rootmode=40000,user_id=0,group_id=0,allow_other,default_permissions")
                   .c_str()));
  fuse_path = view;
  map<string, vector<clockid_t>> clocks;
  auto start_threads = [&](const char* name, int count, int nice_value, auto run_iteration) {
    for (int i = 0; i < count; ++i) {
      thread worker([=] {
        prctl(PR_SET_NAME, name);
        is_own_thread[gettid()] = true;
        setpriority(PRIO_PROCESS, gettid(), nice_value);
        if (nice_value == 20) {
          sched_param parameter{};
          sched_setscheduler(0, SCHED_IDLE, &parameter);
        }
        for (;;) run_iteration();
      });
      pthread_getcpuclockid(worker.native_handle(), &clocks[name].emplace_back());
      worker.detach();
    }
  };
  start_threads("reader", GetOption("readers", 2), 0, [] {
    RunReader();
    pause();
  });
  start_threads("demand", 8, 0, [] {
    string request = waiting_requests.PopItem();
    HandleRequest((fuse_in_header*)request.data(), true);
  });
  start_threads("catalog", 4, 0, [] { PreloadCatalog(catalog_queue.PopItem()); });
  start_threads("loader", GetOption("loaders", 20), GetOption("nice", 10),
                [] { RunTask(tasks[task_queue.PopItem()]); });
  if (static atomic<int> follower_id; GetOption("follow", 0)) {
    if (GetOption("follow", 0) == 2) fcntl(fuse_fd, F_SETFL, O_NONBLOCK);
    start_threads("follower", 1, 20, [] {
      follower_id = gettid();
      for (;;) RunFollower();
    });
    start_threads("tracker", 1, 0, [] {
      if (follower_id) TrackJobCore(follower_id);
    });
  }
  tree_fd = open(view.c_str(), O_PATH | O_CLOEXEC);
  if (has_image) {
    root_metadata = BuildMetadata(0, 0, 0, 0);
    string source = fuse_path + "/.image";
    view = directory + "/erofs";
    bool uses_loop = GetOption("loop", 0), is_direct = GetOption("direct", 0);
    if (uses_loop) {
      loop_config config{(uint32_t)open(source.c_str(), O_RDONLY | O_CLOEXEC), 4096};
      config.info.lo_flags =
          LO_FLAGS_READ_ONLY | LO_FLAGS_AUTOCLEAR | (is_direct ? LO_FLAGS_DIRECT_IO : 0);
      source = "/dev/loop" +
               to_string(ioctl(open("/dev/loop-control", O_RDWR | O_CLOEXEC), LOOP_CTL_GET_FREE));
      CHECK(!ioctl(open(source.c_str(), O_RDONLY | O_CLOEXEC), LOOP_CONFIGURE, &config));
    }
    CHECK(!mount(source.c_str(), view.c_str(), "erofs", MS_RDONLY,
                 is_direct && !uses_loop ? "directio" : ""));
    if (has_tree) {
      string layers = "metacopy=on,redirect_dir=follow,lowerdir=" + view + "::" + fuse_path;
      view = directory + "/overlay";
      CHECK(!mount("overlay", view.c_str(), "overlay", MS_RDONLY, layers.c_str()));
    }
  }
  view_fd = open(view.c_str(), O_PATH | O_CLOEXEC);
  rusage usage, own_usage;
  auto run_job = [&] {
    int status;
    pid_t pid = vfork();
    if (!pid) {
      execl(argv[4], argv[4], "job", view.c_str(), argv[5], nullptr);
      _exit(9);
    }
    wait4(pid, &status, 0, &usage);
    CHECK(status == 0);
    return GetTime();
  };
  double end_time = run_job();
  getrusage(RUSAGE_SELF, &own_usage);
  printf("wall=%.2f daemon_cpu=%.2f job_cpu=%.2f job_sleeps=%ld loaded_at=%.2f plan_s=%.2f",
         end_time - start_time, GetTime(CLOCK_PROCESS_CPUTIME_ID) - start_cpu,
         usage.ru_utime.tv_sec + usage.ru_stime.tv_sec +
             (usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) * 1e-6,
         usage.ru_nvcsw, last_store_time - start_time, start_time - plan_time);
  for (auto& [name, group] : clocks) {
    double sum = 0;
    for (auto clock : group) sum += GetTime(clock);
    printf(" %s_cpu=%.2f", name.c_str(), sum);
  }
  printf(
      " job_lookups=%lu job_reads=%lu job_listings=%lu own_requests=%lu lan_mb=%lu fetches=%lu "
      "decoded_mb=%lu stored_mb=%lu rss_mb=%ld",
      +request_counts[0][FUSE_LOOKUP], +request_counts[0][FUSE_READ],
      +request_counts[0][FUSE_READDIRPLUS],
      accumulate(request_counts[1], request_counts[1] + 64, 0ul), fetched_bytes / 1000000,
      +fetch_count, decoded_bytes / 1000000, stored_bytes / 1000000, own_usage.ru_maxrss / 1000);
  if (GetOption("memory", 0)) {
    printf(" second_run=%.2f", run_job() - end_time);
    uint64_t cached_bytes = CountCachedBytes(tree_fd, ".image");
    for (uint32_t n = 1; n < nodes.size(); ++n)
      if (S_ISREG(nodes[n].mode) && is_selected[n] && package_states[nodes[n].package].is_loaded)
        cached_bytes += CountCachedBytes(has_tree ? tree_fd : view_fd, GetPath(n));
    printf(" page_cache_mb=%lu", cached_bytes / 1000000);
  }
  puts("");
  EndRun(0);
}
