// Flashes and beeps through a real show, with GStreamer and ffmpeg at both ends, and on as SRT.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include <csignal>
#include <fstream>
#include <list>
#include <nlohmann/json.hpp>
#include <regex>
#include <set>

#include "access/token_file.h"
#include "drill/faults/fault_layer.h"
#include "interop/beep.h"
#include "interop/monitors.h"
#include "interop/patch.h"
#include "interop/srt_unit.h"
#include "interop/stalled_frames.h"
#include "io/http_client.h"
#include "rtp/formats/media_clock.h"
#include "rtp/formats/packet.h"
#include "show/keys/secrets.h"
#include "show/shows.h"

namespace framelock::interop {
namespace {

using nlohmann::json;

/// A camera's mark is its place here. The first two are locked. The last is ffmpeg, and the rest GStreamer.
const std::array<std::string, 4> kCameras{"near/locked", "far/locked", "near/free", "far/free"};
constexpr int kLockedCameras = 2;
constexpr int kLongestFade = 192;  // 4 ms
constexpr int kPacketSamples = 48;
constexpr int kRounding = 2;  // How many samples a monitor's timeline may be from the show's.

/// What a monitor played, on its own timeline, in samples.
struct Programme {
  void add_sound(std::int64_t at, Bytes words) {
    for (; !words.empty(); words = words.subspan(6)) {
      const auto word = [&](std::size_t from) {
        return static_cast<std::int32_t>(rtp::load<3>(words, from) << 8) >> 8;
      };
      sound[at++] = {word(0), word(3)};
    }
  }
  bool beeps(std::int64_t at) const { return sound.contains(at) && sound.at(at)[0] > kBeepLevel / 2; }
  /// From `at` to the nearest start of a beep.
  std::int64_t to_beep(std::int64_t at) const {
    std::int64_t step = 0;
    while (step < kSampleRate && (!beeps(at + step) || beeps(at + step - 1)))
      step = step > 0 ? -step : 1 - step;
    return step;
  }
  /// Whether no sample from `first` until `end` has any sound in it.
  bool is_silent(std::int64_t first, std::int64_t end) const {
    while (first < end && (!sound.contains(first) || sound.at(first) == std::array{0, 0})) ++first;
    return first == end;
  }
  bool lost_any(std::int64_t first, std::int64_t last) const {
    return lost.lower_bound(first) != lost.upper_bound(last);
  }

  std::vector<std::pair<std::int64_t, Barcode>> pictures;
  std::unordered_map<std::int64_t, std::array<int, 2>> sound;
  std::set<std::int64_t> lost;  ///< The samples that a stall of the host took, which are not judged.
};

/// Decodes a source with ffmpeg, and notes the time that it gives to each picture and each packet of sound.
class FfmpegRecorder {
 public:
  FfmpegRecorder(const std::string& input, const std::string& stem)
      : stem_(stem),
        ffmpeg_(
            {"sh", "-c",
             fmt::format(
                 "exec ffmpeg -nostdin -v fatal -threads 1 -copyts {0} -map 0:v -map 0:a -vf "
                 "crop={2}:{3}:0:0 "
                 "-pix_fmt gray -fps_mode passthrough -enc_time_base:v 1/90000 -c:v rawvideo -c:a pcm_s24be "
                 "-f tee '[select=v:f=rawvideo]{1}.gray|[select=a:f=s24be]{1}.pcm|[f=framecrc]{1}.times'",
                 input, stem, kPictureWidth, kCellPixels)}) {}

  Programme stop() {
    ffmpeg_.stop(15s);
    Programme programme;
    std::array<std::ifstream, 2> streams{std::ifstream(stem_ + ".gray"), std::ifstream(stem_ + ".pcm")};
    std::ifstream times(stem_ + ".times");
    const std::regex packet(R"((\d), +-?\d+, +(-?\d+), +\d+, +(\d+),.*)");
    std::smatch field;
    for (std::string line; std::getline(times, line);) {
      if (!std::regex_match(line, field, packet)) continue;
      Buffer bytes(std::stoul(field[3]));
      streams.at(std::stoul(field[1])).read(reinterpret_cast<char*>(bytes.data()), std::ssize(bytes));
      const std::int64_t time = std::stoll(field[2]);
      if (field[1] == "0") programme.pictures.emplace_back(time * 8 / 15, Barcode::read(bytes));
      if (field[1] == "1") programme.add_sound(time, bytes);
    }
    return programme;
  }

