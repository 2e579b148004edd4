#include "incident/episodes.h"

#include <algorithm>
#include <set>

#include "incident/blackouts.h"
#include "link/path_watch.h"

namespace framelock {
namespace {

/// A trouble that comes back sooner than this never went away.
constexpr Duration kLeastPause = 3s;
/// What a witness said last before a power cut may be this old.
constexpr Duration kLastWord = 2 * kFactRefresh;
/// How often a node looks at its own counts.
constexpr Duration kLook = 1s;
/// Two shorter stalls between two looks may not have met.
constexpr Duration kLeastSharedStall = kLook / 2;

/// Of one node's process.
using Run = std::pair<Id, std::uint64_t>;

/// How many nodes say that one does not answer.
class Accusers {
 public:
  void add(ShowTime start, ShowTime end) {
    steps_[start].rise += 1;
    steps_[end].rise -= 1;
  }
  void sum_up() {
    for (auto at = steps_.begin(), before = at; at != steps_.end(); before = at++) {
      at->second.seconds = seconds_until(*before, at->first);
      at->second.count = before->second.count + at->second.rise;
    }
  }
  double mean(ShowTime start, ShowTime end) const {
    return (seconds_until(end) - seconds_until(start)) / to_seconds(end - start);
  }

 private:
  struct Step {
    int rise = 0;
    int count = 0;
    double seconds = 0;  ///< Of all accusations before it.
  };

  static double seconds_until(const std::pair<const ShowTime, Step>& step, ShowTime time) {
    return step.second.seconds + step.second.count * to_seconds(time - step.first);
  }
  double seconds_until(ShowTime time) const {
    const auto next = steps_.upper_bound(time);
    return next == steps_.begin() ? 0 : seconds_until(*std::prev(next), time);
  }

  std::map<ShowTime, Step> steps_;
};

/// A node that is cut off says that all the others are down. The end of the link that more nodes miss is to
/// blame, and if nobody else misses either end, the link is.
class Jury {
 public:
  Jury(const Facts& facts, ShowTime now) : now_(now) {
    for (const FactPtr& fact : facts) {
      if (kind_of(fact->kind).trouble != Trouble::kNode) continue;
      const std::string site = first_part(fact->witness);
      const auto add = [&](Accusers& accusers) { accusers.add(fact->start, end_of(*fact, now) + 1ms); };
      add(of_node_[{fact->subject, kAnywhere}]);
      add(of_node_[{fact->subject, site}]);
      add(of_site_[{first_part(fact->subject), site}]);
      if (fact->context.role != Role::kRouter) continue;
      Hub& hub = hubs_[first_part(fact->subject)];
      hub.routers.insert(fact->subject);
      hub.size = fact->context.fellows;
    }
    for (auto* tally : {&of_node_, &of_site_}) {
      for (auto& [key, accusers] : *tally) accusers.sum_up();
    }
    for (const FactPtr& fact : facts) {
      if (!fact->context.has_onlookers || fact->context.role > Role::kRouter || !is_unanswered(*fact))
        continue;
      unanswered_[first_part(fact->witness)][first_part(fact->subject)].add(fact->start,
                                                                            end_of(*fact, now) + 1ms);
    }
    for (auto& [near, sites] : unanswered_) {
      for (auto& [far, accusers] : sites) accusers.sum_up();
    }
  }

  Episode judge(const Fact& fact) const {
    const std::string near = first_part(fact.witness);
    const std::string far = first_part(fact.subject);
    const bool by_onlookers = fact.context.has_onlookers;
    const auto against = [&](const std::string& node, const std::string& other_end) {
      return count(of_node_, node, kAnywhere, fact) -
             (by_onlookers ? count(of_node_, node, other_end, fact) : 0);
    };
    // Few miss a receiver or desk whose whole hub is cut off, so its routers stand for it.
    const auto with_its_hub = [&](const std::string& node, const std::string& other_end) {
      const Hub* hub = lookup(hubs_, first_part(node));
      if (hub == nullptr || near == far || hub->size == 0 || hub->routers.size() < hub->size)
        return against(node, other_end);
      std::vector<double> counts;
      for (const std::string& router : hub->routers) counts.push_back(against(router, other_end));
      std::ranges::sort(counts, std::greater());
      return std::max(against(node, other_end), counts[hub->size - 1]);
    };
    const double subject = with_its_hub(fact.subject, near);
    const double witness = with_its_hub(fact.witness, far);
    if (witness > subject + kHalf) return {Trouble::kCutOff, {fact.witness}};
    if (by_onlookers && subject < kHalf && count(of_site_, near, far, fact) > kHalf) return link(near, far);
    if (!by_onlookers && subject < 1 + kHalf && witness > kHalf) return link(fact.witness, fact.subject);
    if (hears_no_others(fact) && (near == far ? subject < 1 + kHalf : is_unanswered(fact)))
      return {Trouble::kCutOff, {fact.witness}};
    return {Trouble::kNode, {fact.subject}};
  }

