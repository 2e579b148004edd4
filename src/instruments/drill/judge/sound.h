// Sound is held to the same promises as pictures, by the same checks.
#pragma once

#include "drill/judge/terms.h"

namespace framelock::drill {

/// What a level is recorded as showing when it has no sound to follow.
inline constexpr std::string_view kNoSound = "silence";

/// A case for the judge in which each sound level is an output of one layer, and each sound a camera.
struct SoundCase {
  Show show;
  Terms terms;
  Record record;
};

/// Moves all that the record has of sound into the case.
SoundCase take_sound(const Show& show, const Terms& terms, Record& record);

}  // namespace framelock::drill
