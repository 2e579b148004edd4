// Measures a LAN's jitter, by how far a sender's packets pass each other. A queue keeps its order, so none of
// that is a queue's doing.
#pragma once

#include <map>
#include <utility>

#include "media/packet.h"

namespace framelock {

class JitterMeter {
 public:
  /// It remembers for one or two spells. A silence ends none.
  explicit JitterMeter(Duration spell) : spell_(spell) {}

  /// A packet that is authentic, and no copy or replay of one that has come.
  void add(const PacketHeader& header, ShowTime sent, ShowTime arrived) {
    if (arrived >= spell_ends_) {
      spell_ends_ = arrived + spell_;
      before_ = std::exchange(current_, {});
      newest_.clear();
    }
    const Seen seen{{sent, header.frame(), std::uint32_t{header.index}}, arrived};
    Seen& newest = newest_[{header.sender, header.flow}];
    if (seen.place > newest.place) newest = seen;
    Duration& most = current_[header.sender];
    most = std::max(most, arrived - newest.arrived);
  }

  /// The most, of the senders that count.
  Duration jitter(const auto& counts) const {
    Duration most{};
    for (const auto* spell : {&current_, &before_}) {
      for (const auto& [sender, passed_by] : *spell) most = std::max(most, counts(sender) ? passed_by : 0ns);
    }
    return most;
  }

 private:
  struct Seen {
    std::tuple<ShowTime, FrameNumber, std::uint32_t> place;  ///< In the order of sending.
    ShowTime arrived;
  };

  Duration spell_;
  ShowTime spell_ends_;
  std::map<std::pair<Id, Id>, Seen> newest_;  ///< By sender and flow.
  std::map<Id, Duration> current_;
  std::map<Id, Duration> before_;
};

}  // namespace framelock
