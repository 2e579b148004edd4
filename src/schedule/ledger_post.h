// How ledgers get from one router to another. A short one is enclosed in a report. A long one is encoded once
// and put on the shelf, reports carry its label, and the router that wants it fetches it like any other part.
#pragma once

#include "node/part_exchange.h"
#include "schedule/bulk_budget.h"
#include "schedule/ledger.h"

namespace framelock::schedule {

/// What all the members in one process share.
struct LedgerCarrier {
  Shelf& shelf;
  /// As PartExchange::fetch.
  std::function<std::shared_ptr<const PartFetch>(MonoTime now, Id source, const PartName& part)> fetch;
  std::size_t most_enclosed_bytes = 8 << 10;
  BulkBudget budget{};
  /// A tick that changes a state reads all of it. So routers' own entries, which one event may call for in
  /// every schedule, are spread over ticks.
  BulkBudget changes{};
};

/// A long ledger, which can be fetched for as long as this is held.
struct Parcel {
  LedgerLabel label;
  PartBytes state;
};
using ParcelPtr = std::shared_ptr<const Parcel>;

/// About the size of its encoding, found without reading it all.
std::size_t weight_of(const ScheduleState& state);

/// One member's side of it.
class LedgerPost {
 public:
  /// A label, and the router that has sent it.
  struct Wanted {
    Id source{};
    LedgerLabel label;

    bool operator==(const Wanted&) const = default;
  };

  /// Without a carrier every ledger is enclosed, and nothing waits.
  explicit LedgerPost(LedgerCarrier* carrier) : carrier_(carrier) {}

  /// Whether it may work on one ledger now. It keeps its place in the queue if it asks in each turn.
  bool has_time(MonoTime now);
  void charge(MonoTime now, std::size_t bytes);
  /// Returns when to ask again.
  MonoTime end_turn(MonoTime now);

  /// Whether this router may now put an entry of its own in a slot. A short state never waits.
  bool has_time_to_change(MonoTime now, const ScheduleState& state) const;
  void charge_change(MonoTime now, const ScheduleState& state);

  /// Encloses a short ledger in the report, and gives null.
  ParcelPtr pack(MonoTime now, const Ledger& ledger, Report& report);
  /// Fetches one of these at a time, and the next if that stalls. It gives up any other.
  void want(MonoTime now, const std::vector<Wanted>& ledgers);
  /// The one that has come, if there is time to read it.
  std::optional<std::pair<Wanted, Ledger>> collect(MonoTime now);

  bool is_waiting_for_time() const { return place_ != nullptr; }
  bool has_fetch() const { return fetch_ != nullptr; }
  bool is_fetching(MonoTime now) const { return fetch_ && !fetch_->has_stalled(now); }

 private:
  LedgerCarrier* carrier_;
  BulkBudget::Place place_;
  bool has_asked_ = false;  ///< In this turn.
  std::weak_ptr<const Parcel> last_packed_;
  Wanted fetching_;
  std::shared_ptr<const PartFetch> fetch_;
};

}  // namespace framelock::schedule
