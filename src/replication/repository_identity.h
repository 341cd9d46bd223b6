// Tells the nodes of one repository from those of another.
#pragma once

#include <optional>
#include <string>

#include "base/hash.h"

namespace zenith {

struct RepositoryIdentity {
  std::string name;
  // The key list that `zenith init` wrote. Releases up to 0.3.0 do not report it.
  std::optional<Hash> first_key_list;

  bool operator==(const RepositoryIdentity&) const = default;
  bool ConflictsWith(const RepositoryIdentity& other) const {
    return name != other.name ||
           (first_key_list && other.first_key_list && first_key_list != other.first_key_list);
  }
};

}  // namespace zenith
