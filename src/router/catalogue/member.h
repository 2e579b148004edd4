#pragma once

#include "node/node.h"
#include "router/production/saver.h"
#include "schedule/member.h"

namespace framelock {

/// Joins the catalogue's Member to the router's links, disk and clock.
class CatalogueMember {
 public:
  using Entries = std::function<std::vector<catalogue::Entry>()>;

  /// `entries` gives what this router has for the catalogue. It is asked again once those have had their
  /// chance.
  CatalogueMember(Node& node, schedule::Store& store, MonoTime now, int place, Entries entries);

  int place() const { return place_; }
  void on_show();
  /// False if the sender is not one of the catalogue's other routers.
  bool on_report(MonoTime now, Id from, const schedule::Report& report);
  void give_order() { member_.give_order(); }
  MonoTime poll(MonoTime now);
  void add_status(MonoTime now, Status& status) const;

  const catalogue::State& state() const { return member_.state().catalogue; }
  /// Whether the state is up to date, and its version is on two disks.
  bool is_settled(MonoTime now) const;
  /// When that tick was decided.
  static ShowTime time_of(FrameNumber tick);

 private:
  CommandBatch batch_for(FrameNumber tick);
  bool is_running(MonoTime now) const;

  Node& node_;
  int place_;
  Entries entries_;
  schedule::Member member_;
  Saver saver_;
  Production production_;
  schedule::Hops usual_hops_{};
  schedule::PerMember<schedule::Hop> links_;
  FrameNumber offered_ = schedule::kNoTick;  ///< The last tick in which it put entries.
  MonoTime ran_at_;
};

}  // namespace framelock
