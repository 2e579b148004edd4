#include "media/symbol_groups.h"

#include <boost/container/small_vector.hpp>
#include <numeric>

#include "media/encryptor.h"

namespace framelock {
namespace {

/// One group, before its symbols are listed: the places from `first` up to `end` in `rows` laid end to end.
struct Turn {
  Rows rows = 0;
  std::uint32_t first = 0;
  std::uint32_t end = 0;
  std::uint32_t order = 0;
};
using Turns = boost::container::small_vector<Turn, kMaxRows>;

Rows lowest_of(Rows rows) { return rows & -rows; }
Rows without_lowest(Rows rows, std::uint32_t count) {
  for (; count > 0 && rows != 0; --count) rows &= rows - 1;
  return rows;
}

/// Visits each set of rows that go down the same lanes, with all the rows that take those lanes' paths.
void for_each_alike(const std::vector<RowShare>& shares, const auto& visit) {
  std::array<Rows, kMaxPaths + 1> on_path{};
  Rows left = 0;
  for (const RowShare& share : shares) left |= on_path.at(share.lane.path) |= share.rows;
  while (left != 0) {
    Rows alike = left;
    Rows on_paths = 0;
    for (const RowShare& share : shares) {
      const bool takes = (share.rows & lowest_of(left)) != 0;
      alike &= takes ? share.rows : ~share.rows;
      on_paths |= takes ? on_path[share.lane.path] : 0;
    }
    visit(alike, on_paths);
    left &= ~alike;
  }
}

void add_whole_rows(Turns& turns, const Shape& shape, Rows rows, std::uint32_t most_rows) {
  while (rows != 0) {
    const Rows taken = rows & ~without_lowest(rows, most_rows);
    turns.push_back({taken, 0, count_rows(taken) * shape.blocks});
    rows &= ~taken;
  }
}

void add_even_batches(Turns& turns, const Shape& shape, const RowTrade::Result& traded, Rows rows,
                      std::uint32_t batch) {
  const bool ends_in_padding = traded[std::bit_width(rows) - 1] == shape.data_rows - 1;
  const std::uint32_t places = count_rows(rows) * shape.blocks -
                               (ends_in_padding ? shape.index(shape.data_rows, 0) - shape.symbols : 0);
  const std::uint32_t batches = (places + batch - 1) / batch;
  for (std::uint64_t at = 0; at < batches; ++at) {
    turns.push_back({rows, static_cast<std::uint32_t>(places * at / batches),
                     static_cast<std::uint32_t>(places * (at + 1) / batches)});
  }
}

void list_symbols(const Shape& shape, const RowTrade::Result& traded, Rows rows, std::uint32_t first,
                  std::uint32_t end, std::vector<std::uint32_t>& indexes) {
  std::uint32_t row_begins = 0;
  for_each_row(rows, [&](std::uint32_t row) {
    const std::uint32_t row_ends = row_begins + shape.blocks;
    for (std::uint32_t place = std::max(first, row_begins); place < std::min(end, row_ends); ++place) {
      if (const std::uint32_t index = shape.index(traded[row], place - row_begins); !shape.is_padding(index))
        indexes.push_back(index);
    }
    row_begins = row_ends;
  });
}

std::vector<SymbolGroup> groups_of(Turns& turns, const std::vector<RowShare>& shares, const Shape& shape,
                                   const RowTrade::Result& traded, std::vector<SymbolGroup> groups = {}) {
  for (Turn& turn : turns) {
    turn.order = shape.index(std::countr_zero(without_lowest(turn.rows, turn.first / shape.blocks)),
                             turn.first % shape.blocks);
  }
  std::ranges::sort(turns, {}, &Turn::order);
  groups.resize(turns.size());
  for (auto next = groups.begin(); const Turn& turn : turns) {
    SymbolGroup& group = *next++;
    group.indexes.clear();
    group.lanes.clear();
    group.indexes.reserve(turn.end - turn.first);
    list_symbols(shape, traded, turn.rows, turn.first, turn.end, group.indexes);
    const auto takes = [&](const RowShare& share) { return (share.rows & turn.rows) != 0; };
    group.lanes.reserve(std::ranges::count_if(shares, takes));
    for (const RowShare& share : shares) {
      if (takes(share)) group.lanes.push_back(share.lane);
    }
  }
  return groups;
}

}  // namespace

void RowTrade::add_copy(std::span<const RowShare> shares, Id first_replica) {
  Rows all = 0;
  Rows at_first = 0;
  for (const RowShare& share : shares) {
    // Rows that go twice are the data already, so that either way is enough with nothing to decode.
    tradable_ &= ~(all & share.rows);
    all |= share.rows;
    at_first |= share.lane.peer == first_replica ? share.rows : 0;
  }
  if (all != 0) tradable_ &= all;
  if (at_first != all) at_first_ |= at_first;
}

RowTrade::Result RowTrade::result(const Shape& shape) const {
  RowTrade::Result places;
  std::iota(places.begin(), places.end(), 0);
  Rows parity = tradable_ & at_first_ & ~first_rows(shape.data_rows);
  Rows data = tradable_ & ~at_first_ & first_rows(shape.data_rows);
  // The data that stays with the neighbours leaves first, since it has a hop more to go.
  for (; parity != 0 && data != 0; parity ^= lowest_of(parity), data ^= std::bit_floor(data))
    std::swap(places[std::countr_zero(parity)], places[std::bit_width(data) - 1]);
  return places;
}

std::size_t packets_in(std::span<const SymbolGroup> groups) {
  std::size_t packets = 0;
  for (const SymbolGroup& group : groups) packets += group.indexes.size() * group.lanes.size();
  return packets;
}

std::vector<SymbolGroup> group_symbols(const std::vector<RowShare>& shares, const Shape& shape,
                                       std::uint32_t most_rows, const RowTrade& trade) {
  Turns turns;
  for_each_alike(shares,
                 [&](Rows rows, Rows /*on_paths*/) { add_whole_rows(turns, shape, rows, most_rows); });
  return groups_of(turns, shares, shape, trade.result(shape));
}

std::vector<SymbolGroup> interleave(const std::vector<RowShare>& shares, const Shape& shape,
                                    std::size_t symbol_bytes, const RowTrade& trade,
                                    std::vector<SymbolGroup> spare) {
  const RowTrade::Result traded = trade.result(shape);
  const auto batch = static_cast<std::uint32_t>(Encryptor::batch_packets(symbol_bytes));
  Turns turns;
  for_each_alike(shares, [&](Rows rows, Rows on_paths) {
    const Rows between = on_paths & ~rows & (std::bit_floor(rows) - lowest_of(rows));
    if (between == 0) return add_even_batches(turns, shape, traded, rows, batch);
    add_whole_rows(turns, shape, rows, std::max(1U, batch / shape.blocks));
  });
  return groups_of(turns, shares, shape, traded, std::move(spare));
}

std::vector<SymbolGroup> seat_rows(std::vector<SymbolGroup> rows, std::span<const SymbolGroup> groups) {
  std::vector<Id> peers;
  for (const SymbolGroup& row : rows) {
    for (const Lane& lane : row.lanes) {
      if (std::ranges::count(peers, lane.peer) == 0) peers.push_back(lane.peer);
    }
  }
  const auto is_wanted = [&](const Lane& lane) { return std::ranges::count(peers, lane.peer) > 0; };
  std::vector<SymbolGroup> seats;
  seats.reserve(groups.size());
  for (auto waiting = rows.begin(); waiting != rows.end();) {
    if (seats.size() == groups.size()) return {};
    const SymbolGroup& group = groups[seats.size()];
    SymbolGroup& seat = seats.emplace_back();
    if (group.indexes.size() < Shape::kRunPackets || !std::ranges::all_of(group.lanes, is_wanted)) continue;
    const auto is_served = [&](const Lane& lane) { return std::ranges::count(group.lanes, lane) > 0; };
    const auto row = std::find_if(waiting, rows.end(), [&](const SymbolGroup& each) {
      return std::ranges::all_of(each.lanes, is_served);
    });
    if (row == rows.end()) continue;
    std::rotate(waiting, row, row + 1);
    seat = std::move(*waiting++);
  }
  return seats;
}

}  // namespace framelock
