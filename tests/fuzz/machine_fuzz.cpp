// Any state that a router would accept, and any batches after it, leave a state that it would accept.
#include <cstdlib>

#include "schedule/view.h"
#include "wire/codec.h"
#include "wire/packed.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace framelock;
  packed::Reader reader({data, size});
  ScheduleState state = reader.read<bool>() ? reader.read<ScheduleState>() : ScheduleState();
  if (!is_well_formed(state)) return 0;
  FrameNumber tick = 1;
  for (int slot = 0; slot < 16; ++slot) {
    tick += reader.read<std::uint8_t>();
    const auto batch = reader.read<CommandBatch>();
    const std::size_t answers = apply_slot(state, tick, slot % 3, batch).size();
    // Commands that another version has judged are passed over, to be offered again.
    if (answers != (batch.version == state.adoption.version ? batch.commands.size() : 0)) std::abort();
    if (!is_well_formed(state)) std::abort();
  }
  for (const auto& [id, output] : view_of(state, tick).outputs) {
    if (output.cut_at(tick).first != cut_in_force(state.outputs.at(id).cuts, tick)->first) std::abort();
  }
  return 0;
}
