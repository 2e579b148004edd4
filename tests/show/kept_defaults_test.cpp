// One production's coming, going or settings move nothing of another's.
#include "show/kept_defaults.h"

#include "show/placement.h"
#include "show/reload.h"
#include "show/shows.h"
#include "show/version.h"
#include "wire/codec.h"

namespace framelock {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

std::string production(std::string_view name, int outputs, std::string_view keys = "") {
  return fmt::format("[[production]]\nname = \"{}\"\noutputs = {}\n{}\n", name, outputs, keys);
}

class KeptDefaultsOfAShow : public testing::Test {
 protected:
  void found(const std::string& productions) {
    file = pack_show_text(plant + productions);
    show = read_show({.file = file});
  }
  /// As release 5.0.0 would have left it.
  void found_earlier(const std::string& productions) {
    found(productions);
    file.pins.defaults = {};
    show = read_show({.file = file});
  }
  /// It throws if the change cannot be made on air.
  void apply(const std::string& productions) {
    file = decode<ShowFile>(encode(pack_show_text(plant + productions, &file))).value();
    const ShowPtr before = std::exchange(show, read_show({.file = file}));
    check_reload(*before, *show, nullptr, std::nullopt);
  }

  std::vector<std::string> on_air() const {
    std::set<std::string> outputs;
    for (const auto& [id, output] : show->outputs) {
      if (output.is_on_air) outputs.insert(output.name);
    }
    return {outputs.begin(), outputs.end()};
  }
  std::vector<Id> standbys(std::string_view name) const {
    std::vector<Id> routers;
    for (const Id output : show->productions.at(id_of(name)).outputs)
      routers.push_back(standby_of(*show, show->outputs.at(output), id_of("london")));
    return routers;
  }
  const ApiConfig& desk() const { return show->nodes.at(id_of("london/desk")).api; }
  std::vector<std::string> numbered(const std::vector<Id>& things) const {
    std::vector<std::string> all = names(*show, things);
    std::ranges::replace(all, show->name_of(Id{}), "free");
    return all;
  }

