// The way of one batch of packets: the sender's port, the link between the sites, and the addressee's port.
#pragma once

#include <mutex>

#include "impairment/link_model.h"

namespace framelock {

/// What events do to one direction of one path at one machine. All its peers share it, from any thread.
struct MachinePort {
  MachinePort(std::uint64_t seed, SharedState* shared)
      : model({.mtu = std::numeric_limits<std::size_t>::max()}, seed, {}, shared) {}

  std::mutex turn;
  LinkModel model;
};

/// It has the turn at its ports for as long as it lasts. Taking turns at the link is up to the caller.
class Passage {
 public:
  /// Any of the three may be null, and then does nothing.
  Passage(MonoTime now, MonoTime zero, MachinePort* out, LinkModel* link, MachinePort* in);
  static Passage isolated() { return {}; }
  Passage(const Passage&) = delete;
  Passage& operator=(const Passage&) = delete;
  ~Passage();

  /// Each stage judges a packet as of its sending, so that a port's queue sees its packets in order.
  Fate carry(std::size_t payload_bytes);
  /// As LinkModel's.
  std::size_t carry_alike(std::size_t most);
  /// Whether no event holds packets up, so that these arrive together, and none that is sent later passes
  /// them.
  bool keeps_order() const;

 private:
  Passage() : isolated_(true) {}

  MonoTime now_;
  MonoTime zero_;
  bool isolated_ = false;
  OwnLoss own_loss_ = OwnLoss::kKept;
  std::unique_lock<std::mutex> out_turn_;
  std::unique_lock<std::mutex> in_turn_;
  std::array<LinkModel*, 3> stages_{};
};

}  // namespace framelock
