#include "show/shows.h"

namespace framelock {
namespace {

using testing::ElementsAre;
using testing::Pair;

std::vector<std::string> routers_of(const ShowPtr& show, std::string_view production) {
  return names(*show, show->productions.at(id_of(production)).routers);
}

std::string link(std::string_view from, std::string_view to, int delay_ms) {
  return fmt::format("[[link]]\nbetween = [\"{}\", \"{}\"]\ndelay_ms = {}\n", from, to, delay_ms);
}

TEST(Placement, OneHubsRoutersShareTheOutputsEvenly) {
  const ShowPtr show = parse_show(replaced(small_show(), "outputs = 3", "outputs = 9"));
  std::map<std::string, int> made;
  for (const auto& [id, output] : show->outputs) {
    for (const Id replica : output.replicas) ++made[show->name_of(replica)];
  }
  EXPECT_THAT(made, ElementsAre(Pair("london/r1", 6), Pair("london/r2", 6), Pair("london/r3", 6)));
}

TEST(Placement, SurvivingAHubUsesTheHomeADeliveryHubAndTheNearestOther) {
  const ShowPtr show = parse_show(small_show() + "deliver = [\"london\", \"tokyo\"]\n" +
                                  hub_text("madrid", 2) + hub_text("oslo", 3) + hub_text("tokyo", 4) +
                                  link("london", "oslo", 15) + link("london", "tokyo", 110));
  EXPECT_THAT(routers_of(show, "world"), ElementsAre("london/r1", "tokyo/r1", "oslo/r1"));
  const Output& output = show->outputs.at(id_of("world/out2"));
  EXPECT_THAT(names(*show, output.replicas), ElementsAre("london/r1", "tokyo/r1"));
  EXPECT_EQ(output.deliveries.at(0).window, 140ms);
}

TEST(Placement, LaterProductionsTakeTheIdleRouters) {
  const ShowPtr show = parse_show(three_hub_show() + "[[production]]\nname = \"uk\"\noutputs = 1\n");
  EXPECT_THAT(routers_of(show, "world"), ElementsAre("london/r1", "madrid/r1", "oslo/r1"));
  EXPECT_THAT(routers_of(show, "uk"), ElementsAre("london/r2", "madrid/r2", "oslo/r2"));
}

TEST(Placement, TheFileMayChooseRoutersReplicasAndWindows) {
  const ShowPtr show =
      parse_show(replaced(three_hub_show(), "outputs = 3", R"(routers = ["oslo/r2", "london/r3", "madrid/r1"]
window_ms = { london = 55 }
output = [{ name = "clean", replicas = ["madrid/r1", "oslo/r2"] }])"));
  EXPECT_THAT(routers_of(show, "world"), ElementsAre("oslo/r2", "london/r3", "madrid/r1"));
  const Output& output = show->outputs.at(id_of("world/clean"));
  EXPECT_THAT(names(*show, output.replicas), ElementsAre("madrid/r1", "oslo/r2"));
  EXPECT_EQ(output.deliveries.at(0).window, 55ms);
}

TEST(Placement, AddingAndRemovingCamerasAndOutputsMovesNoReplica) {
  const std::string text =
      small_show() + "[[production]]\nname = \"uk\"\noutputs = [\"clean\", \"dirty\", \"iso\"]\n";
  const ShowPtr before = parse_show(text);
  const ShowPtr after = parse_show(
      replaced(replaced(replaced(text, "outputs = 3", "outputs = 7"), "cameras = 4", "cameras = 9"),
               "\"clean\", ", ""));
  for (const std::string name : {"world/out1", "world/out2", "world/out3", "uk/dirty", "uk/iso"}) {
    EXPECT_EQ(before->outputs.at(id_of(name)).replicas, after->outputs.at(id_of(name)).replicas) << name;
  }
}

TEST(Placement, OutputsStartOnDifferentCamerasWhileThereAreAny) {
  const ShowPtr show = parse_show(replaced(small_show(), "outputs = 3", "outputs = 5\nlayers = 2"));
  EXPECT_THAT(names(*show, show->outputs.at(id_of("world/out1")).initial), ElementsAre("v1/cam1", "v2/cam1"));
  EXPECT_THAT(names(*show, show->outputs.at(id_of("world/out4")).initial), ElementsAre("v1/cam4", "v2/cam4"));
  EXPECT_THAT(names(*show, show->outputs.at(id_of("world/out5")).initial), ElementsAre("v1/cam1", "v2/cam1"));
}

TEST(Placement, NoHubHasMostOfTheTimekeepers) {
  const auto timekeepers = [](const std::string& text) {
    const ShowPtr show = parse_show(text);
    std::vector<Id> ids = show->node_order;
    std::erase_if(ids, [&](Id id) { return !show->nodes.at(id).timekeeper; });
    return names(*show, ids);
  };
  EXPECT_THAT(timekeepers(three_hub_show()),
              ElementsAre("london/r1", "london/r2", "madrid/r1", "madrid/r2", "oslo/r1"));
  EXPECT_THAT(timekeepers(three_hub_show() + "timekeeper = true"), ElementsAre("oslo/r3"));
}

}  // namespace
}  // namespace framelock
