#pragma once

#include <boost/range/iterator_range_core.hpp>
#include <set>
#include <utility>

#include "incident/fact.h"

namespace framelock {

/// The newest version of each fact that a node knows, in the order in which it learnt them. Two logs that
/// have been given the same facts, in any order, hold the same.
class FactLog {
 public:
  /// Counts changes.
  using Revision = std::uint64_t;
  struct Entry {
    FactPtr fact;
    std::size_t bytes = 0;  ///< When encoded.
  };

  /// Beyond `most_bytes`, the node that has said most loses its oldest facts, so no one node can push out the
  /// others'.
  explicit FactLog(std::size_t most_bytes) : most_bytes_(most_bytes) {}

  /// An old version is passed over. False if the fact makes no sense.
  bool add(Fact fact);
  /// Ends what stood on a time that has since been put back.
  void expire(ShowTime now);

  Revision revision() const { return revision_; }
  auto after(Revision revision) const {
    return boost::make_iterator_range(entries_.upper_bound(revision), entries_.end());
  }
  Facts all() const;
  /// Those of the last kFactLife. Older ones are forgotten only for room, since `now` may be wrong.
  Facts recent(ShowTime now) const;
  /// Those that have been forgotten since the last call.
  std::vector<FactId> take_forgotten() { return std::exchange(forgotten_, {}); }

 private:
  struct Share {
    std::set<std::pair<ShowTime, FactId>> by_end;
    std::size_t bytes = 0;
  };

  void erase(FactId id);
  void forget_oldest(const Share& share);

  std::size_t most_bytes_;
  std::size_t bytes_ = 0;
  Revision revision_ = 0;
  std::map<Revision, Entry> entries_;
  std::map<FactId, Revision> revisions_;
  std::map<Id, Share> shares_;
  std::vector<FactId> forgotten_;
};

}  // namespace framelock
