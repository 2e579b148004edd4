#include "sidecar/jobs.h"

#include <fmt/core.h>

namespace framelock::sidecar {
namespace {

std::vector<std::string> command_of(const HandOff& hand_off) {
  std::vector<std::string> command{"framelock", "hand-off", "--supervised", "--listen",
                                   hand_off.listen.ip_string()};
  const auto add = [&](std::initializer_list<std::string> words) { command.insert(command.end(), words); };
  add({"--video", hand_off.is_untouched ? "jpeg-xs" : "h264"});
  if (!hand_off.is_untouched) add({"--video-rate", fmt::format("{:.0f}k", hand_off.mbps * 1000)});
  if (!hand_off.passphrase_file.empty()) add({"--passphrase-file", hand_off.passphrase_file});
  // Neither can pass for an option: one begins with "/", and the other with "srt://".
  add({hand_off.sdp, hand_off.url});
  return command;
}

}  // namespace

std::vector<Job> jobs_of(const Show& show, Id node) {
  std::vector<Job> jobs;
  for (const auto& [id, output] : show.outputs) {
    for (const HandOff& hand_off : output.hand_offs) {
      if (hand_off.receiver == node) jobs.push_back({hand_off.name, command_of(hand_off)});
    }
  }
  return jobs;
}

}  // namespace framelock::sidecar
