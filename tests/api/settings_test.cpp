#include "show/shows.h"

namespace framelock {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

ShowPtr with_desk(const std::string& keys) {
  return parse_show(replaced(small_show(), "101:7000\"", "101:7000\"" + keys));
}

const ApiConfig& api_of(const ShowPtr& show) { return show->nodes.at(id_of("london/desk")).api; }

TEST(ApiSettings, ByDefaultOnlyLoopbackIsServedAndPanelsAreOff) {
  const ShowPtr show = with_desk("");
  EXPECT_EQ(api_of(show).listen.to_string(), "127.0.0.1:8080");
  EXPECT_FALSE(api_of(show).panels.listen.is_set());
}

TEST(ApiSettings, UnsafeOrMistakenOnesAreRefused) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {R"(, listen = "0.0.0.0:8080")", "listen: beyond loopback, tokens need TLS"},
      {R"(, listen = "[2001:db8::1]:8080")", "tokens need TLS"},
      {R"(, certificate = "a.pem")", "private_key"},
      {R"(, swp08 = { listen = "10.0.0.1:2008" })", "accept: SW-P-08 has no login"},
      {R"(, swp08 = { listen = "10.0.0.1:2008", accept = "10.0.0.0/8" })", "an IP address without a port"},
      {R"(, mixer = { listen = "10.0.0.1:8901" })", "accept: TSL has no login"},
      {R"(, mixer = { listen = "10.0.0.1:8901", accept = "10.0.0.2" })", "list the outputs"},
      {R"(, tally = { to = "10.0.0.2:8900", productions = "nope" })", "no production \"nope\""},
      {R"(, tally = [{ to = "10.0.0.2:8900" }, { to = "10.0.0.2:8900" }])", "is listed twice"},
      {R"(, tally = { to = "10.0.0.2:8900" }, numbering = { cameras = ["v1/cam1", "v1/cam1"] })",
       "listed twice"},
  };
  for (const auto& each : cases) EXPECT_THAT(refusal([&] { with_desk(each.first); }), HasSubstr(each.second));
}

TEST(ApiSettings, NumbersFollowTheFileUnlessTheyArePinned) {
  const ShowPtr show = with_desk(R"(, swp08 = { listen = "[::]:2008", accept = "2001:DB8:0::1" })"
                                 R"(, numbering = { cameras = ["v2/cam4", "v1/cam1"] })");
  EXPECT_THAT(api_of(show).panels.accept, ElementsAre("2001:db8::1"));
  EXPECT_THAT(names(*show, api_of(show).cameras), ElementsAre("v2/cam4", "v1/cam1"));
  EXPECT_THAT(names(*show, api_of(show).outputs), ElementsAre("world/out1", "world/out2", "world/out3"));
}

}  // namespace
}  // namespace framelock
