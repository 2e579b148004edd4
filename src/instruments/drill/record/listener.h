// Checks the test tones that an output's sound levels carry, as Recorder checks their pictures.
#pragma once

#include "drill/record/lines.h"
#include "media/observer.h"
#include "media/test_tone.h"

namespace framelock::drill {

class Listener {
 public:
  /// What the samples say of themselves. They are intact if each is its source's, to the bit. A frame that is
  /// handed on may begin with a fade if its source has changed, and must never begin with a click.
  /// Empty for silence that stands in for missing sound, unless that is faulty.
  std::optional<Evidence> hear(const Show& show, Id flow, const Playout& playout, bool is_handed_on);

 private:
  struct Before {
    FrameNumber frame = 0;
    Id source{};
    std::int32_t last_word = 0;  ///< Of the first channel.
  };

  std::map<Id, TestTone> tones_;  ///< Also of sounds that a reload has removed.
  std::map<Id, std::string> names_;
  std::map<Id, Before> before_;  ///< By flow.
  Buffer bytes_;
};

}  // namespace framelock::drill
