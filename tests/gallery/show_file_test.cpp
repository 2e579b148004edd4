#include "rtp/formats/stills.h"
#include "show/changes/reload.h"
#include "show/shows.h"
#include "show/sources.h"

namespace framelock {
namespace {

using testing::HasSubstr;

const std::string kCamera = R"(name = "a", rtp = "127.0.0.1:5100", format = "jpeg-xs 256x144 4:2:2 10-bit")";

std::string with_camera(const std::string& keys) {
  return replaced(small_show(), "cameras = 4\n",
                  fmt::format("cameras = 4\nwatch.frozen_ms = 2\ncamera = [{{ {} }}]\n", keys));
}

TEST(GalleryKeys, EachKeyOfWatchComesFromTheNearestTable) {
  const ShowPtr show =
      parse_show(with_camera(kCamera + R"(, watch.fallback = true, sound = { format = "L24/48000/2", )"
                                       R"(rtp = "127.0.0.1:5102", watch.silent_ms = 3 })") +
                 "[video]\nwatch = { black_ms = 1, frozen_ms = 9 }");
  EXPECT_EQ(show->cameras.at(id_of("v1/a")).watch, (ContentWatch{1ms, 2ms, 30s, true}));
  EXPECT_EQ(show->sounds.at(id_of("v1/a/sound")).watch, (ContentWatch{1ms, 2ms, 3ms, true}));
}

TEST(GalleryKeys, AStillIsMadeForEveryOutputAndItsRemovalIsAskedAbout) {
  const ShowPtr show = parse_show("stills = [\"bars\"]\n" + small_show());
  EXPECT_EQ(rtp::make_stills(*show).pictures.size(), 3U);
  EXPECT_EQ(productions_to_ask(*show, *parse_show(small_show())).size(), 1U);
}

TEST(GalleryKeys, ACodestreamSuitsOnlyItsOwnFormat) {
  const std::string format = R"(format = "jpeg-xs 256x144 4:2:2 10-bit")";
  const ShowPtr show = parse_show(
      with_camera(kCamera) +
      fmt::format(R"(output = [{{ name = "x", {0}, fallback = "a.jxs" }}, {{ name = "y", {0} }}])", format));
  EXPECT_TRUE(can_show_still(*show, show->outputs.at(id_of("world/y")), id_of("still/a.jxs")));
  EXPECT_FALSE(can_show_still(*show, show->outputs.at(id_of("world/out1")), id_of("still/a.jxs")));
}

TEST(GalleryKeys, EachMistakeIsNamed) {
  const auto follower = [](const std::string& keys) {
    return small_show() + fmt::format(R"(output = [{{ name = "clean", {} }}])", keys);
  };
  for (const auto& [text, cause] : std::vector<std::pair<std::string, std::string>>{
           {follower(R"(follows = "out9")"), R"(world has no output "out9")"},
           {follower(R"(follows = "clean")"), "follows an output itself"},
           {follower(R"(follows = "out1", layers = 2)"), "`format` and `layers` of world/out1"},
           {follower(R"(follows = "out1", initial = "v1/cam1")"), "starts on the cameras of world/out1"},
           {"stills = \"v1/cam1\"\n" + small_show(), "or a .png or .jpg file"},
           {with_camera(replaced(kCamera, "144", "144i") + ", half_rate = true"), "progressive"},
           {with_camera(kCamera + ", watch.black = 1"), "watch.black"}}) {
    EXPECT_THAT(refusal([file = text] { parse_show(file); }), HasSubstr(cause));
  }
}

}  // namespace
}  // namespace framelock
