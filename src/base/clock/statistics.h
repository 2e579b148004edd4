#pragma once

#include <algorithm>
#include <vector>

namespace framelock {

constexpr double squared(double value) { return value * value; }

/// The item with half of all the `weight` on either side of its `offset`. There must be at least one.
template <class Item>
Item weighted_median(std::vector<Item> items) {
  std::ranges::stable_sort(items, {}, &Item::offset);
  double left = 0;
  for (const Item& item : items) left += item.weight / 2;
  for (const Item& item : items) {
    left -= item.weight;
    if (left <= 0) return item;
  }
  return items.back();
}

}  // namespace framelock
