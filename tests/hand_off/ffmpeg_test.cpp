// ffmpeg reads what the hand-off writes: its transport stream, and what it is fed to encode.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include <random>

#include "hand_off/ffmpeg_command.h"
#include "hand_off/matroska.h"
#include "hand_off/tr07.h"
#include "rtp/formats/black.h"
#include "rtp/formats/jpeg_xs_encoder.h"
#include "rtp/formats/jpeg_xs_picture.h"
#include "support/command.h"

namespace framelock::hand_off {
namespace {

using testing::HasSubstr;

class ReadByFfmpeg : public testing::Test {
 protected:
  void save(const Buffer& bytes) const { folder_.write("in", std::string(bytes.begin(), bytes.end())); }

  Buffer output_of(const std::string& command) const {
    const Outcome outcome =
        run_command({"sh", "-c", fmt::format("cd {} && {} >out", folder_.path().string(), command)});
    EXPECT_EQ(outcome.status, 0) << outcome.output;
    std::ifstream bytes(folder_ / "out");
    return {std::istreambuf_iterator(bytes), {}};
  }

  std::string probe(const std::string& options) const {
    const Buffer text = output_of("ffprobe -v error -f mpegts -of compact " + options);
    return {text.begin(), text.end()};
  }

  /// Encodes three frames of that picture into far.ts.
  void encode(const VideoFormat& format, const Picture& picture, Rate rate = {}) const {
    const Streams streams{rate, {{format}}};
    Buffer all = matroska_header(streams);
    for (Buffer bytes; const int frame : {1, 2, 3}) {
      write_matroska(streams, {frame * period_of(streams.rate), {std::make_shared<Picture>(picture)}}, bytes);
      rtp::append(all, bytes);
    }
    save(all);
    std::vector<std::string> command = ffmpeg_command(streams, "5M", folder_ / "far.ts");
    command.insert(command.begin(), {"sh", "-c", R"(exec "$@" <"$0")", folder_ / "in"});
    const Outcome outcome = run_command(command);
    EXPECT_EQ(outcome.output, "");
  }

  /// What the last `encode` gave to its encoder.
  Buffer before_encoder(const VideoFormat& format) const {
    const auto words = ffmpeg_command({.layers = {{format}}}, "5M", "far.ts");
    return output_of(fmt::format("ffmpeg -v error -i in -vf '{}' -frames:v 1 -f rawvideo -",
                                 *(std::ranges::find(words, "-vf") + 1)));
  }

  Buffer noise(std::size_t size) {
    Buffer bytes(size);
    std::ranges::generate(bytes, std::ref(random_));
    return bytes;
  }

