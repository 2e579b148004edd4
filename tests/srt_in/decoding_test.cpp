// From ffmpeg's encoders, through the splitter and the confined decoders, to the player's RTP. The clock is
// the test's own, so that every frame can be counted.
#include <fcntl.h>
#include <fmt/core.h>
#include <gmock/gmock.h>

#include "io/child.h"
#include "io/udp.h"
#include "sidecar/confinement.h"
#include "srt_in/player.h"
#include "srt_in/splitter.h"
#include "support/command.h"

namespace framelock::srt_in {
namespace {

namespace ts = sidecar::mpeg_ts;
using testing::SizeIs;

const std::string kH264 = "-c:v libx264 -preset veryfast -g 25 -threads 1";
const std::string kHevc = "-c:v libx265 -preset ultrafast -x265-params log-level=0:pools=none:keyint=25";

class Decoding : public testing::Test {
 protected:
  Buffer read(const std::string& name) const {
    std::ifstream bytes(folder_ / name);
    return {std::istreambuf_iterator(bytes), {}};
  }

  Buffer encode(const std::string& words) const {
    const Outcome outcome = run_command(
        {"sh", "-c",
         fmt::format("ffmpeg -v error -y -f lavfi -i {} -f mpegts {}", words, (folder_ / "sent").string())});
    EXPECT_EQ(outcome.status, 0) << outcome.output;
    return read("sent");
  }

  /// Each second begins with a flash and a beep, whose levels tell it from the others. Its timestamps are
  /// `jump` out, and its sound comes `sound_late_` after its picture.
  void send(int first, int seconds, double jump = 0, const std::string& words = "") {
    const Buffer stream = encode(fmt::format(
        R"x("color=s=32x32:r=25,geq=lum='if(lt(mod(N+13,25),5),100+10*({0}+floor(T)),16)':cb=128:cr=128" -f lavfi -i )x"
        R"x("aevalsrc='between(mod(t,1),0.48,0.68)*(100+10*({0}+floor(t)))/256':s=48000:c=stereo" -t {1} {2} )x"
        "-c:a s302m -strict -2 -output_ts_offset {3} {4}",
        first, seconds, kH264, 100 + first + jump, words));
    std::optional<std::int64_t> zero;
    std::map<int, Duration> due;
    for (Bytes rest = stream; !rest.empty(); rest = rest.subspan(ts::kPacketBytes)) {
      const int pid = ts::pid_at(rest, 1);
      if (pid / 2 == ts::kFirstTrackPid / 2 && (rest[1] & 0x40) != 0) {
        const Bytes header = rest.subspan((rest[3] & ts::kHasAdaptation) != 0 ? 5 + rest[4] : 4);
        const std::int64_t stamp = ts::read_stamp(header.subspan((header[7] & 0x40) != 0 ? 14 : 9));
        zero = zero.value_or(stamp);
        due[pid] = rtp::span_of((stamp - *zero + ts::kStampWrap) % ts::kStampWrap) +
                   std::max<Duration>(pid % 2 == 1 ? sound_late_ : -sound_late_, 0s);
      }
      rtp::append(sent_[(first * 1s + due[pid]) / 1ms], rest.first(ts::kPacketBytes));
    }
  }

  using Decoded = std::deque<std::pair<std::int64_t, Buffer>>;

  std::array<Decoded, 2> decode(Bytes stream) const {
    const sidecar::Confinement confinement("ffmpeg");
    std::array<Decoded, 2> decoded;
    for (std::size_t kind = 0; const auto& portions : Splitter(target_).read(stream)) {
      for (const Portion& portion : portions) {
        const Descriptor in(
            open(folder_.write("in", std::string(portion.bytes.begin(), portion.bytes.end())).c_str(),
                 O_RDONLY | O_CLOEXEC));
        const Descriptor out(open(folder_.write("out", "").c_str(), O_WRONLY | O_CLOEXEC));
        EXPECT_EQ(Child(Child::Wiring{.streams = {in.get(), out.get(), -1},
                                      .prepare = [&] { return confinement.enter(); }},
                        portion.command)
                      .wait(300s),
                  0);
        read_decoded(read("out"), [&](std::int64_t time, Bytes bytes) {
          decoded.at(kind).emplace_back(time, Buffer(bytes.begin(), bytes.end()));
        });
      }
      ++kind;
    }
    return decoded;
  }

