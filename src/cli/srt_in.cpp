// The sidecar of a camera that comes as SRT. Only a gateway runs it.
#include <spdlog/spdlog.h>

#include "cli/commands.h"
#include "cli/signals.h"
#include "sidecar/ffmpeg.h"
#include "sidecar/process.h"
#include "srt_in/reception.h"

namespace framelock {
namespace {

constexpr timespec kReportEvery{0, 200'000'000};
constexpr unsigned kSecondsToHangUp = 3;

struct SrtInOptions {
  std::string url;
  std::string fps;
  double mbps = 0;
  std::pair<std::string, std::string> picture, sound;  ///< Each a format and an address.
  std::filesystem::path passphrase_file;
};

void run_srt_in(const SrtInOptions& options) {
  sidecar::join_supervisor();
  srt_in::Target target{Rate::parse(options.fps).value(), VideoFormat::parse(options.picture.first),
                        Address::parse(options.picture.second).value(), options.mbps};
  if (!options.sound.first.empty()) {
    target.sound = SoundFormat::parse(options.sound.first);
    target.sound_to = Address::parse(options.sound.second).value();
  }
  const sidecar::Confinement confinement("ffmpeg");
  if (!confinement.hides_files())
    spdlog::warn("this kernel has no Landlock, so ffmpeg can read the gateway's files");
  srt_in::check_codecs(target, sidecar::list_codecs(&confinement));
  const sigset_t signals = hold_signals();
  const sidecar::SrtLibrary srt;
  srt_in::Reception reception(target, SrtUrl::parse(options.url), options.passphrase_file, confinement);
  while (sigtimedwait(&signals, nullptr, &kReportEvery) <= 0)
    sidecar::tell_supervisor(reception.status(real_platform().now()));
  alarm(kSecondsToHangUp);  // A look-up of a host's name cannot be called off.
}

}  // namespace

void add_srt_in(CLI::App& app) {
  const auto options = std::make_shared<SrtInOptions>();
  CLI::App* command = app.add_subcommand("srt-in", "Decode a camera's SRT for its gateway")->group("");
  command->add_option("url", options->url)->required();
  command->add_option("--fps", options->fps)->required();
  command->add_option("--mbps", options->mbps)->required();
  command->add_option("--picture", options->picture)->required();
  command->add_option("--sound", options->sound);
  command->add_option("--passphrase-file", options->passphrase_file);
  command->callback([options] { run_srt_in(*options); });
}

}  // namespace framelock
