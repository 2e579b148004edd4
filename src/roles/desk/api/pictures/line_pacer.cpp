#include "desk/api/pictures/line_pacer.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace framelock {
namespace {

/// Jitter holds up some of a round's instants, and a queue all of them.
constexpr Duration kRound = 150ms;
constexpr int kLeastInRound = 3;
constexpr Duration kMostQueue = 15ms;
/// Nothing more is sent while an instant is this overdue.
constexpr Duration kOverdue = 60ms;
/// A route that has become longer is followed within two of these.
constexpr Duration kSpan = 3s;
constexpr Duration kGiveUpAfter = 2s;
constexpr double kCut = 0.8;
/// In bytes a second. The first instants may have no tiles yet, and so prove little.
constexpr double kLeastBudget = 60e3;
constexpr double kLeastFirstBudget = 500e3;
/// Tiles get smaller to keep the first rate, and larger again if they can keep the second. A lower rate would
/// not only jerk: each instant would be on the line for longer, and so older.
constexpr double kLeastInstantsASecond = 20;
constexpr double kAmpleInstantsASecond = 25;

}  // namespace

bool LinePacer::may_send(MonoTime now) const {
  if (!is_paced()) return true;
  const bool is_waiting =
      !awaited_.empty() && (trials_left_ > 0 || now - awaited_.front().at >= empty_trip() + kOverdue);
  return now >= next_send_ && (!is_waiting || now - awaited_.back().at > kGiveUpAfter);
}

int LinePacer::choose_grade(std::size_t full_bytes) {
  full_bytes_ = static_cast<double>(std::max<std::size_t>(full_bytes, 1));
  const auto fits = [&](int grade, double instants) {
    const double slowness = std::min(1.0, rate_.per_second() / kLeastInstantsASecond);
    return !budget_ || full_bytes_ * shares_.at(grade) * instants * slowness <= *budget_;
  };
  const int before = grade_;
  while (grade_ > 0 && fits(grade_ - 1, kAmpleInstantsASecond)) --grade_;
  while (grade_ + 1 < kTileGrades && !fits(grade_, kLeastInstantsASecond)) ++grade_;
  // A larger instant is on the line for longer, which is no queue.
  if (grade_ < before && budget_) {
    const Duration longer = from_seconds(full_bytes_ * (shares_.at(grade_) - shares_.at(before)) / *budget_);
    quickest_.fill(empty_trip() + std::max(longer, 0ns));
  }
  return grade_;
}

void LinePacer::note_sent(MonoTime now, FrameNumber frame, std::size_t bytes, Duration took) {
  if (!is_paced_) return;
  while (!awaited_.empty() && now - awaited_.front().at > 5 * kGiveUpAfter) awaited_.pop_front();
  const Sent& sent = awaited_.emplace_back(Sent{frame, now, static_cast<double>(bytes), took});
  if (grade_ > 0) shares_.at(grade_) = std::min(sent.bytes / full_bytes_, 1.0);
  // Instants are ready only once a period, so the wait for one is made up for.
  if (budget_)
    next_send_ = std::max(next_send_, now - took - rate_.period()) + from_seconds(sent.bytes / *budget_);
}

bool LinePacer::note_got(MonoTime now, FrameNumber frame) {
  const auto found = std::ranges::find(awaited_, frame, &Sent::frame);
  if (found == awaited_.end()) return false;
  const Sent sent = *found;
  awaited_.erase(awaited_.begin(), found + 1);  // The socket may have replaced earlier ones.
  const Duration trip = now - sent.at;
  if (now >= span_ends_) {
    quickest_ = {trip, quickest_[0]};
    span_ends_ = now + kSpan;
  }
  quickest_[0] = std::min(quickest_[0], trip);
  round_trip_ += (trip + sent.took - round_trip_) / (trials_left_ > 0 ? 1 : 16);
  if (trials_left_ > 0) {
    end_trial(sent.bytes);
  } else if (sent.at >= cut_at_) {  // What was sent before says nothing of the new budget.
    round_.bytes += sent.bytes;
    round_.longest_wait =
        std::max(round_.longest_wait, std::pair(now - std::exchange(round_.last_at, now), sent.bytes));
    round_.quickest = std::min(round_.quickest, trip);
    if (++round_.instants < kLeastInRound || now < round_.began + kRound) return true;
    end_round(now);
  }
  round_ = {.began = now};
  return true;
}

void LinePacer::end_trial(double bytes) {
  if (empty_trip() < 2 * rate_.period()) {
    trials_left_ = 0;
  } else if (--trials_left_ == 0) {
    budget_ = std::max(bytes / to_seconds(empty_trip()), kLeastFirstBudget);
  }
}

void LinePacer::end_round(MonoTime now) {
  const double seconds = to_seconds(now - round_.began);
  const Duration trip_before = std::exchange(trip_at_cut_, {});
  const double offered = budget_.value_or(full_bytes_ * rate_.per_second());
  if (round_.quickest > empty_trip() + kMostQueue) {
    // One pause, as of Wi-Fi or of the browser, says nothing of the line's rate.
    const auto [pause, bytes] = round_.longest_wait;
    const double passed = (round_.bytes - bytes) / std::max(seconds - to_seconds(pause), 1e-3);
    // A slow viewer looks like a short queue, and cuts for that must not add up. So only a long one, or one
    // that outlasts a cut, says that the line has become narrower.
    if (round_.quickest > empty_trip() + 2 * kOverdue) proven_ = std::min(proven_, passed);
    if (trip_before > 0s && passed < offered) proven_ *= 0.9;
    carried_ = std::max(proven_, std::min(passed, 1.1 * offered));
    budget_ = std::max(std::min(offered, kCut * carried_), kLeastBudget);
    cut_at_ = now;
    trip_at_cut_ = round_.quickest;
    // A delay that a cut has not changed is no queue of ours.
    if (std::chrono::abs(round_.quickest - trip_before) < kMostQueue / 3) quickest_.fill(round_.quickest);
  } else if (budget_) {
    // An instant is on the line for less than its trip.
    const double at_least = round_.bytes / round_.instants / std::max(to_seconds(round_.quickest), 1e-3);
    proven_ =
        std::max({proven_ * std::pow(0.97, seconds), at_least, std::min(round_.bytes / seconds, offered)});
    // It creeps past what the line last carried, and hurries while it is far from that.
    const bool is_near = offered >= kCut * std::max(carried_, proven_) && offered < 1.15 * carried_;
    *budget_ *= std::pow(is_near ? 1.1 : 2.5, std::min(seconds, 1.0));
    if (*budget_ > 2 * full_bytes_ * rate_.per_second()) budget_.reset();
  }
}

}  // namespace framelock
