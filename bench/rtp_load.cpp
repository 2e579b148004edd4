// One venue takes in JPEG XS cameras over RTP, and one receiver sends some of them out again, through three
// routers on loopback. Every byte that comes out is checked. It prints one JSON object.
//
// With --delay-ms the venue is behind the link emulator, on the paths of drills/quickest-paths.toml, and the
// quickest is cut for the middle half of the run. The least delay with nothing in `lost_out` is the clean
// one.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <fstream>
#include <list>
#include <nlohmann/json.hpp>
#include <regex>

#include "access/token_file.h"
#include "drill/faults/fault_layer.h"
#include "drill/operators/websocket_client.h"
#include "io/child.h"
#include "io/http_client.h"
#include "io/loop.h"
#include "io/udp.h"
#include "node/channel.h"
#include "rig.h"
#include "rtp/in/input.h"
#include "rtp/out/level_output.h"
#include "rtp/streams.h"
#include "show/keys/secrets.h"
#include "show/show_file.h"

namespace framelock::bench {
namespace {

struct Options {
  int cameras = 24;
  int outputs = 10;
  double mbps = 300;
  double seconds = 30;
  bool no_gro = false;
  bool sound = false;
  bool proxies = false;
  std::optional<double> delay_ms;
  std::optional<double> window_ms;
};

constexpr Rate kRate;
constexpr int kVenueMachine = 0;
constexpr int kReceiverMachine = 4;
constexpr int kDeskMachine = 5;
constexpr int kCamerasPerThread = 3;
constexpr Duration kWarmUp = 5s;
constexpr SoundFormat kSound{SoundEncoding::kL24, 8};
constexpr int kSamplesInPacket = 48;
constexpr std::uint8_t kSoundByte = 1;
/// A gateway passes on a JPEG stream that is this small without decoding it.
const VideoFormat kProxy{Encoding::kJpeg, 320, 176};
constexpr std::array kPathDelaysMs{50, 60, 70, 80};
constexpr auto kPaths = static_cast<Path>(kPathDelaysMs.size());

Address address(int machine, int port) {
  return emulated_node(machine, {}, false, 1, 0).paths[kLan].real.plus(port);
}
Address camera_address(int camera) { return address(kVenueMachine, 1000 + camera); }
Address sound_address(int camera) { return address(kVenueMachine, 1200 + camera); }
Address proxy_address(int camera) { return address(kVenueMachine, 1400 + camera); }
Address sound_output_address(int output) { return address(9, 200 + 2 * output); }
Address output_address(int output) { return address(9, 2 * output); }
Address metrics_address(int machine) { return address(machine, 999); }
Address api_address() { return address(kDeskMachine, 998); }

std::string show_text(const Options& options) {
  const auto node = [&](const char* table, int machine) {
    const std::string own = address(machine, 0).to_string();
    if (!options.delay_ms) return fmt::format("[[{}]]\naddress = \"{}\"\n", table, own);
    std::string text = fmt::format("[[{}]]\nclock = \"host\"\n", table);
    if (machine != kVenueMachine) text += fmt::format("lan = {{ address = \"{}\" }}\n", own);
    text += "path = [";
    const auto paths = emulated_node(machine, {}, false, 1, kPaths).paths;
    for (const auto& [front, real] : std::span(paths).subspan(1))
      text += fmt::format(R"({{ address = "{}", bind = "{}" }},)", front.to_string(), real.to_string());
    return text + "]\n";
  };
  std::string text = fmt::format(
      "name = \"rtp\"\nvideo.mbps = {}\n{}name = \"v\"\nformat = \"{}\"\nmetrics = \"{}\"\n", options.mbps,
      node("venue", kVenueMachine), rtp::kXs.to_string(), metrics_address(kVenueMachine).to_string());
  for (int i = 0; i < options.cameras; ++i) {
    text += fmt::format("[[venue.camera]]\nname = \"c{}\"\nrtp = \"{}\"\n", i, camera_address(i).to_string());
    if (options.sound)
      text += fmt::format("sound = {{ rtp = \"{}\", format = \"{}\" }}\n", sound_address(i).to_string(),
                          kSound.to_string());
    if (options.proxies)
      text += fmt::format("proxy = {{ rtp = \"{}\", format = \"{}\" }}\n", proxy_address(i).to_string(),
                          kProxy.to_string());
  }
  text += "[[hub]]\nname = \"hub\"\n" + node("hub.router", 1) + node("hub.router", 2) +
          node("hub.router", 3) + node("hub.receiver", kReceiverMachine);
  text += fmt::format("metrics = \"{}\"\n", metrics_address(kReceiverMachine).to_string());
  if (options.proxies)
    text += node("hub.desk", kDeskMachine) + fmt::format("listen = \"{}\"\n", api_address().to_string());
  text += fmt::format("[[production]]\nname = \"p\"\nformat = \"{}\"\n", rtp::kXs.to_string());
  if (options.delay_ms) text += fmt::format("delay_ms = {}\n", *options.delay_ms);
  if (options.window_ms) text += fmt::format("window_ms = {}\n", *options.window_ms);
  for (int i = 0; i < options.outputs; ++i) {
    text += fmt::format("[[production.output]]\nname = \"o{0}\"\ninitial = \"v/c{0}\"\nrtp.to = \"{1}\"\n", i,
                        output_address(i).to_string());
    if (options.sound)
      text += fmt::format("sound = {{ format = \"{}\", rtp.to = \"{}\" }}\n", kSound.to_string(),
                          sound_output_address(i).to_string());
  }
  if (!options.delay_ms) return text;
  return text + fmt::format("[network]\npaths = {}\n[[link]]\nbetween = [\"v\", \"hub\"]\ndelay_ms = [{}]\n",
                            kPaths, fmt::join(kPathDelaysMs, ", "));
}

EmulatorPlan wide_area(const Options& options, const Show& show) {
  EmulatorPlan plan;
  for (int machine = kVenueMachine; machine <= kDeskMachine; ++machine) {
    for (const auto& [id, node] : show.nodes) {
      if (node.paths.at(1).address.ip != address(machine, 0).ip) continue;
      plan.nodes.push_back(emulated_node(machine, node.site, machine != kVenueMachine, node.workers, kPaths));
      if (node.role == Role::kRouter) plan.nodes.back().inbound_mbps = options.mbps * options.outputs;
    }
  }
  for (Path path = 1; path <= kPaths; ++path)
    add_both_ways(plan.network,
                  {{id_of("v"), id_of("hub"), path}, kPathDelaysMs.at(path - 1) * 1ms, 5ms, 0.01, 4});
  const Duration run = from_seconds(options.seconds);
  plan.network.events.push_back({.at = run / 4, .lasts = run / 2, .site = id_of("hub"), .paths = {1}});
  return plan;
}

/// A camera's own noise, which ends with the frame's number.
class Pictures {
 public:
  Pictures(const Options& options, int camera)
      : picture_(rtp::noise_picture(rtp::kXs, camera,
                                    static_cast<std::size_t>(options.mbps * 1e6 / 8 / kRate.per_second()))) {}

