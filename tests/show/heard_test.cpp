// The log and the lamps tell of what a level airs, which is silence wherever a sound does not fit it.
#include "as_run/wording.h"
#include "show/shows.h"
#include "tally/lamps.h"

namespace framelock {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

const Id kWorld = id_of("world");
const Id kOutput = id_of("world/out1");
const Sources kOnAir{id_of("v1/near"), kFollow, kFollow};

ShowPtr show_with(int channels, std::string_view first_level, std::string_view second_level) {
  return parse_show(fmt::format(R"(name = "cup"
      {}camera = [{{ name = "near", sound.format = "L24/48000/{}" }}]
      {}
      [[production]]
      name = "world"
      outputs = 1
      sound = [{{ format = "L24/48000/2"{} }}, {{ format = "L24/48000/2"{} }}])",
                                venue_text(1, 1), channels, hub_text("london", 1), first_level,
                                second_level));
}

constexpr std::string_view kSwapped = ", channels = [2, 1]";

std::uint64_t rules_of(const ShowPtr& show) {
  Wording wording(id_of("london/r1"));
  wording.on_show(show);
  return wording.sounds_of(show->productions.at(kWorld), {}).at(kOutput).digest;
}

TEST(Heard, TheLogNamesNoSoundOrChannelThatAirsAsSilence) {
  const ShowPtr show = show_with(1, "", kSwapped);
  Wording wording(id_of("london/r1"));
  wording.on_show(show);
  const AsRun row =
      wording.word(show->productions.at(kWorld), {.output = kOutput, .sources = kOnAir, .sound_levels = 2});
  EXPECT_EQ(row.sources.at(1).name, "silence");
  EXPECT_EQ(row.sources.at(2).name, "v1/near/sound [silence; v1/near/sound:1]");
}

TEST(Heard, ASoundIsLitOnlyWhereSomeOfItAirs) {
  const ShowPtr show = show_with(1, "", kSwapped);
  View view;
  view.outputs[kOutput].cuts[7].cameras = kOnAir;
  Routing routing;
  add_routing(*show, show->productions.at(kWorld), view, routing);
  const auto& levels = show->outputs.at(kOutput).sound;
  EXPECT_THAT(routing.at(levels[0].flow).program.at(7), IsEmpty());
  EXPECT_THAT(routing.at(levels[1].flow).program.at(7), ElementsAre(id_of("v1/near/sound")));
}

TEST(Heard, TheLogIsToldWhenChannelsMoveToAnotherLevel) {
  EXPECT_EQ(rules_of(show_with(2, kSwapped, "")), rules_of(show_with(2, kSwapped, "")));
  EXPECT_NE(rules_of(show_with(2, kSwapped, "")), rules_of(show_with(2, "", kSwapped)));
}

TEST(Heard, TheLogIsToldWhenASoundCeasesToFit) {
  EXPECT_NE(rules_of(show_with(2, "", "")), rules_of(show_with(1, "", "")));
}

}  // namespace
}  // namespace framelock
