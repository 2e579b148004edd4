#include "incident/stories.h"

#include <algorithm>
#include <boost/pending/disjoint_sets.hpp>
#include <optional>
#include <set>

namespace framelock {
namespace {

using enum Trouble;

/// An alarm outlasts its cause by up to 5 s, and a node that comes back takes a moment to rejoin.
constexpr Duration kAlarmsLinger = 8s;
/// A trouble that goes on this long after its cause has ended is one of its own.
constexpr Duration kLongestAftermath = 15s;
/// A node's paths come back one by one.
constexpr Duration kPathsReturn = 3s;
/// A router that has just started does not report a node that comes this soon after it
/// (incident/witness.cpp).
constexpr Duration kUnmissedStart = 8s;
/// An effect may be noticed this long before its cause, or half that if the cause's alarms say when it began.
constexpr Duration kEarliestEffect = 3s;

/// Nodes that one fault takes are last heard within this time of each other.
constexpr Duration kGoTogether = 3s;

bool is_serious(const Episode& episode) {
  return std::ranges::any_of(
      episode.facts, [](const FactPtr& fact) { return kind_of(fact->kind).severity != Severity::kNotice; });
}

bool is_at_once(ShowTime one, ShowTime other) { return std::chrono::abs(one - other) <= kAtOnce; }

/// Whether it lasts until someone mends it. Each node that starts meanwhile tells of it anew.
bool is_a_mistake(Trouble trouble) {
  return trouble == kShowFile || trouble == kSetup || trouble == kHostClock;
}

/// Like troubles that begin at once, and like mistakes that overlap, are one incident if they share any of
/// these.
std::set<std::string> places_of(const Episode& episode) {
  const Fact& fact = *episode.facts.front();
  const std::string site = first_part(episode.things.front());
  std::set<std::string> places;
  switch (episode.trouble) {
    case kNode:
      for (const Team& team : fact.context.teams) {
        if (!team.production.empty()) places.insert("/" + team.production);
      }
      places.insert(site);
      return places;
    case kLink:
      return {episode.things.begin(), episode.things.end()};
    case kPath:
      return {site + "/" + episode.detail, episode.things.back() + "/" + episode.detail,
              site + "/" + episode.things.back() + "/" + fact.kind};
    case kCongestion:
      return {fact.subject};
    case kCamera:
      // An idle input and an encoder on a wrong rate are two faults, though a gateway finds both as it
      // starts.
      return {site + "/" + std::string(episode.leading_kind().title)};
    case kLateness:
      return {first_part(episode.detail)};
    case kRepeats:
    case kSilence:
      return {first_part(fact.witness) + "/" + episode.detail};
    case kOutput:
      return {first_part(fact.witness) + "/" + episode.detail + std::string(episode.leading_kind().name)};
    case kShowFile:
    case kSetup:
    case kHostClock:
    case kClock:
    case kTokens:
    case kCrash:
      return {episode.detail};
    default:
      return {site};
  }
}

/// Whether like troubles that began at once can have one cause. Routers that one power cut takes are down
/// together, and paths that one cut takes also return together. Nodes must either go or return together.
bool may_be_one(const Episode& first, const Episode& later) {
  if (first.is_a_blackout() && later.is_a_blackout()) return later.start <= first.end;
  if (first.trouble == kNode && later.start - first.start > kGoTogether)
    return std::chrono::abs(first.end - later.end) <= kAlarmsLinger;
  const auto is_cut = [](const Episode& episode) {
    return std::ranges::all_of(episode.facts, [](const FactPtr& fact) { return fact->kind == "path_down"; });
  };
  return !is_cut(first) || !is_cut(later) ||
         (later.start <= first.end && std::chrono::abs(first.end - later.end) <= kAlarmsLinger);
}

class Detective {
 public:
  explicit Detective(const Episodes& episodes) : episodes_(episodes) {
    const Episode* before = nullptr;
    for (const Episode& episode : episodes.all()) {
      if (episode.is_a_blackout()) blackouts_.push_back(&episode);
      if (before != nullptr && before->key() == episode.key()) continue;
      before = &episode;
      for (const std::string& thing : episode.things) {
        known_[thing].push_back(&episode);
        const bool is_of_site = episode.trouble == kNode || episode.trouble == kCamera;
        if (is_of_site && first_part(thing) != thing) known_[first_part(thing)].push_back(&episode);
      }
    }
  }

