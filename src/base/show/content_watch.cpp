#include "show/content_watch.h"

#include "show/setting.h"

namespace framelock {

ContentWatch read_content_watch(const Setting& table, ContentWatch inherited) {
  const auto read = [&](const char* key, Duration otherwise) {
    return table[key].milliseconds(0s, 1h, otherwise);
  };
  return {read("black_ms", inherited.black), read("frozen_ms", inherited.frozen),
          read("silent_ms", inherited.silent), table["fallback"].flag(inherited.counts_as_lost)};
}

}  // namespace framelock
