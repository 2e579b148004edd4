// Multiplies symbols by a matrix over GF(2^8), which is all the work of coding and decoding.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "media/shape.h"
#include "wire/bytes.h"

namespace framelock {

class GaloisMatrix {
 public:
  /// Both give the same bytes. ISA-L runs on any processor, but in Debian 12 it has no use of GFNI.
  enum class Engine : std::uint8_t { kIsal, kGfni };
  static Engine quickest_engine();

  static constexpr std::size_t kMostCoefficients = std::size_t{kMaxRows} * Shape::kMaxDataRows;

  /// The symbols of one product: a source for each column, and room for a result of each row.
  struct Operands {
    std::array<const std::uint8_t*, Shape::kMaxDataRows> sources;
    std::array<std::uint8_t*, kMaxRows> results;
  };

  /// The coefficients are given row by row.
  GaloisMatrix(Bytes coefficients, std::size_t columns, Engine engine = quickest_engine());

  /// Symbols are seldom in cache, so those of the `next` product are fetched meanwhile. It may be the same.
  void multiply(const Operands& operands, std::size_t symbol_bytes, const Operands& next) const;

 private:
  std::size_t rows_;
  std::size_t columns_;
  Engine engine_;
  /// The coefficients as the engine takes them: four words each for ISA-L, and one for GFNI.
  std::array<std::uint64_t, 4 * kMostCoefficients> tables_;
};

}  // namespace framelock
