#include "venue/twin_numberer.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace framelock {
namespace {

/// RFC 3551, section 5: the clock of every video format.
constexpr double kTicksPerSecond = 90'000;
/// A gateway does not send a picture under a number that is further than this from its own. Either it hears
/// the camera too late to be of use, or the cadence is from before a break, and is replaced with no notice.
constexpr Duration kFit = 200ms;
/// A camera may drift this many periods from its frames. The part above one half keeps it from flapping.
constexpr double kSlipPeriods = 0.7;
/// One that drifts fast is given its notice sooner, so as to be no further out than this when it slips.
constexpr double kFurthestPeriods = 0.75;
/// More than this is a change in the camera's way, and will not go on.
constexpr double kMostDrift = 1000e-6;
/// The last slip stays for this long, since the twin may still be at a picture from before it.
constexpr Duration kSlipStays = 2 * kFit;

double ticks_in_period(Rate rate) {
  return kTicksPerSecond * static_cast<double>(rate.seconds) / static_cast<double>(rate.frames);
}

double ticks_between(std::uint32_t from, std::uint32_t to) { return static_cast<std::int32_t>(to - from); }

bool is_odd(const Sighting& picture) { return !picture.captured && picture.has_stamps; }

/// When a picture with the cadence's own timestamp would have been captured.
ShowTime captured_on_grid(const Cadence& cadence, const Sighting& picture, ShowTime captured) {
  return captured - from_seconds(ticks_between(cadence.timestamp, picture.timestamp) / kTicksPerSecond);
}

}  // namespace

TwinNumberer::TwinNumberer(Rate rate, Essence essence)
    : rate_(rate), essence_(essence), stamps_(ticks_in_period(rate)) {}

void TwinNumberer::lead_alone(const Sighting& picture) {
  cadence_ = {picture.timestamp, picture.frame};
  drifted_from_.reset();
  shift_ = 0;
}

TwinNumberer::Numbered TwinNumberer::lead(const Sighting& picture, std::optional<ShowTime> captured) {
  if (is_odd(picture)) return {place_odd(picture, cadence_)};
  if (!captured) {  // No cadence can be had from timestamps that are of no use, so the twin stands by.
    cadence_.reset();
    return {settle(picture, picture.frame)};
  }
  const FrameNumber nearest = rate_.frame_at(*captured + rate_.period() / 2);
  const FrameNumber guess = captured == picture.captured ? picture.frame : nearest;
  const auto moved = advance(cadence_, picture, guess, kFit);
  cadence_ = moved.value_or(Cadence{picture.timestamp, guess});
  if (!moved) {
    drifted_from_.reset();
    stamps_.clear();
  }
  note_stamp(picture.timestamp);
  const bool has_new_grid = follow_stamps(*cadence_);
  const ShowTime on_grid = captured_on_grid(*cadence_, picture, *captured);
  const bool calls_off = call_off_slip(*cadence_, on_grid, picture.arrival);
  const bool slips = announce_slip(*cadence_, on_grid);
  return {settle(picture, cadence_->frame()), calls_off || slips || has_new_grid || !moved};
}

TwinNumberer::Numbered TwinNumberer::follow(const Sighting& picture, const std::optional<Cadence>& leads) {
  if (is_odd(picture)) return {place_odd(picture, leads)};
  drifted_from_.reset();
  note_stamp(picture.timestamp);
  // However late this gateway hears, it keeps the cadence, for when it must take the lead.
  cadence_ = advance(leads, picture, picture.frame, kMaxDelay);
  if (!cadence_ && std::abs(shift_) > 1) shift_ = 0;
  return {settle(picture, cadence_ ? cadence_->frame() : picture.frame + shift_)};
}

/// An odd timestamp decides nothing. Its picture may have been held up, and then keeps its place by the
/// cadence. If no delay could explain it, it is wild, and the picture is the next after the last.
std::optional<FrameNumber> TwinNumberer::place_odd(const Sighting& picture,
                                                   const std::optional<Cadence>& cadence) const {
  const auto moved = advance(cadence, picture, picture.frame, kMaxDelay);
  const bool is_wild = !moved || moved->frame() > picture.frame + rate_.frames_in(kFit);
  return if_it_fits(picture, is_wild ? picture.frame + shift_ : moved->frame());
}

std::optional<FrameNumber> TwinNumberer::if_it_fits(const Sighting& picture, FrameNumber frame) const {
  return std::abs(frame - picture.frame) <= rate_.frames_in(kFit) ? std::optional(frame) : std::nullopt;
}

