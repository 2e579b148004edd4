// Whatever decodes is written in one way, which reads back the same.
#include <cstdlib>

#include "wire/address.h"
#include "wire/packed.h"
#include "wire/sample.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace framelock;
  if (const auto sample = decode<Sample>({data, size})) {
    const Buffer bytes = encode(*sample);
    if (encode(decode<Sample>(bytes).value()) != bytes) std::abort();
  }
  if (const auto sample = unpack<Sample>({data, size})) {
    const Buffer bytes = pack(*sample);
    if (bytes.size() > size || pack(unpack<Sample>(bytes).value()) != bytes) std::abort();
  }
  const auto address = Address::parse({reinterpret_cast<const char*>(data), size});
  if (address && Address::parse(address->to_string()) != address) std::abort();
  return 0;
}
