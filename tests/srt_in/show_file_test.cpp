#include "show/shows.h"
#include "sidecar/jobs.h"

namespace framelock {
namespace {

const std::string kKeys =
    R"(rtp = "127.0.0.1:5100", format = "jpeg 1280x720", late_ms = 3000, srt.url = "srt://:9000?mode=listener")";

std::string show_with(const std::string& keys) {
  return replaced(small_show(), "cameras = 4\n",
                  fmt::format("cameras = 4\ncamera = [{{ name = \"drone\", {} }}]\n", keys));
}

TEST(SrtInTheShowFile, ALateCameraCountsOnlyWhatIsLeftOfItsOffset) {
  for (const auto& [more, offset] : {std::pair("", 0ms), {", offset_ms = 3040", 40ms}}) {
    const ShowPtr show = parse_show(
        show_with(kKeys + more + R"(, sound = { rtp = "127.0.0.1:5102", format = "L24/48000/2" })"));
    EXPECT_EQ(stated_latency(show->cameras.at(id_of("v1/drone"))), offset);
    EXPECT_EQ(show->sounds.at(id_of("v1/drone/sound")).rtp.value().offset, offset);
    EXPECT_EQ(sidecar::jobs_of(*show, id_of("v1")).at(0).name, "v1/drone");
    EXPECT_TRUE(sidecar::jobs_of(*show, id_of("v2")).empty());
  }
}

TEST(SrtInTheShowFile, EachMistakeIsNamed) {
  for (const auto& [keys, cause] : std::vector<std::pair<std::string, std::string>>{
           {replaced(kKeys, "127.0.0.1", "239.1.1.1"), "must be such as \"127.0.0.1:5100\""},
           {replaced(kKeys, "jpeg 1280x720", "raw 1920x1080i 4:2:2 10-bit"), "it takes progressive"},
           {replaced(kKeys, "late_ms = 3000,", ""), "offset_ms"},
           {replaced(kKeys, "listener", "listener&passphrase=open-sesame"), "`passphrase_file`"},
           {kKeys + ", offset_ms = 100", "offset_ms"},
           {kKeys + ", timing = \"st2110\"", "arrival"},
           {kKeys + R"(, sound = { format = "L24/48000/2", test_tone = true })", "sound.rtp"}}) {
    const std::string text = show_with(keys);
    EXPECT_THAT(refusal([&] { parse_show(text); }), testing::HasSubstr(cause));
  }
}

}  // namespace
}  // namespace framelock