  /// Null if nothing explains it.
  const Episode* cause_of(const Episode& effect) const {
    // Nodes that ran on have missed the routers, and counted the cost.
    if (effect.is_an_orderly_stop()) return episodes_.at({kNode, effect.things}, effect.under_way());
    if (const Episode* cause = cause_on_its_way(effect)) return cause;
    const Episode* best = likeliest_cause_of(effect);
    if (best == nullptr || !is_enough_for(*best, effect)) {
      if (const Episode* outage = outage_behind_most_of(effect)) return outage;
    }
    if (effect.trouble != kCrash || (best != nullptr && best->things == effect.things)) return best;
    const Episode* blackout = blackout_behind(effect);
    return blackout != nullptr && (best == nullptr || outlasts_a_blackout(*best)) ? blackout : best;
  }

  /// Whether it is of a desk or a twin that stayed down after the routers, and so the viewers, were back.
  bool outlasts_a_blackout(const Episode& outage) const {
    if (outage.trouble != kNode) return false;
    std::optional<ShowTime> back;
    for (const Episode* blackout : blackouts_) {
      if (is_at_once(blackout->start, outage.start))
        back = std::max(back.value_or(blackout->end), blackout->end);
    }
    if (!back || outage.end <= *back + kAtOnce) return false;
    const Role role = outage.facts.front()->context.role;
    return role == Role::kDesk ||
           (role == Role::kReceiver && !episodes_.stops_a_team(outage, *back + kAtOnce));
  }

 private:
  using Likelihood = std::tuple<bool, bool, bool, bool, int>;

  const Episode* likeliest_cause_of(const Episode& effect) const {
    const Episode* best = nullptr;
    Likelihood best_likelihood;
    int place = 0;
    for (const std::string& suspect : suspects_of(effect)) {
      --place;
      const auto* likes = lookup(known_, suspect);
      if (likes == nullptr) continue;
      for (const Episode* like : *likes) {
        if (tier_of(like->trouble) >= tier_of(effect.trouble)) continue;
        const Episode* cause = episodes_.at(*like, effect.start, kAtOnce);
        if (cause == nullptr || !can_explain(*cause, effect) || !fits_in_time(*cause, effect)) continue;
        const bool is_named = std::ranges::count(cause->things, suspect) > 0;
        const bool is_enough = is_named && is_enough_for(*cause, effect);
        const bool is_timely = is_at_once(cause->start, effect.start) ||
                               (!cause->stands && is_at_once(cause->end, effect.start)) ||
                               (cause->trouble == kNode && cause->things.front() == effect.facts[0]->witness);
        // What goes on after one router is back is waiting for another.
        const bool lasts = is_enough && cause->trouble == kNode &&
                           cause->facts[0]->context.role == Role::kRouter &&
                           effect.end <= cause->end + kAlarmsLinger;
        const Likelihood likelihood{is_enough, lasts, is_timely, is_named, place};
        if ((is_enough || is_timely) && (best == nullptr || likelihood > best_likelihood))
          std::tie(best, best_likelihood) = std::pair(cause, likelihood);
      }
    }
    return best;
  }

  /// A few repeats just before an outage run into that outage's own, which then seem to begin before it.
  const Episode* outage_behind_most_of(const Episode& repeats) const {
    if (repeats.trouble != kRepeats) return nullptr;
    const Fact& most = *std::ranges::max(repeats.facts, {}, [](const FactPtr& fact) { return fact->frames; });
    const double seconds = most.frames / most.context.frames_per_second;
    if (most.frames == 0 || seconds >= to_seconds(repeats.end - repeats.start)) return nullptr;
    Episode run = repeats;
    run.start = repeats.end - from_seconds(seconds);
    const Episode* outage = likeliest_cause_of(run);
    const bool fits = outage != nullptr && outage->trouble == kNode && outage->start > repeats.start &&
                      is_at_once(outage->start, repeats.start) && is_at_once(outage->start, run.start) &&
                      is_enough_for(*outage, run);
    return fits ? outage : nullptr;
  }

