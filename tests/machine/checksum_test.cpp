#include "schedule/checksum.h"

#include <gtest/gtest.h>

#include <boost/pfr/core.hpp>
#include <functional>

#include "machine/fixture.h"
#include "wire/codec.h"

namespace framelock {
namespace {

using Damage = std::function<void(ScheduleState&)>;

/// One tick of a burst.
void play_tick(Machine& machine, int takes) {
  ++machine.tick;
  for (int count = 0; count < takes; ++count) {
    const Id output = std::array{kOut1, kOut2, kOut3}.at(machine.sequence % 3);
    JudgedCommand judged = machine.judged("op" + std::to_string(machine.sequence % 20), take(output, 2));
    std::get<Take>(judged.command.action).not_after = machine.tick + 20;
    judged.command.order.turn = machine.sequence;
    machine.apply(judged);
  }
}

Machine after_ticks(int ticks, int takes) {
  Machine machine;
  machine.press("anna", exact(kOut1, 7, kStart + 90'000));
  machine.press("anna", preview(kOut1, 7));
  for (int count = 0; count < ticks; ++count) play_tick(machine, takes);
  return machine;
}

/// How many more ticks it takes for the checksums to differ. They must then stay different.
int ticks_to_find(Machine sound, const Damage& damage) {
  Machine damaged = sound;
  EXPECT_EQ(checksum_of(damaged.state), checksum_of(sound.state));
  damage(damaged.state);
  int alike = 0;
  for (int ticks = 0; ticks < 300; ++ticks) {
    if (checksum_of(damaged.state) == checksum_of(sound.state)) {
      EXPECT_EQ(alike++, ticks) << "the difference has dropped out";
    }
    for (Machine* machine : {&sound, &damaged}) play_tick(*machine, 1);
  }
  return alike;
}

template <class Map>
auto& middle_of(Map& map) {
  return std::next(map.begin(), std::ssize(map) / 2)->second;
}

const std::array<Damage, 4> kOfThePast{
    [](ScheduleState& state) { middle_of(state.answers).frame ^= 1; },
    [](ScheduleState& state) { middle_of(state.turns) ^= 1; },
    [](ScheduleState& state) { middle_of(state.outputs.at(kOut3).cuts).cameras = {camera(9)}; },
    [](ScheduleState& state) { middle_of(state.last_commands.by_origin).back().last.tick ^= 1; }};

TEST(Checksum, FindsDamageToWhatCanStillAirAtOnceHoweverBusy) {
  const Machine busy = after_ticks(740, 8);
  for (const Damage& damage : std::initializer_list<Damage>{
           [](ScheduleState& state) { state.outputs.at(kOut1).cuts.rbegin()->second.cameras = {camera(9)}; },
           [](ScheduleState& state) { state.outputs.at(kOut1).previews.at(0).source = camera(9); },
           [](ScheduleState& state) { state.outputs.at(kOut2).locked_by = "ben"; },
           [](ScheduleState& state) { state.answers.erase(state.answers.begin()); },
           [](ScheduleState& state) { state.lead += 1ms; }})
    EXPECT_EQ(ticks_to_find(busy, damage), 0);
}

TEST(Checksum, FindsDamageToACalmShowsPastInTheNextTick) {
  for (const Damage& damage : kOfThePast) EXPECT_EQ(ticks_to_find(after_ticks(60, 1), damage), 1);
}

TEST(Checksum, FindsDamageToTheFullestPastWithinASecond) {
  const Machine busy = after_ticks(700, 8);
  ASSERT_GT(busy.state.answers.size(), kMaxAnswers * 7 / 8);
  for (const Damage& damage : kOfThePast) EXPECT_LE(ticks_to_find(busy, damage), 50);
}

TEST(Checksum, ReadsCountedRowsAPartAtATime) {
  Machine busy = after_ticks(700, 3);
  begin_volume(busy.state, VolumeId{1}, busy.tick, busy.state.rate.capture(busy.tick));
  ASSERT_GT(busy.state.log.recent.size(), 3 * kSweptInATick);
  const int ticks = ticks_to_find(busy, [](ScheduleState& state) { state.log.recent.back().file ^= 1; });
  EXPECT_GT(ticks, 1);
  EXPECT_LE(ticks, 10);
}

TEST(Checksum, FindsAWrongAnswerOrCutThatIsPastBeforeItIsLookedAt) {
  const auto checksum_after = [](int camera_cut_to, bool has_signal) {
    Machine machine = after_ticks(700, 8);
    machine.tick += 100;
    JudgedCommand judged = machine.judged("zoe", take(kOut3, camera_cut_to));
    judged.cold = 0;
    judged.command.fingerprint = 1;
    judged.warnings.no_signal = !has_signal;
    machine.apply(judged);
    for (int count = 0; count < 2; ++count) {
      ++machine.tick;
      machine.press("zoe", take(kOut3, 2));
    }
    return checksum_of(machine.state);
  };
  EXPECT_EQ(checksum_after(4, true), checksum_after(4, true));
  EXPECT_NE(checksum_after(4, true), checksum_after(5, true));
  EXPECT_NE(checksum_after(4, true), checksum_after(4, false));
}

/// It needs no change when the state gains a member.
TEST(Checksum, CoversEveryMemberThatHoldsAnything) {
  const ScheduleState sound = after_ticks(60, 1).state;
  ScheduleState state = sound;
  int tried = 0;
  const auto clear_each_member = [&](auto& whole) {
    boost::pfr::for_each_field(whole, [&]<class Member>(Member& member) {
      // The machine never leaves an output without a cut.
      if constexpr (!std::is_same_v<Member, Cuts>) {
        Member held = std::exchange(member, {});
        if (encode(state) != encode(sound)) {
          EXPECT_NE(checksum_of(state), checksum_of(sound)) << tried;
          ++tried;
        }
        member = std::move(held);
      }
    });
  };
  clear_each_member(state);
  clear_each_member(state.outputs.at(kOut1));
  EXPECT_GE(tried, 10);
}

TEST(Checksum, IsTheSameForARouterThatWasSentTheState) {
  Machine first = after_ticks(700, 8);
  Machine joiner = first;
  joiner.state = decode<ScheduleState>(encode(first.state)).value();
  for (Machine* machine : {&first, &joiner}) play_tick(*machine, 8);
  EXPECT_EQ(checksum_of(joiner.state), checksum_of(first.state));
}

}  // namespace
}  // namespace framelock
