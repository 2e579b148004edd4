#pragma once

#include "as_run/disk.h"
#include "as_run/peers.h"

namespace framelock {

/// Rows that this router lacks, and that one has.
struct Wanted {
  Id router{};
  RowRange range;
  ShowTime last_time;
  bool is_inherited = false;
};

/// Copies ranges of rows from other routers. One is under way at a time, with a rest between them, so it
/// never crowds a link or a disk.
class Copier {
 public:
  Copier(Node& node, AsRunDisk& disk, LogPeers& peers) : node_(node), disk_(disk), peers_(peers) {}

  /// Whether it could begin another.
  bool is_free(MonoTime now) const { return !asking_ && !is_saving_ && now >= due_; }
  /// Begins on the newest of these, from a router that has not just failed if there is one.
  void copy(MonoTime now, std::span<const Wanted> wanted);
  void on_answer(Id router, std::uint64_t number, std::vector<AsRun> rows);
  MonoTime poll(MonoTime now);
  std::uint64_t rows_copied() const { return rows_copied_; }

 private:
  struct Asking {
    Wanted wanted;
    std::uint64_t number = 0;
    int tries = 0;
  };

  Node& node_;
  AsRunDisk& disk_;
  LogPeers& peers_;
  std::optional<Asking> asking_;
  bool is_saving_ = false;
  std::map<Id, MonoTime> failed_at_;
  MonoTime due_ = MonoTime::min();
  std::uint64_t rows_copied_ = 0;
};

}  // namespace framelock