  /// A trouble between two sites has no one suspect. A lost link takes its paths, and a slow path its
  /// routers.
  const Episode* cause_on_its_way(const Episode& effect) const {
    const auto explains = [&](const Episode& like) {
      const Episode* cause = episodes_.at(like, effect.start, kAtOnce);
      return cause != nullptr && fits_in_time(*cause, effect) ? cause : nullptr;
    };
    if (effect.trouble == kPath) return explains({kLink, effect.things});
    if (effect.trouble != kSlowRouter) return nullptr;
    const std::set sites{first_part(effect.facts[0]->witness), first_part(effect.facts[0]->subject)};
    for (int path = 1; path <= kMaxPaths; ++path) {
      const Episode* cause = explains({kPath, {sites.begin(), sites.end()}, std::to_string(path)});
      if (cause != nullptr && is_at_once(cause->start, effect.start)) return cause;
    }
    return nullptr;
  }

  /// A node that comes back from a crash together with the routers went down with them.
  const Episode* blackout_behind(const Episode& crash) const {
    const auto found = std::ranges::find_if(blackouts_, [&](const Episode* blackout) {
      return crash.start >= blackout->end - kAtOnce && crash.start <= blackout->end + kUnmissedStart;
    });
    return found == blackouts_.end() ? nullptr : *found;
  }

  static std::vector<std::string> suspects_of(const Episode& effect) {
    if (effect.trouble == kCutOff || effect.trouble == kCrash)
      return {effect.things.front(), first_part(effect.things.front())};
    std::vector<std::string> suspects;
    std::set<std::string_view> listed;
    for (const FactPtr& fact : effect.facts) {
      for (const std::string& suspect : fact->context.suspects) {
        if (listed.insert(suspect).second) suspects.push_back(suspect);
      }
    }
    return suspects;
  }

  static bool can_explain(const Episode& cause, const Episode& effect) {
    if (cause.is_a_start()) return false;
    if (effect.is_a_start()) return cause.trouble == kNode || cause.trouble == kCrash;
    // No picture waits for a disk.
    if (cause.trouble == kDisk || cause.trouble == kShowFile || cause.trouble == kSetup) return false;
    if (cause.trouble == kHostClock) return effect.trouble == kClock || effect.trouble >= kSchedule;
    if (cause.trouble == kSchedule || cause.trouble == kCamera) return is_serious(cause);
    // A gateway sends a receiver nothing.
    if (cause.trouble == kNode && effect.trouble == kCongestion)
      return cause.facts.front()->context.role != Role::kReceiver;
    // A marker that stands for a missing frame may itself be lost.
    if (cause.trouble == kLateness && effect.trouble == kRepeats)
      return effect.detail == "marked" || (effect.detail != "skipped" && effect.end <= cause.end);
    // A gateway sees its cameras without any link, though not while it starts.
    return effect.trouble != kCamera || (cause.trouble == kNode && effect.start > cause.start);
  }

  static bool fits_in_time(const Episode& cause, const Episode& effect) {
    const bool is_dated_back = cause.trouble == kNode || cause.trouble == kLink || cause.trouble == kPath;
    // A node that has gone deaf is heard for a while longer.
    const Duration earliest = effect.trouble == kCutOff ? kAtOnce
                              : is_dated_back           ? kEarliestEffect / 2
                                                        : kEarliestEffect;
    if (effect.start < cause.start - earliest) return false;
    // The alarms of a late camera and of uncounted repeats end seconds after their trouble, so what begins
    // later still is new.
    const bool lingers = cause.detail.empty() ? cause.trouble == kRepeats : cause.trouble == kLateness;
    if (lingers && !cause.stands && effect.start > cause.end) return false;
    // What is on an output stays with its cause, as a fallback must.
    return effect.trouble >= kLateness ||
           effect.end <= cause.end + (effect.trouble == kPath ? kPathsReturn : kLongestAftermath);
  }

  /// Whether it explains an effect that begins long after it, as when someone cuts to a dead camera. A lost
  /// spare does not.
  bool is_enough_for(const Episode& cause, const Episode& effect) const {
    const ShowTime time = std::clamp(effect.under_way(), cause.start, cause.end);
    if (cause.trouble == kNode) return episodes_.stops_a_team(cause, time);
    if (cause.trouble == kLink)
      return effect.trouble == kLateness && std::ranges::count(cause.things, first_part(effect.detail)) > 0;
    return is_serious(cause) && (cause.trouble == kCamera || cause.trouble == kCongestion ||
                                 cause.trouble == kClock || cause.trouble >= kLateness);
  }

