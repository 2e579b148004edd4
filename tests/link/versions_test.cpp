// A peer that speaks another version of the wire.
#include "link/packet.h"
#include "link/rig.h"

namespace framelock {
namespace {

using testing::HasSubstr;
constexpr const char* kRouter = "london/r3";

class Versions : public testing::Test, public Rig {
 protected:
  /// A packet in v1's name, of which only the part that all versions share is filled in.
  void hear_v1(std::uint8_t version, Buffer packet = Buffer(60, 1)) {
    std::ranges::copy(Bytes(version_notice(id_of("v1"))).first(5), packet.begin());
    packet[0] = version;
    world.inject({stranger, machine(kRouter).config().paths[1].address, packet, packet.size()});
    world.run_for(100ms);
  }

  void SetUp() override {
    start(kRouter);
    world.tap = [this](const sim::Machine& /*sender*/, const Address& /*from*/, const Batch& batch) {
      if (batch.peer == stranger) answers.emplace_back(batch.bytes.begin(), batch.bytes.end());
      return true;
    };
  }

  Address stranger = *Address::parse("192.0.2.1:7000");
  std::vector<Buffer> answers;
};

TEST_F(Versions, APeerThatKeepsCallingRaisesAnAlarmThatNamesBothAndIsToldOurs) {
  for (int call = 0; call < 20; ++call) hear_v1(1);
  EXPECT_EQ(alarms(kRouter, "wire_version"),
            "v1 speaks version 1 of the wire, and this node only version 8.");
  EXPECT_EQ(answers, std::vector(4, version_notice(id_of(kRouter))));
  world.run_for(6s);
  EXPECT_EQ(alarms(kRouter, "wire_version"), "");
}

TEST_F(Versions, ANoticeRaisesTheAlarmTooAndIsNotAnswered) {
  for (int call = 0; call < 20; ++call) hear_v1(9, version_notice({}));
  EXPECT_THAT(alarms(kRouter, "wire_version"), HasSubstr("v1 speaks version 9"));
  EXPECT_TRUE(answers.empty());
}

TEST_F(Versions, AStrayPacketRaisesNothingAndEarnsNoLongerAnswer) {
  hear_v1(1, Buffer(version_notice({}).size() - 1, 1));
  world.run_for(2s);
  EXPECT_EQ(dropped(kRouter, "version"), 1);
  EXPECT_EQ(alarms(kRouter, "wire_version"), "");
  EXPECT_TRUE(answers.empty());
}

TEST_F(Versions, PacketsInTheNameOfAWorkingPeerChangeNothing) {
  node(kRouter).active = {id_of("v1")};
  start("v1");
  world.run_for(2s);
  for (int call = 0; call < 20; ++call) hear_v1(1);
  EXPECT_EQ(alarms(kRouter, "wire_version"), "");
  EXPECT_TRUE(link(kRouter, "v1").paths[1].up);
  EXPECT_EQ(link(kRouter, "v1").paths[1].address, machine("v1").config().paths[1].address);
}

}  // namespace
}  // namespace framelock
