#include "receiver/load_meter.h"

#include <algorithm>
#include <limits>
#include <span>

#include "wire/moderation.h"

namespace framelock {
namespace {

constexpr Duration kUsualSpell = 5s;
/// So much of a wait may be a wide-area path's own.
constexpr Duration kFarJitter = 6ms;
/// A queue that comes from nothing to this would be far longer by the end of the period.
constexpr Duration kSuddenQueue = 8ms;
constexpr double kBoundless = std::numeric_limits<double>::infinity();

}  // namespace

void LoadMeter::begin_batch(Id sender, Path path, ShowTime sent, ShowTime arrived) {
  batches_.push_back({sender, path, sent, arrived});
}

std::optional<LoadSample> LoadMeter::poll(ShowTime now, Duration period) {
  for (Batch& batch : std::span(batches_).subspan(std::exchange(read_, batches_.size()))) {
    batch.taken = std::max(batch.taken, now - InterruptModerator::kUsualHoldoff);
    if (batch.path == kLan)
      newest_due_ = std::clamp(newest_due_, std::min(batch.sent + usual_way(batch), now), now);
  }
  const Batch* last = batches_.empty() || batches_.back().path != kLan ? nullptr : &batches_.back();
  last_wait_ = last != nullptr ? last->taken - last->sent - usual_way(*last) : 0ns;
  // One that was overtaken shows a slow router, and holding back the standby is the worst answer to that.
  const bool is_in_order = last != nullptr && last->sent + usual_way(*last) + kSuddenQueue > newest_due_;
  const bool is_sudden = !was_long_ && last_wait_ > kSuddenQueue && is_in_order;
  if (now < period_ends_ && !is_sudden) return std::nullopt;
  period_ends_ = (now < period_ends_ + period / 2 && !is_sudden ? period_ends_ : now) + period;
  if (batches_.empty()) return std::nullopt;
  LoadSample load = sum_up(now);
  load.is_sudden = is_sudden;
  was_long_ = is_sudden || load.longest > kSuddenQueue / 2;
  last_taken_ = batches_.back().taken;
  batches_.clear();
  read_ = 0;
  return load;
}

Duration LoadMeter::usual_way(const Batch& batch) const {
  const auto known = usual_.find({batch.sender, batch.path});
  const Usual usual = known != usual_.end() ? known->second : Usual{};
  return std::min({usual.current, usual.before, batch.taken - batch.sent});
}

LoadSample LoadMeter::sum_up(ShowTime now) {
  if (now >= spell_ends_) {
    spell_ends_ = now + kUsualSpell;
    for (auto& [sender, usual] : usual_) usual = {.before = usual.current};
  }
  for (const Batch& batch : batches_) {
    Duration& least = usual_[{batch.sender, batch.path}].current;
    least = std::min(least, batch.taken - batch.sent);
  }

  LoadSample load{.standing = Duration::max()};
  std::map<Id, Duration> longest;
  // Packets from another hub are timed only if there are none from this one, which show a queue far better.
  const bool has_near = std::ranges::count(batches_, kLan, &Batch::path) > 0;
  std::map<Id, bool> have_all_waited;  // For each of the others.
  ShowTime newest;
  for (Batch& batch : batches_) {
    const bool is_far = batch.path != kLan;
    const Duration way = usual_way(batch);
    // A queue keeps its order. So one that was overtaken was held up elsewhere, until the other had left.
    batch.sent = std::max(newest, batch.sent + way + (is_far ? kFarJitter : 0ns));
    const Duration wait = std::max(batch.taken - batch.sent, 0ns);
    if (is_far && has_near) {
      have_all_waited.try_emplace(batch.sender, true).first->second &= wait > kNoise;
      continue;
    }
    newest = batch.sent;
    if (is_far) load.way = std::max(load.way, way);
    load.standing = std::min(load.standing, wait);
    load.last = wait;
    load.longest = std::max(load.longest, wait);
    longest[batch.sender] = std::max(longest[batch.sender], wait);
    load.senders.insert(batch.sender);
  }
  for (const auto& [sender, have_waited] : have_all_waited) {
    if (have_waited) load.senders.insert(sender);
  }
  // A queue here holds up every sender. If one is spared, the trouble is the others' own.
  if (std::ranges::any_of(longest, [](const auto& entry) { return entry.second <= kNoise; }))
    return {.burst_rate = kBoundless, .rate = kBoundless};
  load.burst_rate = rate_beyond(load.standing);
  load.rate = rate_beyond(0ns);
  return load;
}

double LoadMeter::rate_beyond(Duration wait) const {
  double bytes = 0;
  Duration busy{};
  ShowTime last = last_taken_;
  for (const Batch& batch : batches_) {
    bytes += static_cast<double>(batch.bytes);
    if (batch.taken - batch.sent <= wait + kNoise) continue;
    busy += std::max(batch.taken - std::max(last, batch.sent + wait), 0ns);
    last = std::max(last, batch.taken);
  }
  return busy > 0ns ? bytes / to_seconds(busy) : kBoundless;
}

}  // namespace framelock
