#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "history.h"

namespace as_run_sim {
namespace {

std::string check_rows(const History& history, const Search& search) {
  std::set<std::string> senders;
  Frame last = search.first;
  for (const Row& row : search.rows) {
    if (row.frame < last || row.frame > search.last)
      return fmt::format("order: a row has frame {}", row.frame);
    last = row.frame;
    if (row.sender.empty()) continue;
    const auto take = history.takes.find(row.sender);
    if (take == history.takes.end() || take->second.is_refused || take->second.camera != row.camera ||
        (take->second.is_acknowledged && take->second.frame != row.frame))
      return fmt::format("wrong row: {} to {} on frame {}", row.sender, row.camera, row.frame);
    if (!senders.insert(row.sender).second) return fmt::format("wrong row: {} is there twice", row.sender);
    const bool was_dark = std::ranges::any_of(history.outages, [&](const auto& outage) {
      return row.frame >= outage.first && row.frame <= outage.second;
    });
    if (take->second.is_booking && was_dark && !row.is_off_air)
      return fmt::format("off air: {} fell due with no router running, and does not say so", row.sender);
  }
  for (const auto& [sender, take] : history.takes) {
    if (take.is_acknowledged && take.frame >= search.first && take.frame <= search.last &&
        take.frame < search.owed_until && !senders.contains(sender))
      return fmt::format("silence: {} on frame {} is missing from a search up to {}", sender, take.frame,
                         search.owed_until);
  }
  return {};
}

/// The last row at or before each picture names its camera, but where a restart's notice says that it is
/// unsure.
std::string check_air(const History& history, const Search& whole) {
  const auto is_unsure = [&](Frame frame) {
    return std::ranges::any_of(whole.rows, [&](const Row& row) {
      return row.unsure_from != 0 && frame >= row.unsure_from && frame < row.frame;
    });
  };
  for (const auto& [frame, camera] : history.aired) {
    const auto after = std::ranges::upper_bound(whole.rows, frame, {}, &Row::frame);
    if (after == whole.rows.begin() || frame >= whole.owed_until || is_unsure(frame)) continue;
    const Row& row = *std::prev(after);
    if (row.camera != camera)
      return fmt::format("wrong air: frame {} was {}, not {}", frame, camera, row.camera);
    if (row.frame == frame && row.is_off_air) return fmt::format("off air: frame {} did air", frame);
  }
  return {};
}

}  // namespace

std::string check(const History& history) {
  for (const Search& search : history.searches) {
    if (std::string fault = check_rows(history, search); !fault.empty()) return fault;
  }
  if (history.is_whole_at_the_end) {
    if (std::string fault = check_air(history, history.searches.back()); !fault.empty()) return fault;
  }
  if (!history.has_stopped_copying) return "copying: a router never stops";
  if (std::ranges::count(history.routers_logs, history.routers_logs.front()) != 3)
    return "copying: the routers' logs differ at the end";
  if (history.has_kept_every_row && !history.is_whole_at_the_end)
    return "doubt: the log is not whole at the end";
  return {};
}

}  // namespace as_run_sim
