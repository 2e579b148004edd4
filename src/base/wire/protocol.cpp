#include "wire/protocol.h"

#include <fmt/core.h>

namespace framelock {

std::optional<std::string> Release::why_unfit(Protocol in_use) const {
  if (in_use > newest) {
    return fmt::format(
        "release {} is too old: the show uses protocol {}, and it speaks none after {}. Install the release "
        "that the other nodes run",
        name, in_use, newest);
  }
  if (in_use < oldest) {
    return fmt::format(
        "release {} is too new: the show uses protocol {}, and it speaks none before {}. Upgrade to the "
        "release between first, and run `framelock upgrade --finish`",
        name, in_use, oldest);
  }
  return std::nullopt;
}

const Release& this_release() {
  static constexpr Release kRelease{.name = FRAMELOCK_VERSION, .oldest = 1, .newest = 1};
  return kRelease;
}

}  // namespace framelock
