#include "incident/wording.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

namespace framelock {
namespace {

using enum Trouble;
using Causes = std::vector<const Episode*>;

constexpr auto kTroubleWords = std::to_array<std::string_view>(
    {"node",     "link",   "disk",        "clock",    "show_file", "setup",  "link",
     "crash",    "path",   "congestion",  "router",   "camera",    "clock",  "desk",
     "schedule", "output", "late_frames", "fallback", "repeats",   "silence"});
static_assert(kTroubleWords.size() == static_cast<std::size_t>(kSilence) + 1);

constexpr std::string_view kOrCutOff = " (or cut off)";

std::string in_words(const auto& all) {
  constexpr std::size_t kMostNamed = 3;
  std::vector<std::string> names(all.begin(), all.end());
  if (names.size() > kMostNamed) {
    names[kMostNamed - 1] = fmt::format("{} more", names.size() - kMostNamed + 1);
    names.resize(kMostNamed);
  }
  if (names.size() < 2) return names.empty() ? "" : names.front();
  return fmt::format("{} and {}", fmt::join(names.begin(), names.end() - 1, ", "), names.back());
}

std::string counted(std::int64_t count, std::string_view thing) {
  return fmt::format("{} {}{}", count, thing, count == 1 ? "" : "s");
}

std::string costs_in_words(const Costs& costs) {
  Cost sum;
  for (const auto& [output, cost] : costs) {
    sum.frames += cost.frames;
    sum.counted += cost.counted;
    sum.is_estimate = sum.is_estimate || cost.is_estimate;
    sum.may_be_less = sum.may_be_less || cost.may_be_less;
    sum.effects.insert(cost.effects.begin(), cost.effects.end());
  }
  std::string frames = fmt::format("{}{}{}", sum.may_be_less ? "up to " : "", sum.is_estimate ? "about " : "",
                                   counted(sum.frames, "frame"));
  if (sum.may_be_less && sum.counted > 0) frames += fmt::format(" ({} counted)", sum.counted);
  std::vector<std::string> parts(sum.effects.begin(), sum.effects.end());
  if (sum.frames > 0 || parts.empty()) parts.insert(parts.begin(), frames);
  return fmt::format("{} on {}", in_words(parts), counted(std::ssize(costs), "output"));
}

/// While an incident stands, it is described by what is still wrong.
Causes still_wrong(const Causes& all) {
  Causes standing;
  std::ranges::copy_if(all, std::back_inserter(standing), &Episode::stands);
  return standing.empty() ? all : standing;
}

std::set<std::string> things_of(const Causes& causes) {
  std::set<std::string> things;
  for (const Episode* cause : causes) {
    if (cause->trouble == kLateness && !cause->detail.empty()) {
      things.insert(cause->detail);
    } else {
      things.insert(cause->things.begin(), cause->things.end());
    }
  }
  return things;
}

/// The fact that says most.
const Fact& leading_fact(const Causes& causes, ShowTime now) {
  Facts facts;
  for (const Episode* cause : causes) facts.insert(facts.end(), cause->facts.begin(), cause->facts.end());
  return **std::ranges::min_element(facts, {}, [&](const FactPtr& fact) {
    return std::tuple(!stands_at(*fact, now), &kind_of(fact->kind), -std::int64_t{fact->frames});
  });
}

std::string witnesses_of(const Causes& causes) {
  std::set<std::string> nodes;
  std::set<std::string> sites;
  for (const Episode* cause : causes) {
    for (const FactPtr& fact : cause->facts) {
      nodes.insert(fact->witness);
      sites.insert(first_part(fact->witness));
    }
  }
  if (nodes.size() <= 2) return in_words(nodes);
  return fmt::format("{} nodes at {}", nodes.size(),
                     sites.size() == 1 ? *sites.begin() : counted(std::ssize(sites), "site"));
}

class Writer {
 public:
  Writer(const Episodes& episodes, const Story& story, Incident& incident)
      : episodes_(episodes),
        story_(story),
        incident_(incident),
        causes_(still_wrong(story.causes)),
        things_(things_of(causes_)),
        fact_(leading_fact(causes_, episodes.now())),
        kind_(kind_of(fact_.kind)) {}

