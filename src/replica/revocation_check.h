// Tells a genuine revocation from a lost one, if the node's own epoch says that it is lost. That
// epoch may be signed with the stolen key, and no origin replaces the epoch of a mirror.
#pragma once

#include <span>
#include <stop_token>
#include <string>

#include "format/object_ref.h"
#include "http/client.h"

namespace zenith {

// Whether the holders of every confirmed revision have `key_list`, so that it voids none of those:
// an origin without replicas among `upstream_urls`, or enough of the confirming replicas that such
// an upstream names. Blocks for two rounds of status queries.
bool IsKeyListConfirmed(HttpClient& http, std::span<const std::string> upstream_urls,
                        const ObjectRef& key_list, const std::stop_token& stop_token);

}  // namespace zenith
