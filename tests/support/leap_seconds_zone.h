#pragma once

#include <gtest/gtest.h>

#include <cstdlib>
#include <ctime>

#include "support/scratch.h"

namespace framelock {

/// While it exists, the process has a time zone that counts a leap second, as tzdata's `right/` ones do.
// NOLINTBEGIN(concurrency-mt-unsafe): no other thread reads the environment.
class LeapSecondsZone {
 public:
  explicit LeapSecondsZone(const Scratch& scratch) {
    const auto number = [](char last) { return std::string(3, '\0') + last; };
    // RFC 8536: a header that counts one leap second, one type and four letters, and then those.
    scratch.write("zone", "TZif" + std::string(24, '\0') + number(1) + number(0) + number(1) + number(4) +
                              std::string(6, '\0') + "UTC" + '\0' + number(100) + number(1));
    if (const char* usual = std::getenv("TZ")) usual_ = usual;
    setenv("TZ", (scratch / "zone").c_str(), 1);
    tzset();
    const std::time_t midnight = 86'400;
    EXPECT_EQ(std::gmtime(&midnight)->tm_sec, 59);
  }
  LeapSecondsZone(const LeapSecondsZone&) = delete;
  LeapSecondsZone& operator=(const LeapSecondsZone&) = delete;
  ~LeapSecondsZone() {
    usual_ ? setenv("TZ", usual_->c_str(), 1) : unsetenv("TZ");
    tzset();
  }

 private:
  std::optional<std::string> usual_;
};
// NOLINTEND(concurrency-mt-unsafe)

}  // namespace framelock
