// Sound out, and ancillary data in and out.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "media/essence.h"
#include "media/grain.h"
#include "rtp/formats/ancillary.h"
#include "rtp/in/data_feed.h"
#include "rtp/out/level_output.h"
#include "rtp/sounds.h"

namespace framelock::rtp {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

const Rate kNtsc{60'000, 1001};

/// A receiver whose clock reads as show time, and which hands each frame on at its capture.
template <class Level>
class Wire {
 public:
  template <class... Arguments>
  explicit Wire(Rate rate, Arguments... arguments)
      : rate_(rate),
        output(
            "world/out1/level", kEncoder, rate,
            [this](const Batch& batch) {
              sent.push_back({ShowTime(now_.time_since_epoch()), {batch.bytes.begin(), batch.bytes.end()}});
              return true;
            },
            arguments...) {}

  void play(FrameNumber frame, Bytes content, Duration late = {}) {
    const MonoTime start(rate_.capture(frame).time_since_epoch());
    output.play(start, frame, content, stamp_lead);
    for (MonoTime due = start + late; due != kNever; due = output.poll(now_ = due)) {
    }
  }
  std::map<std::uint32_t, Buffer> by_sequence() const {
    std::map<std::uint32_t, Buffer> packets;
    for (const Datagram& datagram : sent) packets[load<2>(datagram.bytes, 2)] = datagram.bytes;
    return packets;
  }

 private:
  Rate rate_;
  MonoTime now_;

 public:
  StampLead stamp_lead;
  std::vector<Datagram> sent;
  Level output;
};

Buffer sound_of(const SoundFormat& format, Rate rate, FrameNumber frame) {
  return noise_samples(format, first_sample(rate, frame), samples_in(rate, frame));
}

TEST(SoundOut, EachPacketHoldsTheSamplesOfItsTimestampAndLeavesAtTheirTime) {
  for (const Rate rate : {Rate{}, kNtsc}) {
    for (const auto& [channels, packet_samples] : {std::pair(2, 48), {8, 48}, {64, 6}}) {
      const SoundFormat format{SoundEncoding::kL24, channels};
      Wire<SoundOutput> wire(rate, format, packet_samples);
      const FrameNumber first = rate.frame_at(kKickOff + 2s);
      for (FrameNumber frame = first; frame < first + 100; ++frame)
        wire.play(frame, sound_of(format, rate, frame));

      std::int64_t number = (first_sample(rate, first) + packet_samples - 1) / packet_samples;
      for (const Datagram& datagram : wire.sent) {
        const Packet packet = Packet::parse(datagram.bytes).value();
        const std::int64_t sample = number * packet_samples;
        ASSERT_EQ(packet.sequence, static_cast<std::uint16_t>(number++));
        ASSERT_EQ(packet.timestamp, static_cast<std::uint32_t>(sample));
        ASSERT_TRUE(std::ranges::equal(packet.payload, noise_samples(format, sample, packet_samples)));
        ASSERT_LT(abs(datagram.sent - ShowTime(span_of(sample + packet_samples, kSampleRate))), 21us);
      }
      EXPECT_EQ(number, first_sample(rate, first + 100) / packet_samples);
    }
  }
}

TEST(SoundOut, TwinsSendTheSamePacketsWheneverEachStartedAndWhateverItSkipped) {
  Wire<SoundOutput> one(kNtsc, kStereo, 48);
  Wire<SoundOutput> other(kNtsc, kStereo, 48);
  const FrameNumber first = kNtsc.frame_at(kKickOff);
  for (FrameNumber frame = first; frame < first + 60; ++frame) {
    one.play(frame, sound_of(kStereo, kNtsc, frame));
    if (frame > first + 6 && frame % 7 != 0) other.play(frame, sound_of(kStereo, kNtsc, frame));
  }
  EXPECT_GT(other.sent.size(), 700U);
  EXPECT_TRUE(std::ranges::includes(one.by_sequence(), other.by_sequence()));
}

TEST(SoundOut, SilentAm824KeepsItsFraming) {
  const SoundFormat format{SoundEncoding::kAm824, 4};
  Wire<SoundOutput> wire(Rate{}, format, 48);
  wire.play(1000, Buffer(960 * format.sample_bytes()));
  wire.play(1001, {});
  ASSERT_EQ(wire.sent.size(), 40U);
  for (const Datagram& datagram : wire.sent) {
    const Packet packet = Packet::parse(datagram.bytes).value();
    for (std::size_t word = 0; word < packet.payload.size() / 4; ++word) {
      const std::size_t place = (packet.timestamp + word / 4) % 192;
      const bool has_status = place == 0 || place == 185 || place == 188 || place == 189;
      const std::uint32_t starts = word % 2 == 1 ? 0 : place == 0 ? 0x30 : 0x10;
      ASSERT_EQ(load<4>(packet.payload, 4 * word), (starts | (has_status ? 0x0c : 0)) << 24);
    }
  }
}

/// A tone of 440 Hz, as a device gets it while the delay glides by that step for ten frames.
std::vector<Datagram> tone_through_a_glide(Rate rate, Duration step, FrameNumber first = 1000) {
  Wire<SoundOutput> wire(rate, kMono, 48);
  const auto lead = [&](FrameNumber frame) {
    return 215ms + std::clamp<FrameNumber>(frame - 1004, 0, 10) * step;
  };
  for (FrameNumber frame = first; frame < 1020; ++frame) {
    Buffer samples(samples_in(rate, frame) * kMono.sample_bytes());
    for (std::size_t index = 0; index < samples_in(rate, frame); ++index) {
      const double seconds = static_cast<double>(first_sample(rate, frame) + index) / kSampleRate;
      store<3>(samples, 3 * index, std::lround(0x1p22 * std::sin(2 * std::numbers::pi * 440 * seconds)));
    }
    wire.stamp_lead = {lead(frame), lead(frame + 1)};
    wire.play(frame, samples);
  }
  return wire.sent;
}

TEST(PlayoutStamps, LeaveNoHoleOrClickInTheSoundWhileTheDelayGlides) {
  for (const Rate rate : {Rate{}, kNtsc}) {
    for (const Duration step : {0ns, rate.period() / 10, -rate.period() / 10}) {
      const std::vector<Datagram> sent = tone_through_a_glide(rate, step);
      Buffer heard;
      for (std::size_t index = 0; index < sent.size(); ++index) {
        ASSERT_EQ(load<2>(sent[index].bytes, 2), load<2>(sent[0].bytes, 2) + index);
        ASSERT_EQ(load<4>(sent[index].bytes, 4), load<4>(sent[0].bytes, 4) + 48 * index);
        append(heard, Packet::parse(sent[index].bytes).value().payload);
      }
      const double samples = to_seconds(20 * rate.period() + 10 * step) * kSampleRate;
      EXPECT_NEAR(static_cast<double>(48 * sent.size()), samples, 2 * 48);
      // The tone's own steepest step is 0.029.
      for (std::size_t sample = 1; sample < 48 * sent.size(); ++sample)
        ASSERT_NEAR(level_at(heard, kMono, sample), level_at(heard, kMono, sample - 1), 0.031) << sample;
    }
  }
}

TEST(PlayoutStamps, AreTheSameAtATwinThatStartsDuringAGlide) {
  const std::vector<Datagram> one = tone_through_a_glide(kNtsc, 1ms);
  const std::vector<Datagram> other = tone_through_a_glide(kNtsc, 1ms, 1008);
  ASSERT_GT(other.size(), 200U);
  EXPECT_TRUE(
      std::ranges::equal(std::span(one).last(other.size()), other, {}, &Datagram::bytes, &Datagram::bytes));
}

TEST(PlayoutStamps, MovePictureSoundAndDataAlike) {
  constexpr Duration kLead = 215ms;
  Wire<SoundOutput> sound(Rate{}, kStereo, 48);
  Wire<DataOutput> data(Rate{}, AncillaryFormat{}, false);
  sound.stamp_lead = data.stamp_lead = {kLead};
  sound.play(1000, sound_of(kStereo, {}, 1000));
  data.play(1000, {});
  const VideoFormat format = VideoFormat::parse("jpeg 640x360");
  std::uint32_t picture_stamp = 0;
  Output picture("world/out1", format, {kEncoder}, {}, kMaxPacketBytes, [&](const Batch& batch) {
    picture_stamp = load<4>(batch.bytes, 4);
    return true;
  });
  picture.play({}, 1000, false, std::array{Bytes(noise_picture(format, 1))}, {}, kLead);
  picture.poll(MonoTime(1ms));

  EXPECT_EQ(load<4>(sound.sent.at(0).bytes, 4), 20'215U * 48);
  EXPECT_EQ(load<4>(data.sent.at(0).bytes, 4), 20'215U * 90);
  EXPECT_EQ(picture_stamp, 20'215U * 90);
}

TEST(SoundOut, AStopWithinAFrameThatAes67AllowsCostsNoPacket) {
  Wire<SoundOutput> wire(Rate{}, kStereo, 48);
  wire.play(1000, sound_of(kStereo, {}, 1000), 18ms);  // The first is due after 1 ms.
  EXPECT_EQ(wire.sent.size(), 20U);
}

TEST(SoundOut, NoPacketLeavesOverHalfAPeriodAfterItsFramesEnd) {
  for (const auto& [late, packets] : {std::pair(30'000us, 8U), {30'001us, 0U}}) {
    Wire<SoundOutput> wire(Rate{}, kStereo, 48);
    wire.play(1000, sound_of(kStereo, {}, 1000), late);
    EXPECT_EQ(wire.sent.size(), packets);
  }
}

TEST(SoundOut, PacketsLaterThanAes67AllowsAreDroppedUnderAnAlarm) {
  Wire<SoundOutput> wire(Rate{}, kStereo, 48);
  wire.play(1000, sound_of(kStereo, {}, 1000), 22'500us);
  EXPECT_EQ(wire.sent.size(), 15U);
  Status status;
  wire.output.report(MonoTime(21s), status);
  ASSERT_EQ(status.alarms.size(), 1U);
  EXPECT_EQ(status.alarms[0].kind, "rtp_out_late");
}

/// A payload of `count` ANC packets, each of `words` user words. The bits are laid out by hand, from RFC
/// 8331.
Buffer data_of(int count, int words, int mark = 0) {
  std::vector<bool> bits;
  const auto put = [&](int width, int value) {
    while (width-- > 0) bits.push_back((value >> width & 1) != 0);
  };
  put(16, 0x1234);
  put(16, 0);
  put(8, count);
  put(24, 0);
  for (int packet = 0; packet < count; ++packet) {
    for (const auto& [width, value] : {std::pair(1, 0), {11, 9}, {12, 0}, {8, 0}, {10, 0x161}, {10, 0x101}})
      put(width, value);
    put(10, 0x200 | words);
    for (int word = 0; word <= words; ++word) put(10, mark);
    while (bits.size() % 32 != 0) put(1, 0);
  }
  Buffer payload(bits.size() / 8);
  for (std::size_t bit = 0; bit < bits.size(); ++bit) payload[bit / 8] |= bits[bit] ? 0x80 >> bit % 8 : 0;
  store<2>(payload, 2, payload.size() - 8);
  return payload;
}

/// As a grain has it.
Buffer unnumbered(Buffer payload) {
  store<2>(payload, 0, 0);
  return payload;
}

struct DataIn : testing::Test {
  void send(FrameNumber frame, const Datagrams& datagrams) {
    now = Timebase{}.mono(kNtsc.capture(frame) + 1ms);
    for (const Buffer& datagram : datagrams) input.receive(now, {.locked = true}, kEncoder, datagram);
    input.poll(now + 2ms);
  }
  Datagrams packets(FrameNumber frame, const Datagrams& payloads) {
    return packer.frame(payloads, timestamp_of(kNtsc, frame));
  }
  std::vector<std::string> alarms() const {
    Status status;
    input.report(now, status);
    std::vector<std::string> texts;
    for (const Alarm& alarm : status.alarms) texts.push_back(alarm.text);
    return texts;
  }

  const FrameNumber first = kNtsc.frame_at(kKickOff);
  MonoTime now;
  Packer packer;
  std::map<FrameNumber, Buffer> grains;
  std::uint32_t last_timestamp = 0;
  Input input{
      "v1/cam1/data", Input::Use::kData, {.format = AncillaryFormat{}}, kNtsc, [this](const Picture& data) {
        grains[data.frame].assign(data.bytes().begin(), data.bytes().end());
        last_timestamp = data.timestamp;
      }};
};

TEST_F(DataIn, AFramesPacketsAreJoinedUnderItsNumberInWhateverOrderTheyCome) {
  send(first, packets(first, {data_of(0, 0)}));
  for (FrameNumber frame = first + 1; frame < first + 20; ++frame) {
    const Datagrams two = packets(frame, {data_of(1, 73, 5), data_of(2, 73, 5)});
    send(frame, frame % 2 == 0 ? Datagrams{two[0], two[1], two[1]} : Datagrams{two[1], two[1], two[0]});
    ASSERT_EQ(grains[frame], unnumbered(data_of(3, 73, 5)));
  }
  EXPECT_THAT(grains[first], testing::ElementsAreArray(kEmptyData));
  EXPECT_THAT(alarms(), IsEmpty());
}

TEST_F(DataIn, ALostPacketDoesNotLoseTheRestOfItsFrame) {
  send(first, packets(first, {data_of(0, 0)}));
  send(first + 1, {packets(first + 1, {data_of(1, 16), data_of(1, 40)})[1]});
  send(first + 2, packets(first + 2, {data_of(1, 8)}));
  EXPECT_EQ(grains[first + 1], unnumbered(data_of(1, 40)));
  EXPECT_EQ(grains[first + 2], unnumbered(data_of(1, 8)));
  EXPECT_THAT(alarms(), ElementsAre(HasSubstr("is losing packets")));
}

TEST_F(DataIn, ACueAfterALostOneWaitsForNoNextPacket) {
  send(first, packets(first, {data_of(1, 8)}));
  packets(first + 100, {data_of(1, 9)});
  send(first + 200, packets(first + 200, {data_of(1, 10)}));
  const MonoTime due = input.poll(now);
  ASSERT_EQ(due, now + kNtsc.period());
  EXPECT_EQ(input.poll(due), kNever);
  EXPECT_EQ(grains[first + 200], unnumbered(data_of(1, 10)));
}

TEST_F(DataIn, EachCueOfAFreeInserterAirsHoweverLongItWasSilent) {
  input.change("v1/cam1/data", {.format = AncillaryFormat{}, .timing = Timing::kArrival});
  std::map<FrameNumber, Buffer> sent;
  FrameNumber frame = first;
  for (const auto& [pause, late] :
       {std::pair(0, 8ms), {1, 0ms}, {1, 9ms}, {20, 8ms}, {20, 0ms}, {70, 1ms}, {9000, 3ms}, {1, 3ms}}) {
    frame += pause;
    sent[frame] = unnumbered(data_of(1, 30, static_cast<int>(sent.size())));
    now = Timebase{}.mono(kNtsc.capture(frame) + late);
    input.receive(now, {.locked = true}, kEncoder,
                  packer.packet(sent[frame], timestamp_of(kNtsc, frame) + 123'456'789, true));
    // Only a sender's very first frame waits a period.
    input.poll(now + (frame == first ? kNtsc.period() : 2ms));
    ASSERT_EQ(grains, sent) << frame - first;
  }
}

Buffer of_field(int field, Buffer payload) {
  payload[5] = field == 0 ? 0x80 : 0xc0;
  return payload;
}

TEST_F(DataIn, TheVeryFirstCueIsWholeThoughItsPacketsSwap) {
  const Datagrams two = packets(first, {data_of(1, 73, 5), data_of(2, 73, 5)});
  send(first, {two[1], two[0]});
  input.poll(now + 1s);
  EXPECT_EQ(grains[first], unnumbered(data_of(3, 73, 5)));
}

TEST_F(DataIn, AnInserterMayMarkEveryPacket) {
  for (FrameNumber frame = first; frame < first + 10; ++frame) {
    for (const int count : {1, 2}) send(frame, packets(frame, {data_of(count, 73, 5)}));
  }
  input.poll(now + 1s);
  for (FrameNumber frame = first; frame < first + 10; ++frame)
    EXPECT_EQ(grains[frame], unnumbered(data_of(3, 73, 5)));
}

TEST_F(DataIn, TheFirstCueRightBehindAMarkerAirsWithItsFrame) {
  for (FrameNumber frame = first; frame < first + 5; ++frame)
    send(frame, packets(frame, {data_of(1, 73, 5)}));
  send(first + 5, {packets(first + 5, {data_of(1, 73, 5)})[0], packets(first + 5, {data_of(2, 73, 5)})[0]});
  input.poll(now + 1s);
  EXPECT_EQ(grains[first + 5], unnumbered(data_of(3, 73, 5)));
}

/// A twin that gets both packets joins them, and calls that whole too.
TEST_F(DataIn, KnownBugAFrameThatLostTheFirstCueBehindAMarkerIsNotCalledWhole) {
  input.set_room(2 * kNtsc.period());
  for (FrameNumber frame = first; frame < first + 8; ++frame) {
    send(frame, packets(frame, {data_of(1, 73, 5)}));
    if (frame == first + 5) packets(frame, {data_of(2, 73, 5)});
  }
  input.poll(now + 1s);
  ASSERT_EQ(grains.size(), 8);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_partial_data(grains[first + 5].size())), "is_partial_data");
}

TEST_F(DataIn, TheFirstCueLongAfterAMarkerAirsIfTheDelayHasRoom) {
  input.set_room(2 * kNtsc.period());
  send(first, packets(first, {data_of(1, 73, 5)}));
  for (const int count : {1, 2}) send(first + 1, packets(first + 1, {data_of(count, 73, 5)}));
  input.poll(now + 1s);
  EXPECT_EQ(grains[first + 1], unnumbered(data_of(3, 73, 5)));
}

TEST_F(DataIn, ASecondTimestampInAFrameAirsWithThatFrame) {
  input.set_room(2 * kNtsc.period());
  for (const FrameNumber frame : {first, first + 1}) send(frame, packets(frame, {data_of(1, 73, 5)}));
  send(first + 1, packer.frame({data_of(2, 73, 5)}, timestamp_of(kNtsc, first + 1) + 450));
  input.poll(now + 1s);
  EXPECT_EQ(grains[first + 1], unnumbered(data_of(3, 73, 5)));
}

TEST_F(DataIn, WithNoRoomTheFirstCueLongAfterAMarkerIsCountedAndLaterOnesAir) {
  const Buffer caption = unnumbered(data_of(1, 73, 5));
  const Buffer cue = unnumbered(data_of(1, 20, 6));
  for (FrameNumber frame = first; frame < first + 6; ++frame) {
    send(frame, packets(frame, {caption}));
    if (frame == first + 2 || frame == first + 5)
      send(frame, packer.frame({cue}, timestamp_of(kNtsc, frame) + 450));
  }
  EXPECT_EQ(input.poll(now + 2 * kNtsc.period()), kNever);
  std::map<FrameNumber, Buffer> expected{{first + 5, ancillary::join(std::vector<Bytes>{caption, cue})}};
  for (FrameNumber frame = first; frame < first + 5; ++frame) expected[frame] = caption;
  EXPECT_EQ(grains, expected);
  Status status;
  input.report(now, status);
  const auto dropped = std::ranges::find_if(
      status.metrics, [](Metric& metric) { return metric.labels["cause"] == "number_used"; });
  EXPECT_EQ(dropped->value, 1);
}

/// Twin gateways must make the same of the same packets, however late each hears them.
TEST_F(DataIn, ASecondTimestampLeavesALateNextFrameItsData) {
  input.set_room(2 * kNtsc.period());
  const Buffer caption = unnumbered(data_of(1, 73, 5));
  const Buffer cue = unnumbered(data_of(1, 20, 6));
  for (const FrameNumber frame : {first, first + 1}) send(frame, packets(frame, {caption}));
  send(first + 1, packer.frame({cue}, timestamp_of(kNtsc, first + 1) + 450));
  input.poll(now += 2 * kNtsc.period());
  input.receive(now, {.locked = true}, kEncoder, packets(first + 2, {caption})[0]);
  input.poll(now + 1s);
  EXPECT_EQ(grains[first + 1], ancillary::join(std::vector<Bytes>{caption, cue}));
  EXPECT_EQ(grains[first + 2], caption);
}

TEST_F(DataIn, APayloadWithTheInvalidFieldIsIgnored) {
  const Buffer caption = unnumbered(data_of(1, 73, 5));
  Buffer invalid = unnumbered(data_of(1, 20, 6));
  invalid.at(5) = 0x40;
  ancillary::mark_field(invalid, 1);
  EXPECT_EQ(ancillary::join(std::vector<Bytes>{caption, invalid}), caption);
}

TEST_F(DataIn, AFastInsertersSlipLosesNothingAndKeepsTheOrder) {
  input.change("v1/cam1/data", {.format = AncillaryFormat{}, .timing = Timing::kArrival});
  constexpr int kSent = 3000;
  for (int index = 0; index < kSent; ++index) {
    now = Timebase{}.mono(kNtsc.capture(first + index) - index * 8us);
    input.receive(now, {.locked = true}, kEncoder, packets(index, {data_of(1, 2, index % 1024)})[0]);
    input.poll(now + 2ms);
  }
  ASSERT_EQ(grains.size(), kSent - 1);
  Buffer aired;
  Buffer sent;
  for (const auto& [frame, grain] : grains) append(aired, Bytes(grain).subspan(kEmptyData.size()));
  for (int index = 0; index < kSent; ++index) {
    const Buffer payload = data_of(1, 2, index % 1024);
    append(sent, Bytes(payload).subspan(kEmptyData.size()));
  }
  EXPECT_TRUE(aired == sent);
}

TEST_F(DataIn, ASecondFieldWithItsFramesTimestampNeedsNoFirst) {
  input.change("v1/cam1/data", {.format = AncillaryFormat{2}});
  const Buffer cue = of_field(1, unnumbered(data_of(2, 20)));
  send(first, packets(first, {of_field(0, data_of(1, 10))}));
  for (const FrameNumber frame : {first + 1, first + 10, first + 21}) {
    send(frame, packets(frame, {cue}));
    input.poll(now + kNtsc.period());
    EXPECT_EQ(grains[frame], cue) << frame - first;
    EXPECT_EQ(last_timestamp, timestamp_of(kNtsc, frame)) << "half a period less could round either way";
  }
}

TEST_F(DataIn, FiveHalfFullPacketsAreJoinedIntoThoseThatAFrameMayHave) {
  send(first, packets(first, Datagrams(5, data_of(31, 10))));
  input.poll(now + 1s);
  int count = 0;
  for (const Bytes payload : ancillary::split(grains[first])) count += payload[4];
  EXPECT_EQ(count, 5 * 31);
}

TEST_F(DataIn, ALegThatIsOverAPeriodBehindMendsALostCue) {
  input.change("v1/cam1/data", {.format = AncillaryFormat{}, .second_leg = {{kOtherPort}}});
  const auto bring = [&](std::size_t leg, Duration at, const Datagrams& datagrams) {
    now = Timebase{}.mono(kNtsc.capture(first) + at);
    input.poll(now);
    for (const Buffer& datagram : datagrams) input.receive(now, {.locked = true}, kEncoder, datagram, leg);
  };
  for (const FrameNumber frame : {first - 20, first - 10}) {
    const Datagrams caption = packets(frame, {data_of(1, 8)});
    for (const std::size_t leg : {0, 1}) bring(leg, (frame - first) * kNtsc.period() + 1ms, caption);
  }
  const Datagrams two = packets(first, {data_of(1, 73, 5), data_of(2, 73, 5)});
  bring(0, 1ms, {two[0]});
  bring(1, 46ms, two);
  input.poll(now + 2ms);
  EXPECT_EQ(grains[first], unnumbered(data_of(3, 73, 5)));
}

TEST_F(DataIn, AWholeFirstCueWaitsForNoSecondLeg) {
  input.change("v1/cam1/data", {.format = AncillaryFormat{}, .second_leg = {{kOtherPort}}});
  now = Timebase{}.mono(kNtsc.capture(first) + 1ms);
  const Datagrams cue = packets(first, {data_of(1, 8)});
  for (const std::size_t leg : {0, 1}) input.receive(now, {.locked = true}, kEncoder, cue[0], leg);
  input.poll(now + kNtsc.period());
  EXPECT_EQ(grains[first], unnumbered(data_of(1, 8)));
}

TEST_F(DataIn, FieldBitsMeanNothingOnAProgressivePicture) {
  send(first, packets(first, {data_of(0, 0)}));
  for (FrameNumber frame = first + 1; frame < first + 12; ++frame) {
    const Buffer cue = of_field(static_cast<int>(frame % 2), unnumbered(data_of(1, 10)));
    send(frame, packets(frame, {cue}));
    EXPECT_EQ(grains[frame], cue) << frame - first;
  }
}

TEST_F(DataIn, FieldsThatAreNotNamedAreKnownByTheirTimestamps) {
  input.change("v1/cam1/data", {.format = AncillaryFormat{2}});
  const Buffer caption = data_of(1, 10);
  const Buffer cue = data_of(2, 20);
  for (FrameNumber frame = first; frame < first + 10; ++frame) {
    send(frame, packets(frame, {caption}));
    send(frame, packer.frame({cue}, timestamp_of(kNtsc, frame) + 751));
  }
  input.poll(now + 1s);
  ASSERT_EQ(grains.size(), 10);
  for (const auto& [frame, grain] : grains)
    EXPECT_EQ(grain, ancillary::join(std::vector<Bytes>{caption, of_field(1, cue)}));
}

TEST_F(DataIn, EachFieldsDataCrossesInItsFrameAndLeavesWithItsField) {
  input.change("v1/cam1/data", {.format = AncillaryFormat{2}});
  const Buffer caption = of_field(0, data_of(1, 10));
  const Buffer cue = of_field(1, data_of(2, 20));
  const auto second_field = [&](FrameNumber frame) {
    return packer.frame({cue}, timestamp_of(kNtsc, frame) + 751);
  };
  send(first, packets(first, {caption}));
  send(first, second_field(first));
  send(first + 1, second_field(first + 1));
  ASSERT_EQ(grains.size(), 2);

  Wire<DataOutput> wire(kNtsc, AncillaryFormat{2}, false);
  for (const FrameNumber frame : {first, first + 1}) wire.play(frame, grains.at(frame));
  const Datagrams expected{caption, cue, of_field(0, data_of(0, 0)), cue};
  ASSERT_EQ(wire.sent.size(), expected.size());
  for (int field = 0; field < 4; ++field) {
    const Packet packet = Packet::parse(wire.sent[field].bytes).value();
    EXPECT_EQ(unnumbered({packet.payload.begin(), packet.payload.end()}), unnumbered(expected[field]));
    EXPECT_EQ(packet.timestamp, timestamp_of(kNtsc, first + field / 2) + field % 2 * 750);
    EXPECT_EQ(packet.sequence, static_cast<std::uint16_t>(2 * first + field));
    EXPECT_TRUE(packet.marker);
  }
}

TEST_F(DataIn, WhatIsNotDataOrIsTooMuchIsRefusedByName) {
  Buffer short_of_a_packet = data_of(2, 10);
  short_of_a_packet[4] = 3;
  const std::vector<std::pair<Datagrams, std::string>> cases{
      {{noise_samples(kStereo, 1, 48)}, "v1/cam1/data sends RTP that is not ancillary data"},
      {{short_of_a_packet}, "not ancillary data"},
      {{data_of(5, 255)}, "payloads of over 1440 bytes"},
      {Datagrams(5, data_of(4, 255)), "more data in a frame than 4 full packets hold"}};
  FrameNumber frame = first;
  for (const auto& [payloads, alarm] : cases) {
    send(frame, packets(frame, payloads));
    input.poll(now + kNtsc.period());
    EXPECT_THAT(alarms(), ElementsAre(HasSubstr(alarm)));
    frame += 100;
  }
  EXPECT_THAT(grains, IsEmpty());
}

TEST(DataOut, EachFrameHasItsPicturesTimestampAMarkerAndUnbrokenNumbers) {
  const Buffer full = data_of(4, 255);
  const Buffer large = ancillary::join(std::vector<Bytes>{full, full});
  for (const bool is_twin : {false, true}) {
    Wire<DataOutput> wire(kNtsc, AncillaryFormat{}, is_twin);
    const FrameNumber first = (FrameNumber{1} << 36) - 2;
    const std::vector<Buffer> grains{data_of(1, 20), large, {}, data_of(2, 3)};
    for (int index = 0; index < 4; ++index) wire.play(first + index, grains[index]);

    ASSERT_EQ(wire.sent.size(), is_twin ? 16U : 5U);
    auto sequence = static_cast<std::uint32_t>(first * (is_twin ? 4 : 1));
    std::vector<int> counts{0};
    for (const Datagram& datagram : wire.sent) {
      const Packet packet = Packet::parse(datagram.bytes).value();
      EXPECT_EQ(load<2>(packet.payload, 0) << 16 | packet.sequence, sequence++);
      EXPECT_EQ(packet.timestamp, timestamp_of(kNtsc, first + std::ssize(counts) - 1));
      EXPECT_EQ(ancillary::check(packet.payload), std::nullopt);
      counts.back() += packet.payload[4];
      if (packet.marker) counts.push_back(0);
    }
    EXPECT_THAT(counts, ElementsAre(1, 8, 0, 2, 0));
  }
}

}  // namespace
}  // namespace framelock::rtp
