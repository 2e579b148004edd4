// Any state that a router would accept, and any batches after it, leave a state that it would accept.
#include <algorithm>
#include <cstdlib>

#include "fuzz/inventor.h"
#include "fuzz/tiny_show.h"
#include "schedule/view.h"
#include "wire/codec.h"
#include "wire/packed.h"

namespace framelock {
namespace {

/// Each command gets its own answer, in order, unless another version has judged it. Then it gets none, and
/// leaves no trace. Two versions drawn at random seldom agree, so they are made to unless `may_be_foreign`.
void apply_and_check(ScheduleState& state, FrameNumber tick, int owner, CommandBatch batch,
                     bool may_be_foreign) {
  ScheduleState untouched = state;
  CommandBatch rest = batch;
  rest.commands.clear();
  // Any slot with something in it moves the state's time on.
  if (!batch.empty()) rest.lead = batch.lead.value_or(state.lead);
  if (!apply_slot(untouched, tick, owner, rest).empty()) std::abort();
  if (!may_be_foreign) batch.version = untouched.adoption.version;

  const std::vector<Answer> answers = apply_slot(state, tick, owner, batch);
  const auto is_for = [](const Answer& answer, const JudgedCommand& judged) {
    return answer.key == key_of(judged.command);
  };
  const bool is_right = batch.version == untouched.adoption.version
                            ? std::ranges::equal(answers, batch.commands, is_for)
                            : answers.empty() && encode(state) == encode(untouched);
  if (!is_right || !is_well_formed(state)) std::abort();
}

/// The batches are invented, since few bytes that a fuzzer tries are read as a command.
void fuzz(Bytes input) {
  static const ShowPtr show = TinyShow(kTwinsAndSound).show;
  Draws draws(input);
  ScheduleState state;
  if (draws.byte() % 2 != 0) {
    const Buffer saved = draws.bytes(std::size_t{8} * draws.byte());
    state = packed::Reader(saved).read<ScheduleState>();
  }
  if (!is_well_formed(state)) return;
  FrameNumber tick = 1;
  for (int slot = 0; slot < 16 && !draws.empty(); ++slot) {
    tick += draws.byte();
    Inventor inventor(draws, *show, show->rate.capture(tick));
    const bool may_be_foreign = inventor.make<bool>();
    apply_and_check(state, tick, slot % 3, inventor.make<CommandBatch>(), may_be_foreign);
  }
  for (const auto& [id, output] : view_of(state, tick).outputs) {
    if (output.cut_at(tick).first != cut_in_force(state.outputs.at(id).cuts, tick)->first) std::abort();
  }
}

}  // namespace
}  // namespace framelock

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  framelock::fuzz({data, size});
  return 0;
}
