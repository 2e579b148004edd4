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

/// Groups a frame's rows by where they go, `most_rows` at a time, so that lanes take turns.
std::vector<SymbolGroup> group_symbols(const std::vector<RowShare>& shares, const Shape& shape,
                                       std::uint32_t most_rows = kMaxRows);
/// The same, in as few batches as leave each path's packets in the order of the table. A block's symbols are
/// then as far apart as can be. A path's lanes take turns, so that when a router has died, a long run of loss
/// falls partly on packets that were lost anyway.
std::vector<SymbolGroup> interleave(const std::vector<RowShare>& shares, const Shape& shape,
                                    std::size_t symbol_bytes);

/// Gives each of a small frame's `rows` a seat at the front of one of a large frame's `groups`, which goes
/// down that row's lanes and keeps it a run of loss from the next. The result has a place for each of
/// `groups`, up to the last that is taken. It is empty if a row finds no seat.
std::vector<SymbolGroup> seat_rows(std::vector<SymbolGroup> rows, std::span<const SymbolGroup> groups);

}  // namespace framelock
