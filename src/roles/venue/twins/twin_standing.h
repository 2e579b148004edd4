#pragma once

#include "media/subscription.h"

namespace framelock {

/// What the routers have said of a gateway's twin, apart from its streams.
struct TwinStanding {
  /// A gateway sends nothing once it has had no news for this long, since the lead may have passed or a table
  /// have changed. By then it has no subscriptions either.
  static constexpr Duration kNewsLife = kSubscriptionLapse;
  /// What the twin has said holds for this long.
  static constexpr Duration kWordLife = 2500ms;

  bool is_alone = true;  ///< It has no twin, or the routers do not yet know of one.
  bool is_first = true;
  ShowTime routers_said;
  ShowTime twin_said;
  bool is_gone = false;    ///< No router hears it tell the time.
  bool is_ailing = false;  ///< Most routers hear it far worse than they do this gateway.
  ShowTime heard;          ///< When the latest of this came.
  /// Routers tell a gateway that lacks the show's time as they do any other, but its twin heeds nothing that
  /// it says.
  bool lacks_time = false;
  bool twin_lacks_time = false;

  bool has_news(ShowTime now) const { return is_alone || std::chrono::abs(now - routers_said) <= kNewsLife; }
  bool knows_twin(ShowTime now) const { return is_alone || is_gone || now - twin_said <= kWordLife; }
};

}  // namespace framelock
