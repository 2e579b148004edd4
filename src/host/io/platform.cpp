#include "io/platform.h"

#include "io/crystal_clock.h"
#include "time/rate.h"

namespace framelock {
namespace {

class RealPlatform final : public Platform {
 public:
  MonoTime now() const override { return MonoTime(CrystalClock::now().time_since_epoch()); }
  ShowTime wall() const override {
    const Duration ahead = tai_ahead_of_utc();  // First, since it may have a file to read.
    return ShowTime(std::chrono::system_clock::now().time_since_epoch() + ahead);
  }
  void before_sync() const override {}
};

}  // namespace

const Platform& real_platform() {
  static const RealPlatform platform;
  return platform;
}

}  // namespace framelock
