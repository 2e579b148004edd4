#include "rtp/hand_off.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <poll.h>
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
  /// For each look at ffmpeg.
  bool has_ended() {
    std::array<char, 4096> report{};
    if (read(from_.get(), report.data(), report.size()) > 0) {
      has_begun_ = true;
      quiet_looks_ = 0;
    }
    return has_begun_ && ++quiet_looks_ > kMostQuietLooks;
  }

 private:
  Descriptor from_;
  Descriptor to_;
  bool has_begun_ = false;
  int quiet_looks_ = 0;
};

/// Twins send the same, so either will do, unless it is dead.
const rtp::HandOffLeg& first_heard(const std::vector<rtp::HandOffLeg>& legs, const Address& listen) {
  if (legs.size() == 1) return legs.front();
  std::vector<UdpSocket> sockets;
  std::vector<pollfd> waits;
  for (const rtp::HandOffLeg& leg : legs) {
    const Address& to = leg.first_stream.value();
    sockets.push_back(
        rtp::open_input({.listen = to, .interface = is_multicast(to) ? rtp::interface_with(listen) : ""}));
    waits.push_back({sockets.back().fd(), POLLIN, 0});
  }
  checked(poll(waits.data(), waits.size(), kWaitForLeg / 1ms), "cannot wait for a leg");
  for (std::size_t leg = 0; leg < legs.size(); ++leg) {
    if (waits[leg].revents != 0) return legs[leg];
  }
  throw std::runtime_error("nothing comes on either twin's leg");
}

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
  command.words.insert(command.words.begin() + 1, {"-progress", progress.path()});

  const sigset_t signals = hold_signals();
  Child ffmpeg(command.words);
  std::filesystem::file_time_type read_at;
  while (still_describes(options, listen, leg, read_at)) {
    if (const auto status = ffmpeg.status()) {
      if (*status == 0) return false;
      throw std::runtime_error(*status == kCannotRun ? "cannot run ffmpeg"
                                                     : fmt::format("ffmpeg ended with status {}", *status));
    }
    if (progress.has_ended()) throw std::runtime_error("the streams have stopped");
    if (sigtimedwait(&signals, nullptr, &kWatchEvery) > 0) {
      ffmpeg.stop(kTimeToHangUp);
      return false;
    }
  }
  ffmpeg.stop(kTimeToHangUp);
  pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
  return true;
}

void hand_off(const HandOffOptions& options) {
  const auto listen = Address::parse_ip(options.listen);
  if (!listen) throw InputError(fmt::format("--listen: {} is not an IP address", options.listen));
  while (run_ffmpeg(options, *listen)) fmt::print(stderr, "{} has changed\n", options.sdp.string());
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
