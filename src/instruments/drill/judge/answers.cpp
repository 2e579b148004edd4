// Checks 5 and 6.
#include <algorithm>
#include <set>
#include <utility>

#include "drill/judge/hearing.h"
#include "drill/operators/script.h"

namespace framelock::drill {
namespace {

constexpr Duration kAnswerWithin = 200ms;
constexpr double kLeastPromptShare = 0.99;
constexpr double kLeastExactShare = 0.9;

/// Switches that were put to a test, and the first that failed it.
struct Tally {
  std::int64_t all = 0;
  std::int64_t passed = 0;
  const Switch* first_failure = nullptr;

  void add(const Switch& take, bool pass) {
    ++all;
    passed += pass ? 1 : 0;
    if (!pass && first_failure == nullptr) first_failure = &take;
  }
  double share() const { return all == 0 ? 1 : static_cast<double>(passed) / static_cast<double>(all); }
};

Id first_output(const Switch& take) { return take.changes.begin()->first; }

bool counts(const Hearing& hearing, const Switch& take) {
  return std::ranges::none_of(hearing.terms.incidents, [&](const Incident& incident) {
    return incident.with_recovery().holds(take.pressed) &&
           std::ranges::any_of(take.changes, [&](const auto& change) {
             return hearing.names(incident, change.first, change.second,
                                  hearing.show.rate.frame_at(take.pressed));
           });
  });
}

std::string describe(const Hearing& hearing, const Switch& take) {
  return fmt::format("{} ({} to {} at {:.2f} s{}{})", take.id(), hearing.show.name_of(first_output(take)),
                     hearing.name_list(take.changes.begin()->second), hearing.seconds_in(take.pressed),
                     take.reason.empty() ? "" : ": ", take.reason);
}

/// A stall excuses no switch, but whoever traces a slow one should know of it.
std::string describe_slow(const Hearing& hearing, const Switch& take) {
  const Duration stalled =
      time_covered({take.pressed, take.answered.value_or(take.pressed)}, hearing.record.stalls);
  return describe(hearing, take) +
         (stalled > 0ns ? fmt::format(", amid {:.0f} ms of stalls", to_ms(stalled)) : "");
}

/// Whether a switch other than `take` was acknowledged for that frame of one of its outputs.
bool is_taken(const Hearing& hearing, const Switch& take, FrameNumber frame) {
  return std::ranges::any_of(take.changes, [&](const auto& change) {
    const Switch* other = hearing.acked.landing(change.first, frame);
    return other != nullptr && other != &take;
  });
}

void check_frame(Hearing& hearing, const Switch& take) {
  Finding& finding = hearing.verdict.checks[kAnswers];
  for (const auto& [output, cameras] : take.changes) {
    if (const Switch* other = hearing.acked.landing(output, take.frame); other != &take) {
      finding.fail("{} and {} were both given frame {} of {}", other->id(), take.id(), take.frame,
                   hearing.show.name_of(output));
    }
  }
  if (take.exact && take.frame != *take.exact) {
    finding.fail("{} named frame {}, and was given {}", describe(hearing, take), *take.exact, take.frame);
  }
  const FrameNumber last = last_acceptable(hearing.show.rate, hearing.production_of(first_output(take)),
                                           take.pressed, hearing.terms.patience);
  if (!take.exact && take.frame > last) {
    finding.fail("{} accepted frames up to {}, and was given {}", describe(hearing, take), last, take.frame);
  }
}

/// The three things that set how soon a switch can cut.
std::string kind_of(const Hearing& hearing, const Switch& take) {
  const Production& production = hearing.production_of(first_output(take));
  const auto away = [&](Id id) {
    const NodeConfig* node = lookup(hearing.show.nodes, id);
    return node != nullptr && node->site != production.hub;
  };
  return fmt::format("{} camera, routers in {}{}", take.warm ? "warm" : "cold",
                     std::ranges::any_of(production.routers, away) ? "three hubs" : "one hub",
                     away(take.desk) ? ", remote operator" : "");
}

/// The first of the frames in a row that were taken ahead of `take`. It may not pass its own operator's
/// earlier salvo, so it also stands in the queues of that salvo's other outputs.
FrameNumber head_of_queue(const Hearing& hearing, const Switch& take) {
  std::set<Id> outputs;
  for (const auto& change : take.changes) outputs.insert(change.first);
  for (FrameNumber head = take.frame;; --head) {
    std::vector<const Switch*> ahead;
    for (const Id output : outputs) {
      if (const Switch* other = hearing.acked.landing(output, head - 1)) ahead.push_back(other);
    }
    if (ahead.empty()) return head;
    for (const Switch* other : ahead) {
      if (other->sender != take.sender || other->exact || other->pressed > take.pressed) continue;
      for (const auto& change : other->changes) outputs.insert(change.first);
    }
  }
}

CutReach reach_of(const Hearing& hearing, const Switch& take) {
  std::set<Id> hubs;
  if (const NodeConfig* desk = lookup(hearing.show.nodes, take.desk)) hubs.insert(desk->site);
  for (const Id router : hearing.production_of(first_output(take)).routers)
    hubs.insert(hearing.show.nodes.at(router).site);
  if (hubs.size() == 1 && take.warm) return kLocalCut;
  std::set<std::string> continents;
  for (const auto& [hub, continent] : hearing.terms.continents) {
    if (hubs.contains(hub)) continents.insert(continent);
  }
  return continents.size() > 1 ? kCutAcrossContinents : kCutInContinent;
}

/// The times from press to cut of some switches.
struct CutTimes {
  std::vector<Duration> times;
  const Switch* slowest = nullptr;
  Duration longest{};

