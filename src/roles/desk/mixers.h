#pragma once

#include "node/node.h"
#include "tally/mixer_tally.h"

namespace framelock {

/// Remembers the tally that vision mixers have sent this desk, and keeps the routers told of it.
class DeskMixers {
 public:
  explicit DeskMixers(Node& node) : node_(node) {}

  /// A TSL UMD v5 datagram that came to the address `listen`.
  void on_datagram(MonoTime now, const Address& listen, const Address& from, Bytes datagram);
  void on_show(MonoTime now);
  MonoTime poll(MonoTime now);
  void add_status(Status& status) const;

 private:
  /// Many mixers send a display only when it changes, so each lamp stays until it is sent again.
  using LampsByDisplay = std::map<std::size_t, Lamp>;

  Node& node_;
  std::map<Address, LampsByDisplay> heard_;       ///< By MixerConfig::listen.
  std::map<Id, Lamps> told_;                      ///< By production.
  std::map<std::string, std::uint64_t> packets_;  ///< By result.
  MonoTime next_telling_ = MonoTime::min();
};

}  // namespace framelock
