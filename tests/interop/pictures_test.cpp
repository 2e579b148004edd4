// Real pictures through a real show: GStreamer cameras in, GStreamer and ffmpeg out.
#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include <csignal>
#include <fstream>
#include <list>
#include <nlohmann/json.hpp>

#include "access/token_file.h"
#include "drill/emulator/process.h"
#include "drill/faults/fault_layer.h"
#include "interop/monitors.h"
#include "interop/patch.h"
#include "interop/stalled_frames.h"
#include "io/http_client.h"
#include "show/keys/secrets.h"
#include "show/setting.h"
#include "show/shows.h"

namespace framelock::interop {
namespace {

using nlohmann::json;

/// The rate is low and the delay long, so that the test holds on two busy cores.
constexpr int kFps = 10;
constexpr Path kPaths = 3;
const Rate kRate{kFps};

struct TestCamera {
  std::string name;
  std::string encoding;
  std::string timing;
  int latency_ms = 0;
};

/// A camera's mark is its place here.
const std::vector<TestCamera> kCameras{{"near/a", "jpeg", "st2110", 5},
                                       {"near/raw", "raw", "st2110", 5},
                                       {"far/a", "jpeg", "ntp-64", 130},
                                       {"far/b", "jpeg", "arrival", 70},
                                       {"far/raw", "raw", "ntp-64", 30}};

std::string format_text(const std::string& encoding) {
  return encoding == "raw" ? "raw 320x180 4:2:2 8-bit" : "jpeg 320x180";
}

/// The cameras of one output's layers, from each frame on.
using Cuts = std::map<FrameNumber, std::vector<std::string>>;

class LivePictures : public testing::Test {
 protected:
  void SetUp() override {
    const auto file = patch_.folder.write("show.toml", show_text());
    show_ = load_show(file);
    write_missing_bundles(*show_);
    token_ = issue_local_token(*show_);
    emulator_.emplace(FRAMELOCK_PROGRAM, emulator_plan(), patch_.folder / "emulator.plan");
    for (const auto& [id, node] : show_->nodes) {
      nodes_.try_emplace(
          node.name,
          std::vector<std::string>{FRAMELOCK_PROGRAM, std::string(role_name(node.role)), file, node.name});
    }
    for (std::size_t mark = 0; mark < kCameras.size(); ++mark) {
      const TestCamera& camera = kCameras[mark];
      const Address to = std::get<RtpSource>(show_->cameras.at(id_of(camera.name)).source).picture.listen;
      cameras_.emplace_back(std::vector<std::string>{GST_CAMERA, camera.name, to.to_string(), "--encoding",
                                                     camera.encoding, "--timing", camera.timing, "--fps",
                                                     std::to_string(kFps), "--mark", std::to_string(mark),
                                                     "--latency-ms", std::to_string(camera.latency_ms)});
    }
  }

  void TearDown() override {
    if (HasFailure()) std::cout << run_framelock({"status", "--show", patch_.folder / "show.toml"}).output;
  }

  std::string node_text() {
    const int machine = machines_++;
    std::vector<std::string> paths;
    for (Path path = 1; path <= kPaths; ++path) {
      const auto [front, real] = patch_.addresses.endpoint(machine, path, true);
      paths.push_back(
          fmt::format(R"({{ address = "{}", bind = "{}" }})", front.to_string(), real.to_string()));
    }
    return fmt::format("lan = \"{}\"\npath = [{}]\n",
                       patch_.addresses.endpoint(machine, kLan, false).real.to_string(),
                       fmt::join(paths, ", "));
  }

