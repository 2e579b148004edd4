#pragma once

#include "drill/report/report.h"
#include "drill/run/cluster.h"
#include "drill/run/links.h"

namespace framelock::drill {

/// What the nodes and the emulator use, from its making on.
class Meter {
 public:
  Meter(Cluster& cluster, const EmulatedLinks& emulator);

  /// Adds a point to the history, from which a long run's flatness can be judged.
  void sample();
  /// `cores`, `peak_rss_mb`, `nodes` and `history`.
  Report report();

 private:
  struct Reading {
    std::string_view role;
    Usage usage;
    std::uintmax_t store_bytes = 0;
  };
  struct Readings {
    ShowTime at;
    std::map<std::string, Reading> by_name;
  };

  Readings read();
  /// By role: the cores of all its nodes between two readings, and the most of `memory` at any one.
  static std::pair<Report, Report> by_role(const Readings& from, const Readings& to, double Usage::*memory);

  Cluster& cluster_;
  const EmulatedLinks& emulator_;
  Readings first_;
  Readings last_;
  Report history_ = Report::array();
};

}  // namespace framelock::drill
