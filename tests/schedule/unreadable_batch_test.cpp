#include <gtest/gtest.h>

#include "schedule/batch_seal.h"
#include "schedule/slots.h"
#include "wire/codec.h"

namespace framelock::schedule {
namespace {

/// Router 0 fills its slot with this. Returns the lead in ms that the other two then have, unless they stop.
std::optional<std::int64_t> peers_commit(const Buffer& batch) {
  constexpr TickRange kTick{0, 0};
  std::array routers{Slots(0, 0), Slots(1, 0), Slots(2, 0)};
  const auto exchange = [&] {
    for (int from = 0; from < kMembers; ++from) {
      for (const int to : peers_of(from)) {
        Report report;
        routers.at(from).tell(to, 0, report);
        routers.at(to).hear(from, report);
        routers.at(to).follow(kTick);
      }
    }
  };
  routers[0].close(kTick, std::make_shared<const Buffer>(sealed(batch)));
  for (const int peer : {1, 2}) routers.at(peer).close(kTick, nullptr);
  exchange();
  for (const int peer : {1, 2}) routers.at(peer).give_up(0, kTick);
  exchange();
  exchange();
  Ledger one;
  Ledger other;
  routers[1].commit(one, nullptr, [] { return true; });
  routers[2].commit(other, nullptr, [] { return true; });
  return one.next > 0 && other.next > 0 ? std::optional(one.state.lead / 1ms) : std::nullopt;
}

TEST(UnreadableBatch, CostsItsOwnerTheSlotAndStopsNoPeer) {
  Buffer batch = encode(CommandBatch{.lead = 40ms});
  EXPECT_EQ(peers_commit(batch), 40);
  batch.push_back(0);
  EXPECT_EQ(peers_commit(batch), 0);
}

}  // namespace
}  // namespace framelock::schedule
