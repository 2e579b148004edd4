#include "desk/sound_watch.h"

namespace framelock {

void SoundWatch::want(SoundRequest wanted) {
  wanted_ = std::move(wanted);
  next_ask_ = MonoTime::min();
}

/// For a moment after a change, a receiver still sends what it was last asked for.
bool SoundWatch::on_message(const Message& message) {
  auto report = decode<SoundReport>(message.body);
  if (!report) return false;
  const SoundRequest* asked = lookup(asked_, message.from);
  if (asked == nullptr) return true;
  std::erase_if(report->peaks, [&](const auto& level) { return !asked->metered.contains(level.first); });
  std::erase_if(report->tapped, [&](const Tapped& tapped) { return !asked->taps.contains(tapped.tap); });
  take_(*std::move(report));
  return true;
}

MonoTime SoundWatch::poll(MonoTime now) {
  if (now < next_ask_) return next_ask_;
  asked_.clear();
  std::set<Id> productions;
  const auto request_for = [&](Id flow) -> SoundRequest* {
    const OutputFlow* level = lookup(node_.show().output_flows, flow);
    if (level == nullptr) return nullptr;
    const Output& output = node_.show().outputs.at(level->output);
    productions.insert(output.production);
    return &asked_[air_.best_receiver(now, output)];
  };
  for (const Id flow : wanted_.metered) {
    if (SoundRequest* request = request_for(flow)) request->metered.insert(flow);
  }
  for (const Tap& tap : wanted_.taps) {
    if (SoundRequest* request = request_for(tap.flow)) request->taps.insert(tap);
  }
  for (const Id production : productions) air_.watch(now, production);
  for (const auto& [receiver, request] : asked_) node_.send(now, receiver, Topic::kSoundRequest, request);
  return next_ask_ = wanted_.empty() ? kNever : now + kSoundRequestLife / 4;
}

}  // namespace framelock
