// What a desk asks other nodes on demand.
#pragma once

#include <set>

#include "desk/desk.h"

namespace framelock {

/// Every node's Status.
class StatusRound {
 public:
  explicit StatusRound(Node& node) : node_(node) {}

  void gather(MonoTime now, std::function<void(const Statuses&)> done);
  void on_status(Id from, Status status);
  MonoTime poll(MonoTime now);

 private:
  Node& node_;
  Statuses statuses_;
  std::size_t missing_ = 0;
  MonoTime next_try_;
  MonoTime expires_;
  std::vector<std::function<void(const Statuses&)>> waiting_;
};

/// As-run logs, read backwards a page at a time. A router's log has a gap where it was down, so all three are
/// read and merged.
class AsRunFetches {
 public:
  using Done = std::function<void(std::optional<std::vector<AsRun>>)>;

  explicit AsRunFetches(Node& node) : node_(node) {}

  void fetch(MonoTime now, Id production, FrameNumber from, std::size_t most, Done done);
  void on_page(MonoTime now, Id router, const AsRunPage& page);
  MonoTime poll(MonoTime now);

 private:
  using Place = std::pair<FrameNumber, Id>;

  struct Reader {
    Place before{kForever, Id{}};
    std::size_t left = 0;
    MonoTime next_try;
    MonoTime expires;
  };
  struct Fetch {
    Id production{};
    FrameNumber from = 0;
    std::size_t most = 0;
    Done done;
    std::map<Id, Reader> readers;  ///< By router, until it has no more.
    std::map<Place, AsRun> entries;
    std::set<Id> begun;
    std::size_t finished = 0;
  };

  Node& node_;
  std::map<std::uint64_t, Fetch> fetches_;
};

}  // namespace framelock