  /// Plays what was sent. Each thing is decoded once its track has reached it.
  void play() {
    Buffer whole;
    for (const auto& [due, bytes] : sent_) rtp::append(whole, bytes);
    auto [pictures, sound] = decode(whole);
    Splitter splitter(target_);
    Player player(target_, std::bind_front(&Decoding::note, this));
    const EvenTime& picture_time = splitter.time_of(kPictureTrack);
    const EvenTime& sound_time = splitter.time_of(kSoundTrack);
    for (std::int64_t ms = 0; ms < sent_.rbegin()->first + 1000; ++ms) {
      const MonoTime now(2h + ms * 1ms);
      const std::int64_t before = picture_time.time();
      if (sent_.contains(ms)) splitter.read(sent_.at(ms));
      if (const auto lag = splitter.sound_lag(); lag && picture_time.time() > before)
        player.expect_sound(now, rtp::span_of(picture_time.time()), picture_time.passage(), *lag);
      for (; !pictures.empty() && pictures[0].first * 1800 < picture_time.time(); pictures.pop_front())
        player.add_picture(now, pictures[0].first, picture_time.passage_at(pictures[0].first * 1800),
                           pictures[0].second);
      for (; !sound.empty() && sound[0].first * 15 / 8 < sound_time.time() + stamp_ticks(400ms);
           sound.pop_front())
        player.add_sound(sound[0].first, sound_time.passage_at(sound[0].first * 15 / 8), sound[0].second);
      player.poll(now);
    }
  }

  /// Of the seconds from `first` on, those whose flash and beep began within 15 ms, and lasted whole.
  std::vector<int> seconds_in_step(int first) const {
    std::vector<int> seconds;
    for (auto flash = flashes_.lower_bound(first); flash != flashes_.end(); ++flash) {
      const auto& [second, times] = *flash;
      const auto count = [&, own = second, start = *times.begin()](int from, int to) {
        return std::count_if(beeps_.lower_bound(start + from), beeps_.lower_bound(start + to),
                             [&](const auto& beep) { return beep.second == own; });
      };
      if (times.size() == 10 && count(-500, -15) + count(215, 500) == 0 && count(-15, 215) >= 180)
        seconds.push_back(second);
    }
    return seconds;
  }

  std::int64_t missing_pictures() const {
    return (*pictures_.rbegin() - *pictures_.begin()) / 20 + 1 - std::ssize(pictures_);
  }

  Target target_{.picture = VideoFormat::parse("raw 16x16 4:2:2 8-bit"),
                 .sound = SoundFormat{SoundEncoding::kL16, 2},
                 .sound_to = {.port = 1}};
  Duration sound_late_{};

 private:
  bool note(const Batch& batch) {
    const rtp::Packet packet = rtp::Packet::parse(batch.bytes.first(batch.packet_bytes)).value();
    const bool is_sound = batch.peer.port == 1;
    const int level = is_sound ? 2 * packet.payload.front() : packet.payload.back();
    if (!is_sound) pictures_.insert(packet.timestamp / 90);
    if (level >= 95 && is_sound) beeps_[packet.timestamp / 48] = (level - 95) / 10;
    if (level >= 95 && !is_sound) flashes_[(level - 95) / 10].insert(packet.timestamp / 90);
    return true;
  }

