// A secret for each pair of nodes, by Blom's scheme (1984; Blundo and others, 1992). The root secret stands
// for a polynomial f(x, y) = f(y, x). Node a is given f(a, y), so it and node b can each work out f(a, b),
// with no message and no list of nodes.
#pragma once

#include <array>
#include <cstdint>

#include "wire/bytes.h"

namespace framelock {

/// Fewer shares than this tell nothing of any other pair's secret. No number of them gives the root secret.
inline constexpr std::size_t kShareTerms = 64;

using PairSecret = std::array<std::uint8_t, 16>;
/// One node's polynomial.
using PairShare = std::array<std::uint8_t, kShareTerms * sizeof(PairSecret)>;

PairShare pair_share(Bytes seed, std::uint32_t node);
PairSecret pair_secret(const PairShare& own, std::uint32_t other);

}  // namespace framelock
