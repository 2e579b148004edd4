#include "recorder/container.h"

#include "hand_off/matroska.h"
#include "hand_off/tr07.h"
#include "rtp/media_clock.h"
#include "time/timecode.h"
#include "time/utc.h"

namespace framelock::recorder {
namespace {

using hand_off::Ticks;

class MatroskaContainer final : public Container {
 public:
  MatroskaContainer(const hand_off::Streams& streams, const std::string& source, FrameNumber first)
      : streams_(streams) {
    const Timecode timecode = timecode_of(streams.rate, first);
    file_.tags = {{"TITLE", source},
                  {"TIMECODE", timecode.label()},
                  {"DATE_RECORDED", timecode.date()},
                  {"FIRST_FRAME", std::to_string(first)},
                  {"FRAME_RATE", streams.rate.to_string()},
                  {"FORMAT", streams.layers.at(0).format.to_string()}};
  }

  std::string_view extension() const override { return "mkv"; }

  Buffer header(FrameNumber frames, std::uint64_t index_at) override {
    file_.duration = frames * hand_off::period_of(streams_.rate);
    file_.index_at = index_at;
    return matroska_header(streams_, &file_);
  }

  Bytes add(const hand_off::Frame& frame, std::uint64_t place) override {
    hand_off::Frame timed = frame;
    timed.time = frames_ * hand_off::period_of(streams_.rate);
    timed.sound_time = std::max<Ticks>(timed.time + frame.sound_time - frame.time, 0);
    if (frames_++ % streams_.rate.frames_in(1s) == 0) file_.index.emplace_back(timed.time, place);
    write_matroska(streams_, timed, bytes_);
    return bytes_;
  }

  Buffer index(std::uint64_t end) override {
    std::erase_if(file_.index, [&](const auto& entry) { return entry.second >= end; });
    return matroska_index(file_);
  }

 private:
  const hand_off::Streams& streams_;
  hand_off::MatroskaFile file_;
  FrameNumber frames_ = 0;
  Buffer bytes_;
};

/// It has no tags, so its timestamps are the time of day in UTC.
class Tr07Container final : public Container {
 public:
  Tr07Container(const hand_off::Streams& streams, FrameNumber first)
      : muxer_(streams), period_(hand_off::period_of(streams.rate)) {
    constexpr Ticks kWrap = hand_off::kTicksPerVideoTick << 33;
    hand_off::Tr07Muxer::check(streams);
    const Duration time_of_day = utc_of(streams.rate.capture(first)).time_since_epoch() % 24h;
    // The muxer has each frame shown two periods after its time.
    next_ = kWrap + rtp::ticks_of(time_of_day, hand_off::kTicksPerSecond) - 2 * period_;
  }

  std::string_view extension() const override { return "ts"; }

  Bytes add(const hand_off::Frame& frame, std::uint64_t /*place*/) override {
    hand_off::Frame timed = frame;
    timed.time = next_;
    timed.sound_time += timed.time - frame.time;
    next_ += period_;
    return bytes_ = muxer_.write(timed);
  }

 private:
  hand_off::Tr07Muxer muxer_;
  Ticks period_;
  Ticks next_ = 0;
  Buffer bytes_;
};

}  // namespace

std::unique_ptr<Container> make_container(const hand_off::Streams& streams, const std::string& source,
                                          FrameNumber first) {
  if (streams.is_jpeg_xs()) return std::make_unique<Tr07Container>(streams, first);
  return std::make_unique<MatroskaContainer>(streams, source, first);
}

}  // namespace framelock::recorder
