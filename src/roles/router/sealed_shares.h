// Most of what a router holds never airs from it. So it keeps such packets as they came, and opens them only
// when it or a neighbour needs their frame.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "media/merger.h"

namespace framelock {

/// Stands before a merger, which still takes nothing that it has not authenticated.
///
/// One packet of each run is opened at once, and vouches for the run's header. The others count for nothing
/// and stand in for no other copy until they are opened. One that then proves false is an ordinary loss.
class SealedShares {
 public:
  enum class Sealed : std::uint8_t { kNothing, kParity, kAll };

  SealedShares(Merger& merger, std::shared_ptr<SymbolPool> pool, Decryptor& decryptor, Counters& counters)
      : merger_(merger), pool_(std::move(pool)), decryptor_(decryptor), counters_(counters) {}

  /// Which of a frame's packets may stay sealed. It is asked as the frame begins to arrive.
  std::function<Sealed(MonoTime now, Id flow, FrameNumber)> choose;
  /// Opening has made this frame whole.
  std::function<void(Id flow, const FrameSlot&)> on_whole;

  /// As Merger::take. What it `gained` includes the first sealed copy of each symbol, which may be pushed to
  /// a replica, since that checks every byte.
  Taken take(MonoTime now, const PacketRun& run, FrameWindow window, Id account);
  /// Opens all that the frame lacks, and from now on each of its packets as it comes.
  void open(Id flow, FrameNumber frame);
  /// Opens just those that would answer a neighbour.
  void open_for(const Nack& nack);
  /// For each block, the rows that have come, sealed or not.
  std::vector<Rows> rows_come(Id flow, const FrameSlot& slot) const;

  void forget(Id flow, FrameNumber frame);
  void keep_only(FrameWindow window);

 private:
  struct Kept {
    const std::uint8_t* packet;  ///< Null once it has been opened.
    std::uint32_t index;
  };
  /// What is sealed of one version of one frame.
  struct Share {
    Sealed sealed = Sealed::kNothing;
    std::uint32_t version = 0;
    std::uint32_t frame_bytes = 0;
    Id account{};
    std::unique_ptr<Symbols> store;
    MutableBytes room;  ///< What is left of the store's last page.
    std::vector<Kept> packets;
    std::vector<Rows> rows;  ///< Those that the packets claim to be, for each block.

    bool is_of(const FrameSlot& slot) const {
      return !slot.closed && slot.version == version && slot.assembly->bytes() == frame_bytes;
    }
  };
  using Key = std::pair<FrameNumber, std::uint32_t>;
  static Key key_for(Id flow, FrameNumber frame) { return {frame, static_cast<std::uint32_t>(flow)}; }

  bool is_worth_keeping(const PacketRun& run) const;
  /// Returns those that were the first of their symbol, or nothing if there is no room for them all.
  std::optional<PacketSet> keep(Share& share, const Assembly& assembly, const PacketRun& run);
  /// These return whether they have made the frame whole.
  template <class IsWanted>
  bool open_where(Id flow, FrameNumber frame, Share& share, const IsWanted& is_wanted);
  bool open_all(Id flow, FrameNumber frame, Share& share);
  /// What was never opened counts as surplus.
  void discard(Share& share);

  Merger& merger_;
  std::shared_ptr<SymbolPool> pool_;
  Decryptor& decryptor_;
  Counters& counters_;
  boost::unordered_flat_map<Key, Share> shares_;
};

}  // namespace framelock
