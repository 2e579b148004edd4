// When an output, or a sound level, had nothing to show from any replica.
#pragma once

#include "drill/judge/terms.h"

namespace framelock::drill {

class Outages {
 public:
  /// From what reached the receivers.
  static Outages received(const Record& record, Id output) { return {record, output, false}; }
  /// A picture counts even if it left a router and reached nobody.
  static Outages made(const Record& record, Id output) { return {record, output, true}; }

  /// The unbroken runs of those frames that had no picture, in order.
  std::vector<Range<FrameNumber>> among(Range<FrameNumber> frames) const;
  /// The length of the longest of them.
  FrameNumber longest(Range<FrameNumber> frames) const;
  std::optional<FrameNumber> last_picture_before(FrameNumber frame) const;

 private:
  Outages(const Record& record, Id output, bool counts_sent);

  std::vector<FrameNumber> pictures_;  ///< In order.
};

}  // namespace framelock::drill
