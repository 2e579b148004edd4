// Keeps what a node knows of who holds each schedule: on its disk, and up with the routers (docs/moves.md).
#pragma once

#include <set>

#include "catalogue/seating.h"
#include "link/message.h"
#include "node/records.h"
#include "show/version.h"

namespace framelock {

class Node;

inline constexpr const char* kSeatsRecord = "show/seats";
inline constexpr const char* kSeatsLeftRecord = "show/seats-left";

/// Only the node's control thread may use it.
class Seatings {
 public:
  Seatings(Node& node, Records& records);

  /// Forgets the schedules that this version has ended.
  void on_file(ShowPtr file);
  /// Seats the routers that the show's first version names. They may have an earlier release's schedules,
  /// which a later file must not leave behind.
  void seat_first_version();
  /// The version in use, with the seats laid over it.
  ShowPtr take_show();
  /// Whether `take_show` would now give other seats than it last did.
  bool have_moved() const { return have_moved_; }

  /// Keeps it if it is newer than what is known.
  void learn(Id schedule, const Seating& seating);
  /// Whether the version in use has no place for that era.
  bool has_ended(Id schedule, const Seating& seating) const;
  /// All zero if nothing is known.
  Seating of(Id schedule) const;
  /// Whether this router has heard that the schedule went on without it, until `note_return`.
  bool has_left(Id schedule) const { return left_.contains(schedule); }
  void note_return(Id schedule);
  /// For probes. Two nodes that know the same have the same.
  std::uint32_t digest() const { return digest_; }

  /// A sentence for each schedule that a file with these pins would leave with fewer than two of its seats'
  /// routers.
  std::vector<std::string> lost_by(const Pins& pins, const Approval& approval) const;

  /// Whether it has had all that that router knows.
  bool has_news_of(MonoTime now, Id router) const;
  /// What a receiver or a gateway has told this router of that schedule. Nothing is learnt from those.
  Seating known_at(Id peer, Id schedule) const;
  /// That peer's probe has this digest.
  void hear_digest(MonoTime now, const NodeConfig& peer, std::uint32_t digest);
  /// Takes Topic::kSeatingsRequest and kSeatings. False for a message that does not decode.
  bool on_message(MonoTime now, const Message& message);
  void poll(MonoTime now);

 private:
  struct Source {
    std::optional<std::uint32_t> merged;  ///< The digest of a table of its own that has nothing newer.
    MonoTime ask_from = MonoTime::min();
    SeatingTable table;  ///< A receiver's or a gateway's.
  };

  void save();

  Node& node_;
  Records& records_;
  ShowPtr file_;
  SeatingTable table_;
  std::uint32_t digest_;
  std::set<Id> left_;
  bool have_moved_ = false;
  boost::unordered_flat_map<Id, Source> sources_;
  std::set<Id> to_ask_;
};

}  // namespace framelock