  void write() {
    const Trouble trouble = causes_.front()->trouble;
    incident_.kind = kTroubleWords.at(static_cast<std::size_t>(trouble));
    incident_.subjects = {things_.begin(), things_.end()};
    incident_.title = fmt::format(fmt::runtime(kind_.title), subjects_in_words());
    incident_.cause = fmt::format("{} Seen by {}.", sentence(fact_.text), witnesses_of(causes_));
    incident_.leading_kind = kind_.name;
    incident_.remedy = kind_.remedy;
    if (trouble == kNode) {
      write_outage();
    } else if (trouble == kPath) {
      write_path();
    } else if (trouble == kCongestion) {
      write_congestion();
    } else if (trouble == kLink || trouble == kCutOff) {
      write_parting(trouble);
    } else if (trouble == kDisk && kind_.severity == Severity::kAtRisk) {
      incident_.protection = {"Answers to takes need two of a production's three disks."};
    } else if (causes_.front()->is_an_orderly_stop()) {
      write_stop();
    }
    write_doubts();
    write_recovery();
    write_order();
  }

 private:
  static std::string sentence(const std::string& text) { return text.ends_with('.') ? text : text + '.'; }

  /// Of all of these that have a fact of this one's kind.
  static std::string title_of(Causes effects, const Fact& fact) {
    std::erase_if(effects, [&](const Episode* each) {
      return std::ranges::count(each->facts, fact.kind, &Fact::kind) == 0;
    });
    return fmt::format(fmt::runtime(kind_of(fact.kind).title), in_words(things_of(effects)));
  }

  /// Long names would crowd a title.
  std::string subjects_in_words() const {
    const bool are_outputs =
        kind_.trouble == kOutput || (kind_.trouble >= kFallback && kind_.trouble != kSilence);
    if (things_.size() <= 2 || (!are_outputs && kind_.blame != Blame::kWitness)) return in_words(things_);
    return counted(std::ssize(things_), are_outputs ? "output" : "node");
  }

  /// When protection is judged.
  ShowTime time_of(const Episode& cause) const { return cause.stands ? episodes_.now() : cause.under_way(); }

  void protect(std::string text, bool is_last_spare_gone) {
    if (is_last_spare_gone) incident_.severity = std::max(incident_.severity, Severity::kAtRisk);
    if (std::ranges::count(incident_.protection, text) == 0) incident_.protection.push_back(std::move(text));
  }

  /// The alarms each blame the other end, so none of them is quoted.
  void write_parting(Trouble trouble) {
    const std::string names = in_words(things_);
    incident_.severity = std::max(incident_.severity, Severity::kAtRisk);
    incident_.title = trouble == kLink ? "No link between " + names
                                       : names + (things_.size() > 1 ? " are" : " is") + " cut off";
    incident_.cause = fmt::format(
        "{} Seen by {}.",
        trouble == kLink
            ? fmt::format("No answer on any path between {}, though neither end is down.", names)
            : fmt::format("No answer on any path at {}, from nodes that no other site is known to miss.",
                          names),
        witnesses_of(causes_));
    incident_.remedy = "Check the network and the firewalls between them.";
    if (trouble == kLink && !incident_.costs.empty() &&
        std::ranges::count(story_.effects, kLateness, &Episode::trouble) > 0)
      incident_.remedy.insert(0, "Cut the outputs that it hit to another venue. ");
  }

  /// Only routers note for how long they were stopped, so a count of nodes would be short.
  void write_stop() {
    incident_.is_an_orderly_stop = true;
    if (things_.size() > 2) incident_.title = "The show was stopped: " + in_words(incident_.productions);
    incident_.remedy += " Bookings that fell due meanwhile did not air on their frames.";
  }

  /// The alarm ends with the order, but what the order cost does not.
  void write_order() {
    std::set<std::string> waited;
    for (const FactPtr& fact : incident_.facts) {
      if (fact->kind == "start_needs_order" && incident_.productions.contains(fact->subject))
        waited.insert(fact->subject);
    }
    if (waited.empty()) return;
    incident_.remedy += fmt::format(
        " After an order to start {}, takes, bookings and locks from before this incident may be lost, and "
        "the "
        "as-run log may lack cuts from before it too.",
        in_words(waited));
  }

