// The busiest ends of ten times Kestrel's links: the timekeepers, and a router that all 80 venues keep.
#include "clock/clock_rig.h"

namespace framelock {
namespace {

std::string ten_times() {
  std::string text = "name = \"ten\"\n[network]\ndelay_ms = [20, 40, 60, 80]\n";
  for (int venue = 1; venue <= 80; ++venue) text += venue_text(venue, 1);
  for (int hub = 1; hub <= 12; ++hub) text += hub_text(fmt::format("h{}", hub), hub, hub <= 8 ? 7 : 6);
  return text + "[[production]]\nname = \"world\"\n outputs = 1\n";
}

TEST(TenTimes, LocksQuicklyAndThenIdlesCheaply) {
  ClockRig rig(ten_times());
  for (sim::Machine* each : rig.machines()) {
    const NodeConfig& config = each->config();
    if (config.role == Role::kVenue) rig.start(config.name).idle = {id_of("h12/r3")};
    if (config.timekeeper || config.name == "h12/r3") rig.start(config.name);
  }
  std::map<Id, int> sent;
  rig.world.tap = [&](const sim::Machine& sender, const Address& /*from*/, const Batch& /*batch*/) {
    ++sent[sender.config().id];

    return true;
  };
  EXPECT_LT(rig.lock(), 1s);
  rig.world.run_for(15s);

  sent.clear();
  EXPECT_THAT(rig.watch(4s), StaysWithin(1ms));
  EXPECT_LT(sent[id_of("h12/r3")] / 4, 300);
  EXPECT_LT(sent[id_of("h1/r1")] / 4, 1000) << "a timekeeper";
}

}  // namespace
}  // namespace framelock
