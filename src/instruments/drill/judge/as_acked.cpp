#include "drill/judge/as_acked.h"

#include "drill/operators/script.h"

namespace framelock::drill {

AsAcked::AsAcked(const Show& show, const Terms& terms, const Record& record) {
  for (const auto& [id, output] : show.outputs) outputs_[id].initial = output.initial;
  for (const Switch& take : record.switches) {
    for (const auto& [output, cameras] : take.changes) {
      Timeline& timeline = outputs_.at(output);
      if (take.result == Result::kAck) timeline.cuts.emplace(take.frame, &take);
      if (take.result != Result::kUnknown) continue;
      const Production& production = show.productions.at(show.outputs.at(output).production);
      const Range<FrameNumber> frames{
          production.first_due_from(show.rate, take.pressed - terms.clock_tolerance),
          last_acceptable(show.rate, production, take.pressed, terms.patience)};
      timeline.maybes.push_back({&take, take.exact ? Range<FrameNumber>{*take.exact, *take.exact} : frames});
    }
  }
  for (const Switch& fallback : record.fallbacks) {
    Timeline& timeline = outputs_.at(fallback.changes.begin()->first);
    timeline.cuts.emplace(fallback.frame, &fallback);
    timeline.fallbacks.insert(&fallback);
  }
}

AsAcked::InForce AsAcked::at(Id output, FrameNumber frame) const {
  const Timeline& timeline = outputs_.at(output);
  const auto next = timeline.cuts.upper_bound(frame);
  if (next == timeline.cuts.begin()) return {.cameras = timeline.initial};
  const auto [since, take] = *std::prev(next);
  return {take, since, take->changes.at(output), timeline.fallbacks.contains(take)};
}

Id AsAcked::camera_behind(Id source, FrameNumber frame) const {
  return outputs_.contains(source) ? camera_behind(at(source, frame).cameras.front(), frame) : source;
}

const Switch* AsAcked::next_after(Id output, FrameNumber frame) const {
  const auto& cuts = outputs_.at(output).cuts;
  const auto next = cuts.upper_bound(frame);
  return next != cuts.end() ? next->second : nullptr;
}

const Switch* AsAcked::landing(Id output, FrameNumber frame) const {
  const auto* found = lookup(outputs_.at(output).cuts, frame);
  return found != nullptr ? *found : nullptr;
}

}  // namespace framelock::drill
