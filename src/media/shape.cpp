#include "media/shape.h"

namespace framelock {
namespace {

std::uint32_t parts_of(std::size_t whole, std::size_t part) {
  return static_cast<std::uint32_t>((whole + part - 1) / part);
}

}  // namespace

Shape::Shape(std::size_t frame_bytes, std::size_t symbol_bytes)
    : symbols(parts_of(frame_bytes, symbol_bytes)),
      blocks(parts_of(symbols, kUsualDataRows)),
      data_rows(parts_of(symbols, blocks)) {}

}  // namespace framelock
