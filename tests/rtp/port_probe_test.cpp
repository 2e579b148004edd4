#include "rtp/port_probe.h"

#include <gtest/gtest.h>
#include <poll.h>

namespace framelock::rtp {
namespace {

Address bound_to(const UdpSocket& socket) {
  sockaddr_storage address{};
  socklen_t size = sizeof address;
  getsockname(socket.fd(), reinterpret_cast<sockaddr*>(&address), &size);
  return from_sockaddr(address);
}

/// An input at the parameter's address, and an encoder on loopback.
struct AskingAPort : testing::TestWithParam<const char*> {
  RtpInput input{.listen = *Address::parse_ip(GetParam())};
  UdpSocket socket{input.listen};
  std::optional<UdpSocket> encoder{*Address::parse_ip("127.0.0.1")};
  Address port = bound_to(*encoder);
  PortProbe probe;
  PortAnswers answers;
  MonoTime now;

  bool is_closed_within(int tries) {
    for (; tries > 0; --tries, now += 1ms) {
      if (probe.is_closed(now, port, input, socket, answers)) return true;
      poll(nullptr, 0, 5);
    }
    return false;
  }
};

TEST_P(AskingAPort, TellsOneThatIsClosedFromOneThatIsOpen) {
  EXPECT_FALSE(is_closed_within(10));
  encoder.reset();
  EXPECT_TRUE(is_closed_within(1000));
  pollfd waiting{socket.fd(), POLLIN};
  EXPECT_EQ(poll(&waiting, 1, 0), 0);
}

struct AskingAConnectedPort : AskingAPort {};

TEST_P(AskingAConnectedPort, FindsItOpen) {
  const sockaddr_storage to = to_sockaddr({port.ip, bound_to(socket).port});
  ASSERT_EQ(connect(encoder->fd(), reinterpret_cast<const sockaddr*>(&to), sizeof to), 0);
  EXPECT_FALSE(is_closed_within(10));
}

INSTANTIATE_TEST_SUITE_P(Inputs, AskingAPort, testing::Values("127.0.0.1", "0.0.0.0", "239.30.0.1"));
INSTANTIATE_TEST_SUITE_P(Inputs, AskingAConnectedPort, testing::Values("127.0.0.1", "0.0.0.0"));

}  // namespace
}  // namespace framelock::rtp