  std::string plant =
      "name = \"plant\"\n" + venue_text(1, 2) + venue_text(2, 1) +
      replaced(hub_text("london", 1), "desk = {", R"(desk = { tally = { to = "10.2.1.9:8900" },)");
  ShowFile file;
  ShowPtr show;
};

TEST_F(KeptDefaultsOfAShow, OnAirConcernsOnlyItsOwnProduction) {
  const std::string naming = production("b", 2, R"(output = { name = "out2", on_air = true })");
  found(production("a", 1) + production("b", 2));
  apply(production("a", 1) + naming);
  EXPECT_THAT(on_air(), ElementsAre("a/out1", "b/out2"));
  found(production("a", 1) + naming);
  EXPECT_THAT(on_air(), ElementsAre("a/out1", "b/out2"));
}

TEST_F(KeptDefaultsOfAShow, WhatAnEarlierReleaseKeptOffAirStaysOffUntilItSaysOtherwise) {
  found_earlier(production("a", 1) + production("b", 1, "on_air = true"));
  EXPECT_THAT(on_air(), ElementsAre("b/out1"));
  apply(production("a", 1) + production("b", 1) + production("c", 1));
  EXPECT_THAT(on_air(), ElementsAre("b/out1", "c/out1"));
  apply(production("a", 1, "on_air = true") + production("b", 1) + production("c", 1));
  EXPECT_THAT(on_air(), ElementsAre("a/out1", "b/out1", "c/out1"));
}

TEST_F(KeptDefaultsOfAShow, TheFirstFileAfterAnUpgradeTakesNobodysTally) {
  found_earlier(production("a", 1) + production("b", 1));
  apply(production("a", 1) + production("b", 1, "on_air = true"));
  EXPECT_THAT(on_air(), ElementsAre("a/out1", "b/out1"));
}

TEST_F(KeptDefaultsOfAShow, AnEarlierReleasesFileIsTheSameFileWhenItIsAppliedAgain) {
  found_earlier(production("a", 1) + production("b", 1, "on_air = true"));
  EXPECT_EQ(pack_show_text(file.text, &file), file);
}

TEST_F(KeptDefaultsOfAShow, StandbysStayAsOthersComeAndGo) {
  for (const bool is_upgraded : {false, true}) {
    const std::string first = production("a", 6) + production("b", 6);
    is_upgraded ? found_earlier(first) : found(first);
    const std::vector<Id> before = standbys("b");
    ASSERT_NE(standbys("a"), before);
    apply(production("b", 6));
    EXPECT_EQ(standbys("b"), before);
    apply(production("c", 1) + production("d", 1) + production("b", 6));
    EXPECT_EQ(standbys("b"), before);
  }
}

TEST_F(KeptDefaultsOfAShow, OutputsKeepTheirNumbers) {
  found_earlier(production("a", 2) + production("b", 1));
  apply(production("a", 3) + production("b", 1));
  EXPECT_THAT(numbered(desk().outputs), ElementsAre("a/out1", "a/out2", "b/out1", "a/out3"));
  apply(production("b", 1));
  EXPECT_THAT(numbered(desk().outputs), ElementsAre("free", "free", "b/out1"));
  apply(production("b", 1) + production("c", 1));
  EXPECT_THAT(numbered(desk().outputs), ElementsAre("free", "free", "b/out1", "free", "c/out1"));
  apply(production("a", 1) + production("b", 1) + production("c", 1));
  EXPECT_THAT(numbered(desk().outputs), ElementsAre("a/out1", "free", "b/out1", "free", "c/out1"));
}

TEST_F(KeptDefaultsOfAShow, OnceThePlainNumbersHaveRunOutTheOneThatHasBeenFreeLongestIsTaken) {
  const std::string many = production("x", 500) + production("y", 500) + production("z", 20);
  found(production("a", 1) + production("b", 1) + production("c", 1) + many);
  apply(production("a", 1) + production("c", 1) + many);
  apply(production("c", 1) + many);
  apply(production("d", 1) + many);
  EXPECT_THAT(numbered({desk().outputs.begin(), desk().outputs.begin() + 3}),
              ElementsAre("free", "d/out1", "free"));
  apply(production("d", 4) + many);
  EXPECT_THAT(numbered({desk().outputs.begin(), desk().outputs.begin() + 3}),
              ElementsAre("d/out2", "d/out1", "d/out3"));
  EXPECT_EQ(desk().outputs.size(), kPlainNumbers + 1);
  EXPECT_THAT(desk().output_history.reused, ElementsAre(1, 0, 2));
}

TEST_F(KeptDefaultsOfAShow, AVersionThatKeptNoNumbersIsTheSameFileAndThenKeepsThem) {
  found(production("a", 1) + production("b", 1));
  file.pins.defaults.cameras.clear();
  file.pins.defaults.outputs.clear();
  EXPECT_EQ(pack_show_text(file.text, &file), file);
  apply(production("a", 2) + production("b", 1));
  EXPECT_THAT(numbered(desk().outputs), ElementsAre("a/out1", "b/out1", "a/out2"));
}

TEST_F(KeptDefaultsOfAShow, CamerasKeepTheirNumbersAndANewDeskHasTheSame) {
  found(production("a", 1));
  plant = replaced(plant, "cameras = 2", "cameras = 3");
  apply(production("a", 1));
  EXPECT_THAT(numbered(desk().cameras), ElementsAre("v1/cam1", "v1/cam2", "v2/cam1", "v1/cam3"));
  plant = replaced(plant, "cameras = 3", "cameras = 1") +
          replaced(hub_text("oslo", 2), "desk = {", R"(desk = { tally = { to = "10.2.2.9:8900" },)");
  apply(production("a", 1));
  EXPECT_THAT(numbered(desk().cameras), ElementsAre("v1/cam1", "free", "v2/cam1"));
  EXPECT_EQ(show->nodes.at(id_of("oslo/desk")).api.cameras, desk().cameras);
}

TEST_F(KeptDefaultsOfAShow, AVenuesLampsFollowOnlyProductionsThatSayWhatIsOnAir) {
  plant = replaced(plant, "cameras = 2", "cameras = 2\ntally = { to = \"10.1.1.9:8900\" }");
  found(production("a", 1) + production("b", 1, "on_air = true"));
  EXPECT_THAT(names(*show, show->nodes.at(id_of("v1")).api.tally.at(0).productions), ElementsAre("b"));
}

TEST_F(KeptDefaultsOfAShow, EachEndingOfAProductionIsCounted) {
  found(production("a", 1) + production("b", 1));
  EXPECT_THAT(show->endings, IsEmpty());
  for (const std::uint32_t times : {1U, 2U}) {
    apply(production("a", 1));
    apply(production("a", 2));
    apply(production("a", 1) + production("b", 1));
    EXPECT_THAT(show->endings, ElementsAre(std::pair(id_of("b"), times)));
  }
}

TEST_F(KeptDefaultsOfAShow, ANewShowNeedsAName) {
  plant = replaced(plant, "\"plant\"", "\"\"");
  EXPECT_THAT(refusal([&] { found(production("a", 1)); }), testing::HasSubstr("name: must not be empty"));
}

}  // namespace
}  // namespace framelock
