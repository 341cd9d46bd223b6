#include "worker/revision/proxy_table.h"

#include "base/testing/status_matchers.h"

namespace zenith {
namespace {

using namespace std::string_literals;  // NOLINT(google-build-using-namespace)

constexpr std::string_view kTable =
    "\xEF\xBB\xBF"
    R"({"sites": [
  {"name": "both", "network": "10.0.0.0/8", "domain": ".a.example", "proxy": "both:3128/"},
  {"name": "direct", "network": ["192.0.2.7", "192.0.2.128/25"]},
  {"name": "network", "network": ["192.0.2.0/24", "2001:db8::/33"], "proxy": ["p1", "p2"],
   "backup-proxy": "p3"},
  {"name": "never", "domain": []},
  {"name": "domain", "domain": ["b.example", "C.example."], "proxy": "p4"}]})";

std::string SelectName(const HostIdentity& host) {
  return SelectSiteProxies(kTable, host).value().site_name;
}

TEST(ProxyTableTest, SelectsTheFirstSiteWhoseConditionsAllHold) {
  EXPECT_EQ(SelectName({"n.a.example", {"\x7f\0\0\1"s, "\x0a\1\2\3"s}}), "both");
  EXPECT_EQ(SelectName({"n.a.example", {"\x0b\1\2\3"s}}), "");
  EXPECT_EQ(SelectName({"na.example", {"\x0a\1\2\3"s}}), "");
  EXPECT_EQ(SelectName({"n", {"\xc0\0\2\7"s}}), "direct");
  EXPECT_EQ(SelectName({"n", {"\xc0\0\2\x80"s}}), "direct");
  EXPECT_EQ(SelectName({"n.b.example", {"\xc0\0\2\x7f"s}}), "network");
  EXPECT_EQ(SelectName({"n", {"\x20\x01\x0d\xb8\x7f"s + std::string(11, '\0')}}), "network");
  EXPECT_EQ(SelectName({"n", {"\x20\x01\x0d\xb8\x80"s + std::string(11, '\0')}}), "");
  EXPECT_EQ(SelectName({"n", {"\x20\x01\x0d\xb8"s}}), "");
  EXPECT_EQ(SelectName({"N.c.EXAMPLE"}), "domain");
  const SiteProxies proxies = SelectSiteProxies(kTable, {"n", {"\xc0\0\2\1"s}}).value();
  EXPECT_THAT(proxies.urls, testing::ElementsAre("http://p1", "http://p2"));
  EXPECT_THAT(proxies.backup_urls, testing::ElementsAre("http://p3"));
}

TEST(ProxyTableTest, RefusesAMalformedSiteAlsoAfterAMatch) {
  for (const auto& [site, message] : std::vector<std::pair<std::string, std::string>>{
           {"7", "not an object"},
           {R"({"networks": []})", "unknown key"},
           {R"({"network": "10.0.0.0/33"})", "ADDRESS/BITS"},
           {R"({"network": "10.0/8"})", "ADDRESS/BITS"},
           {R"({"domain": [1]})", "array of strings"},
           {R"({"proxy": "ftp://p"})", "scheme"},
           {R"({"backup-proxy": "p"})", "needs"}}) {
    EXPECT_THAT(SelectSiteProxies(R"({"sites": [{}, )" + site + "]}", {}),
                HasError(StatusCode::kInvalidArgument, message));
  }
  for (const char* table : {"", "[]", "{", R"({"sites": {}})"})
    EXPECT_FALSE(SelectSiteProxies(table, {}).ok()) << table;
}

}  // namespace
}  // namespace zenith