  Bytes of(FrameNumber frame) {
    rtp::store<4>(picture_, picture_.size() - 4, frame);
    return picture_;
  }

 private:
  Buffer picture_;
};

/// A few ST 2110 cameras on one thread. Each starts a frame at its instant, and takes most of a period over
/// it.
class Encoders {
 public:
  Encoders(const Options& options, int first) : no_gro_(options.no_gro) {
    const auto lay_out = [this](const Batch& batch) {
      bursts_.emplace(laid_out_to_,
                      Burst{batch.peer, {batch.bytes.begin(), batch.bytes.end()}, batch.packet_bytes});
      return true;
    };
    for (int i = first; i < std::min(first + kCamerasPerThread, options.cameras); ++i) {
      cameras_.emplace_back(Pictures(options, i),
                            rtp::Output(std::to_string(i), rtp::kXs, {camera_address(i)}, kRate,
                                        rtp::kMaxPacketBytes, lay_out));
      if (options.sound)
        sounds_.emplace_back(std::to_string(i), sound_address(i), kRate, lay_out, kSound, kSamplesInPacket);
      if (options.proxies)
        proxies_.emplace_back(std::to_string(i), kProxy, std::vector{proxy_address(i)}, kRate,
                              rtp::kMaxPacketBytes, lay_out);
    }
    loop_.start("encoders", [this](MonoTime now) { return poll(now); });
  }

