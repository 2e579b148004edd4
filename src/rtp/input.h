// One RTP stream at a venue: datagrams in, numbered pictures and alarms out.
#pragma once

#include <map>

#include "node/status.h"
#include "rtp/assembler.h"
#include "rtp/numberer.h"
#include "time/timebase.h"

namespace framelock::rtp {

struct SequenceRange {
  std::uint16_t first = 0;
  std::uint16_t end = 0;
};

struct Picture {
  FrameNumber frame = 0;
  Bytes bytes;
  SequenceRange packets;  ///< They tell a decoder of H.264 whether it has missed anything.
};

class Input {
 public:
  /// A new sender is followed once the last has been silent for this long.
  static constexpr Duration kSenderHold = 100ms;
  /// How long an alarm outlasts its cause, and a silence lasts before it is one.
  static constexpr Duration kAlarmHold = 1s;

  enum class Use : std::uint8_t { kPicture, kProxy };
  using Sink = std::function<void(const Picture&)>;

  Input(std::string camera, Use use, RtpInput setting, Rate rate, Sink sink);
  Input(const Input&) = delete;
  Input& operator=(const Input&) = delete;

  void receive(MonoTime now, const Timebase& timebase, Bytes datagram);
  void set_offset(Duration offset);
  const RtpInput& setting() const { return setting_; }
  Labels labels() const;
  void report(MonoTime now, Status& status) const;

 private:
  struct Trouble {
    MonoTime until;
    std::string text;
  };
  struct Counters {
    std::uint64_t packets = 0;
    std::uint64_t bytes = 0;
    std::uint64_t frames = 0;
    std::uint64_t slips = 0;
    std::map<std::string_view, std::uint64_t> dropped_packets{
        {"not_rtp", 0}, {"other_sender", 0}, {"spare", 0}};
    std::map<std::string_view, std::uint64_t> dropped_frames{
        {"incomplete", 0}, {"format", 0}, {"timing", 0}, {"number_used", 0}};
  };

  bool follow_sender(std::uint32_t ssrc);
  void forget_timing();
  void on_broken(const Frame& frame);
  void on_whole(const Frame& frame);
  void check_rate(std::int32_t step_ticks);
  void hold_alarm(std::string_view kind, std::string text);
  bool has_frames(MonoTime now) const { return now < whole_at_ + kAlarmHold; }

  std::string camera_;
  Use use_;
  RtpInput setting_;
  Rate rate_;
  Sink sink_;
  Assembler assembler_;
  Numberer numberer_;

  MonoTime now_;
  Timebase timebase_;
  std::optional<std::uint32_t> ssrc_;
  MonoTime heard_at_ = MonoTime::min();
  MonoTime rival_at_ = MonoTime::min();
  MonoTime whole_at_ = MonoTime::min();
  std::optional<std::uint16_t> after_whole_;  ///< The sequence number that follows the last whole frame.
  std::uint32_t last_timestamp_ = 0;
  FrameNumber last_frame_ = 0;
  std::vector<std::int32_t> steps_;
  Mismatch rate_trouble_;
  Buffer picture_;
  Duration latency_{};
  Counters counters_;
  std::map<std::string_view, Trouble> troubles_;
};

}  // namespace framelock::rtp
