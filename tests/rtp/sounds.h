// Sound sources, and a gateway's input for them, with no socket and in simulated time.
#pragma once

#include <cmath>
#include <numbers>

#include "rtp/formats/media_clock.h"
#include "rtp/venue.h"

namespace framelock::rtp {

inline const SoundFormat kStereo{SoundEncoding::kL24, 2};
inline const SoundFormat kMono{SoundEncoding::kL24, 1};
/// In 2027, and 3 s before sound's timestamps wrap.
inline const ShowTime kKickOff{span_of((std::int64_t{20'108} << 32) - 3 * kSampleRate, kSampleRate)};

/// Each byte depends on its sample's number.
inline Buffer noise_samples(const SoundFormat& format, std::int64_t first, std::size_t count) {
  Buffer samples(count * format.sample_bytes());
  auto byte = static_cast<std::uint64_t>(first) * format.sample_bytes();
  for (std::uint8_t& each : samples) each = static_cast<std::uint8_t>(byte++ * 0x9e3779b97f4a7c15 >> 56);
  return samples;
}

/// Of L24's first channel, where full scale is 1.
inline double level_at(Bytes samples, const SoundFormat& format, std::size_t sample) {
  return static_cast<std::int32_t>(load<3>(samples, sample * format.sample_bytes()) << 8) / 0x1p31;
}

struct Datagram {
  ShowTime sent;
  Buffer bytes;
};

/// It starts at kick-off, and sends each burst as soon as its last sample has been captured.
struct Microphone {
  Datagram next() {
    const std::int64_t burst_end = (sample / burst + 1) * burst;
    const auto count = static_cast<std::size_t>(std::min(packet_samples, burst_end - sample));
    Buffer samples =
        signal ? Buffer(count * format.sample_bytes()) : noise_samples(format, first + sample, count);
    for (std::size_t index = 0; signal && index < count; ++index) {
      const double level = signal(static_cast<double>(sample + index) / rate);
      store<3>(samples, index * format.sample_bytes(), std::lround(level * 0x1p23));
    }
    const auto timestamp = static_cast<std::uint32_t>(first + sample);
    sample += static_cast<std::int64_t>(count);
    return {kKickOff + from_seconds(static_cast<double>(burst_end) / rate),
            packer.packet(samples, timestamp, false, 97)};
  }

  SoundFormat format = kStereo;
  double rate = kSampleRate;                                                      ///< In truth.
  std::int64_t first = ticks_of(kKickOff.time_since_epoch() + 1ns, kSampleRate);  ///< Its first timestamp.
  std::int64_t packet_samples = 48;
  std::int64_t burst = packet_samples;
  /// Of the first channel, by true seconds since kick-off. Without one, it sends `noise_samples`.
  std::function<double(double)> signal;
  Packer packer;
  std::int64_t sample = 0;
};

class SoundGateway {
 public:
  SoundGateway(const SoundFormat& format, Timing timing, Rate show_rate = {}, Duration offset = {},
               std::shared_ptr<Pairing> pairing = nullptr)
      : rate(show_rate),
        input(
            "v1/mix", Input::Use::kSound, {.format = format, .timing = timing, .offset = offset}, rate,
            [this](const Picture& sound) { sink(sound); }, std::move(pairing)) {}

  void receive(ShowTime arrival, Bytes datagram, const Address& from = kEncoder) {
    now = std::max(now, timebase.mono(arrival));
    input.receive(now, timebase, from, datagram);
  }
  void listen(Microphone& microphone, Duration until) {
    while (timebase.show(now) < kKickOff + until) {
      const Datagram datagram = microphone.next();
      receive(datagram.sent, datagram.bytes);
    }
  }
  std::vector<std::string> alarms() const {
    Status status;
    input.report(now, status);
    std::vector<std::string> alarms;
    for (const Alarm& alarm : status.alarms) alarms.push_back(alarm.kind + ": " + alarm.text);
    return alarms;
  }
  /// Between the first frame and the last.
  FrameNumber missing() const {
    return frames.rbegin()->first - frames.begin()->first + 1 - static_cast<FrameNumber>(frames.size());
  }
  /// When that sample of that frame was captured, in seconds since kick-off.
  double instant(FrameNumber frame, std::size_t sample) const {
    return to_seconds(
        ShowTime(span_of(first_sample(rate, frame) + static_cast<std::int64_t>(sample), kSampleRate)) -
        kKickOff);
  }

  Rate rate;
  Timebase timebase{.locked = true, .lock = 1};
  MonoTime now;
  std::map<FrameNumber, Buffer> frames;
  Input::Sink sink = [this](const Picture& sound) {
    frames[sound.frame].assign(sound.bytes().begin(), sound.bytes().end());
  };
  Input input;
};

}  // namespace framelock::rtp
