#pragma once

#include <deque>

#include "router/as_run_coverage.h"
#include "router/as_run_inventory.h"

namespace framelock {

/// Gets from other routers what this one's as-run log lacks, after an outage or on a new, old or corrupt
/// disk. It compares summaries with each peer, a day at a time and newest first, and copies the hours that
/// differ. One step is under way at a time, with a rest between steps, so it never crowds a link or a disk.
class AsRunBackfill {
 public:
  /// As in AsRunDisk, but with the rows that are on their way to it.
  using Summarize = std::function<void(ShowTime until, std::function<void(HourSummaries)> done)>;

  AsRunBackfill(Node& node, AsRunDisk& disk, AsRunInventory& inventory, AsRunCoverage& coverage,
                Summarize summarize)
      : node_(node),
        disk_(disk),
        inventory_(inventory),
        coverage_(coverage),
        summarize_(std::move(summarize)) {}

  void on_reply(Id from, AsRunMessage reply);
  MonoTime poll(MonoTime now);
  void add_status(Status& status) const;

 private:
  struct Hour {
    HourSummaries::key_type key;
    HourSummary summary;  ///< The peer's.
    AsRunQuery rest;
  };
  /// One comparison of the whole log. If the peer falls silent, it later goes on from where it was.
  struct Pass {
    ShowTime end;                       ///< It compares at least the rows before this.
    ShowTime until;                     ///< It has yet to compare what is before this.
    std::optional<AsRunClaims> theirs;  ///< As of the first reply.
    std::deque<Hour> lacking;           ///< Of one day.
  };
  struct Peer {
    std::optional<Pass> pass;
    HourSummaries copied;  ///< Its hours that still differ from this router's, as they were when copied.
    MonoTime visited = MonoTime::min();  ///< When the last visit ended.
    Duration rest{};                     ///< From then to the next.
    bool is_compared = false;            ///< A pass has ended.
    bool is_settled = false;             ///< It has been compared once, or could not be reached.
    bool has_stalled = false;            ///< It can be reached, but has let a visit go unanswered.
  };

  void choose_peer(MonoTime now);
  void visit(MonoTime now, Peer& peer);
  void ask(MonoTime now, Pass& pass);
  void end_visit(MonoTime now, Peer& peer);
  void take_page(Peer& peer, AsRunPage page);
  void take_summaries(Peer& peer, HourSummaries theirs);
  void compare(Peer& peer, const HourSummaries& theirs, const HourSummaries& ours);
  /// For the disk's thread. It runs `job` on the control thread, unless that step has been given up.
  void resume(std::uint64_t step, Duration rest, std::function<void()> job);

  Node& node_;
  AsRunDisk& disk_;
  AsRunInventory& inventory_;
  AsRunCoverage& coverage_;
  Summarize summarize_;
  std::uint64_t edition_ = 0;  ///< Of its own log. `peers_` is about this one.
  std::map<Id, Peer> peers_;
  bool has_peers_ = false;  ///< Whether it has looked for them.
  ShowTime life_start_;     ///< Days before this expire, unless they are inherited.

  std::optional<Id> visiting_;
  MonoTime visit_began_;
  std::uint64_t step_ = 0;
  std::optional<AsRunMessage> asking_;
  int tries_ = 0;
  MonoTime due_ = MonoTime::min();
  std::uint64_t cuts_copied_ = 0;
};

}  // namespace framelock
