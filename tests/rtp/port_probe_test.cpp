#include "rtp/in/port_probe.h"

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

  /// While the port sends that many frames.
  bool passes_for_closed_within(int frames) {
    for (; frames > 0; --frames, now += 20ms) {
      probe.hear(now, socket, answers);
      if (probe.passes_for_closed(now, now, port, input, socket)) return true;
      poll(nullptr, 0, 1);
    }
    return false;
  }
  void connect_to(const Address& address) {
    const sockaddr_storage to = to_sockaddr({address.ip, bound_to(socket).port});
    ASSERT_EQ(connect(encoder->fd(), reinterpret_cast<const sockaddr*>(&to), sizeof to), 0);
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
  connect_to(port);
  EXPECT_FALSE(passes_for_closed_within(20));
  EXPECT_FALSE(is_closed_within(10));
}

TEST_P(AskingAPort, FindsOneThatPassesForClosedAndTakesThatForNoRestart) {
  connect_to(*Address::parse_ip("127.0.0.2"));
  for (int stream = 0; stream < 3; ++stream) {
    probe = {};
    EXPECT_TRUE(passes_for_closed_within(1000));
  }
  EXPECT_FALSE(answers.may_be_spent(now, port));
}

TEST_P(AskingAPort, AsksOneThatIsSendingLessAndLessOften) {
  for (const MonoTime end = now + 10min; now < end; now += 20ms) {
    probe.hear(now, socket, answers);
    ASSERT_FALSE(probe.passes_for_closed(now, now, port, input, socket));
  }
  int questions = 0;
  while (recv(encoder->fd(), nullptr, 0, MSG_DONTWAIT) == 0) ++questions;
  EXPECT_LE(questions, 20);
}

TEST_P(AskingAPort, BelievesOneThatEndsJustAsItIsTried) {
  encoder.reset();
  EXPECT_FALSE(passes_for_closed_within(3));
  now += 250ms;
  EXPECT_TRUE(is_closed_within(1000));
  EXPECT_FALSE(passes_for_closed_within(1)) << "as it is opened again";
}

INSTANTIATE_TEST_SUITE_P(Inputs, AskingAPort, testing::Values("127.0.0.1", "0.0.0.0", "239.30.0.1"));
INSTANTIATE_TEST_SUITE_P(Inputs, AskingAConnectedPort, testing::Values("127.0.0.1", "0.0.0.0"));

}  // namespace
}  // namespace framelock::rtp
