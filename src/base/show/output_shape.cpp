#include "show/output_shape.h"

#include <fmt/format.h>

#include "show/show.h"

namespace framelock {
namespace {

std::uint32_t number_of(Id id) { return static_cast<std::uint32_t>(id); }

/// Disks keep these, so they rest on no struct's layout.
std::uint32_t hash_of(const std::string& text) { return number_of(id_of(text)); }

LevelMark mark_of(const Output& output, const SoundLevel& level) {
  std::string settings =
      fmt::format("{} {} {} {} {}", level.format.to_string(), static_cast<int>(level.follow), level.layer,
                  level.mix, number_of(level.initial));
  for (const Id spare : level.fallback) settings += fmt::format(" {}", number_of(spare));
  LevelMark mark{hash_of(settings)};
  for (const Delivery& delivery : output.deliveries) {
    for (const RtpOutput& rtp : delivery.rtp) {
      if (rtp.flow != level.flow) continue;
      for (const Address& address : rtp.layers)
        mark.addresses.insert(
            hash_of(fmt::format("{} {}", number_of(delivery.receiver), address.to_string())));
    }
  }
  return mark;
}

/// Whether another level of `others` has an address of that level.
bool shares_address(const LevelMark& level, std::size_t place, const std::vector<LevelMark>& others) {
  for (std::size_t other = 0; other < others.size(); ++other) {
    if (other != place &&
        std::ranges::find_first_of(level.addresses, others[other].addresses) != level.addresses.end())
      return true;
  }
  return false;
}

}  // namespace

Sources OutputShape::initial_sources() const {
  Sources sources = initial;
  sources.insert(sources.end(), sound.size(), kFollow);
  return sources;
}

OutputShape shape_of(const Output& output) {
  OutputShape shape{output.initial};
  for (const SoundLevel& level : output.sound) shape.sound.push_back(mark_of(output, level));
  return shape;
}

bool is_same_level(const std::vector<LevelMark>& before, const std::vector<LevelMark>& after,
                   std::size_t place) {
  return place < std::min(before.size(), after.size()) && before[place].settings == after[place].settings &&
         !shares_address(before[place], place, after) && !shares_address(after[place], place, before);
}

bool loses_a_level(const std::vector<LevelMark>& before, const std::vector<LevelMark>& after) {
  for (std::size_t place = 0; place < before.size(); ++place) {
    if (!is_same_level(before, after, place)) return true;
  }
  return false;
}

}  // namespace framelock
