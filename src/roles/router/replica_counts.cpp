#include "router/replica_counts.h"

namespace framelock {
namespace {

constexpr Duration kAlarmHold = 5s;
constexpr std::array kLabels{"picture", "repeat", "unsealed", "late", "spared"};

}  // namespace

void ReplicaCounts::add(MonoTime now, const SendOutcome& aired) {
  Counts& counts = outputs_[aired.output];
  counts.frames.at(static_cast<std::size_t>(aired.how)) += aired.frames;
  if (aired.how == SendResult::kPicture || aired.how == SendResult::kSpared)
    counts.first_picture = std::min(counts.first_picture, aired.frame);
  // The frames before the first picture were captured before they could be asked for.
  if (aired.how != SendResult::kRepeat || aired.frame < counts.first_picture) return;
  counts.missing_camera = aired.missing_camera;
  counts.missing_until = now + kAlarmHold;
}

void ReplicaCounts::report(MonoTime now, const Show& show, Status& status) const {
  for (const auto& [id, counts] : outputs_) {
    const Output* output = lookup(show.outputs, id);
    if (output == nullptr) continue;
    for (std::size_t how = 0; how < kLabels.size(); ++how) {
      status.add("replica_frames_total", {{"output", output->name}, {"kind", kLabels[how]}},
                 static_cast<double>(counts.frames[how]));
    }
    if (now < counts.missing_until) {
      const std::string camera = show.name_of(counts.missing_camera);
      status.alarm("camera_late", output->name,
                   "Frames of " + camera + " did not reach this replica in time.", camera);
    }
  }
}

}  // namespace framelock
