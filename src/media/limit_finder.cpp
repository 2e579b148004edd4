#include "media/limit_finder.h"

#include <algorithm>
#include <cmath>
#include <tuple>
#include <utility>

#include "link/path_watch.h"

namespace framelock {
namespace {

/// Less than this is left to parity.
constexpr double kLeastLoss = 0.04;
/// PathHealth::loss follows about this many probes.
constexpr double kProbeMemory = 128;
/// Chance seldom spares this many of the probes that it should have taken.
constexpr double kLeastSparedProbes = 16;
/// A policer that is out of tokens for a full packet still has some for a small one, nine times in ten.
constexpr double kMostProbeShare = 0.4;
/// Nearly all of a busy path's packets leave in batches.
constexpr double kLossOfBatches = 0.5;
/// A remedy has helped if it leaves no more than this share of the loss.
constexpr double kHelpedShare = 0.5;
constexpr Duration kRestAfterFailure = 10s;
constexpr Duration kLongestRest = 10min;
/// Loss that has grown by this much since all remedies failed may have another cause.
constexpr double kNewLoss = 1.5;
/// Parity does not ride out this much, so there is no frame to lose by thinning all paths at once.
constexpr double kRuinousLoss = 1.0 / 3;

constexpr Duration kFirstSinglyFor = 30s;
constexpr Duration kLongestSinglyFor = 1h;

/// A frame leaves in three quarters of a period, so this rate makes none later.
constexpr double kSmoothRate = 4.0 / 3;
/// Spare protection multiplies a path's load by up to this.
constexpr double kMostProtection = 2.6;
constexpr double kMargin = 0.95;
/// The rate has gone on growing while the news was on its way, and a full bucket has passed more at first.
constexpr double kMarginOfGrowth = 0.8;
constexpr int kMostFruitlessCuts = 3;
constexpr double kLeastRate = 125e3;

/// After a cut the rate holds. That is brief at first, since the loss may have ended by itself, and grows
/// each time that it returns.
constexpr Duration kFirstHold = 1s;
constexpr int kHoldGrowth = 6;
constexpr Duration kLongestHold = 1min;
/// Then it grows by a share each second, and the share itself grows. So it passes the old limit gently, and
/// soon leaves one that has gone.
constexpr double kGrowthEachSecond = 0.04;
constexpr double kMostGrowth = 0.4;
/// Times the load.
constexpr double kLiftedAt = 4;
/// A load that falls below this share has been shed, which may be all that ended its loss.
constexpr double kSteadyLoad = 0.75;
/// After a cut, any load overflows until the news has thinned it and the line's queue has drained.
constexpr Duration kTimeToFit = 1500ms;
constexpr Duration kLeapShowsIn = 6s;
constexpr Duration kRelapse = 1min;
/// A load of this share of the rate is near it. Without one, nothing says that the policer is still there.
constexpr double kNearShare = 0.5;
constexpr Duration kLongestUnneared = 10s;

}  // namespace

bool LimitFinder::Sample::may_be_policed() const {
  return peers > 0 && least_loss >= kLeastLoss && loss - probe_loss > kLeastLoss / 2;
}

LimitFinder::Change LimitFinder::add(MonoTime now, const Sample& sample) {
  compare_with_probes(sample);
  load_ = sample.offered;
  if (gives_way(now)) last_near_.reset();
  if (last_near_ && load_ > kNearShare * rate_.value_or(0)) last_near_ = now;
  if (failure_ && trial_ == Trial::kNone &&
      (sample.loss < kLeastLoss / 2 || sample.loss > kNewLoss * failure_->loss + kLeastLoss)) {
    next_trial_ = std::min(next_trial_, failure_->at + kRestAfterFailure);
    failure_.reset();
  }
  if (trial_ != Trial::kNone) {
    if (trial_ != Trial::kSlowly && sample.offered < kSteadyLoad * offered_) return give_up(now);
    if (sample.loss < std::max(kHelpedShare * loss_before_, kLeastLoss / 2)) return keep(now);
    return try_after(now, trial_, sample);
  }
  if (singly_until_ && now > *singly_until_) {
    singly_until_.reset();
    return Change::kTrying;
  }
  if (rate_ && !sample.is_silent) return follow_policer(now, sample);
  if (now < next_trial_ || !spares_probes(sample)) return Change::kNone;
  if ((sample.is_covered || sample.is_silent) && !may_try_singly(now, sample)) return Change::kNone;
  loss_before_ = sample.loss;
  offered_ = sample.offered;
  return try_after(now, Trial::kNone, sample);
}

void LimitFinder::note_idle() {
  if (trial_ != Trial::kNone) give_up(next_trial_);
}

void LimitFinder::add_load(double offered) {
  if (rate_) *rate_ += kSmoothRate * offered;
  offered_ += offered;
  leapt_from_.reset();
}

bool LimitFinder::gives_way(MonoTime now) const {
  return rate_ && !is_thinning() && (!last_near_ || now > *last_near_ + std::min(hold_, kLongestUnneared));
}

bool LimitFinder::is_tight(MonoTime now) const {
  return rate_ && !gives_way(now) && *rate_ < std::min(offered_, kMostProtection * load_);
}

void LimitFinder::compare_with_probes(const Sample& sample) {
  if (!is_at_work()) follows_queue_ = sample.least_loss >= kLeastLoss && (follows_queue_ || sample.has_queue);
  if (sample.least_loss < kLeastLoss || (sample.has_queue && trial_ == Trial::kNone)) {
    lossy_samples_ = 0;
  } else if (lossy_samples_++ == 0) {
    expected_probe_loss_ = sample.probe_loss;  // Until now, probes may have been few.
  } else {
    const double probes = to_seconds(sample.span) / to_seconds(kActivePace);
    expected_probe_loss_ += (sample.loss - expected_probe_loss_) * (1 - std::exp(-probes / kProbeMemory));
  }
}

/// A bad line takes probes as often as media. There parity is the cure, and a limit would only do harm.
bool LimitFinder::spares_probes(const Sample& sample) const {
  const double spared = (expected_probe_loss_ - sample.probe_loss) * kProbeMemory * sample.peers;
  return sample.is_silent || (lossy_samples_ >= kLeastLossySamples && spared >= kLeastSparedProbes &&
                              sample.probe_loss < kMostProbeShare * expected_probe_loss_);
}

bool LimitFinder::may_try_singly(MonoTime now, const Sample& sample) const {
  return sample.loss > kLossOfBatches && !singly_until_ && now >= next_singly_;
}

LimitFinder::Change LimitFinder::try_after(MonoTime now, Trial failed, const Sample& sample) {
  const bool may_be_policed = !sample.is_silent && !sample.is_covered && spares_probes(sample);
  if (failed == Trial::kSingly) next_singly_ = now + kRestAfterFailure;
  if (failed == Trial::kNone && may_try_singly(now, sample)) {
    trial_ = Trial::kSingly;
  } else if (failed < Trial::kSmoothly && may_be_policed) {
    trial_ = Trial::kSmoothly;
    rate_ = std::max(kSmoothRate * sample.offered, kLeastRate);
  } else if (failed == Trial::kSmoothly && may_be_policed) {
    if (sample.is_another_thinned && sample.loss < kRuinousLoss) return Change::kNone;
    trial_ = Trial::kSlowly;
    rate_ = std::max(kMargin * sample.offered * (1 - sample.loss), kLeastRate);
  } else {
    return failed == Trial::kSlowly ? rest(now) : give_up(now);
  }
  return Change::kTrying;
}

LimitFinder::Change LimitFinder::give_up(MonoTime until) {
  trial_ = Trial::kNone;
  rate_.reset();
  last_near_.reset();
  lossy_samples_ = 0;
  next_trial_ = until;
  return Change::kTrying;
}

LimitFinder::Change LimitFinder::rest(MonoTime now) {
  const Duration rest = failure_ ? std::min(4 * failure_->rest, kLongestRest) : kRestAfterFailure;
  failure_ = Failure{loss_before_, now, rest};
  return give_up(now + rest);
}

LimitFinder::Change LimitFinder::keep(MonoTime now) {
  if (trial_ == Trial::kSlowly) last_near_ = now;
  if (trial_ == Trial::kSingly) {
    singly_for_ = std::clamp(4 * singly_for_, kFirstSinglyFor, kLongestSinglyFor);
    singly_until_ = now + singly_for_;
  }
  if (now > lifted_ + kRelapse) hold_ = {};
  hold_ = std::clamp(kHoldGrowth * hold_, kFirstHold * (trial_ == Trial::kSlowly ? kHoldGrowth : 1),
                     kLongestHold);
  trial_ = Trial::kNone;
  lossy_samples_ = 0;
  cuts_ = 0;
  leapt_from_.reset();
  last_cut_ = now;
  return Change::kHelped;
}

LimitFinder::Change LimitFinder::follow_policer(MonoTime now, const Sample& sample) {
  // A rate that gives way has risen with the load.
  double rate = std::max(rate_.value_or(kLeastRate), gives_way(now) ? sample.offered : 0);
  offered_ = std::max(offered_, sample.offered);
  // Loss that also takes the probes, or spares a peer, is not the policer's.
  if (sample.loss - sample.probe_loss > kLeastLoss && sample.least_loss > kLeastLoss)
    return now >= next_trial_ ? cut(now, rate, sample) : Change::kNone;
  cuts_ = 0;
  if (gives_way(now)) rate_ = rate = std::max(rate, kSmoothRate * sample.offered);
  // No shedding has made the load fit, so there is no frame to lose by seeing whether the policer has gone.
  overflows_ = sample.overflows && now > last_cut_ + kTimeToFit ? overflows_ + 1 : 0;
  if (overflows_ >= kLeastLossySamples && last_near_) {
    leapt_from_ = leapt_from_.value_or(rate);
    last_near_.reset();
  }
  if (now < last_cut_ + hold_) return Change::kNone;
  // To creep past a policer would cost frames that have no spare protection. So that returns in one step.
  if (is_tight(now)) {
    leapt_from_ = leapt_from_.value_or(rate);
    rate_ = std::min(offered_, kMostProtection * load_);
    return Change::kNone;
  }
  const double growth = std::min(kGrowthEachSecond * to_seconds(now - last_cut_ - hold_), kMostGrowth);
  rate_ = rate * (1 + growth * to_seconds(std::min<Duration>(sample.span, 1s)));
  if (rate > kLiftedAt * offered_) {
    rate_.reset();
    last_near_.reset();
    lifted_ = now;
  }
  return Change::kNone;
}

LimitFinder::Change LimitFinder::cut(MonoTime now, double rate, const Sample& sample) {
  if (cuts_ == 0) std::tie(rate_before_cuts_, loss_before_) = std::pair(rate, sample.loss);
  // Loss that cuts have not eased is not the policer's either, so they are taken back.
  if (++cuts_ > kMostFruitlessCuts && sample.loss > (1 + kHelpedShare) / 2 * loss_before_) {
    rate_ = rate_before_cuts_;
    cuts_ = 0;
    next_trial_ = now + kRestAfterFailure;
    return Change::kTrying;
  }
  const bool is_growing = now > last_cut_ + hold_;
  const double passed = 1 - std::min(sample.loss, kLossOfBatches);
  if (leapt_from_ && now < last_cut_ + hold_ + kLeapShowsIn) {
    rate_ = std::max(*leapt_from_, kMarginOfGrowth * sample.offered * (1 - sample.loss));
  } else {
    rate_ = std::max((is_growing ? kMarginOfGrowth : kMargin) * rate * passed, kLeastRate);
  }
  if (is_growing) hold_ = std::min(kHoldGrowth * hold_, kLongestHold);
  leapt_from_.reset();
  overflows_ = 0;
  last_near_ = last_cut_ = now;
  return Change::kTrying;
}

}  // namespace framelock
