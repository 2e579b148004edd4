#include "show/numbering.h"

#include <deque>
#include <set>

#include "show/show.h"

namespace framelock {
namespace {

Id thing_at(const std::vector<Id>& numbered, std::size_t number) {
  return number < numbered.size() ? numbered[number] : Id{};
}

/// How many numbers have ever been given out.
std::size_t count_used(const std::vector<Id>& numbered, const NumberHistory& history) {
  std::size_t used = numbered.size();
  for (const FreedNumber& freed : history.freed) used = std::max<std::size_t>(used, freed.number + 1);
  return used;
}

/// Those that are free in `now`, by how long they have been. Release 6.0.0 kept no history of its own.
std::deque<std::size_t> free_numbers(const std::vector<Id>& before, const NumberHistory& history,
                                     const std::vector<Id>& now) {
  std::vector<std::size_t> freed_at(now.size());
  for (std::size_t place = 0; const FreedNumber& freed : history.freed) freed_at[freed.number] = ++place;
  std::deque<std::size_t> numbers;
  for (std::size_t number = 0; number < now.size(); ++number) {
    if (thing_at(before, number) != Id{}) freed_at[number] = history.freed.size() + 1;
    if (now[number] == Id{}) numbers.push_back(number);
  }
  std::ranges::stable_sort(numbers, {}, [&](std::size_t number) { return freed_at[number]; });
  return numbers;
}

FreedNumber free_number(const Show& old, std::uint32_t number, Id thing) {
  FreedNumber freed{number, thing, old.name_of(thing)};
  for (const std::string& name : {freed.name, freed.name.substr(0, freed.name.find('/'))}) {
    if (const auto* labels = lookup(old.labels, name)) freed.labels[name] = *labels;
  }
  return freed;
}

}  // namespace

std::vector<Id> keep_numbers(const std::vector<Id>& before, const NumberHistory& history,
                             const std::vector<Id>& things) {
  std::set<Id> unnumbered(things.begin(), things.end());
  std::vector<Id> now(count_used(before, history));
  for (std::size_t number = 0; number < before.size(); ++number) {
    if (unnumbered.erase(before[number]) > 0) now[number] = before[number];
  }
  for (const FreedNumber& freed : history.freed) {
    if (now[freed.number] == Id{} && unnumbered.erase(freed.thing) > 0) now[freed.number] = freed.thing;
  }
  std::deque<std::size_t> free = free_numbers(before, history, now);
  for (const Id thing : things) {
    if (!unnumbered.contains(thing)) continue;
    if (now.size() < kPlainNumbers || free.empty()) {
      now.push_back(thing);
    } else {
      now[free.front()] = thing;
      free.pop_front();
    }
  }
  while (!now.empty() && now.back() == Id{}) now.pop_back();
  return now;
}

NumberHistory history_after(NumberHistory history, const Show& old, const std::vector<Id>& before,
                            const std::vector<Id>& after) {
  std::vector<Id> last_holders = before;
  last_holders.resize(count_used(before, history));
  for (const FreedNumber& freed : history.freed) last_holders[freed.number] = freed.thing;
  std::erase_if(history.freed,
                [&](const FreedNumber& freed) { return thing_at(after, freed.number) != Id{}; });
  for (std::uint32_t number = 0; number < last_holders.size(); ++number) {
    const Id holder = thing_at(after, number);
    if (holder == Id{} && thing_at(before, number) != Id{}) {
      history.freed.push_back(free_number(old, number, before[number]));
    } else if (holder != Id{} && holder != last_holders[number]) {
      std::erase(history.reused, number);
      history.reused.push_back(number);
    }
  }
  return history;
}

}  // namespace framelock
