#include "show/hosts.h"

#include "show/shows.h"

namespace framelock {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

struct HostNames : testing::Test {
  Address venue_address(const std::string& address, Hosts& hosts) const {
    const std::string text = replaced(three_hub_show(), "10.1.1.1:7000", address);
    return parse_show(text, "show.toml", &hosts)->nodes.at(id_of("v1")).paths.front().address;
  }

  bool is_up = true;
  int questions = 0;
  std::multimap<std::string, std::string> zone{{"wembley.example", "2001:db8::1"},
                                               {"wembley.example", "10.1.1.1"},
                                               {"anfield", "10.1.2.1"},
                                               {"pool", "10.1.1.1"},
                                               {"pool", "10.1.1.2"},
                                               {"own", "127.0.1.1"}};
  NameService service = [this](const std::string& name) -> std::optional<std::vector<Address>> {
    ++questions;
    if (!is_up) return std::nullopt;
    std::vector<Address> addresses;
    for (const auto& [known, ip] : zone) {
      if (known == name) addresses.push_back(Address::parse_ip(ip).value());
    }
    return addresses;
  };
};

TEST_F(HostNames, StandForTheirOneAddressAndAreAskedForOnce) {
  Hosts hosts(service);
  EXPECT_EQ(venue_address("wembley.example:7000", hosts).to_string(), "10.1.1.1:7000");
  EXPECT_EQ(questions, 1);
  EXPECT_EQ(Hosts().find("localhost").ip_string(), "127.0.0.1");
}

TEST_F(HostNames, AreRefusedWithTheirPlaceAndTheCause) {
  for (const auto& [address, cause] :
       {std::pair("wembly.example:7000", "address: wembly.example is not a known host"),
        {"pool:7000", "has several addresses"},
        {"own:7000", "is 127.0.1.1 here"},
        {"10.1.1.256:7000", "must be an IP address"},
        {"anfield", "must be an IP address"},
        {"anfield:0", "must be an IP address"}}) {
    Hosts hosts(service);
    EXPECT_THAT(([&, address = address] { venue_address(address, hosts); }),
                ThrowsMessage<InputError>(HasSubstr(cause)));
  }
}

TEST_F(HostNames, AreRememberedWhileTheNameServerIsDownAndFollowItOtherwise) {
  Hosts first(service);
  first.find("wembley.example");
  first.find("anfield");
  is_up = false;
  questions = 0;
  Hosts second(service, first.to_text());
  EXPECT_EQ(second.find("wembley.example").ip_string(), "10.1.1.1");
  EXPECT_EQ(second.find("anfield").ip_string(), "10.1.2.1");
  EXPECT_EQ(questions, 1);
  EXPECT_THAT([&] { second.find("pool"); },
              ThrowsMessage<std::invalid_argument>(HasSubstr("no name server")));

  is_up = true;
  zone.find("anfield")->second = "10.1.2.9";
  EXPECT_EQ(Hosts(service, second.to_text()).find("anfield").ip_string(), "10.1.2.9");
}

TEST(HostName, MayBeAContainersButNotAMistypedAddress) {
  for (const char* name : {"cup_router_1", "3f2a9c01b7de", "r1.5g", "10.0.0.1.example.net"})
    EXPECT_TRUE(is_host_name(name)) << name;
  for (const char* name : {"10.0.1", "10.0.0.1x", "0x7f000001", "2130706433", "a..b", "-a", ""})
    EXPECT_FALSE(is_host_name(name)) << name;
}

}  // namespace
}  // namespace framelock
