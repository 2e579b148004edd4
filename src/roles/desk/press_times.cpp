#include "desk/press_times.h"

#include <algorithm>

namespace framelock {
namespace {

constexpr Duration kLongestPatience = 24h;
/// For a client whose idea of the frame being captured is a little out.
constexpr Duration kPressError = 100ms;

/// The earliest and the latest that it can have been pressed. A client's date may be good only to a frame.
std::pair<ShowTime, ShowTime> time_of(Rate rate, const Press& press, ShowTime arrived, ShowTime now) {
  if (!press.pressed_frame) return {arrived, arrived};
  // Held to the frames that have a capture time.
  const FrameNumber frame = std::clamp(*press.pressed_frame, rate.frames_in(1h), rate.frame_at(now + 24h));
  const ShowTime latest =
      std::clamp(press.pressed_time.value_or(now), rate.capture(frame), rate.capture(frame + 1) - 1ns);
  return {press.pressed_time ? latest : rate.capture(frame), latest};
}

}  // namespace

PressTimes times_of(Rate rate, const Production& production, const Press& press, ShowTime arrived,
                    ShowTime now) {
  const auto [pressed, pressed_by] = time_of(rate, press, arrived, now);
  // Slots close once a period, so a shorter patience could hold none.
  const Duration usual = std::max(kUsualPatience, rate.period() * 3 / 2);
  const Duration asked = std::clamp(press.patience.value_or(usual), 0ns, kLongestPatience);
  PressTimes times{.pressed = pressed,
                   .expires = pressed_by + std::max(usual, asked),
                   .leaving = production.first_due_from(rate, pressed)};

  if (const auto* take = std::get_if<Take>(&press.action)) {
    // Its sender's next take would be refused behind it, and it is not a cut on a frame that was on screen.
    times.distant =
        !take->exact && take->not_before >= std::max(production.first_due_from(rate, pressed + usual) - 1,
                                                     rate.frame_from(pressed + kPressError));
    if (take->not_after != kForever) {
      times.not_after = take->not_after;
      // A live take that names its last frame would rather wait for that than be refused.
      const FrameNumber last =
          std::clamp(take->not_after, times.leaving, rate.frame_at(now + kLongestPatience));
      if (!take->exact && !times.distant) times.expires = std::max(times.expires, production.due(rate, last));
    } else {
      times.not_after = take->not_before > times.leaving
                            ? std::min(kForever, take->not_before + rate.frame_at(ShowTime(asked)))
                            : production.first_due_from(rate, pressed_by + asked + 1ns) - 1;
      // Any camera can make a frame that has yet to be captured, however long the delay.
      if (!press.patience) times.not_after = std::max(times.not_after, rate.frame_from(times.expires));
    }
  }

  // The machine counts periods, which a delay that glides stretches.
  const Duration delay = production.delay_at(rate, production.first_due_from(rate, times.expires));
  times.patience = times.expires + production.slack - (rate.capture(times.leaving) + delay);
  return times;
}

}  // namespace framelock
