// Makes a frame of sound a little longer or shorter, while a production's delay glides.
#pragma once

#include "show/sound_format.h"
#include "wire/bytes.h"

namespace framelock::rtp {

/// Returns `count` samples, which begin and end as `samples` do. The frame is played from its start and,
/// shifted, up to its end, and the one fades into the other. So its pitch is kept, it joins its neighbours,
/// and twins make the same bytes. What is not PCM cannot be mixed, and becomes silence.
Buffer stretch_sound(SoundFormat format, Bytes samples, std::size_t count);

}  // namespace framelock::rtp
