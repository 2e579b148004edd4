#pragma once

#include <map>
#include <string>

#include "time/time.h"
#include "wire/codec.h"
#include "wire/id.h"

namespace framelock {

/// A field of each kind that the codec knows.
struct Sample {
  std::int64_t wide = 0;
  std::uint16_t narrow = 0;
  double real = 0;
  Duration span{};
  std::optional<Id> id;
  std::variant<MonoTime, std::string> choice;
  std::map<std::uint8_t, std::vector<std::int32_t>> table;
  std::array<bool, 2> pair{};

  bool operator==(const Sample&) const = default;
};

}  // namespace framelock
