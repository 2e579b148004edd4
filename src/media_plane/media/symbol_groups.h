// From the rows that each lane has been dealt to the batches in which they leave, and their order.
#pragma once

#include "media/protection.h"

namespace framelock {

/// Symbols that go down the same lanes. Each is encrypted once for each key, however many lanes there are.
struct SymbolGroup {
  std::vector<std::uint32_t> indexes;
  std::vector<Lane> lanes;
};

/// Counting each lane's.
std::size_t packets_in(std::span<const SymbolGroup> groups);

/// Gives the route's scouts a packet each.
inline void add_scouts(std::vector<SymbolGroup>& groups, const Route& route) {
  if (!route.scouts.empty()) groups.push_back({{0}, route.scouts});
}

/// Any of a block's rows are as good as any others, so two may trade places in a deal, at no change of risk.
/// That brings the data to the router that sends the frame on, which need then get less from its neighbours.
class RowTrade {
 public:
  /// For each copy whose shares are to be grouped together.
  void add_copy(std::span<const RowShare> shares, Id first_replica);

  /// The row that leaves in place of each.
  using Result = std::array<std::uint8_t, kMaxRows>;
  Result result(const Shape& shape) const;

 private:
  Rows at_first_ = 0;
  /// A copy keeps its set of rows, since it may count on a twin's being others.
  Rows tradable_ = ~Rows{0};
};

/// Groups a frame's rows by where they go, `most_rows` at a time, so that lanes take turns.
std::vector<SymbolGroup> group_symbols(const std::vector<RowShare>& shares, const Shape& shape,
                                       std::uint32_t most_rows = kMaxRows, const RowTrade& trade = {});
/// The same, in as few batches as leave each path's packets in the order of the table. A block's symbols are
/// then as far apart as can be. A path's lanes take turns, so that when a router has died, a long run of loss
/// falls partly on packets that were lost anyway. The result takes the memory of `spare`.
std::vector<SymbolGroup> interleave(const std::vector<RowShare>& shares, const Shape& shape,
                                    std::size_t symbol_bytes, const RowTrade& trade = {},
                                    std::vector<SymbolGroup> spare = {});

/// Gives each of a small frame's `rows` a seat at the front of one of a large frame's `groups`, which goes
/// down that row's lanes and keeps it a run of loss from the next. The result has a place for each of
/// `groups`, up to the last that is taken. It is empty if a row finds no seat.
std::vector<SymbolGroup> seat_rows(std::vector<SymbolGroup> rows, std::span<const SymbolGroup> groups);

}  // namespace framelock
