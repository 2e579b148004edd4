// Interlaced raw video from ffmpeg and GStreamer, which number lines and stamp fields differently, and out to
// ffmpeg.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include "interop/patch.h"
#include "interop/pipeline.h"
#include "io/child.h"
#include "io/platform.h"
#include "rtp/formats/fields.h"
#include "rtp/in/input.h"
#include "rtp/out/output.h"
#include "show/setting.h"

namespace framelock::interop {
namespace {

const VideoFormat kFormat = VideoFormat::parse("raw 320x48i 4:2:2 8-bit");
const Rate kRate{25};

class LiveInterlace : public testing::Test {
 protected:
  /// Every line differs from every other.
  LiveInterlace() {
    std::array<Buffer, 2> fields;
    for (int line = 0; line < kFormat.height; ++line) {
      const Buffer samples(kFormat.line_bytes(), static_cast<std::uint8_t>(32 + line));
      rtp::append(woven_, samples);
      rtp::append(fields.at(line % 2), samples);
    }
    picture_ = fields[0];
    rtp::add_second_field(picture_, fields[1]);
  }

  std::string woven_file() const {
    std::string frames;
    for (int frame = 0; frame < 500; ++frame) frames.append(woven_.begin(), woven_.end());
    return patch_.folder.write("frames.uyvy", frames);
  }

  void expect_pictures() {
    std::vector<Buffer> pictures;
    rtp::Input input(
        "v1/cam1", rtp::Input::Use::kPicture, {.format = kFormat, .timing = Timing::kArrival}, kRate,
        [&](const rtp::Picture& one) { pictures.emplace_back(one.bytes().begin(), one.bytes().end()); });
    UdpSocket socket(to_);
    ReceiveSpace space;
    EXPECT_TRUE(eventually(
        [&] {
          socket.receive(space, [&](const Batch& batch, Duration age) {
            batch.for_each_packet([&](Bytes packet) {
              input.receive(real_platform().now() - age, {.locked = true}, batch.peer, packet);
            });
          });
          return pictures.size() >= 10;
        },
        20s));
    EXPECT_THAT(pictures, testing::Each(picture_));
  }

  Patch patch_;
  Address to_ = patch_.port();
  Buffer woven_;
  Buffer picture_;
};

TEST_F(LiveInterlace, ComesFromFfmpeg) {
  const Child ffmpeg({"ffmpeg",
                      "-v",
                      "error",
                      "-nostdin",
                      "-re",
                      "-f",
                      "rawvideo",
                      "-pix_fmt",
                      "uyvy422",
                      "-s",
                      "320x48",
                      "-r",
                      "25",
                      "-i",
                      woven_file(),
                      "-vf",
                      "setfield=tff",
                      "-field_order",
                      "tt",
                      "-c:v",
                      "rawvideo",
                      "-sdp_file",
                      patch_.folder / "in.sdp",
                      "-f",
                      "rtp",
                      "rtp://" + to_.to_string()});
  expect_pictures();
}

TEST_F(LiveInterlace, ComesFromGStreamer) {
  Pipeline camera(
      fmt::format("filesrc location={} ! rawvideoparse format=uyvy width=320 height=48 framerate=25/1 "
                  "interlaced=true top-field-first=true ! rtpvrawpay ! udpsink host={} port={}",
                  woven_file(), to_.ip_string(), to_.port));
  camera.play();
  expect_pictures();
}

TEST_F(LiveInterlace, GoesToFfmpeg) {
  const auto sdp = patch_.folder.write(
      "out.sdp", fmt::format("v=0\nm=video {} RTP/AVP 96\nc=IN IP4 {}\na=rtpmap:96 raw/90000\n"
                             "a=fmtp:96 sampling=YCbCr-4:2:2; width=320; height=48; depth=8; interlace\n",
                             to_.port, to_.ip_string()));
  const auto file = patch_.folder / "out.uyvy";
  const Child ffmpeg({"ffmpeg", "-v", "error", "-nostdin", "-protocol_whitelist", "file,udp,rtp",
                      "-localaddr", to_.ip_string(), "-probesize", "32", "-i", sdp, "-c:v", "copy",
                      "-flush_packets", "1", "-f", "rawvideo", file});
  UdpSocket socket(patch_.port());
  rtp::Output output("world/out1", kFormat, {to_}, kRate, rtp::kMaxPacketBytes,
                     [&](const Batch& batch) { return socket.send(batch); });
  FrameNumber frame = 0;
  ASSERT_TRUE(eventually(
      [&] {
        output.play({}, ++frame, false, std::array{Bytes(picture_)});
        for (MonoTime due; due != kNever;) due = output.poll(due);
        return exists(file) && file_size(file) >= 5 * woven_.size();
      },
      20s));
  // It may have joined the first in the middle.
  EXPECT_TRUE(std::ranges::equal(read_text_file(file).substr(3 * woven_.size(), woven_.size()), woven_));
}

}  // namespace
}  // namespace framelock::interop
