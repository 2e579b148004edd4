// Makes whole frames of an output's RTP streams, from one receiver or from twins. A lost picture is replaced
// by the one before, and lost samples by silence, so that sound keeps its place.
#pragma once

#include <deque>
#include <functional>

#include "hand_off/frame.h"
#include "hand_off/streams.h"
#include "rtp/in/assembler.h"
#include "rtp/in/leg_aligner.h"

namespace framelock::hand_off {

class Framer {
 public:
  /// A frame goes without a stream that is this far behind another.
  static constexpr Ticks kPatience = kTicksPerSecond / 5;
  /// A timestamp that is further than this from where it was expected has jumped.
  static constexpr Ticks kLongestStep = kTicksPerSecond;

  /// If `output` gives an output's first name, other outputs' packets are passed over. They come when a new
  /// version of the show gives these ports to another.
  Framer(Streams streams, const std::string& output, std::function<void(Frame)> sink);
  Framer(const Framer&) = delete;
  Framer& operator=(const Framer&) = delete;

  /// Streams are numbered with the layers first, and then the sounds.
  void receive(MonoTime arrival, std::size_t stream, std::size_t leg, Bytes datagram);
  /// Every leg must have been read up to `now`.
  void poll(MonoTime now);

  /// Frames in which a picture was repeated or a sample is silence.
  std::uint64_t patched_frames() const { return patched_frames_; }
  /// Frames that were left out, since nothing at all came for over `kLongestStep`.
  std::uint64_t missed_frames() const { return missed_frames_; }

 private:
  struct Lane {
    rtp::LegAligner aligner;
    std::optional<rtp::Assembler> assembler;  ///< A layer's.
    std::optional<std::uint32_t> ssrc;
    std::optional<std::uint32_t> offset;  ///< From its timestamps, in Ticks, to the frames' time.
    std::optional<Ticks> start;           ///< Of what has come whole.
    Ticks end = 0;
    Buffer first_field;
    Ticks first_field_time = 0;
    std::map<Ticks, std::shared_ptr<const Picture>> pictures;
    std::shared_ptr<const Picture> last_picture;
    std::map<std::int64_t, Buffer> samples;  ///< Each packet's, by the number of its first.
    /// By sequence number, the SSRC and timestamp of the last packet that had it.
    std::vector<std::uint64_t> headers = std::vector<std::uint64_t>(1 << 16);
  };

  Ticks time_of(Lane& lane, MonoTime arrival, std::uint32_t stamp);
  void take_field(std::size_t layer, const rtp::Frame& field);
  void take_samples(std::size_t level, MonoTime arrival, const rtp::Packet& packet);
  void hand_on_frames();
  void skip_break();
  Ticks time_of_next() const;
  void hand_on(Ticks time);

  Streams streams_;
  Ticks period_;
  std::function<void(Frame)> sink_;
  std::deque<Lane> lanes_;
  std::optional<std::pair<MonoTime, Ticks>> last_arrival_;
  std::optional<Ticks> next_;
  std::int64_t next_sample_ = 0;
  Ticks sample_phase_ = 0;               ///< The time of sample 0.
  std::uint32_t timestamp_of_zero_ = 0;  ///< Of pictures.
  bool has_handed_on_ = false;
  std::uint64_t patched_frames_ = 0;
  std::uint64_t missed_frames_ = 0;
};

}  // namespace framelock::hand_off
