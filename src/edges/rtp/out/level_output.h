// One sound or data level at a receiver: frames in, and a paced RTP stream out.
#pragma once

#include <deque>

#include "rtp/out/output.h"
#include "show/sound_format.h"

namespace framelock::rtp {

inline constexpr std::uint8_t kSoundPayloadType = 97;
inline constexpr std::uint8_t kDataPayloadType = 100;

/// How long after its capture a frame is stamped, and the next frame. They differ while a delay glides.
struct StampLead {
  Duration own{};
  Duration next = own;
};

class LevelOutput {
 public:
  /// `name` is the level's, such as "world/out1/sound1".
  LevelOutput(std::string name, const Address& destination, Rate rate, Output::Send send);
  virtual ~LevelOutput() = default;

  /// Takes the frame whose period begins at `start`.
  void play(MonoTime start, FrameNumber frame, Bytes content, StampLead stamp_lead = {});
  /// Sends what is due, and returns when the next packet is.
  MonoTime poll(MonoTime now);
  /// As Output::rename.
  void rename(std::string name) { name_ = std::move(name); }
  void report(MonoTime now, Status& status) const { counts_.report(now, name_, destination_, status); }

 protected:
  virtual void pack(MonoTime start, FrameNumber frame, Bytes content) = 0;
  /// Returns the packet, for its payload to be added. It is dropped if it has not left by `deadline`.
  Buffer& add_packet(MonoTime due, MonoTime deadline, Header header);

  const Rate rate_;
  StampLead stamp_lead_;

 private:
  struct Waiting {
    MonoTime due;
    MonoTime deadline;
    FrameNumber frame = 0;
    Buffer datagram;
  };

  std::string name_;
  Address destination_;
  std::uint32_t ssrc_;
  Output::Send send_;
  std::deque<Waiting> waiting_;
  std::optional<FrameNumber> frame_;
  std::optional<FrameNumber> late_frame_;
  OutputCounts counts_;
};

/// ST 2110-30 and -31. Packet n is stamped n times its length since the epoch, and has sequence
/// number n. So all receivers send the same bytes, whenever each started (ST 2022-7).
class SoundOutput final : public LevelOutput {
 public:
  SoundOutput(std::string name, const Address& destination, Rate rate, Output::Send send, SoundFormat format,
              int packet_samples)
      : LevelOutput(std::move(name), destination, rate, std::move(send)),
        format_(format),
        sample_bytes_(static_cast<std::int64_t>(format.sample_bytes())),
        packet_samples_(packet_samples) {}

 private:
  void pack(MonoTime start, FrameNumber frame, Bytes samples) override;

  SoundFormat format_;
  std::int64_t sample_bytes_;
  std::int64_t packet_samples_;
  Buffer held_;  ///< The last frame's samples that did not fill a packet.
  std::optional<std::int64_t> next_sample_;
};

/// ST 2110-40. A frame's data is mostly one packet, or one for each field.
class DataOutput final : public LevelOutput {
 public:
  /// A twin fills each frame up to the most packets with empty ones, so that their sequence numbers follow
  /// from the frame's number alone.
  DataOutput(std::string name, const Address& destination, Rate rate, Output::Send send,
             AncillaryFormat format, bool is_twin)
      : LevelOutput(std::move(name), destination, rate, std::move(send)),
        fields_(format.fields),
        is_twin_(is_twin) {}

  /// Its receiver has been given a twin. It keeps to that numbering if the twin is removed again.
  void become_twin();
  /// Before its first frame: goes on from the sequence numbers of another of its level.
  void number_as(const DataOutput& other);

 private:
  void pack(MonoTime start, FrameNumber frame, Bytes grain) override;

  int fields_;
  bool is_twin_;
  std::uint32_t extra_packets_ = 0;
};

}  // namespace framelock::rtp
