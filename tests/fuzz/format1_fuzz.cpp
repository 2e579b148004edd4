// Whatever a store of an older format holds, converting it is safe, and so is restoring the result.
#include "migration/format1.h"
#include "migration/format3/convert.h"
#include "migration/format4/rules.h"
#include "migration/replay.h"
#include "migration/to_present.h"
#include "wire/codec.h"

namespace {

struct OldRecords {
  framelock::format4::Roster roster{};
  framelock::Buffer snapshot;
  std::vector<framelock::Buffer> ticks;
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace framelock;
  format1::read_cut({data, size});
  const auto records = unpack<OldRecords>({data, size});
  if (!records) return 0;
  const format4::Stored stored{records->roster, records->snapshot, records->ticks};
  for (const auto& ledger : {format1::convert(stored, {}), format3::convert(stored),
                             migration::replay<format4::Ledger, format4::CommandBatch>(stored)}) {
    if (ledger) schedule::Ledger::read(encode(migration::to_present(*ledger)));
  }
  return 0;
}
