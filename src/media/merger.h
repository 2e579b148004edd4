// Merges packets from any number of paths and senders into frames. The first copy of each packet wins.
#pragma once

#include <boost/container/flat_map.hpp>
#include <functional>

#include "media/assembly.h"
#include "media/counters.h"
#include "media/decryptor.h"
#include "media/nack.h"
#include "media/scans.h"

namespace framelock {

/// One frame's place in its flow's ring.
struct FrameSlot {
  FrameNumber frame = -1;
  std::uint32_t version = 0;
  bool closed = false;  ///< Its memory has gone back to the pool, and nothing reopens it.
  std::optional<Assembly> assembly;
  MonoTime last_arrival;
  ShowTime reached_hub;  ///< When the last of its symbols came from the venue, to whichever router.
  Duration transit{};    ///< The longest that a symbol took straight from the venue.
  std::uint32_t first_sent_us = 0;                   ///< The stamp of the first that came.
  bool was_sent_again = false;                       ///< Some left the venue long after that.
  std::array<ShowTime, kMaxPaths + 1> reached_by{};  ///< When the last came straight from the venue, by Path.
  std::array<Duration, kMaxPaths + 1> transit_by{};  ///< How long that one took.

  /// Null unless it is whole and open.
  const GrainPtr& grain() const {
    static const GrainPtr kNone;
    return assembly ? assembly->grain() : kNone;
  }
};

/// The frames for which packets are taken.
struct FrameWindow {
  static constexpr Duration kAhead = 100ms;

  FrameNumber first = 0;
  FrameNumber last = -1;

  /// Frames from `oldest` ago until a little ahead, which allows for a sender's clock.
  static FrameWindow around(Rate rate, ShowTime now, Duration oldest) {
    return {rate.frame_from(now - oldest), rate.frame_at(now + kAhead)};
  }
  bool contains(FrameNumber frame) const { return frame >= first && frame <= last; }
};

/// What a merger made of a run.
struct Taken {
  FrameSlot* slot = nullptr;  ///< Null unless it gained, as it does not by slices that must wait.
  PacketSet gained = 0;       ///< The packets that were authentic and new, such slices included.
};

class Merger {
 public:
  Merger(std::shared_ptr<SymbolPool> pool, Decryptor& decryptor, Counters& counters)
      : pool_(std::move(pool)), decryptor_(decryptor), counters_(counters) {}

  /// Takes symbols whose sender may send their flow. Their memory is charged to `account` (media/pool.h).
  Taken take(MonoTime now, const PacketRun& run, FrameWindow window, Id account = {});
  /// What a frame still lacks.
  Nack nack(Id flow, FrameNumber frame);

  /// Decodes an open slot if it is not whole and has enough. Returns whether it is now whole.
  bool rebuild(FrameSlot& slot);

  FrameSlot* find(Id flow, FrameNumber frame);
  /// Closes each open slot for which `is_done` says so, and forgets flows with nothing in `window`.
  void sweep(FrameWindow window, const std::function<bool(Id flow, FrameSlot& slot)>& is_done);

 private:
  struct Ring {
    std::vector<FrameSlot> slots;
    /// The frames that a sweep has yet to close. They are few, and the other slots are seldom in cache.
    std::vector<FrameNumber> open;
    FrameNumber newest = -1;
  };
  Taken refuse(const PacketRun& run, Count why);
  /// `header` is the run's, with the frame's size and version if they are slices.
  Taken merge(MonoTime now, const PacketRun& run, const PacketHeader& header, FrameWindow window, Id account);
  /// Returns where the symbol now lies, or null.
  const std::uint8_t* decrypt_into(Symbols& store, const PacketRun& run, std::size_t at);
  PacketSet hold_slices(Scan& scan, const PacketRun& run, Id account);
  FrameSlot* join_slices(MonoTime now, Scan& scan, FrameSlot* slot);
  FrameSlot& claim(Id flow, FrameNumber frame, FrameWindow window);

  std::shared_ptr<SymbolPool> pool_;
  Decryptor& decryptor_;
  Counters& counters_;
  boost::container::flat_map<Id, Ring> rings_;
  Scans scans_;
};

}  // namespace framelock
