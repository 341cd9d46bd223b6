// Trees and traces made of a list of paths.
#pragma once

#include <string>
#include <vector>

#include "catalog/testing/memory_object_store.h"
#include "catalog/tree_editor.h"
#include "format/profile.h"

namespace zenith {

inline constexpr uint64_t kTestFileBytes = 100;

struct TestTree {
  // Each item is the path of a file, or "PATH>TARGET" for a symlink.
  explicit TestTree(const std::vector<std::string>& items) {
    TreeEditor editor(reader, store.GetWriter(), {});
    Entry top = MakeDirectoryEntry("");
    for (const std::string& item : items) {
      const std::vector<std::string_view> parts = SplitText(item, '>');
      const Entry file{.size = kTestFileBytes, .extents = {{.length = kTestFileBytes}}};
      top = editor
                .Put(top, ParseTreePath(parts.front()).value(),
                     parts.size() == 1 ? file : MakeSymlinkEntry("", std::string(parts.back())))
                .value();
    }
    root = std::make_shared<Entry>(top);
  }

  MemoryObjectStore store;
  TreeReader reader{store.GetLoader()};
  EntryPtr root;
};

inline Profile MakeReads(const std::vector<std::string>& paths) {
  Profile steps;
  for (const std::string& path : paths) steps.push_back({path, kTestFileBytes, 0, kTestFileBytes});
  return steps;
}

}  // namespace zenith
