// What routers that share no work cost each other.
#include "whole_show/changes.h"

namespace framelock::sim {
namespace {

TEST(LargeHub, RoutersThatShareNothingSendEachOtherNothingAtANewVersion) {
  Studio studio("", "", 0.1, 0, "", "", 20);
  studio.world.run_for(15s);
  std::set<std::string> strangers;
  std::set<decltype(Address::ip)> addresses;
  for (int number = 11; number <= 20; ++number) {
    const std::string& name = *strangers.insert(fmt::format("a/r{}", number)).first;
    addresses.insert(machine_of(studio, name).config().paths[kLan].address.ip);
  }
  int packets = 0;
  studio.world.tap = [&](const Machine& sender, const Address& /*from*/, const Batch& batch) {
    packets += strangers.contains(sender.config().name) && addresses.contains(batch.peer.ip) ? 1 : 0;
    return true;
  };
  ASSERT_EQ(apply_text(studio, with_camera(text_at(studio), 5)).result, ApplyResult::kApplied);
  studio.world.run_for(5s);
  EXPECT_EQ(version_at(studio, "a/r20"), version_at(studio, "a/r1"));
  EXPECT_EQ(packets, 0);
  studio.world.tap = {};
}

}  // namespace
}  // namespace framelock::sim
