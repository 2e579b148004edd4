#include "media/shape.h"

#include "media/packet.h"
#include "wire/port.h"

namespace framelock {
namespace {

std::uint32_t parts_of(std::size_t whole, std::size_t part) {
  return static_cast<std::uint32_t>((whole + part - 1) / part);
}

/// One row more, at most. With two, a dead router would leave under a third of the data to spare.
std::uint32_t blocks_for(std::uint32_t symbols, std::size_t symbol_bytes) {
  const std::size_t batch = std::min(kMaxBatchPackets, kMaxBatchBytes / (symbol_bytes + kPacketOverhead));
  const std::uint32_t usual = parts_of(symbols, Shape::kUsualDataRows);
  const std::uint32_t fewer = parts_of(symbols, Shape::kUsualDataRows + 1);
  return usual > batch && fewer <= batch ? fewer : usual;
}

}  // namespace

Shape::Shape(std::size_t frame_bytes, std::size_t symbol_bytes)
    : symbols(parts_of(frame_bytes, symbol_bytes)),
      blocks(blocks_for(symbols, symbol_bytes)),
      data_rows(parts_of(symbols, blocks)) {}

}  // namespace framelock
