#include "show/succession.h"

#include "wire/codec.h"

namespace framelock {
namespace {

/// The two may be of different histories, and a production that has ended in either stays ended.
void keep_endings(Pins& pins, const Pins& other) {
  for (const auto& [name, count] : other.endings) pins.endings[name] = std::max(pins.endings[name], count);
}

std::vector<Id> outputs_of(const Show& show) {
  std::vector<Id> ids;
  ids.reserve(show.outputs.size());
  for (const auto& [id, output] : show.outputs) ids.push_back(id);
  return ids;
}

/// Panels have been set up by the later numbers. To them the file is the next after the later one.
void take_numbers(ShowFile& file, const ShowFile& later) {
  const std::filesystem::path origin = LocalSettings{}.origin;
  const KeptDefaults& was = later.pins.defaults;
  if (was.cameras.empty() || why_unreadable(file, origin) || why_unreadable(later, origin)) return;
  const ShowPtr from = read_show({.file = later});
  const ShowPtr to = read_show({.file = file});
  KeptDefaults& now = file.pins.defaults;
  now.cameras = keep_numbers(was.cameras, was.camera_history, to->camera_order);
  now.outputs = keep_numbers(was.outputs, was.output_history, outputs_of(*to));
  now.camera_history = history_after(was.camera_history, *from, was.cameras, now.cameras);
  now.output_history = history_after(was.output_history, *from, was.outputs, now.outputs);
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
  if (newest.number == at_hand.number) return at_hand;
  Version version = at_hand;
  version.number = newest.number;
  Pins& pins = version.file.pins;
  pins.token_series = newest.file.pins.token_series;
  pins.endings = newest.file.pins.endings;
  pins.additions = std::max(pins.additions, newest.file.pins.additions);
  take_numbers(version.file, newest.file);
  return version;
}

std::uint32_t hash_of_endings(std::uint64_t token_series, const std::map<Id, std::uint32_t>& endings) {
  const Buffer bytes = encode(std::pair(token_series, endings));
  return static_cast<std::uint32_t>(XXH3_64bits(bytes.data(), bytes.size()));
}

}  // namespace framelock