  void write_congestion() {
    // The alarm says how the gateway hopes to cope, which a cost has proved wrong.
    if (!incident_.costs.empty())
      incident_.cause =
          fmt::format("At least one path to {} seems full, and the outputs were not spared. Seen by {}.",
                      fact_.subject, witnesses_of(causes_));
    const auto has_rival = [&](std::string_view kind) {
      return std::ranges::any_of(story_.rivals, [&](const Episode* rival) {
        return std::ranges::count(rival->facts, kind, &Fact::kind) > 0;
      });
    };
    if (has_rival("path_down")) incident_.cause += " A path was down meanwhile, which left less room.";
    if (!has_rival("path_poor")) return;
    incident_.title += " (or slow ones)";
    incident_.cause +=
        " A path was slow or lossy meanwhile, and a gateway cannot tell a longer route from a queue.";
    incident_.remedy += " If it is not full, call the provider of the slow path.";
  }

  void write_doubts() {
    if (incident_.possible_costs.empty()) return;
    if (!story_.disputed.empty()) {
      incident_.cause += " It may be behind the cost that is told under the venue's full paths.";
    } else if (std::ranges::any_of(incident_.facts,
                                   [](const FactPtr& fact) { return is_covered_stall(*fact); })) {
      incident_.cause += " Both twins were held up within a second, and may have skipped the same frames.";
    }
  }

  /// Whether a node that is missed was running meanwhile, and missed the others in turn.
  bool misses_others() const {
    return std::ranges::any_of(story_.effects, [&](const Episode* effect) {
      return effect->trouble == kCutOff && things_.contains(effect->things.front());
    });
  }

  /// Whether some node at `site` misses each of its routers, so that the site itself is not cut off.
  bool are_routers_missed_at(const std::string& site) const {
    return std::ranges::all_of(causes_, [&](const Episode* cause) {
      return cause->facts.front()->context.role != Role::kRouter ||
             std::ranges::any_of(cause->facts,
                                 [&](const FactPtr& fact) { return first_part(fact->witness) == site; });
    });
  }

  void write_outage() {
    std::map<Role, std::size_t> lost;
    std::set<std::string> sites;
    bool is_needed = false;
    for (const Episode* cause : causes_) {
      const Context& context = cause->facts.front()->context;
      ++lost[context.role];
      sites.insert(first_part(cause->things.front()));
      for (const Team& team : cause->teams_at(time_of(*cause))) protect(team, context.role, time_of(*cause));
      if (context.role == Role::kRouter && cause->teams_at(time_of(*cause)).empty())
        protect_without_seat(*cause);
      else
        is_needed = true;
    }
    const Role role = lost.begin()->first;
    const Context& context =
        (*std::ranges::find(causes_, role,
                            [](const Episode* cause) { return cause->facts.front()->context.role; }))
            ->facts.front()
            ->context;
    const bool is_whole_site = role <= Role::kRouter && sites.size() == 1 && lost[role] >= context.fellows;
    incident_.kind = role == Role::kVenue              ? (is_whole_site ? "venue" : "gateway")
                     : is_whole_site && lost[role] > 1 ? "hub"
                                                       : role_name(role);
    if (fact_.kind == "wrong_secret" || fact_.kind == "wire_version" || fact_.kind == "node_restarted")
      return;
    incident_.cause = fmt::format("No answer on any path from {}, which may be down or cut off. Seen by {}.",
                                  in_words(things_), witnesses_of(causes_));
    if (incident_.kind == "venue") {
      incident_.title = "Venue down: " + *sites.begin();
      incident_.remedy = "Cut away from its cameras. Check its gateway, its power and its uplinks.";
    } else if (incident_.kind == "hub") {
      incident_.title = "All routers down: " + *sites.begin();
      if (!are_routers_missed_at(*sites.begin())) incident_.title += kOrCutOff;
      incident_.remedy = "Check the hub's power, its LAN and its uplinks, and start its routers.";
    } else {
      std::string what(lost.size() > 1 ? "node" : incident_.kind);
      what.front() = static_cast<char>(std::toupper(what.front()));
      incident_.title = fmt::format("{}{} down: {}", what, things_.size() > 1 ? "s" : "", in_words(things_));
      if (role == Role::kReceiver && misses_others()) incident_.title += kOrCutOff;
      incident_.remedy = things_.size() > 1 ? "Start them, or mend their network." : kind_.remedy;
      if (role == Role::kVenue && episodes_.stops_a_team(*causes_.front(), time_of(*causes_.front())))
        incident_.remedy.insert(0, "Both twins are down, so cut away from the venue's cameras. ");
      if (role == Role::kRouter && is_needed) {
        incident_.remedy +=
            lacks_routers_
                ? " A router that has restarted waits for both others, so start every one that is down."
                : " Stop no other router of the same productions meanwhile.";
      }
      if (role == Role::kDesk) incident_.remedy += " Outputs stay on air meanwhile.";
    }
    write_blackout();
    if (const Causes stops = effects_that(&Episode::is_an_orderly_stop); !stops.empty()) {
      incident_.cause += fmt::format(" {} had been stopped in good order.", in_words(things_of(stops)));
      if (incident_.end) incident_.remedy = stops.front()->leading_kind().remedy;
    }
  }

