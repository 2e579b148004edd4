#include "clock/path_reader.h"

#include <array>
#include <cmath>
#include <utility>

#include "clock/jump_vote.h"
#include "clock/statistics.h"

namespace framelock {
namespace {

constexpr std::size_t kFewestProbes = 4;
/// Only the quickest probes are looked at, so that a burst in part of a run spoils nothing.
constexpr std::size_t kMostGaps = 8;
/// No timestamp taken in software is better than this.
constexpr double kLeastNoise = 20e-6;
/// The share of a round trip by which its two ways are expected to differ. It makes short paths count most.
constexpr double kUsualLopsidedness = 0.005;
/// Coasting for longer than this is worse than taking a new route to be symmetric.
constexpr double kLongestCoast = 300;
/// Jitter alone leaves the quickest round trip of a run with less excess than this.
constexpr double kCalmExcess = 4e-3;

// A story's cost is in squared standard deviations.
constexpr double kCostOfSlowing = 2;
constexpr double kCostOfNewStory = 5;
constexpr double kCostOfCoasting = 16;

}  // namespace

void PathReader::carry_on(const PathReader& earlier) {
  story_ = earlier.story_;
  usual_ = earlier.usual_;
  usual_variance_ = earlier.usual_variance_;
  quickest_ = earlier.quickest_;
  quickest_ever_ = earlier.quickest_ever_;
}

void PathReader::blame_queue(double offset) {
  story_ = offset < 0 ? Story::kOutSlowed : Story::kBackSlowed;
  if (usual_) *usual_ -= 2 * std::abs(offset);
  bracket_.middle -= offset;
  begin_again();
}

bool PathReader::seems_quicker() const {
  return usual_ && !out_.delays.empty() &&
         std::ranges::min(out_.delays) + std::ranges::min(back_.delays) < *usual_ - kLeastJump;
}

void PathReader::begin_again() {
  out_.delays.clear();
  back_.delays.clear();
  least_out_ = least_back_ = kImpossibleDelay;
}

void PathReader::follow(double offset) {
  if (!std::exchange(has_new_least_, false)) return;
  least_out_ -= offset;
  least_back_ += offset;
}

void PathReader::add(const Exchange& exchange, double out, double back) {
  // A peer that has had nothing newer answers one probe twice, which would look like a way with no jitter.
  if (exchange.sent > last_sent_) out_.delays.push_back(out);
  last_sent_ = std::max(last_sent_, exchange.sent);
  back_.delays.push_back(back);
}

/// The quickest of n probes is above the floor by about the gap between one probe and the next quickest.
/// Taking that off makes long and short runs agree.
PathReader::Floor PathReader::Way::floor() {
  std::ranges::sort(delays);
  const auto mean_gap = [&](std::size_t most) {
    const std::size_t gaps = std::min(most, kMostGaps);
    return (delays[gaps] - delays.front()) / static_cast<double>(gaps);
  };
  const double gap = mean_gap(delays.size() / 2);
  // A few probes can bunch by chance, and must not then be taken for exact.
  const auto probes = static_cast<double>(delays.size());
  const double spread = std::max(gap, mean_gap(delays.size() - 1)) * probes;
  usual_spread = usual_spread == 0 ? spread : std::min(std::lerp(usual_spread, spread, 0.3), 4 * spread);
  return {delays.front() - gap, std::max(spread, usual_spread) / probes + kLeastNoise, usual_spread};
}

void PathReader::learn(double round_trip, double variance) {
  const double gain = usual_variance_ / (usual_variance_ + variance);
  *usual_ += gain * (round_trip - *usual_);
  usual_variance_ = std::max(usual_variance_ * (1 - gain), squared(2 * kLeastNoise));
}

std::optional<PathReading> PathReader::read(double now, double prediction_error) {
  round_trip_.reset();
  std::optional<PathReading> reading;
  if (out_.delays.size() >= kFewestProbes)
    reading = explain(now, out_.floor(), back_.floor(), prediction_error);
  out_.delays.clear();
  back_.delays.clear();
  return reading;
}

void PathReader::set_bracket(double now, double out, double back) {
  round_trip_ = std::max(out + back, 0.0);
  if (*round_trip_ < quickest_ || now - calm_at_ > kLongestCoast) quickest_ = *round_trip_;
  quickest_ever_ = std::min(quickest_ever_, quickest_);
  bracket_ = {.middle = (out - back) / 2,
              .excess = *round_trip_ - quickest_,
              .lasting_excess = *round_trip_ - quickest_ever_};
  if (bracket_.excess < kCalmExcess) calm_at_ = now;
}

/// When a queue or a new route slows one way, the other still tells the time, as in NTP's huff-n'-puff
/// filter. Which way it was shows from the prediction. If no story fits that, the clock coasts.
std::optional<PathReading> PathReader::explain(double now, const Floor& out, const Floor& back,
                                               double prediction_error) {
  set_bracket(now, out_.delays.front(), back_.delays.front());
  const double round_trip = out.delay + back.delay;
  const double variance = squared(out.noise) + squared(back.noise);
  const bool is_quicker =
      usual_ && round_trip < *usual_ - kLeastJump - 2 * std::sqrt(variance + usual_variance_);
  if (!usual_ || now - explained_at_ > kLongestCoast ||
      round_trip < *usual_ - 4 * std::sqrt(variance + usual_variance_)) {
    usual_ = round_trip;
    usual_variance_ = 1;
  }
  // While the usual round trip is itself in doubt, what is within that doubt is no excess.
  const double excess = round_trip - *usual_ > 3 * std::sqrt(usual_variance_) ? round_trip - *usual_ : 0;
  const double middle = (out.delay - back.delay) / 2;

  struct Telling {
    Story story;
    double offset;
    double variance;
    double cost;
  };
  std::array<Telling, 4> tellings{{
      {Story::kAsUsual, middle, variance / 4, squared(excess) / (variance + usual_variance_)},
      {Story::kOutSlowed, middle - excess / 2, squared(back.noise) + usual_variance_ / 4, kCostOfSlowing},
      {Story::kBackSlowed, middle + excess / 2, squared(out.noise) + usual_variance_ / 4, kCostOfSlowing},
      {Story::kBothSlowed, middle, variance / 4, 2 * kCostOfSlowing},
  }};
  // Even if the prediction is outside what the probes allow, it shows which story is nearest.
  const double outside = std::max(std::abs(middle) - excess / 2, 0.0);
  for (Telling& telling : tellings) {
    telling.cost += squared(std::abs(telling.offset) - outside) / (variance / 2 + squared(prediction_error));
    if (telling.story != story_ && telling.story != Story::kAsUsual) telling.cost += kCostOfNewStory;
  }
  const Telling best = std::ranges::min(tellings, {}, &Telling::cost);
  if (best.cost > kCostOfCoasting) return std::nullopt;
  story_ = best.story;
  if (story_ == Story::kAsUsual) {
    learn(round_trip, variance);
    least_out_ = out.delay - out.noise - kLeastJump;
    least_back_ = back.delay - back.noise - kLeastJump;
    has_new_least_ = true;
  }
  const double noise = std::sqrt(best.variance);
  explained_at_ = now;
  // Ways that jitter differently are loaded differently, and the load may hide the floor of one.
  const double doubt = squared(noise) + squared(*round_trip_ * kUsualLopsidedness) +
                       squared(bracket_.excess / 4) + squared((out.spread - back.spread) / 4);
  return PathReading{best.offset, noise, 1 / doubt, is_quicker};
}

}  // namespace framelock
