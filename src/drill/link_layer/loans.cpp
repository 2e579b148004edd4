#include "drill/link_layer/loans.h"

#include <limits>

#include "media/packet.h"

namespace framelock::drill {
namespace {

constexpr int kCountBits = 47;
constexpr std::int64_t kMostWriteOffs = std::numeric_limits<std::uint16_t>::max();
static_assert(SendRing::kMostChunks <= 256);

}  // namespace

void Loans::give_back(const Board& board, std::uint32_t lender, Ticket ticket) {
  if (ticket.write_offs == 0) return;
  std::atomic<std::int64_t>& number = board.number(Board::Kind::kReturned, lender, ticket.chunk);
  for (std::int64_t seen = number; seen >> kCountBits == ticket.write_offs;) {
    if (number.compare_exchange_weak(seen, seen + 1)) return;
  }
}

std::size_t Loans::expected_bytes(Path path) const {
  // A parcel also waits for a reader that is behind, and that is the worst time to grow.
  constexpr Duration kMargin = 100ms;
  const EmulatedNode& node = *board_.threads()[thread_].node;
  Duration longest{};
  for (const LinkSettings& link : board_.plan().network.links) {
    if (link.name.from == node.site && link.name.path == path)
      longest = std::max(longest, link.delay + link.jitter + kMargin);
  }
  const auto bytes = static_cast<std::size_t>(bytes_in(node.sealed_mbps / node.workers, longest));
  return are_possible() && bytes > SendRing::kChunkBytes ? bytes : 0;
}

Loans::Ticket Loans::ticket_for(std::size_t chunk) const {
  return {static_cast<std::uint8_t>(chunk), static_cast<std::uint16_t>(lent_.at(chunk) >> kCountBits)};
}

bool Loans::are_out(std::size_t chunk) const { return are_possible() && returned(chunk) != lent_.at(chunk); }

void Loans::write_off(std::size_t chunk) {
  if (!are_possible()) return;
  returned(chunk) = lent_.at(chunk) = ((returned(chunk) >> kCountBits) % kMostWriteOffs + 1) << kCountBits;
}

}  // namespace framelock::drill