 private:
  std::string stem_;
  Child ffmpeg_;
};

struct LipSyncRun {
  std::string fps;
  int cuts = 0;
  Duration free_limit{};
};

void PrintTo(const LipSyncRun& run, std::ostream* out) { *out << run.fps << " fps"; }

class LiveLipSync : public testing::TestWithParam<LipSyncRun> {
 protected:
  void SetUp() override {
    const auto file = patch_.folder.write("show.toml", show_text());
    const ShowPtr show = load_show(file);
    write_missing_bundles(*show);
    token_ = issue_local_token(*show);
    for (const auto& [id, node] : show->nodes) {
      nodes_.try_emplace(
          node.name,
          std::vector<std::string>{FRAMELOCK_PROGRAM, std::string(role_name(node.role)), file, node.name},
          patch_.folder / "nodes.log");
    }
    for (int mark = 0; mark < 3; ++mark) {
      sources_.emplace_back(std::vector<std::string>{
          GST_CAMERA, kCameras[mark], inputs_[mark][0].to_string(), "--sound", inputs_[mark][1].to_string(),
          "--fps", GetParam().fps, "--mark", std::to_string(mark), "--timing",
          mark < kLockedCameras ? "st2110" : "arrival"});
    }
    const std::string graph = fmt::format(
        "nullsrc=s=40x2:r={0},geq=lum='255*mod(floor((3*2^32+N)/2^(39-X)),2)':cb=128:cr=128:threads=1,"
        "scale=320:180:flags=neighbor:threads=1,format=yuvj420p[out0];"
        "aevalsrc='0.5*eq(mod(floor(t*{0}),{1}),0)|0.5*sin(2*PI*{2}*t)':s=48000[out1]",
        GetParam().fps, kFlashEvery, tone_hz(3));
    sources_.emplace_back(
        std::vector<std::string>{
            "sh", "-c",
            fmt::format("exec ffmpeg -nostdin -v error -re -f lavfi -i \"{}\" -map 0:v -threads 1 -c:v mjpeg "
                        "-pix_fmt yuvj420p "
                        "-huffman default -f rtp rtp://{} -map 0:a -c:a pcm_s24be -f rtp rtp://{}",
                        graph, inputs_[3][0].to_string(), inputs_[3][1].to_string())},
        patch_.folder / "source.log");
  }

  void TearDown() override {
    if (!HasFailure()) return;
    std::cout << status() << read_text_file(patch_.folder / "source.log")
              << http::fetch({machine(7).ip_string(), 9100}, {.method = "GET", .target = "/metrics"}).body;
  }

  std::string status() const {
    return run_framelock({"status", "--show", patch_.folder / "show.toml"}).output;
  }

  /// Returns the wildcard at which a venue's gateways take what is sent to `input`.
  std::string split(Address& input, int venue) {
    input = patch_.port();
    const auto port = static_cast<std::uint16_t>(5004 + splitters_.size());
    const std::vector<Address> gateways{{machine(2 * venue).ip, port}, {machine(2 * venue + 1).ip, port}};
    splitters_.emplace_back(std::array{input, patch_.port()}, gateways);
    return fmt::format("0.0.0.0:{}", port);
  }

  Address machine(int index) const { return patch_.addresses.endpoint(index, kLan, false).real; }

