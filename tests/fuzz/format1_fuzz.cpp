// Whatever a store of an older format holds, converting it is safe, and so is restoring the result.
#include "schedule/format1.h"
#include "schedule/format3/convert.h"
#include "wire/codec.h"

namespace {

struct Records {
  framelock::schedule::Roster roster{};
  framelock::Buffer snapshot;
  std::vector<framelock::Buffer> ticks;
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace framelock;
  schedule::format1::read_cut({data, size});
  const auto records = decode<Records>({data, size});
  if (!records) return 0;
  const schedule::Stored stored{records->roster, records->snapshot, records->ticks};
  for (const auto& ledger : {schedule::format1::convert(stored, {}), schedule::format3::convert(stored)}) {
    if (ledger) schedule::Ledger::read(encode(*ledger));
  }
  return 0;
}
