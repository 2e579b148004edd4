// An Input with no socket, and cameras for it that can be made to misbehave.
#pragma once

#include <gtest/gtest.h>

#include "rtp/in/input.h"
#include "rtp/streams.h"

namespace framelock::rtp {

inline const Address kEncoder = *Address::parse("10.0.0.1:4000");
inline const Address kOtherPort = *Address::parse("10.0.0.1:4002");
inline const Address kOtherMachine = *Address::parse("10.0.0.2:4000");

/// An Input at a venue whose monotonic clock reads as show time.
class Venue {
 public:
  static constexpr Duration kLatency = 10ms;

  explicit Venue(const VideoFormat& format, Timing timing = Timing::kSt2110, Rate show_rate = {})
      : rate(show_rate),
        input("v1/cam1", Input::Use::kPicture,
              {.listen = *Address::parse("239.1.1.1:5004"),
               .format = format,
               .timing = timing,
               .offset = timing == Timing::kArrival ? kLatency : 0s},
              rate, [this](const Picture& picture) {
                EXPECT_FALSE(pictures.contains(picture.frame));
                EXPECT_TRUE(pictures.empty() || pictures.rbegin()->first < picture.frame);
                pictures[picture.frame].assign(picture.bytes().begin(), picture.bytes().end());
                ranges.push_back(picture.packets);
              }) {}

  /// The datagrams arrive one latency after that frame's capture.
  void receive(FrameNumber frame, const Datagrams& datagrams, const Address& from = kEncoder) {
    receive(rate.capture(frame) + kLatency, datagrams, from);
  }
  void receive(ShowTime arrival, const Datagrams& datagrams, const Address& from = kEncoder) {
    now = timebase.mono(arrival);
    for (const Buffer& datagram : datagrams) input.receive(now, timebase, from, datagram);
  }
  void reload(const std::function<void(RtpInput&)>& edit) {
    RtpInput setting = input.setting();
    edit(setting);
    input.change("v1/cam1", setting);
  }

  Status status() const {
    Status status;
    input.report(now, status);
    return status;
  }
  std::vector<std::string> alarms() const {
    std::vector<std::string> alarms;
    for (const Alarm& alarm : status().alarms) alarms.push_back(alarm.kind + ": " + alarm.text);
    return alarms;
  }
  double count(const std::string& name, const std::string& cause) const {
    for (Metric& metric : status().metrics) {
      if (metric.name == name && metric.labels["cause"] == cause) return metric.value;
    }
    return -1;
  }

  Rate rate;
  Timebase timebase{.locked = true, .lock = 1};
  MonoTime now;
  std::map<FrameNumber, Buffer> pictures;
  std::vector<SequenceRange> ranges;
  Input input;
};

inline Datagrams frame_of(const VideoFormat& format, FrameNumber frame, std::uint64_t seed = 0) {
  return Recorder(format).play(frame, {noise_picture(format, frame + seed)});
}

inline Datagrams from_sender(std::uint32_t ssrc, Datagrams datagrams) {
  for (Buffer& datagram : datagrams) store<4>(datagram, 8, ssrc);
  return datagrams;
}

inline Datagrams payloads_of(const Datagrams& datagrams) {
  Datagrams payloads;
  for (const Buffer& datagram : datagrams) {
    const Bytes payload = Packet::parse(datagram)->payload;
    payloads.emplace_back(payload.begin(), payload.end());
  }
  return payloads;
}

/// Puts RTP headers on payloads.
struct Packer {
  Buffer packet(Bytes payload, std::uint32_t timestamp, bool marker, int payload_type = 96) {
    Buffer datagram(12);
    store<2>(datagram, 0, 0x8000 | (marker ? 0x80 : 0) | payload_type);
    store<2>(datagram, 2, sequence++);
    store<4>(datagram, 4, timestamp);
    store<4>(datagram, 8, ssrc);
    append(datagram, payload);
    return datagram;
  }
  Datagrams frame(const Datagrams& payloads, std::uint32_t timestamp) {
    Datagrams datagrams;
    for (const Buffer& payload : payloads)
      datagrams.push_back(packet(payload, timestamp, &payload == &payloads.back()));
    return datagrams;
  }

  std::uint32_t ssrc = 1;
  std::uint16_t sequence = 65'400;
};

}  // namespace framelock::rtp
