#include "incident/incidents.h"

#include <algorithm>
#include <cmath>
#include <deque>

#include "incident/wording.h"

namespace framelock {
namespace {

/// A run of lost probes looks like a path that is down, or full, for less than this.
constexpr Duration kBlip = 3s;
/// A router that takes a seat, as in a move, votes well within this.
constexpr Duration kJoiningTime = 10s;
/// The start and the end of an outage are each known to about a second.
constexpr Duration kEstimateError = 3s;

/// Whether the query is for that one of the fact's productions.
bool is_wanted(const IncidentQuery& query, const Fact& fact, const std::string& production) {
  const std::uint64_t* least = lookup(query.least_additions, production);
  const std::uint64_t* added = lookup(fact.context.additions, production);
  return (!query.productions || query.productions->contains(production)) &&
         (least == nullptr || (added != nullptr && *added >= *least));
}

/// The story as these productions may know it. `copies` holds its episodes.
Story cut_down(const Story& story, const IncidentQuery& query, std::deque<Episode>& copies) {
  const auto seen = [&](const std::vector<const Episode*>& episodes) {
    std::vector<const Episode*> kept;
    for (const Episode* episode : episodes) {
      Episode copy = *episode;
      std::erase_if(copy.facts, [&](const FactPtr& fact) {
        return std::ranges::none_of(fact->context.productions,
                                    [&](const std::string& name) { return is_wanted(query, *fact, name); });
      });
      if (!copy.facts.empty()) kept.push_back(&copies.emplace_back(std::move(copy)));
    }
    return kept;
  };
  Story own{seen(story.causes), seen(story.effects), seen(story.rivals), seen(story.disputed)};
  if (own.causes.empty() && !own.effects.empty()) {
    const Trouble first = own.effects.front()->trouble;
    const auto rest =
        std::ranges::find_if(own.effects, [&](const Episode* each) { return each->trouble != first; });
    own = {{own.effects.begin(), rest}, {rest, own.effects.end()}, {}, {}};
  }
  return own;
}

void date(const Story& story, Incident& incident) {
  incident.start = ShowTime::max();
  ShowTime end;
  bool stands = false;
  for (const auto* episodes : {&story.causes, &story.effects}) {
    for (const Episode* episode : *episodes) {
      // Repeats of a known kind are dated from their count. The other alarms linger.
      const bool is_exact =
          episodes == &story.causes || (episode->trouble == Trouble::kRepeats && !episode->detail.empty());
      if (is_exact) incident.start = std::min(incident.start, episode->start);
      if (!is_exact && !story.is_prolonged_by(*episode)) continue;
      end = std::max(end, episode->end);
      stands = stands || episode->stands;
    }
  }
  if (!stands) incident.end = end;
}

bool is_blip(const Story& story) {
  return story.effects.empty() && std::ranges::all_of(story.causes, [](const Episode* cause) {
           const auto is_a_quick_join = [](const FactPtr& fact) {
             return fact->kind == "schedule_not_joined" && fact->end - fact->start < kJoiningTime;
           };
           if (std::ranges::all_of(cause->facts, is_a_quick_join)) return true;
           return (cause->trouble == Trouble::kPath || cause->trouble == Trouble::kCongestion) &&
                  cause->end - cause->start < kBlip;
         });
}

Facts facts_of(const std::vector<const Episode*>& episodes) {
  Facts facts;
  for (const Episode* episode : episodes) std::ranges::copy(episode->facts, std::back_inserter(facts));
  return facts;
}

Costs costs_of(const Facts& facts) {
  Costs costs;
  // Each receiver of an output counts for its own viewers, and the worst stands for all.
  std::map<std::pair<std::string, Id>, Cost> by_receiver;
  for (const FactPtr& fact : facts) {
    const Kind& kind = kind_of(fact->kind);
    if (kind.severity != Severity::kOnAir) continue;
    Cost& own = by_receiver[{fact->subject, fact->id.node}];
    own.frames += fact->frames;
    if (!may_overcount(*fact)) own.counted += fact->frames;
    Cost& cost = costs[output_part(fact->subject)];
    cost.frames = std::max(cost.frames, own.frames);
    cost.counted = std::max(cost.counted, own.counted);
    cost.may_be_less = cost.counted < cost.frames;
    if (!kind.effect.empty()) cost.effects.insert(kind.effect);
  }
  return costs;
}

void count_costs(const Story& story, Incident& incident) {
  // A node that comes back tells of all that it lacked meanwhile. The risk is in the protection that was
  // left.
  const bool is_outage = story.causes.front()->trouble == Trouble::kNode;
  for (const FactPtr& fact : incident.facts) {
    if (!is_outage) incident.severity = std::max(incident.severity, kind_of(fact->kind).severity);
  }
  incident.costs = costs_of(incident.facts);
  if (!incident.costs.empty()) incident.severity = Severity::kOnAir;
}

void count_possible_costs(const Episodes& episodes, const Story& story, Incident& incident) {
  incident.possible_costs = costs_of(facts_of(story.disputed));
  std::map<std::pair<std::string, Id>, std::int64_t> by_receiver;
  for (const FactPtr& fact : incident.facts) {
    if (!is_covered_stall(*fact)) continue;
    const double seconds = to_seconds(std::min<Duration>(episodes.may_have_shared(*fact), kFactLife));
    if (seconds <= 0) continue;
    const std::int64_t frames = std::max(1LL, std::llround(seconds * fact->context.frames_per_second));
    Cost& cost = incident.possible_costs[fact->subject];
    cost.frames = std::max(cost.frames, by_receiver[{fact->subject, fact->id.node}] += frames);
    cost.may_be_less = true;
  }
  if (!incident.possible_costs.empty()) incident.severity = std::max(incident.severity, Severity::kAtRisk);
}

/// Whether a node was there to see what this output aired before `time`.
bool was_watched(const Incident& incident, const std::string& output, ShowTime time) {
  return std::ranges::any_of(incident.facts, [&](const FactPtr& fact) {
    return fact->subject == output && fact->start < time && kind_of(fact->kind).severity == Severity::kOnAir;
  });
}

struct Span {
  ShowTime start;
  ShowTime end;
};

/// When an output had nobody to make it or to send it.
struct Stoppage {
  std::vector<Span> spans;
  double frames_per_second = 0;
  bool was_watched = false;
  /// A receiver was down too, or the routers say themselves that they were. Otherwise the receivers have
  /// counted.
  bool may_be_uncounted = false;

