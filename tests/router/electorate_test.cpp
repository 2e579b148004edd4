#include "node/electorate.h"

#include "show/shows.h"

namespace framelock {
namespace {

/// Its voters are numbered from 0, so that a set of them is a mask.
Electorate electorate(int desks, int gateways, int routers) {
  Electorate made;
  std::uint32_t next = 0;
  while (std::ssize(made.desks) < desks) made.desks.push_back(Id{next++});
  while (std::ssize(made.gateways) < gateways) made.gateways.push_back(Id{next++});
  while (std::ssize(made.routers) < routers) made.routers.push_back(Id{next++});
  return made;
}

Electorate::Test among(unsigned mask) {
  return [mask](Id voter) { return (mask >> static_cast<std::uint32_t>(voter) & 1U) != 0; };
}

TEST(Electorate, LeavesNoLeaseToTheVotersOutsideAWonBid) {
  for (int desks = 1; desks <= 3; ++desks) {
    for (int gateways = 0; gateways <= 4; ++gateways) {
      const Electorate voters = electorate(desks, gateways, 4);
      const unsigned all = (1U << (desks + gateways + 4)) - 1;
      for (unsigned promised = 0; promised <= all; ++promised) {
        const bool could_answer = voters.gives_lease(among(all & ~promised)) &&
                                  std::ranges::count_if(voters.routers, among(all & ~promised)) >= 2;
        ASSERT_NE(voters.shuts_out(among(promised), among(0)), could_answer) << desks << gateways << promised;
      }
    }
  }
}

TEST(Electorate, OutlastsAnyOneNodeButItsOnlyDesk) {
  for (int gateways = 0; gateways <= 3; ++gateways) {
    for (int dead = 0; dead < 2 + gateways + 3; ++dead)
      EXPECT_TRUE(electorate(2, gateways, 3).gives_lease(among(~(1U << dead)))) << gateways << " " << dead;
  }
}

TEST(Electorate, CountsACascadeAsTheVenuesBehindIt) {
  const ShowPtr show =
      parse_show(small_show() +
                     "venues = [\"v1\"]\n[[production]]\nname = \"es\"\noutputs = 1\nvenues = [\"v2\"]\n"
                     "cascade = [\"world/out1\"]\ndelay_ms = 400\n",
                 "show.toml");
  const auto gateways = [&](const char* production) {
    return names(*show, electorate_of(*show, show->productions.at(id_of(production))).gateways);
  };
  EXPECT_THAT(gateways("world"), testing::ElementsAre("v1"));
  EXPECT_THAT(gateways("es"), testing::ElementsAre("v1", "v2"));
}

TEST(Electorate, TakesTheEngineersWordThatARemovedDeskIsOff) {
  const Electorate voters = electorate(1, 1, 3);
  EXPECT_FALSE(voters.shuts_out(among(0b10), among(0)));
  EXPECT_FALSE(voters.shuts_out(among(0b10), among(0b11100))) << "the routers may only be cut off with it";
  EXPECT_TRUE(voters.shuts_out(among(0b10), among(0b1)));
}

}  // namespace
}  // namespace framelock
