#include "media/parity_transform.h"

#include <immintrin.h>
#include <isa-l/erasure_code.h>

#include "media/pool.h"

namespace framelock {
namespace {

/// The points fall into sets of this many. The data has the first.
constexpr std::uint32_t kPoints = 16;
constexpr std::uint32_t kParitySets = kMaxRows / kPoints;
static_assert(Shape::kMaxDataRows <= kPoints);

using Vector = __m256i;

/// The polynomial whose roots are the points below `count`, at `point`.
std::uint8_t vanishing(std::uint32_t count, std::uint32_t point) {
  std::uint8_t product = 1;
  for (std::uint32_t root = 0; root < count; ++root) product = gf_mul(product, point ^ root);
  return product;
}

/// A constant's products with each value of a byte's lower half, and of its upper half.
struct Factor {
  std::array<std::uint8_t, 16> low;
  std::array<std::uint8_t, 16> high;
};
/// The butterflies that join the `half` points from `first` with the next `half` have `[first + half]`.
using Factors = std::array<Factor, kPoints>;

const Factors& factors_of(std::uint32_t set) {
  static const auto all = [] {
    std::array<Factors, 1 + kParitySets> made{};
    for (std::uint32_t point = 0; point < made.size() * kPoints; ++point) {
      if (point % kPoints == 0) continue;
      const std::uint32_t half = 1U << std::countr_zero(point);
      const std::uint8_t constant = gf_mul(vanishing(half, point - half), gf_inv(vanishing(half, half)));
      Factor& factor = made[point / kPoints][point % kPoints];
      for (std::size_t nibble = 0; nibble < factor.low.size(); ++nibble) {
        factor.low[nibble] = gf_mul(constant, nibble);
        factor.high[nibble] = gf_mul(constant, nibble << 4);
      }
    }
    return made;
  }();
  return all[set];
}

[[gnu::target("avx2"), gnu::always_inline]] inline Vector look_up(const std::array<std::uint8_t, 16>& table,
                                                                  Vector bytes) {
  return _mm256_shuffle_epi8(
      _mm256_broadcastsi128_si256(_mm_loadu_si128(reinterpret_cast<const __m128i*>(table.data()))),
      bytes & _mm256_set1_epi8(0x0f));
}

[[gnu::target("avx2"), gnu::always_inline]] inline Vector times(const Factor& factor, Vector bytes) {
  return look_up(factor.low, bytes) ^ look_up(factor.high, _mm256_srli_epi16(bytes, 4));
}

/// A block's symbols at the points of two sets. They are null where there is no data, or no parity is wanted.
struct Block {
  std::array<const std::uint8_t*, kPoints> sources;
  std::array<std::uint8_t*, kPoints> results;
};

/// One vector's width of them.
struct Strip {
  const Block& block;
  std::size_t at;
  Vector terms[kPoints];
};

/// From the data at `kCount` points to the terms of their polynomial.
template <std::size_t kFirst, std::size_t kCount>
[[gnu::target("avx2"), gnu::always_inline]] inline void interpolate(const Factors& factors, Strip& strip) {
  constexpr std::size_t kHalf = kCount / 2;
  if constexpr (kCount == 1) {
    const std::uint8_t* source = kFirst < Shape::kMaxDataRows ? strip.block.sources[kFirst] : nullptr;
    strip.terms[kFirst] =
        source != nullptr ? _mm256_loadu_si256(reinterpret_cast<const Vector*>(source + strip.at)) : Vector{};
  } else {
    interpolate<kFirst, kHalf>(factors, strip);
    interpolate<kFirst + kHalf, kHalf>(factors, strip);
#pragma GCC unroll 8
    for (std::size_t low = kFirst; low < kFirst + kHalf; ++low) {
      strip.terms[low + kHalf] ^= strip.terms[low];
      if (kFirst != 0) strip.terms[low] ^= times(factors[kFirst + kHalf], strip.terms[low + kHalf]);
    }
  }
}

/// From the terms to the results at `kCount` points.
template <std::size_t kFirst, std::size_t kCount>
[[gnu::target("avx2"), gnu::always_inline]] inline void evaluate(const Factors& factors, Strip& strip) {
  constexpr std::size_t kHalf = kCount / 2;
  if constexpr (kCount == 1) {
    if (std::uint8_t* result = strip.block.results[kFirst])
      _mm256_storeu_si256(reinterpret_cast<Vector*>(result + strip.at), strip.terms[kFirst]);
  } else {
#pragma GCC unroll 8
    for (std::size_t low = kFirst; low < kFirst + kHalf; ++low) {
      strip.terms[low] ^= times(factors[kFirst + kHalf], strip.terms[low + kHalf]);
      strip.terms[low + kHalf] ^= strip.terms[low];
    }
    evaluate<kFirst, kHalf>(factors, strip);
    evaluate<kFirst + kHalf, kHalf>(factors, strip);
  }
}

/// Fetches the symbols `ahead` meanwhile.
[[gnu::target("avx2")]] void transform(const Block& block, std::uint32_t set, std::size_t bytes,
                                       std::span<const std::uint8_t* const> ahead) {
  const Factors& of_data = factors_of(0);
  const Factors& of_parity = factors_of(set);
  for (std::size_t at = 0; at < bytes; at += sizeof(Vector)) {
    // Half of them in each half of a line.
    for (std::size_t symbol = at / sizeof(Vector) % 2; symbol < ahead.size(); symbol += 2)
      __builtin_prefetch(ahead[symbol] + at, 0, 2);
    Strip strip{block, std::min(at, bytes - sizeof(Vector))};
    interpolate<0, kPoints>(of_data, strip);
    evaluate<0, kPoints>(of_parity, strip);
  }
}

Rows part_in(std::uint32_t set, Rows parity) { return parity >> (set - 1) * kPoints & first_rows(kPoints); }

}  // namespace

/// Lagrange's formula comes to a Cauchy matrix, with a scale for each set of points.
std::uint8_t parity_coefficient(std::uint32_t parity_row, std::uint32_t data_row) {
  static const auto scales = [] {
    std::uint8_t slope = 1;
    for (std::uint32_t point = 1; point < kPoints; ++point) slope = gf_mul(slope, point);
    std::array<std::uint8_t, kParitySets> made{};
    for (std::uint32_t set = 0; set < kParitySets; ++set)
      made[set] = gf_mul(vanishing(kPoints, (set + 1) * kPoints), gf_inv(slope));
    return made;
  }();
  return gf_mul(scales[parity_row / kPoints], gf_inv((kPoints + parity_row) ^ data_row));
}

bool ParityTransform::is_possible(std::size_t symbol_bytes) {
  return __builtin_cpu_supports("avx2") && symbol_bytes >= sizeof(Vector);
}

bool ParityTransform::is_quicker(std::size_t symbol_bytes) const {
  // A set's products take as long as this many of ISA-L's.
  constexpr std::size_t kCostOfSet = 70;
  std::size_t cost = 0;
  for (std::uint32_t set = 1; set <= kParitySets; ++set) cost += part_in(set, parity_) != 0 ? kCostOfSet : 0;
  return is_possible(symbol_bytes) && GaloisMatrix::quickest_engine() == GaloisMatrix::Engine::kIsal &&
         cost < count_rows(parity_) * data_rows_;
}

void ParityTransform::multiply(const GaloisMatrix::Operands& operands, std::size_t symbol_bytes,
                               const GaloisMatrix::Operands& next) const {
  std::size_t done = 0;
  for (std::uint32_t set = 1; set <= kParitySets; ++set) {
    if (part_in(set, parity_) == 0) continue;
    Block block{};
    std::copy_n(operands.sources.begin(), data_rows_, block.sources.begin());
    std::array<const std::uint8_t*, Shape::kMaxDataRows + kPoints> ahead{};
    auto* end = std::copy_n(next.sources.begin(), done == 0 ? data_rows_ : 0, ahead.begin());
    for_each_row(part_in(set, parity_), [&](std::uint32_t row) {
      *end++ = next.results[done];
      block.results[row] = operands.results[done++];
    });
    transform(block, set, symbol_bytes, {ahead.begin(), end});
  }
}

}  // namespace framelock
