#pragma once

#include <map>

#include "drill/file/dice.h"

namespace framelock::sim {

/// An event may lengthen a production's delay by this much.
inline constexpr double kMostAddedDelayMs = 80;

/// A small random show, and the names that faults can aim at.
struct RandomShow {
  std::string text;  ///< A drill file's tables, less its expectations and events.
  std::vector<std::string> venues;
  std::vector<std::string> twins;  ///< Gateways and receivers that have one.
  std::vector<std::string> hubs;   ///< Those with routers.
  std::vector<std::string> routers;
  std::vector<std::string> receivers;
  std::vector<std::string> desks;
  std::vector<std::string> productions;
  bool survives_hub = false;  ///< Every production does.
  double delay_ms = 0;
  double copy_mbps = 0;  ///< Of all outputs' pictures, once.
  int mtu = 1500;
  int paths = 4;
  std::vector<std::string> spare_outputs;  ///< Those that may be removed.
  double longest_cut_ms = 0;               ///< With a router dead.
  bool has_operators_at_c = true;
  double spare_ms = 0;  ///< By how much the delay of the last production exceeds `delay_ms`.
  std::map<std::string, double> cascade_delays_ms;  ///< Of the productions that take a cascade.
};

enum class CastKind : std::uint8_t {
  kPlain,
  kFallbacks,   ///< As kPlain, and every production has a fallback.
  kFollowers,   ///< As kPlain, and every production has outputs that follow its first.
  kOneWarmHub,  ///< Every camera is carried, and the delay may have time to spare.
  kHeavy,       ///< One hub, and frames of dozens of packets, so that they are most of its load.
  kBulky,       ///< As kPlain, with frames of so many packets that a line's limit holds some back.
  kCascades,    ///< One or two productions take another's output, and now and then a venue stands in a hub.
  kFarHubs,     ///< Kestrel's rate, delay and paths, and three hubs 80 ms apart.
  /// Hubs at any distances, any of which may be the home. Now and then a second delay, or real frame sizes.
  kWide,
  kManyCameras,  ///< As kWide, with so many cameras that most takes are cold, and none but in bursts.
  kTwoDelays,    ///< As kWide, always with the second delay, and with few cameras to share.
  kSliced,  ///< As kWide, with large frames that come over a period, and little more than the least delay.
};

/// Twins are drawn with dice of their own, so that a show is otherwise the same with them or without.
RandomShow draw_cast(drill::Dice& dice, drill::Dice& twin_dice, CastKind kind, int sound_channels);

}  // namespace framelock::sim
