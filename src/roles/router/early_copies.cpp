#include "router/early_copies.h"

#include "link/beat.h"

namespace framelock {
namespace {

constexpr double kMostLoss = 0.02;
/// A cut wastes this many copies at most.
constexpr FrameNumber kLongestLead = 8;
constexpr Duration kTrust = 1s;
constexpr Duration kBetweenTrials = 500ms;

}  // namespace

bool EarlyCopies::suits(const Route& route) {
  return route.paths() > 1 && route.protection == Protection::kCoded && route.loss <= kMostLoss &&
         std::ranges::none_of(route.lanes, &Lane::is_in_doubt);
}

EarlyCopies::Lead EarlyCopies::lead_for(Rate rate, const Route& route) {
  const auto [quickest, slowest] = std::ranges::minmax(route.lanes, {}, &Lane::way);
  const Duration round_trip = FrameTimeline::router_pacing(rate) + slowest.way + quickest.way;
  // A receipt may wait for a beat, to go with others.
  return {1 + rate.frames_in(round_trip), std::min(2 + rate.frames_in(round_trip + kBeat), kLongestLead)};
}

bool EarlyCopies::is_wanted(Rate rate, Id receiver, FrameNumber frame, std::uint32_t salt) const {
  if (const std::uint32_t* sent = lookup(sent_, std::pair(frame, receiver)); sent != nullptr && *sent == salt)
    return false;
  const Vouched* last = lookup(last_vouched_, receiver);
  return (last != nullptr && frame <= last->frame + rate.frames_in(kTrust)) ||
         frame % rate.frames_in(kBetweenTrials) == 0;
}

std::uint32_t EarlyCopies::note_vouched(Id receiver, FrameNumber frame, std::uint32_t version) {
  const Vouched last = std::exchange(last_vouched_[receiver], {frame, version});
  return last.frame == frame - 1 ? last.version : 0;
}

}  // namespace framelock
