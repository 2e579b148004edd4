// The erasure code's matrix, and a way to multiply by it with a quarter of the products
// (journal/parity-by-fft.md).
//
// A block's data are the values of a polynomial over GF(2^8) at the points 0 to 15, with zeros after its last
// row. Its parity is the values from 16 on. The additive FFT of Lin, Chung and Han (FOCS 2014) finds the
// polynomial with 17 products, and each sixteen further values with 32.
#pragma once

#include "media/galois_matrix.h"

namespace framelock {

/// What a data row adds to a row of parity, which is counted from the first. Every square part of this matrix
/// can be inverted. A row does not depend on how many are sent, so copies with different parity can be
/// merged.
std::uint8_t parity_coefficient(std::uint32_t parity_row, std::uint32_t data_row);

class ParityTransform {
 public:
  /// `parity` is counted from the first row of parity.
  ParityTransform(Rows parity, std::size_t data_rows) : parity_(parity), data_rows_(data_rows) {}

  /// Whether this processor can run it, on symbols of that size.
  static bool is_possible(std::size_t symbol_bytes);
  /// Whether it is also quicker than a GaloisMatrix.
  bool is_quicker(std::size_t symbol_bytes) const;

  /// As GaloisMatrix::multiply, and with the same results.
  void multiply(const GaloisMatrix::Operands& operands, std::size_t symbol_bytes,
                const GaloisMatrix::Operands& next) const;

 private:
  Rows parity_;
  std::size_t data_rows_;
};

}  // namespace framelock
