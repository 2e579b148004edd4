// A venue's and a receiver's RTP gateways on real sockets, with outside senders and no fabric between.
#include <arpa/inet.h>
#include <fmt/core.h>
#include <gmock/gmock.h>
#include <turbojpeg.h>

#include <list>

#include "drill/faults/fault_layer.h"
#include "interop/barcode.h"
#include "interop/monitors.h"
#include "interop/patch.h"
#include "proxy/proxies.h"
#include "rtp/in/ingest.h"
#include "rtp/out/egress.h"
#include "rtp/out/level_output.h"
#include "rtp/streams.h"
#include "show/shows.h"
#include "venue/twins/twin_streams.h"

namespace framelock::interop {
namespace {

using testing::Contains;
using testing::HasSubstr;
using Frames = std::map<FrameNumber, Buffer>;

constexpr int kFps = 10;

class FakeVenue : public Intake {
 public:
  FakeVenue() { streams_.set_place(false, true); }

  void deliver(Id stream, FrameNumber frame, Bytes bytes) override {
    const std::scoped_lock lock(mutex_);
    frames_[stream][frame].assign(bytes.begin(), bytes.end());
  }
  std::shared_ptr<Pairing> pairing(Id flow, Essence essence) override { return streams_.open(flow, essence); }
  bool is_wanted(Id /*stream*/) const override { return watched; }

  Frames frames(const std::string& stream) {
    const std::scoped_lock lock(mutex_);
    return frames_[id_of(stream)];
  }

  /// Holds up any thread that delivers.
  std::unique_lock<std::mutex> stall() { return std::unique_lock(mutex_); }

  std::atomic<bool> watched = true;

 private:
  TwinStreams streams_{Rate{kFps}};
  std::mutex mutex_;
  std::map<Id, Frames> frames_;
};

/// The luma of a JPEG file of a test picture's width.
Buffer luma_of(const Buffer& file) {
  Buffer luma(kPictureWidth * kPictureHeight);
  EXPECT_EQ(tjDecompress2(proxy::TurboJpeg(tjInitDecompress()).get(), file.data(), file.size(), luma.data(),
                          kPictureWidth, 0, kPictureHeight, TJPF_GRAY, 0),
            0);
  return luma;
}

class LiveGateways : public testing::Test {
 protected:
  LiveGateways() {
    timebase_.publish(
        {.locked = true, .lock = 1, .mono_origin = real_platform().now(), .show_origin = true_time()});
  }

  ShowPtr show(const std::string& cameras, const std::string& output = "",
               const std::string& production = "") const {
    return parse_show(
        fmt::format("name = \"s\"\nvideo = {{ fps = {}, mbps = 10 }}\n{}{}{}[[production]]\nname = "
                    "\"world\"\n{}[[production.output]]\nname = \"out1\"\n{}",
                    kFps, hub_text("hub", 1), venue_text(1, 1), cameras, production, output),
        patch_.folder / "show.toml");
  }
  static std::string camera(const std::string& name, const Address& at, const std::string& format,
                            const std::string& more = "") {
    return fmt::format("[[venue.camera]]\nname = \"{}\"\nrtp = \"{}\"\nformat = \"{}\"\n{}\n", name,
                       at.to_string(), format, more);
  }

  void start_venue(const std::string& cameras) {
    const rtp::Setup setup{show(cameras), id_of("v1")};
    proxies_.emplace(setup, venue_, timebase_);
    ingest_.emplace(setup, venue_, timebase_, std::bind_front(&proxy::Proxies::offer, &*proxies_));
  }
  void start_gstreamer(const Address& to, std::vector<std::string> options = {}) {
    options.insert(options.begin(), {GST_CAMERA, "v1/gst", to.to_string(), "--fps", std::to_string(kFps)});
    senders_.emplace_back(options);
  }
  void start_ffmpeg(const Address& to, const std::string& options) {
    senders_.emplace_back(
        std::vector<std::string>{
            "sh", "-c",
            fmt::format("exec ffmpeg -nostdin -v error -re -f lavfi -i color=white:size=640x360:rate={} {} "
                        "-f rtp 'rtp://{}?localaddr={}'",
                        kFps, options, to.to_string(), to.ip_string())},
        patch_.folder / "ffmpeg.log");
  }

