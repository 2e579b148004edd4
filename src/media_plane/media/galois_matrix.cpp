#include "media/galois_matrix.h"

#include <immintrin.h>
#include <isa-l/erasure_code.h>

#include <algorithm>

#include "media/pool.h"
#include "time/invariant.h"

namespace framelock {
namespace {

using Operands = GaloisMatrix::Operands;

/// Each row of the matrix is padded with zeros, so that an odd column has another to pair with.
constexpr std::size_t kGfniRowWords = Shape::kMaxDataRows + Shape::kMaxDataRows % 2;

/// GFNI's own product is over another polynomial than ISA-L's. But multiplying by a constant is a linear map
/// of a byte's bits, and GFNI applies any such map: byte `7 - i` names the bits that add up to bit `i`.
std::uint64_t bit_matrix_of(std::uint8_t coefficient) {
  static const auto all = [] {
    std::array<std::uint64_t, 256> made{};
    for (std::size_t factor = 0; factor < made.size(); ++factor) {
      for (int from = 0; from < 8; ++from) {
        const std::uint64_t product = gf_mul(factor, 1 << from);
        for (int to = 0; to < 8; ++to) made[factor] |= (product >> to & 1) << (8 * (7 - to) + from);
      }
    }
    return made;
  }();
  return all[coefficient];
}

/// Makes `kRows` results, from the one at `first_row` on. Their sums stay in registers, two lines of each.
/// Columns are taken in pairs, since one instruction adds three terms.
template <std::size_t kRows>
[[gnu::target("avx512bw,gfni")]] void multiply_rows(const std::uint64_t* matrix, std::size_t columns,
                                                    std::size_t first_row, const Operands& operands,
                                                    std::size_t bytes, const Operands& next) {
  constexpr int kXorOfThree = 0x96;
  matrix += first_row * kGfniRowWords;
  for (std::size_t at = 0; at < bytes; at += 2 * kCacheLine) {
    const std::size_t places[]{at, std::min(at + kCacheLine, bytes)};
    const __mmask64 masks[]{first_rows(bytes - places[0]), first_rows(bytes - places[1])};
    __m512i sums[kRows][2]{};
    for (std::size_t column = 0; column < columns; column += 2) {
      __m512i terms[2][2];
      for (std::size_t side = 0; side < 2; ++side) {
        const std::size_t source = std::min(column + side, columns - 1);
        for (std::size_t line = 0; line < 2; ++line) {
          terms[side][line] = _mm512_maskz_loadu_epi8(masks[line], operands.sources[source] + places[line]);
          if (first_row == 0) __builtin_prefetch(next.sources[source] + places[line], 0, 2);
        }
      }
#pragma GCC unroll 8
      for (std::size_t row = 0; row < kRows; ++row) {
        const __m512i left = _mm512_set1_epi64(matrix[row * kGfniRowWords + column]);
        const __m512i right = _mm512_set1_epi64(matrix[row * kGfniRowWords + column + 1]);
        for (std::size_t line = 0; line < 2; ++line) {
          sums[row][line] = _mm512_ternarylogic_epi64(
              sums[row][line], _mm512_gf2p8affine_epi64_epi8(terms[0][line], left, 0),
              _mm512_gf2p8affine_epi64_epi8(terms[1][line], right, 0), kXorOfThree);
        }
      }
    }
#pragma GCC unroll 8
    for (std::size_t row = 0; row < kRows; ++row) {
      for (std::size_t line = 0; line < 2; ++line) {
        _mm512_mask_storeu_epi8(operands.results[first_row + row] + places[line], masks[line],
                                sums[row][line]);
        __builtin_prefetch(next.results[first_row + row] + places[line], 0, 2);
      }
    }
  }
}

template <std::size_t... kRows>
constexpr auto kernels_for(std::index_sequence<kRows...> /*rows*/) {
  return std::array{&multiply_rows<kRows + 1>...};
}
constexpr auto kKernels = kernels_for(std::make_index_sequence<8>());

}  // namespace

GaloisMatrix::Engine GaloisMatrix::quickest_engine() {
  return __builtin_cpu_supports("gfni") && __builtin_cpu_supports("avx512bw") ? Engine::kGfni : Engine::kIsal;
}

// ISA-L only reads what it is given here as mutable.

GaloisMatrix::GaloisMatrix(Bytes coefficients, std::size_t columns, Engine engine)
    : rows_(coefficients.size() / columns), columns_(columns), engine_(engine) {
  invariant(rows_ <= kMaxRows && columns_ <= Shape::kMaxDataRows, "a matrix is no larger than a block");
  if (engine_ == Engine::kGfni) {
    std::fill_n(tables_.begin(), rows_ * kGfniRowWords, 0);
    for (std::size_t row = 0; row < rows_; ++row)
      std::ranges::transform(coefficients.subspan(row * columns, columns), &tables_[row * kGfniRowWords],
                             bit_matrix_of);
  } else {
    ec_init_tables(static_cast<int>(columns_), static_cast<int>(rows_),
                   const_cast<std::uint8_t*>(coefficients.data()),
                   reinterpret_cast<std::uint8_t*>(tables_.data()));
  }
}

void GaloisMatrix::multiply(const Operands& operands, std::size_t symbol_bytes, const Operands& next) const {
  if (engine_ == Engine::kGfni) {
    for (std::size_t row = 0; row < rows_; row += kKernels.size()) {
      const auto kernel = kKernels[std::min(rows_ - row, kKernels.size()) - 1];
      kernel(tables_.data(), columns_, row, operands, symbol_bytes, next);
    }
    return;
  }
  for (std::size_t column = 0; column < columns_; ++column)
    prefetch({operands.sources[column], symbol_bytes});
  ec_encode_data(static_cast<int>(symbol_bytes), static_cast<int>(columns_), static_cast<int>(rows_),
                 reinterpret_cast<std::uint8_t*>(const_cast<std::uint64_t*>(tables_.data())),
                 const_cast<std::uint8_t**>(operands.sources.data()),
                 const_cast<std::uint8_t**>(operands.results.data()));
}

}  // namespace framelock
