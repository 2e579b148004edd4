// What a node says of itself. Prometheus, the health check, the desk and the console all read this.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "time/time.h"

namespace framelock {

using Labels = std::map<std::string, std::string>;

/// Named as Prometheus would, less the "framelock_": base units last, and "_total" on counters.
struct Metric {
  std::string name;
  Labels labels;
  double value = 0;
};

/// Something that an engineer should act on. It stands for as long as its cause does.
struct Alarm {
  std::string kind;     ///< A fixed word, such as "path_down".
  std::string subject;  ///< The name of what it concerns.
  std::string text;     ///< The cause, in a sentence.
  std::string about;    ///< What the subject leaves open: a path's number, a camera, or a kind of repeat.
  Duration age{};       ///< How long ago its cause began, if that is known.
};

struct Status {
  std::vector<Metric> metrics;
  std::vector<Alarm> alarms;

  void add(std::string name, Labels labels, double value) {
    metrics.push_back({std::move(name), std::move(labels), value});
  }
  void alarm(std::string kind, std::string subject, std::string text, std::string about = {},
             Duration age = {}) {
    alarms.push_back({std::move(kind), std::move(subject), std::move(text), std::move(about), age});
  }
};

}  // namespace framelock
