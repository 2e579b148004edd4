// What probes have shown of the paths to one peer.
#pragma once

#include <algorithm>
#include <array>

#include "link/versions_told.h"
#include "time/time.h"
#include "wire/port.h"

namespace framelock {

/// How closely a link is watched. A link that nobody keeps falls silent.
enum class Attention : std::uint8_t {
  kIdle,    ///< Ready to carry a message at once, with a rough idea of its delays.
  kSteady,  ///< In use, for what a failed path does not harm. One shows within two seconds.
  kActive,  ///< A failed path or peer shows within about 100 ms and a round trip.
};

/// A path is poor when it is this much slower than the slowest that the show file gives.
inline constexpr Duration kPoorExtraDelay = 30ms;

struct PathHealth {
  bool up = false;    ///< Sends succeed, probes come back, and full-size ones are not being dropped.
  Duration delay{};   ///< Half the quickest recent round trip.
  Duration jitter{};  ///< How much longer than `delay` a packet usually takes, at worst.
  Duration way_in{};  ///< How long the latest probe took to come.
  double loss = 0;    ///< On the way to the peer.
  Address address;    ///< The peer's control port, as last seen or else as the show file says.
  /// How long ago it was last known to be up, if it is down only for want of probes.
  Duration silence = Duration::max();

  /// Jitter up to this much is that of any route. More is trouble.
  static constexpr Duration kOrdinaryJitter = 10ms;

  /// A run of loss takes a path's probes for a few tenths of a second. Only a longer silence is surely a cut.
  bool was_just_up() const { return up || silence < 500ms; }
  /// How long a packet takes on a day without trouble.
  Duration ordinary_way() const { return delay + std::min(jitter, kOrdinaryJitter); }
  /// How long it takes now. Probes cannot tell in which direction trouble lies, so each is given half.
  Duration way() const { return (ordinary_way() + delay + jitter) / 2; }
};

struct LinkHealth {
  bool up = false;  ///< On any path.
  /// One way, jitter included, as if the best path were lost, unless that would leave only poor ones. The
  /// show's usual delay until it is measured.
  Duration delay{};
  std::array<PathHealth, kMaxPaths + 1> paths{};  ///< Indexed by Path. Peers in one site use only kLan.
  /// A node answers probes from its start, but drops all media until its clock has locked.
  bool has_time = false;
  VersionsTold versions;        ///< All zero unless it is up.
  bool has_other_show = false;  ///< It is up, and has said that it runs another show file.
};

}  // namespace framelock
