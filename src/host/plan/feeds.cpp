#include "plan/feeds.h"

#include "show/srt_url.h"
#include "show/untouched.h"

namespace framelock {

void examine_feeds(const Show& show, Findings& findings) {
  const auto refuse = [&](const std::string& name, std::string_view cause) {
    findings.mistakes.push_back(fmt::format("{}: {}", name, cause));
  };
  const auto examine_url = [&](const std::string& name, const std::string& text) {
    const SrtUrl url = SrtUrl::parse(text);
    for (const std::string& mistake : url.mistakes) refuse(name, mistake);
  };
  for (const auto& [id, camera] : show.cameras) {
    const auto* const source = std::get_if<RtpSource>(&camera.source);
    if (source == nullptr || !source->srt) continue;
    examine_url(camera.name, source->srt->url);
    if (const Sound* sound = lookup(show.sounds, camera.sound); sound != nullptr && !sound->format.is_pcm())
      refuse(camera.name, "SRT's sound is decoded, so it must be L16 or L24, and not AM824");
  }
  for (const auto& [id, output] : show.outputs) {
    const bool is_jpeg_xs = output.format && output.format->encoding == Encoding::kJpegXs;
    const bool is_rgb = output.format && output.format->sampling == Sampling::kRgb;
    const auto unfit = why_sound_cannot_go_untouched(show.rate, output.sound);
    for (const HandOff& hand_off : output.hand_offs) {
      examine_url(hand_off.name, hand_off.url);
      if (hand_off.is_untouched && unfit) refuse(hand_off.name, *unfit);
      if (!hand_off.is_untouched && is_jpeg_xs && is_rgb) refuse(hand_off.name, kRgbOnlyUntouched);
    }
    for (const RecorderConfig& recorder : output.recorders) {
      if (is_jpeg_xs && unfit) refuse(recorder.name, *unfit);
    }
  }
}

}  // namespace framelock
