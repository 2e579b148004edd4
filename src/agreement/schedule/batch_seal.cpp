#include "schedule/batch_seal.h"

#include <algorithm>
#include <array>

#include "wire/id.h"

namespace framelock::schedule {
namespace {

using Seal = std::array<std::uint8_t, 6>;

/// Protobuf's field 2047, as a fixed32.
Seal seal_of(Bytes batch) {
  Seal seal{0xfd, 0x7f};
  const auto hash = static_cast<std::uint32_t>(XXH3_64bits(batch.data(), batch.size()));
  for (std::size_t byte = 0; byte < sizeof hash; ++byte)
    seal.at(2 + byte) = static_cast<std::uint8_t>(hash >> (8 * byte));
  return seal;
}

}  // namespace

Buffer sealed(Buffer batch) {
  std::ranges::copy(seal_of(batch), std::back_inserter(batch));
  return batch;
}

bool has_whole_seal(Bytes batch) {
  return batch.size() >= sizeof(Seal) &&
         std::ranges::equal(batch.last(sizeof(Seal)), seal_of(batch.first(batch.size() - sizeof(Seal))));
}

}  // namespace framelock::schedule
