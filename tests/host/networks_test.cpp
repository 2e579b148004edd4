#include <net/if.h>
#include <poll.h>

#include "io/interfaces.h"
#include "io/process_host.h"
#include "io/quiet_socket.h"
#include "link/packet.h"
#include "link/rig.h"
#include "support/own_network.h"

namespace framelock {
namespace {

using testing::HasSubstr;

Address at(const std::string& text) { return Address::parse(text).value(); }

/// Where each of the next packets comes from.
std::vector<Address> senders(const UdpSocket& socket, std::size_t packets) {
  std::vector<Address> found;
  ReceiveSpace space;
  for (pollfd waiting{socket.fd(), POLLIN}; found.size() < packets && poll(&waiting, 1, 10'000) == 1;) {
    socket.receive(space, [&](const Batch& batch, Duration /*age*/) {
      batch.for_each_packet([&](Bytes /*packet*/) { found.push_back(batch.peer); });
    });
  }
  return found;
}

struct SetClock final : Platform {
  MonoTime now() const override { return time; }
  ShowTime wall() const override { return {}; }
  void before_sync() const override {}

  MonoTime time;
};

TEST(Networks, ABatchOverTheMtuIsFragmentedUnlessThatIsForbidden) {
  in_own_network([] {
    ip("link set lo mtu 1300");
    const UdpSocket monitor(at("127.0.0.1:5004"));
    const Buffer bytes(3 * std::size_t{1400});
    const Batch batch{kLan, at("127.0.0.1:5004"), bytes, 1400};
    ASSERT_TRUE(UdpSocket(Address{}).send(batch));
    EXPECT_EQ(senders(monitor, 3).size(), 3);
    EXPECT_FALSE(UdpSocket(Address{}, {.dont_fragment = true}).send(batch));
  });
}

TEST(Networks, OnlyQuietPacketsGoToTheQuietSocketAndItsPortStaysTaken) {
  in_own_network([] {
    const Address port = at("127.0.0.1:7000");
    const UdpSocket first(port);
    const UdpSocket quiet = open_quiet_socket(first, port, {});
    EXPECT_THROW(UdpSocket{port}, std::system_error);
    const UdpSocket caller(at("127.0.0.1:9000"));
    for (const int version : {int{kWireVersion}, kWireVersion + 1}) {
      for (const int fill : {0x7f, 0x80}) {
        for (const std::size_t bytes : {kQuietByteAt, kQuietByteAt + 1}) {
          Buffer packet(bytes, fill);
          packet.front() = version;
          caller.send({kLan, port, packet, bytes});
          EXPECT_EQ(senders(is_quiet(packet) ? quiet : first, 1).size(), 1);
        }
      }
    }
  });
}

TEST(Networks, AWildcardSendsFromItsListedAddressWhileTheMachineHasIt) {
  in_own_network([] {
    for (const auto& [any, own, floating] : {std::array{"0.0.0.0:7000", "10.1.0.1:7000", "10.1.0.9:7000"},
                                             {"[::]:7000", "[fd01::1]:7000", "[fd01::9]:7000"}}) {
      const Address to = at(own).plus(100);
      const UdpSocket peer(to);
      SetClock clock;
      SocketPort port({.paths = {{at(floating), at(any)}}}, kControlThread, clock);
      const auto source = [&] {
        clock.time += 1s;
        port.send({kLan, to, Buffer(20), 10});
        return senders(peer, 2).at(1).to_string();
      };
      EXPECT_EQ(source(), own);
      const std::string address = at(floating).ip_string() + (to.v6 ? "/128 dev wan nodad" : "/32 dev wan");
      ip("address add " + address);
      EXPECT_EQ(source(), floating);
      ip("address delete " + address);
      EXPECT_EQ(source(), own);
    }
  });
}

TEST(Networks, AWildcardAnswersFromTheAddressThatWasCalled) {
  in_own_network([] {
    const ShowPtr show = parse_show(replaced(small_show(), R"(address = "10.2.1.1:7000")",
                                             "address = \"192.0.2.1:7000\"\nbind = \"0.0.0.0:7000\""));
    const NodeConfig& router = show->nodes.at(id_of("london/r1"));
    ProcessHost host(router, real_platform());
    VolatileRecords records;
    BareNode node({show, router.id, Keyring(Bundle{}), host, records});
    host.start(node, [](const std::exception_ptr& /*failure*/) { ADD_FAILURE(); });
    // A packet of another version is answered with no key.
    Buffer packet = version_notice(id_of("london/r2"));
    packet.resize(200);
    ++packet.at(0);
    packet.at(kControlHeaderBytes - 1) = packet.at(kControlHeaderBytes - 9) = 1;
    const UdpSocket caller(at("10.1.0.1:9000"));
    caller.send({kLan, at("10.2.0.1:7000"), packet, packet.size()});
    EXPECT_THAT(senders(caller, 1), testing::ElementsAre(at("10.2.0.1:7000")));
    host.stop();
  });
}

TEST(Networks, ASocketHasLostAnInterfaceThatIsRenamed) {
  in_own_network([] {
    const UdpSocket socket(Address{}, {.interface = "plant"});
    EXPECT_FALSE(socket.has_lost_interface());
    ip("link set plant down\nlink set plant name old");
    EXPECT_TRUE(socket.has_lost_interface());
  });
}

TEST(Networks, TheRoutingTableNamesAGroupsInterface) {
  in_own_network([] {
    EXPECT_EQ(routed_interface(at("239.1.1.1:1")), if_nametoindex("wan"));
    ip("route add 239.0.0.0/8 dev plant\nroute add multicast ff15::/16 dev plant table local\nroute delete "
       "default");
    EXPECT_EQ(routed_interface(at("239.1.1.1:1")), if_nametoindex("plant"));
    EXPECT_EQ(routed_interface(at("[ff15::1]:1")), if_nametoindex("plant"));
    EXPECT_EQ(routed_interface(at("238.1.1.1:1")), 0);
  });
}

std::string alarms_with(const std::string& keys) {
  const ShowPtr show =
      parse_show(replaced(small_show(), R"(address = "10.1.1.1:7000")", keys) + "[network]\npaths = 2\n");
  Status status;
  report_networks(*show, show->nodes.at(id_of("v1")), status);
  std::string texts;
  for (const Alarm& alarm : status.alarms) texts += alarm.kind + ": " + alarm.text;
  return texts;
}

TEST(Networks, AnAlarmNamesAnAddressThatTheMachineLacks) {
  in_own_network([] {
    EXPECT_THAT(alarms_with(R"(address = "192.0.2.1:7000")"),
                HasSubstr("does not have the address 192.0.2.1"));
    EXPECT_EQ(alarms_with("address = \"192.0.2.1:7000\"\nbind = \"10.1.0.1:7000\""), "");
    ip("address add 192.0.2.1/32 dev lo");
    EXPECT_EQ(alarms_with(R"(address = "192.0.2.1:7000")"), "");
  });
}

TEST(Networks, AnAlarmNamesPathsThatAreRoutedOutByOneCarrier) {
  in_own_network([] {
    const std::string plain = R"(path = ["10.1.0.1:7000", "10.2.0.1:7000"])";
    EXPECT_THAT(alarms_with(plain), HasSubstr("Path 2 has an address of plant, but is routed out by wan"));
    EXPECT_EQ(alarms_with(R"(path = ["10.1.0.1:7000", { address = "10.2.0.1:7000", interface = "plant" }])"),
              "");
    ip("rule add from 10.2.0.1 table 2\nroute add default dev plant table 2");
    EXPECT_EQ(alarms_with(plain), "");
  });
}

}  // namespace
}  // namespace framelock
