#include "venue/ladder.h"

#include <boost/container/static_vector.hpp>
#include <cmath>
#include <numeric>
#include <set>
#include <utility>

namespace framelock {
namespace {

using Ceiling = double Room::*;
using PathList = boost::container::static_vector<Path, kMaxPaths + 1>;

/// Rates are added and taken away again, so that what fits exactly may seem not to.
constexpr double kRoundingRows = 1e-9;
constexpr double kLeastRows = 1e-3;

double sum_of(const ByPath& rows) { return std::reduce(rows.begin(), rows.end()); }

class Walk {
 public:
  explicit Walk(const Rooms& rooms) : rooms_(rooms) {}

  /// All of it, on all its paths. False if one of them has no room.
  bool give_all(const PathClaim& claim, PathGrant& grant) {
    return give_whole(claim, grant, widest_first(claim));
  }

  void give_least(const PathClaim& claim, PathGrant& grant) {
    if (closed_.contains(claim.hub)) return;
    const bool is_on_air = claim.rank.priority == Priority::kOnAir;
    const bool is_first = first_ranks_.try_emplace(claim.hub, claim.rank).first->second == claim.rank;
    const bool fits = is_on_air ? fill(claim, grant, claim.bare_rows, &Room::most, is_first)
                                : fill(claim, grant, claim.lean_rows, &Room::easy);
    if (fits) return;
    set(claim, grant, {});
    closed_.insert(claim.hub);
  }

  /// One more row, if it has too few for the usual loss. False if it has not grown.
  bool give_parity(const PathClaim& claim, PathGrant& grant) {
    const double had = sum_of(grant.rows);
    if (!grant.is_shed()) fill(claim, grant, std::min<double>(had + 1, claim.lean_rows), &Room::easy);
    return sum_of(grant.rows) > had;
  }

  /// Rows that would not let a frame outlive its widest path are left for a later claim.
  void give_spare(const PathClaim& claim, PathGrant& grant) {
    const ByPath had = grant.rows;
    set(claim, grant, {});
    PathList paths = widest_first(claim);
    if (paths.size() > 1) {
      const ByPath shared = as_much_as_fits(claim, paths, claim.whole_rows[2]);
      for (; paths.size() > 1; paths.pop_back()) {
        if (give_whole(claim, grant, paths)) return;
      }
      if (sum_of(shared) - std::ranges::max(shared) >= claim.bare_rows && sum_of(shared) >= claim.lean_rows)
        return set(claim, grant, shared);
    }
    if (std::ranges::count(had, 0.0) < kMaxPaths || !give_whole(claim, grant, paths)) set(claim, grant, had);
  }

  /// One more row on each path that is being tried. False if none has room for it.
  bool pad(const PathClaim& claim, PathGrant& grant) {
    bool has_grown = false;
    for (Path path = 0; path <= kMaxPaths; ++path) {
      if (!claim.paths[path] || grant.is_shed() || sum_of(grant.rows) + 1 > claim.most_rows ||
          rows_left(claim, path, &Room::most, &Room::tried) < 1)
        continue;
      add(claim, grant, path, 1);
      grant.is_whole = false;
      has_grown = true;
    }
    return has_grown;
  }

 private:
  /// How many more rows of the claim the path takes.
  double rows_left(const PathClaim& claim, Path path, Ceiling ceiling) {
    return rows_left(claim, path, ceiling, ceiling);
  }
  double rows_left(const PathClaim& claim, Path path, Ceiling of_own_line, Ceiling of_hub) {
    const PathRooms* to_hub = lookup(rooms_.hubs, claim.hub);
    const double mbps =
        std::min(rooms_.own.at(path).*of_own_line - used_.at(path),
                 (to_hub != nullptr ? to_hub->at(path) : Room{}).*of_hub - used_by_hub_[claim.hub].at(path));
    return mbps / claim.row_mbps + kRoundingRows;
  }

  void add(const PathClaim& claim, PathGrant& grant, Path path, double rows) {
    grant.rows.at(path) += rows;
    used_.at(path) += rows * claim.row_mbps;
    used_by_hub_[claim.hub].at(path) += rows * claim.row_mbps;
  }

