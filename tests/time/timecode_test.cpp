#include "time/timecode.h"

#include <gmock/gmock.h>
#include <rapidcheck.h>

namespace framelock {
namespace {

using testing::HasSubstr;

constexpr Rate k2997{30'000, 1001};
constexpr Rate k5994{60'000, 1001};
const std::vector<Rate> kRates{{25}, {50}, {60}, {25, 2}, {24'000, 1001}, k2997, k5994, {120'000, 1001}};
const auto kDay = parse_date("2030-06-13");

FrameNumber first_frame_of(Rate rate, std::chrono::sys_days day) {
  return rate.frame_from(ShowTime(day.time_since_epoch() + tai_ahead_of_utc()));
}

/// Anywhere in ten years, and half of the time within seconds of a midnight.
FrameNumber any_frame(Rate rate) {
  const auto draw = [](FrameNumber first, FrameNumber end) {
    return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange(first, end));
  };
  const FrameNumber midnight = first_frame_of(rate, kDay + std::chrono::days(draw(0, 3650)));
  return midnight + (*rc::gen::arbitrary<bool>() ? draw(-20, 20) : draw(0, rate.frames_in(24h)));
}

std::string refusal(Rate rate, std::string_view label) {
  try {
    return std::to_string(frame_labelled(rate, label, kDay));
  } catch (const std::invalid_argument& error) {
    return error.what();
  }
}

TEST(Timecode, EverySecondOfADayHasTheLabelsThatACounterGivesIt) {
  for (const auto& [rate, per_second] : {std::pair{k2997, 30}, {k5994, 60}}) {
    FrameNumber frame = frame_labelled(rate, "00:00:00;00", kDay);
    for (int second = 0; second < 86'400; ++second) {
      const bool drops = second % 60 == 0 && second % 600 != 0;
      const int first = drops ? per_second / 15 : 0;
      for (const int count : {first, per_second - 1}) {
        const Timecode time = timecode_of(rate, frame + count - first);
        if (time.day != kDay || time.second.count() != second || time.frame != count)
          FAIL() << time.label() << " is not frame " << count << " of second " << second;
      }
      frame += per_second - first;
    }
    // Two or three counts are left over before the next jam.
    const FrameNumber spare = frame_labelled(rate, "00:00:00;00", kDay + std::chrono::days(1)) - frame;
    EXPECT_THAT(spare, testing::AnyOf(2 * per_second / 30, 3 * per_second / 30));
  }
}

TEST(Timecode, DropsFramesOnlyAtTheThreeUsualRates) {
  for (const FrameNumber thousands : {24, 30, 48, 60, 90, 120, 240}) {
    const Rate rate = Rate::parse(std::to_string(thousands) + "000/1001").value();
    EXPECT_EQ(timecode_of(rate, first_frame_of(rate, kDay)).drops,
              thousands == 30 || thousands == 60 || thousands == 120);
  }
}

TEST(Timecode, IsJammedToTheFirstPairOfFramesAfterMidnight) {
  EXPECT_TRUE(rc::check([](std::uint16_t days) {
    const auto day = kDay + std::chrono::days(days % 3650);
    RC_ASSERT(frame_labelled(k2997, "00:00:00;00", day) == first_frame_of(k2997, day));
    RC_ASSERT(frame_labelled(k5994, "00:00:00;00", day) == 2 * first_frame_of(k2997, day));
  }));
}

TEST(Timecode, ALabelAndItsDateLeadBackToTheFrame) {
  EXPECT_TRUE(rc::check([] {
    const Rate rate = *rc::gen::elementOf(kRates);
    const FrameNumber frame = any_frame(rate);
    const Timecode time = timecode_of(rate, frame);
    const FrameNumber found = frame_labelled(rate, time.label(), parse_date(time.date()));
    // Only the counts that are left over before a jam share their labels, with those after it.
    const bool is_spare = time.drops && frame < frame_labelled(rate, "00:00:00;00", time.day);
    RC_ASSERT((found > frame) == is_spare);
    RC_ASSERT(found >= frame && found <= frame + rate.frames_in(100ms));
  }));
}

TEST(Timecode, KeepsWithinAFewFramesOfTheTimeOfDay) {
  EXPECT_TRUE(rc::check([] {
    const Rate rate = *rc::gen::elementOf(kRates);
    const FrameNumber frame = any_frame(rate);
    const Timecode time = timecode_of(rate, frame);
    const Duration labelled = time.day.time_since_epoch() + time.second + time.frame * rate.period();
    RC_ASSERT(std::chrono::abs(rate.capture(frame) - tai_ahead_of_utc() - ShowTime(labelled)) < 150ms);
  }));
}

TEST(Timecode, WithoutADateIsTheNextButForOneThatHasJustPassed) {
  EXPECT_TRUE(rc::check([] {
    const Rate rate = *rc::gen::element(Rate{50}, k2997, k5994);
    const FrameNumber now = any_frame(rate);
    const std::string label = timecode_of(rate, any_frame(rate)).label();
    const FrameNumber frame = frame_labelled_next(rate, label, now);
    RC_ASSERT(timecode_of(rate, frame).label() == label);
    RC_ASSERT(frame > now - rate.frames_in(1h + 2s) && frame < now + rate.frames_in(23h + 2s));
  }));
  const auto date_of = [](const char* label, const char* now) {
    return timecode_of({}, frame_labelled_next({}, label, frame_labelled({}, now, kDay))).date();
  };
  EXPECT_EQ(date_of("00:10:00:00", "23:50:00:00"), "2030-06-14");
  EXPECT_EQ(date_of("23:59:58:00", "00:00:05:00"), "2030-06-12");
  EXPECT_EQ(date_of("21:00:00:00", "08:00:00:00"), "2030-06-13");
}

TEST(Timecode, ALabelThatNoFrameHasIsRefused) {
  for (const char* label : {"19:31:00;00", "19:31:00;03", "0:01:00:02"})
    EXPECT_THAT(refusal(k5994, label), HasSubstr("drop frame leaves out")) << label;
  EXPECT_THAT(refusal(k2997, "19:31:00;01"), HasSubstr("there is no 19:31:00;01 at 30000/1001 fps"));
  EXPECT_EQ(frame_labelled(k5994, "19:31:00;04", kDay), frame_labelled(k5994, "19:30:59:59", kDay) + 1);
  for (const auto& [rate, label] :
       {std::pair{k2997, "19:30:59;30"}, {k5994, "23:59:59;60"}, {{50}, "19:30:00:50"}})
    EXPECT_THAT(refusal(rate, label), HasSubstr("does not have so many frames")) << label;
  EXPECT_THAT(refusal({50}, "19:30:00;12"), HasSubstr("a ; means drop frame"));
  // A shell cuts a label short at a ; that is not quoted.
  for (const char* label :
       {"19:30:00", "", "24:00:00;00", "19:60:00;00", "19:30:60;00", "19:30:00;1", "-1:30:00;00"})
    EXPECT_THAT(refusal(k5994, label), HasSubstr("such as 19:30:00;12")) << label;
  for (const char* date : {"2030-02-30", "2030-13-01", "13/06/2030", "2200-01-01", ""})
    EXPECT_THROW(parse_date(date), std::invalid_argument) << date;
}

}  // namespace
}  // namespace framelock
