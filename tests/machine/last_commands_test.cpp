#include <gtest/gtest.h>
#include <rapidcheck.h>

#include "machine/fixture.h"
#include "schedule/ledger.h"
#include "wire/codec.h"

namespace framelock {
namespace {

TEST(LastCommands, SharingChangesNoRecord) {
  EXPECT_TRUE(rc::check([](const std::vector<std::array<std::uint8_t, 3>>& steps) {
    LastCommands shared;
    std::map<std::pair<std::uint64_t, Id>, LastCommand> apart;
    for (const auto& step : steps) {
      const std::pair<std::uint64_t, Id> key(step[0] % 3, camera(step[1] % 5));
      const LastCommand last{.tick = step[2] % 4};
      if (step[0] % 16 == 0) {
        shared.forget([&](const LastCommand& each) { return each == last; });
        std::erase_if(apart, [&](const auto& each) { return each.second == last; });
      } else if (step[0] % 16 == 1) {
        shared.forget_outputs([&](Id output) { return output == key.second; });
        std::erase_if(apart, [&](const auto& each) { return each.first.second == key.second; });
      } else {
        shared.put(key.first, key.second, apart[key] = last);
      }
      std::size_t count = 0;
      for (const auto& origin : shared.by_origin) {
        for (const LastCommands::Shared& record : origin.second) count += record.outputs.size();
      }
      RC_ASSERT(count == apart.size() && shared.is_well_formed());
      for (const auto& each : apart) {
        const LastCommand* found = shared.find(each.first.first, each.first.second);
        RC_ASSERT(found != nullptr && *found == each.second);
      }
    }
  }));
}

TEST(LastCommands, WideSalvosOfManySendersTakeAFewBytesForEachOutput) {
  constexpr int kSenders = 1000;
  constexpr int kOutputs = 64;
  Changes salvo;
  for (int output = 0; output < kOutputs; ++output) salvo[id_of(std::to_string(output))] = {camera(1)};
  Machine machine;
  machine.adopt(salvo, kStart);
  for (int sender = 0; sender < kSenders; ++sender, ++machine.tick)
    ASSERT_EQ(machine.press(std::to_string(sender), Preview{salvo}).result, Result::kAck);
  EXPECT_LT(encode(machine.state).size(), kSenders * kOutputs * 8);
}

TEST(LastCommands, ThoseThatAnEarlierReleaseStoredStillKeepTheOrder) {
  Machine machine;
  const JudgedCommand earlier = machine.judged("anna", take(kOut1, 3));
  ASSERT_EQ(machine.press("anna", take(kOut1, 2)).result, Result::kAck);
  for (const auto& [origin, records] : std::exchange(machine.state.last_commands, {}).by_origin)
    machine.state.outputs.at(kOut1).old_last_commands[origin] = records.at(0).last;
  const schedule::Ledger stored{.next = ++machine.tick, .state = machine.state};
  machine.state = schedule::Ledger::restore({.snapshot = encode(stored)}).value().state;
  EXPECT_TRUE(machine.state.outputs.at(kOut1).old_last_commands.empty());
  EXPECT_EQ(machine.apply(earlier).reason, Reason::kOvertaken);
}

}  // namespace
}  // namespace framelock
