// A camera that runs free, through real twin gateways that are killed and stopped in turn.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include <csignal>

#include "drill/faults/fault_layer.h"
#include "interop/patch.h"
#include "interop/stalled_frames.h"
#include "io/child.h"
#include "rtp/in/input.h"
#include "rtp/streams.h"
#include "show/keys/secrets.h"
#include "show/show_file.h"

namespace framelock::interop {
namespace {

/// The rate is low and the delay long, so that the test holds on two busy cores.
const Rate kRate{10};
/// The camera is 1% fast, so it has a picture too many every ten seconds.
constexpr Duration kCameraPeriod = 99ms;

class LiveTwinGateways : public testing::Test {
 protected:
  void SetUp() override {
    auto node = [&, machine = 0]() mutable {
      return fmt::format(R"(address = "{}")",
                         patch_.addresses.endpoint(machine++, kLan, false).real.to_string());
    };
    std::string text = "name = \"twins\"\nvideo = { fps = 10 }\nnetwork = { paths = 2, delay_ms = 1 }\n";
    text += fmt::format(R"(
      [[venue]]
      name = "v1"
      camera = [{{ name = "a", rtp = "0.0.0.0:{}", format = "{}", timing = "arrival", offset_ms = 0 }}]
      )",
                        inputs_[0].port, rtp::kRaw.to_string());
    for (const Address& input : inputs_)
      text += fmt::format("[[venue.gateway]]\n{}\nrtp_bind = \"{}\"\n", node(), input.ip_string());
    text += "[[hub]]\nname = \"hub\"\n";
    for (const char* role : {"router", "router", "router", "receiver"})
      text += fmt::format("[[hub.{}]]\n{}\n", role, node());
    text += fmt::format(R"(
      [[production]]
      name = "world"
      delay_ms = 700
      window_ms = 100
      output = [{{ name = "out", format = "{}", rtp = [{{ to = "{}" }}] }}]
      )",
                        rtp::kRaw.to_string(), output_.to_string());
    file_ = patch_.folder.write("show.toml", text);
    show_ = load_show(file_);
    write_missing_bundles(*show_);
    for (const auto& [id, config] : show_->nodes) start(config.name);
  }

  void start(const std::string& name) {
    const std::string role(role_name(show_->nodes.at(id_of(name)).role));
    nodes_.erase(name);
    nodes_.try_emplace(name, std::vector<std::string>{FRAMELOCK_PROGRAM, role, file_, name});
  }

  /// Plays the camera, and watches the output.
  void run_for(Duration span) {
    for (const ShowTime end = true_time() + span; true_time() < end; next_picture_ += kCameraPeriod) {
      std::this_thread::sleep_for(next_picture_ - true_time());
      const Buffer picture = rtp::noise_picture(rtp::kRaw, ++serial_);
      serials_[picture] = serial_;
      for (const Buffer& packet : camera_.play(serial_, {picture})) {
        for (const Address& input : inputs_) socket_.send({kLan, input, packet, packet.size()});
      }
      const auto watch = [&](const Batch& batch, Duration /*age*/) {
        const MonoTime now = timebase_.mono(true_time());
        batch.for_each_packet([&](Bytes packet) { monitor_.receive(now, timebase_, batch.peer, packet); });
      };
      while (socket_.receive(space_, watch) > 0) continue;
    }
  }

  StalledFrames stalled_{kRate, 700ms, 100ms};
  Patch patch_;
  Address output_ = patch_.port();
  std::array<Address, 2> inputs_{input_at(0), input_at(1)};
  std::filesystem::path file_;
  ShowPtr show_;
  std::map<std::string, Child> nodes_;
  std::map<FrameNumber, int> shown_;  ///< The camera's serial number, or 0 for a picture that is not its own.

 private:
  Address input_at(int machine) const {
    return {.ip = patch_.addresses.endpoint(machine, kLan, false).real.ip, .port = 5004};
  }

  UdpSocket socket_{output_};
  ReceiveSpace space_;
  rtp::Recorder camera_{rtp::kRaw, kRate};
  ShowTime next_picture_ = kRate.capture(kRate.frame_from(true_time())) + kRate.period() / 2;
  int serial_ = 0;
  std::map<Buffer, int> serials_;
  Timebase timebase_{.locked = true, .lock = 1};
  rtp::Input monitor_{"world/out",
                      rtp::Input::Use::kPicture,
                      {.format = rtp::kRaw},
                      kRate,
                      [this](const rtp::Picture& picture) {
                        shown_[picture.frame] =
                            serials_[Buffer(picture.bytes().begin(), picture.bytes().end())];
                      }};
};

TEST_F(LiveTwinGateways, EitherIsLostAtNoCostWhileTheCameraSlips) {
  for (int second = 0; second < 20 && (shown_.empty() || shown_.rbegin()->second == 0); ++second) run_for(1s);
  run_for(2s);
  const FrameNumber first = kRate.frame_at(true_time());
  for (const std::string gateway : {"v1/g1", "v1/g2"}) {
    nodes_.at(gateway).signal(SIGKILL);
    run_for(1s);
    start(gateway);
    run_for(4s);
  }
  nodes_.at("v1/g1").signal(SIGSTOP);
  run_for(2s);
  nodes_.at("v1/g1").signal(SIGCONT);
  run_for(2s);
  const FrameNumber last = kRate.frame_at(true_time());
  run_for(1500ms);

  // A frame that a stall made missing, or a repeat, is stepped over.
  std::vector<FrameNumber> frames;
  int latest = 0;
  for (FrameNumber frame = first - 1; frame <= last; ++frame) {
    const bool is_lacking = !shown_.contains(frame) || (shown_[frame] != 0 && shown_[frame] == latest);
    if (shown_.contains(frame)) latest = shown_[frame];
    if (frame >= first && !(is_lacking && stalled_.excuses(frame))) frames.push_back(frame);
  }
  int left_out = 0;
  for (std::size_t index = 1; index < frames.size(); ++index) {
    const FrameNumber from = frames[index - 1];
    const FrameNumber to = frames[index];
    const auto extra = static_cast<int>(shown_[to] - shown_[from] - (to - from));
    EXPECT_THAT(extra, testing::AnyOf(0, 1)) << "after frame " << from - first;
    left_out += extra;
  }
  EXPECT_THAT(left_out, testing::AnyOf(1, 2));
}

}  // namespace
}  // namespace framelock::interop
