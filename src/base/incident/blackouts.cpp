#include "incident/blackouts.h"

#include <algorithm>

#include "incident/context.h"

namespace framelock {
namespace {

constexpr Duration kHalfAPulse = 500ms;
/// However quickly routers come back, those that died within one pulse of each other may have been out
/// together.
constexpr Duration kLeastOutage = 2 * kHalfAPulse;
/// A router misses a peer far sooner than this.
constexpr Duration kMissedWithin = 5s;

bool shares_a_production(const Fact& one, const Fact& other) {
  return one.subject != other.subject && std::ranges::any_of(one.context.teams, [&](const Team& team) {
           return std::ranges::count(team.members, other.subject) > 0;
         });
}

bool is_sole_receiver(const Context& node) {
  return node.role == Role::kReceiver &&
         std::ranges::all_of(node.teams, [](const Team& twins) { return twins.members.size() == 1; });
}

/// A disk that has failed takes no note, but its router still reports that.
Fact from_last_word(Fact outage, const Facts& facts) {
  for (const FactPtr& fact : facts) {
    if (fact->id.node == outage.id.node && fact->id.run != outage.id.run && fact->end < outage.end)
      outage.start = std::max(outage.start, fact->end);
  }
  return outage;
}

ShowTime latest_end(const Fact& outage) { return std::max(outage.end, outage.start + kLeastOutage); }

/// Whether a receiver had no picture of one of the routers' outputs just then, for as long as a start takes.
bool is_borne_out(const Fact& outage, const Facts& gaps) {
  return std::ranges::any_of(gaps, [&](const FactPtr& gap) {
    return gap->start < latest_end(outage) + kLeastOutage && outage.start < gap->end &&
           std::ranges::any_of(outage.context.teams, [&](const Team& team) {
             return std::ranges::count(team.outputs, gap->subject) > 0;
           });
  });
}

/// A router may have run for half a pulse longer than it says, so routers that restart in turn can seem to
/// overlap. Only a receiver can tell those from a brief power cut.
bool were_out_together(const Fact& one, const Fact& other, const Facts& gaps) {
  const ShowTime start = std::max(one.start, other.start);
  if (start >= std::min(latest_end(one), latest_end(other)) || !shares_a_production(one, other)) return false;
  return start + kHalfAPulse < std::min(one.end, other.end) || is_borne_out(one, gaps);
}

/// The note may be from a disk that was put back. A peer that ran all the while saw when the router stopped.
Fact from_peers_word(Fact outage, const std::map<Id, Facts>& by_witness) {
  const auto is_peer = [&](const Fact& fact) {
    return std::ranges::any_of(outage.context.teams, [&](const Team& team) {
      return std::ranges::count(team.members, fact.witness) > 0;
    });
  };
  const auto is_restart = [&](const FactPtr& fact) {
    return (fact->kind == kNodeStarted || fact->kind == kNodeCrashed) && fact->start > outage.start &&
           fact->start < outage.end + kMissedWithin;
  };
  ShowTime missed = ShowTime::max();
  for (const auto& [witness, facts] : by_witness) {
    if (!is_peer(*facts.front()) || std::ranges::any_of(facts, is_restart)) continue;
    for (const FactPtr& fact : facts) {
      if (fact->kind == "peer_down" && fact->subject == outage.subject &&
          fact->end > outage.end - kMissedWithin)
        missed = std::min(missed, fact->start);
    }
  }
  if (missed < outage.end && missed > outage.start + kMissedWithin) outage.start = missed;
  return outage;
}

}  // namespace

Fact own_outage(const Show& show, const NodeConfig& router, std::uint64_t run, ShowTime last,
                ShowTime started) {
  Fact fact{.id = {router.id, run, 0},
            .version = 1,
            .witness = router.name,
            .kind = kNodeWasDown,
            .subject = router.name,
            .text = "It was down, after no orderly stop.",
            .start = std::min(last + kHalfAPulse, started),
            .end = started};
  fact.context = context_of(show, router, fact);
  return fact;
}

Fact as_orderly_stop(Fact outage) {
  outage.kind = kShowStopped;
  outage.text = "It was stopped in good order, as was another router of its production.";
  return outage;
}

Facts shared_outages(const Facts& facts, std::string_view kind) {
  std::map<Id, Facts> by_witness;
  for (const FactPtr& fact : facts) by_witness[fact->id.node].push_back(fact);
  std::vector<Fact> outages;
  Facts gaps;
  for (const FactPtr& fact : facts) {
    const bool is_long = fact->frames >= to_seconds(kHalfAPulse) * fact->context.frames_per_second;
    if (fact->kind == kOutputStarting || (fact->kind == "repeats" && is_long)) gaps.push_back(fact);
    if (fact->kind == kind)
      outages.push_back(from_peers_word(from_last_word(*fact, by_witness.at(fact->id.node)), by_witness));
  }
  Facts shared;
  for (const Fact& outage : outages) {
    ShowTime start = ShowTime::max();
    for (const Fact& other : outages) {
      if (were_out_together(outage, other, gaps))
        start = std::min(start, std::max(outage.start, other.start));
    }
    if (start == ShowTime::max()) continue;
    Fact part = outage;
    part.start = start;
    part.end = latest_end(outage);
    shared.push_back(std::make_shared<const Fact>(std::move(part)));
  }
  return shared;
}

Facts with_those_still_down(Facts facts, const Facts& outages) {
  for (FactPtr& fact : facts) {
    if (fact->kind != "peer_down" || first_part(fact->subject) != first_part(fact->witness) ||
        !is_sole_receiver(fact->context))
      continue;
    const auto outage = std::ranges::find_if(outages, [&](const FactPtr& each) {
      return each->id.node == fact->id.node && each->id.run == fact->id.run && each->start < fact->start &&
             fact->start <= each->end + kLeastOutage;
    });
    if (outage == outages.end()) continue;
    Fact longer = *fact;
    longer.start = (*outage)->start;
    fact = std::make_shared<const Fact>(std::move(longer));
  }
  return facts;
}

}  // namespace framelock