  Causes effects_that(const auto& is_wanted) const {
    Causes effects;
    std::ranges::copy_if(story_.effects, std::back_inserter(effects), is_wanted);
    return effects;
  }

  /// Only routers say that they lost their power. Other nodes may be missed besides.
  void write_blackout() {
    Causes routers;
    std::ranges::copy_if(causes_, std::back_inserter(routers), &Episode::is_a_blackout);
    if (routers.empty()) return;
    const std::string ended =
        fmt::format("{} ended with no orderly stop, as in a power cut.", in_words(things_of(routers)));
    if (fact_.kind != kNodeWasDown) {
      incident_.cause += ' ' + ended;
      return;
    }
    incident_.cause = ended + " The start is when they last noted that they ran.";
    std::set<std::string> others =
        things_of(effects_that([](const Episode* effect) { return effect->trouble == kCrash; }));
    std::erase_if(others, [&](const std::string& node) { return things_.contains(node); });
    if (!others.empty()) {
      const std::string count = counted(std::ssize(others), "other node");
      incident_.cause += fmt::format(" With them went {}.", count);
      if (incident_.kind != "hub") incident_.title += ", with " + count;
    }
    incident_.remedy = kind_.remedy;
  }

  void protect_without_seat(const Episode& cause) {
    protect(cause.things.front() + " holds no production's seat.", false);
    const ShowTime time = time_of(cause);
    const auto later =
        std::ranges::upper_bound(cause.facts.begin() + 1, cause.facts.end(), time, {}, &Fact::start);
    for (const Team& team : (*std::prev(later))->context.reserves) {
      const int spares = episodes_.working({.members = team.standbys}, time);
      protect(fmt::format("{}: {} of 3 routers left, and {}.", team.production, episodes_.working(team, time),
                          spares == 0 ? "no spare" : counted(spares, "spare")),
              false);
    }
  }

  void protect(const Team& team, Role role, ShowTime time) {
    const int spares = episodes_.spares(team, time);
    const int left = episodes_.working(team, time);
    if (role == Role::kRouter && team.production.empty()) {
      protect(spares >= 0 ? "Another carrier goes on making its outputs."
                          : "Some of its outputs have no carrier left.",
              true);
    } else if (role == Role::kRouter) {
      if (!incident_.productions.contains(team.production)) return;
      const bool is_stopped = spares < 0 && episodes_.is_stop_proven(team, time);
      lacks_routers_ = lacks_routers_ || spares < 0;
      incident_.stops_a_production = incident_.stops_a_production || is_stopped;
      const bool has_standby = episodes_.working({.members = team.standbys}, time) > 0;
      protect(fmt::format("{}: {} of 3 routers left, {}.", team.production, left,
                          is_stopped    ? "too few to stay on air"
                          : spares < 0  ? "but no receiver has told of a loss"
                          : has_standby ? "until a spare takes the seat"
                                        : "and no spare"),
              true);
    } else if (role == Role::kDesk) {
      protect(fmt::format("{} of {} left{}.", left, counted(std::ssize(team.members), "desk"),
                          left == 0 ? ", so nobody can cut" : ""),
              left == 0);
    } else if (spares >= 0) {
      protect(fmt::format("The twin {} carries on alone.", role == Role::kVenue ? "gateway" : "receiver"),
              true);
    } else {
      protect(role == Role::kVenue
                  ? "None: no camera of this venue can be aired."
                  : fmt::format("None for the viewers of {}: no twin carries on.", in_words(team.members)),
              true);
    }
  }

