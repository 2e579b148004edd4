// A timecode and a date are either refused, or name a frame that has that very label on that day.
#include <cstdlib>
#include <stdexcept>

#include "time/timecode.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace framelock;
  const std::string text(data, data + size);
  const std::size_t space = text.find(' ');
  for (const char* fps : {"25", "29.97", "59.94", "23.976", "120"}) {
    const Rate rate = Rate::parse(fps).value();
    try {
      const std::string label = text.substr(space + 1);
      const Timecode next = timecode_of(rate, frame_labelled_next(rate, label, 90'000'000'000));
      const auto day = parse_date(text.substr(0, space));
      const Timecode named = timecode_of(rate, frame_labelled(rate, label, day));
      if (named.day != day || named.label() != next.label() || parse_date(named.date()) != day) std::abort();
    } catch (const std::invalid_argument&) {
      continue;
    }
  }
  return 0;
}