  std::string show_text() {
    std::string text = fmt::format(
        "name = \"lips\"\nvideo = {{ fps = \"{}\", mbps = 5 }}\nnetwork = {{ paths = 2, delay_ms = 1 }}\n",
        GetParam().fps);
    for (int venue = 0; venue < 2; ++venue) {
      text +=
          fmt::format("[[venue]]\nname = \"{}\"\nformat = \"jpeg 320x180\"\n", venue == 0 ? "near" : "far");
      for (const Address& gateway : {machine(2 * venue), machine(2 * venue + 1)})
        text += fmt::format("[[venue.gateway]]\naddress = \"{}\"\nrtp_bind = \"{}\"\n", gateway.to_string(),
                            gateway.ip_string());
      for (const int mark : {venue, venue + kLockedCameras}) {
        // ffmpeg's generator sends each 1,024 samples at the time of the first, and so 21 ms before its
        // pictures.
        text += fmt::format(
            "[[venue.camera]]\nname = \"{}\"\nrtp = \"{}\"\ntiming = \"{}\"\noffset_ms = {}\n"
            "sound = {{ rtp = \"{}\", format = \"L24/48000/2\", offset_ms = 0 }}\n",
            mark < kLockedCameras ? "locked" : "free", split(inputs_[mark][0], venue),
            mark < kLockedCameras ? "st2110" : "arrival", mark == 3 ? 22 : 0, split(inputs_[mark][1], venue));
        if (mark == 0) text += fmt::format("data = {{ rtp = \"{}\" }}\n", split(data_in_, venue));
      }
    }
    text += "[[hub]]\nname = \"hub\"\n";
    int index = 4;
    for (const char* role : {"router", "router", "router", "receiver", "desk"}) {
      text += fmt::format("[[hub.{}]]\naddress = \"{}\"\nmetrics = \"{}:9100\"\n", role,
                          machine(index).to_string(), machine(index).ip_string());
      ++index;
    }
    const auto destinations = [&](const char* own_sdp) {
      std::string list;
      for (const char* sdp : {own_sdp, "ffmpeg.sdp", "srt.sdp"}) {
        const Address to = patch_.port();
        list += fmt::format(R"({{ to = "{}", sdp = "{}" }},)", to.to_string(), sdp);
      }
      return list;
    };
    return text + fmt::format(R"(listen = "{}"
[[production]]
name = "world"
delay_ms = 700
window_ms = 100
carry = "all"
[[production.output]]
name = "main"
format = "jpeg 320x180"
initial = "near/locked"
replicas = ["hub/r1", "hub/r2"]
rtp = [{}]
sound = {{ format = "L24/48000/2", rtp = [{}] }}
data = {{ rtp = {{ to = "{}" }} }}
)",
                              api_.to_string(), destinations("picture.sdp"), destinations("sound.sdp"),
                              data_out_.to_string());
  }

  json take(const std::string& camera) const {
    const http::Request request{
        .method = "POST",
        .target = "/v1/takes",
        .headers = {{"authorization", "Bearer " + token_}, {"content-type", "application/json"}},
        .body = json{{"changes", {{"world/main", {camera}}}}, {"patience_ms", 3000}}.dump()};
    return json::parse(http::fetch({api_.ip_string(), api_.port}, request).body);
  }

  /// Sends the first camera's data, with its frame's number in it, and notes the output's.
  MonoTime play_data(MonoTime now) {
    for (; next_data_ <= rate_.frame_at(true_time()); ++next_data_) {
      Buffer packet;
      rtp::append_header(
          packet, {true, 100, static_cast<std::uint16_t>(next_data_), rtp::timestamp_of(rate_, next_data_)},
          false);
      for (const FrameNumber word : std::array<FrameNumber, 5>{12, 1 << 24, 9 << 20, 2 << 2, next_data_})
        rtp::append_number<4>(packet, word);
      data_socket_.send({kLan, data_in_, packet, packet.size()});
    }
    const auto note = [&](const Batch& batch, Duration /*age*/) {
      const rtp::Packet packet = rtp::Packet::parse(batch.bytes).value();
      data_[packet.timestamp] = packet.payload.size() == 20 ? rtp::load<4>(packet.payload, 16) : 0;
    };
    while (data_socket_.receive(space_, note) > 0) continue;
    return now + 5ms;
  }

