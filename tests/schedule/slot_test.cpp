#include "schedule/slot.h"

#include <gtest/gtest.h>
#include <xxhash.h>

#include <unordered_set>

#include "wire/codec.h"

namespace framelock::schedule {
namespace {

constexpr int kOwner = 0;
const auto kBatch = std::make_shared<const Buffer>(Buffer{1});

/// Three routers' knowledge of one slot, and every stance that each has taken, any of which may yet arrive.
struct World {
  PerMember<Slot> slots;
  PerMember<std::vector<Stance>> said;

  std::uint64_t hash() const {
    const Buffer bytes =
        encode(std::pair(said, std::array{slots[0].stances, slots[1].stances, slots[2].stances}));
    return XXH3_64bits(bytes.data(), bytes.size());
  }
};

template <class Visit>
void for_each_step(const World& world, Ballot last_ballot, Visit&& visit) {
  for (int self = 0; self < kMembers; ++self) {
    if (world.slots[self].stances[self].is_decided()) continue;
    const auto step = [&](auto&& change) {
      Slot slot = world.slots[self];
      change(slot);
      const Stance& mine = slot.stances[self];
      if (slot == world.slots[self] || mine.promised > last_ballot) return;
      World next = world;
      if (mine != world.slots[self].stances[self]) next.said[self].push_back(mine);
      next.slots[self] = slot;
      visit(next);
    };
    step([&](Slot& slot) { self == kOwner ? slot.close(self, kBatch) : slot.give_up(self); });
    step([&](Slot& slot) { slot.follow(self, kOwner); });
    step([&](Slot& slot) { slot.join_ballot(self); });
    step([&](Slot& slot) { slot.lead_ballot(self); });
    for (const int peer : peers_of(self)) {
      for (const Stance& stance : world.said[peer]) {
        step([&](Slot& slot) {
          slot.hear(peer, stance);
          slot.learn(self);
        });
      }
    }
  }
}

TEST(Slot, NoOrderOfEventsDecidesTwoValues) {
  std::unordered_set<std::uint64_t> seen;
  std::vector<World> unexplored(1);
  std::array<int, 3> endings{};
  while (!unexplored.empty()) {
    const World world = std::move(unexplored.back());
    unexplored.pop_back();
    std::array<int, 3> deciders{};
    for (int member = 0; member < kMembers; ++member)
      ++deciders.at(static_cast<int>(world.slots[member].stances[member].decided));
    ASSERT_FALSE(deciders[1] > 0 && deciders[2] > 0);
    for (const int value : {1, 2}) endings.at(value) += deciders.at(value) == kMembers ? 1 : 0;
    for_each_step(world, 4, [&](const World& next) {
      if (seen.insert(next.hash()).second) unexplored.push_back(next);
    });
  }
  EXPECT_GT(endings[static_cast<int>(Value::kEmpty)], 0);
  EXPECT_GT(endings[static_cast<int>(Value::kBatch)], 0);
  RecordProperty("states", static_cast<int>(seen.size()));
}

TEST(Slot, APeerThatAcceptsTheBatchKnowsAtOnce) {
  Slot owners;
  owners.close(kOwner, kBatch);
  Slot peers;
  peers.hear(kOwner, owners.stances[kOwner]);
  peers.follow(1, kOwner);
  EXPECT_EQ(peers.stances[1].decided, Value::kBatch);
}

TEST(Slot, APeerThatHasGivenUpAnswersABallotAtOnceAndAnotherWaits) {
  Slot leaders;
  leaders.lead_ballot(2);
  Slot peers;
  peers.hear(2, leaders.stances[2]);
  peers.follow(1, kOwner);
  EXPECT_TRUE(peers.stances[1].is_blank()) << "by its own clock the batch may still come";
  peers.give_up(1);
  peers.follow(1, kOwner);
  EXPECT_EQ(peers.stances[1].promised, leaders.stances[2].promised);
}

}  // namespace
}  // namespace framelock::schedule
