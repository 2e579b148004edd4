// What a replica sends for a shuffled level: a list of picks, and then the grains of the sounds that they
// name, unopened. A receiver picks the samples. The list travels with the frame, so twins make the same
// samples whichever version of the show each has.
#pragma once

#include <map>

#include "media/essence.h"
#include "media/grain.h"

namespace framelock {

/// `sounds` may lack some, whose channels will be silent. Null if the pool is at its limit.
GrainPtr bundle_sounds(const std::shared_ptr<SymbolPool>& pool, Id source,
                       const std::vector<ChannelPick>& picks, const std::map<Id, GrainPtr>& sounds);

/// If `grain` is a bundle, makes it a sound of that many samples, in that PCM. Returns the picks that it
/// could not make, and so left silent.
std::vector<ChannelPick> pick_channels(Buffer& grain, SoundEncoding encoding, std::size_t samples);

}  // namespace framelock
