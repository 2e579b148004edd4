#include "show/packet_settings.h"

#include <fmt/format.h>

#include <set>

#include "show/show.h"

namespace framelock {
namespace {

std::string format_of(const Output& output, const OutputFlow& flow) {
  if (flow.essence == Essence::kSound) return output.sound.at(flow.level).format.to_string();
  return output.format ? output.format->to_string() : "";  // It also gives data its fields.
}

std::string describe(const Production& production, const Delivery& delivery, const RtpOutput& stream) {
  const std::string text =
      fmt::format("{} {} {}", stream.first_name, stream.mark_repeats, stream.packet_samples);
  const DelayChange change = production.delay_change.value_or(DelayChange{});
  return stream.stamp != Stamping::kPlayout
             ? text
             : fmt::format("{} {} {} {} {}", text, production.delay.count(), change.frame,
                           change.delay.count(), delivery.window.count());
}

}  // namespace

std::uint32_t packet_settings_of(const Show& show, Id flow) {
  const OutputFlow& config = show.output_flows.at(flow);
  const Output& output = show.outputs.at(config.output);
  std::vector<std::string> streams;
  for (const Delivery& delivery : output.deliveries) {
    for (const RtpOutput& stream : delivery.rtp) {
      if (stream.flow == flow)
        streams.push_back(describe(show.productions.at(output.production), delivery, stream));
    }
  }
  // One more destination that is like the rest changes no packet.
  if (std::set(streams.begin(), streams.end()).size() == 1) streams.resize(1);
  const std::string text = fmt::format("{};{}", format_of(output, config), fmt::join(streams, ";"));
  return static_cast<std::uint32_t>(id_of(text)) | 1U;
}

std::uint32_t PacketSettingsCache::of(const Show& show, Id flow) {
  if (std::exchange(file_, show.digest) != show.digest || settings_ == 0)
    settings_ = packet_settings_of(show, flow);
  return settings_;
}

}  // namespace framelock
