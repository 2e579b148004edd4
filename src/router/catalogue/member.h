#pragma once

#include "node/node.h"
#include "router/production/saver.h"
#include "router/usher.h"

namespace framelock {

class AsRunLog;

/// Joins the catalogue's Member to the router's links, disk and clock.
class CatalogueMember {
 public:
  using Entries = std::function<std::vector<catalogue::Entry>()>;

  /// `entries` gives what this router has for the catalogue. It is asked again once those have had their
  /// chance.
  CatalogueMember(Node& node, schedule::Store& store, schedule::LedgerCarrier& carrier, const AsRunLog& log,
                  MonoTime now, Entries entries);

  void on_show(MonoTime now);
  Usher& usher() { return usher_; }
  bool is_saving() const { return saver_.busy(); }
  bool has_just_saved() const { return saver_.has_finished(); }
  /// Draws a ticket for that era, unless it has run, and founds it once `era` has come. Gives the ticket when
  /// that is on disk.
  Ticket begin_era(std::uint64_t number, const std::optional<Era>& era);
  MonoTime poll(MonoTime now);
  void add_status(MonoTime now, Status& status) const;

  const catalogue::State& state() const { return member_.state().catalogue; }
  /// Whether the state is up to date, and on two disks.
  bool is_settled(MonoTime now) const;
  bool waits_for_order(MonoTime now) const;
  /// When that tick was decided.
  static ShowTime time_of(FrameNumber tick);

 private:
  CommandBatch batch_for(FrameNumber tick);
  bool is_superseded() const;
  bool is_running(MonoTime now) const;

  Node& node_;
  Records& records_;
  const AsRunLog& log_;
  Entries entries_;
  schedule::Member member_;
  Saver saver_;
  Production production_;
  FrameNumber offered_ = schedule::kNoTick;  ///< The last tick in which it put entries.
  MonoTime ran_at_;  ///< Or when a new version came, which a catalogue or an order has just made.
  std::uint64_t version_ = 0;
  Usher usher_{node_, member_, catalogue::kRate, Attention::kSteady, ran_at_};
};

}  // namespace framelock
