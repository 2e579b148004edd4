#include "rtp/out/destination.h"

#include <gmock/gmock.h>

#include "rtp/streams.h"
#include "support/own_network.h"

namespace framelock::rtp {
namespace {

RtpOutput output_to(std::string_view address) {
  return {.format = kRaw, .layers = {*Address::parse(address)}};
}

/// The address that it sends from once it has looked at the routes, or why it waits.
std::string origin_of(Destination& stream) try {
  stream.check_routes();
  stream.open();
  return stream.origins()[0].address.ip_string();
} catch (const std::system_error& error) {
  return error.what();
}

std::string origin_of(const RtpOutput& setting) {
  Destination stream({}, Id{}, setting);
  return origin_of(stream);
}

auto waits() { return testing::HasSubstr("give an `interface`"); }

TEST(Destination, FollowsItsGroupFromOneNetworkToAnother) {
  in_own_network([] {
    ip("route add 239.0.0.0/8 dev wan");
    Destination stream({}, Id{}, output_to("239.30.0.1:5004"));
    EXPECT_EQ(origin_of(stream), "10.1.0.1");
    stream.check_routes();
    EXPECT_FALSE(stream.needs_sockets());
    ip("route replace 239.0.0.0/8 dev plant");
    EXPECT_EQ(origin_of(stream), "10.2.0.1");
  });
}

TEST(Destination, SendsNoGroupByTheUplinkBeforeItsRouteComesOrAfterItGoes) {
  in_own_network([] {
    Destination stream({}, Id{}, output_to("239.30.0.1:5004"));
    EXPECT_THAT(origin_of(stream), waits());
    ip("route add 224.0.0.0/4 dev plant");
    EXPECT_EQ(origin_of(stream), "10.2.0.1");
    ip("link set plant down");
    EXPECT_THAT(origin_of(stream), waits());

    EXPECT_THAT(origin_of(output_to("[ff15::1]:5004")), waits());
    ip("route add multicast ff15::/16 dev wan table local");
    EXPECT_EQ(origin_of(output_to("[ff15::1]:5004")), "fd01::1");
  });
}

TEST(Destination, NeedsNoRouteOfItsOwnIfItIsNoGroupOrNamesItsNetworkOrThereIsOnlyOne) {
  in_own_network([] {
    EXPECT_EQ(origin_of(output_to("10.7.0.1:5004")), "10.1.0.1");
    RtpOutput setting = output_to("239.30.0.1:5004");
    setting.interface = "plant";
    EXPECT_EQ(origin_of(setting), "10.2.0.1");
    setting = output_to("239.30.0.1:5004");
    setting.from = Address::parse_ip("10.2.0.1");
    EXPECT_EQ(origin_of(setting), "10.2.0.1");
    ip("link delete plant");
    EXPECT_EQ(origin_of(output_to("239.30.0.1:5004")), "10.1.0.1");
  });
}

TEST(Destination, TakesNoContainersBridgeForAnotherNetwork) {
  in_own_network([] {
    ip(R"(address flush dev plant
          link add docker0 up type bridge
          address add 172.17.0.1/16 dev docker0)");
    EXPECT_EQ(origin_of(output_to("239.30.0.1:5004")), "10.1.0.1");
    ip("link set plant master docker0");
    EXPECT_EQ(origin_of(output_to("239.30.0.1:5004")), "10.1.0.1");
    ip("address add 10.2.0.1/24 dev plant-end");
    EXPECT_THAT(origin_of(output_to("239.30.0.1:5004")), waits());
  });
}

}  // namespace
}  // namespace framelock::rtp
