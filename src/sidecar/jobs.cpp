#include "sidecar/jobs.h"

#include <fmt/core.h>

#include "show/tables_folder.h"

namespace framelock::sidecar {
namespace {

std::vector<std::string> command_of(const Output& output, const HandOff& hand_off) {
  // It takes every leg in its SDP file, so that its command stays the same when a twin comes or goes.
  std::vector<std::string> command{"framelock", "hand-off", "--supervised", "--listen", "0.0.0.0"};
  const auto add = [&](std::initializer_list<std::string> words) { command.insert(command.end(), words); };
  add({"--output=" + output.first_name, "--video", hand_off.is_untouched ? "jpeg-xs" : "h264"});
  if (!hand_off.is_untouched) add({"--video-rate", fmt::format("{:.0f}k", hand_off.mbps * 1000)});
  if (!hand_off.passphrase_file.empty()) add({"--passphrase-file", hand_off.passphrase_file});
  // Neither can pass for an option: one begins with "/", and the other with "srt://".
  add({hand_off.sdp, hand_off.url});
  return command;
}

std::vector<std::string> command_of(const Show& show, const Camera& camera, const RtpSource& source,
                                    const SrtInput& srt) {
  std::vector<std::string> command{"framelock",           "srt-in", "--fps",
                                   show.rate.to_string(), "--mbps", fmt::format("{}", camera.mbps)};
  const auto add = [&](std::initializer_list<std::string> words) { command.insert(command.end(), words); };
  add({"--picture", std::get<VideoFormat>(source.picture.format).to_string(),
       source.picture.listen.to_string()});
  if (const Sound* sound = lookup(show.sounds, camera.sound))
    add({"--sound", sound->format.to_string(), sound->rtp.value().listen.to_string()});
  if (!srt.passphrase_file.empty()) add({"--passphrase-file", srt.passphrase_file});
  add({srt.url});
  return command;
}

std::vector<std::string> command_of(const Output& output, const RecorderConfig& recorder) {
  return {"framelock",
          "record",
          "--output=" + output.first_name,
          fmt::format("--file-minutes={}", recorder.file_length / 1min),
          fmt::format("--keep-free-gb={}", recorder.keep_free_gb),
          recorder.sdp,
          tables_folder(recorder.folder)};
}

}  // namespace

std::vector<Job> jobs_of(const Show& show, Id node) {
  std::vector<Job> jobs;
  for (const auto& [id, output] : show.outputs) {
    for (const HandOff& hand_off : output.hand_offs) {
      if (hand_off.receiver == node) jobs.push_back({hand_off.name, command_of(output, hand_off)});
    }
    for (const RecorderConfig& recorder : output.recorders) {
      if (recorder.receiver == node)
        jobs.push_back({recorder.name, command_of(output, recorder), Job::Kind::kRecorder, recorder.source});
    }
  }
  for (const auto& [id, camera] : show.cameras) {
    const auto* const source = std::get_if<RtpSource>(&camera.source);
    if (source != nullptr && source->srt && show.sites.at(camera.venue).gateways.front() == node)
      jobs.push_back({camera.name, command_of(show, camera, *source, *source->srt), Job::Kind::kInput});
  }
  return jobs;
}

}  // namespace framelock::sidecar