  void write_path() {
    // The carrier has failed at the site that all the links share.
    std::set<std::string> shared = things_;
    std::set<std::string> numbers;
    std::int64_t fewest = fact_.context.fellows;
    for (const Episode* cause : causes_) {
      numbers.insert(cause->detail);
      std::erase_if(shared,
                    [&](const std::string& site) { return std::ranges::count(cause->things, site) == 0; });
      fewest = std::min(fewest, sound_paths(*cause));
    }
    if (shared.empty()) shared = things_;
    incident_.subjects = {shared.begin(), shared.end()};
    std::string name = fact_.about == "0" ? "The LAN" : "Path " + fact_.about;
    if (numbers.size() > 1) name = fmt::format("Each of paths {}", fmt::join(numbers, ", "));
    const bool is_one_link = shared.size() == 2 && things_.size() == 2;
    incident_.title =
        fmt::format(fmt::runtime(kind_.title),
                    fmt::format("{} {} {}", name, is_one_link ? "between" : "at", in_words(shared)));
    incident_.cause = fmt::format("At {}: {} Seen by {}.", fact_.witness, fact_.text, witnesses_of(causes_));
    if (fact_.about == "0") return;
    protect(fmt::format("{} of {} sound{}.", fewest, counted(fact_.context.fellows, "path"),
                        fewest <= 1 ? ", and no spare" : ""),
            fewest <= 1);
  }

  std::int64_t sound_paths(const Episode& cause) const {
    std::int64_t sound = 0;
    for (std::uint32_t path = 1; path <= std::min<std::uint32_t>(fact_.context.fellows, kMaxPaths); ++path)
      sound += episodes_.at({kPath, cause.things, std::to_string(path)}, time_of(cause)) == nullptr ? 1 : 0;
    return sound;
  }

  /// The times of an incident that is over may take in far more than its cause.
  void write_aftermath() {
    const ShowTime over = std::ranges::max(causes_, {}, &Episode::end)->end;
    const Causes effects = effects_that([&](const Episode* effect) {
      return effect->end > over + kAtOnce && story_.is_prolonged_by(*effect);
    });
    if (effects.empty()) return;
    const Fact& left = leading_fact(effects, episodes_.now());
    incident_.cause += fmt::format(" That was over after {:.0f} s. The rest of the time: {}.",
                                   to_seconds(over - incident_.start), title_of(effects, left));
  }

  /// An incident may stand when a part or all of its cause is over.
  void write_recovery() {
    if (incident_.end) return write_aftermath();
    const Causes effects = effects_that(
        [&](const Episode* effect) { return effect->stands && story_.is_prolonged_by(*effect); });
    if (causes_.front()->stands || effects.empty()) {
      std::set<std::string> back = things_of(story_.causes);
      std::erase_if(back, [&](const std::string& thing) { return things_.contains(thing); });
      if (!back.empty()) incident_.cause += fmt::format(" It is over for {}.", in_words(back));
      return;
    }
    const Fact& left = leading_fact(effects, episodes_.now());
    incident_.title = fmt::format("{}. Before that: {}", title_of(effects, left), incident_.title);
    incident_.cause += " That is over. " + sentence(left.text);
    incident_.remedy = kind_of(left.kind).remedy;
    incident_.protection.clear();
  }

  const Episodes& episodes_;
  const Story& story_;
  Incident& incident_;
  Causes causes_;
  std::set<std::string> things_;
  const Fact& fact_;
  const Kind& kind_;
  bool lacks_routers_ = false;
};

}  // namespace

void put_into_words(const Episodes& episodes, const Story& story, Incident& incident) {
  Writer(episodes, story, incident).write();
}

std::string cost_in_words(const Incident& incident) {
  std::vector<std::string> parts;
  if (!incident.costs.empty()) parts.push_back(costs_in_words(incident.costs));
  if (!incident.possible_costs.empty()) parts.push_back("perhaps " + costs_in_words(incident.possible_costs));
  if (incident.has_unknown_cost) parts.emplace_back("an unknown number of frames");
  if (parts.empty() && incident.is_an_orderly_stop) return "all of that time off air";
  if (parts.empty() && incident.stops_a_production) return "frames that are told under another incident";
  if (parts.empty() && incident.may_share_a_cost)
    return "perhaps frames that are told under another incident";
  return parts.empty() ? "nothing on air" : fmt::format("{}", fmt::join(parts, ", and "));
}

}  // namespace framelock
