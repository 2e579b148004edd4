#include "rtp/formats/sdp.h"
#include "rtp/in/ingest.h"
#include "rtp/sockets.h"
#include "show/shows.h"
#include "support/command.h"
#include "support/own_network.h"

namespace framelock::rtp {
namespace {

struct IdleIntake final : Intake {
  void deliver(Id /*flow*/, FrameNumber /*frame*/, Bytes /*bytes*/) override {}
  std::shared_ptr<Pairing> pairing(Id /*flow*/, Essence /*essence*/) override { return nullptr; }
  bool is_wanted(Id /*flow*/) const override { return false; }
};

/// The interface under which the kernel lists 239.1.1.1.
std::string joined_interface() {
  std::ifstream groups("/proc/self/net/igmp");
  std::string interface;
  for (std::string word; groups >> word;) {
    if (word == "wan" || word == "plant") interface = word;
    if (word == "010101EF") return interface;
  }
  return {};
}

TEST(Ingest, JoinsItsGroupWhereverThatComesToBeRouted) {
  in_own_network([] {
    const ShowPtr show =
        parse_show(replaced(small_show(), "cameras = 4",
                            R"(camera = { name = "a", rtp = "239.1.1.1:5004", format = "jpeg 640x360" })"));
    IdleIntake intake;
    const Latest<Timebase> timebase;
    const Ingest ingest({show, id_of("v1")}, intake, timebase, {});
    EXPECT_TRUE(eventually([] { return joined_interface() == "wan"; }));
    ip("route add 239.0.0.0/8 dev plant");
    EXPECT_TRUE(eventually([] { return joined_interface() == "plant"; }));
    ip("link delete plant\nlink add plant up type veth\nroute add 239.0.0.0/8 dev plant");
    EXPECT_TRUE(eventually([] { return joined_interface() == "plant"; }));
  });
}

TEST(OutputSockets, ShareAStatedPortAndDoWithoutOneThatIsTaken) {
  in_own_network([] {
    const auto port_of = [](const UdpSocket& socket) {
      sockaddr_storage own{};
      socklen_t size = sizeof own;
      getsockname(socket.fd(), reinterpret_cast<sockaddr*>(&own), &size);
      return from_sockaddr(own).port;
    };
    const Address source{{10, 1, 0, 1}, kStatedSourcePort};
    {
      const UdpSocket first = open_output({}, source);
      EXPECT_EQ(port_of(open_output({}, source)), kStatedSourcePort);
    }
    const UdpSocket stranger(source);
    EXPECT_NE(port_of(open_output({}, source)), kStatedSourcePort);
  });
}

TEST(SdpFile, GetsAHigherVersionOnlyWhenItChanges) {
  const auto text = [](int version, const char* name) {
    return fmt::format("v=0\r\no=- 77 {} IN IP4 10.1.0.1\r\ns={}\r\n", version, name);
  };
  EXPECT_EQ(with_next_version(text(9, "a"), text(1, "a")), text(9, "a"));
  EXPECT_EQ(with_next_version(text(9, "a"), text(1, "b")), text(10, "b"));
  for (const char* junk : {"", "v=0\r\no=- 77 "})
    EXPECT_EQ(with_next_version(junk, text(1, "a")), text(1, "a"));
}

}  // namespace
}  // namespace framelock::rtp
