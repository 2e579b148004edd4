#include "show/placing/carriers.h"

#include "show/changes/reload.h"
#include "show/shows.h"

namespace framelock {
namespace {

using testing::HasSubstr;

std::string show_with(const std::string& lines) {
  return "name = \"small\"\n" + venue_text(1, 4) + hub_text("london", 1, 6) + hub_text("madrid", 2, 2) +
         hub_text("oslo", 3, 1) + "[[production]]\nname = \"world\"\n" + lines;
}

TEST(Carriers, ShareAProductionsOutputsAndEachOutputHasAThirdInReserve) {
  const ShowPtr show = parse_show(show_with("outputs = 12\nsurvive = \"router\"\ncarriers = [\"london\"]\n"));
  std::map<Id, int> made;
  for (const auto& [id, output] : show->outputs) {
    for (const Id replica : output.replicas) ++made[replica];
    const std::vector<Id> makers = makers_of(output);
    EXPECT_EQ(std::set(makers.begin(), makers.end()).size(), 3U);
  }
  EXPECT_THAT(made, testing::AllOf(testing::SizeIs(6), testing::Each(testing::Pair(testing::_, 4))));
  EXPECT_EQ(show->productions.begin()->second.slack, 3ms);
}

TEST(Carriers, InTwoHubsGiveEachOutputAReplicaInBoth) {
  const ShowPtr show = parse_show(show_with("outputs = 5\ncarriers = [\"london\", \"madrid\"]\n"));
  for (const auto& [id, output] : show->outputs)
    EXPECT_NE(show->nodes.at(output.replicas[0]).site, show->nodes.at(output.replicas[1]).site);
  EXPECT_EQ(show->productions.begin()->second.slack, 3ms) << "each hub has a voter";
}

TEST(Carriers, FarFromTheVotersMakeTicksCloseEarlier) {
  const ShowPtr show = parse_show(show_with("outputs = 1\nsurvive = \"router\"\ncarriers = [\"madrid\"]\n"));
  EXPECT_GT(show->productions.begin()->second.slack, kGuessedDelay);
}

TEST(Carriers, AreRefusedIfTheyCannotKeepThePromise) {
  const auto refusal_of = [](const std::string& lines) {
    return refusal([&] { parse_show(show_with(lines)); });
  };
  EXPECT_THAT(refusal_of("outputs = 1\ncarriers = [\"oslo\"]\n"), HasSubstr("two routers or more"));
  EXPECT_THAT(refusal_of("outputs = 1\ncarriers = [\"london/desk\", \"oslo\"]\n"), HasSubstr("not a router"));
  EXPECT_THAT(refusal_of("outputs = 1\nsurvive = \"hub\"\ncarriers = [\"london\"]\n"),
              HasSubstr("in two hubs"));
  EXPECT_THAT(
      refusal_of(
          "carriers = [\"madrid\"]\noutput = [{ name = \"a\", replicas = [\"madrid/r1\", \"oslo/r1\"] }]\n"),
      HasSubstr("not one of the carriers"));
}

TEST(Carriers, OfAnOutputCannotBothLeaveTheShowInOneVersion) {
  const std::string text = show_with(
      "outputs = 1\nrouters = [\"london/r1\", \"london/r2\", \"london/r3\"]\ncarriers = [\"madrid\"]\n");
  const std::string next =
      replaced(replaced(text, hub_text("madrid", 2, 2), ""), "[\"madrid\"]", "[\"london\"]");
  EXPECT_THAT(refusal([&] { check_reload(*parse_show(text), *parse_show(next), nullptr, std::nullopt); }),
              HasSubstr("drain them first"));
}

}  // namespace
}  // namespace framelock
