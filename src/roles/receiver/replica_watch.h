// Follows whether each output's first replica is doing its part, so that a budget can go to the one that is.
#pragma once

#include <map>

#include "time/time.h"
#include "wire/id.h"

namespace framelock {

class ReplicaWatch {
 public:
  struct Replicas {
    Id first{};
    Id standby{};
  };
  /// What shows that a first replica is well.
  enum class Proof : std::uint8_t {
    kWholeFrame,
    kAnyPacket,  ///< For a port that breaks frames whoever sends them.
  };

  void on_batch(Id flow, Replicas replicas, Id sender);
  void on_whole_frame(Id flow, Id sender);
  void on_broken_frame(Id flow);
  void forget(Id flow) { flows_.erase(flow); }
  /// Call it after reading packets. `patience` is how long a proof may take. Returns whether an answer below
  /// has changed, or must be told again.
  bool poll(ShowTime now, Duration period, Duration patience, Proof proof);

  bool is_standby_needed(Id flow) const { return flows_.at(flow).is_standby_needed; }
  /// Several routers, and all else, have lately stopped, so there is a backlog.
  bool is_catching_up(ShowTime now) const { return now < catching_up_until_; }
  /// Frames of just one router among several have been breaking, so its own way may be to blame.
  bool breaks_only_one_router() const;

 private:
  /// A time that is noted at the next poll.
  struct Sign {
    bool is_new = false;
    ShowTime last;
  };
  struct Flow {
    Replicas replicas;
    Sign packet;  ///< From the first replica.
    Sign whole_frame;
    bool is_standby_needed = false;
  };
  /// One that is the first replica of some output here, and so should be heard in every period.
  struct Router {
    ShowTime read;
    ShowTime back;    ///< From its last silence.
    ShowTime broken;  ///< When one of those outputs last had a broken frame.
  };

  void note_signs(ShowTime now, Duration patience);

  std::map<Id, Flow> flows_;
  std::map<Id, Router> routers_;
  Sign any_packet_;
  ShowTime catching_up_until_;
};

}  // namespace framelock
