// All nodes give a frame one timecode, and it keeps it.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "node/leap_sync.h"
#include "time/timecode.h"
#include "wire/codec.h"

namespace framelock {
namespace {

constexpr std::chrono::sys_days kJuly = std::chrono::year(2029) / 7 / 1;
constexpr ShowTime kLeapAt(kJuly.time_since_epoch() + 37s);

/// Three timekeepers and a desk.
class LeapSeconds : public testing::Test {
 protected:
  static constexpr std::size_t kDesk = 3;
  struct Machine {
    HostUtc host{37s};
    VolatileRecords disk;
    std::optional<LeapSync> sync;
  };

  LeapSeconds() {
    for (std::size_t place = 0; place < machines.size(); ++place) {
      show.nodes[id_at(place)].timekeeper = place != kDesk;
      restart(place);
    }
  }
  ~LeapSeconds() override { use_leaps({}); }

  static Id id_at(std::size_t place) { return static_cast<Id>(place + 1); }
  void restart(std::size_t place) { machines[place].sync.emplace(id_at(place), machines[place].disk); }
  void set_hosts(const HostUtc& host) {
    for (Machine& machine : machines) machine.host = host;
  }
  void run_for(Duration span) {
    for (const ShowTime end = now + span; now < end;) {
      for (Machine& machine : machines) {
        now += 250ms;
        if (machine.host.announced && now >= machine.host.announced->at)
          machine.host = {machine.host.announced->figure};
        if (!machine.sync) continue;
        for (const Id asked : machine.sync->follow(show, now, machine.host)) {
          const auto& other = machines[static_cast<std::size_t>(asked) - 1].sync;
          if (const LeapMessage answer = other ? other->report() : std::nullopt)
            machine.sync->hear(asked, decode<LeapMessage>(encode(answer)).value().value());
        }
        if (each_look) each_look();
      }
    }
  }
  std::string label_at_desk(ShowTime time) {
    use_leaps(machines[kDesk].sync->leaps());
    return timecode_of({}, Rate{}.frame_at(time)).label();
  }
  void expect_all_to_have(const Leaps& leaps) {
    for (const Machine& machine : machines) EXPECT_EQ(machine.sync->leaps(), leaps);
  }

  Show show;
  std::array<Machine, 4> machines;
  ShowTime now = kLeapAt - 1min;
  std::function<void()> each_look;
};

TEST_F(LeapSeconds, AHostWithAnotherFigureIsOutvotedAndNamed) {
  machines[0].host = machines[kDesk].host = {36s};
  run_for(3s);
  expect_all_to_have({{ShowTime(), 37s}});
  EXPECT_EQ(label_at_desk(kLeapAt), "00:00:00:00");
  EXPECT_THAT(machines[kDesk].sync->trouble(),
              testing::HasSubstr("36 s ahead of UTC, and the timekeepers 37 s"));
  EXPECT_EQ(machines[1].sync->trouble(), "");
}

TEST_F(LeapSeconds, ThatAreAnnouncedMoveNoBookingAndChangeNoTimecode) {
  for (const auto& [leap, labelled] :
       {std::pair(Leap{kLeapAt, 38s}, kLeapAt + 6s), {Leap{kLeapAt + 24h, 37s}, kLeapAt + 24h + 5s}}) {
    now = leap.at - 1min;
    set_hosts({machines[0].host.figure, leap});
    run_for(2s);
    const ShowTime earlier = now;
    const std::string label = label_at_desk(earlier);
    EXPECT_EQ(Rate{}.capture(frame_labelled_next({}, "00:00:05:00", Rate{}.frame_at(now))), labelled);
    each_look = [&, booked = labelled] {
      EXPECT_EQ(label_at_desk(booked), "00:00:05:00");
      EXPECT_EQ(label_at_desk(earlier), label);
      for (const Machine& machine : machines) EXPECT_EQ(machine.sync->trouble(), "");
    };
    run_for(2min);
    each_look = nullptr;
  }
  expect_all_to_have({{ShowTime(), 37s}, {kLeapAt, 38s}, {kLeapAt + 24h, 37s}});
}

TEST_F(LeapSeconds, AreKnownAfterARestartAndToANewDisk) {
  set_hosts({37s, Leap{kLeapAt, 38s}});
  run_for(2min);
  const Leaps known{{ShowTime(), 37s}, {kLeapAt, 38s}};
  for (std::size_t place = 0; place < machines.size(); ++place) restart(place);
  expect_all_to_have(known);
  for (std::size_t place = 0; place < machines.size(); ++place) {
    machines[place].disk.put(std::string(LeapSync::kRecord), std::nullopt, {});
    restart(place);
    run_for(3s);
  }
  expect_all_to_have(known);
}

TEST_F(LeapSeconds, ThatNobodyAnnouncedChangeOnlyLaterTimecodes) {
  run_for(1min);
  const std::string label = label_at_desk(now - 1s);
  set_hosts({38s});
  run_for(1min);
  EXPECT_EQ(label_at_desk(kLeapAt - 1s), label);
  EXPECT_EQ(label_at_desk(kLeapAt + 11s), "00:00:10:00");
  expect_all_to_have(machines[0].sync->leaps());
  EXPECT_EQ(machines[0].sync->leaps().size(), 2U);
}

TEST_F(LeapSeconds, KnownBugMoveNoBookingThatWasMadeBeforeTheyWereAnnounced) {
  run_for(3s);
  use_leaps(machines[kDesk].sync->leaps());
  const ShowTime booked = Rate{}.capture(frame_labelled({}, "00:00:05:00", kJuly));
  ASSERT_EQ(label_at_desk(booked), "00:00:05:00");
  set_hosts({37s, Leap{kLeapAt, 38s}});
  run_for(2min);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(label_at_desk(booked), "00:00:05:00"), "00:00:04:00");
}

TEST_F(LeapSeconds, ThatOneHostAnnouncesOrThatAreCalledOffChangeNothing) {
  now -= 1h;
  set_hosts({37s, Leap{kLeapAt, 38s}});
  run_for(10s);
  machines[1].host = machines[2].host = {37s};
  run_for(30s);
  expect_all_to_have({{ShowTime(), 37s}});
}

}  // namespace
}  // namespace framelock
