#include "replication/copy_request.h"

#include "replication/json_decoding.h"

namespace zenith {

std::string EncodeCopyRequest(std::span<const ObjectRef> objects) {
  nlohmann::json value = nlohmann::json::array();
  for (const ObjectRef& object : objects) value.push_back({object.hash.ToHex(), object.size});
  return SerializeJson(value);
}

StatusOr<std::vector<ObjectRef>> DecodeCopyRequest(std::string_view payload) {
  const auto decode = [](const nlohmann::json& value) -> StatusOr<std::vector<ObjectRef>> {
    std::vector<ObjectRef> objects;
    for (const nlohmann::json& pair : value.get_ref<const nlohmann::json::array_t&>()) {
      ZENITH_ASSIGN_OR_RETURN(const Hash hash, Hash::FromHex(pair.at(0).get<std::string>()));
      const uint64_t size = DecodeNumber(pair.at(1));
      if (size > kMaxObjectBytes) return DataLossError("object {} has invalid size {}", hash, size);
      objects.push_back({hash, size});
    }
    return objects;
  };
  return DecodeJson<std::vector<ObjectRef>>("copy request", payload, decode,
                                            3 * kMaxCopyObjectCount + 1);
}

}  // namespace zenith
