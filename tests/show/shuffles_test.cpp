#include "show/shuffles.h"

#include "show/shows.h"
#include "show/sources.h"
#include "tally/lamps.h"

namespace framelock {
namespace {

using testing::HasSubstr;

std::string show_with(std::string_view level) {
  return fmt::format(R"(name = "cup"
      {}sound = [{{ name = "mix", format = "L24/48000/8" }}, {{ name = "a:b", format = "L16/48000/1" }},
                 {{ name = "dolby", format = "AM824/48000/2", rtp = "239.1.1.1:5004" }}]
      {}
      [[production]]
      name = "news"
      outputs = 1
      shuffle = {{ name = "mono", channels = [1, 1] }}
      [[production]]
      name = "world"
      outputs = 1
      shuffle = [{{ name = "split", channels = [5, "v1/a:b:1"] }}, {{ name = "one", channels = "silence" }}]
      sound = {{ {} }})",
                     venue_text(1, 1), hub_text("london", 1), level);
}

TEST(ShufflesInTheShowFile, EachMistakeIsNamed) {
  for (const auto& [keys, cause] : std::vector<std::pair<std::string, std::string>>{
           {"channels = [1]", "has 1 channel(s), but this level is L16/48000/2"},
           {"channels = []", "from 1 to 64 channels"},
           {"channels = [0, 1]", "from 1 to 64"},
           {R"(channels = "2-1")", "expected channels such as"},
           {R"(channels = "v1/mix")", "expected channels such as"},
           {R"(channels = "v1/nix:1-2")", R"(no sound "v1/nix")"},
           {R"(channels = "v1/mix:8-9")", "v1/mix has 8 channel(s)"},
           {R"(channels = "v1/mix:1-2")", "v1/mix is L24/48000/8, but this level is L16/48000/2"},
           {R"(channels = "v1/dolby:1-2")", "AM824, which cannot be shuffled"},
           {R"(channels = "1-2", initial = "v1/a:b")", "v1/a:b has no channel 2"},
           {R"(channels = ["v1/a:b:1", "silence"], follow = "venue")", "is of no use"},
           {R"(initial = "world/split")", "no sound of its own"}}) {
    const std::string text = show_with(R"(format = "L16/48000/2", )" + keys);
    EXPECT_THAT(refusal([&] { parse_show(text); }), HasSubstr(cause));
  }
}

class AShuffledLevel : public testing::Test {
 protected:
  const ShowPtr show =
      parse_show(show_with(R"(format = "L24/48000/2", follow = "venue", channels = [1, 1])"));
  const Production& world = show->productions.at(id_of("world"));
  const Output& output = show->outputs.at(id_of("world/out1"));
};

TEST_F(AShuffledLevel, TakesWhatHasItsChannelsAndItsOwnProductionsShuffles) {
  const auto mistake = [&](const char* name) {
    return check_sources(*show, world, output, {kNotNamed, sound_named(*show, name).value()}).value_or("");
  };
  for (const char* name : {"v1/mix", "v1/a:b", "world/split"}) EXPECT_EQ(mistake(name), "");
  EXPECT_THAT(mistake("v1/dolby"), HasSubstr("v1/dolby is AM824"));
  EXPECT_THAT(mistake("world/one"), HasSubstr("world/one has 1 channel(s)"));
  EXPECT_THAT(mistake("news/mono"), HasSubstr("not a shuffle of world"));
}

TEST_F(AShuffledLevel, IsPlannedForAllOfEachSoundThatItPicksFrom) {
  EXPECT_DOUBLE_EQ(level_mbps(*show, output, output.sound[0]), 9.216 + 0.768);
}

TEST_F(AShuffledLevel, GivesTallyToEachOfThose) {
  View view;
  view.outputs[output.id].cuts[7].cameras = {id_of("v1/cam1"), id_of("world/split")};
  Routing routing;
  add_routing(*show, world, view, routing);
  EXPECT_THAT(names(*show, routing.at(output.sound[0].flow).program.at(7)),
              testing::UnorderedElementsAre("v1/mix", "v1/a:b"));
}

}  // namespace
}  // namespace framelock