  /// Once there are that many.
  Frames frames(const std::string& stream, std::size_t count = 8) {
    EXPECT_TRUE(eventually([&] { return venue_.frames(stream).size() >= count; }))
        << stream << testing::PrintToString(alarms());
    return venue_.frames(stream);
  }
  std::vector<std::string> alarms() const {
    Status status;
    ingest_->report(status);
    std::vector<std::string> texts;
    for (const Alarm& alarm : status.alarms) texts.push_back(alarm.text);
    return texts;
  }
  void expect_alarm(const std::string& text) const {
    EXPECT_TRUE(eventually([&] { return testing::Value(alarms(), Contains(HasSubstr(text))); }))
        << text << testing::PrintToString(alarms());
  }

  Patch patch_;
  FakeVenue venue_;
  Latest<Timebase> timebase_;
  std::optional<proxy::Proxies> proxies_;
  std::optional<rtp::Ingest> ingest_;
  std::list<Child> senders_;
};

TEST_F(LiveGateways, DataAirsByItsOwnOffsetThoughItsPicturesHaveAnother) {
  const std::array at{patch_.port(), patch_.port()};
  start_venue(
      camera("late", at[0], rtp::kJpeg.to_string(),
             fmt::format("offset_ms = 100\ndata = {{ rtp = \"{}\", offset_ms = 0 }}", at[1].to_string())));
  const Rate rate{kFps};
  const UdpSocket encoder(Address{}, {});
  const auto send = [&](const Batch& batch) { return encoder.send(batch); };
  rtp::Output pictures("pictures", rtp::kJpeg, {at[0]}, rate, rtp::kMaxPacketBytes, send);
  rtp::DataOutput data("data", at[1], rate, send, {}, false);
  const Buffer picture = rtp::noise_picture(rtp::kJpeg, 1, 3000);
  // Only every fourth frame has data, so its number tells where it belongs.
  FrameNumber frame = 0;
  ASSERT_TRUE(eventually([&] {
    const FrameNumber present = rate.frame_at(true_time()) - 1;
    if (std::exchange(frame, present) == present) return false;
    pictures.play({}, frame, false, std::array{Bytes(picture)}, {}, 100ms);
    for (MonoTime due; due != kNever;) due = pictures.poll(due);
    if (frame % 4 == 0 && !venue_.frames("v1/late").empty()) data.play({}, frame, {});
    data.poll({});
    return venue_.frames("v1/late/data").size() >= 3;
  }));
  for (const auto& [aired, grain] : venue_.frames("v1/late/data")) EXPECT_EQ(aired % 4, 0);
}

TEST_F(LiveGateways, ProxiesHaveTheirFramesNumbersAndAreMadeOnlyWhileWatched) {
  const std::array at{patch_.port(), patch_.port(), patch_.port(), patch_.port()};
  venue_.watched = false;
  start_venue(camera("jpeg", at[0], "jpeg 320x180") + camera("raw", at[1], "raw 320x180 4:2:2 8-bit") +
              camera("dual", at[2], "jpeg 320x180",
                     fmt::format("timing = \"ntp-64\"\nproxy = {{ rtp = \"{}\", format = \"h264 320x180\" }}",
                                 at[3].to_string())));
  start_gstreamer(at[0]);
  start_gstreamer(at[1], {"--encoding", "raw"});
  start_gstreamer(at[2], {"--timing", "ntp-64", "--proxy", at[3].to_string()});
  const std::array<std::string, 3> names{"v1/jpeg", "v1/raw", "v1/dual"};
  for (const std::string& name : names) {
    frames(name);
    EXPECT_TRUE(venue_.frames(name + "/proxy").empty());
  }
  EXPECT_TRUE(venue_.frames("v1/cam1/proxy").empty());

  venue_.watched = true;
  for (const std::string& name : names) {
    for (const auto& [frame, file] : frames(name + "/proxy"))
      EXPECT_EQ(Barcode::read(luma_of(file)).frame, static_cast<std::uint32_t>(frame)) << name;
  }
  const Frames cards = frames("v1/cam1/proxy");
  EXPECT_NE(luma_of(cards.begin()->second), luma_of(cards.rbegin()->second));
  EXPECT_LE(cards.rbegin()->first, Rate{kFps}.frame_at(true_time() + 1ms));
}

TEST_F(LiveGateways, FfmpegIsAFreeRunningCamera) {
  const std::array at{patch_.port(), patch_.port(), patch_.port(), patch_.port()};
  const std::string free_running = "timing = \"arrival\"\noffset_ms = 0\n";
  start_venue(camera("jpeg", at[0], "jpeg 640x360", free_running) +
              camera("raw", at[1], "raw 640x360 4:2:2 10-bit", free_running) +
              camera("xs", at[2], rtp::kXs.to_string(),
                     fmt::format("[venue.camera.proxy]\nrtp = \"{}\"\nformat = \"h264 640x360\"\n{}",
                                 at[3].to_string(), free_running)));
  start_ffmpeg(at[0], "-c:v mjpeg -pix_fmt yuvj420p -huffman default");
  start_ffmpeg(at[1], "-c:v bitpacked -pix_fmt yuv422p10le");
  start_ffmpeg(at[3], "-c:v libx264 -tune zerolatency -threads 2 -g 5 -bsf:v dump_extra");
  for (const char* stream : {"v1/jpeg/proxy", "v1/raw/proxy", "v1/xs/proxy"}) {
    EXPECT_GT(std::ranges::min(luma_of(frames(stream).rbegin()->second)), 245) << stream;
  }
}

TEST_F(LiveGateways, EachWrongSourceIsNamedAndNoneIsAired) {
  const std::array at{patch_.port(), patch_.port(), patch_.port(), patch_.port(),
                      patch_.port(), patch_.port(), patch_.port()};
  const UdpSocket squatter(at[6]);
  start_venue(camera("h264", at[0], rtp::kXs.to_string()) + camera("h265", at[1], "jpeg 640x360") +
              camera("size", at[2], "jpeg 1280x720") + camera("depth", at[3], "raw 320x180 4:2:2 10-bit") +
              camera("free", at[4], "jpeg 320x180") +
              camera("ntp", at[5], "jpeg 320x180", "timing = \"ntp-64\"") +
              camera("taken", at[6], "jpeg 320x180"));
  start_gstreamer(at[0], {"--encoding", "h264"});
  start_ffmpeg(at[1], "-c:v libx265 -x265-params log-level=none:pools=1 -tune zerolatency -preset ultrafast");
  start_gstreamer(at[2]);
  start_gstreamer(at[3], {"--encoding", "raw"});
  start_gstreamer(at[4], {"--timing", "arrival"});
  start_gstreamer(at[5]);
  expect_alarm("v1/h264 sends H.264, but is set to jpeg-xs: long-GOP");
  expect_alarm("v1/h265 sends H.265, but is set to jpeg: long-GOP");
  expect_alarm("v1/size sends jpeg 320x184, but is set to jpeg 1280x720");
  expect_alarm("v1/depth sends 180 lines of 640 bytes, but is set to raw 320x180 4:2:2 10-bit");
  expect_alarm("v1/free stamps its frames");
  expect_alarm("v1/ntp is set to timing = \"ntp-64\", but sends no time");
  expect_alarm("v1/taken: cannot listen on");
  for (const char* name : {"v1/h264", "v1/h265", "v1/size", "v1/depth", "v1/free", "v1/ntp"})
    EXPECT_TRUE(venue_.frames(name).empty()) << name;
}

TEST_F(LiveGateways, AReloadAddsRemovesAndRetimesCamerasAndCostsTheOthersNothing) {
  const std::array at{patch_.port(), patch_.port(), patch_.port()};
  const std::string steady = camera("steady", at[0], "jpeg 320x180");
  start_venue(steady + camera("retimed", at[1], "jpeg 320x180") + camera("old", at[2], "jpeg 320x180"));
  for (const Address& to : at) start_gstreamer(to);
  frames("v1/old");
  const ShowPtr next = show(steady + camera("retimed", at[1], "jpeg 320x180", "offset_ms = 200") +
                            camera("new", at[2], "jpeg 320x180"));
  ingest_->reload(next);
  proxies_->reload(next);

  const Frames added = frames("v1/new");
  EXPECT_LT(venue_.frames("v1/old").rbegin()->first, added.begin()->first);
  const Frames retimed = venue_.frames("v1/retimed");
  EXPECT_EQ(Barcode::read(luma_of(retimed.rbegin()->second)).frame,
            static_cast<std::uint32_t>(retimed.rbegin()->first + 2));
  const Frames kept = venue_.frames("v1/steady");
  EXPECT_EQ(std::ssize(kept), kept.rbegin()->first - kept.begin()->first + 1);
}

TEST_F(LiveGateways, AFullSocketIsNamedAndAStrangerIsIgnored) {
  const Address at = patch_.port();
  start_venue(camera("xs", at, rtp::kXs.to_string(), fmt::format("sender = \"{}\"", at.ip_string())));
  const UdpSocket encoder(patch_.port());
  const UdpSocket stranger(patch_.addresses.api(0));
  const auto send = [&](const UdpSocket& from, std::uint64_t seed) {
    const FrameNumber frame = Rate{kFps}.frame_at(true_time());
    for (const Buffer& packet :
         rtp::Recorder(rtp::kXs, {kFps}).play(frame, {rtp::noise_picture(rtp::kXs, seed, 200'000)})) {
      from.send({.peer = at, .bytes = packet, .packet_bytes = packet.size()});
    }
  };
  EXPECT_TRUE(eventually([&] {
    send(stranger, 1);
    send(encoder, 2);
    return venue_.frames("v1/xs").size() >= 3;
  }));
  for (const auto& [frame, picture] : frames("v1/xs", 3))
    EXPECT_EQ(picture, rtp::noise_picture(rtp::kXs, 2, 200'000));

  {
    const auto stall = venue_.stall();
    std::this_thread::sleep_for(2 * Rate{kFps}.period());
    for (int copy = 0; copy < 100; ++copy) send(encoder, 2);
  }
  expect_alarm("the kernel is dropping v1/xs's packets");
}

TEST_F(LiveGateways, AnOutputThatHasHadNoPictureIsBlackToGstreamerAndFfmpeg) {
  for (const std::string format : {"jpeg 320x180", "raw 320x180 4:2:2 8-bit"}) {
    for (const bool is_ffmpeg : {false, true}) {
      const Address to = patch_.port();
      const auto sdp = patch_.folder / fmt::format("{}.sdp", to.port);
      rtp::Egress egress({show(camera("dark", patch_.port(), format),
                               fmt::format("format = \"{}\"\nrtp = {{ to = \"{}\", sdp = \"{}\" }}", format,
                                           to.to_string(), sdp.string())),
                          id_of("hub/receiver")});
      ASSERT_TRUE(eventually([&] { return exists(sdp); }));
      std::optional<GstMonitor> gstreamer;
      std::optional<FfmpegMonitor> ffmpeg;
      if (is_ffmpeg) ffmpeg.emplace(sdp, 1, to);
      if (!is_ffmpeg) gstreamer.emplace(sdp, 0);
      FrameNumber frame = 1;
      ASSERT_TRUE(eventually([&] {
        egress.hand_on({id_of("world/out1"), frame++, true, {}, real_platform().now()});
        std::this_thread::sleep_for(Rate{kFps}.period());
        return is_ffmpeg ? !ffmpeg->seen(0).empty() : !gstreamer->seen().empty();
      })) << format;
      EXPECT_EQ((is_ffmpeg ? ffmpeg->seen(0)[0] : gstreamer->seen()[0].barcode).frame, 0U) << format;
    }
  }
}

TEST_F(LiveGateways, TwinReceiversTakeTurnsAndATwoLeggedCameraSeesOneStream) {
  const std::array at{patch_.port(), patch_.port()};
  const std::string format = rtp::kJpeg.to_string();
  const std::string cameras =
      camera("pair", at[0], format, fmt::format("second_leg = {{ rtp = \"{}\" }}", at[1].to_string()));
  start_venue(cameras);
  const ShowPtr twins = show(
      cameras,
      fmt::format("format = \"{}\"\nrtp = {{ receiver = \"far/receiver\", to = \"{}\", twin.to = \"{}\" }}\n"
                  "[[hub]]\nname = \"far\"\nreceiver = [{{ address = \"10.2.2.1:7000\" }}, "
                  "{{ address = \"10.2.2.2:7000\", twin_of = \"receiver\" }}]\n",
                  format, at[0].to_string(), at[1].to_string()),
      "deliver = \"far\"\n");
  Frames sent;
  std::array<rtp::Egress, 2> legs{rtp::Egress({twins, id_of("far/receiver")}),
                                  rtp::Egress({twins, id_of("far/receiver2")})};
  const framelock::Output& output = twins->outputs.begin()->second;

  std::uint32_t sequence = 0;
  // Returns once the camera has aired a frame that those legs brought.
  const auto play = [&](std::initializer_list<int> sides) {
    const FrameNumber first = Rate{kFps}.frame_at(true_time()) + 1;
    return eventually([&] {
      std::this_thread::sleep_for(Rate{kFps}.period());
      const FrameNumber frame = Rate{kFps}.frame_at(true_time());
      const Buffer& picture = sent[frame] = rtp::noise_picture(rtp::kJpeg, frame, 30'000 + frame % 7 * 1000);
      const std::vector<GrainPtr> layers{std::make_shared<Grain>(
          Grain{.bytes = picture.size(), .symbol_bytes = picture.size(), .symbols = {picture.data()}})};
      for (const int side : sides) {
        legs.at(side).hand_on({.output = output.id,
                               .frame = frame,
                               .layers = layers,
                               .due = real_platform().now(),
                               .sequences = PerLayer{sequence}});
      }
      sequence += legs[0].count_packets(*twins, output, layers)[0];
      std::this_thread::sleep_for(Rate{kFps}.period());
      const Frames aired = venue_.frames("v1/pair");
      return std::distance(aired.lower_bound(first), aired.end()) >= 2;
    });
  };
  EXPECT_TRUE(play({0, 1}) && play({0}) && play({1})) << testing::PrintToString(alarms());
  for (const auto& [frame, picture] : venue_.frames("v1/pair")) EXPECT_EQ(picture, sent.at(frame));
  EXPECT_THAT(read_text_file(output.deliveries[1].rtp.at(0).sdp), HasSubstr("a=group:DUP"));
}

TEST_F(LiveGateways, TwoCamerasShareAGroupAndEachGetsOnlyItsOwnSender) {
  Address group = patch_.port();
  group.ip[0] = 232;
  const std::array from{patch_.port(), patch_.addresses.api(0)};
  const auto joined = [&](const std::string& name, const Address& sender) {
    return camera(name, group, rtp::kRaw.to_string(),
                  fmt::format("interface = \"lo\"\nsender = \"{}\"", sender.ip_string()));
  };
  start_venue(joined("a", from[0]) + joined("b", from[1]));
  const std::array encoders{UdpSocket(from[0], {.interface = "lo"}), UdpSocket(from[1], {.interface = "lo"})};
  EXPECT_TRUE(eventually([&] {
    for (const std::size_t index : {0, 1}) {
      for (const Buffer& packet :
           rtp::Recorder(rtp::kRaw, {kFps})
               .play(Rate{kFps}.frame_at(true_time()), {rtp::noise_picture(rtp::kRaw, index)}))
        encoders[index].send({.peer = group, .bytes = packet, .packet_bytes = packet.size()});
    }
    return venue_.frames("v1/a").size() >= 3 && venue_.frames("v1/b").size() >= 3;
  }));
  for (const auto& [frame, picture] : frames("v1/a", 3)) EXPECT_EQ(picture, rtp::noise_picture(rtp::kRaw, 0));
  for (const auto& [frame, picture] : frames("v1/b", 3)) EXPECT_EQ(picture, rtp::noise_picture(rtp::kRaw, 1));
}

TEST_F(LiveGateways, JpegXsGoesOutToAGroupAndComesInFromIt) {
  Address group = patch_.port();
  group.ip[0] = 239;
  const std::string format = rtp::kXs.to_string();
  const std::string cameras = camera("xs", group, format, "interface = \"lo\"");
  start_venue(cameras);
  rtp::Egress egress({show(cameras), id_of("hub/receiver")});
  egress.reload(
      show(cameras, fmt::format("format = \"{}\"\nrtp = {{ to = \"{}\", interface = \"lo\", ttl = 0 }}",
                                format, group.to_string())));

  const Descriptor listener(socket(AF_INET, SOCK_DGRAM, 0));
  const int yes = 1;
  const sockaddr_in name{AF_INET, htons(group.port), {inet_addr(group.ip_string().c_str())}};
  const ip_mreq membership{name.sin_addr, {htonl(INADDR_LOOPBACK)}};
  setsockopt(listener.get(), SOL_SOCKET, SO_REUSEADDR, &yes, sizeof yes);
  ASSERT_EQ(bind(listener.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name), 0);
  ASSERT_EQ(setsockopt(listener.get(), IPPROTO_IP, IP_ADD_MEMBERSHIP, &membership, sizeof membership), 0);

  const auto pool = std::make_shared<SymbolPool>(1400, 0, 16 << 20);
  FrameNumber next = Rate{kFps}.frame_from(true_time());
  EXPECT_TRUE(eventually([&] {
    for (; Rate{kFps}.capture(next) <= true_time(); ++next) {
      const Buffer picture = rtp::noise_picture(rtp::kXs, next, 100'000);
      egress.hand_on({id_of("world/out1"),
                      next,
                      false,
                      {make_grain(pool, 1, std::array{Bytes(picture)})},
                      real_platform().now()});
    }
    return venue_.frames("v1/xs/proxy").size() >= 8;
  }));
  for (const auto& [frame, picture] : frames("v1/xs"))
    EXPECT_EQ(picture, rtp::noise_picture(rtp::kXs, frame, 100'000));
  EXPECT_THAT(read_text_file(patch_.folder / "sdp/hub/receiver/world/out1.sdp"),
              HasSubstr("c=IN IP4 " + group.ip_string() + "/0\r\n"));
  // Where the host has another address, the kernel gives that to multicast on loopback.
  sockaddr_in source{};
  socklen_t length = sizeof source;
  ASSERT_EQ(recvfrom(listener.get(), nullptr, 0, MSG_DONTWAIT, reinterpret_cast<sockaddr*>(&source), &length),
            0);
  EXPECT_THAT(read_text_file(patch_.folder / "sdp/hub/receiver/world/out1.sdp"),
              HasSubstr("incl IN IP4 " + group.ip_string() + " " + inet_ntoa(source.sin_addr) + "\r\n"));
}

}  // namespace
}  // namespace framelock::interop
