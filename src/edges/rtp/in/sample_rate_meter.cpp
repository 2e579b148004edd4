#include "rtp/in/sample_rate_meter.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <span>
#include <utility>
#include <vector>

#include "rtp/formats/media_clock.h"

namespace framelock::rtp {
namespace {

constexpr Duration kQuarter = 250ms;
/// 1% of a quarter. More is no drift: once it is a jump, and in each of a run of steps it is another rate.
constexpr double kMostGain = 120;
constexpr int kRun = 4;
/// One that has kept time and now does not is more likely short of CPU.
constexpr int kRunOnceRight = 12;
/// Jitter looks like drift over a short time, so the first seconds' gain is taken to have needed this long.
constexpr double kLeastSeconds = 8;
constexpr Duration kSlice = 50ms;
/// How far a source may stray from a usual rate's pace over all the slices. At 44100 it is by then 18 ms from
/// the show's.
constexpr Duration kMostStray = 1500us;
constexpr Duration kEmptyQueue = 5ms;

}  // namespace

int SampleRateMeter::nearest_usual_rate(double rate) {
  for (const int usual : kUsualRates) {
    if (usual != kSampleRate && std::abs(rate / usual - 1) < 0.02) return usual;
  }
  return static_cast<int>(std::clamp(rate, 0.0, 1e9));
}

double SampleRateMeter::gain_at(int rate, const Quickest& from, const Quickest& to) {
  return static_cast<double>(ticks_between(from.timestamp, to.timestamp)) / rate -
         to_seconds(to.arrival - from.arrival);
}

SampleRateMeter::Step SampleRateMeter::step(const Quickest& from, const Quickest& to) {
  return {to_seconds(to.arrival - from.arrival), gain_at(kSampleRate, from, to) * kSampleRate};
}

void SampleRateMeter::add(ShowTime now, ShowTime arrival, std::uint32_t timestamp) {
  const Quickest packet{arrival, timestamp};
  add_to_slice(now, packet);
  if (quickest_ && std::chrono::abs(now - began_) >= kQuarter) {
    if (last_ && quickest_->arrival > last_->arrival) {
      steps_.push_front(step(*last_, *quickest_));
      judge();
    }
    last_ = std::exchange(quickest_, std::nullopt);
  }
  if (!quickest_) began_ = now;
  if (!quickest_ || step(*quickest_, packet).gain > 0) quickest_ = packet;
}

void SampleRateMeter::add_to_slice(ShowTime now, const Quickest& packet) {
  // A source that has slowed down never comes back to its old time. A queue does, when it empties.
  if (changed_to_.value_or(kSampleRate) < kSampleRate && on_time_ &&
      gain_at(kSampleRate, *on_time_, packet) >= -to_seconds(kEmptyQueue)) {
    changed_to_.reset();
    slices_.clear();
  }
  if (slices_.empty() || std::chrono::abs(now - slices_.back().began) >= kSlice) {
    if (slices_.full()) judge_slices();
    Slice slice{now, {}};
    slice.quickest.fill(packet);
    slices_.push_back(slice);
  }
  for (std::size_t rate = 0; rate < kUsualRates.size(); ++rate) {
    Quickest& quickest = slices_.back().quickest.at(rate);
    if (gain_at(kUsualRates.at(rate), quickest, packet) > 0) quickest = packet;
  }
}

void SampleRateMeter::judge_slices() {
  static_assert(kUsualRates.at(kRightRate) == kSampleRate);
  // Jitter can look like a change for a moment. A locked source's timestamps speak against that, so its
  // change stands only for as long as it is seen.
  if (is_locked_ || keeps_to(kRightRate)) changed_to_.reset();
  // The slices on either side of one step may lie on another rate's line, but those after it keep time.
  const double gain_of_late = gain_at(kSampleRate, slices_[kSlices / 2].quickest.at(kRightRate),
                                      slices_.back().quickest.at(kRightRate));
  const bool is_explained =
      std::abs(gain_of_late) <= to_seconds(kMostStray) || (is_locked_ && may_be_queued());
  for (std::size_t rate = 0; !is_explained && rate < kUsualRates.size(); ++rate) {
    if (rate != kRightRate && keeps_to(rate)) changed_to_ = kUsualRates.at(rate);
  }
  is_catching_up_ = changed_to_ > kSampleRate && on_time_ && lead() <= to_seconds(kLongestQueue);
  // A locked source's timestamps tell the time, so what has yet to reach that is a backlog.
  if (is_locked_ && is_catching_up_) changed_to_.reset();
}

double SampleRateMeter::lead() const {
  double most = std::numeric_limits<double>::lowest();
  for (std::size_t at = std::max<std::size_t>(slices_.size(), 2) - 2; at < slices_.size(); ++at)
    most = std::max(most, gain_at(kSampleRate, on_time_.value(), slices_[at].quickest.at(kRightRate)));
  return most;
}

bool SampleRateMeter::may_be_queued() const {
  return is_right_ == true && std::abs(lead()) <= to_seconds(kLongestQueue);
}

/// The slices are taken in pairs, so that each has several bursts to choose from.
bool SampleRateMeter::keeps_to(std::size_t usual_rate) const {
  const auto gain = [&](std::size_t slice) {
    return gain_at(kUsualRates.at(usual_rate), slices_.front().quickest.at(usual_rate),
                   slices_[slice].quickest.at(usual_rate));
  };
  std::array<double, kSlices / 2> gains{};
  for (std::size_t pair = 0; pair < gains.size(); ++pair)
    gains.at(pair) = std::max(gain(2 * pair), gain(2 * pair + 1));
  const auto [least, most] = std::ranges::minmax(gains);
  return most - least <= to_seconds(kMostStray);
}

SampleRateMeter::Step SampleRateMeter::without_jumps() const {
  Step steady;
  for (const Step& each : steps_) {
    if (std::abs(each.gain) <= kMostGain) steady = {steady.seconds + each.seconds, steady.gain + each.gain};
  }
  return steady;
}

/// The line that no packet is ahead of, and that is nearest to them all (Moon, Skelly and Towsley). It is the
/// edge of their convex hull that spans the middle.
SampleRateMeter::Step SampleRateMeter::along_the_quickest(std::size_t newest) const {
  std::vector<Step> sums(1);
  for (std::size_t at = newest; at-- > 0;)
    sums.push_back({sums.back().seconds + steps_[at].seconds, sums.back().gain + steps_[at].gain});
  const std::size_t middle = sums.size() / 2;
  double slope = std::numeric_limits<double>::max();
  for (const Step& from : std::span(sums).first(middle)) {
    double steepest = std::numeric_limits<double>::lowest();
    for (const Step& to : std::span(sums).subspan(middle))
      steepest = std::max(steepest, (to.gain - from.gain) / (to.seconds - from.seconds));
    slope = std::min(slope, steepest);
  }
  return {sums.back().seconds, slope * sums.back().seconds};
}

void SampleRateMeter::judge() {
  // A true drift shows both ways. A lasting jump passes for one only in the second, and a sender that creeps
  // late and then catches up only in the first.
  const auto drift_in = [](const Step& all) { return all.gain / std::max(all.seconds, kLeastSeconds); };
  drift_ = std::ranges::min(drift_in(without_jumps()), drift_in(along_the_quickest(steps_.size())), {},
                            [](double drift) { return std::abs(drift); });

  const int needed = is_right_.value_or(false) ? kRunOnceRight : kRun;
  Step run;
  int length = 0;
  for (const Step& each : steps_) {
    if (length == needed || std::abs(each.gain) <= kMostGain || each.gain * run.gain < 0) break;
    run = {run.seconds + each.seconds, run.gain + each.gain};
    ++length;
  }
  other_rate_.reset();
  if (length == needed && !may_be_queued())
    other_rate_ = nearest_usual_rate(kSampleRate + run.gain / run.seconds);

  // Uneven bursts can put every single step out. Their error does not add up, and that of another rate does.
  steps_in_doubt_ = std::min(steps_in_doubt_ + 1, steps_.size());
  const double mean_gain = along_the_quickest(steps_in_doubt_).gain / static_cast<double>(steps_in_doubt_);
  if (other_rate_) {
    is_right_ = false;
  } else if (length == 0 || std::abs(mean_gain) <= kMostGain) {
    is_right_ = true;
    on_time_ = quickest_;
    steps_in_doubt_ = 0;
    changed_to_.reset();
  }
}

}  // namespace framelock::rtp
