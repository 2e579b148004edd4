#pragma once

#include "media/essence.h"
#include "node/heard.h"

namespace framelock {

/// Whether every sample is at the level of silence. For any other sound, the first few tell.
bool is_silence(const SoundFrame& sound);

/// Meters and copies the sound that is handed on, for the desks that ask.
class SoundTaps {
 public:
  void on_request(MonoTime now, Id desk, SoundRequest request);
  bool is_wanted() const { return !desks_.empty(); }
  /// One frame of PCM.
  void note(Id flow, FrameNumber frame, const SoundFrame& sound);
  /// The reports that are due, by desk.
  std::vector<std::pair<Id, SoundReport>> poll(MonoTime now);

 private:
  struct Asker {
    SoundRequest request;
    MonoTime until;
    SoundReport report;
  };

  std::map<Id, Asker> desks_;
  MonoTime next_meters_;
};

}  // namespace framelock
