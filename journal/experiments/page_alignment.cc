// The matching step of the prototype that journal/start-packs.md measures under "Rebuilt large
// files". It is not built.
#include <algorithm>
#include <cstdint>
#include <cstring>
#include <string_view>
#include <unordered_map>
#include <vector>

constexpr int64_t kPageBytes = 4096;
constexpr int64_t kAnchorBytes = 12;
constexpr int64_t kSliceBytes = 256;

struct Match {
  int64_t old_offset = 0;
  int64_t shift = 0;
};

// Calls `visit` with the hash and offset of one in 16 windows, selected by their content.
void VisitAnchors(std::string_view file, int64_t begin, int64_t end, auto visit) {
  for (int64_t offset = begin; offset < end && offset + kAnchorBytes <= std::ssize(file);
       ++offset) {
    uint64_t first = 0;
    uint64_t last = 0;
    memcpy(&first, &file[offset], 8);
    memcpy(&last, &file[offset + kAnchorBytes - 8], 8);
    uint64_t hash = first * 0x9E3779B97F4A7C15;
    hash = (hash ^ (hash >> 32) ^ last) * 0xD6E8FEB86659FD93;
    if (hash >> 60 == 1) visit(hash, offset);
  }
}

// Returns the anchors that are unique in both files, and whose shift two neighbours confirm.
std::vector<Match> FindMatches(std::string_view old_file, const std::vector<int64_t>& old_pages,
                               std::string_view new_file) {
  struct Anchor {
    int64_t old_offset = 0;
    int64_t new_offset = 0;
    int old_count = 0;
    int new_count = 0;
  };
  std::unordered_map<uint64_t, Anchor> anchors;
  for (const int64_t page : old_pages) {
    VisitAnchors(old_file, page * kPageBytes, (page + 1) * kPageBytes,
                 [&](uint64_t hash, int64_t offset) {
                   anchors[hash].old_offset = offset;
                   ++anchors[hash].old_count;
                 });
  }
  VisitAnchors(new_file, 0, std::ssize(new_file), [&](uint64_t hash, int64_t offset) {
    if (const auto found = anchors.find(hash); found != anchors.end()) {
      found->second.new_offset = offset;
      ++found->second.new_count;
    }
  });
  std::vector<Match> unique;
  for (const auto& [hash, anchor] : anchors) {
    if (anchor.old_count != 1 || anchor.new_count != 1) continue;
    unique.push_back({anchor.old_offset, anchor.new_offset - anchor.old_offset});
  }
  std::ranges::sort(unique, {}, &Match::old_offset);
  std::vector<Match> confirmed;
  for (int64_t index = 0; index < std::ssize(unique); ++index) {
    int agreeing_count = 0;
    for (int64_t other = std::max<int64_t>(0, index - 8);
         other < std::min(std::ssize(unique), index + 9); ++other) {
      agreeing_count +=
          std::abs(unique[other].old_offset - unique[index].old_offset) >= kAnchorBytes &&
          std::abs(unique[other].shift - unique[index].shift) <= 256;
    }
    if (agreeing_count >= 2) confirmed.push_back(unique[index]);
  }
  return confirmed;
}

// Calls `mark` with the ranges of the new file that correspond to `old_page`.
void MapPage(const std::vector<Match>& matches, int64_t old_page, auto mark) {
  for (int64_t begin = old_page * kPageBytes; begin < (old_page + 1) * kPageBytes;
       begin += kSliceBytes) {
    const auto next =
        std::ranges::lower_bound(matches, begin + kSliceBytes / 2, {}, &Match::old_offset);
    const Match& left = next == matches.begin() ? *next : next[-1];
    const Match& right = next == matches.end() ? next[-1] : *next;
    const int64_t distance = right.old_offset - left.old_offset;
    const int64_t growth = right.shift - left.shift;
    if (distance == 0 || std::abs(growth) >= distance / 2 + 2048) {
      for (const int64_t shift : {left.shift, right.shift})
        mark(begin + shift, begin + shift + kSliceBytes);
      continue;
    }
    const auto interpolate_offset = [&](int64_t offset) {
      return offset + left.shift +
             growth * (std::clamp(offset, left.old_offset, right.old_offset) - left.old_offset) /
                 distance;
    };
    const auto [first, last] =
        std::minmax({interpolate_offset(begin), interpolate_offset(begin + kSliceBytes)});
    mark(first, last);
  }
}
