#include <gtest/gtest.h>

#include "schedule/ledger.h"
#include "support/adopt.h"
#include "wire/codec.h"

namespace framelock::schedule {
namespace {

CommittedTick adoption_of(Protocol protocol) {
  Adopt adopt = adopt_of({{id_of("world/out1"), {id_of("v1/cam1")}}});
  adopt.protocol = protocol;
  return {.tick = 10, .batches = {encode(CommandBatch{.adopt = adopt})}};
}

TEST(Rules, AreThoseOfTheLastAdoption) {
  for (const Protocol protocol : {Protocol{0}, kFirstProtocol}) {
    Ledger ledger;
    ASSERT_TRUE(ledger.apply(adoption_of(protocol)));
    EXPECT_EQ(Ledger::read(encode(ledger)).value().state.adoption.protocol, protocol);
  }
}

TEST(Rules, OfALaterProtocolAreNotGuessedAt) {
  const Protocol later = this_release().newest + 1;
  Ledger ledger;
  EXPECT_FALSE(ledger.apply(adoption_of(later)));
  EXPECT_EQ(encode(ledger), encode(Ledger{}));
  ledger.state.adoption.protocol = later;
  EXPECT_FALSE(Ledger::read(encode(ledger)));
}

}  // namespace
}  // namespace framelock::schedule