  /// The longest that the machine has held this thread up since the last call.
  Duration take_worst_stall() { return worst_stall_.exchange({}); }

 private:
  struct Burst {
    Address to;
    Buffer bytes;
    std::size_t packet_bytes = 0;
  };

  MonoTime poll(MonoTime now) {
    if (now > due_) worst_stall_ = std::max(worst_stall_.load(), now - due_);
    const MonoTime time(true_time().time_since_epoch());
    for (; !bursts_.empty() && bursts_.begin()->first <= time; bursts_.erase(bursts_.begin()))
      send(bursts_.begin()->second);
    if (true_time() >= kRate.capture(next_) - kRate.period() / 2) lay_out(next_++);
    return due_ = bursts_.empty() ? now : now + (bursts_.begin()->first - time);
  }

  /// Ahead of time, so that a thread that is held up catches up, where a live output would drop the frame.
  void lay_out(FrameNumber frame) {
    const auto play = [&](auto& output, const auto&... content) {
      laid_out_to_ = MonoTime(kRate.capture(frame).time_since_epoch());
      output.play(laid_out_to_, frame, content...);
      while (laid_out_to_ != kNever) laid_out_to_ = std::max(laid_out_to_, output.poll(laid_out_to_));
    };
    for (auto& [pictures, output] : cameras_) play(output, false, std::array{pictures.of(frame)});
    for (rtp::SoundOutput& sound : sounds_) play(sound, samples_);
    for (rtp::Output& proxy : proxies_) play(proxy, false, std::array{Bytes(tile_)});
  }

  void send(const Burst& burst) {
    const Batch batch{kLan, burst.to, burst.bytes, burst.packet_bytes};
    if (no_gro_) {
      batch.for_each_packet([&](Bytes packet) { socket_.send({kLan, batch.peer, packet, packet.size()}); });
    } else {
      socket_.send(batch);
    }
  }

  bool no_gro_;
  UdpSocket socket_{Address{.ip = address(8, 0).ip}};
  std::vector<std::pair<Pictures, rtp::Output>> cameras_;
  std::list<rtp::SoundOutput> sounds_;
  std::list<rtp::Output> proxies_;
  const Buffer samples_ = Buffer(samples_in(kRate, 0) * kSound.sample_bytes(), kSoundByte);
  const Buffer tile_ = rtp::noise_picture(kProxy, 0);
  std::multimap<MonoTime, Burst> bursts_;  ///< By when they leave, in true time.
  MonoTime laid_out_to_;
  FrameNumber next_ = kRate.frame_from(true_time());
  MonoTime due_ = kNever;
  std::atomic<Duration> worst_stall_{};
  Loop loop_;
};

/// Counts the frames of a range that come out whole and right. A repeat has the wrong number in it.
class Monitor {
 public:
  Monitor(const Options& options, int output, FrameNumber first, FrameNumber end)
      : pictures_(options, output),
        socket_(output_address(output), {.buffer_bytes = 16 << 20}),
        input_("", rtp::Input::Use::kPicture, {.format = rtp::kXs}, kRate,
               [=, this](const rtp::Picture& picture) {
                 if (picture.frame >= first && picture.frame < end &&
                     std::ranges::equal(picture.bytes(), pictures_.of(picture.frame)))
                   right.post(arrival_ - kRate.capture(picture.frame));
               }) {
    loop_.watch(socket_.fd(), [this] {
      socket_.receive(space_, [&](const Batch& batch, Duration age) {
        arrival_ = true_time() - age;
        const MonoTime now(arrival_.time_since_epoch());
        batch.for_each_packet(
            [&](Bytes packet) { input_.receive(now, {.locked = true}, batch.peer, packet); });
      });
    });
    loop_.start("monitor", [](MonoTime) { return kNever; });
  }

