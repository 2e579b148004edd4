#include "clock/opinion.h"

#include <cmath>
#include <iterator>

#include "clock/statistics.h"

namespace framelock {
namespace {

/// Their dates cannot be compared if they keep different times, so each is put into this node's. That is only
/// an estimate, and all nodes must choose alike between two that locked together.
bool has_been_on_air_longer(const Opinion& one, const Opinion& other) {
  if (agree(one, other)) return one.rank < other.rank;
  const double longer = to_seconds(other.rank.first - one.rank.first) + one.offset - other.offset;
  return std::abs(longer) > to_seconds(kGrossError) ? longer > 0 : one.rank.second < other.rank.second;
}

bool is_confirmed(const std::vector<Opinion>& camp) { return std::ranges::any_of(camp, &Opinion::confirmed); }

std::pair<bool, std::size_t> strength(const std::vector<Opinion>& camp) {
  return {is_confirmed(camp), camp.size()};
}

}  // namespace

bool agree(const Opinion& one, const Opinion& other, Duration within) {
  return std::abs(one.offset - other.offset) <= to_seconds(within);
}

std::vector<Opinion> largest_camp(const std::vector<Opinion>& opinions, Duration within) {
  std::vector<Opinion> by_rank = opinions;
  std::ranges::sort(by_rank, {}, &Opinion::rank);
  std::vector<Opinion> largest;
  for (const Opinion& centre : by_rank) {
    std::vector<Opinion> camp;
    std::ranges::copy_if(by_rank, std::back_inserter(camp),
                         [&](const Opinion& other) { return agree(centre, other, within); });
    if (strength(camp) > strength(largest) ||
        (strength(camp) == strength(largest) && has_been_on_air_longer(camp.front(), largest.front())))
      largest = std::move(camp);
  }
  return largest;
}

Opinion blend(const std::vector<Opinion>& opinions) {
  constexpr double kAgreement = 1e-3;
  const Opinion middle = weighted_median(opinions);
  Opinion mean{.bound = middle.bound, .weight = 0, .confirmed = is_confirmed(opinions)};
  for (const Opinion& opinion : opinions) {
    if (std::abs(opinion.offset - middle.offset) > kAgreement + opinion.error + middle.error) continue;
    mean.weight += opinion.weight;
    const double share = opinion.weight / mean.weight;
    mean.offset = std::lerp(mean.offset, opinion.offset, share);
    mean.skew = std::lerp(mean.skew, opinion.skew, share);
    mean.error = std::lerp(mean.error, opinion.error, share);
    mean.bound = std::min(mean.bound, opinion.bound);
  }
  return mean;
}

Opinion median(std::vector<Opinion> opinions, const Opinion& present) {
  const auto middles_by = [&](double Opinion::*field) {
    std::ranges::stable_sort(opinions, {}, field);
    return std::pair(opinions[(opinions.size() - 1) / 2], opinions[opinions.size() / 2]);
  };
  const auto [behind, ahead] = middles_by(&Opinion::offset);
  const auto [slower, faster] = middles_by(&Opinion::skew);
  return {.offset = std::clamp(present.offset, behind.offset, ahead.offset),
          .skew = std::clamp(present.skew, slower.skew, faster.skew),
          .error = std::max(behind.error, ahead.error),
          .bound = std::max(behind.bound, ahead.bound)};
}

}  // namespace framelock