  void add(const Switch& take, Duration time) {
    times.push_back(time);
    if (time >= longest) std::tie(slowest, longest) = std::pair(&take, time);
  }
  void hold_to(Hearing& hearing, std::string_view key, Duration limit) const {
    const Duration p99 = Spread::of(times).p99;
    if (slowest == nullptr || p99 <= limit) return;
    hearing.verdict.checks[kExpected].fail(
        "press to cut is {:.1f} ms at p99, over {} = {}; the slowest took {:.1f}: {}", to_ms(p99), key,
        to_ms(limit), to_ms(longest), describe_slow(hearing, *slowest));
  }
};

void measure_cuts(Hearing& hearing) {
  std::vector<Duration> waits;
  CutTimes cuts;
  std::map<CutReach, CutTimes> by_reach;
  std::map<std::string, std::vector<Duration>> unqueued;
  for (const Switch& take : hearing.record.switches) {
    if (take.result != Result::kAck || take.exact || !counts(hearing, take)) continue;
    const FrameNumber head = head_of_queue(hearing, take);
    const Duration cut = std::max<Duration>(0ms, hearing.due(first_output(take), head) - take.pressed);
    cuts.add(take, cut);
    by_reach[reach_of(hearing, take)].add(take, cut);
    if (head == take.frame) unqueued[kind_of(hearing, take)].push_back(cut);
    waits.push_back(hearing.due(first_output(take), take.frame) - take.pressed);
  }
  Verdict& verdict = hearing.verdict;
  verdict.wait = Spread::of(std::move(waits));
  verdict.cut = Spread::of(cuts.times);
  for (auto& [kind, times] : unqueued) verdict.unqueued_cuts[kind] = Spread::of(std::move(times));
  cuts.hold_to(hearing, "max_cut_ms", hearing.terms.expect.max_cut);
  for (const auto& [reach, times] : by_reach) {
    if (const auto limit = hearing.terms.expect.max_cut_by_reach[reach])
      times.hold_to(hearing, fmt::format("max_cut_ms_by_reach.{}", kCutReachNames[reach]), *limit);
  }
}

}  // namespace

void check_answers(Hearing& hearing) {
  Verdict& verdict = hearing.verdict;
  Finding& finding = verdict.checks[kAnswers];
  std::map<std::pair<std::string_view, Id>, const Switch*> latest;
  Tally prompt;
  for (const Switch& take : hearing.record.switches) {
    ++(take.result == Result::kAck       ? verdict.acked
       : take.result == Result::kRefused ? verdict.refused
                                         : verdict.unknown);
    if (take.result != Result::kAck) continue;
    ++finding.checked;
    check_frame(hearing, take);
    if (counts(hearing, take)) {
      prompt.add(take, take.answered <= hearing.due(first_output(take), take.frame) + kAnswerWithin);
    }
    if (take.exact) continue;
    for (const auto& [output, cameras] : take.changes) {
      const Switch* earlier = std::exchange(latest[{take.sender, output}], &take);
      if (earlier != nullptr && earlier->frame > take.frame) {
        finding.fail("{} landed on frame {} of {}, before the same operator's earlier {} on {}", take.id(),
                     take.frame, hearing.show.name_of(output), earlier->id(), earlier->frame);
      }
    }
  }
  if (prompt.share() < kLeastPromptShare) {
    finding.fail("{} of {} acknowledgements came over 200 ms after their frame was due, the first for {}",
                 prompt.all - prompt.passed, prompt.all, describe_slow(hearing, *prompt.first_failure));
  }
}

void check_expectations(Hearing& hearing) {
  Verdict& verdict = hearing.verdict;
  Finding& finding = verdict.checks[kExpected];
  const Expect& expect = hearing.terms.expect;
  Tally patient;
  Tally exact;
  for (const Switch& take : hearing.record.switches) {
    if (!counts(hearing, take)) continue;
    if (!take.exact) {
      patient.add(take, take.result == Result::kAck);
    } else if (hearing.due(first_output(take), *take.exact) - take.pressed >= expect.max_cut &&
               !is_taken(hearing, take, *take.exact)) {
      exact.add(take, take.result == Result::kAck);
    }
  }
  finding.checked = verdict.checks[kPlayout].checked + patient.all + exact.all;
  verdict.acked_share = patient.share();
  if (verdict.repeats > expect.max_repeats) {
    finding.fail("{} repeats have no excuse, over max_repeats = {}", verdict.repeats, expect.max_repeats);
  }
  if (patient.share() < expect.min_acked_share) {
    finding.fail(
        "{} of {} switches were acknowledged, under min_acked_share = {}; the first that was not is {}",
        patient.passed, patient.all, expect.min_acked_share, describe(hearing, *patient.first_failure));
  }
  if (exact.share() < kLeastExactShare) {
    finding.fail("{} of {} timely exact switches were acknowledged; the first that was not is {}",
                 exact.passed, exact.all, describe(hearing, *exact.first_failure));
  }
  measure_cuts(hearing);
}

}  // namespace framelock::drill