  Mailbox<Duration> right;  ///< For each, the time from its capture to its last packet.

 private:
  Pictures pictures_;
  UdpSocket socket_;
  rtp::Input input_;
  ReceiveSpace space_;
  ShowTime arrival_;
  Loop loop_;
};

/// Counts the outputs' packets of sound that are not silent.
class Listener {
 public:
  explicit Listener(const Options& options) {
    for (int i = 0; i < options.outputs; ++i) {
      const UdpSocket& socket = sockets_.emplace_back(sound_output_address(i));
      loop_.watch(socket.fd(), [&] {
        socket.receive(space_, [&](const Batch& batch, Duration /*age*/) {
          batch.for_each_packet([&](Bytes packet) { packets += packet.back() == kSoundByte ? 1 : 0; });
        });
      });
    }
    loop_.start("listener", [](MonoTime) { return kNever; });
  }

  std::atomic<std::int64_t> packets = 0;

 private:
  std::list<UdpSocket> sockets_;
  ReceiveSpace space_;
  Loop loop_;
};

/// Watches every camera's proxy at the desk, and counts the tiles that come.
class Multiviewer {
 public:
  Multiviewer(const Show& show, const std::string& token) {
    const auto count = [this](const std::string& message) {
      const auto header = nlohmann::json::parse(message.substr(0, message.find('\n')));
      for (const auto& tile : header.value("tiles", nlohmann::json::array()))
        tiles += tile["bytes"] > 0 ? 1 : 0;
    };
    socket_ = client_.open({api_address().ip_string(), api_address().port},
                           {.target = "/v1/commands", .headers = {{"authorization", "Bearer " + token}}},
                           {count, [](const std::string& /*reason*/) {}});
    nlohmann::json watch{{"type", "watch"}};
    for (const auto& [id, camera] : show.cameras) watch["cameras"].push_back(camera.name);
    socket_->send(watch.dump());
  }

  std::atomic<std::int64_t> tiles = 0;

