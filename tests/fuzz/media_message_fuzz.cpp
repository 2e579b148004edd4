// The nodes of a show on air send each other hostile subscriptions, resend requests, reports and supplies.
#include "fuzz/tiny_show.h"
#include "media/receiver_report.h"
#include "media/subscription.h"

namespace framelock {
namespace {

Duration draw_span(Draws& draws) { return Duration(draws.near<Duration::rep>(100'000'000)); }

Buffer draw_body(const TinyShow& air, Draws& draws, Topic topic) {
  if (draws.byte() >= 224) return draws.bytes(draws.byte());
  if (topic == Topic::kNack) return encode(air.draw_nack(draws, 0));
  Subscriptions subscriptions{draws.near<std::uint64_t>(1000)};
  ReceiverReport report{draws.near(interval_of(stamp_us(air.world.now())))};
  SourceStatus source_status;
  for (int left = draws.byte() % 4; left > 0; --left) {
    if (topic == Topic::kSubscriptions) {
      subscriptions.subscriptions.push_back({air.draw_flow(draws), air.draw_frame(draws),
                                             air.draw_frame(draws), Priority(draws.byte() % 5),
                                             draw_span(draws), id_of(draws.one_of({"home", "", "away"}))});
      subscriptions.holders[id_of("v1")].push_back(id_of(draws.one_of({"", "a/r1", "a/r2", "a/r3"})));
    } else if (topic == Topic::kReceiverReport) {
      report.paths.push_back({draws.near(Path{0}), draws.near(0U), draws.near(0U), draw_span(draws)});
    } else {
      source_status = {{air.draw_flow(draws)}, {{id_of("a"), air.draw_flow(draws)}}};
    }
  }
  return topic == Topic::kSubscriptions    ? encode(subscriptions)
         : topic == Topic::kReceiverReport ? encode(report)
                                           : encode(source_status);
}

void fuzz(Draws draws) {
  TinyShow air;
  for (int left = 100; !draws.empty() && left > 0; --left) {
    const Topic topic =
        draws.one_of({Topic::kSubscriptions, Topic::kNack, Topic::kReceiverReport, Topic::kSourceStatus});
    const Buffer body = draw_body(air, draws, topic);
    const int senders = draws.byte();
    const Id to = air.draw_machine(draws).config().id;
    int place = 0;
    for (sim::Machine& sender : air.world.machines()) {
      if ((senders >> place++ & 1) == 0 || sender.config().id == to) continue;
      Node* node = sender.node();
      node->post([=](MonoTime now) { node->send_bytes(now, to, topic, body); });
    }
    air.world.run_for(draws.byte() % 32 * 1ms);
    if (!air.cluster.exits.empty()) break;
  }
  air.settle();
}

}  // namespace
}  // namespace framelock

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  framelock::fuzz(framelock::Draws({data, size}));
  return 0;
}
