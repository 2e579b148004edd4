#include "rtp/hand_off.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <unistd.h>

#include "cli/commands.h"
#include "cli/signals.h"
#include "io/child.h"
#include "rtp/origin.h"
#include "rtp/sockets.h"
#include "show/address_kind.h"
#include "show/input_error.h"
#include "show/setting.h"

namespace framelock {
namespace {

constexpr Duration kWaitForLeg = 10s;
constexpr Duration kTimeToHangUp = 1s;
constexpr timespec kWatchEvery{0, 10'000'000};
/// 12 s of those looks. ffmpeg gives up its input after 10 s.
constexpr int kMostQuietLooks = 1200;
/// Five reports in a row are missing.
constexpr int kLooksToDoubtLeg = 50;
/// If both twins were held up, ffmpeg reports again within this many of the other leg being heard.
constexpr int kLooksToLeaveLeg = 30;
constexpr const char* kReportEverySeconds = "0.1";
constexpr int kCannotRun = 127;

struct HandOffOptions {
  std::filesystem::path sdp;
  std::string url;
  std::string listen = "127.0.0.1";
  std::string video_rate = "12M";
};

std::string path_of(const Descriptor& file) { return fmt::format("/proc/{}/fd/{}", getpid(), file.get()); }

/// ffmpeg's reports, which end with its input. It cannot itself end while it waits for the far end's call.
class Progress {
 public:
  Progress() {
    std::array<int, 2> ends{};
    checked(pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK), "cannot make a pipe for ffmpeg's progress");
    from_ = Descriptor(ends[0]);
    to_ = Descriptor(ends[1]);
  }
  std::string path() const { return path_of(to_); }
  /// For each look at ffmpeg. Returns how many in a row have found no report, since its first.
  int look() {
    std::array<char, 4096> report{};
    if (read(from_.get(), report.data(), report.size()) > 0) {
      has_begun_ = true;
      quiet_looks_ = 0;
    }
    return has_begun_ ? quiet_looks_++ : 0;
  }

 private:
  Descriptor from_;
  Descriptor to_;
  bool has_begun_ = false;
  int quiet_looks_ = 0;
};

UdpSocket open_leg(const rtp::HandOffLeg& leg, const Address& listen) {
  const Address& to = leg.first_stream.value();
  return rtp::open_input({.listen = to, .interface = is_multicast(to) ? interface_with(listen) : ""});
}

/// Twins send the same, so either will do, unless it is dead.
const rtp::HandOffLeg& first_heard(const std::vector<rtp::HandOffLeg>& legs, const Address& listen) {
  if (legs.size() == 1) return legs.front();
  std::vector<UdpSocket> sockets;
  std::vector<pollfd> waits;
  for (const rtp::HandOffLeg& leg : legs) {
    sockets.push_back(open_leg(leg, listen));
    waits.push_back({sockets.back().fd(), POLLIN, 0});
  }
  checked(poll(waits.data(), waits.size(), kWaitForLeg / 1ms), "cannot wait for a leg");
  for (std::size_t leg = 0; leg < legs.size(); ++leg) {
    if (waits[leg].revents != 0) return legs[leg];
  }
  throw std::runtime_error("nothing comes on either twin's leg");
}

/// The leg that ffmpeg does not read. It is listened to only while ffmpeg is quiet, since joining its group
/// doubles the traffic.
class OtherLeg {
 public:
  OtherLeg(const rtp::HandOffLeg& leg, const Address& listen) : leg_(leg), listen_(listen) {}

  /// For each look at ffmpeg.
  bool is_alone_alive(int quiet_looks) {
    if (quiet_looks < kLooksToDoubtLeg) {
      socket_.reset();
      looks_since_heard_ = 0;
      return false;
    }
    try {
      if (!socket_) socket_.emplace(open_leg(leg_, listen_));
    } catch (const std::system_error&) {
      return false;  // Another hand-off has it.
    }
    pollfd wait{socket_->fd(), POLLIN, 0};
    return poll(&wait, 1, 0) > 0 && ++looks_since_heard_ > kLooksToLeaveLeg;
  }

