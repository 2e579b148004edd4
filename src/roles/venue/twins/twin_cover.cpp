#include "venue/twins/twin_cover.h"

namespace framelock {

TwinCover::Twin TwinCover::twin(MonoTime now) const {
  if (!last_heard_ || now - *last_heard_ > kLinkLapse) return Twin::kUnheard;
  return is_silent_ ? Twin::kSilent : Twin::kHeard;
}

void TwinCover::fit(Route& route, Id flow, Id hub) const {
  const Dispatch* word = lookup(last_words_, std::pair(flow, hub));
  if (word == nullptr) return;
  if (word->spread != Spread::kApart) route.own_paths.reset();
  // What the twin has not seen too was this gateway's own uplink, for which the twin's rows are enough.
  route.covers_two_paths &= word->sees_joint_trouble;
}

std::vector<Dispatch> TwinCover::note_steps(MonoTime now, std::span<const Sender::Step> steps,
                                            const std::function<bool(const Watch&)>& is_sending) {
  std::vector<Dispatch> left;
  for (const Sender::Step& step : steps) {
    if (!step.ended) continue;
    for (Watch& watch : watches_) {
      if (watch.has_left || watch.carrier != step.flow || watch.dispatch.frame != step.frame ||
          is_sending(watch))
        continue;
      watch.has_left = true;
      watch.cover_at = step.sent ? std::max(watch.cover_at, now + kGrace) : kNever;
      if (step.sent && watch.is_in_time) left.push_back(watch.dispatch);
    }
  }
  return left;
}

void TwinCover::hear(MonoTime now, std::span<const Dispatch> dispatches) {
  heard_.insert(dispatches.begin(), dispatches.end());
  for (const Dispatch& dispatch : dispatches) last_words_[{dispatch.flow, dispatch.hub}] = dispatch;
  last_heard_ = now;
  is_silent_ = false;
}

bool TwinCover::is_matched(Dispatch own) const {
  const Spread narrowest = own.spread == Spread::kAllPaths ? Spread::kAllPaths : Spread::kApartInTurn;
  own.spread = Spread::kAllPaths;
  own.sees_joint_trouble = false;
  const auto word = heard_.lower_bound(own);
  own.spread = narrowest;
  own.sees_joint_trouble = true;
  return word != heard_.end() && *word <= own;
}

std::vector<Dispatch> TwinCover::take_overdue(MonoTime now) {
  std::vector<Dispatch> overdue;
  std::erase_if(watches_, [&](const Watch& watch) {
    if (!watch.has_left) return false;
    if (watch.cover_at == kNever || is_matched(watch.dispatch)) return true;
    if (watch.cover_at > now) return false;
    overdue.push_back(watch.dispatch);
    return true;
  });
  is_silent_ |= !overdue.empty();
  return overdue;
}

MonoTime TwinCover::wake() const {
  MonoTime next = kNever;
  for (const Watch& watch : watches_) next = watch.has_left ? std::min(next, watch.cover_at) : next;
  return next;
}

void TwinCover::keep_only(FrameNumber first, FrameNumber last) {
  std::erase_if(watches_, [&](const Watch& watch) {
    return watch.dispatch.frame < first || watch.dispatch.frame > last;
  });
  std::erase_if(last_words_, [&](const auto& entry) { return entry.second.frame < first - kMaxWorkers; });
  heard_.erase(heard_.begin(), heard_.lower_bound({first}));
  heard_.erase(heard_.lower_bound({last + 1}), heard_.end());
}

}  // namespace framelock
