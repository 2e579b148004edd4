#pragma once

#include "node/node.h"
#include "tally/outlet.h"
#include "tally/tsl.h"
#include "tally/venue_share.h"

namespace framelock {

/// Asks the routers which of this venue's sources are on air, and lights the lamps here. What no router has
/// lately confirmed is dark.
class TallyFollower {
 public:
  explicit TallyFollower(Node& node) : node_(node) {}

  void connect(TallyOutlet& outlet) { outlet_ = &outlet; }
  void on_show(MonoTime now);
  void on_report(MonoTime now, const Message& message);
  MonoTime poll(MonoTime now);
  /// Puts out the lamps that it has lit.
  void darken();
  void report(MonoTime now, Status& status) const;

 private:
  struct Followed {
    MonoTime since;
    std::optional<TallyReport> report;

    bool is_fresh(MonoTime now) const { return report && now < report->asked + kTallyLife; }
  };

  std::set<Id> heard(MonoTime now) const;
  void ask(MonoTime now);
  void light_lamps(MonoTime now);

  Node& node_;
  TallyOutlet* outlet_ = nullptr;
  std::map<Id, Followed> productions_;
  std::map<Address, Displays> listeners_;
  TallyWill will_;
  std::set<Id> hears_;  ///< As it last told the routers.
  TallyRequest twin_;   ///< The newest that a router has passed on.
  MonoTime twin_lapses_ = MonoTime::min();
  MonoTime next_request_;
  MonoTime next_look_;
};

}  // namespace framelock