  /// Judges from a little before the first cut until the last. `locked_limit` is in samples, and a `coded`
  /// programme is judged by its flashes alone.
  void judge(const std::string& monitor, Programme programme, std::int64_t locked_limit, bool coded) {
    SCOPED_TRACE(monitor);
    const auto& pictures = programme.pictures;
    const auto is_cut = [&](std::size_t index) {
      return pictures[index].second.mark != pictures[index - 1].second.mark;
    };
    std::vector<std::size_t> cuts;
    for (std::size_t index = 1; index < pictures.size(); ++index) {
      if (is_cut(index)) cuts.push_back(index);
    }
    ASSERT_EQ(std::ssize(cuts), GetParam().cuts);
    const std::int64_t origin = origin_of(programme, cuts.front() - 2, cuts.back());
    const auto frame_at = [&](std::size_t index) {
      return rate_.frame_at(ShowTime(rtp::span_of(origin + pictures[index].first, kSampleRate)) +
                            rate_.period() / 2);
    };
    for (FrameNumber frame = frame_at(cuts.front() - 2) - 1; frame <= frame_at(cuts.back() + 1); ++frame)
      note_lost_sound(programme, origin, frame, coded);

    std::array<int, 4> flashes{};
    std::array<std::int64_t, 4> worst{};
    for (std::size_t index = cuts.front() - 2; index <= cuts.back(); ++index) {
      const auto [at, barcode] = pictures[index];
      const bool is_locked = barcode.mark < kLockedCameras;
      const bool is_repeat = is_locked && frame_of(barcode) < frame_at(index);
      if (is_repeat && stalled_.excuses(frame_at(index))) continue;
      if (is_locked && !coded) {
        ASSERT_TRUE(is_exact(programme, at, barcode, is_cut(index) ? kLongestFade : 0))
            << "picture " << index << ", with cuts at " << testing::PrintToString(cuts);
      }
      // A cut may fade the start of a beep, and a camera that slips shows a flash twice.
      if (barcode.frame % kFlashEvery != 0 || is_cut(index) || is_cut(index - 1) || is_cut(index + 1) ||
          barcode.frame == pictures[index - 1].second.frame)
        continue;
      const std::int64_t limit = is_locked ? locked_limit : rtp::ticks_of(GetParam().free_limit, kSampleRate);
      if (programme.lost_any(at - limit, at + limit)) continue;
      const std::int64_t error = programme.to_beep(at);
      EXPECT_LE(std::abs(error), limit) << kCameras.at(barcode.mark) << ", picture " << index;
      ++flashes.at(barcode.mark);
      worst[barcode.mark] = std::max(worst[barcode.mark], std::abs(error));
    }
    EXPECT_THAT(flashes, testing::Each(testing::Gt(0)));
    for (int mark = 0; mark < 4; ++mark)
      fmt::print("{}: {} flashes of {}, at worst {} samples from their beeps\n", monitor, flashes[mark],
                 kCameras[mark], worst[mark]);
    if (!coded) expect_unbroken(programme, pictures[cuts.front() - 2].first, pictures[cuts.back() + 1].first);
  }

  FrameNumber frame_of(Barcode locked) const {
    const FrameNumber now = rate_.frame_at(true_time());
    return now + static_cast<std::int32_t>(locked.frame - now);
  }

  /// The sample of show time at which a monitor's timeline begins, by the locked pictures in that range. A
  /// repeat would give an earlier one.
  std::int64_t origin_of(const Programme& programme, std::size_t first, std::size_t last) const {
    std::int64_t origin = std::numeric_limits<std::int64_t>::min();
    for (std::size_t index = first; index <= last; ++index) {
      const auto [at, barcode] = programme.pictures[index];
      if (barcode.mark < kLockedCameras)
        origin = std::max(origin, first_sample(rate_, frame_of(barcode)) - at);
    }
    return origin;
  }