  std::int64_t frames_in(Duration time) const {
    return static_cast<std::int64_t>(to_seconds(time) * frames_per_second);
  }
  /// How much of that time any span covers.
  Duration within(Span time) const {
    std::vector<Span> sorted = spans;
    std::ranges::sort(sorted, {}, &Span::start);
    Duration sum{};
    for (const Span& span : sorted) {
      const auto [start, end] = std::pair(std::max(span.start, time.start), std::min(span.end, time.end));
      if (end <= start) continue;
      sum += end - start;
      time.start = end;
    }
    return sum;
  }
};

using Stoppages = std::map<std::string, Stoppage>;  ///< By output.

void add_stoppages(const Episodes& episodes, const Episode& outage, const Incident& incident,
                   Stoppages& stoppages) {
  const ShowTime time = outage.under_way();
  for (const FactPtr& fact : outage.facts) {
    for (const Team& team : fact->context.teams) {
      std::vector<const Episode*> lost = episodes.lost(team, time);
      const auto missing = std::ssize(lost) + team.needed() - std::ssize(team.members);
      if (missing <= 0 || std::ssize(lost) < missing) continue;
      // The team worked until its last spare went.
      std::ranges::sort(lost, std::greater(), &Episode::start);
      const ShowTime stop = std::max(lost[missing - 1]->start, outage.start);
      std::ranges::sort(lost, {}, &Episode::end);
      const ShowTime answered = std::min(lost[missing - 1]->end, outage.end);
      const auto back_at = [&](const Episode* each) { return episodes.back_at(team, *each); };
      std::ranges::sort(lost, {}, back_at);
      const ShowTime back = std::min(back_at(lost[missing - 1]), incident.end.value_or(episodes.now()));
      for (const std::string& output : team.outputs) {
        Stoppage& stoppage = stoppages[output];
        stoppage.spans.push_back({stop, back});
        stoppage.may_be_uncounted |=
            team.production.empty() ? !outage.ran_through : episodes.may_be_uncounted(team, time);
        stoppage.frames_per_second = fact->context.frames_per_second;
        stoppage.was_watched =
            stoppage.was_watched || was_watched(incident, output, answered - kEstimateError);
      }
    }
  }
}

/// When an output's receivers had started and had no picture. A pair of twins has one once either has.
std::vector<Span> starts_of(const std::string& output, const Facts& facts, ShowTime now) {
  Facts starts;
  std::map<std::string, ShowTime> ends;  // By receiver.
  for (const FactPtr& fact : facts) {
    if (fact->kind != kOutputStarting || fact->subject != output) continue;
    starts.push_back(fact);
    ends[fact->witness] = std::max(ends[fact->witness], end_of(*fact, now));
  }
  std::vector<Span> spans;
  for (const FactPtr& fact : starts) {
    Span& span = spans.emplace_back(Span{fact->start, end_of(*fact, now)});
    for (const Team& team : fact->context.teams) {
      for (const std::string& twin : team.members) {
        if (const ShowTime* end = lookup(ends, twin)) span.end = std::min(span.end, *end);
      }
    }
  }
  return spans;
}

/// The most frames that one of an output's receivers counted outside its stoppage.
std::int64_t counted_besides(const Stoppage& stoppage, const std::string& output, const Facts& facts) {
  std::int64_t most = 0;
  std::map<Id, std::int64_t> by_receiver;
  for (const FactPtr& fact : facts) {
    if (fact->subject != output || fact->frames == 0) continue;
    const std::int64_t besides = fact->frames - stoppage.frames_in(stoppage.within({fact->start, fact->end}));
    most = std::max(most, by_receiver[fact->id.node] += std::max<std::int64_t>(besides, 0));
  }
  return most;
}

/// A dead receiver counts nothing, and nor does one that died with its routers.
void estimate_costs(const Episodes& episodes, const Story& story, const IncidentQuery& query,
                    Incident& incident) {
  Stoppages stoppages;
  for (const Episode* cause : story.causes) {
    if (cause->trouble == Trouble::kNode) add_stoppages(episodes, *cause, incident, stoppages);
  }
  for (auto& [output, stoppage] : stoppages) {
    if (query.productions && !query.productions->contains(first_part(output))) continue;
    if (query.least_additions.contains(first_part(output)) &&
        !incident.productions.contains(first_part(output)))
      continue;
    // A receiver that has restarted was not merely cut off, and its count has a hole that ends only now.
    const std::vector<Span> starts = starts_of(output, incident.facts, episodes.now());
    const ShowTime back = std::ranges::max(stoppage.spans, {}, &Span::end).end;
    if (starts.empty() && !stoppage.may_be_uncounted) {
      // While it lasts, the count may only have yet to come.
      if (!incident.end && !incident.costs.contains(output))
        incident.possible_costs[output] = {stoppage.frames_in(stoppage.within({ShowTime::min(), back})),
                                           true};
      continue;
    }
    for (const Span& span : starts) stoppage.spans.push_back({std::min(span.start, back), span.end});
    const Duration stopped = stoppage.within({ShowTime::min(), ShowTime::max()});
    Cost& cost = incident.costs[output];
    if (!starts.empty()) {
      cost.frames = std::max(cost.frames,
                             stoppage.frames_in(stopped) + counted_besides(stoppage, output, incident.facts));
      std::tie(cost.is_estimate, cost.may_be_less) = std::pair(true, false);
    } else if (cost.frames == 0 || cost.frames < stoppage.frames_in(stopped - kEstimateError)) {
      std::tie(cost.frames, cost.is_estimate) = std::pair(stoppage.frames_in(stopped), true);
      // Then it was perhaps only cut off, and the smaller count is right.
      cost.may_be_less = stoppage.was_watched;
    }
    incident.severity = Severity::kOnAir;
  }
}

/// Nobody missed a receiver that crashed, so nobody knows for how long it was down, or whether it was on air.
bool hides_an_outage(const Incident& incident) {
  return std::ranges::any_of(incident.facts, [&](const FactPtr& start) {
    return start->kind == kOutputStarting && !incident.costs.contains(start->subject) &&
           std::ranges::all_of(start->context.teams, [&](const Team& twins) {
             return std::ranges::all_of(twins.members, [&](const std::string& twin) {
               return std::ranges::any_of(incident.facts, [&](const FactPtr& fact) {
                 return fact->kind == kNodeCrashed && fact->subject == twin;
               });
             });
           });
  });
}

/// A receiver that is starting does not say whose picture it lacks.
bool may_delay_a_start(const Episodes& episodes, const Episode& outage) {
  const Context& context = outage.facts.front()->context;
  if (outage.trouble != Trouble::kNode || context.role != Role::kVenue ||
      !episodes.stops_a_team(outage, outage.under_way()))
    return false;
  return std::ranges::any_of(episodes.all(), [&](const Episode& each) {
    return each.start < outage.end && outage.start < each.end && each.is_a_start() &&
           std::ranges::count(context.productions, first_part(each.things.front())) > 0;
  });
}

Incident tell(const Episodes& episodes, const Story& story, const IncidentQuery& query) {
  Incident incident;
  date(story, incident);
  incident.facts = facts_of(story.causes);
  std::ranges::move(facts_of(story.effects), std::back_inserter(incident.facts));
  for (const FactPtr& fact : incident.facts) {
    for (const std::string& production : fact->context.productions) {
      if (is_wanted(query, *fact, production)) incident.productions.insert(production);
    }
  }
  count_costs(story, incident);
  count_possible_costs(episodes, story, incident);
  estimate_costs(episodes, story, query, incident);
  incident.has_unknown_cost = hides_an_outage(incident);
  if (incident.has_unknown_cost) incident.severity = std::max(incident.severity, Severity::kAtRisk);
  incident.may_share_a_cost = std::ranges::any_of(
      story.causes, [&](const Episode* cause) { return may_delay_a_start(episodes, *cause); });
  put_into_words(episodes, story, incident);
  return incident;
}

}  // namespace

std::int64_t Incident::frames() const {
  std::int64_t sum = 0;
  for (const auto& [output, cost] : costs) sum += cost.frames;
  return sum;
}

IncidentList Incidents::find(const IncidentQuery& query) const {
  IncidentList list;
  for (const Story& whole : stories_) {
    Incident dated;
    date(whole, dated);
    if (dated.start >= query.until || dated.end.value_or(ShowTime::max()) < query.since || is_blip(whole))
      continue;
    std::deque<Episode> copies;
    const Story story = query.productions ? cut_down(whole, query, copies) : whole;
    if (!story.causes.empty() && !story.causes.front()->is_a_start())
      list.incidents.push_back(tell(episodes_, story, query));
  }
  std::ranges::stable_sort(list.incidents, std::greater(), [](const Incident& incident) {
    return std::tuple(!incident.end, incident.severity, incident.frames(), incident.start);
  });
  list.more = list.incidents.size() > query.most;
  if (list.more) list.incidents.resize(query.most);
  return list;
}

}  // namespace framelock