 private:
  const rtp::HandOffLeg& leg_;
  Address listen_;
  std::optional<UdpSocket> socket_;
  int looks_since_heard_ = 0;
};

/// False if the file now describes other streams. A file that has gone describes none.
bool still_describes(const HandOffOptions& options, const Address& listen, const rtp::HandOffLeg& leg,
                     std::filesystem::file_time_type& read_at) {
  std::error_code error;
  const auto written = std::filesystem::last_write_time(options.sdp, error);
  if (error || std::exchange(read_at, written) == written) return true;
  return std::ranges::any_of(rtp::read_hand_off(read_text_file(options.sdp), listen),
                             [&](const rtp::HandOffLeg& next) { return rtp::reads_alike(leg, next); });
}

/// True if it is to be run again. ffmpeg reads the SDP file once, and would make noise of another format.
bool run_ffmpeg(const HandOffOptions& options, const Address& listen) {
  const auto legs = rtp::read_hand_off(read_text_file(options.sdp), listen);
  const rtp::HandOffLeg& leg = first_heard(legs, listen);
  const Descriptor preset(checked(memfd_create("preset", MFD_CLOEXEC), "cannot make ffmpeg's preset"));
  rtp::HandOffCommand command =
      rtp::hand_off_command(leg, listen, options.video_rate, options.url, path_of(preset));
  checked(write(preset.get(), command.preset.data(), command.preset.size()), "cannot write ffmpeg's preset");
  Progress progress;
  command.words.insert(command.words.begin() + 1,
                       {"-progress", progress.path(), "-stats_period", kReportEverySeconds});
  std::optional<OtherLeg> other;
  if (legs.size() > 1) other.emplace(&leg == &legs.front() ? legs.back() : legs.front(), listen);

  const sigset_t signals = hold_signals();
  Child ffmpeg(command.words);
  std::filesystem::file_time_type read_at;
  for (;;) {
    if (!still_describes(options, listen, leg, read_at)) {
      spdlog::info("{} has changed", options.sdp.string());
      ffmpeg.stop(kTimeToHangUp);
      break;
    }
    if (const auto status = ffmpeg.status()) {
      if (*status == 0) return false;
      throw std::runtime_error(*status == kCannotRun ? "cannot run ffmpeg"
                                                     : fmt::format("ffmpeg ended with status {}", *status));
    }
    const int quiet_looks = progress.look();
    if (quiet_looks > kMostQuietLooks) throw std::runtime_error("the streams have stopped");
    if (other && other->is_alone_alive(quiet_looks)) {
      spdlog::warn("the leg to {} has stopped, and its twin has not", leg.first_stream.value().to_string());
      // It takes two signals to end ffmpeg's wait for input. If it were killed, the far end would wait for
      // it.
      ffmpeg.signal(SIGINT);
      ffmpeg.stop(kTimeToHangUp);
      break;
    }
    if (sigtimedwait(&signals, nullptr, &kWatchEvery) > 0) {
      ffmpeg.stop(kTimeToHangUp);
      return false;
    }
  }
  pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
  return true;
}

void hand_off(const HandOffOptions& options) {
  const auto listen = Address::parse_ip(options.listen);
  if (!listen) throw InputError(fmt::format("--listen: {} is not an IP address", options.listen));
  while (run_ffmpeg(options, *listen)) continue;
}

}  // namespace

void add_hand_off(CLI::App& app) {
  const auto options = std::make_shared<HandOffOptions>();
  CLI::App* command = app.add_subcommand("hand-off", "Encode an output with ffmpeg, and send it on as SRT");
  command->add_option("sdp", options->sdp, "The SDP file that the output's picture and sound share")
      ->required();
  command->add_option("url", options->url, "Where to send it, as ffmpeg takes it")
      ->envname("URL")
      ->required();
  command->add_option("--listen", options->listen, "This machine's address, to which the streams are sent")
      ->capture_default_str();
  command->add_option("--video-rate", options->video_rate, "Bits a second")->capture_default_str();
  command->callback([options] { hand_off(*options); });
}

}  // namespace framelock