  /// A stall may cost any packet that has some of the frame's samples, or make the frame silence with a fade
  /// at each end. A coder hides both, so its programme has lost the frames that the other monitors lost.
  void note_lost_sound(Programme& programme, std::int64_t origin, FrameNumber frame, bool coded) {
    const std::int64_t first = first_sample(rate_, frame) - origin;
    const std::int64_t end = first_sample(rate_, frame + 1) - origin;
    const auto lose = [&](std::int64_t at) {
      if (!stalled_.excuses(frame)) return;
      programme.lost.insert(at);
      frames_with_lost_sound_.insert(frame);
    };
    for (std::int64_t at = first - kPacketSamples - kRounding; at < end + kPacketSamples + kRounding; ++at) {
      if (!programme.sound.contains(at)) lose(at);
    }
    if (coded ? frames_with_lost_sound_.contains(frame)
              : programme.is_silent(first + kLongestFade + kRounding, end - kRounding)) {
      for (std::int64_t at = first - kRounding; at < end + kLongestFade + kRounding; ++at) lose(at);
    }
  }

  /// A monitor's own rounding may put the picture one sample from its sound.
  bool is_exact(const Programme& programme, std::int64_t at, Barcode barcode, int fade) const {
    const FrameNumber frame = frame_of(barcode);
    return std::ranges::any_of(std::array{-1, 0, 1}, [&](int shift) {
      for (auto sample = std::int64_t{fade}; std::cmp_less(sample, samples_in(rate_, frame)); ++sample) {
        if (programme.lost.contains(at + shift + sample)) continue;
        const std::array expected{frame % kFlashEvery == 0 ? kBeepLevel : 0,
                                  tone_at(barcode.mark, first_sample(rate_, frame) + sample)};
        const auto* const found = lookup(programme.sound, at + shift + sample);
        if (found == nullptr || *found != expected) return false;
      }
      return true;
    });
  }

  /// The tones move by at most 4% of their level in a sample, and a hard cut by up to twice that level.
  static void expect_unbroken(const Programme& programme, std::int64_t first, std::int64_t end) {
    int zeros = 0;
    for (std::int64_t at = first; at < end; ++at) {
      if (programme.lost_any(at, at + 1)) continue;
      ASSERT_TRUE(programme.sound.contains(at + 1) && programme.sound.contains(at))
          << "sample " << at - first << " is missing";
      const int level = programme.sound.at(at)[1];
      ASSERT_LT(std::abs(programme.sound.at(at + 1)[1] - level), kBeepLevel * 6 / 100)
          << "a click at " << at - first;
      zeros = level == 0 ? zeros + 1 : 0;
      ASSERT_LT(zeros, 10) << "silence at " << at - first;
    }
  }