 private:
  /// By the accused, and the site of the accusers.
  using Tally = std::map<std::pair<std::string, std::string>, Accusers>;
  struct Hub {
    std::set<std::string> routers;  ///< That have ever been missed.
    std::size_t size = 0;
  };

  static constexpr const char* kAnywhere = "";
  /// Of one accuser. Two of them never begin and end quite together.
  static constexpr double kHalf = 0.5;

  static Episode link(const std::string& one, const std::string& other) {
    return {Trouble::kLink, {std::min(one, other), std::max(one, other)}};
  }
  /// No other site misses the subject, and nor has the subject's site told its side.
  bool is_unanswered(const Fact& fact) const {
    const std::string near = first_part(fact.witness);
    return count(of_node_, fact.subject, kAnywhere, fact) - count(of_node_, fact.subject, near, fact) <
               kHalf &&
           count(of_site_, near, first_part(fact.subject), fact) < kHalf;
  }
  /// A desk that is cut off has only its own side's facts. If two sites had gone, others would say so too.
  bool hears_no_others(const Fact& fact) const {
    const auto* sites = lookup(unanswered_, first_part(fact.witness));
    return sites != nullptr && std::ranges::count_if(*sites, [&](const auto& site) {
                                 return site.second.mean(fact.start, end_of(fact, now_) + 1ms) > kHalf;
                               }) > 1;
  }
  double count(const Tally& tally, const std::string& accused, const std::string& site,
               const Fact& during) const {
    const Accusers* accusers = lookup(tally, std::pair(accused, site));
    return accusers == nullptr ? 0 : accusers->mean(during.start, end_of(during, now_) + 1ms);
  }

