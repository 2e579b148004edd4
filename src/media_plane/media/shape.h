// How a frame's symbols are laid out. They fill a table row by row, and each column is a block:
//
//            block 0  1  2  3
//   data row 0     0  1  2  3
//   data row 1     4  5  6  7
//   data row 2     8  9  -  -      (the table is padded with zeros, which are never sent)
//   parity row 3  12 13 14 15
//   ...
//
// Packets leave a row at a time, so a run of lost packets takes one symbol from each of several blocks.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <vector>

namespace framelock {

/// A set of rows, one bit for each.
using Rows = std::uint64_t;
inline constexpr std::uint32_t kMaxRows = 64;

constexpr Rows first_rows(std::uint32_t count) {
  return count >= kMaxRows ? ~Rows{0} : (Rows{1} << count) - 1;
}
constexpr std::uint32_t count_rows(Rows rows) { return static_cast<std::uint32_t>(std::popcount(rows)); }

template <class Visit>
void for_each_row(Rows rows, Visit&& visit) {
  for (; rows != 0; rows &= rows - 1) visit(static_cast<std::uint32_t>(std::countr_zero(rows)));
}

struct Shape {
  /// A taller block would need less parity, but a frame would have fewer blocks to share a long run of loss.
  static constexpr std::uint32_t kUsualDataRows = 12;
  /// A row that is a little too long for one batch would leave as two, so its table grows taller instead.
  static constexpr std::uint32_t kMaxDataRows = 13;

  /// Loss comes in runs. One this long must not take more from a block than is allowed for.
  static constexpr std::uint32_t kRunPackets = 8;

  std::uint32_t symbols;
  std::uint32_t blocks;
  std::uint32_t data_rows;
  bool is_spaced = false;  ///< Its rows leave with at least a run of other packets between each two.

  Shape(std::size_t frame_bytes, std::size_t symbol_bytes);

  Shape spaced() const {
    Shape shape = *this;
    shape.is_spaced = true;
    return shape;
  }
  /// A long run can still reach from one spaced row to the next.
  std::uint32_t rows_in_a_run() const {
    return std::min((kRunPackets + blocks - 1) / blocks, is_spaced ? 2 : kRunPackets);
  }
  std::uint32_t index(std::uint32_t row, std::uint32_t block) const { return row * blocks + block; }
  bool is_padding(std::uint32_t index) const { return index >= symbols && index < data_rows * blocks; }
  bool is_valid(std::uint32_t index) const { return index < kMaxRows * blocks && !is_padding(index); }
  std::uint32_t block_of(std::uint32_t index) const { return index % blocks; }
  Rows row_of(std::uint32_t index) const { return Rows{1} << (index / blocks); }

  /// The symbols of these rows, in order.
  std::vector<std::uint32_t> indexes(Rows rows) const {
    std::vector<std::uint32_t> all;
    all.reserve(std::size_t{count_rows(rows)} * blocks);
    for_each_row(rows, [&](std::uint32_t row) {
      for (auto at = index(row, 0); at < index(row + 1, 0) && !is_padding(at); ++at) all.push_back(at);
    });
    return all;
  }
};

}  // namespace framelock
