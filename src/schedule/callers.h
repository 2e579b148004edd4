#pragma once

#include <map>

#include "schedule/ledger.h"

namespace framelock::schedule {

/// A process that has lately been heard, and is not in a generation with this router.
struct Caller {
  Id node{};
  Standing standing;  ///< From its newest report, like the next five.
  std::uint64_t serial = 0;
  std::vector<Life> has_heard;
  bool wants_ledger = false;
  std::optional<Seats> seats;
  std::vector<Milestone> lineage;
  MonoTime heard;
  std::optional<Ledger> ledger;  ///< The last that this life has sent.
  /// The first and the last report of an unbroken run in which it has committed ticks.
  MonoTime commits_since = MonoTime::min();
  MonoTime committed_at = MonoTime::min();
  std::optional<LedgerLabel> label;  ///< From its newest report.

  bool is_starting() const { return standing.starting.has_value(); }
  bool hears(Life life) const { return std::ranges::count(has_heard, life) > 0; }
  /// It is ready to found a generation, and has taken up no proposal.
  bool offers() const { return is_starting() && standing.closing && !standing.starting->proposal; }
  /// Null unless it has sent that generation's.
  const Ledger* ledger_of(const Generation& generation) const {
    return ledger && ledger->generation == generation ? &*ledger : nullptr;
  }
};

class Callers {
 public:
  void hear(MonoTime now, Id from, const Report& report);
  /// It counts as sent by whichever of that router's processes still gives that label.
  void add_ledger(Id node, const LedgerLabel& label, Ledger ledger);
  /// That process has joined this router's generation.
  void forget(Id node, std::uint64_t process);
  /// Call it before each look. `silence` is the longest gap between the reports of a router that is well.
  void expire(MonoTime now, Duration silence);
  void forget_ledgers();

  /// It leaves out a process that has fallen silent, once another is heard under its name.
  const std::vector<const Caller*>& current() const { return current_; }
  /// Of two machines under one name, always the same.
  const Caller* of(Id node) const;
  const Caller* of(Life life) const;
  /// As of the last `expire`. A caller is remembered for a second longer, so that loss does not hide it.
  bool is_heard(const Caller& caller) const { return caller.heard > heard_after_; }
  /// Whether its generation has gone on for longer than one can that a start has ended.
  bool is_running(const Caller& caller) const;
  std::vector<Life> lives_of(Id node) const;

 private:
  std::map<std::pair<Id, std::uint64_t>, Caller> callers_;  ///< By node and process.
  std::vector<const Caller*> current_;
  MonoTime heard_after_;
};

}  // namespace framelock::schedule
