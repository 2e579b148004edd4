// One output at a receiver: frames in, and a paced RTP stream for each layer out.
#pragma once

#include <functional>

#include "node/status.h"
#include "rtp/payload.h"
#include "show/rtp.h"
#include "wire/port.h"

namespace framelock::rtp {

/// ST 2110-10's standard limit on a datagram, less its UDP header.
inline constexpr std::size_t kMaxPacketBytes = 1452;

/// 26 is JPEG's own (RFC 3551). The others have none, and take the first dynamic one.
inline std::uint8_t payload_type_of(Encoding encoding) { return encoding == Encoding::kJpeg ? 26 : 96; }
/// The same at every receiver.
std::uint32_t ssrc_of(std::string_view output, std::size_t layer);

/// Every header follows from the frame's number and its count of packets. So while that count is fixed, all
/// receivers of an output send the same bytes, whenever each started (ST 2022-7).
class Output {
 public:
  /// The share of the period over which a frame is spread.
  static constexpr double kSpread = 0.9;
  /// Packets leave in bursts of up to this many, each of which is one call to the kernel.
  static constexpr std::size_t kBurstPackets = 16;

  /// False if the kernel refused the batch.
  using Send = std::function<bool(const Batch&)>;

  Output(std::string name, VideoFormat format, const std::vector<Address>& layers, Rate rate,
         std::size_t packet_bytes, Send send);

  /// Starts a frame, after sending what is left of the last. There are no `pictures` until the first.
  void play(MonoTime now, FrameNumber frame, bool repeat, std::span<const Bytes> pictures);
  /// Sends what is due, and returns when more will be.
  MonoTime poll(MonoTime now);
  void report(MonoTime now, Status& status) const;

 private:
  struct Layer {
    Address destination;
    std::uint32_t ssrc = 0;
    Packets packets;

    std::uint32_t next_sequence = 0;
    std::size_t sent = 0;
  };

  /// False, with nothing changed, unless there is a picture of the output's format for each layer.
  bool pack(std::span<const Bytes> pictures);
  void stamp(Layer& layer, FrameNumber frame, bool repeat);
  void send_burst(MonoTime now, Layer& layer);

  std::string name_;
  VideoFormat format_;
  Rate rate_;
  Send send_;
  std::vector<Layer> layers_;
  std::optional<FrameNumber> frame_;
  MonoTime began_;

  std::uint64_t frames_ = 0;
  std::uint64_t repeats_ = 0;
  std::uint64_t skipped_ = 0;
  std::uint64_t misfits_ = 0;
  std::uint64_t packets_ = 0;
  std::uint64_t refused_ = 0;
  MonoTime misfit_at_ = MonoTime::min();
  MonoTime refused_at_ = MonoTime::min();
};

}  // namespace framelock::rtp