  std::string show_text() {
    std::string text = fmt::format(
        "name = \"pictures\"\nvideo = {{ fps = {}, mbps = 10 }}\nnetwork.paths = {}\n", kFps, kPaths);
    for (const std::string venue : {"near", "far"}) {
      text += fmt::format("[[venue]]\nname = \"{}\"\n{}", venue, node_text());
      for (const TestCamera& camera : kCameras) {
        if (!camera.name.starts_with(venue)) continue;
        text += fmt::format(
            "[[venue.camera]]\nname = \"{}\"\nrtp = \"{}\"\nformat = \"{}\"\ntiming = \"{}\"\noffset_ms = "
            "{}\n",
            camera.name.substr(venue.size() + 1), patch_.port().to_string(), format_text(camera.encoding),
            camera.timing, camera.timing == "arrival" ? camera.latency_ms : 0);
      }
    }
    text += "[[hub]]\nname = \"hub\"\n";
    for (int i = 0; i < 3; ++i) text += "[[hub.router]]\n" + node_text();
    for (const char* name : {"a", "b", "c"})
      text += fmt::format("[[hub.receiver]]\nname = \"{}\"\n{}", name, node_text());
    text += fmt::format("[[hub.desk]]\nlisten = \"{}\"\n{}", api_.to_string(), node_text());
    const auto port = [&] { return patch_.port().to_string(); };
    return text + fmt::format(R"(
[[production]]
name = "world"
delay_ms = 700
window_ms = 100
[[production.output]]
name = "split"
format = "jpeg 320x180"
layers = 2
initial = ["near/a", "far/a"]
replicas = ["hub/r1", "hub/r2"]
rtp = [{{ receiver = "hub/a", to = ["{}", "{}"] }}, {{ receiver = "hub/b", to = ["{}", "{}"] }}]
[[production.output]]
name = "wide"
format = "raw 320x180 4:2:2 8-bit"
initial = "near/raw"
replicas = ["hub/r1", "hub/r3"]
rtp = [{{ receiver = "hub/b", to = "{}" }}, {{ receiver = "hub/c", to = "{}" }}]
)",
                              port(), port(), port(), port(), legs_[0].to_string(), legs_[1].to_string());
  }

  /// Each venue loses its quickest path two seconds after the start.
  EmulatorPlan emulator_plan() const {
    EmulatorPlan plan;
    const Id hub = id_of("hub");
    for (const auto& [venue, delay] : {std::pair(id_of("near"), 10ms), std::pair(id_of("far"), 70ms)}) {
      for (Path path = 1; path <= kPaths; ++path) {
        for (const LinkName name : {LinkName{venue, hub, path}, LinkName{hub, venue, path}}) {
          plan.network.links.push_back({.name = name, .delay = delay + path * 3ms, .jitter = 2ms});
        }
      }
    }
    plan.network.events.push_back({.kind = NetworkEvent::Kind::kCut, .at = 2s, .site = hub, .paths = {1}});
    for (const auto& [id, node] : show_->nodes) {
      plan.nodes.push_back({id, node.site, node.role != Role::kVenue, node.workers, {}, 100});
      for (const Endpoint& endpoint : node.paths)
        plan.nodes.back().paths.push_back({endpoint.address, endpoint.bind});
    }
    return plan;
  }

  json take(const json& changes) const {
    const http::Request request{
        .method = "POST",
        .target = "/v1/takes",
        .headers = {{"authorization", "Bearer " + token_}, {"content-type", "application/json"}},
        .body = json{{"changes", changes}, {"patience_ms", 3000}}.dump()};
    return json::parse(http::fetch({api_.ip_string(), api_.port}, request).body);
  }

  std::filesystem::path sdp(const std::string& receiver, const std::string& output) const {
    return patch_.folder / "sdp" / receiver / (output + ".sdp");
  }

  /// The raw output's SDP file, as the seamless switch would pass it on.
  std::filesystem::path merged_sdp(const Address& to) const {
    auto file = patch_.folder / fmt::format("merged-{}.sdp", to.port);
    std::ofstream(file) << replaced(read_text_file(sdp("hub/b", "world/wide")),
                                    fmt::format("video {}", legs_[0].port), fmt::format("video {}", to.port));
    return file;
  }

