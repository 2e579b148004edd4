#include "media/shape.h"

#include "media/packet.h"
#include "wire/port.h"

namespace framelock {
namespace {

std::uint32_t parts_of(std::size_t whole, std::size_t part) {
  return static_cast<std::uint32_t>((whole + part - 1) / part);
}

/// A table of 13 rows would often do, but twins cannot share that evenly.
std::uint32_t blocks_for(std::uint32_t symbols, std::size_t symbol_bytes) {
  const std::uint32_t blocks = parts_of(symbols, Shape::kUsualDataRows);
  const std::size_t batch = std::min(kMaxBatchPackets, kMaxBatchBytes / (symbol_bytes + kPacketOverhead));
  if (blocks <= batch || symbols > Shape::kMaxDataRows * batch) return blocks;
  return parts_of(symbols, Shape::kMaxDataRows);
}

}  // namespace

Shape::Shape(std::size_t frame_bytes, std::size_t symbol_bytes)
    : symbols(parts_of(frame_bytes, symbol_bytes)),
      blocks(blocks_for(symbols, symbol_bytes)),
      data_rows(parts_of(symbols, blocks)) {}

}  // namespace framelock
