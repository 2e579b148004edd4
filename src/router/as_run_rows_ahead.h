#pragma once

#include <deque>

#include "router/as_run_first_sights.h"

namespace framelock {

/// A schedule that has been wound back runs into the rows that it left in the log. This reads one
/// production's log a little ahead of the schedule, and hands each row over as the schedule passes it.
class RowsAhead {
 public:
  RowsAhead(Node& node, FirstSights::Read read, std::string production)
      : node_(node), read_(std::move(read)), production_(std::move(production)) {}

  /// The rows up to that time that it has not given yet. It begins with the schedule's history.
  std::vector<AsRun> pass(MonoTime now, ShowTime time);

 private:
  struct Reading {
    std::optional<AsRunPlace> reached;
    std::deque<AsRun> rows;
    MonoTime next_read = MonoTime::min();
  };

  void read(MonoTime now, ShowTime time);

  Node& node_;
  FirstSights::Read read_;
  std::string production_;
  std::shared_ptr<Reading> reading_ = std::make_shared<Reading>();  ///< A read may outlive this object.
};

}  // namespace framelock
