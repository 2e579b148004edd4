#pragma once

#include <algorithm>

#include "media/shape.h"
#include "time/rate.h"
#include "wire/id.h"

namespace framelock {

/// Asks for what a frame still lacks.
struct Gaps {
  Id stream{};
  FrameNumber frame = 0;
  std::uint32_t version = 0;
  /// The rows that the asker has, for each block. Empty if it has nothing, and so knows no version.
  std::vector<Rows> held;

  /// The fewest symbols that close the gaps, among the rows that `available(block)` offers.
  /// Nothing, if the asker has part of another version.
  template <class Available>
  std::vector<std::uint32_t> fill(const Shape& shape, std::uint32_t own_version,
                                  Available&& available) const {
    std::vector<std::uint32_t> indexes;
    if (!held.empty() && (version != own_version || held.size() != shape.blocks)) return indexes;
    for (std::uint32_t block = 0; block < shape.blocks; ++block) {
      const Rows has = held.empty() ? 0 : held[block];
      std::uint32_t count = count_rows(has);
      for_each_row(available(block) & ~has, [&](std::uint32_t row) {
        const std::uint32_t index = shape.index(row, block);
        if (count++ < shape.data_rows && !shape.is_padding(index)) indexes.push_back(index);
      });
    }
    std::sort(indexes.begin(), indexes.end());
    return indexes;
  }
};

}  // namespace framelock