std::optional<FrameNumber> TwinNumberer::settle(const Sighting& picture, FrameNumber frame) {
  shift_ = frame - picture.frame;
  return if_it_fits(picture, frame);
}

/// Moves a cadence along its grid to the point nearest the picture, so that the steps by which it gets there
/// make no difference. Empty unless it then comes within `reach` of the guess.
std::optional<Cadence> TwinNumberer::advance(const std::optional<Cadence>& cadence, const Sighting& picture,
                                             FrameNumber guess, Duration reach) const {
  if (!cadence) return std::nullopt;
  Cadence moved = *cadence;
  // The grid's points are whole ticks, in a pattern that repeats after `rate_.frames` of them.
  const double period = ticks_in_period(rate_);
  const FrameNumber from = moved.count % rate_.frames;
  const auto ticks_at = [&](FrameNumber point) { return std::floor(static_cast<double>(point) * period); };
  const double ticks = ticks_at(from) + ticks_between(moved.timestamp, picture.timestamp);
  const auto to = static_cast<FrameNumber>(std::floor(ticks / period + 0.5));
  moved.count += to - from;
  moved.timestamp += static_cast<std::uint32_t>(std::llround(ticks_at(to) - ticks_at(from)));
  if (std::abs(moved.frame() - guess) > rate_.frames_in(reach)) return std::nullopt;
  return moved;
}

void TwinNumberer::note_stamp(std::uint32_t timestamp) {
  const double period = ticks_in_period(rate_);
  const double step = ticks_between(std::exchange(last_timestamp_, timestamp), timestamp);
  // Cues may come at any time, so only data that comes with every frame tells where its grid lies.
  if (essence_ == Essence::kData && std::abs(step - period) >= period / 4) stamps_.clear();
  stamps_.add(timestamp);
}

/// A stream takes the grid with it, or it would flap between two points. Returns whether the grid has moved
/// so far that the twin must hear.
bool TwinNumberer::follow_stamps(Cadence& cadence) const {
  const std::int32_t ticks = stamps_.ticks_to_middle(cadence.timestamp);
  cadence.timestamp += static_cast<std::uint32_t>(ticks);
  return std::abs(ticks) > ticks_in_period(rate_) / 8;
}

double TwinNumberer::periods_out(const Cadence& cadence, ShowTime captured) const {
  return to_seconds(captured - rate_.capture(cadence.frame())) * rate_.per_second();
}

/// A delay may pass during the notice. The slip would then move a healthy camera off its frames.
bool TwinNumberer::call_off_slip(Cadence& cadence, ShowTime captured, ShowTime now) const {
  if (cadence.slip == 0 || now + kCallOffNotice > rate_.capture(cadence.slip_from)) return false;
  // Only for a camera that is back on its frames, or a delay that wanders would put every slip off for good.
  const double periods = periods_out(cadence, captured);
  if (std::abs(periods) > kSlipPeriods ||
      std::abs(periods - static_cast<double>(cadence.slip)) <= kSlipPeriods)
    return false;
  cadence.slip = 0;
  return true;
}

/// It goes by where the camera will be once the notice is over.
bool TwinNumberer::announce_slip(Cadence& cadence, ShowTime captured) {
  if (cadence.slip != 0 && cadence.count < cadence.slip_from + rate_.frames_in(kSlipStays)) return false;
  const double periods = periods_out(cadence, captured);
  // A step is no drift.
  if (std::abs(periods - std::exchange(last_periods_, periods)) > kFurthestPeriods - kSlipPeriods)
    drifted_from_.reset();
  const auto [since, periods_then] =
      *(drifted_from_ = drifted_from_.value_or(std::pair(cadence.frame(), periods)));
  // Over less time than the notice, what it sees is mostly noise, and must not be magnified.
  const auto notice = static_cast<double>(rate_.frames_in(kSlipNotice));
  const double drift =
      (periods - periods_then) / std::max(static_cast<double>(cadence.frame() - since), notice);
  const double to_come = std::clamp(drift, -kMostDrift, kMostDrift) * notice;
  if (std::abs(periods) <= kSlipPeriods &&
      (std::llround(periods) == 0 || std::abs(periods + to_come) <= kFurthestPeriods))
    return false;
  drifted_from_.reset();
  cadence.count = cadence.frame();
  cadence.slip_from = cadence.count + rate_.frames_in(kSlipNotice);
  cadence.slip = std::llround(periods);
  return true;
}

}  // namespace framelock
