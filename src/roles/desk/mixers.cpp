#include "desk/mixers.h"

#include "tally/tsl.h"

namespace framelock {
namespace {

constexpr Duration kRepeatPeriod = 200ms;

}  // namespace

void DeskMixers::on_datagram(MonoTime now, const Address& listen, const Address& from, Bytes datagram) {
  const std::vector<MixerConfig>& mixers = node_.self().api.mixers;
  const auto mixer = std::ranges::find(mixers, listen, &MixerConfig::listen);
  if (mixer == mixers.end() || std::ranges::count(mixer->accept, from.ip_string()) == 0) {
    ++packets_["not_accepted"];
    return;
  }
  const auto displays = read_tsl(datagram, mixer->screen);
  ++packets_[displays ? "read" : "malformed"];
  if (!displays) return;
  LampsByDisplay& lamps = heard_[listen];
  for (const auto& [index, lamp] : *displays) {
    for (const auto& [display, output] : mixer->inputs) {
      if (index != display && index != kEveryTslDisplay) continue;
      if (std::exchange(lamps[display], lamp) != lamp) next_telling_ = now;
    }
  }
}

void DeskMixers::on_show(MonoTime now) {
  std::erase_if(heard_, [&](const auto& mixer) {
    return std::ranges::count(node_.self().api.mixers, mixer.first, &MixerConfig::listen) == 0;
  });
  next_telling_ = now;
}

MonoTime DeskMixers::poll(MonoTime now) {
  if (heard_.empty()) return kNever;
  if (now < next_telling_) return next_telling_;
  const Show& show = node_.show();
  auto before = std::exchange(told_, {});
  for (const MixerConfig& mixer : node_.self().api.mixers) {
    const LampsByDisplay* lamps = lookup(heard_, mixer.listen);
    if (lamps == nullptr) continue;
    for (const auto& [display, output] : mixer.inputs) {
      Lamp& told = told_[show.outputs.at(output).production][output];
      if (const Lamp* lamp = lookup(*lamps, display)) told = brighter(told, *lamp);
    }
  }
  for (const auto& [production, outputs] : told_) {
    const Haste haste = outputs == before[production] ? Haste::kRoutine : Haste::kUrgent;
    for (const Id router : show.productions.at(production).routers)
      node_.send(now, router, Topic::kMixerTally, MixerTally{production, now, outputs}, haste);
  }
  return next_telling_ = now + kRepeatPeriod;
}

void DeskMixers::add_status(Status& status) const {
  for (const auto& [result, count] : packets_)
    status.add("desk_mixer_packets_total", {{"result", result}}, static_cast<double>(count));
  for (const MixerConfig& mixer : node_.self().api.mixers) {
    if (heard_.contains(mixer.listen)) continue;
    status.alarm("mixer_silent", mixer.listen.to_string(),
                 "No tally has come from this mixer since " + node_.self().name +
                     " began to listen, so its inputs light no lamp.");
  }
}

}  // namespace framelock
