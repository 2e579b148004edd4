#include "rtp/out/output_counts.h"

#include <fmt/core.h>

namespace framelock::rtp {

void OutputCounts::note_sent(MonoTime now, std::size_t packets, bool taken) {
  (taken ? packets_ : refused_) += packets;
  if (!taken) refused_at_ = now;
}

void OutputCounts::note_late(MonoTime now) {
  ++late_;
  late_at_ = now;
}

void OutputCounts::report(MonoTime now, const std::string& name, const Address& destination,
                          Status& status) const {
  for (const auto& [metric, count] : {std::pair{"rtp_out_frames_total", frames},
                                      {"rtp_out_skipped_frames_total", skipped},
                                      {"rtp_out_late_frames_total", late_},
                                      {"rtp_out_packets_total", packets_},
                                      {"rtp_out_refused_packets_total", refused_}}) {
    status.add(metric, {{"output", name}}, static_cast<double>(count));
  }
  if (now < late_at_ + kAlarmHold) {
    status.alarm(
        "rtp_out_late", name,
        fmt::format("frames of {} were dropped: this receiver was held up while it sent them", name));
  }
  if (now < refused_at_ + kAlarmHold) {
    status.alarm("rtp_out_refused", name,
                 fmt::format("the kernel refuses {}'s packets: check the route to {}, its MTU and its load",
                             name, destination.to_string()));
  }
}

}  // namespace framelock::rtp
