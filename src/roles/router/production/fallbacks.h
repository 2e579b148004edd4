#pragma once

#include "router/fallback_watch.h"
#include "router/production/commands.h"

namespace framelock {

/// Joins one production's FallbackWatch to the router's links, clock and commands.
class Fallbacks {
 public:
  Fallbacks(Node& node, CameraOutlook& outlook, const schedule::Member& member)
      : node_(node), outlook_(outlook), member_(member) {}

  void take_place(int place) { watch_ = FallbackWatch(place_ = place); }

  /// Takes what became of the router's latest frames, and adds any fallbacks that are due to `commands`.
  void review(MonoTime now, const Production& production, std::span<const SendOutcome> outcomes,
              PendingCommands& commands);
  /// False if it makes no sense.
  bool on_sightings(MonoTime now, const Production& production, Id from, const SightingsMessage& message);
  /// Likewise.
  bool on_carrier(const Production& production, Id carrier, const CarrierSightings& sightings);
  /// Whether `add_standby` has anything new, since the last call.
  bool settle() { return std::exchange(on_trial_, watch_.on_trial()) != watch_.on_trial(); }
  void add_standby(std::map<Id, OutputCuts>& outputs) const;
  void add_status(MonoTime now, const Production& production, Status& status) const;

 private:
  void note(std::span<const SendOutcome> outcomes);
  void probe_venues(MonoTime now);
  bool is_usable(MonoTime now, const Production& production, const Output& output, Id source) const;
  std::uint32_t hash_stills(const Production& production) const;

  Node& node_;
  CameraOutlook& outlook_;
  const schedule::Member& member_;
  int place_ = 0;
  FallbackWatch watch_{place_};
  std::map<Id, std::map<Id, FrameNumber>> on_trial_;
  // By carrier, as it last said.
  std::map<Id, FrameNumber> carriers_heard_;
  std::map<Id, std::set<Id>> arriving_;
  std::uint64_t sequence_ = 0;
};

}  // namespace framelock
