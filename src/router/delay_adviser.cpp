#include "router/delay_adviser.h"

namespace framelock {

void DelayAdviser::Peak::add(MonoTime now, Duration value) {
  if (steps_.empty() || now - steps_.back().first >= step_) steps_.emplace_back(now, value);
  steps_.back().second = std::max(steps_.back().second, value);
  if (steps_.size() > kSteps + 1) steps_.pop_front();
}

std::optional<Duration> DelayAdviser::Peak::get(MonoTime now) const {
  std::optional<Duration> peak;
  for (const auto& [start, value] : steps_) {
    if (now - start < step_ * (kSteps + 1)) peak = std::max(peak.value_or(value), value);
  }
  return peak;
}

void DelayAdviser::add(MonoTime now, Id venue_or_output, Duration delay, const Advice& advice) {
  Subject& subject = subjects_[venue_or_output];
  subject.shortfall.add(now, advice.needed - delay);
  subject.minute.add(now, advice.clean);
  subject.hour.add(now, advice.clean);
}

void DelayAdviser::report(MonoTime now, const Show& show, Status& status) {
  std::erase_if(subjects_, [&](const auto& each) {
    return !show.outputs.contains(each.first) && !show.sites.contains(each.first);
  });
  for (const auto& [id, subject] : subjects_) {
    const Labels::value_type name{show.outputs.contains(id) ? "output" : "venue", show.name_of(id)};
    if (const auto shortfall = subject.shortfall.get(now))
      status.add("slack_seconds", {name}, -to_seconds(*shortfall));
    for (const auto& [over, peak] :
         {std::pair("minute", &subject.minute), std::pair("hour", &subject.hour)}) {
      if (const auto needed = peak->get(now))
        status.add("clean_delay_seconds", {name, {"window", over}}, to_seconds(*needed));
    }
  }
}

}  // namespace framelock
