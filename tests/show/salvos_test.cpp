#include "show/shows.h"

namespace framelock {
namespace {

std::string with_salvo(const std::string& cuts) {
  return replaced(small_show(), "name = \"small\"\n", "name = \"small\"\n[video]\nsound_channels = 2\n") +
         "venues = \"v1\"\noutput = { name = \"out3\", layers = 2 }\n[[production.salvo]]\nname = \"Half "
         "time\"\ncuts = [" +
         cuts + "]\n";
}

TEST(Salvos, NameCamerasAndSoundsForTheLevelsOfOutputs) {
  const ShowPtr show = parse_show(with_salvo(R"(
    { output = "out1", camera = "v1/cam2" }, { output = "out2", sound = "v1/cam3" },
    { output = "out3", camera = ["keep", "v1/cam4"], sound = "follow" })"));
  const Salvo& salvo = show->productions.at(id_of("world")).salvos.at(0);
  EXPECT_EQ(salvo.name, "world/Half time");
  EXPECT_EQ(salvo.changes, (Changes{{id_of("world/out1"), {id_of("v1/cam2")}},
                                    {id_of("world/out2"), {kNotNamed, id_of("v1/cam3/sound")}},
                                    {id_of("world/out3"), {kNotNamed, id_of("v1/cam4"), kFollow}}}));
}

TEST(Salvos, AreRefusedForWhateverATakeWouldBe) {
  const std::string good = R"({ output = "out1", camera = "v1/cam2" })";
  for (const auto& mistake : std::vector<std::pair<std::string, std::string>>{
           {with_salvo(""), "cuts: a salvo cuts from 1 to 64 outputs"},
           {with_salvo(R"({ camera = "v1/cam2" })"), "output: must name an output"},
           {with_salvo(R"({ output = "out9", camera = "v1/cam2" })"), "world has no output \"out9\""},
           {with_salvo(R"({ output = "out1", camera = "v1/cam9" })"), "no camera \"v1/cam9\""},
           {with_salvo(R"({ output = "out1", camera = "v2/cam1" })"), "a venue that world does not use"},
           {with_salvo(R"({ output = "out1", sound = "v1/mix" })"), "no sound \"v1/mix\""},
           {with_salvo(R"({ output = "out1", sound = ["keep", "follow"] })"), "has 1 sound level(s)"},
           {with_salvo(R"({ output = ["out1", "out3"], camera = "v1/cam2" })"), "world/out3 has 2"},
           {with_salvo(R"({ output = "out1", camera = "keep" })"), "a camera for no layer"},
           {with_salvo(fmt::format("{0}, {0}", good)), "cuts world/out1 twice"},
           {with_salvo(good) + "[[production.salvo]]\nname = \"Half time\"", "another salvo"}}) {
    EXPECT_THAT(refusal([&] { parse_show(mistake.first); }), testing::HasSubstr(mistake.second));
  }
}

TEST(Salvos, ThatDifferBetweenTwoDesksFilesChangeTheDigest) {
  EXPECT_NE(parse_show(with_salvo(R"({ output = "out1", camera = "v1/cam2" })"))->digest,
            parse_show(with_salvo(R"({ output = "out1", camera = "v1/cam3" })"))->digest);
}

TEST(Salvos, ThatPanelsMayFireExistAndHaveAGroupEach) {
  const auto refusal_of = [](const std::string& keys) {
    const std::string desk =
        R"(desk = { swp08 = { listen = "10.2.1.9:2008", accept = "10.2.1.8", )" + keys + " },";
    return refusal([&] {
      parse_show(replaced(with_salvo(R"({ output = "out1", camera = "v1/cam2" })"), "desk = {", desk));
    });
  };
  const std::string good = R"({ group = 1, name = "world/Half time" })";
  for (const auto& [keys, cause] : std::vector<std::pair<std::string, std::string>>{
           {R"(salvos = { group = 1, name = "Half time" })", "has the salvo \"Half time\""},
           {"productions = [], salvos = " + good, "no production that panels may cut"},
           {R"(salvos = { group = 128, name = "world/Half time" })", "from 0 to 127"},
           {fmt::format("salvos = [{0}, {0}]", good), "another salvo has that number"}})
    EXPECT_THAT(refusal_of(keys), testing::HasSubstr(cause));
}

}  // namespace
}  // namespace framelock