  Scratch folder_;
  std::mt19937 random_{1};
};

/// An ffmpeg before 8.1 does not know JPEG XS, and leaves these in.
Buffer without_unit_headers(Buffer units) {
  const Buffer start{0, 0, 0, 30, 'j', 'x', 'e', 's'};
  for (auto at = units.begin();
       (at = std::search(at, units.end(), start.begin(), start.end())) != units.end();)
    at = units.erase(at, at + 30);
  return units;
}

TEST_F(ReadByFfmpeg, JpegXsAndEveryChannelComeOutOfTheTransportStreamBitForBit) {
  for (const char* name : {"jpeg-xs 1280x720 4:2:2 10-bit", "jpeg-xs 1920x1080i 4:2:2 10-bit"}) {
    const VideoFormat format = VideoFormat::parse(name);
    const Rate rate{format.interlaced ? 30'000 : 60'000, 1001};
    const SoundFormat eleven{SoundEncoding::kL24, 11};
    Tr07Muxer muxer({rate, {{format}}, {{eleven}, {{SoundEncoding::kL16, 2}}, {{SoundEncoding::kAm824, 2}}}});
    Buffer stream;
    std::array<Buffer, 5> expected;  // By track.
    for (int number = 100; number < 110; ++number) {
      Picture picture;
      for (Buffer boxed; std::ssize(picture) < format.fields(); picture.push_back(boxed)) {
        const Buffer field =
            rtp::jpeg_xs::encode_flat(format.field(), {number, picture.empty() ? 99 : 50, 128});
        rtp::append(expected[0], field);
        rtp::jpeg_xs::write_standard_boxes(format, rate, field, field.size(), boxed);
        rtp::append(boxed, Bytes(field).subspan(rtp::jpeg_xs::box_bytes(field)));
      }
      const std::size_t samples = samples_in(rate, number);
      const Frame frame{number * period_of(rate),
                        {std::make_shared<Picture>(picture)},
                        first_sample(rate, number) * kTicksPerSample,
                        {noise(samples * 33), noise(samples * 4), noise(samples * 8)}};
      for (std::size_t sample = 0; sample < samples; ++sample) {
        rtp::append(expected[1], Bytes(frame.sounds[0]).subspan(sample * 33, 24));
        rtp::append(expected[2], Bytes(frame.sounds[0]).subspan(sample * 33 + 24, 9));
        rtp::append_number<3>(expected[2], 0);
        for (const std::size_t word : {2 * sample, 2 * sample + 1}) {
          rtp::append_number<3>(expected[3], rtp::load<2>(frame.sounds[1], 2 * word) << 8);
          rtp::append_number<3>(expected[4], rtp::load<4>(frame.sounds[2], 4 * word));
        }
      }
      rtp::append(stream, muxer.write(frame));
    }
    save(stream);
    EXPECT_TRUE(without_unit_headers(output_of(
                    "ffmpeg -v error -xerror -i in -map 0:0 -copy_unknown -copyinkf -c copy -f data -")) ==
                expected[0]);
    for (std::size_t track = 1; track < expected.size(); ++track)
      EXPECT_TRUE(output_of(fmt::format("ffmpeg -v error -xerror -i in -map 0:{} -f s24be -", track)) ==
                  expected[track])
          << track;
    const std::string times = probe("-show_entries packet=stream_index,pts in");
    for (std::size_t track = 0; track < expected.size(); ++track)
      EXPECT_THAT(times, HasSubstr(fmt::format("stream_index={}|pts={}", track, 110 * period_of(rate) / 8)));
  }
}

TEST(Tr07, ACutToAStillChangesNeitherTheRateNorTheProgramMap) {
  const VideoFormat format = VideoFormat::parse("jpeg-xs 1920x1080 4:2:2 10-bit bt2100-hlg");
  const Buffer still = rtp::jpeg_xs::encode_flat(format, {16, 128, 128});
  Buffer camera = still;
  camera.resize(750'000);
  Tr07Muxer muxer({.layers = {{format}}});
  const Buffer first = muxer.write({720'000, {std::make_shared<Picture>(1, camera)}});
  const Buffer second = muxer.write({734'400, {std::make_shared<Picture>(1, still)}});
  EXPECT_EQ(first.size(), second.size());
  EXPECT_LT(first.size(), camera.size() * 103 / 100);

  // H.222.0, table 2-132: 1920 by 1080, 300 Mbit/s, 50 frames, 10 bits of 4:2:2, and BT.2100's HLG.
  const Buffer descriptor{0x3f, 30,   0x14, 0, 0x07, 0x80, 0x04, 0x38, 0, 0, 0x01, 0x2c, 1,  0, 0,    50,
                          0x80, 0x90, 0,    0, 0,    0,    0,    0,    0, 1, 2,    9,    18, 9, 0x7f, 0};
  for (const auto& [stream, clock] : {std::pair(first, 90'000U), {second, 91'800U}}) {
    EXPECT_TRUE(std::search(stream.begin(), stream.end(), descriptor.begin(), descriptor.end()) !=
                stream.end());
    EXPECT_EQ(rtp::load<4>(stream, 6) * 2, clock);
  }
}

TEST(Tr07, ALeapOfTheClockIsFlagged) {
  const VideoFormat format = VideoFormat::parse("jpeg-xs 320x180 4:2:2 10-bit");
  const auto picture = std::make_shared<Picture>(1, rtp::black_picture(format));
  Tr07Muxer muxer({.layers = {{format}}});
  for (const int frame : {1, 2, 103, 104})
    EXPECT_EQ(muxer.write({frame * period_of({}), {picture}}).at(5), frame == 103 ? 0x90 : 0x10);
}

TEST_F(ReadByFfmpeg, TheRateAndTheShapeAreStated) {
  const VideoFormat format = VideoFormat::parse("jpeg 720x480");
  encode(format, {rtp::black_picture(format)}, {60'000, 1001});
  EXPECT_THAT(probe("-show_entries stream=display_aspect_ratio far.ts"), HasSubstr("=4:3"));
  const Buffer trace =
      output_of("ffmpeg -i far.ts -c copy -bsf:v trace_headers -f null - 2>&1 | grep time_scale");
  EXPECT_THAT(std::string(trace.begin(), trace.end()), HasSubstr("= 120000"));
}

TEST_F(ReadByFfmpeg, EveryRawFormatKeepsItsColourAndItsFields) {
  for (const char* samples :
       {"4:2:2 8-bit", "4:2:2 10-bit", "4:2:2 12-bit", "4:4:4 8-bit", "4:4:4 10-bit", "4:4:4 12-bit",
        "rgb 8-bit", "rgb 10-bit", "rgb 12-bit", "rgb 8-bit full-range"}) {
    SCOPED_TRACE(samples);
    const VideoFormat format = VideoFormat::parse(fmt::format("raw 64x64i {}", samples));
    const auto field_of = [&](std::vector<int> rgb, std::vector<int> cb_y_cr) {
      if (format.sampling == Sampling::k422) cb_y_cr.push_back(cb_y_cr[1]);
      const std::vector<int>& values = format.sampling == Sampling::kRgb ? rgb : cb_y_cr;
      for (int& value : rgb) value = format.full_range ? value * 255 : 16 + value * 219;
      Buffer bytes(format.field().raw_bytes());
      for (std::size_t bit = 0; bit < 8 * bytes.size(); ++bit) {
        const int value = values[bit / format.depth % values.size()];
        if ((value << bit % format.depth & 0x80) != 0) bytes[bit / 8] |= 0x80 >> bit % 8;
      }
      return bytes;
    };
    const auto decoded = [&](const Picture& picture) {
      encode(format, picture);
      return output_of("ffmpeg -v error -f mpegts -i far.ts -frames:v 1 -f rawvideo -");
    };
    const Buffer red = decoded(Picture(2, field_of({1, 0, 0}, {90, 81, 240})));
    for (const auto& [at, value] : {std::pair(0, 81), {64 * 64, 90}, {64 * 80, 240}})
      EXPECT_NEAR(red.at(at), value, 2);
    const Buffer lines = decoded({field_of({1, 1, 1}, {128, 235, 128}), field_of({0, 0, 0}, {128, 16, 128})});
    EXPECT_NEAR(lines.at(0), 235, 1);
    EXPECT_NEAR(lines.at(64), 16, 1);
    const Buffer filtered = before_encoder(format);
    EXPECT_EQ(filtered.at(0), 235);
    EXPECT_EQ(filtered.at(64), 16);
  }
  EXPECT_THAT(probe("-show_entries stream=height,field_order far.ts"), HasSubstr("height=64|field_order=tt"));
}

TEST_F(ReadByFfmpeg, WhiteAndBlackOfProgressiveRgbKeepTheirLevels) {
  for (const auto& [range, black, white] : {std::tuple("", 16, 235), {" full-range", 0, 255}}) {
    const VideoFormat format = VideoFormat::parse(fmt::format("raw 16x16 rgb 8-bit bt709{}", range));
    Buffer picture(format.raw_bytes() / 2, black);
    picture.resize(format.raw_bytes(), white);
    encode(format, {picture});
    const Buffer planes = before_encoder(format);
    EXPECT_EQ(planes.at(0), 16) << range;
    EXPECT_EQ(planes.at(255), 235) << range;
  }
}

TEST_F(ReadByFfmpeg, JpegThatIsTooWideForItsRtpHeaderIsEncoded) {
  const VideoFormat format = VideoFormat::parse("jpeg 2560x144");
  encode(format, {rtp::black_picture(format)});
  EXPECT_THAT(probe("-count_frames -show_entries stream=width,nb_read_frames far.ts"),
              HasSubstr("width=2560|nb_read_frames=3"));
}

}  // namespace
}  // namespace framelock::hand_off