  const Rate rate_ = Rate::parse(GetParam().fps).value();
  StalledFrames stalled_{rate_, 700ms, 100ms};
  std::set<FrameNumber> frames_with_lost_sound_;
  Patch patch_;
  Address api_ = patch_.port();
  std::array<std::array<Address, 2>, 4> inputs_;  ///< By mark: picture and sound.
  Address data_in_;
  Address data_out_ = patch_.port();
  UdpSocket data_socket_{data_out_, {.gro = false}};
  ReceiveSpace space_;
  FrameNumber next_data_ = rate_.frame_at(true_time());
  std::map<std::uint32_t, std::uint32_t>
      data_;  ///< By timestamp: the frame that it names, or 0 if it is empty.
  std::list<SeamlessSwitch> splitters_;
  std::string token_;
  std::map<std::string, Child> nodes_;
  std::list<Child> sources_;
};

TEST_P(LiveLipSync, HoldsThroughCutsADeadRouterAndDeadGateways) {
  Loop data;
  data.start("data", [this](MonoTime now) { return play_data(now); });
  ASSERT_TRUE(
      eventually([&] { return exists(patch_.folder / "sound.sdp") && exists(patch_.folder / "srt.sdp"); }));
  const GstMonitor gst_picture(patch_.folder / "picture.sdp", 0);
  GstSoundMonitor gst_sound(patch_.folder / "sound.sdp");
  ASSERT_TRUE(eventually(
      [&] { return !gst_picture.seen().empty() && gst_picture.seen().back().barcode.frame != 0; }));

  const std::string url = "srt://" + patch_.port().to_string();
  FfmpegRecorder ffmpeg(
      fmt::format("-protocol_whitelist file,udp,rtp -localaddr {} -buffer_size 2000000 -i {}",
                  api_.ip_string(), (patch_.folder / "ffmpeg.sdp").string()),
      patch_.folder / "ffmpeg");
  FfmpegRecorder far_end(fmt::format("-analyzeduration 500000 -i '{}?mode=listener'", url),
                         patch_.folder / "srt");
  Child hand_off(srt_unit_command(api_, patch_.folder / "srt.sdp", url + "?connect_timeout=20000"),
                 patch_.folder / "source.log");
  ASSERT_TRUE(eventually([&] { return exists(patch_.folder / "srt.times"); }));
  std::this_thread::sleep_for(2s);

  const int cuts = GetParam().cuts;
  for (int cut = 1; cut <= cuts; ++cut) {
    if (cut == cuts / 4) nodes_.at("hub/r1").signal(SIGKILL);
    if (cut == cuts / 2) nodes_.at("near/g1").signal(SIGKILL);
    if (cut == cuts * 3 / 4) nodes_.at("far/g2").signal(SIGKILL);
    const json answer = take(kCameras[cut % 4]);
    ASSERT_EQ(answer["result"], "ack") << answer;
    // Long enough for each shot to have a flash that is clear of its cuts.
    std::this_thread::sleep_for((kFlashEvery + 4) * rate_.period());
  }
  std::this_thread::sleep_for(1500ms);
  data.stop();
  hand_off.stop();

  Programme gst;
  std::vector<std::string> wrong_data;
  const ShowTime now = true_time();
  const auto unwrap = [&](std::uint32_t timestamp, std::int64_t clock_rate) {
    return rtp::ticks_of(now.time_since_epoch(), clock_rate) +
           rtp::ticks_between(rtp::timestamp_at(now, clock_rate), timestamp);
  };
  for (const auto& [timestamp, samples] : gst_sound.stop())
    gst.add_sound(unwrap(timestamp, kSampleRate), samples);
  for (const auto& [timestamp, barcode] : gst_picture.seen()) {
    if (barcode.frame == 0) continue;
    gst.pictures.emplace_back(unwrap(timestamp, rtp::kTicksPerSecond) * 8 / 15, barcode);
    const bool is_judged = std::cmp_greater(gst.pictures.size(), rate_.frames_in(2s)) &&
                           gst.sound.contains(gst.pictures.back().first + kSampleRate);
    const std::uint32_t* const data = lookup(data_, timestamp);
    if (!is_judged || (data != nullptr && *data == (barcode.mark == 0 ? barcode.frame : 0))) continue;
    // A stall may cost a frame its data, or make its picture a repeat while its own data airs.
    const FrameNumber frame = stalled_.frame_stamped(timestamp);
    const bool is_wrong = data != nullptr && *data != 0 && *data != static_cast<std::uint32_t>(frame);
    if (is_wrong || !stalled_.excuses(frame)) {
      wrong_data.push_back(fmt::format("picture {} of {} has {}", gst.pictures.size(),
                                       kCameras.at(barcode.mark),
                                       data == nullptr ? "no packet" : std::to_string(*data)));
    }
  }
  EXPECT_THAT(wrong_data, testing::IsEmpty());
  judge("GStreamer", gst, 1, false);
  judge("ffmpeg", ffmpeg.stop(), 1, false);
  judge("SRT", far_end.stop(), 48, true);
}

// A free camera's picture goes to a whole frame, up to 0.7 of a period from its sound. docs/sound-rtp.md says
// how to make the long runs.
INSTANTIATE_TEST_SUITE_P(LiveShort, LiveLipSync, testing::Values(LipSyncRun{"60000/1001", 20, 15ms}));
INSTANTIATE_TEST_SUITE_P(DISABLED_LiveFull, LiveLipSync,
                         testing::Values(LipSyncRun{"50", 100, 15ms}, LipSyncRun{"60000/1001", 100, 15ms}));
INSTANTIATE_TEST_SUITE_P(LiveSlow, LiveLipSync, testing::Values(LipSyncRun{"12000/1001", 12, 60ms}));

}  // namespace
}  // namespace framelock::interop
