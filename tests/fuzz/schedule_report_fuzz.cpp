// Whatever a peer reports, a member neither crashes nor hangs.
#include <cstdlib>

#include "schedule/batch_seal.h"
#include "schedule/member.h"
#include "wire/codec.h"
#include "wire/packed.h"

using namespace framelock;
using namespace framelock::schedule;

namespace {

/// A member that has joined a generation at tick 0, so that small numbers in a report mean something.
class Subject {
 public:
  Subject() {
    poll();
    // It takes up a proposal, and hears that the other two have opened the generation.
    Ledger opening;
    opening.begin({.number = 1}, 0);
    const Proposal proposal{opening.generation, {member_.life(), Life{2}, Life{3}}};
    for (int place = 0; place < kMembers; ++place)
      opening.state.seats.places[place] = {production_.routers[place], Ticket{1}, proposal.lives[place]};
    hear({.standing = {.life = {2}, .starting = Starting{.proposal = proposal}}, .ledger = encode(opening)},
         false);
    poll();
    hear({.standing = {.life = {2}, .generation = opening.generation, .place = 1}}, false);
    poll();
    if (!member_.joined()) std::abort();
  }

  void hear(Report report, bool current) {
    report.to = Id{1};
    if (current) {
      report.rate = {};
      report.standing.generation = member_.ledger().generation;
      for (auto& log : report.logs) {
        for (StanceRun& run : log) run.batch = run.batch.empty() ? Buffer() : sealed(run.batch);
      }
    }
    member_.receive(now_, report.standing.place % 2 == 0 ? Id{3} : Id{2}, report);
  }

  void poll() {
    now_ += 10ms;
    const Effects effects = member_.poll(now_, {timebase_, {}, production_, kLeastLead});
    if (effects.save) member_.saved();
    if (effects.wake <= now_) std::abort();
  }

 private:
  MonoTime now_;
  Timebase timebase_{.locked = true};
  Production production_{.routers = {Id{1}, Id{2}, Id{3}}, .delay = 100ms};
  Member member_{{.node = Id{1},
                  .random = [] { return 1; },
                  .batch_for = [](FrameNumber) { return CommandBatch{.lead = 1ms}; }},
                 {}};
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  // Padding lets any input be read as reports, so that the search is spent on the member and not on the
  // codec.
  Buffer bytes(data, data + size);
  bytes.resize(size + 256);
  packed::Reader reader(bytes);
  Subject subject;
  for (std::size_t count = size / 32 + 1; count > 0; --count) {
    const bool current = !reader.read<bool>();
    subject.hear(reader.read<Report>(), current);
    subject.poll();
  }
  return 0;
}