 private:
  http::Client client_;
  std::shared_ptr<http::Socket> socket_;
};

/// The sum of the series of that name, at the venue or the receiver.
double total(const std::string& name) {
  const Address node = metrics_address(name.starts_with("rtp_in") ? kVenueMachine : kReceiverMachine);
  const std::string text = http::fetch({node.ip_string(), node.port}, {.target = "/metrics"}).body;
  const std::regex series("\nframelock_" + name + R"(\{.*\} (\S+))");
  double sum = 0;
  for (std::sregex_iterator match(text.begin(), text.end(), series), end; match != end; ++match)
    sum += std::stod((*match)[1]);
  return sum;
}

nlohmann::json run(const Options& options, const std::filesystem::path& file) {
  std::ofstream(file) << show_text(options);
  const ShowPtr show = load_show(file);
  write_missing_bundles(*show);
  const std::string token = issue_tokens(*show, {{"viewer", {"*"}}}).front();
  const auto emulator = options.delay_ms ? run_emulator(wide_area(options, *show)) : nullptr;
  std::map<std::string, Child> nodes;
  for (const auto& [id, node] : show->nodes) {
    nodes.try_emplace(
        node.name,
        std::vector<std::string>{FRAMELOCK_PROGRAM, std::string(role_name(node.role)), file, node.name},
        file.parent_path() / "log");
  }
  const FrameNumber first = kRate.frame_at(true_time() + kWarmUp);
  const FrameNumber end = first + kRate.frames_in(from_seconds(options.seconds));
  if (emulator) emulator->start(kRate.capture(first));
  std::list<Encoders> encoders;
  std::list<Monitor> monitors;
  for (int i = 0; i < options.cameras; i += kCamerasPerThread) encoders.emplace_back(options, i);
  for (int i = 0; i < options.outputs; ++i) monitors.emplace_back(options, i, first, end);
  std::optional<Listener> listener;
  if (options.sound) listener.emplace(options);
  std::this_thread::sleep_for(kWarmUp / 2);
  std::optional<Multiviewer> multiviewer;
  if (options.proxies) multiviewer.emplace(*show, token);

  std::this_thread::sleep_for(kRate.capture(first) - true_time());
  if (listener) listener->packets = 0;
  if (multiviewer) multiviewer->tiles = 0;
  std::map<std::string, double> counts;
  for (const char* name : {"rtp_in_dropped_frames_total", "rtp_in_kernel_drops_total",
                           "rtp_out_repeats_total", "rtp_out_skipped_frames_total"})
    counts[name] = total(name);
  for (Encoders& some : encoders) some.take_worst_stall();
  std::map<std::string, CoreMeter> meters;
  for (const auto& [name, node] : nodes) meters.try_emplace(name, node.pid());
  std::this_thread::sleep_for(kRate.capture(end) - true_time());

  nlohmann::json report{{"frames_in", (end - first) * options.cameras},
                        {"frames_out", (end - first) * options.outputs}};
  if (listener) report["sound_packets_out"] = listener->packets.load();
  if (multiviewer) report["tiles"] = multiviewer->tiles.load();
  if (emulator) {
    const EmulatorReport links = emulator->report();
    report["delay_ms"] = *options.delay_ms;
    report["emulator_late_max_ms"] = to_ms(links.late_max);
    report["wan_ratio"] =
        static_cast<double>(links.wan_bytes) / (options.mbps * 1e6 / 8 * options.seconds * options.outputs);
  }
  for (const auto& [name, meter] : meters) report["cores"][name] = meter.cores();
  for (const auto& [name, before] : counts) report[name] = total(name) - before;
  Duration stall{};
  for (Encoders& some : encoders) stall = std::max(stall, some.take_worst_stall());
  report["camera_stall_ms"] = to_ms(stall);
  std::this_thread::sleep_for(500ms);
  std::vector<Duration> times;
  for (Monitor& monitor : monitors) std::ranges::copy(monitor.right.take(), std::back_inserter(times));
  std::ranges::sort(times);
  report["lost_out"] = (end - first) * options.outputs - std::ssize(times);
  if (!times.empty())
    report["capture_to_last_packet_ms"] = {{"median", to_ms(times[times.size() / 2])},
                                           {"max", to_ms(times.back())}};
  return report;
}

}  // namespace
}  // namespace framelock::bench

int main(int argc, char** argv) try {
  framelock::bench::Options options;
  CLI::App app("RTP in at one venue and out at one receiver, at full rate");
  app.add_option("--cameras", options.cameras);
  app.add_option("--outputs", options.outputs);
  app.add_option("--mbps", options.mbps);
  app.add_option("--seconds", options.seconds);
  app.add_flag("--sound", options.sound, "Each camera and output has eight channels, in packets of 1 ms");
  app.add_flag("--proxies", options.proxies,
               "Each camera sends a small JPEG stream too, and a desk shows them all");
  app.add_flag("--no-gro", options.no_gro,
               "Cameras send a packet a call, so the venue gains nothing from GRO");
  app.add_option("--delay-ms", options.delay_ms, "The production's, with the venue 50 to 80 ms away");
  app.add_option("--window-ms", options.window_ms, "The receiver's");
  CLI11_PARSE(app, argc, argv);

  const auto folder = std::filesystem::temp_directory_path() / fmt::format("framelock-bench-{}", getpid());
  std::filesystem::create_directory(folder);
  fmt::print("{}\n", framelock::bench::run(options, folder / "show.toml").dump());
  std::filesystem::remove_all(folder);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
