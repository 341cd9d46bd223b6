#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <utility>

namespace zenith {

// A part of an immutable buffer, which it keeps alive.
struct SharedBytes {
  static SharedBytes FromString(std::string text) {
    auto buffer = std::make_shared<const std::string>(std::move(text));
    return {buffer, *buffer};
  }

  SharedBytes GetSlice(size_t offset, size_t size) const {
    return {buffer, view.substr(offset, size)};
  }

  std::shared_ptr<const void> buffer;
  std::string_view view;
};

}  // namespace zenith
