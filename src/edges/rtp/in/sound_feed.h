// One sender's sound (ST 2110-30 and -31), cut into the show's frames.
#pragma once

#include <deque>
#include <map>

#include "rtp/formats/coded_sound.h"
#include "rtp/in/feed.h"
#include "rtp/in/resampler.h"
#include "rtp/in/sample_counter.h"
#include "rtp/in/sample_rate_meter.h"
#include "rtp/in/sample_ring.h"
#include "rtp/in/steering.h"

namespace framelock::rtp {

/// A locked source's samples go into the frame that their timestamps name, untouched. Any other's are
/// resampled along a course. A frame that lacks a sample is dropped whole, so that a twin's can stand in for
/// it, or a receiver fade round it. Sound whose rate is in doubt is held, and goes on late if the doubt
/// clears.
class SoundFeed final : public Feed {
 public:
  /// How long a missing packet is waited for, once the rest of its frame is due.
  static constexpr Duration kPatience = 10ms;

  SoundFeed(Setup setup, SoundFormat format, Timing timing, int ntp_extension);

  void carry_on_from(const Feed& former, const Packet& first) override;
  bool add(const Packet& packet) override;
  MonoTime due() const override { return waits_.empty() ? kNever : waits_.begin()->second; }
  void give_up() override { make_frames_until(0); }

 private:
  struct Previous {
    std::uint16_t sequence = 0;
    std::uint32_t timestamp = 0;
    std::size_t bytes = 0;
  };
  /// The packet that says most of the source's clock, among those of about one burst.
  struct Block {
    ShowTime began;
    ShowTime arrival;  ///< Less the packet's length, so that it is that of its first sample.
    std::uint32_t timestamp = 0;
    std::optional<std::uint64_t> ntp;
  };

  bool set_aside(const Packet& packet);
  bool take(Packet packet);
  void hold(const Packet& packet);
  bool use(const Packet& packet);
  void check_format(const Packet& packet);
  void time(ShowTime now, const Block& packet);
  void read_clock(ShowTime now, const Block& block);
  std::optional<SamplePosition> lead_at(std::int64_t sample) const;
  void make_frames(ShowTime now, std::uint32_t timestamp);
  void make_frames_until(std::int64_t reached);
  bool make_frame(FrameNumber frame);
  void lose_frame();

  SoundFormat format_;
  bool is_locked_;
  int ntp_extension_;

  std::optional<std::uint8_t> payload_type_;
  std::vector<StoredPacket> others_;  ///< Of another type, since the last of the sound's own.
  std::optional<Previous> previous_;
  int misfits_ = 1;  ///< Packets in a row whose size has not been borne out by the next one's timestamp.
  bool repeats_timestamps_ = false;
  MonoTime misfit_at_ = MonoTime::min();

  SampleCounter counter_;
  SampleRateMeter meter_;
  std::optional<Block> block_;
  Steering steering_;
  bool is_guided_ = false;  ///< The course has been settled with any twin.
  bool has_slipped_ = false;

  std::deque<StoredPacket> held_;  ///< Since its rate came into doubt.
  std::size_t held_bytes_ = 0;
  MonoTime doubted_at_;

  SampleRing ring_;
  FrameNumber next_frame_ = 0;
  std::map<FrameNumber, MonoTime>
      waits_;                ///< The frames that the stream has passed, and when each is given up.
  bool is_running_ = false;  ///< The frames before the next one were not the start of the stream.
  std::pair<FrameNumber, SamplePosition> last_end_;  ///< Of the last that was resampled.
  Buffer window_;
  std::optional<Resampler> resampler_;
  CodedSound coded_{format_};
};

}  // namespace framelock::rtp
