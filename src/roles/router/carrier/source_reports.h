// Gathers what a carrier's frames say of their sources, for the voters, who decide the fallbacks.
#pragma once

#include "router/carrier/messages.h"

namespace framelock {

class SourceReports {
 public:
  /// Call it several times a second, even with none.
  void add(MonoTime now, const Show& show, const Production& production,
           std::span<const SendOutcome> outcomes);
  bool empty() const { return outcomes_.empty(); }
  std::vector<SendOutcome> take() { return std::exchange(outcomes_, {}); }

 private:
  bool is_worth_telling(MonoTime now, const SendOutcome& outcome);

  MonoTime last_added_ = MonoTime::min();
  /// Venues send nothing to a router that has just started or stood still. Until then its repeats say nothing
  /// of a source, unless the flow has since had a picture.
  MonoTime excused_until_;
  std::set<Id> shown_;
  std::vector<SendOutcome> outcomes_;
};

}  // namespace framelock
