// What keeps each sender's commands on an output in order.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "time/rate.h"
#include "wire/id.h"

namespace framelock {

/// What a sender, a client or a connection last did on an output, bookings apart.
struct LastCommand {
  std::uint64_t sequence = 0;
  FrameNumber frame = 0;  ///< Of its last live take, or zero.
  FrameNumber tick = 0;
  ShowTime pressed;           ///< The latest Order::pressed of those that a desk numbered.
  ShowTime numbered_pressed;  ///< And of those that the client did.

  bool operator==(const LastCommand&) const = default;
};

/// The outputs of a salvo share one record. Thousands of senders may each have named 64, and a state must
/// stay small enough to be saved and sent between two ticks.
struct LastCommands {
  struct Shared {
    LastCommand last;
    std::vector<Id> outputs;  ///< Ascending, and never empty.
  };
  /// By `hash_of_sender`, `client_of` and Order::connection. Each has an output once at most.
  std::map<std::uint64_t, std::vector<Shared>> by_origin;

  const LastCommand* find(std::uint64_t origin, Id output) const;
  /// An empty one, if there is none.
  LastCommand get(std::uint64_t origin, Id output) const;
  void put(std::uint64_t origin, Id output, const LastCommand& last);
  void forget(const std::function<bool(const LastCommand&)>& is_old);
  void forget_outputs(const std::function<bool(Id)>& is_gone);
  bool is_well_formed() const;
  std::size_t size() const { return by_origin.size(); }
};

}  // namespace framelock
