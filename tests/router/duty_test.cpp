#include "router/carrier/duty.h"

#include "show/placing/carriers.h"
#include "show/shows.h"

namespace framelock {
namespace {

const Id kOut = id_of("world/out1");
const Id kReceiver = id_of("london/receiver");

Id router(int number) { return id_of(fmt::format("london/r{}", number)); }

ShowPtr carried_by(const std::string& carriers, const std::string& replicas) {
  return parse_show("name = \"small\"\n" + venue_text(1, 4) + hub_text("london", 1, 6) +
                    fmt::format("[[production]]\nname = \"world\"\ncarriers = [{}]\n"
                                "output = [{{ name = \"out1\", replicas = [{}] }}]\n",
                                carriers, replicas));
}

/// Router 4 has made the output, and routers 5 and 6 now do.
class Duties : public testing::Test {
 protected:
  void begin(const std::string& carriers, bool has_made) {
    const ShowPtr before = carried_by(R"("london/r4", "london/r5")", R"("london/r4", "london/r5")");
    show =
        with_relieved(carried_by(carriers, R"("london/r5", "london/r6")"), *before, [](Id) { return true; });
    duty.on_show(now, *show, show->productions.begin()->second, has_made ? before.get() : nullptr);
  }
  /// Whether it stands in, after those words have come for so long.
  bool run(Duration time, const std::map<int, DutyWord>& words, SendResult own = SendResult::kPicture) {
    for (const MonoTime end = now + time; now < end; now += 100ms) {
      if (!duty.stands_in().empty()) duty.note(now, {kOut, own});
      for (const auto& [number, word] : words) duty.hear(now, router(number), word);
      duty.review(now, {kReceiver});
    }
    return duty.stands_in().contains(kOut);
  }

  ShowPtr show;
  Duty duty{router(4)};
  MonoTime now{1s};
  const DutyWord well{.making = {kOut}, .showing = {kOut}, .receivers = {kReceiver}};
  const DutyWord repeating{.making = {kOut}, .receivers = {kReceiver}};
};

TEST_F(Duties, ARelievedRouterGoesOnUntilTwoOthersDoAsWell) {
  begin(R"("london/r5", "london/r6")", true);
  DutyWord unheard = well;
  unheard.receivers.clear();
  DutyWord later = well;
  ++later.version;
  EXPECT_TRUE(run(2s, {{5, well}}));
  for (const DutyWord& word : {DutyWord{}, repeating, unheard, later})
    EXPECT_TRUE(run(2s, {{5, well}, {6, word}}));
  EXPECT_FALSE(run(100ms, {{5, well}, {6, well}}));
  EXPECT_FALSE(run(20s, {})) << "and never again";
}

TEST_F(Duties, ADeadCameraDoesNotHoldUpAHandOver) {
  begin(R"("london/r5", "london/r6")", true);
  EXPECT_FALSE(run(1s, {{5, repeating}, {6, repeating}}, SendResult::kRepeat));
}

TEST_F(Duties, AReserveStepsInForAReplicaThatStaysAway) {
  begin(R"("london/r4", "london/r5", "london/r6")", false);
  EXPECT_FALSE(run(20s, {{5, well}, {6, well}}));
  EXPECT_FALSE(run(20s, {{5, {}}, {6, {}}})) << "the schedule has stopped";
  EXPECT_FALSE(run(Duty::kCallUp, {{5, well}, {6, {}}}));
  EXPECT_TRUE(run(100ms, {{5, well}, {6, {}}}));
  EXPECT_FALSE(run(100ms, {{5, well}, {6, well}}));
  EXPECT_TRUE(run(Duty::kCallUp + 2 * Duty::kWordLasts, {{5, well}}));
}

TEST_F(Duties, ARouterIsAtWorkOnlyOnceItHasSentPicturesWithoutABreak) {
  begin(R"("london/r5", "london/r6")", true);
  run(1s, {}, SendResult::kSpared);
  EXPECT_THAT(duty.word(now).making, testing::ElementsAre(kOut));
  EXPECT_THAT(duty.word(now).showing, testing::IsEmpty());
  run(1s, {});
  EXPECT_THAT(duty.word(now).showing, testing::ElementsAre(kOut));
  duty.note(now, {kOut, SendResult::kUncommitted});
  run(Duty::kProof - 100ms, {});
  EXPECT_THAT(duty.word(now).making, testing::IsEmpty());
}

}  // namespace
}  // namespace framelock
