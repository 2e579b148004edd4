#include "desk/api/listeners.h"

#include <fmt/format.h>
#include <openssl/evp.h>

#include "desk/api/json_text.h"
#include "desk/api/token_scope.h"

namespace framelock {
namespace {

std::string base64(const Buffer& bytes) {
  std::string text((bytes.size() + 2) / 3 * 4, '\0');
  EVP_EncodeBlock(reinterpret_cast<unsigned char*>(text.data()), bytes.data(),
                  static_cast<int>(bytes.size()));
  return text;
}

/// A level that the report lacks is null.
std::string report_meters(const Output& output, const SoundReport& report) {
  std::string levels = "[";
  for (const SoundLevel& level : output.sound) {
    const auto* peaks = lookup(report.peaks, level.flow);
    if (peaks == nullptr) {
      add_item(levels, "null");
      continue;
    }
    std::string channels = "[";
    for (const std::uint8_t below : *peaks) add_item(channels, std::to_string(-below));
    add_item(levels, channels + ']');
  }
  return fmt::format("{}:{}]", json_string(output.name), levels);
}

}  // namespace

Listeners::Listeners(ApiContext& context, Desk& desk) : context_(context), desk_(desk) {
  desk.sound().on_report([this](SoundReport report) {
    context_.thread.post([this, report = std::move(report)] {
      // As with pictures, this would go on at a desk that no withdrawal can reach.
      if (!context_.authorizer.is_confirmed(context_.desk_handle.now())) return;
      if (!report.peaks.empty()) send_meters(report);
      for (const Tapped& tapped : report.tapped) send_sound(tapped);
    });
  });
}

void Listeners::meter(const SocketPtr& socket, const std::vector<Id>& outputs) {
  metered_[socket] = {outputs.begin(), outputs.end()};
  ask_receivers();
}

void Listeners::listen(const SocketPtr& socket, std::optional<Tap> tap) {
  taps_.erase(socket);
  std::set<Tap> others;
  for (const auto& [other, its] : taps_) others.insert(its);
  const bool has_room = !tap || others.contains(*tap) || others.size() < kMaxTaps;
  if (tap && has_room) taps_[socket] = *tap;
  ask_receivers();
  if (has_room) return;
  throw ApiError(429, "too_many_sounds",
                 fmt::format("listen: a desk's listeners may hear at most {} different sounds", kMaxTaps));
}

void Listeners::forget(const SocketPtr& socket) {
  if (metered_.erase(socket) + taps_.erase(socket) > 0) ask_receivers();
}

void Listeners::keep_seen(const SocketPtr& socket, const Grant& grant) {
  const Show& show = *context_.desk_handle.show();
  const TokenScope scope(show, grant);
  const auto is_lost = [&](Id output) { return !show.outputs.contains(output) || !scope.sees(output); };
  if (std::set<Id>* outputs = lookup(metered_, socket)) std::erase_if(*outputs, is_lost);
  if (const Tap* tap = lookup(taps_, socket)) {
    const OutputFlow* level = lookup(show.output_flows, tap->flow);
    if (level == nullptr || is_lost(level->output)) taps_.erase(socket);
  }
  ask_receivers();
}

void Listeners::ask_receivers() {
  SoundRequest wanted;
  for (const auto& [socket, outputs] : metered_) {
    for (const Id id : outputs) {
      const Output* output = lookup(context_.desk_handle.show()->outputs, id);
      if (output == nullptr) continue;
      for (const SoundLevel& level : output->sound) wanted.metered.insert(level.flow);
    }
  }
  for (const auto& [socket, tap] : taps_) wanted.taps.insert(tap);
  desk_.post([this, wanted = std::move(wanted)](MonoTime /*now*/) { desk_.sound().want(wanted); });
}

void Listeners::send_meters(const SoundReport& report) {
  const Show& show = *context_.desk_handle.show();
  std::map<Id, std::string> texts;  // By output.
  for (const auto& [flow, peaks] : report.peaks) {
    const OutputFlow* level = lookup(show.output_flows, flow);
    if (level != nullptr && !texts.contains(level->output))
      texts[level->output] = report_meters(show.outputs.at(level->output), report);
  }
  for (const auto& [socket, outputs] : metered_) {
    std::string own;
    for (const auto& [output, text] : texts) {
      if (outputs.contains(output)) add_item(own, text);
    }
    if (!own.empty()) socket->send(fmt::format(R"({{"type":"meters","outputs":{{{}}}}})", own));
  }
}

void Listeners::send_sound(const Tapped& tapped) {
  const Show& show = *context_.desk_handle.show();
  const OutputFlow* level = lookup(show.output_flows, tapped.tap.flow);
  if (level == nullptr) return;
  const auto message = std::make_shared<const std::string>(
      fmt::format(R"({{"type":"sound","output":{},"level":{},"channel":{},"frame":{},"samples":"{}"}})",
                  json_string(show.name_of(level->output)), level->level + 1, tapped.tap.channel + 1,
                  tapped.frame, base64(tapped.samples)));
  for (const auto& [socket, tap] : taps_) {
    if (tap == tapped.tap) socket->send(message);
  }
}

}  // namespace framelock
