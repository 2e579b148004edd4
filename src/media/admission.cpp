#include "media/admission.h"

#include <utility>

namespace framelock {
namespace {

constexpr Rank kFirstIdle{Priority::kPreview};
constexpr Rank kBeyondAll{Priority::kBacklog};

/// An overload that returns within this is still the same one.
constexpr Duration kLull = 300ms;
/// A cut takes this share of the load, and enough more to work off the lag in kDrainTime.
constexpr double kLeastCut = 0.15;
constexpr Duration kDrainTime = 100ms;
/// A lag that falls by less in that time is not draining.
constexpr Duration kLeastGain = 5ms;

/// An output that is shed is gone for about this long. Until the overload has cost as much, it is cheaper to
/// hope that it ends.
constexpr Duration kPriceOfAnOutput = 2s;
/// Nor is one shed for trouble that is shorter than this, whatever that costs.
constexpr Duration kBriefOverload = 500ms;

/// A step too far shows within this.
constexpr Duration kStep = 500ms;
constexpr Duration kSlowStep = 2s;
/// An overload this soon after a step is that step's doing.
constexpr Duration kRelapse = 3s;
/// An output that comes back only to go again is worse than one that stays away.
constexpr Duration kPatienceForOutputs = 16s;
constexpr Duration kLongestPatience = 64s;
/// After so many times its patience it tries one more flow, even if that does not seem to fit.
constexpr int kPatiencesToDoubt = 30;
/// Of a load that was too much, this share is taken back without waiting.
constexpr double kSafeShare = 0.8;
constexpr double kFirstGrowth = 0.03;
constexpr double kMostGrowth = 0.5;
/// No step is taken that would leave a worker busier, or while one is behind for more of its time.
constexpr double kMostBusy = 0.9;
constexpr double kMostBehind = 0.25;
/// A machine that does its work this many times quicker is rid of what ailed it.
constexpr double kMuchQuicker = 3;
/// Each take adds a camera for a moment, which must not push another out.
constexpr double kLeeway = 1.1;

}  // namespace

void Admission::update(MonoTime now, const Scene& scene) {
  const bool is_overloaded = std::ranges::any_of(scene.workers, &WorkerLoad::is_overloaded);
  claims_ = is_overloaded || limit_ ? scene.claims() : std::vector<FlowClaim>();
  std::ranges::stable_sort(claims_, {}, &FlowClaim::rank);
  // More on air leaves less for the rest, before any worker has fallen behind.
  if (limit_ > kFirstIdle && load_before(*limit_) > kLeeway * budget_)
    limit_ = std::clamp(limit_for(budget_), kFirstIdle, *limit_);

  if (is_overloaded && load_sent() > 0) {
    on_overload(now, scene);
  } else if (limit_) {
    if (now - measured_.at < std::max(kStep, scene.reaction)) return;
    step_up(now, scene);
  }
  measured_ = {now, scene.workers};
}

void Admission::begin_overload(MonoTime now, const Scene& scene) {
  began_ = cut_is_felt_ = next_cut_ = now;
  air_lost_before_ = scene.air_lost;
  before_overload_ = measured_;
  lag_to_beat_ = {};
  growth_ = kFirstGrowth;
  if (now - last_overloaded_ > 2 * kLongestPatience && !limit_) patience_ = kFirstPatience;
  has_relapsed_ = now - last_raised_ < kRelapse;
  if (has_relapsed_) patience_ = std::min(4 * patience_, kLongestPatience);
}

void Admission::on_overload(MonoTime now, const Scene& scene) {
  if (now - last_overloaded_ > kLull) begin_overload(now, scene);
  last_overloaded_ = now;
  busy_in_overload_ = before_overload_.share_of(&WorkerLoad::cpu_time, now, scene);
  const Duration lag = std::ranges::max(scene.workers, {}, &WorkerLoad::lag).lag;
  if (now < cut_is_felt_) {
    lag_to_beat_ = std::max(lag_to_beat_, lag - kLeastGain);
    // What is lost before a cut can have helped is no reason to shed an output.
    air_lost_before_ = scene.air_lost;
    if (limit_ >= kFirstIdle) began_ = now;
    return;
  }
  if (now < next_cut_) return;
  // A lag that only wanders falls half of the time, so it must beat its best since the cut.
  const bool is_draining = lag < lag_to_beat_;
  if (!is_draining && !cut(now, scene, lag)) return;
  next_cut_ = now + kDrainTime + (is_draining ? 0ns : scene.reaction);
  if (!is_draining) cut_is_felt_ = next_cut_;
  lag_to_beat_ = lag - kLeastGain;
}

/// Returns false if there is nothing that may go yet.
bool Admission::cut(MonoTime now, const Scene& scene, Duration lag) {
  const double sent = load_sent();
  const auto is_idle_and_sent = [](const FlowClaim& claim) {
    return claim.is_sent && claim.rank >= kFirstIdle;
  };
  const bool has_added_output = now - last_raised_ < kRelapse && limit_before_raise_ < kFirstIdle;
  const bool has_shed_output = limit_ && limit_ < kFirstIdle;
  Rank limit;
  if (std::ranges::any_of(claims_, is_idle_and_sent)) {
    limit =
        std::max(limit_for(sent * (1 - kLeastCut - to_seconds(lag) / to_seconds(kDrainTime))), kFirstIdle);
  } else if (has_added_output) {
    limit = std::exchange(limit_before_raise_, kBeyondAll);
  } else if (now - began_ >= kBriefOverload &&
             (has_shed_output || scene.air_lost - air_lost_before_ >= kPriceOfAnOutput)) {
    limit = limit_for(sent * (1 - kLeastCut));
    patience_ = std::max(patience_, kPatienceForOutputs);
  } else {
    return false;
  }
  limit_ = std::min(limit, limit_.value_or(limit));
  budget_ = load_before(*limit_);
  too_much_ = sent;
  return true;
}

void Admission::step_up(MonoTime now, const Scene& scene) {
  const double busy = measured_.share_of(&WorkerLoad::cpu_time, now, scene);
  const bool was_covered_for = shed().empty() && !claims_.empty() && claims_.back().rank >= limit_;
  const bool is_much_quicker = kMuchQuicker * busy * too_much_ < busy_in_overload_ * load_sent();
  if (was_covered_for || is_much_quicker) return limit_.reset();
  if (measured_.share_of(&WorkerLoad::time_behind, now, scene) > kMostBehind &&
      now - std::max(last_overloaded_, last_raised_) < kPatiencesToDoubt * patience_)
    return;

  budget_ = std::max(budget_, next_budget(now, busy));
  if (const Rank limit = limit_for(budget_); limit > limit_) {
    limit_before_raise_ = std::exchange(*limit_, limit);
    last_raised_ = now;
  }
  if (limit_ == kBeyondAll && now - last_overloaded_ >= patience_) limit_.reset();
}

double Admission::next_budget(MonoTime now, double busy) {
  const double sent = load_sent();
  const double fits = sent * kMostBusy / std::max(busy, 0.01);
  // A worker that was busy all the time has a core to itself, so its time says truly what fits.
  const bool can_trust_measure = busy_in_overload_ > kMostBusy && !has_relapsed_;
  const double safe =
      std::min({can_trust_measure ? fits : kSafeShare * too_much_, sent * (1 + kMostGrowth), fits});
  const auto next = std::ranges::lower_bound(claims_, *limit_, {}, &FlowClaim::rank);
  if (next == claims_.end() || now - last_overloaded_ < patience_) return safe;

  const double one_more = load_before({next->rank.priority, next->rank.place + 1});
  if (one_more > fits)
    return now - std::max(last_overloaded_, last_raised_) >= kPatiencesToDoubt * patience_ ? one_more : safe;
  // A load that is only just too much takes long to show.
  if (safe >= one_more || now - last_raised_ < kSlowStep) return safe;
  const double growth = std::exchange(growth_, std::min(2 * growth_, kMostGrowth));
  return std::clamp(sent * (1 + growth), one_more, fits);
}

double Admission::Measure::share_of(Duration WorkerLoad::*time, MonoTime now, const Scene& scene) const {
  Duration most{};
  for (std::size_t worker = 0; worker < workers.size(); ++worker)
    most = std::max(most, scene.workers.at(worker).*time - workers[worker].*time);
  return std::min(to_seconds(most) / to_seconds(std::max<Duration>(now - at, 1ms)), 1.0);
}

double Admission::load_sent() const {
  double load = 0;
  for (const FlowClaim& claim : claims_) load += claim.is_sent ? claim.load : 0;
  return load;
}

double Admission::load_before(Rank limit) const {
  double load = 0;
  for (const FlowClaim& claim : claims_) load += claim.rank < limit ? claim.load : 0;
  return load;
}

Rank Admission::limit_for(double budget) const {
  double load = 0;
  for (const FlowClaim& claim : claims_) {
    load += claim.load;
    if (load > budget && claim.rank > claims_.front().rank) return claim.rank;
  }
  return kBeyondAll;
}

std::vector<FlowClaim> Admission::shed() const {
  std::vector<FlowClaim> shed;
  std::ranges::copy_if(claims_, std::back_inserter(shed), [&](const FlowClaim& claim) {
    return limit_ && claim.rank >= limit_ && !claim.is_sent;
  });
  return shed;
}

bool is_outvoted(Rank rank, std::span<const std::optional<Rank>> limits, std::size_t down) {
  const auto against = static_cast<std::size_t>(std::ranges::count_if(
      limits, [&](const std::optional<Rank>& limit) { return limit && rank >= limit; }));
  return against > 0 && 2 * (against + down) > limits.size() + down;
}

}  // namespace framelock
