#pragma once

#include <variant>

#include "incident/fact_log.h"

namespace framelock {

/// What a log gained after one revision, through another.
struct FactPage {
  std::uint64_t run = 0;
  FactLog::Revision after = 0;
  FactLog::Revision through = 0;
  bool is_last = false;
  std::vector<Fact> facts;
  bool is_filled = false;  ///< Its keeper has had all of another's log, so a new disk leaves no hole in it.
};

/// How far a reader has that run's log, with no gap. It is 0 again if the reader restarts.
struct FactReceipt {
  std::uint64_t run = 0;
  FactLog::Revision through = 0;
};

/// Topic::kFacts.
using FactMessage = std::variant<FactPage, FactReceipt>;

/// Spreads facts. Every node sends its own to the keepers and the desks, until each has them. A router sends
/// them all that it knows, which fills a new disk, a new keeper and a desk that has just started.
class FactSync {
 public:
  FactSync(Id self, std::uint64_t run, FactLog& log) : self_(self), run_(run), log_(log) {}

  void set_show(ShowPtr show);
  bool is_keeper(Id node) const { return std::ranges::count(keepers_, node) > 0; }
  /// Whether a keeper that is filled has lately sent the end of its log.
  bool is_complete(MonoTime now) const { return now < complete_until_; }

  /// Call it once a second. With nothing new, only a keeper sends anything.
  std::vector<std::pair<Id, FactMessage>> poll() const;
  /// Returns the reply.
  std::optional<FactMessage> on_message(MonoTime now, Id from, FactMessage message);

 private:
  FactPage page_after(FactLog::Revision revision) const;
  FactReceipt take(MonoTime now, Id from, FactPage page);

  Id self_;
  std::uint64_t run_;
  FactLog& log_;
  ShowPtr show_;
  bool is_router_ = false;
  std::vector<Id> keepers_;
  std::map<Id, FactLog::Revision> readers_;  ///< How far each has this log.
  std::map<Id, FactReceipt> writers_;        ///< How far this node has theirs.
  bool has_read_a_keeper_ = false;
  MonoTime complete_until_ = MonoTime::min();
};

}  // namespace framelock
