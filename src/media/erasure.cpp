#include "media/erasure.h"

#include <isa-l/erasure_code.h>

#include <algorithm>
#include <boost/container/static_vector.hpp>

#include "media/parity_transform.h"
#include "wire/port.h"

namespace framelock {
namespace {

using RowList = boost::container::static_vector<std::uint32_t, kMaxRows>;
using Coefficients = boost::container::static_vector<std::uint8_t, GaloisMatrix::kMostCoefficients>;

/// A symbol of any length.
constexpr std::array<std::uint8_t, kMaxBatchBytes> kPadding{};

/// Rows of `parity` are counted from the first of them.
Coefficients part_of_matrix(Rows parity, Rows data) {
  Coefficients part;
  for_each_row(parity, [&](std::uint32_t row) {
    for_each_row(data, [&](std::uint32_t column) { part.push_back(parity_coefficient(row, column)); });
  });
  return part;
}

/// Gives the missing data rows from the `used` rows. Only the part of the matrix where the missing rows meet
/// the parity rows is inverted, which is usually one number.
Coefficients decoding_matrix(Rows data, Rows used) {
  RowList parity;
  for_each_row(used >> count_rows(data), [&](std::uint32_t row) { parity.push_back(row); });
  Coefficients square = part_of_matrix(used >> count_rows(data), data & ~used);
  Coefficients inverse(square.size());
  gf_invert_matrix(square.data(), inverse.data(), static_cast<int>(parity.size()));

  Coefficients matrix;
  for (std::size_t row = 0; row < parity.size(); ++row) {
    const Bytes weights(&inverse[row * parity.size()], parity.size());
    for_each_row(data & used, [&](std::uint32_t column) {
      std::uint8_t sum = 0;
      for (std::size_t i = 0; i < parity.size(); ++i)
        sum ^= gf_mul(weights[i], parity_coefficient(parity[i], column));
      matrix.push_back(sum);
    });
    for (const std::uint8_t weight : weights) matrix.push_back(weight);
  }
  return matrix;
}

GaloisMatrix matrix_of(const Shape& shape, const Coefficients& coefficients) {
  return {{coefficients.data(), coefficients.size()}, shape.data_rows};
}

/// Works out the rows `to` from the rows `from`, in each block from `first` up to `end`.
bool combine(const Shape& shape, std::uint32_t first, std::uint32_t end, Rows from, Rows to,
             const auto& matrix, SymbolTable& table, Symbols& store) {
  std::array<GaloisMatrix::Operands, 2> operands;  // Of even and odd blocks.
  std::size_t coming = std::size_t{end - first} * count_rows(to);
  const auto gather = [&](std::uint32_t block) {
    auto* source = operands[block % 2].sources.data();
    for_each_row(from, [&](std::uint32_t row) {
      const std::uint32_t index = shape.index(row, block);
      *source++ = shape.is_padding(index) ? kPadding.data() : table[index];
    });
    const auto results = std::span(operands[block % 2].results).first(count_rows(to));
    std::ranges::generate(results, [&] { return store.add(coming--); });
    return std::ranges::count(results, nullptr) == 0;
  };
  if (!gather(first)) return false;
  for (std::uint32_t block = first; block < end; ++block) {
    const std::uint32_t next = std::min(block + 1, end - 1);
    if (next != block && !gather(next)) return false;
    matrix.multiply(operands[block % 2], store.symbol_bytes(), operands[next % 2]);
    const auto* result = operands[block % 2].results.data();
    for_each_row(to, [&](std::uint32_t row) { table[shape.index(row, block)] = *result++; });
  }
  return true;
}

}  // namespace

bool add_parity(const Shape& shape, Rows rows, SymbolTable& table, Symbols& store) {
  const Rows data = first_rows(shape.data_rows);
  table.resize(shape.index(std::bit_width(rows | data), 0));
  const auto add_by = [&](const auto& matrix) {
    return combine(shape, 0, shape.blocks, data, rows & ~data, matrix, table, store);
  };
  const Rows parity = rows >> shape.data_rows;
  const ParityTransform transform(parity, shape.data_rows);
  return transform.is_quicker(store.symbol_bytes()) ? add_by(transform)
                                                    : add_by(matrix_of(shape, part_of_matrix(parity, data)));
}

bool restore_data(const Shape& shape, const std::vector<Rows>& held, SymbolTable& table, Symbols& store) {
  const Rows data = first_rows(shape.data_rows);
  const auto rows_to_use = [&](Rows rows) {
    for (auto count = count_rows(rows); count > shape.data_rows; --count) rows ^= std::bit_floor(rows);
    return rows;
  };
  // A failed path, or a run of loss, leaves neighbouring blocks with the same rows.
  for (std::uint32_t first = 0, end = 0; first < shape.blocks; first = end) {
    const Rows used = rows_to_use(held[first]);
    for (end = first + 1; end < shape.blocks && rows_to_use(held[end]) == used;) ++end;
    if (used != data && !combine(shape, first, end, used, data & ~used,
                                 matrix_of(shape, decoding_matrix(data, used)), table, store))
      return false;
  }
  return true;
}

}  // namespace framelock
