#include "sim/show/engineer.h"

#include "impairment/chance.h"
#include "show/changes/reload.h"

namespace framelock::sim {

Engineer::Engineer(std::uint64_t seed, const std::string& text)
    : first_{.show = ShowId{Chance::bits_at(seed, 0) | 1}, .number = 1, .file = pack_show_text(text)} {
  for (std::uint64_t drawn = 0; std::uint8_t & byte : key_.seed)
    byte = static_cast<std::uint8_t>(Chance::bits_at(seed, ++drawn));
  first_.file.show_key = key_.public_key();
  sign(first_.file);
}

// NOLINTNEXTLINE(performance-unnecessary-value-param): its callers move the text in.
ShowFile Engineer::approve(const Version& in_force, std::string text, Insistence insistence) {
  ShowFile file = pack_show_text(text, &in_force.file);
  file.approval = {.follows = in_force.number, .is_off_air = insistence == Insistence::kOffAir, .by = "sim"};
  file.approval.orders_catalogue = insistence == Insistence::kOrderCatalogue;
  file.approval.is_forced = insistence >= Insistence::kForce;
  if (insistence < Insistence::kForce)
    file.approval.asked = productions_to_ask(*read(in_force), *read_show({.file = file}));
  sign(file);
  return file;
}

const ShowPtr& Engineer::read(const Version& version) {
  ShowPtr& show = shows_[{version.number, digest_of(version.proposed.value_or(version.file))}];
  if (!show) show = read_show(version);
  return show;
}

ShowPtr Engineer::read_alone(const std::string& text) const {
  ShowFile file = pack_show_text(text);
  file.show_key = first_.file.show_key;
  return read_show({.show = first_.show, .file = std::move(file)});
}

}  // namespace framelock::sim
