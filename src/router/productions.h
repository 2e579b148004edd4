// The schedule's side of a router: one member for each production in which it has a seat, or may get one.
#pragma once

#include <memory>
#include <stdexcept>

#include "as_run/log.h"
#include "node/node.h"
#include "router/production/vote_rounds.h"
#include "router/router_plan.h"
#include "router/seat_calls.h"
#include "schedule/ledger_post.h"
#include "schedule/store.h"

namespace framelock {

class CatalogueFounder;
class CatalogueKeeper;
class ProductionMember;
class Usher;

/// Only the node's control thread may use it.
class Productions {
 public:
  Productions(Node& node, CameraOutlook& outlook, schedule::Store& store);
  ~Productions();

  // The router passes these on.

  void on_show(MonoTime now);
  /// Takes Topic::kSchedule, kCommand, kWatch, kHolder, kSightings, kInHand, kAsRun, and those of the
  /// catalogue.
  void on_message(MonoTime now, const Message& message);
  /// Call it several times a second, even with none.
  void on_outcomes(MonoTime now, std::span<const SendOutcome> outcomes);
  /// Throws Replaced when the process must exit.
  MonoTime on_poll(MonoTime now);
  void on_status(MonoTime now, Status& status);
  /// Whether it lacks the right to answer for any production in which it has a seat.
  bool lacks_a_lease(MonoTime now) const;
  void close() { as_run_.close(); }

  /// By production, as of the last poll. `outputs` is never null.
  const std::map<Id, CutList>& cut_lists() const { return cut_lists_; }
  /// Whether any of them has changed since the last call. Ask after each poll.
  bool take_changed() { return std::exchange(changed_, false); }

 private:
  /// Null unless it has a member of that schedule, which is then polled in this turn.
  Usher* usher_of(Id schedule);
  /// Whether this router has a seat there, is to have one, or has been called.
  bool takes_part(MonoTime now, Id schedule);
  void add_members(MonoTime now);
  /// Only the first time that it is asked.
  bool finds_backup(Id production);
  void drop_idle_members(MonoTime now);
  std::size_t slot_bytes() const;
  void poll_member(MonoTime now, Id id, ProductionMember& member);
  /// Empty unless it is about seats or votes. Otherwise whether it made sense.
  std::optional<bool> on_seat_message(MonoTime now, const Message& message);
  /// Empty unless it is about the catalogue or seats. Otherwise whether it made sense.
  std::optional<bool> on_catalogue_message(MonoTime now, const Message& message);
  void tell_adoptions(MonoTime now, Id to);

  Node& node_;
  CameraOutlook& outlook_;
  schedule::Store& store_;
  schedule::LedgerCarrier carrier_;
  AsRunLog as_run_;
  SeatCalls calls_{node_};
  VoteRounds votes_{node_};
  std::set<Id> looked_up_;  ///< The productions of which the store has been searched for a backup.
  std::map<Id, std::unique_ptr<ProductionMember>> members_;
  std::unique_ptr<CatalogueFounder> founder_;
  std::unique_ptr<CatalogueKeeper> keeper_;  ///< If it takes part in the catalogue.
  MonoTime keeper_at_ = MonoTime::min();
  MonoTime drop_at_ = MonoTime::min();
  std::map<Id, CutList> cut_lists_;
  bool changed_ = false;
  std::uint64_t bad_messages_ = 0;
};

/// A newer router has taken this one's name.
struct Replaced : std::runtime_error {
  using std::runtime_error::runtime_error;
};

}  // namespace framelock
