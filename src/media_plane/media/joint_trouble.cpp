#include "media/joint_trouble.h"

#include <algorithm>
#include <vector>

namespace framelock {
namespace {

/// Paths that have failed together share something, and are likely to do so again.
constexpr Duration kMemory = 5min;
constexpr std::size_t kMostSpells = 64;
/// Trouble that lasts longer may be a full link, which more copies would only feed.
constexpr int kLongestSpellIntervals = 5;

bool meets_any(JointTrouble::OnTheWay when, std::span<const Standstill> standstills) {
  return std::ranges::any_of(standstills, [&](const Standstill& standstill) {
    return standstill.begin <= when.end && when.begin <= standstill.end;
  });
}

}  // namespace

void JointTrouble::add(MonoTime now, OnTheWay when, std::span<const Passage> passages,
                       std::span<const Standstill> standstills) {
  if (std::ranges::count_if(passages, &Passage::is_troubled) < 2) {
    troubled_intervals_ = 0;
    return;
  }
  if (meets_any(when, standstills)) return;
  if (++troubled_intervals_ > kLongestSpellIntervals) return spells_.clear();
  std::vector<Duration> ways;
  for (const Passage& passage : passages) ways.push_back(passage.way);
  std::ranges::sort(ways);
  spells_.push_back({now, when, ways.front(), ways[ways.size() - 2]});
  if (spells_.size() > kMostSpells) spells_.pop_front();
}

void JointTrouble::take_back(std::span<const Standstill> standstills) {
  std::erase_if(spells_, [&](const Spell& spell) { return meets_any(spell.when, standstills); });
}

bool JointTrouble::has_exceeded(MonoTime now, MonoTime since, Duration longest_way) const {
  return std::ranges::any_of(spells_, [&](const Spell& spell) {
    return spell.at > std::max(since, now - kMemory) && spell.best_way <= longest_way &&
           spell.second_worst_way > longest_way;
  });
}

}  // namespace framelock