  void set(const PathClaim& claim, PathGrant& grant, const ByPath& rows) {
    for (Path path = 0; path <= kMaxPaths; ++path)
      add(claim, grant, path, rows.at(path) - grant.rows.at(path));
    grant.rows = rows;
  }

  PathList widest_first(const PathClaim& claim) {
    PathList paths;
    for (Path path = 0; path <= kMaxPaths; ++path) {
      if (claim.paths[path]) paths.push_back(path);
    }
    std::ranges::sort(paths, {},
                      [&](Path path) { return std::pair(-rows_left(claim, path, &Room::easy), path); });
    return paths;
  }

  /// Each row goes to the path with most room, and what does not fit there to the next. False if some fits
  /// nowhere.
  bool fill(const PathClaim& claim, PathGrant& grant, double rows, Ceiling ceiling, bool is_forced = false) {
    const PathList paths = widest_first(claim);
    while (sum_of(grant.rows) < rows - kRoundingRows) {
      if (paths.empty()) return false;
      const Path path = std::ranges::max(paths, {}, [&](Path each) {
        return std::pair(rows_left(claim, each, ceiling), -grant.rows.at(each));
      });
      const double room = is_forced ? 1 : rows_left(claim, path, ceiling);
      if (room < kLeastRows) return false;
      add(claim, grant, path, std::min({1.0, rows - sum_of(grant.rows), room}));
    }
    return true;
  }

  /// For a grant that is empty.
  bool give_whole(const PathClaim& claim, PathGrant& grant, const PathList& paths) {
    const double each = claim.whole_rows.at(paths.size());
    if (std::ranges::any_of(paths, [&](Path path) { return rows_left(claim, path, &Room::easy) < each; }))
      return false;
    for (const Path path : paths) add(claim, grant, path, each);
    grant.is_whole = true;
    return true;
  }

  ByPath as_much_as_fits(const PathClaim& claim, const PathList& paths, double most) {
    ByPath rows{};
    for (const Path path : paths)
      rows.at(path) = std::floor(std::clamp(rows_left(claim, path, &Room::easy), 0.0, most));
    return rows;
  }

  const Rooms& rooms_;
  ByPath used_{};
  std::map<Id, ByPath> used_by_hub_;
  std::map<Id, Rank> first_ranks_;  ///< By hub.
  std::set<Id> closed_;             ///< Hubs that have had a claim shed.
};

/// False unless there is room for everything.
bool grant_all(Walk& walk, std::span<const PathClaim> claims, std::span<PathGrant> grants) {
  for (std::size_t at = 0; at < claims.size(); ++at) {
    if (!walk.give_all(claims[at], grants[at])) return false;
  }
  return true;
}

/// Until none has grown.
void in_turns(Walk& walk, bool (Walk::*give)(const PathClaim&, PathGrant&), std::span<const PathClaim> claims,
              std::span<PathGrant> grants) {
  for (bool has_grown = true; std::exchange(has_grown, false);) {
    for (std::size_t at = 0; at < claims.size(); ++at) has_grown |= (walk.*give)(claims[at], grants[at]);
  }
}

void grant_by_rank(Walk& walk, std::span<const PathClaim> claims, std::span<PathGrant> grants) {
  for (std::size_t first = 0, end = 0; first < claims.size(); first = end) {
    for (; end < claims.size() && claims[end].rank.priority == claims[first].rank.priority; ++end)
      walk.give_least(claims[end], grants[end]);
    in_turns(walk, &Walk::give_parity, claims.subspan(first, end - first), grants.subspan(first));
    for (std::size_t at = first; at < end; ++at) {
      if (!grants[at].is_shed()) walk.give_spare(claims[at], grants[at]);
    }
  }
}

}  // namespace

std::vector<PathGrant> walk_ladder(std::span<const PathClaim> claims, const Rooms& rooms) {
  std::vector<PathGrant> grants(claims.size());
  std::optional<Walk> walk(rooms);
  if (!grant_all(*walk, claims, grants)) {
    std::ranges::fill(grants, PathGrant{});
    grant_by_rank(walk.emplace(rooms), claims, grants);
  }
  in_turns(*walk, &Walk::pad, claims, grants);
  return grants;
}

}  // namespace framelock
