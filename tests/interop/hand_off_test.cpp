// The packaged SRT unit, fed by ffmpeg in a receiver's place.
#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include <complex>
#include <cstring>
#include <fstream>
#include <numbers>

#include "interop/patch.h"
#include "interop/srt_unit.h"
#include "io/child.h"
#include "rtp/formats/sdp.h"
#include "show/shows.h"

namespace framelock::interop {
namespace {

int pitch_of(int channel) { return 500 + 200 * channel; }

class LiveHandOff : public testing::Test {
 protected:
  /// Of twin receivers, only the one of that `leg` sends. Returns the kinds of stream at the far end.
  std::string hand_off(int channels, std::size_t leg) {
    const std::array<std::array<Address, 2>, 2> to{
        {{patch_.port(), patch_.port()}, {patch_.port(), patch_.port()}}};
    const auto rtp = [&](std::size_t stream) {
      return fmt::format(R"(rtp = {{ to = "{}", twin.to = "{}", sdp = "out.sdp" }})",
                         to[0].at(stream).to_string(), to[1].at(stream).to_string());
    };
    const ShowPtr show = parse_show(fmt::format(
        R"(name = "cup"
           {}format = "jpeg 320x176"
           camera = [{{ name = "cam1", rtp = "239.1.1.1:5004" }}]
           {}
           [[hub]]
           name = "madrid"
           receiver = [{{ address = "10.2.2.1:7000" }}, {{ address = "10.2.2.2:7000", twin_of = "receiver" }}]
           [[production]]
           name = "world"
           deliver = ["madrid"]
           [[production.output]]
           name = "out1"
           format = "jpeg 320x176"
           {}
           {})",
        venue_text(1, 1), hub_text("london", 1), rtp(0),
        channels == 0 ? "" : fmt::format(R"(sound = {{ format = "L24/48000/{}", {} }})", channels, rtp(1))));
    const Output& output = show->outputs.begin()->second;
    const Delivery& delivery = output.deliveries.front();
    const auto sdp =
        patch_.folder.write("out.sdp", rtp::describe(*show, output, delivery, delivery.rtp.front().sdp,
                                                     std::vector<rtp::Origin>(delivery.rtp.size())));

    std::string source = fmt::format(
        "exec ffmpeg -nostdin -v error -re -f lavfi -i testsrc2=s=320x176:r=50,noise=alls=30:allf=t -map 0:v "
        "-threads 1 -pix_fmt yuvj420p -c:v mjpeg -huffman default -q:v 6 -f rtp rtp://{} >/dev/null",
        to.at(leg)[0].to_string());
    std::vector<std::string> tones;
    tones.reserve(channels);
    for (int channel = 0; channel < channels; ++channel)
      tones.push_back(fmt::format("0.25*sin(2*PI*{}*t)", pitch_of(channel)));
    if (channels > 0) {
      source += fmt::format(
          " -re -f lavfi -i 'aevalsrc={}:s=48000' -map 1:a -c:a pcm_s24be -payload_type 97 -f rtp rtp://{}",
          fmt::join(tones, "|"), to.at(leg)[1].to_string());
    }
    const Child receiver({"sh", "-c", source});
    Child unit(srt_unit_command(to[0][0], sdp, stream_));
    std::string kinds;
    EXPECT_TRUE(eventually([&] {
      kinds =
          output_of("ffprobe -v quiet -show_entries packet=codec_type,stream_index -of csv=p=0 " + stream_);
      return std::ranges::count(kinds, 'v') > 75 || unit.status();
    }));
    return output_of("ffprobe -v quiet -show_entries stream=index,codec_type -of csv=p=0 " + stream_ +
                     " | grep . | sort -u");
  }

  std::string output_of(const std::string& command) {
    const auto file = patch_.folder.write("output", "");
    Child({"sh", "-c", command}, file).wait(20s);
    std::ifstream bytes(file);
    return {std::istreambuf_iterator(bytes), {}};
  }

  /// The level of each channel's own tone at the far end.
  std::vector<double> levels(int channels) {
    const std::string bytes =
        output_of("ffmpeg -nostdin -v quiet -i " + stream_ + " -ss 0.5 -t 0.1 -vn -f f32le -");
    std::vector<float> words(bytes.size() / sizeof(float));
    std::memcpy(words.data(), bytes.data(), words.size() * sizeof(float));
    std::vector<double> found;
    for (int channel = 0; channel < channels; ++channel) {
      std::complex<double> sum;
      for (int sample = 0; sample < 4800; ++sample)
        sum += std::polar(1.0, 2 * std::numbers::pi * pitch_of(channel) * sample / kSampleRate) *
               double{words.at(sample * channels + channel)};
      found.push_back(std::abs(sum) / 2400);
    }
    return found;
  }

