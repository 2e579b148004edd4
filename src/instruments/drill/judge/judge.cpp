#include "drill/judge/judge.h"

#include <algorithm>

#include "drill/judge/hearing.h"
#include "drill/judge/sound.h"
#include "drill/judge/stints.h"

namespace framelock::drill {
namespace {

/// While seats change hands, any of the old and new routers may be a replica.
bool may_make(const std::vector<Stint>& stints, Id router) {
  const bool moves = std::ranges::any_of(
      stints, [&](const Stint& stint) { return stint.routers != stints.front().routers; });
  return std::ranges::any_of(stints, [&](const Stint& stint) {
    return std::ranges::count(stint.makers, router) > 0 || std::ranges::count(stint.carriers, router) > 0 ||
           (moves && stint.carriers.empty() && std::ranges::count(stint.routers, router) > 0);
  });
}

/// The window of the delivery that a stream belongs to, or nothing if the show has no place for the stream.
std::optional<Duration> window_of(const Show& show, const Terms& terms, const StreamKey& key) {
  const Output* output = lookup(show.outputs, key.output);
  if (output == nullptr) return std::nullopt;
  if (!key.handed_on() && !may_make(stints_of(show, terms, *output), key.from)) return std::nullopt;
  if (key.sent()) return 0ms;
  const Delivery* delivery = output->delivery_to(key.receiver);
  return delivery != nullptr ? std::optional(delivery->window) : std::nullopt;
}

void drop_strays(const Show& show, const Terms& terms, Record& record, Finding& finding) {
  const FrameNumber last = show.rate.frame_at(kEndOfTime);
  for (auto& [key, stream] : record.streams) {
    if (std::erase_if(stream.rows, [&](const Row& row) { return row.frame > last; }) == 0) continue;
    finding.fail("{} has frame numbers that belong to no time", show.name_of(key.output));
  }
  std::erase_if(record.streams, [&](const auto& entry) {
    const StreamKey& key = entry.first;
    if (window_of(show, terms, key)) return false;
    finding.fail("the show has no way for {} from {} to {}, yet the record has {} rows of it",
                 show.name_of(key.output), key.handed_on() ? "a router" : show.name_of(key.from),
                 key.sent() ? "a receiver" : show.name_of(key.receiver), entry.second.rows.size());
    return true;
  });
}

/// Keeps the judged frames, and any other that went out in the judged time and is no near neighbour of them.
void trim(const Show& show, const Terms& terms, Record& record) {
  for (auto& entry : record.streams) {
    const StreamKey& key = entry.first;
    const Output& output = show.outputs.at(key.output);
    const Production& production = show.productions.at(output.production);
    const Duration window = *window_of(show, terms, key);
    const auto frames = judged_frames(show, terms, output, window);
    const Span span = terms.judged_for(key.output);
    std::erase_if(entry.second.rows, [&](const Row& row) {
      if (frames.low <= row.frame && row.frame <= frames.high) return false;
      if (!span.holds(row.at)) return true;
      const FrameNumber off = std::abs(row.frame - production.first_due_from(show.rate, row.at));
      return off <= 2 + show.rate.frames_in(window + terms.clock_tolerance);
    });
  }
}

/// The checks of what was aired, as opposed to what operators were told.
Hearing check_frames(const Show& show, const Terms& terms, Record& record) {
  Hearing hearing{show, terms, record, AsAcked(show, terms, record)};
  drop_strays(show, terms, record, hearing.verdict.checks[kPlayout]);
  join_departures(show, terms, record, hearing.verdict);
  mark_withdrawals(hearing.acked, record);
  trim(show, terms, record);

  check_playout(hearing);
  check_instants(hearing);
  check_cameras(hearing);
  check_departures(hearing);
  check_carried(hearing);
  return hearing;
}

/// Adds its findings to those for the pictures, and gives the record its sound back.
void judge_sound(SoundCase sound, Record& record, Verdict& verdict) {
  const Verdict heard = check_frames(sound.show, sound.terms, sound.record).verdict;
  for (std::size_t check = 0; check < kCheckCount; ++check) verdict.checks[check].add(heard.checks[check]);
  verdict.sound_frames = heard.pictures;
  verdict.excused_silences = heard.excused_repeats + heard.stalled_frames;
  verdict.silences = heard.repeats;
  if (heard.repeats > sound.terms.expect.max_repeats) {
    verdict.checks[kExpected].fail("{} frames of silence have no excuse, over max_repeats = {}",
                                   heard.repeats, sound.terms.expect.max_repeats);
  }
  std::ranges::copy(heard.repeat_runs, std::back_inserter(verdict.repeat_runs));
  record.streams.merge(sound.record.streams);
}

/// Of the venues that have so many paths, or else of all.
double bytes_ratio(const Terms& terms, Costs costs, std::optional<int> paths = {}) {
  for (const auto& [venue, own_paths] : terms.venue_paths) {
    if (!paths || own_paths == paths) continue;
    costs.sent.erase(venue);
    costs.needed.erase(venue);
  }
  return static_cast<double>(total_of(costs.sent)) /
         std::max(1.0, static_cast<double>(total_of(costs.needed)));
}

}  // namespace

void judge_costs(const Terms& terms, const Costs& costs, Verdict& verdict) {
  const Expect& expect = terms.expect;
  Finding& finding = verdict.checks[kExpected];
  for (const auto& [paths, limit] : expect.max_bytes_ratio_by_paths) {
    if (const double ratio = bytes_ratio(terms, costs, paths); ratio > limit)
      finding.fail("venues on {} paths sent {:.3f} times the bytes needed, over their limit of {}", paths,
                   ratio, limit);
  }
  const double ratio = bytes_ratio(terms, costs);
  if (expect.max_bytes_ratio && ratio > *expect.max_bytes_ratio)
    finding.fail("venues sent {:.3f} times the bytes needed, over max_bytes_ratio = {}", ratio,
                 *expect.max_bytes_ratio);
  if (expect.max_cores && costs.cores > *expect.max_cores)
    finding.fail("the nodes took {:.2f} cores, over max_cores = {}", costs.cores, *expect.max_cores);
}

Verdict judge(const Show& show, const Terms& terms, Record& record) {
  std::optional<SoundCase> sound;
  if (std::ranges::any_of(show.outputs, [](const auto& output) { return !output.second.sound.empty(); }))
    sound = take_sound(show, terms, record);
  Hearing hearing = check_frames(show, terms, record);
  check_fallbacks(hearing, sound ? sound->record : record);
  check_missing_fallbacks(hearing);
  check_answers(hearing);
  check_expectations(hearing);
  if (sound) judge_sound(*std::move(sound), record, hearing.verdict);
  return std::move(hearing.verdict);
}

}  // namespace framelock::drill
