#include "media/limit_finder.h"

#include <algorithm>
#include <cmath>

#include "link/path_watch.h"

namespace framelock {
namespace {

/// Less than this is left to parity.
constexpr double kLeastLoss = 0.04;
/// An outage takes a part of two samples at most.
constexpr int kLeastLossySamples = 3;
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

constexpr Duration kFirstSinglyFor = 30s;
constexpr Duration kLongestSinglyFor = 1h;

/// A frame leaves in three quarters of a period, so this rate makes none later.
constexpr double kSmoothRate = 4.0 / 3;
constexpr double kMargin = 0.95;
constexpr double kLeastRate = 125e3;

/// After a cut the rate holds, and then grows by a share each second, until it is `lifted_at` times the load.
struct Growth {
  Duration hold;
  double share;
  double lifted_at;
};
/// Loss may have ended by itself just as a remedy was tried, so a first finding is soon put to the test.
constexpr Growth kUnconfirmed{1s, 0.3, 4};
constexpr Growth kConfirmed{5s, 0.02, 16};
/// The policer has gone, or been raised.
constexpr Growth kLongClean{20s, 0.2, 16};
constexpr Duration kRelapse = 1min;

}  // namespace

LimitFinder::Change LimitFinder::add(MonoTime now, const Sample& sample) {
  compare_with_probes(sample);
  // What the shaper has dropped was never on the line.
  const double on_line = std::min(sample.offered, rate_.value_or(sample.offered));
  const double loss = on_line > 0 ? 1 - sample.offered * (1 - sample.loss) / on_line : sample.loss;
  if (trial_ != Trial::kNone) {
    if (loss < std::max(kHelpedShare * loss_before_, kLeastLoss / 2)) return keep(now);
    return try_after(now, trial_, sample);
  }
  if (singly_until_ && now > *singly_until_) {
    singly_until_.reset();
    return Change::kTrying;
  }
  if (rate_ && !sample.is_silent) return follow_policer(now, sample, loss);
  if (now < next_trial_ || !spares_probes(sample)) return Change::kNone;
  loss_before_ = sample.loss;
  return try_after(now, Trial::kNone, sample);
}

void LimitFinder::compare_with_probes(const Sample& sample) {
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

LimitFinder::Change LimitFinder::try_after(MonoTime now, Trial failed, const Sample& sample) {
  const bool may_be_policed = !sample.is_silent && spares_probes(sample);
  if (failed == Trial::kNone && sample.loss > kLossOfBatches && !singly_until_) {
    trial_ = Trial::kSingly;
  } else if (failed < Trial::kSmoothly && may_be_policed) {
    trial_ = Trial::kSmoothly;
    offered_ = sample.offered;
    rate_ = std::max(kSmoothRate * sample.offered, kLeastRate);
  } else if (failed == Trial::kSmoothly && may_be_policed) {
    trial_ = Trial::kSlowly;
    rate_ = std::max(kMargin * sample.offered * (1 - sample.loss), kLeastRate);
  } else {
    trial_ = Trial::kNone;
    rate_.reset();
    lossy_samples_ = 0;
    next_trial_ = now + kRestAfterFailure;
  }
  return Change::kTrying;
}

LimitFinder::Change LimitFinder::keep(MonoTime now) {
  if (trial_ == Trial::kSingly) {
    singly_for_ = std::clamp(4 * singly_for_, kFirstSinglyFor, kLongestSinglyFor);
    singly_until_ = now + singly_for_;
  }
  is_confirmed_ = trial_ == Trial::kSlowly || now < lifted_ + kRelapse;
  trial_ = Trial::kNone;
  lossy_samples_ = 0;
  loss_before_ = 0;
  last_cut_ = now;
  return Change::kHelped;
}

LimitFinder::Change LimitFinder::follow_policer(MonoTime now, const Sample& sample, double loss) {
  const double rate = rate_.value_or(kLeastRate);
  offered_ = std::max(offered_, sample.offered);
  // Loss that also takes the probes, or spares a peer, is not the policer's.
  if (loss - sample.probe_loss > kLeastLoss && sample.least_loss > kLeastLoss) {
    // Nor is loss that a cut has not eased. The rate goes back to what it was.
    if (loss_before_ > 0 && loss > (1 + kHelpedShare) / 2 * loss_before_) {
      rate_ = rate / (kMargin * (1 - loss_before_));
      loss_before_ = 0;
      next_trial_ = now + kRestAfterFailure;
      return Change::kTrying;
    }
    if (now >= next_trial_) {
      loss_before_ = std::min(loss, kLossOfBatches);
      rate_ = std::max(kMargin * rate * (1 - loss_before_), kLeastRate);
      is_confirmed_ = true;
      last_cut_ = now;
      return Change::kTrying;
    }
  } else if (loss_before_ > 0) {
    loss_before_ = 0;
    return Change::kHelped;
  }
  const Growth& growth = !is_confirmed_                      ? kUnconfirmed
                         : now - last_cut_ < kLongClean.hold ? kConfirmed
                                                             : kLongClean;
  if (now - last_cut_ > growth.hold) rate_ = rate * (1 + growth.share * to_seconds(sample.span));
  if (rate > growth.lifted_at * offered_) {
    rate_.reset();
    lifted_ = now;
  }
  return Change::kNone;
}

}  // namespace framelock
