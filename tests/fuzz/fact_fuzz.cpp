// Whatever facts peers send, a keeper's log stays within its size, and they can be told as incidents.
#include <cstdlib>

#include "fuzz/inventor.h"
#include "fuzz/tiny_show.h"
#include "incident/context.h"
#include "incident/fact_sync.h"
#include "incident/incident_log.h"
#include "incident/path_history.h"
#include "incident/wording.h"
#include "node/leap_sync.h"

namespace framelock {
namespace {

constexpr std::size_t kLogBytes = 4000;
constexpr ShowTime kNow{std::chrono::years(60)};

void fuzz_leaps(const Show& show, Bytes input) {
  const LeapMessage report = decode<LeapMessage>(input).value_or(std::nullopt);
  VolatileRecords records;
  LeapSync leaps(show.catalogue.front(), records);
  leaps.follow(show, kNow, {37s});
  if (report) leaps.hear(show.catalogue.back(), *report);
  leaps.trouble();
}

void fuzz(Bytes input) {
  decode<LinkHistory>(input);

  static const ShowPtr show = TinyShow(kTwinsAndSound).show;
  fuzz_leaps(*show, input);
  Draws draws(input);
  Inventor inventor(draws, *show, kNow);
  inventor.words.insert(inventor.words.end(),
                        {kNodeStarted, kNodeCrashed, "peer_down", "twin_down", "path_down", "congested",
                         "router_slow", "no_signal", "repeats", "fallback", "show_differs", "a/r1 path 1"});
  FactLog log(kLogBytes);
  FactSync sync(fact_keepers(*show).front(), 1, log);
  sync.set_show(show);
  while (!draws.empty()) {
    sync.on_message({}, inventor.make<Id>(), inventor.make<FactMessage>());
    // Few that are wholly made up get into the log.
    Fact fact = inventor.make<Fact>();
    if (const NodeConfig* witness = lookup_named(show->nodes, fact.witness))
      fact.context = context_of(*show, *witness, fact);
    log.add(fact);
  }
  sync.poll();

  std::size_t bytes = 0;
  for (const FactPtr& fact : log.all()) bytes += encode(*fact).size();
  if (bytes > kLogBytes) std::abort();
  const Incidents incidents(log.all(), kNow);
  for (const Incident& incident : incidents.find({}).incidents) {
    if (incident.facts.empty() || incident.frames() < 0) std::abort();
    cost_in_words(incident);
  }
  IncidentLog(kNow - 1h).follow(kNow, log.all());
}

}  // namespace
}  // namespace framelock

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  framelock::fuzz({data, size});
  return 0;
}
