// The sidecar that records an output. Only a receiver runs it.
#include "cli/commands.h"
#include "cli/signals.h"
#include "hand_off/intake.h"
#include "hand_off/sdp_file.h"
#include "recorder/folder.h"
#include "sidecar/process.h"

namespace framelock {
namespace {

constexpr timespec kWatchEvery{0, 10'000'000};
constexpr int kWatchesForEachReport = 20;
constexpr unsigned kSecondsToFinish = 10;

struct RecordOptions {
  std::filesystem::path sdp;
  std::string output;
  recorder::Folder::Settings folder;
};

/// False once it has been told to stop.
bool record_until_changed(const RecordOptions& options, const sigset_t& signals) {
  const Platform& clock = real_platform();
  hand_off::SdpFile sdp(options.sdp, {});
  const Rate rate = sdp.streams().rate;
  recorder::Folder folder(sdp.streams(), options.folder);
  recorder::Spooler spooler(clock.now(), rate, folder);
  // The host's clock may be hours out, so the first frames wait until the receiver has told it show time.
  // Its source's name comes with that.
  std::optional<Timebase> timebase;
  std::deque<hand_off::Frame> undated;
  std::atomic<std::uint64_t> never_dated = 0;
  hand_off::Intake intake(sdp.streams(), options.output, {}, [&](hand_off::Frame frame) {
    if (const auto news = sidecar::hear_supervisor()) {
      timebase = news->timebase;
      folder.rename(options.folder.path / news->source, news->source);
    }
    for (undated.push_back(std::move(frame)); timebase && !undated.empty(); undated.pop_front()) {
      const FrameNumber number =
          recorder::frame_stamped(rate, undated.front().timestamp, timebase->show(clock.now()));
      spooler.post(clock.now(), number, std::move(undated.front()));
    }
    for (; std::ssize(undated) > rate.frames_in(recorder::Spooler::kLongestQueue); ++never_dated)
      undated.pop_front();
  });
  for (std::uint64_t watch = 0; sdp.has_same_formats(); ++watch) {
    intake.follow(sdp.streams());
    if (watch % kWatchesForEachReport == 0) {
      Status status =
          spooler.status(clock.now(), intake.patched_frames(), intake.missed_frames() + never_dated);
      status.add("record_free_bytes", {}, folder.free_bytes());
      sidecar::tell_supervisor(status);
    }
    if (sigtimedwait(&signals, nullptr, &kWatchEvery) <= 0) continue;
    alarm(kSecondsToFinish);
    return false;
  }
  return true;
}

void run_record(const RecordOptions& options) {
  sidecar::join_supervisor();
  const sigset_t signals = hold_signals();
  // A receiver starts its recorders while it writes their files.
  while (!exists(options.sdp)) {
    Status status;
    status.alarm("record_input", {}, "waits for its receiver to write " + options.sdp.string());
    sidecar::tell_supervisor(status);
    if (sigtimedwait(&signals, nullptr, &kWatchEvery) > 0) return;
  }
  while (record_until_changed(options, signals)) continue;
}

}  // namespace

void add_record(CLI::App& app) {
  const auto options = std::make_shared<RecordOptions>();
  CLI::App* command = app.add_subcommand("record", "Record an output for its receiver")->group("");
  command->add_option("sdp", options->sdp)->required();
  command->add_option("folder", options->folder.path)->required();
  command->add_option("--output", options->output)->required();
  command->add_option("--keep-free-gb", options->folder.keep_free_gb);
  command
      ->add_option_function<int>("--file-minutes",
                                 [options](int minutes) { options->folder.file_length = minutes * 1min; })
      ->check(CLI::PositiveNumber)
      ->required();
  command->callback([options] { run_record(*options); });
}

}  // namespace framelock
