#include "node/time_note.h"

#include "wire/codec.h"

namespace framelock {
namespace {

/// Far less than the two minutes for which a saved time is good.
constexpr Duration kSavePeriod = 10s;

}  // namespace

std::optional<Timebase> TimeNote::read() const {
  const std::optional<Buffer> record = records_.get(kRecord);
  return record ? decode<Timebase>(*record) : std::nullopt;
}

void TimeNote::follow(const Timebase& timebase) {
  if (saved_ && timebase.lock == saved_->lock && timebase.mono_origin < saved_->mono_origin + kSavePeriod)
    return;
  saved_ = timebase;
  records_.put(kRecord, encode(timebase), {});
}

}  // namespace framelock
