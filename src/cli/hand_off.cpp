#include <spdlog/spdlog.h>

#include "cli/commands.h"
#include "cli/signals.h"
#include "hand_off/courier.h"
#include "hand_off/intake.h"
#include "hand_off/sdp_file.h"
#include "io/queued_log.h"
#include "sidecar/process.h"

namespace framelock {
namespace {

/// Until it sees that a format has changed, the hand-off may make noise of the new one.
constexpr timespec kWatchEvery{0, 10'000'000};
constexpr Duration kReportEvery = 200ms;
constexpr unsigned kSecondsToHangUp = 3;

struct HandOffOptions {
  std::filesystem::path sdp;
  std::string url;
  std::string listen = "127.0.0.1";
  std::string output;
  std::string video;
  std::string video_rate = "12M";
  std::filesystem::path passphrase_file;
  bool is_supervised = false;
};

hand_off::Order order_of(const HandOffOptions& options, const hand_off::Streams& streams) try {
  hand_off::Order order{
      .passphrase_file = options.passphrase_file,
      .is_untouched = options.video.empty() ? streams.is_jpeg_xs() : options.video == "jpeg-xs",
      .video_rate = options.video_rate};
  if (options.url.starts_with(SrtUrl::kScheme) || order.is_untouched || !options.passphrase_file.empty() ||
      options.url.find("passphrase=") != std::string::npos) {
    order.srt = SrtUrl::parse(options.url);
    // It does not name them, since one may be the end of a passphrase that has a `&`.
    if (const std::size_t count = order.srt->unknown.size(); count > 0)
      spdlog::warn("the URL has {} option(s) that the hand-off does not use", count);
  } else {
    order.other_url = options.url;
  }
  return order;
} catch (const std::invalid_argument& error) {
  throw InputError(fmt::format("the URL: {}", error.what()));
}

/// The main thread, which watches the SDP file and the signals, and says how the others are doing.
class HandOffProcess {
 public:
  HandOffProcess(const HandOffOptions& options, const Address& listen) : options_(options), listen_(listen) {}

  void run() {
    // A receiver starts its hand-offs while it writes their files.
    while (options_.is_supervised && !exists(options_.sdp)) {
      if (!rest({.why_no_taker = "its receiver has not written " + options_.sdp.string()})) return;
    }
    while (send_until_changed()) spdlog::info("{} has changed", options_.sdp.string());
  }

 private:
  /// False once it has been told to stop.
  bool send_until_changed() {
    hand_off::SdpFile sdp(options_.sdp, listen_);
    const hand_off::Streams& streams = sdp.streams();
    hand_off::Courier courier(streams, order_of(options_, streams));
    hand_off::Intake intake(streams, options_.output, listen_,
                            std::bind_front(&hand_off::Courier::post, &courier));
    while (sdp.has_same_formats()) {
      intake.follow(streams);
      courier.follow(streams);
      hand_off::Readings readings = courier.readings();
      readings.patched_frames = intake.patched_frames();
      readings.missed_frames = intake.missed_frames();
      if (!rest(readings)) return false;
    }
    return true;
  }

  /// Likewise.
  bool rest(const hand_off::Readings& readings) {
    if (const MonoTime now = real_platform().now(); now >= report_due_) {
      report_due_ = now + kReportEvery;
      const Status status = health_.judge(now, readings);
      options_.is_supervised ? sidecar::tell_supervisor(status) : log_new_alarms(status);
    }
    const int signal = sigtimedwait(&signals_, nullptr, &kWatchEvery);
    if (signal <= 0) return true;
    alarm(kSecondsToHangUp);  // A look-up of a host's name cannot be called off.
    return false;
  }

  void log_new_alarms(const Status& status) {
    for (const Alarm& alarm : status.alarms) {
      if (std::ranges::count(alarms_, alarm.text, &Alarm::text) == 0)
        spdlog::warn("the hand-off {}", alarm.text);
    }
    alarms_ = status.alarms;
  }

  const HandOffOptions& options_;
  Address listen_;
  sigset_t signals_ = hold_signals();
  sidecar::SrtLibrary srt_;
  hand_off::Health health_{real_platform().now()};
  MonoTime report_due_;
  std::vector<Alarm> alarms_;
};

void run_hand_off(const HandOffOptions& options) {
  if (options.is_supervised) sidecar::join_supervisor();
  const auto listen = Address::parse_ip(options.listen);
  if (!listen) throw InputError(fmt::format("--listen: {} is not an IP address", options.listen));
  hold_signals();  // Before the log's thread, which would otherwise take them.
  std::optional<QueuedLog> log;
  if (!options.is_supervised) log.emplace("framelock");
  HandOffProcess(options, *listen).run();
}

}  // namespace

void add_hand_off(CLI::App& app) {
  const auto options = std::make_shared<HandOffOptions>();
  CLI::App* command = app.add_subcommand("hand-off", "Send an output on as SRT, untouched or as H.264");
  command->add_option("sdp", options->sdp, "The SDP file that the output's picture and sound share")
      ->required();
  command->add_option("url", options->url, "Where to send it, as ffmpeg takes it")
      ->envname("URL")
      ->required();
  command->add_option("--listen", options->listen, "This machine's address, to which the streams are sent")
      ->capture_default_str();
  command->add_option("--video", options->video, "By default JPEG XS goes untouched, and all else as H.264")
      ->envname("VIDEO")
      ->check(CLI::IsMember({"jpeg-xs", "h264"}));
  command->add_option("--video-rate", options->video_rate, "Bits a second, of H.264")->capture_default_str();
  command->add_option("--passphrase-file", options->passphrase_file,
                      "A file whose first line is the passphrase");
  command->add_flag("--supervised", options->is_supervised, "A node runs it, and reads its status")
      ->group("");
  command->add_option("--output", options->output, "The first name of the only output that it takes")
      ->group("");
  command->callback([options] { run_hand_off(*options); });
}

}  // namespace framelock