  Scratch folder_;
  // All times are in milliseconds.
  std::map<std::int64_t, Buffer> sent_;
  std::set<std::int64_t> pictures_;
  std::map<int, std::set<std::int64_t>> flashes_;
  std::map<std::int64_t, int> beeps_;
};

class DecodingAJump : public Decoding, public testing::WithParamInterface<std::tuple<int, int>> {};

TEST_P(DecodingAJump, KeepsEachBeepWithItsFlash) {
  const auto [jump_ms, late_s] = GetParam();
  sound_late_ = late_s * 1s;
  send(0, 7);
  send(7, 7, jump_ms / 1000.0);
  play();
  EXPECT_THAT(seconds_in_step(4), SizeIs(10));
  EXPECT_LE(missing_pictures(), late_s > 0 ? 50 * late_s + 15 : jump_ms == -120 ? 10 : 0);
}

INSTANTIATE_TEST_SUITE_P(OfMillisecondsWithSoundSecondsLate, DecodingAJump,
                         testing::Combine(testing::Values(-60'000, -2000, -400, -120, 120, 400, 5000,
                                                          95'338'000),
                                          testing::Values(-3, 0, 3)));

TEST_F(Decoding, ANewFormatOfSoundOrSizeOfPictureCostsAFewFrames) {
  send(0, 4, 0, "-c:a aac -ar 44100 -ac 1 -af 'pan=mono|c0=c0'");
  send(4, 3, 0, "-c:a aac -s 64x64");
  send(7, 3, 0, "-c:a mp2");
  send(10, 3, 0, "-ac 8");
  play();
  EXPECT_THAT(seconds_in_step(2), SizeIs(11));
  EXPECT_LE(missing_pictures(), 10);
}

TEST_F(Decoding, SoundThatBeginsLateOrStopsCostsNoPicture) {
  send(0, 3, 0, "-an");
  send(3, 3);
  send(6, 4, 0, "-an");
  send(10, 3);
  play();
  EXPECT_THAT(seconds_in_step(0), testing::ElementsAre(3, 4, 5, 10, 11, 12));
  EXPECT_EQ(missing_pictures(), 0);
}

TEST_F(Decoding, ANewSizeLateInACallMakesNoPicturesForThePast) {
  Buffer stream = encode("color=s=32x32:r=25:d=110 " + kH264 + " -bf 0");
  rtp::append(stream, encode("color=s=64x64:r=25:d=2 " + kH264 + " -bf 0 -output_ts_offset 110"));
  const Decoded pictures = decode(stream)[kPictureTrack];
  EXPECT_NEAR(pictures.size(), 5600, 10);
}

TEST_F(Decoding, OnlyHdThatStatesNoColourIsTakenForBt709) {
  target_.picture = VideoFormat::parse("raw 320x180 4:2:2 8-bit bt709");
  for (const std::string& codec : {kH264, kH264 + " -flags +ildct -x264-params cqm=jvt", kHevc,
                                   kHevc + ":temporal-layers=1:scaling-list=default"}) {
    for (const auto& [words, luma] : {std::pair("-s 1280x720", 133),
                                      {"-s 1280x720 -vf setparams=colorspace=smpte170m", 155},
                                      {"-s 640x360", 155},
                                      {"-s 640x360 -vf setparams=colorspace=bt709", 133}}) {
      const Buffer stream =
          encode(fmt::format("color=s=320x180:d=0.2,lutyuv=u=63:y=133:v=52 {} -crf 5 {}", codec, words));
      EXPECT_NEAR(decode(stream)[kPictureTrack].at(0).second.at(1), luma, 3) << codec << words;
    }
  }
}

TEST_F(Decoding, FieldsOfHevcFillTheFrameAndDoNotBob) {
  target_.picture = VideoFormat::parse("raw 128x128 4:2:2 8-bit");
  const Decoded pictures =
      decode(encode("color=s=128x128:d=1,geq=lum=2*Y:cb=128:cr=128,setfield=tff,separatefields " + kHevc +
                    ":interlace=tff:lossless=1"))[kPictureTrack];
  ASSERT_GE(pictures.size(), 48U);
  for (const auto& [frame, picture] : pictures) {
    EXPECT_NEAR(picture.at(120 * 256 + 1), 240, 3);
    EXPECT_EQ(picture.at(64 * 256 + 1), pictures[0].second.at(64 * 256 + 1));
  }
}

TEST(Confinement, LeavesAProgramNothingButItsPipes) {
  const sidecar::Confinement confinement("ffmpeg");
  const Scratch folder;
  const std::string file = folder.write("secret", "words\n");
  const UdpSocket socket(Address{{127, 0, 0, 1}});
  sockaddr_storage own{};
  socklen_t length = sizeof own;
  getsockname(socket.fd(), reinterpret_cast<sockaddr*>(&own), &length);
  const Child other({"sleep", "600"});
  const auto succeeds = [&](const std::string& script, bool is_confined) {
    return Child(Child::Wiring{.prepare = [&] { return !is_confined || confinement.enter(); }},
                 {"bash", "-c", script, file})
               .wait(60s) == 0;
  };
  EXPECT_TRUE(succeeds("sleep 0", true));
  std::vector<std::string> scripts{"echo >>$0", "chmod 600 $0", "mkdir $0.d",
                                   fmt::format(": >/dev/udp/127.0.0.1/{}", from_sockaddr(own).port),
                                   fmt::format("kill -0 {}", other.pid())};
  if (confinement.hides_files()) scripts.emplace_back("read <$0");
  for (const std::string& script : scripts) {
    EXPECT_FALSE(succeeds(script, true)) << script;
    EXPECT_TRUE(succeeds(script, false)) << script;
  }
}

}  // namespace
}  // namespace framelock::srt_in
