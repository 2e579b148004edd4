// Fallbacks in a show file, and the pictures that their stills become.
#include "rtp/formats/stills.h"

#include <gtest/gtest-spi.h>

#include "rtp/formats/black.h"
#include "rtp/formats/image.h"
#include "show/shows.h"
#include "support/scratch.h"

namespace framelock::rtp {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

const Id kOutput = id_of("world/out1");
const VideoFormat kFormat = VideoFormat::parse("jpeg-xs 320x180 4:2:2 10-bit");

struct StillsTest : testing::Test {
  ShowPtr show_with(const std::string& fallback) const {
    return parse_show(small_show() + fmt::format(R"(
        [[production.output]]
        name = "out1"
        format = "{0}"
        fallback = {1}
        [[venue]]
        name = "real"
        address = "10.1.9.1:7000"
        camera = [{{ name = "wide", rtp = "10.1.9.1:5004", format = "{0}" }}])",
                                                 kFormat.to_string(), fallback),
                      scratch / "show.toml");
  }
  void write(const std::string& name, const Buffer& bytes) {
    scratch.write(name, std::string(bytes.begin(), bytes.end()));
  }
  static Buffer picture(const Stills& stills, const std::string& name) {
    Buffer bytes;
    stills.pictures.at({kOutput, id_of("still/" + name)})->copy_to(bytes);
    return bytes;
  }

  Scratch scratch;
  Buffer jpeg = encode_image(colour_bars(64, 48), VideoFormat::parse("jpeg 64x48"), 1 << 20);
};

TEST_F(StillsTest, AReceiversSlateIsTheFirstStillAmongTheFallbacks) {
  const ShowPtr show = show_with("[\"real/wide\", \"bars\", \"black\"]\nrtp.to = \"239.2.1.1:5004\"");
  Buffer slate;
  make_slates(*show, show->outputs.at(kOutput).deliveries.front().receiver).at(kOutput)->copy_to(slate);
  EXPECT_EQ(slate, picture(make_stills(*show), "bars"));
}

TEST(FallbackSetting, IsInheritedFromTheProductionAndKeepsItsCameraWarm) {
  const ShowPtr show = parse_show(small_show() + R"(fallback = ["v2/cam1", "bars"]
      fallback_after_ms = 300
      output = [{ name = "out2", fallback = [] }, { name = "out3", fallback_after_ms = 2000 }])",
                                  "a.toml");
  EXPECT_THAT(names(*show, show->outputs.at(kOutput).fallback.sources), ElementsAre("v2/cam1", "still/bars"));
  EXPECT_EQ(show->outputs.at(kOutput).fallback.after, 300ms);
  EXPECT_THAT(show->outputs.at(id_of("world/out2")).fallback.sources, IsEmpty());
  EXPECT_EQ(show->outputs.at(id_of("world/out3")).fallback.after, 2s);
  EXPECT_THAT(names(*show, show->productions.at(id_of("world")).carried), ElementsAre("v2/cam1"));
}

TEST_F(StillsTest, AMistakeInTheSettingIsNamed) {
  const auto cause = [&](const std::string& fallback) { return refusal([&] { show_with(fallback); }); };
  EXPECT_THAT(cause(R"("slate.gif")"),
              HasSubstr(R"(fallback: "slate.gif" is not a camera of the show, "black")"));
  EXPECT_THAT(cause(R"("v1/cam1")"), HasSubstr("v1/cam1 is a test signal"));
  EXPECT_THAT(cause(R"(["bars", "bars"])"), HasSubstr("named twice"));
  EXPECT_THAT(cause(R"(["a/slate.png", "b/slate.png"])"), HasSubstr("has the same name"));
}

TEST_F(StillsTest, AreMadeInTheOutputsFormat) {
  write("slate.JPG", jpeg);
  write("own.jxs", black_picture(kFormat));
  const Stills stills = make_stills(*show_with(R"(["slate.JPG", "own.jxs", "bars", "black"])"));
  EXPECT_THAT(stills.faults, IsEmpty());
  EXPECT_EQ(picture(stills, "slate.JPG"), encode_image(decode_image(jpeg, 320, 180), kFormat, 1 << 20));
  EXPECT_EQ(picture(stills, "bars"), encode_image(colour_bars(320, 180), kFormat, 1 << 20));
  EXPECT_EQ(picture(stills, "own.jxs"), black_picture(kFormat));
  EXPECT_EQ(picture(stills, "black"), black_picture(kFormat));
}

TEST_F(StillsTest, OneThatGoesOnAirIsMadeNextAndHandedOverAtOnce) {
  for (const std::string name : {"a.jpg", "b.jpg", "c.jpg", "d.jpg"}) write(name, jpeg);
  const Id on_air = id_of("still/d.jpg");
  std::vector<bool> had_it;
  const StillsWanted wanted{[&] { return had_it.empty() ? std::set<Id>() : std::set{on_air}; },
                            [&](const Stills& so_far) {
                              had_it.push_back(so_far.pictures.contains({kOutput, on_air}));
                            }};
  make_stills(*show_with(R"(["a.jpg", "b.jpg", "c.jpg", "d.jpg"])"), {}, wanted);
  // Each is also made for the outputs that have no format. Both pictures of the one on air come in one turn.
  EXPECT_THAT(had_it, ElementsAre(false, true, true, true, true, true, true));
}

TEST_F(StillsTest, OneThatIsOnAirWaitsForOneOtherAtMost) {
  std::set<Id> on_air;
  for (const std::string name : {"a.jpg", "b.jpg", "c.jpg", "d.jpg"}) {
    write(name, jpeg);
    on_air.insert(id_of("still/" + name));
  }
  // Each turn takes as long as one picture, which for a large one is most of a second.
  int turns = 0;
  const Stills stills = make_stills(*show_with(R"(["a.jpg", "b.jpg", "c.jpg", "d.jpg"])"), {},
                                    {[&] { return on_air; }, [&](const Stills& /*so_far*/) { ++turns; }});
  ASSERT_EQ(stills.pictures.size(), 3 * on_air.size()) << "for each output";
  EXPECT_LE(turns, 2);
}

TEST_F(StillsTest, ABadFileIsAFaultAndOnAReloadKeepsItsPicture) {
  write("slate.jpg", jpeg);
  write("other.jxs", black_picture(VideoFormat::parse("jpeg-xs 640x360 4:2:2 10-bit")));
  const ShowPtr show = show_with(R"(["slate.jpg", "other.jxs", "absent.png"])");
  const Stills first = make_stills(*show);
  EXPECT_THAT(first.faults.at(id_of("still/other.jxs")),
              HasSubstr("other.jxs: it is not one whole JPEG XS picture for jpeg-xs 320x180"));
  EXPECT_THAT(first.faults.at(id_of("still/absent.png")), HasSubstr("absent.png: No such file"));
  EXPECT_FALSE(first.has(show->outputs.at(kOutput), id_of("still/absent.png")));

  scratch.write("slate.jpg", "half copied");
  const Stills second = make_stills(*show, first);
  EXPECT_THAT(second.faults.at(id_of("still/slate.jpg")),
              HasSubstr("slate.jpg: it is not a PNG or JPEG picture"));
  EXPECT_EQ(picture(second, "slate.jpg"), picture(first, "slate.jpg"));
}

}  // namespace
}  // namespace framelock::rtp
