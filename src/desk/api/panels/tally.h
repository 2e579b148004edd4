#pragma once

#include "desk/api/api_context.h"
#include "desk/api/view_events.h"
#include "tally/sender.h"
#include "tally/tsl.h"

namespace framelock {

/// Tells each listener of a change at once, and of every lamp again each second.
class Tally {
 public:
  Tally(ApiContext& context, Node& desk);

 private:
  struct Listener {
    ShowPtr show;
    std::set<Id> productions;  ///< In that show: its own, and those that they take outputs of.
    bool has_cascade = false;
    std::optional<MonoTime> first_heard;  ///< When one of them was first live.
    bool is_starting = true;
    bool is_in_doubt = false;  ///< It shares its lamps, and one of them is not live.
    ViewEvents lookout;
    Displays displays;
  };

  void update();
  void ask_other_desks(MonoTime now);
  /// Whether each of these desks has lately said that it does not hear that production.
  bool have_lost(const std::vector<Id>& desks, const std::string& production, MonoTime now) const;
  void tell_changes(const Snapshot& snapshot, const TallyConfig& config, Listener& listener);

  ApiContext& context_;
  std::shared_ptr<TallySender> sender_ = std::make_shared<TallySender>("desk_tally_packets_total");
  std::map<Address, Listener> listeners_;
  /// The productions that are live at each desk that answered, by name.
  std::map<Id, std::set<std::string>> live_at_;
  MonoTime answers_lapse_ = MonoTime::min();
  MonoTime next_ask_ = MonoTime::min();
};

}  // namespace framelock
