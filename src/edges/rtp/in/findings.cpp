#include "rtp/in/findings.h"

#include "rtp/formats/payload.h"

namespace framelock::rtp {

std::string_view Findings::Finding::alarm_kind() const {
  if (cause == Cause::kTiming) return "rtp_timing";
  if (cause == Cause::kRate) return "rtp_rate";
  return cause == Cause::kLoss ? "rtp_loss" : "rtp_format";
}

void Findings::note(MonoTime now, Cause cause, std::string text) {
  if (cause == Cause::kFormat && text == kInterlaced) cause = Cause::kInterlace;
  notes_[cause] = {now + kAlarmHold, std::move(text)};
}

void Findings::note_loss(MonoTime now) {
  note(now, Cause::kLoss, "is losing packets on the venue's own network, and so whole frames");
}

bool Findings::stands(MonoTime now, Cause cause) const {
  const auto note = notes_.find(cause);
  return note != notes_.end() && now < note->second.until;
}

std::vector<Findings::Finding> Findings::standing(MonoTime now) const {
  std::vector<Finding> found;
  for (const auto& [cause, note] : notes_) {
    // Fields are not frames, so their rate says nothing.
    if (now >= note.until || (cause == Cause::kRate && stands(now, Cause::kInterlace))) continue;
    Finding finding{cause, note.text};
    if (found.empty() || found.back().alarm_kind() != finding.alarm_kind())
      found.push_back(std::move(finding));
    if (cause == Cause::kOtherMedia) break;
  }
  return found;
}

}  // namespace framelock::rtp