  Patch patch_;
  std::string stream_ = patch_.folder / "far-end";
};

TEST_F(LiveHandOff, AnOutputWithNoSoundGoesOnFromTheFirstTwinAlone) {
  EXPECT_EQ(hand_off(0, 0), "0,video\n");
}

TEST_F(LiveHandOff, EachLayerGoesAsATrackOfItsOwn) {
  std::string sdp = "v=0\n";
  std::string source = "exec ffmpeg -nostdin -v error -re -f lavfi -i testsrc2=s=320x176:r=50";
  for (const int layer : {1, 2}) {
    const Address to = patch_.port();
    sdp += fmt::format("m=video {} RTP/AVP 26\ni=layer {}\nc=IN IP4 {}\na=rtpmap:26 JPEG/90000\n", to.port,
                       layer, to.ip_string());
    sdp += fmt::format("a=x-dimensions:{},176\na=framerate:50\n", 160 * layer);
    source += fmt::format(" -map 0:v -s {}x176 -pix_fmt yuvj420p -c:v mjpeg -huffman default -f rtp rtp://{}",
                          160 * layer, to.to_string());
  }
  const Child receiver({"sh", "-c", source + " >/dev/null"});
  Child unit(srt_unit_command(patch_.port(), patch_.folder.write("out.sdp", sdp), stream_));
  const auto probe = [&](const std::string& entries) {
    return output_of(fmt::format(
        "ffprobe -v quiet -show_entries {} -of csv=p=0 {} | grep -o '^[0-9]*' | sort -u", entries, stream_));
  };
  EXPECT_TRUE(eventually([&] { return probe("packet=stream_index") == "0\n1\n" || unit.status(); }, 20s));
  EXPECT_EQ(probe("stream=width"), "160\n320\n");
}

TEST_F(LiveHandOff, EightChannelsArriveOnceFromTheSecondTwinAlone) {
  ASSERT_EQ(hand_off(8, 1), "0,video\n1,audio\n");
  EXPECT_THAT(levels(8), testing::Each(testing::DoubleNear(0.25, 0.07)));
}

TEST_F(LiveHandOff, ADecoderThatJoinsLaterGetsEveryChannel) {
  ASSERT_EQ(hand_off(8, 0), "0,video\n1,audio\n");
  const std::size_t missed = std::filesystem::file_size(stream_) / 4 / 188 * 188;
  EXPECT_GT(output_of(fmt::format("tail -c +{} {} | ffmpeg -v quiet -f mpegts -i - -vn -f s16le -",
                                  missed + 1, stream_))
                .size(),
            8U * 2 * kSampleRate / 4);
}

TEST_F(LiveHandOff, EndsIfItsFfmpegHangs) {
  const auto ffmpeg = patch_.folder.write("ffmpeg", "#!/bin/sh\n[ \"$2\" = -codecs ] || exec sleep 600\n");
  std::filesystem::permissions(ffmpeg, std::filesystem::perms::owner_all);
  const Address to = patch_.port();
  const auto sdp = patch_.folder.write(
      "out.sdp", fmt::format("v=0\nm=audio {} RTP/AVP 97\nc=IN IP4 {}\na=rtpmap:97 L24/48000/2\n", to.port,
                             to.ip_string()));
  const Child receiver(
      {"sh", "-c",
       "exec ffmpeg -nostdin -v error -re -f lavfi -i sine=r=48000 -ac 2 -c:a pcm_s24be -f rtp rtp://" +
           to.to_string() + " >/dev/null"});
  std::vector<std::string> command = srt_unit_command(to, sdp, stream_);
  command.insert(command.begin(), {"env", "PATH=" + ffmpeg.parent_path().string() + ":/usr/bin:/bin"});
  const auto log = patch_.folder.write("log", "");
  EXPECT_GT(Child(command, log).wait(60s), 0);
  EXPECT_THAT(read_text_file(log), testing::HasSubstr("ffmpeg has hung"));
}

TEST_F(LiveHandOff, SoDoMoreThanAacHasALayoutFor) {
  ASSERT_EQ(hand_off(12, 0), "0,video\n1,audio\n");
  EXPECT_THAT(levels(12), testing::Each(testing::DoubleNear(0.25, 0.07)));
}

}  // namespace
}  // namespace framelock::interop
