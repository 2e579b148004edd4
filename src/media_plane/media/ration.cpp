#include "media/ration.h"

namespace framelock {

std::vector<RowShare> allot_ration(const Route& route, const Shape& shape, std::uint64_t turn) {
  const std::uint32_t senders = route.part == Part::kAllRows ? 1 : 2;
  std::array<std::int64_t, kMaxPaths + 1> left{};
  std::vector<RowShare> shares;
  for (const Lane& lane : route.lanes) shares.push_back({lane});
  // A part of a row is a whole one in that share of the frames, on each path in turn.
  constexpr std::uint64_t kTurns = 8;
  double rows = (static_cast<double>(turn * 3 % kTurns) + 0.5) / kTurns;
  for (Path path = 0; path <= kMaxPaths; ++path) {
    if (std::ranges::count(route.lanes, path, &Lane::path) == 0) continue;
    const auto before = static_cast<std::int64_t>(rows);
    rows += route.ration.at(path) * static_cast<double>(shape.data_rows);
    left.at(path) = static_cast<std::int64_t>(rows) - before;
  }
  std::rotate(shares.begin(), shares.begin() + static_cast<std::int64_t>(turn % shares.size()), shares.end());
  const auto rows_at = [&](Id peer) {
    std::uint32_t sum = 0;
    for (const RowShare& share : shares) sum += share.lane.peer == peer ? count_rows(share.rows) : 0;
    return sum;
  };
  for (std::uint32_t dealt = 0; dealt < kMaxRows / senders; ++dealt) {
    if (std::ranges::max(left) <= 0 && senders * dealt > shape.data_rows) break;
    RowShare& share = *std::ranges::min_element(shares, {}, [&](const RowShare& each) {
      return std::pair(-left.at(each.lane.path), rows_at(each.lane.peer));
    });
    share.rows |= Rows{route.part == Part::kOddRows ? 2U : 1U} << senders * dealt;
    --left.at(share.lane.path);
  }
  return shares;
}

}  // namespace framelock
