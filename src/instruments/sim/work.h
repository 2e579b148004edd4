// What a simulated thread has done, and what that takes of a real core.
#pragma once

#include "show/show.h"

namespace framelock::sim {

/// journal/charging-for-work.md says how these were measured, and how well they predict.
struct WorkCosts {
  Duration turn{};   ///< Waking, and all that an actor does in a turn besides moving packets.
  Duration batch{};  ///< A send or a read.
  /// For each thousand bytes, with all that is done to them: cipher, parity, copies and test signals.
  Duration sent_kilobyte{};
  Duration read_kilobyte{};

  Duration of_send(std::size_t bytes) const {
    return batch + scaled(sent_kilobyte, static_cast<double>(bytes) / 1000);
  }
  Duration of_read(std::size_t bytes) const {
    return batch + scaled(read_kilobyte, static_cast<double>(bytes) / 1000);
  }
};

inline WorkCosts costs_of(Role role, bool is_control) {
  if (is_control) return {57us, 19500ns};
  if (role == Role::kVenue) return {101us, 11500ns, 333ns};
  if (role == Role::kRouter) return {101us, 11500ns, 234ns, 134ns};
  return {101us, 11500ns, 333ns, 424ns};  // A receiver's cascade leaves as a gateway's camera does.
}

}  // namespace framelock::sim
