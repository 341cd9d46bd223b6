#include "worker/revision/proxy_table.h"

#include <absl/strings/ascii.h>
#include <arpa/inet.h>
#include <ifaddrs.h>
#include <net/if.h>
#include <sys/utsname.h>

#include <algorithm>
#include <array>

#include "base/bounded_json.h"
#include "base/text.h"
#include "http/url.h"

namespace zenith {
namespace {

using Strings = std::vector<std::string>;

constexpr size_t kMaxProxiesPerSite = 64;

template <typename Address>
std::string GetBytes(const Address& address) {
  return {reinterpret_cast<const char*>(&address), sizeof address};
}

StatusOr<bool> HasAddressIn(const HostIdentity& host, const std::string& network) {
  const size_t slash = network.find('/');
  const bool is_ipv6 = network.find(':') != std::string::npos;
  std::string prefix(is_ipv6 ? sizeof(in6_addr) : sizeof(in_addr), '\0');
  const std::optional<uint64_t> bit_count =
      slash == std::string::npos ? 8 * prefix.size() : ParseUint64(network.substr(slash + 1));
  if (!bit_count || *bit_count > 8 * prefix.size() ||
      inet_pton(is_ipv6 ? AF_INET6 : AF_INET, network.substr(0, slash).c_str(), prefix.data()) != 1)
    return InvalidArgumentError("{} is not ADDRESS/BITS", Quote(network));
  return std::ranges::any_of(host.addresses, [&](const std::string& address) {
    if (address.size() != prefix.size()) return false;
    for (size_t bit = 0; bit < *bit_count; ++bit) {
      if (((address[bit / 8] ^ prefix[bit / 8]) & (0x80 >> bit % 8)) != 0) return false;
    }
    return true;
  });
}

// An absent key is an empty array, and a string an array of one.
StatusOr<Strings> GetStrings(const nlohmann::json& site, const char* key) {
  const auto found = site.find(key);
  if (found == site.end()) return Strings();
  if (found->is_string()) return Strings{found->get<std::string>()};
  if (found->is_array() && std::ranges::all_of(*found, &nlohmann::json::is_string))
    return found->get<Strings>();
  return InvalidArgumentError("{} must be a string or an array of strings", Quote(key));
}

StatusOr<Strings> GetUrls(const nlohmann::json& site, const char* key) {
  ZENITH_ASSIGN_OR_RETURN(Strings urls, GetStrings(site, key));
  if (urls.size() > kMaxProxiesPerSite)
    return InvalidArgumentError("{} has over {} URLs", Quote(key), kMaxProxiesPerSite);
  for (std::string& url : urls) {
    ZENITH_ASSIGN_OR_RETURN(url, NormalizeUrl(url));
  }
  return urls;
}

// Returns nullopt if `site` is valid and does not match.
StatusOr<std::optional<SiteProxies>> MatchSite(const nlohmann::json& site,
                                               const HostIdentity& host) {
  constexpr std::array kKeys = {"name", "network", "domain", "proxy", "backup-proxy"};
  if (!site.is_object()) return InvalidArgumentError("it is not an object");
  // A misspelled condition would match every machine.
  for (const auto& item : site.items()) {
    if (std::ranges::count(kKeys, item.key()) > 0) continue;
    return InvalidArgumentError("unknown key {}; the keys are {}", Quote(item.key()),
                                fmt::join(kKeys, ", "));
  }
  SiteProxies proxies;
  ZENITH_ASSIGN_OR_RETURN(const Strings names, GetStrings(site, "name"));
  if (!names.empty()) proxies.site_name = names.front();
  ZENITH_ASSIGN_OR_RETURN(proxies.urls, GetUrls(site, "proxy"));
  ZENITH_ASSIGN_OR_RETURN(proxies.backup_urls, GetUrls(site, "backup-proxy"));
  if (proxies.urls.empty() && !proxies.backup_urls.empty())
    return InvalidArgumentError("\"backup-proxy\" needs \"proxy\"");
  ZENITH_ASSIGN_OR_RETURN(const Strings networks, GetStrings(site, "network"));
  ZENITH_ASSIGN_OR_RETURN(const Strings domains, GetStrings(site, "domain"));
  bool is_in_network = !site.contains("network");
  for (const std::string& network : networks) {
    ZENITH_ASSIGN_OR_RETURN(const bool has_address, HasAddressIn(host, network));
    is_in_network |= has_address;
  }
  const bool is_in_domain = !site.contains("domain") ||
                            std::ranges::any_of(domains, std::bind_front(IsInDomain, host.name));
  return is_in_network && is_in_domain ? std::optional(proxies) : std::nullopt;
}

std::string NormalizeDomain(std::string_view name) {
  while (name.starts_with('.')) name.remove_prefix(1);
  while (name.ends_with('.')) name.remove_suffix(1);
  return "." + absl::AsciiStrToLower(std::string(name));
}

}  // namespace

HostIdentity ReadHostIdentity() {
  utsname system = {};
  uname(&system);
  HostIdentity host = {system.nodename};
  ifaddrs* interfaces = nullptr;
  if (getifaddrs(&interfaces) != 0) return host;
  for (const ifaddrs* item = interfaces; item != nullptr; item = item->ifa_next) {
    const sockaddr* address = item->ifa_addr;
    if (address == nullptr || (item->ifa_flags & IFF_UP) == 0) continue;
    if (address->sa_family == AF_INET)
      host.addresses.push_back(GetBytes(reinterpret_cast<const sockaddr_in*>(address)->sin_addr));
    if (address->sa_family == AF_INET6)
      host.addresses.push_back(GetBytes(reinterpret_cast<const sockaddr_in6*>(address)->sin6_addr));
  }
  freeifaddrs(interfaces);
  return host;
}

bool IsInNetwork(const std::string& host, const std::string& network) {
  const bool is_ipv6 = host.find(':') != std::string::npos;
  std::string address(is_ipv6 ? sizeof(in6_addr) : sizeof(in_addr), '\0');
  return inet_pton(is_ipv6 ? AF_INET6 : AF_INET, host.c_str(), address.data()) == 1 &&
         HasAddressIn({.addresses = {address}}, network).value_or(false);
}

bool IsInDomain(std::string_view host, std::string_view domain) {
  return NormalizeDomain(host).ends_with(NormalizeDomain(domain));
}

StatusOr<SiteProxies> SelectSiteProxies(std::string_view table, const HostIdentity& host) {
  ZENITH_ASSIGN_OR_RETURN(const nlohmann::json document, ParseBoundedJson(table));
  const auto sites = document.find("sites");
  if (sites == document.end() || !sites->is_array())
    return InvalidArgumentError("it has no array \"sites\"");
  std::optional<SiteProxies> selected;
  for (size_t index = 0; index < sites->size(); ++index) {
    const auto proxies = MatchSite((*sites)[index], host);
    ZENITH_RETURN_IF_ERROR(AddContext(proxies.status(), fmt::format("site {}", index + 1)));
    if (!selected) selected = *proxies;
  }
  return selected.value_or(SiteProxies());
}

}  // namespace zenith
