#pragma once

#include "drill/link_layer/board.h"
#include "io/send_ring.h"

namespace framelock::drill {

/// Which chunks of one thread's ring have parcels waiting in them. A card would say so to its own kernel.
/// Here the thread that reads a parcel says it, on the board.
///
/// A chunk's number there has a count of parcels that have been read, beneath a count of its write-offs. So a
/// parcel that is read after its chunk was written off, or its sender restarted, counts for nothing.
class Loans {
 public:
  struct Ticket {
    std::uint8_t chunk = 0;
    std::uint16_t write_offs = 0;  ///< 0 in a parcel that was copied.
  };

  static bool may_lend(const NodeThread& thread) { return !thread.node->at_hub && thread.lane != 0; }
  static void give_back(const Board& board, std::uint32_t lender, Ticket ticket);

  Loans(const Board& board, std::uint32_t thread) : board_(board), thread_(thread) {}

  bool are_possible() const { return may_lend(board_.threads()[thread_]); }
  /// What is on its way at once on that path, if the gateway sends every camera.
  std::size_t expected_bytes(Path path) const;
  Ticket ticket_for(std::size_t chunk) const;
  void note_lent(std::size_t chunk) { ++lent_.at(chunk); }
  bool are_out(std::size_t chunk) const;
  /// Also before a chunk's first use.
  void write_off(std::size_t chunk);

 private:
  std::atomic<std::int64_t>& returned(std::size_t chunk) const {
    return board_.number(Board::Kind::kReturned, thread_, chunk);
  }

  const Board& board_;
  std::uint32_t thread_;
  /// What each chunk's number will be when all is back.
  std::array<std::int64_t, SendRing::kMostChunks> lent_{};
};

}  // namespace framelock::drill
