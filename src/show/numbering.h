// The numbers by which panels and lamps know cameras and outputs. A button goes on sending its number when
// its camera has left, so that number is kept from other cameras for as long as there is room.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "wire/id.h"

namespace framelock {

struct Show;

/// SW-P-08's standard commands can name so many. The next number stands for a source that has none.
inline constexpr std::size_t kPlainNumbers = 1023;

/// A number whose camera or output has left the show. Its labels are kept from others too.
struct FreedNumber {
  std::uint32_t number = 0;
  Id thing{};
  std::string name;
  std::map<std::string, std::vector<std::string>> labels;  ///< As in Show, of it and its venue or production.

  bool operator==(const FreedNumber&) const = default;
};

struct NumberHistory {
  std::vector<FreedNumber> freed;     ///< The one that has been free longest is first.
  std::vector<std::uint32_t> reused;  ///< Those that have gone to another thing, in that order.

  bool operator==(const NumberHistory&) const = default;
};

/// The things by number, with Id{} for each number that is free. Each that is in `before` keeps its number,
/// and one that returns has its own again. The others take new numbers, in their order, and once the plain
/// numbers have run out, those that have been free longest.
std::vector<Id> keep_numbers(const std::vector<Id>& before, const NumberHistory& history,
                             const std::vector<Id>& things);

/// `before` are the numbers in the show `old`, and `after` what `keep_numbers` has made of them.
NumberHistory history_after(NumberHistory history, const Show& old, const std::vector<Id>& before,
                            const std::vector<Id>& after);

}  // namespace framelock
