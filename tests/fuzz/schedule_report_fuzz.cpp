// Whatever a peer reports, a member neither crashes nor hangs.
#include <cstdlib>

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
    for (const std::uint8_t peer : {1, 2}) {
      hear({.from = peer, .standing = {.firm = true, .first = 0}, .ledger = encode(Ledger{})}, true);
    }
    poll();
    if (!member_.joined()) std::abort();
  }

  void hear(Report report, bool current) {
    report.from = report.from % 2 == 1 ? 1 : 2;
    report.to = 0;
    if (current) report.standing.roster = member_.roster();
    if (current && !report.standing.starting) report.standing.generation = member_.ledger().generation;
    member_.receive(now_, report.from, report);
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
  Production production_{.delay = 100ms};
  Member member_{{.life = {.random = [] { return 1; }},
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
