// The show file's `watch`: how long a source may be black, frozen or silent.
#pragma once

#include "time/time.h"

namespace framelock {

class Setting;

/// A time of zero turns that check off.
struct ContentWatch {
  Duration black = 5s;
  Duration frozen = 30s;
  Duration silent = 30s;
  /// The gateway stops sending such a source, so that its outputs fall back. Off by default, since black or
  /// silence may be meant. Turn it on where nobody watches the output (journal/small-gallery-things.md).
  bool counts_as_lost = false;

  bool operator==(const ContentWatch&) const = default;
};

/// Keys that are left out stay as `inherited` has them.
ContentWatch read_content_watch(const Setting& table, ContentWatch inherited);

}  // namespace framelock
