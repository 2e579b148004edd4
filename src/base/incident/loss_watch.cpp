#include "incident/loss_watch.h"

#include <algorithm>
#include <utility>

namespace framelock {
namespace {

constexpr double kPoorLoss = 0.03;
/// One second neither makes a spell nor ends it, however many packets it has.
constexpr double kMostExcessAtOnce = 1.5;
constexpr double kExcessOfASpell = 5;
/// A spell is over after this many of its usual pauses between losses, which is seldom chance.
constexpr int kPausesOfAnEnd = 5;

}  // namespace

std::optional<LossWatch::Spell> LossWatch::follow(MonoTime now, PacketCount count) {
  const Reading reading{now, count};
  const Reading before = std::exchange(last_, reading).value_or(reading);
  const double excess = count.lost - before.count.lost - kPoorLoss * (count.all - before.count.all);
  if (excess > 0) {
    last_lossy_ = reading;
    ++lossy_seconds_;
  }
  // A long spell must not outlast its end by what it has heaped up.
  excess_ =
      std::min(excess_ + std::clamp(excess, -kMostExcessAtOnce, kMostExcessAtOnce), 2 * kExcessOfASpell);
  is_spell_ = is_spell_ || excess_ >= kExcessOfASpell;
  const bool is_over =
      is_spell_ && (now - last_lossy_.at) * lossy_seconds_ > kPausesOfAnEnd * (last_lossy_.at - first_.at);
  // The count of probes begins again when the peer does.
  if (is_over || excess_ <= 0 || count.all < before.count.all) {
    *this = {};
    last_ = first_ = reading;
  }
  if (!is_spell_) return std::nullopt;
  return Spell{first_.at, last_lossy_.at,
               (last_lossy_.count.lost - first_.count.lost) / (last_lossy_.count.all - first_.count.all)};
}

}  // namespace framelock
