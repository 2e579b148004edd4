// What a receiver says of frames that it has handed on, and that do not leave the machine.
#include <sched.h>
#include <sys/wait.h>
#include <unistd.h>

#include <fstream>

#include "rtp/out/egress.h"
#include "rtp/sockets.h"
#include "rtp/streams.h"
#include "show/shows.h"
#include "support/command.h"

namespace framelock::rtp {
namespace {

/// Nothing listens at the discard port.
constexpr const char* kClosedPort = "127.0.0.1:9";

TEST(Unsent, FramesAreToldOfUntilOneLeaves) {
  const Scratch folder;
  Egress egress({parse_show(fmt::format(R"(name = "s"
      video.fps = 10
      {}{}camera = {{ name = "a", rtp = "10.1.1.1:5004", format = "jpeg 640x360" }}
      [[production]]
      name = "world"
      output = {{ name = "out1", format = "jpeg 640x360", rtp = {{ to = "{}" }} }})",
                                        hub_text("hub", 1), venue_text(1, 0), kClosedPort),
                            folder / "show.toml"),
                 id_of("hub/receiver")});
  const GrainPtr picture = grain_of(noise_picture(kJpeg, 1, 1000));
  FrameNumber frame = 0;
  const auto is_stalled_after_one_due_in = [&](Duration time) {
    egress.hand_on({id_of("world/out1"), ++frame, false, {picture}, real_platform().now() + time});
    std::this_thread::sleep_for(100ms);
    Status status;
    egress.report(status);
    return std::ranges::count(status.alarms, "rtp_out_stalled", &Alarm::kind) > 0;
  };
  EXPECT_FALSE(is_stalled_after_one_due_in(-1s));
  EXPECT_TRUE(eventually([&] { return is_stalled_after_one_due_in(-1s); }));
  EXPECT_TRUE(eventually([&] { return !is_stalled_after_one_due_in(20ms); }));
}

int refusals_of_a_hundred(const UdpSocket& socket, const char* to) {
  const Buffer packet(1400);
  int refusals = 0;
  for (int count = 0; count < 100; ++count)
    refusals +=
        socket.send({.peer = *Address::parse(to), .bytes = packet, .packet_bytes = packet.size()}) ? 0 : 1;
  return refusals;
}

TEST(Unsent, PacketsAreNotThoseThatFindNobodyListening) {
  EXPECT_EQ(refusals_of_a_hundred(open_output({}, {}), kClosedPort), 0);
}

TEST(Unsent, PacketsThatTheMachinesOwnQueueDropsAreRefused) {
  constexpr int kNoQueue = 177;
  const std::string user = std::to_string(getuid());
  const pid_t child = fork();
  if (child == 0) {
    if (unshare(CLONE_NEWUSER | CLONE_NEWNET) != 0) _exit(kNoQueue);
    std::ofstream("/proc/self/uid_map") << "0 " + user + " 1";
    // NOLINTNEXTLINE(concurrency-mt-unsafe)
    if (std::system("PATH=$PATH:/usr/sbin; ip link set lo up && tc qdisc add dev lo root tbf rate 1kbit "
                    "burst 8k limit 8k") != 0)
      _exit(kNoQueue);
    _exit(refusals_of_a_hundred(open_output({}, {}), kClosedPort));
  }
  int status = 0;
  ASSERT_EQ(waitpid(child, &status, 0), child);
  if (WEXITSTATUS(status) == kNoQueue)
    GTEST_SKIP() << "This machine does not let users make namespaces and queues.";
  EXPECT_GT(WEXITSTATUS(status), 50);
}

}  // namespace
}  // namespace framelock::rtp