  StalledFrames stalled_{kRate, 700ms, 100ms};
  Patch patch_;
  int machines_ = 0;
  Address api_ = patch_.port();
  std::array<Address, 2> legs_{patch_.port(), patch_.port()};
  ShowPtr show_;
  std::string token_;
  std::optional<EmulatorProcess> emulator_;
  std::map<std::string, Child> nodes_;
  std::list<Child> cameras_;
};

bool is_black(Barcode barcode) { return barcode.mark == 0 && barcode.frame == 0; }

/// The frames from `first` until `end` must be shown once each, in order, from the cameras that were
/// acknowledged.
void expect_as_acknowledged(const std::vector<Barcode>& seen, const Cuts& cuts, int layer, FrameNumber first,
                            FrameNumber end, StalledFrames& stalled) {
  const auto line = [&](FrameNumber frame, const std::string& camera) {
    return fmt::format("{} {}", frame - first, camera);
  };
  std::vector<std::string> shown;
  std::set<FrameNumber> frames_shown;
  FrameNumber place = 0;  // The frame in whose place the last picture came, or an earlier one.
  for (const Barcode barcode : seen) {
    if (shown.empty() && is_black(barcode)) continue;
    const FrameNumber frame =
        first + static_cast<std::int32_t>(barcode.frame - static_cast<std::uint32_t>(first));
    if (shown.empty() && frame < first) continue;
    if (frame >= end) break;
    place = std::max(frame, place + 1);
    const std::string text = line(frame, kCameras.at(barcode.mark).name);
    if (!shown.empty() && text == shown.back() && stalled.excuses(place)) continue;
    shown.push_back(text);
    frames_shown.insert(frame);
    EXPECT_EQ(frame, place) << "a repeat took no frame's place";
  }
  std::vector<std::string> acknowledged;
  for (FrameNumber frame = first; frame < end; ++frame) {
    if (frames_shown.contains(frame) || !stalled.excuses(frame))
      acknowledged.push_back(line(frame, std::prev(cuts.upper_bound(frame))->second[layer]));
  }
  EXPECT_EQ(shown, acknowledged);
}

/// Each picture from `first` on must have come under the RTP timestamp of the instant that it shows, unless a
/// stall made it a repeat, or cut it short so that the monitor showed it only as the next began.
std::vector<Barcode> at_their_instants(const GstMonitor& monitor, FrameNumber first, StalledFrames& stalled) {
  std::vector<Barcode> barcodes;
  for (const auto& [timestamp, barcode] : monitor.seen()) {
    if (static_cast<std::int32_t>(timestamp - first * (90'000 / kFps)) < 0) continue;
    const std::uint32_t own_timestamp = barcode.frame * (90'000 / kFps);
    const auto is_stalled = [&](std::uint32_t stamp) {
      return stalled.excuses(stalled.frame_stamped(stamp));
    };
    if (rtp::ticks_between(own_timestamp, timestamp) <= 0 ||
        !(is_stalled(timestamp) || is_stalled(own_timestamp))) {
      EXPECT_EQ(timestamp, own_timestamp);
    }
    barcodes.push_back(barcode);
  }
  return barcodes;
}

TEST_F(LivePictures, EveryCutIsOnItsFrameWhileAPathARouterAndAReceiverAreLost) {
  ASSERT_TRUE(eventually([&] {
    return exists(sdp("hub/a", "world/split")) && exists(sdp("hub/b", "world/split")) &&
           exists(sdp("hub/b", "world/wide"));
  }));
  const std::vector<Address> merged{patch_.port(), patch_.port()};
  const std::array<GstMonitor, 2> gst_split{GstMonitor(sdp("hub/a", "world/split"), 0),
                                            GstMonitor(sdp("hub/a", "world/split"), 1)};
  const GstMonitor gst_wide(merged_sdp(merged[0]), 0);
  const FfmpegMonitor ffmpeg_split(sdp("hub/b", "world/split"), 2, api_);
  const FfmpegMonitor ffmpeg_wide(merged_sdp(merged[1]), 1, api_);
  const SeamlessSwitch seamless(legs_, merged);
  const auto all_have_shown = [&](FrameNumber frame) {
    const auto has = [&](const std::vector<Barcode>& seen) {
      return !seen.empty() && !is_black(seen.back()) &&
             static_cast<std::int32_t>(seen.back().frame - frame) >= 0;
    };
    const auto gst_has = [&](const GstMonitor& monitor) {
      return !monitor.seen().empty() && has({monitor.seen().back().barcode});
    };
    return has(ffmpeg_split.seen(0)) && has(ffmpeg_split.seen(1)) && has(ffmpeg_wide.seen(0)) &&
           gst_has(gst_split[0]) && gst_has(gst_split[1]) && gst_has(gst_wide);
  };
  const FrameNumber warm = kRate.frame_at(true_time() + 3s);
  ASSERT_TRUE(eventually([&] { return all_have_shown(warm); }));

  EXPECT_EQ(take({{"world/wide", {"near/a"}}})["error"],
            "take: world/wide is raw 320x180 4:2:2 8-bit, but near/a is jpeg 320x180");

  const FrameNumber first = kRate.frame_at(true_time() - 700ms);
  const SeamlessSwitch::Counts before = seamless.counts();
  emulator_->start(true_time());
  Cuts split{{0, {"near/a", "far/a"}}};
  Cuts wide{{0, {"near/raw"}}};
  const std::array<std::string, 3> jpegs{"far/b", "near/a", "far/a"};
  SeamlessSwitch::Counts at_kill;
  for (int round = 0; round < 20; ++round) {
    if (round == 10) nodes_.at("hub/r1").signal(SIGKILL);
    if (round == 15) {
      at_kill = seamless.counts();
      nodes_.at("hub/c").signal(SIGKILL);
    }
    const std::vector<std::string> pair{jpegs[round % 3], jpegs[(round + 1) % 3]};
    const std::vector<std::string> single{round % 2 == 0 ? "far/raw" : "near/raw"};
    const json answer = take({{"world/split", pair}, {"world/wide", single}});
    ASSERT_EQ(answer["result"], "ack") << answer;
    split[answer["frame"]] = pair;
    wide[answer["frame"]] = single;
    std::this_thread::sleep_for(370ms);
  }
  const FrameNumber end = split.rbegin()->first + 5;
  ASSERT_TRUE(eventually([&] { return all_have_shown(end); }));

  const auto judge = [&](const char* monitor, const std::vector<Barcode>& seen, const Cuts& cuts, int layer) {
    SCOPED_TRACE(monitor);
    expect_as_acknowledged(seen, cuts, layer, first, end, stalled_);
  };
  for (int layer = 0; layer < 2; ++layer) {
    judge("GStreamer, split", at_their_instants(gst_split[layer], first, stalled_), split, layer);
    judge("ffmpeg, split", ffmpeg_split.seen(layer), split, layer);
  }
  judge("GStreamer, wide", at_their_instants(gst_wide, first, stalled_), wide, 0);
  judge("ffmpeg, wide", ffmpeg_wide.seen(0), wide, 0);

  const SeamlessSwitch::Counts after = seamless.counts();
  EXPECT_GT(at_kill.twins - before.twins, 0.9 * (at_kill.packets[0] - before.packets[0]));
  EXPECT_EQ(after.unlike_twins, before.unlike_twins);
  for (const std::uint32_t timestamp : after.repeats) {
    const FrameNumber frame = stalled_.frame_stamped(timestamp);
    EXPECT_TRUE(before.repeats.contains(timestamp) || stalled_.excuses(frame))
        << "a repeat at " << frame - first;
  }
  EXPECT_GT(after.packets[0] - at_kill.packets[0], 10 * (after.packets[1] - at_kill.packets[1]));
  EXPECT_TRUE(std::ranges::any_of(emulator_->finish().links,
                                  [](const TrafficCounters& link) { return link.count(Drop::kCut) > 100; }));
}

}  // namespace
}  // namespace framelock::interop
