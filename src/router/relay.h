// Passes shares of frames between the routers of a hub, over its LAN.
#pragma once

#include "media/merger.h"
#include "media/sender.h"

namespace framelock {

class Relay {
 public:
  Relay(WorkerKit& kit, Merger& merger) : kit_(kit), merger_(merger), sender_(kit), fetches_(kit) {}

  /// Asks the hub's other routers for what these frames lack.
  void fetch(ShowTime now, const Show& show, const std::vector<Nack>& wanted);
  /// Sends what it holds of the frame that a neighbour's fetch names, and for a moment whatever more comes.
  /// Usually each neighbour sends all that is lacking, in case another does not answer. While the LAN
  /// `is_crowded`, its first answer is only half, and nothing follows unasked.
  void answer(MonoTime now, const NodeConfig& neighbour, const Packet& fetch, bool is_crowded);
  MonoTime poll(MonoTime now);

 private:
  /// What has lately been passed to one neighbour. It may ask again before that has arrived.
  struct Relayed {
    std::vector<Rows> rows;
    MonoTime forgotten;
  };

  struct StandingFetch {
    Lane lane;
    Nack nack;
    ShowTime answered_to;  ///< What had reached the hub by then has been offered.
    MonoTime lapses;
  };

  void pass_on_new_symbols(MonoTime now);
  void send_symbols(MonoTime now, const Lane& lane, Nack nack, bool is_crowded);

  WorkerKit& kit_;
  Merger& merger_;
  Sender sender_;
  Outbox fetches_;
  std::map<std::tuple<FrameNumber, Id, Id>, Relayed> relayed_;  ///< By frame, flow and neighbour.
  std::vector<StandingFetch> standing_;
  MonoTime next_sweep_;
};

}  // namespace framelock
