// Whatever a store of format 1 holds, it becomes a schedule that can be restored.
#include "schedule/format1.h"
#include "wire/codec.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace framelock;
  schedule::format1::read_cut({data, size});
  if (const auto stored = decode<schedule::Stored>({data, size}))
    schedule::Ledger::restore(schedule::format1::convert(*stored));
  return 0;
}
