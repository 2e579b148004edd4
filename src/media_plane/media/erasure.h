// Reed-Solomon over each block of a frame (media/shape.h): any `data_rows` of its symbols give back the rest.
#pragma once

#include "media/pool.h"
#include "media/shape.h"

namespace framelock {

/// A frame's symbols by index. Padding, and symbols that are not at hand, are null.
using SymbolTable = std::vector<const std::uint8_t*>;

/// Adds the parity among `rows` to a whole frame's table. False at the pool's limit.
[[nodiscard]] bool add_parity(const Shape& shape, Rows rows, SymbolTable& table, Symbols& store);

/// Fills in the missing data symbols, given enough `held` rows of every block. False at the pool's limit.
[[nodiscard]] bool restore_data(const Shape& shape, const std::vector<Rows>& held, SymbolTable& table,
                                Symbols& store);

}  // namespace framelock
