#include "show/succession.h"

#include "wire/codec.h"

namespace framelock {
namespace {

/// The two may be of different histories, and a production that has ended in either stays ended.
void keep_endings(Pins& pins, const Pins& other) {
  for (const auto& [name, count] : other.endings) pins.endings[name] = std::max(pins.endings[name], count);
}

/// Panels have been set up by the later numbers. Reading a file fits them to what that file has.
void take_numbers(KeptDefaults& defaults, const KeptDefaults& later) {
  if (later.cameras.empty()) return;
  defaults.cameras = later.cameras;
  defaults.outputs = later.outputs;
  defaults.camera_history = later.camera_history;
  defaults.output_history = later.output_history;
}

}  // namespace

Version newest_of(const Version& at_hand, const std::optional<Version>& noted) {
  if (!noted || noted->number <= at_hand.number) return at_hand;
  Version version = *noted;
  if (at_hand.file.pins.token_series == noted->file.pins.token_series)
    keep_endings(version.file.pins, at_hand.file.pins);
  // Release 6.0.0 noted a version without its stills.
  if (version.file.stills.empty()) version.file.stills = at_hand.file.stills;
  return version;
}

Version taken_back(const Version& at_hand, const std::optional<Version>& noted) {
  const Version newest = newest_of(at_hand, noted);
  Version version = at_hand;
  version.number = newest.number;
  Pins& pins = version.file.pins;
  pins.token_series = newest.file.pins.token_series;
  pins.endings = newest.file.pins.endings;
  pins.additions = std::max(pins.additions, newest.file.pins.additions);
  take_numbers(pins.defaults, newest.file.pins.defaults);
  return version;
}

std::uint32_t hash_of_endings(std::uint64_t token_series, const std::map<Id, std::uint32_t>& endings) {
  const Buffer bytes = encode(std::pair(token_series, endings));
  return static_cast<std::uint32_t>(XXH3_64bits(bytes.data(), bytes.size()));
}

}  // namespace framelock
