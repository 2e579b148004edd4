// Incidents: what went wrong, what it cost, and what to do. They are worked out from facts whenever someone
// asks, so a fact that comes late puts the story right.
#pragma once

#include <set>

#include "incident/stories.h"

namespace framelock {

/// What the viewers of one output lost.
struct Cost {
  std::int64_t frames = 0;
  bool is_estimate = false;  ///< No receiver was there to count them, so they are worked out from the time.
  bool may_be_less = false;  ///< The facts allow far fewer.
  std::int64_t counted = 0;  ///< Of `frames`, those that a receiver is known to have lost.
  std::set<std::string_view> effects;
};

using Costs = std::map<std::string, Cost>;  ///< By output.

struct Incident {
  std::string_view kind;  ///< A fixed word, such as "router".
  std::vector<std::string> subjects;
  Severity severity = Severity::kNotice;
  std::string title;
  std::string cause;
  std::string_view leading_kind;  ///< Of the alarm that the cause quotes.
  std::string remedy;
  std::vector<std::string>
      protection;  ///< What is left. Of an incident that is over, what was left at its start.
  ShowTime start;
  std::optional<ShowTime> end;
  Costs costs;
  Costs possible_costs;           ///< The facts do not say whether it cost these too.
  bool has_unknown_cost = false;  ///< A receiver was down for a time that nobody saw.
  bool may_share_a_cost = false;  ///< It may be why another incident's outputs were slow to come back.
  bool stops_a_production = false;
  bool is_an_orderly_stop = false;  ///< Of a show, so that no receiver counted.
  std::set<std::string> productions;
  Facts facts;  ///< Those of its cause first.

  std::int64_t frames() const;
};

struct IncidentQuery {
  ShowTime since;
  ShowTime until = ShowTime::max();
  std::size_t most = 100;
  /// Only facts of these are told. Without it, all are.
  std::optional<std::set<std::string>> productions;
  /// By name. Facts of a production that was added earlier are not told.
  std::map<std::string, std::uint64_t> least_additions;
};

struct IncidentList {
  /// The worst first: those that stand, then by severity, then by frames lost, and then the newest.
  std::vector<Incident> incidents;
  bool more = false;  ///< Whether some are left out. They are the last in that order.
};

class Incidents {
 public:
  Incidents(const Facts& facts, ShowTime now) : episodes_(facts, now), stories_(find_stories(episodes_)) {}
  Incidents(const Incidents&) = delete;
  Incidents& operator=(const Incidents&) = delete;

  IncidentList find(const IncidentQuery& query) const;

 private:
  Episodes episodes_;
  std::vector<Story> stories_;
};

}  // namespace framelock
