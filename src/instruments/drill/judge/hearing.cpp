#include "drill/judge/hearing.h"

#include <algorithm>

namespace framelock::drill {

const Stream& Hearing::stream(const StreamKey& key) const {
  static const Stream kEmpty;
  const Stream* found = lookup(record.streams, key);
  return found != nullptr ? *found : kEmpty;
}

bool Hearing::names(const Incident& incident, Id output, std::span<const Id> cameras,
                    FrameNumber frame) const {
  const auto is_excused = [&](Id id) { return std::ranges::count(incident.excuses, id) > 0; };
  const auto is_pair_excused = [&](Id receiver) {
    return std::ranges::any_of(show.nodes.at(receiver).with_twin(), is_excused);
  };
  return is_excused(show.outputs.at(output).production) || std::ranges::any_of(cameras, [&](Id id) {
           const Camera* camera = lookup(show.cameras, id);
           const Flow* flow = lookup(show.flows, id);
           if (is_excused(id) || (camera != nullptr && is_excused(camera->venue)) ||
               (flow != nullptr && is_excused(flow->site)))
             return true;
           return camera != nullptr && show.outputs.contains(id) &&
                  (names_schedule(incident, id, frame) ||
                   std::ranges::all_of(show.sites.at(camera->venue).gateways, is_pair_excused));
         });
}

bool Hearing::names_schedule(const Incident& incident, Id output, FrameNumber frame) const {
  const auto in_force = acked.at(output, frame);
  return names(incident, output, in_force.cameras, frame) ||
         std::ranges::any_of(acked.maybes(output), [&](const AsAcked::Maybe& maybe) {
           return maybe.frames.low <= frame && maybe.frames.high > in_force.since &&
                  names(incident, output, maybe.take->changes.at(output), frame);
         });
}

std::string Hearing::place(const StreamKey& key, FrameNumber frame) const {
  auto text = fmt::format("{} frame {} ({:.2f} s)", show.name_of(key.output), frame,
                          seconds_in(show.rate.capture(frame)));
  if (!key.sent()) text += " at " + show.name_of(key.receiver);
  if (!key.handed_on()) text += " from " + show.name_of(key.from);
  return text;
}

std::string Hearing::name_list(std::span<const Id> ids) const {
  std::string text;
  for (const Id id : ids) text += (text.empty() ? "" : "+") + show.name_of(id);
  return text;
}

Range<FrameNumber> judged_frames(const Show& show, const Terms& terms, const Output& output,
                                 Duration window) {
  const Production& production = show.productions.at(output.production);
  const Span span = terms.judged_for(output.id);
  return {production.first_due_from(show.rate, span.begin - window),
          production.first_due_from(show.rate, span.end - window) - 1};
}

Allowance::Allowance(const Hearing& hearing, Id node) {
  for (const Span& stall : hearing.record.stalls) {
    stalls_.push_back({stall, (stall.end - stall.begin) / hearing.show.rate.period() + 1});
  }
  for (const Incident& incident : hearing.terms.incidents) {
    if (incident.befalls(EventKind::kPause, node)) {
      pauses_.push_back({incident.span, 1});
    }
  }
}

bool Allowance::stalled(Span on_its_way) { return spend(stalls_, on_its_way); }

bool Allowance::caught(Span on_its_way) { return spend(pauses_, on_its_way) || spend(stalls_, on_its_way); }

bool Allowance::spend(std::vector<Credit>& credits, Span on_its_way) {
  const auto found = std::ranges::find_if(
      credits, [&](const Credit& credit) { return credit.frames > 0 && credit.span.overlaps(on_its_way); });
  if (found == credits.end()) return false;
  --found->frames;
  return true;
}

}  // namespace framelock::drill
