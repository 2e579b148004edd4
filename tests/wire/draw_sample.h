#pragma once

#include <rapidcheck.h>

#include "wire/sample.h"

namespace framelock {

inline Sample draw_sample() {
  Sample sample{*rc::gen::arbitrary<std::int64_t>(), *rc::gen::arbitrary<std::uint16_t>(),
                *rc::gen::arbitrary<double>(), Duration(*rc::gen::arbitrary<std::int64_t>())};
  if (*rc::gen::arbitrary<bool>()) sample.id = Id{*rc::gen::arbitrary<std::uint32_t>()};
  if (*rc::gen::arbitrary<bool>()) sample.choice = *rc::gen::arbitrary<std::string>();
  sample.table = *rc::gen::scale(0.2, rc::gen::arbitrary<decltype(sample.table)>());
  sample.pair = *rc::gen::arbitrary<decltype(sample.pair)>();
  return sample;
}

}  // namespace framelock
