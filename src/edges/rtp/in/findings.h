// What has lately been found wrong with one sender's stream.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "time/time.h"

namespace framelock::rtp {

/// How long an alarm outlasts its cause, and a silence lasts before it is one.
inline constexpr Duration kAlarmHold = 1s;

class Findings {
 public:
  /// Each explains those below it that raise the same kind of alarm, and the first explains them all.
  enum class Cause : std::uint8_t {
    kOtherMedia,  ///< Sound for video, or another encoding.
    kInterlace,
    kFormat,
    kMarker,
    kMalformed,
    kTiming,
    kRate,
    kLoss,
  };
  struct Finding {
    Cause cause{};
    std::string text;  ///< A clause that follows the source's name.

    std::string_view alarm_kind() const;
  };

  void note(MonoTime now, Cause cause, std::string text);
  void note_loss(MonoTime now);

  bool is_other_media(MonoTime now) const { return stands(now, Cause::kOtherMedia); }
  /// At most one for each kind of alarm.
  std::vector<Finding> standing(MonoTime now) const;

 private:
  struct Note {
    MonoTime until;
    std::string text;
  };

  bool stands(MonoTime now, Cause cause) const;

  std::map<Cause, Note> notes_;
};

}  // namespace framelock::rtp
