#include "schedule/lease_holder.h"

#include <algorithm>

#include "show/show.h"

namespace framelock {
namespace {

const Sources* shown_at(const std::map<FrameNumber, Sources>& cuts, FrameNumber frame) {
  const auto after = cuts.upper_bound(frame);
  return after == cuts.begin() ? nullptr : &std::prev(after)->second;
}

}  // namespace

void LeaseHolder::Output::compare(const Shown& told) {
  for (FrameNumber frame = terms.tick; frame <= terms.tick + std::min(terms.reach, kFurthestHold); ++frame) {
    const Sources* const held = shown_at(cuts, frame);
    const Sources* const other = shown_at(told, frame);
    if (held != nullptr && other != nullptr && *held != *other) disputed.insert(frame);
  }
}

/// What an older lease said up to its tick is final. It is kept, since a router whose file has a shorter
/// window than this receiver's does not look back far enough.
bool LeaseHolder::Output::renew(const Terms& newer, const Shown& told) {
  if (newer.tick == terms.tick) compare(told);
  if (newer.tick <= terms.tick || told.empty()) return false;
  const FrameNumber first = told.begin()->first;
  const auto is_in_both = [&](const auto& cut) {
    const Sources* const held = shown_at(cuts, cut.first);
    return held != nullptr && *held == *shown_at(told, cut.first);
  };
  const bool only_adds = first <= terms.tick + 1 && newer.tick + newer.reach >= terms.tick + terms.reach &&
                         std::ranges::all_of(told, is_in_both) &&
                         std::all_of(cuts.lower_bound(first), cuts.end(), is_in_both);
  cuts.erase(first <= terms.tick + 1 ? cuts.lower_bound(first) : cuts.begin(), cuts.end());
  while (cuts.size() > 1 && std::next(cuts.begin())->first <= newer.tick - kFurthestHold)
    cuts.erase(cuts.begin());
  // Each lease begins by naming the cut that is in force, which is no change.
  const bool goes_on = !cuts.empty() && cuts.rbegin()->second == told.begin()->second;
  cuts.insert(std::next(told.begin(), goes_on ? 1 : 0), told.end());
  terms = newer;
  return !only_adds;
}

bool LeaseHolder::Output::forget_before(FrameNumber tick) {
  const bool loses_cuts = terms.tick < tick && !cuts.empty();
  if (terms.tick < tick) {
    terms = {tick};
    cuts.clear();
  }
  holds.erase(holds.begin(), holds.upper_bound(terms.tick));
  disputed.erase(disputed.begin(), disputed.lower_bound(tick));
  return loses_cuts;
}

bool LeaseHolder::hear(const Lease& lease) {
  if (!is_frame(lease.tick) || !is_frame(lease.reach)) return false;
  bool revises = generation_ != lease.generation;
  if (std::exchange(generation_, lease.generation) != lease.generation) {
    // The ticks of two generations cannot be compared, so it starts again as someone else.
    incarnation_ += 2;
    newest_ = {};
    outputs_.clear();
  }
  const Terms terms{lease.tick, lease.reach, lease.holder};
  for (const auto& [id, cuts] : lease.cuts) revises |= outputs_[id].renew(terms, cuts);
  if (terms.tick <= newest_.tick) return revises;
  newest_ = terms;
  for (auto& [id, output] : outputs_) revises |= output.forget_before(newest_.tick - kFurthestHold);
  return revises;
}

Hold LeaseHolder::promise(Hold hold) {
  if (hold.tick > newest_.tick + kFurthestHold) hold.outputs.clear();
  std::erase_if(hold.outputs, [&](Id id) { return outputs_[id].last_played >= hold.tick; });
  for (const Id id : hold.outputs) outputs_[id].holds.insert(hold.tick);
  return hold;
}

const Sources* LeaseHolder::expected(Id output, FrameNumber frame) const {
  const Output* known = lookup(outputs_, output);
  if (known == nullptr || frame > known->terms.tick + known->terms.reach) return nullptr;
  return shown_at(known->cuts, frame);
}

bool LeaseHolder::is_disputed(Id output, FrameNumber frame) const {
  const Output* known = lookup(outputs_, output);
  return known != nullptr && known->disputed.contains(frame);
}

const Sources* LeaseHolder::play(Id output, FrameNumber frame) {
  const Sources* sources = expected(output, frame);
  if (sources == nullptr) return nullptr;
  Output& known = outputs_.at(output);
  if (frame <= known.terms.tick) return sources;
  const auto hold = known.holds.upper_bound(known.terms.tick);
  const bool is_held = hold != known.holds.end() && *hold <= frame;
  if (known.terms.holder != incarnation_ || is_held) return nullptr;
  known.last_played = std::max(known.last_played, frame);
  return sources;
}

}  // namespace framelock
