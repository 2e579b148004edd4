#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <span>

#include "media/grain.h"
#include "media/shape.h"
#include "time/rate.h"
#include "wire/id.h"

namespace framelock {

/// Asks for what a frame still lacks.
struct Nack {
  Id flow{};
  FrameNumber frame = 0;
  std::uint32_t version = 0;
  std::uint32_t first_block = 0;
  /// The rows that the subscriber has, from that block on. Empty if it has nothing, and so knows no version.
  std::vector<Rows> held;

  /// In parts that each encode to at most `bytes`.
  std::vector<Nack> split(std::size_t bytes) const {
    constexpr std::size_t kMostFixedBytes = 32;
    constexpr std::size_t kMostBlockBytes = 10;
    const std::size_t most = (bytes - kMostFixedBytes) / kMostBlockBytes;
    std::vector<Nack> parts;
    for (std::uint32_t at = 0; at == 0 || at < held.size(); at += most) {
      const auto part = std::span(held).subspan(at, std::min(most, held.size() - at));
      parts.push_back({flow, frame, version, first_block + at, {part.begin(), part.end()}});
    }
    return parts;
  }

  /// The fewest symbols that close the gaps, among the rows that `available(block)` offers.
  /// Nothing, if the subscriber has part of another version.
  template <class Available>
  std::vector<std::uint32_t> fill(const Shape& shape, std::uint32_t own_version,
                                  Available&& available) const {
    std::vector<std::uint32_t> indexes;
    if (!held.empty() && version != own_version) return indexes;
    const std::size_t end =
        held.empty() ? shape.blocks : std::min<std::size_t>(shape.blocks, first_block + held.size());
    boost::container::small_vector<Rows, 64> chosen;  // For each block.
    Rows in_any = 0;
    std::size_t count = 0;
    for (std::uint32_t block = first_block; block < end; ++block) {
      const Rows has = held.empty() ? 0 : held[block - first_block];
      Rows rows = 0;
      for (Rows left = available(block) & ~has; left != 0 && count_rows(has | rows) < shape.data_rows;
           left &= left - 1)
        rows |= left & -left;
      in_any |= chosen.emplace_back(rows);
      count += count_rows(rows);
    }
    indexes.reserve(count);
    for_each_row(in_any, [&](std::uint32_t row) {
      for (std::uint32_t at = 0; at < chosen.size(); ++at) {
        const std::uint32_t index = shape.index(row, first_block + at);
        if ((chosen[at] >> row & 1) != 0 && !shape.is_padding(index)) indexes.push_back(index);
      }
    });
    return indexes;
  }
  /// The same, from the data of a whole frame.
  std::vector<std::uint32_t> fill(const Grain& grain) const {
    const Shape shape(grain.bytes, grain.symbol_bytes);
    return fill(shape, grain.version, [&](std::uint32_t /*block*/) { return first_rows(shape.data_rows); });
  }
};

}  // namespace framelock