  ShowTime now_;
  Tally of_node_;
  Tally of_site_;
  std::map<std::string, Hub> hubs_;
  /// By the site of the accusers, and that of a router or gateway that onlookers should have missed too.
  std::map<std::string, std::map<std::string, Accusers>> unanswered_;
};

/// Ends what a node's earlier runs left standing, and leaves out the facts that only tell of a start.
Facts settle_restarts(const Facts& reported) {
  std::map<Id, const Fact*> last_starts;
  for (const FactPtr& fact : reported) {
    if (fact->kind != kNodeStarted && fact->kind != kNodeCrashed) continue;
    const Fact*& last = last_starts[fact->id.node];
    if (last == nullptr || fact->start > last->start) last = fact.get();
  }
  Facts facts;
  for (FactPtr fact : reported) {
    const Fact* const* last = lookup(last_starts, fact->id.node);
    if (fact->stands && last != nullptr && (*last)->id.run != fact->id.run && (*last)->start > fact->end) {
      Fact ended = *fact;
      ended.stands = false;
      fact = std::make_shared<const Fact>(std::move(ended));
    }
    if (fact->kind != kNodeStarted && fact->kind != kNodeWasDown && fact->kind != kShowStopped)
      facts.push_back(std::move(fact));
  }
  return facts;
}

/// A twin that was held up takes it that the other carried on. If both were, viewers lost those frames.
Facts settle_twins(Facts facts) {
  std::vector<FactPtr*> stalls;
  for (FactPtr& fact : facts) {
    if (is_covered_stall(*fact)) stalls.push_back(&fact);
  }
  std::ranges::sort(stalls, {}, [](const FactPtr* fact) { return std::pair((*fact)->start, (*fact)->id); });
  std::map<std::pair<std::string, std::string>, ShowTime> ends;  // By output and receiver.
  for (FactPtr* stall : stalls) {
    Fact fact = **stall;
    Duration together{};
    for (const std::string& twin : fact.context.teams.front().members) {
      if (twin != fact.witness) together = std::min(fact.end, ends[{fact.subject, twin}]) - fact.start;
    }
    ends[{fact.subject, fact.witness}] = fact.end;
    if (together < kLeastSharedStall) continue;
    fact.kind = "repeats";
    fact.text = "Frames were skipped: both twins were held up at once.";
    together = std::min<Duration>(together, kFactLife);  // So that the count fits.
    fact.frames = static_cast<std::uint32_t>(to_seconds(together) * fact.context.frames_per_second);
    *stall = std::make_shared<const Fact>(std::move(fact));
  }
  return facts;
}

/// An idle link is probed so seldom that it finds a path's return late, and dates its next loss early. That
/// must not join two cuts between which a busier link saw the path work.
void trim_to_pauses(Facts& of_one_path) {
  constexpr Duration kDoubt = kSlowestPace + kLook;
  std::set<ShowTime> returns;
  std::set<ShowTime> losses;
  std::map<std::tuple<Id, std::uint64_t, std::string>, ShowTime> last_ends;
  for (const FactPtr& fact : of_one_path) {
    if (fact->kind != "path_down") continue;
    const auto [last, is_first] = last_ends.try_emplace({fact->id.node, fact->id.run, fact->subject});
    const ShowTime end = std::exchange(last->second, fact->end);
    if (is_first || fact->start <= end + kLeastPause) continue;
    returns.insert(end);
    losses.insert(fact->start);
  }
  for (FactPtr& fact : of_one_path) {
    if (fact->kind != "path_down") continue;
    auto [start, end] = std::pair(fact->start, fact->end);
    const auto back = returns.upper_bound(std::max(start, end - kDoubt));
    if (!fact->stands && back != returns.end()) end = std::min(end, *back);
    const auto lost = losses.lower_bound(std::min(end, start + kDoubt));
    if (lost != losses.begin()) start = std::max(start, *std::prev(lost));
    if (start == fact->start && end == fact->end) continue;
    Fact trimmed = *fact;
    std::tie(trimmed.start, trimmed.end) = std::pair(start, end);
    fact = std::make_shared<const Fact>(std::move(trimmed));
  }
}

/// Each witness dates an outage from when it last heard the node, which on an idle link may be long before.
/// The node ran until the last of them heard it. A witness that has started since never heard it at all.
void trim_to_last_heard(Episode& outage, const std::map<Run, ShowTime>& run_starts) {
  const ShowTime first = outage.start;
  for (const FactPtr& fact : outage.facts) {
    if (fact->kind != "peer_down" || fact->start > first + kSlowestPace) continue;
    const ShowTime* started = lookup(run_starts, Run(fact->id.node, fact->id.run));
    if (started == nullptr || *started < first - kSlowestPace)
      outage.start = std::max(outage.start, fact->start);
  }
}

/// A stall is dated as if it had ended at the look that found it, but may have begun just after the one
/// before.
ShowTime earliest_start(const Fact& stall) {
  return (stall.end - stall.start <= kLook ? stall.end : stall.start) - kLook;
}

/// A router's own word for an outage takes over from witnesses that died with it. Its word for an earlier one
/// shows that it was back in between, as does a receiver's word for an earlier start.
bool continues(const Episode& episode, const Fact& fact) {
  const bool is_said_again = (fact.kind == kNodeWasDown || fact.kind == kOutputStarting) &&
                             std::ranges::any_of(episode.facts, [&](const FactPtr& earlier) {
                               return earlier->kind == fact.kind && earlier->witness == fact.witness;
                             });
  if (is_said_again) return fact.start <= episode.end;
  return fact.start <= episode.end + (fact.kind == kNodeWasDown ? kLastWord : kLeastPause);
}

Episode episode_of(const Fact& fact, const Jury& jury) {
  const Kind& kind = kind_of(fact.kind);
  if (kind.trouble == Trouble::kNode) return jury.judge(fact);
  if (kind.trouble == Trouble::kPath) {
    const std::set sites{first_part(fact.witness), first_part(fact.subject)};
    return {kind.trouble, {sites.begin(), sites.end()}, fact.about};
  }
  // Matters of set-up have nothing to do with each other.
  return {kind.trouble,
          {kind.blame == Blame::kWitness ? fact.witness : fact.subject},
          kind.trouble == Trouble::kSetup ? fact.kind : fact.about,
          fact.about == "skipped" ? fact.witness : ""};
}

}  // namespace

bool is_covered_stall(const Fact& fact) {
  return fact.kind == "leg_silent" && fact.about == "skipped" && !fact.context.teams.empty();
}

bool may_overcount(const Fact& fact) {
  return fact.kind == "repeats" && !fact.context.teams.empty() && fact.end - fact.start > kLook;
}

bool Episode::is_a_blackout() const {
  return std::ranges::count(facts, std::string(kNodeWasDown), &Fact::kind) > 0;
}

bool Episode::is_an_orderly_stop() const { return detail == kShowStopped; }

const std::vector<Team>& Episode::teams_at(ShowTime time) const {
  const auto later = std::ranges::upper_bound(facts.begin() + 1, facts.end(), time, {}, &Fact::start);
  return (*std::prev(later))->context.teams;
}

const Kind& Episode::leading_kind() const {
  return kind_of(std::ranges::min(facts, {}, [](const FactPtr& fact) { return &kind_of(fact->kind); })->kind);
}

Episodes::Episodes(const Facts& reported, ShowTime now) : now_(now) {
  const Facts outages = shared_outages(reported);
  const Facts facts = with_those_still_down(settle_twins(settle_restarts(reported)), outages);
  const Jury jury(facts, now);
  std::map<std::tuple<Trouble, std::vector<std::string>, std::string, std::string>, Facts> alike;
  for (const FactPtr& fact : facts) alike[episode_of(*fact, jury).key()].push_back(fact);
  for (const FactPtr& fact : outages) alike[Episode{Trouble::kNode, {fact->subject}}.key()].push_back(fact);
  for (const FactPtr& fact : shared_outages(reported, kShowStopped))
    alike[episode_of(*fact, jury).key()].push_back(fact);
  for (auto& [key, own] : alike) {
    const auto by_start = [](const FactPtr& fact) { return std::pair(fact->start, fact->id); };
    std::ranges::sort(own, {}, by_start);
    if (std::get<0>(key) == Trouble::kPath) {
      trim_to_pauses(own);
      std::ranges::sort(own, {}, by_start);
    }
    for (const FactPtr& fact : own) {
      if (fact == own.front() || !continues(all_.back(), *fact))
        all_.push_back({std::get<0>(key), std::get<1>(key), std::get<2>(key), std::get<3>(key), fact->start});
      Episode& episode = all_.back();
      episode.end = std::max(episode.end, end_of(*fact, now));
      episode.stands = episode.stands || stands_at(*fact, now);
      episode.facts.push_back(fact);
    }
  }
  std::map<Run, ShowTime> run_starts;
  for (const FactPtr& fact : reported) {
    if (fact->kind == kNodeStarted || fact->kind == kNodeCrashed)
      run_starts[{fact->id.node, fact->id.run}] = fact->start;
  }
  for (Episode& episode : all_) {
    if (episode.trouble == Trouble::kNode && episode.facts.front()->kind == "peer_down")
      trim_to_last_heard(episode, run_starts);
  }
  find_gaps(facts);
}

void Episodes::find_gaps(const Facts& facts) {
  std::map<std::string, Facts> accusations;  // By witness.
  for (const FactPtr& fact : facts) {
    if (fact->kind == "peer_down") accusations[fact->witness].push_back(fact);
  }
  for (std::size_t at = 0; at < all_.size(); ++at) {
    Episode& episode = all_[at];
    if (episode.trouble == Trouble::kNode && episode.end - episode.start > 2 * kLeastPause) {
      episode.ran_through =
          std::ranges::any_of(accusations[episode.things.front()], [&](const FactPtr& fact) {
            return fact->start <= episode.start + kLeastPause &&
                   end_of(*fact, now_) >= episode.end - kLeastPause;
          });
    }
    for (const FactPtr& fact : episode.facts) {
      if (fact->kind == "repeats" || fact->kind == kOutputStarting) gaps_[fact->subject].insert(at);
      if (episode.trouble != Trouble::kNode || fact->context.role != Role::kReceiver || episode.ran_through)
        continue;
      for (const std::string& production : fact->context.productions) dead_receivers_[production].insert(at);
    }
  }
}

std::span<const Episode> Episodes::during(const Episode& like, ShowTime start, ShowTime end) const {
  const auto first = std::ranges::partition_point(all_, [&](const Episode& episode) {
    return episode.key() == like.key() ? episode.end < start : episode.key() < like.key();
  });
  return {first, std::find_if(first, all_.end(), [&](const Episode& episode) {
            return episode.key() != like.key() || episode.start > end;
          })};
}

const Episode* Episodes::at(const Episode& like, ShowTime time, Duration margin) const {
  const Episode* nearest = nullptr;
  const auto distance = [&](const Episode& episode) {
    return std::max({episode.start - time, time - episode.end, 0ns});
  };
  for (const Episode& episode : during(like, time - margin, time + margin)) {
    if (nearest == nullptr || distance(episode) < distance(*nearest)) nearest = &episode;
  }
  return nearest;
}

std::vector<const Episode*> Episodes::lost(const Team& team, ShowTime time) const {
  std::vector<const Episode*> outages;
  for (const std::string& member : team.members) {
    if (const Episode* outage = at({Trouble::kNode, {member}}, time)) outages.push_back(outage);
  }
  return outages;
}

std::optional<ShowTime> Episodes::waits_until(const Team& team, const std::string& member,
                                              ShowTime time) const {
  // A router that has just started says so at its first look.
  const ShowTime told_by = time + 2 * kLook;
  for (const Episode& episode : during({Trouble::kSchedule, {team.production}}, time, told_by)) {
    for (const FactPtr& fact : episode.facts) {
      if (fact->kind == "schedule_not_joined" && fact->witness == member && fact->start <= told_by &&
          time <= end_of(*fact, now_))
        return end_of(*fact, now_);
    }
  }
  return std::nullopt;
}

ShowTime Episodes::back_at(const Team& team, const Episode& outage) const {
  return waits_until(team, outage.things.front(), outage.end).value_or(outage.end);
}

int Episodes::working(const Team& team, ShowTime time) const {
  return static_cast<int>(std::ranges::count_if(team.members, [&](const std::string& member) {
    return at({Trouble::kNode, {member}}, time) == nullptr && !waits_until(team, member, time);
  }));
}

int Episodes::spares(const Team& team, ShowTime time) const { return working(team, time) - team.needed(); }

bool Episodes::stops_a_team(const Episode& outage, ShowTime time) const {
  return std::ranges::any_of(outage.teams_at(time), [&](const Team& team) { return spares(team, time) < 0; });
}

bool Episodes::may_be_uncounted(const Team& routers, ShowTime time) const {
  const auto* receivers = lookup(dead_receivers_, routers.production);
  return std::ranges::any_of(lost(routers, time), &Episode::is_a_blackout) ||
         (receivers != nullptr && std::ranges::any_of(*receivers, [&](std::size_t at) {
            return all_[at].start <= time && time <= all_[at].end && stops_a_team(all_[at], time);
          }));
}

bool Episodes::is_stop_proven(const Team& routers, ShowTime time) const {
  ShowTime end = time;
  for (const Episode* outage : lost(routers, time)) end = std::max(end, back_at(routers, *outage));
  // A receiver that went with the routers, and that nobody missed, tells of its start when they are back.
  const auto is_then = [&](std::size_t at) {
    return all_[at].start <= (all_[at].is_a_start() ? end + kLastWord : time + kAtOnce) &&
           time - kLeastPause <= all_[at].end;
  };
  return may_be_uncounted(routers, time) ||
         std::ranges::any_of(routers.outputs, [&](const std::string& output) {
           const auto* gaps = lookup(gaps_, output);
           return gaps != nullptr && std::ranges::any_of(*gaps, is_then);
         });
}

Duration Episodes::may_have_shared(const Fact& stall) const {
  Duration longest{};
  for (const std::string& twin : stall.context.teams.front().members) {
    if (twin == stall.witness) continue;
    const Episode like{Trouble::kRepeats, {stall.subject}, stall.about, twin};
    for (const Episode& episode : during(like, earliest_start(stall), stall.end + kLook)) {
      for (const FactPtr& other : episode.facts) {
        if (!is_covered_stall(*other)) continue;
        const Duration overlap =
            std::min(stall.end, other->end) - std::max(earliest_start(stall), earliest_start(*other));
        const Duration unshared = stall.end - stall.start - longest;
        longest += std::max(0ns, std::min({overlap, unshared, other->end - other->start}));
      }
    }
  }
  return longest;
}

}  // namespace framelock