  const Episodes& episodes_;
  /// By a thing or its site, one episode for each key.
  std::map<std::string, std::vector<const Episode*>> known_;
  std::vector<const Episode*> blackouts_;
};

/// A gateway cannot tell a longer route from a queue, and a queue makes a path poor. So either may be the
/// cause. So may a path that is down, whose load the others must take.
std::vector<const Episode*> rivals_of(const Episodes& episodes, const Story& story) {
  std::set<const Episode*> rivals;
  for (const Episode* cause : story.causes) {
    if (cause->trouble != kCongestion) continue;
    for (const FactPtr& fact : cause->facts) {
      const std::set sites{first_part(fact->witness), fact->subject};
      for (int path = 1; path <= kMaxPaths; ++path) {
        const Episode like{kPath, {sites.begin(), sites.end()}, std::to_string(path)};
        for (const Episode& rival : episodes.during(like, cause->start, cause->end)) {
          if (std::ranges::any_of(rival.facts, [](const FactPtr& own) {
                return own->kind == "path_poor" || own->kind == "path_down";
              }))
            rivals.insert(&rival);
        }
      }
    }
  }
  return {rivals.begin(), rivals.end()};
}

}  // namespace

bool Story::is_prolonged_by(const Episode& effect) const {
  return effect.trouble == kFallback || std::ranges::all_of(causes, [&](const Episode* cause) {
           return effect.end > cause->end + kAlarmsLinger;
         });
}

std::vector<Story> find_stories(const Episodes& episodes) {
  const std::vector<Episode>& all = episodes.all();
  const Detective detective(episodes);
  boost::disjoint_sets_with_storage<> together(all.size());
  std::vector<bool> is_effect(all.size());
  std::map<std::pair<Trouble, std::string>, std::set<std::pair<ShowTime, std::size_t>>> starts;
  for (std::size_t at = 0; at < all.size(); ++at) {
    if (const Episode* cause = detective.cause_of(all[at])) {
      is_effect[at] = true;
      together.union_set(at, static_cast<std::size_t>(cause - all.data()));
    } else if (!all[at].is_a_start()) {
      const char* when = detective.outlasts_a_blackout(all[at]) ? " afterwards" : "";
      for (const std::string& place : places_of(all[at]))
        starts[{all[at].trouble, place + when}].emplace(all[at].start, at);
    }
  }
  for (const auto& [place, alike] : starts) {
    std::vector<std::size_t> firsts;  // Of each fault that began at this moment.
    ShowTime end;
    for (const auto& [start, at] : alike) {
      const Episode& episode = all[at];
      if (!is_a_mistake(place.first) || start > end)
        std::erase_if(firsts,
                      [&](std::size_t first) { return !is_at_once(all[first].start, episode.start); });
      end = std::max(end, episode.end);
      const auto same =
          std::ranges::find_if(firsts, [&](std::size_t first) { return may_be_one(all[first], episode); });
      if (same == firsts.end()) {
        firsts.push_back(at);
      } else {
        together.union_set(*same, at);
      }
    }
  }

  std::map<std::size_t, Story> by_set;
  for (std::size_t at = 0; at < all.size(); ++at) {
    Story& story = by_set[together.find_set(at)];
    (is_effect[at] ? story.effects : story.causes).push_back(&all[at]);
  }
  for (auto& [set, story] : by_set) {
    story.rivals = rivals_of(episodes, story);
    for (const Episode* rival : story.rivals) {
      const std::size_t other = together.find_set(static_cast<std::size_t>(rival - all.data()));
      if (other == set) continue;
      std::vector<const Episode*>& disputed = by_set.at(other).disputed;
      for (const Episode* effect : story.effects) {
        const bool is_then = effect->start <= rival->end + kAtOnce && rival->start <= effect->end + kAtOnce;
        if (is_then && std::ranges::count(disputed, effect) == 0) disputed.push_back(effect);
      }
    }
  }
  std::vector<Story> stories;
  stories.reserve(by_set.size());
  for (auto& [set, story] : by_set) stories.push_back(std::move(story));
  return stories;
}

}  // namespace framelock
