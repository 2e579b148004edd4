#include "desk/api/panels/labels.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <numeric>
#include <set>

#include "show/shows.h"

namespace framelock {
namespace {

using Names = std::vector<std::string>;
using testing::ElementsAre;

std::size_t count_distinct(const Names& labels) {
  std::set<std::string> distinct;
  for (const std::string& label : labels) distinct.insert(boost::to_upper_copy(label));
  return distinct.size();
}

Names tournament() {
  Names names;
  for (const char* venue : {"wembley", "manchester-city", "manchester-united", "madrid", "marseille",
                            "münchen", "porto", "lyon"}) {
    for (const char* camera : {"main",
                               "main-tight",
                               "tactical",
                               "beauty",
                               "goal-left",
                               "goal-right",
                               "goal-line-left",
                               "goal-line-right",
                               "18-yard-left",
                               "18-yard-right",
                               "high-behind-left",
                               "high-behind-right",
                               "low-behind-left",
                               "low-behind-right",
                               "steadicam1",
                               "steadicam2",
                               "reverse",
                               "reverse-corner",
                               "bench-home",
                               "bench-away",
                               "tunnel",
                               "cable-cam",
                               "slow-motion-1",
                               "slow-motion-2"})
      names.push_back(std::string(venue) + "/" + camera);
  }
  return names;
}

TEST(Labels, Of192CamerasAreDistinctAtEachLength) {
  for (const std::size_t length : {4, 8, 12})
    EXPECT_EQ(count_distinct(make_labels(tournament(), {}, length)), 192);
}

TEST(Labels, KeepTheVenueAndWhatTellsItsCamerasApart) {
  const Names names{"v1/cam1", "wembley/cam12", "wembley/goal-left", "São Paulo/main", "", "東京/main"};
  EXPECT_THAT(make_labels(names, {}, 12),
              ElementsAre("v1/cam1", "WEM/cam12", "WEM/goalLeft", "SAP/main", "", "A/main"));
  EXPECT_THAT(make_labels(names, {}, 8),
              ElementsAre("v1/cam1", "WEMcam12", "WEMgoaLe", "SAPmain", "", "Amain"));
  EXPECT_THAT(make_labels(names, {}, 4), ElementsAre("V1c1", "WE12", "WEgL", "SPma", "", "Amai"));
}

TEST(Labels, ThatWouldBeTheSameKeepTheirLastWord) {
  EXPECT_THAT(make_labels({"lyon/goal-left", "lyon/goal-near-left", "madrid/main", "marseille/main"}, {}, 4),
              ElementsAre("LYgL", "LYNL", "MAma", "MRma"));
}

TEST(Labels, TellApartAVenuesMostCameras) {
  Names names;
  for (int camera = 1; camera <= kMaxVenueCameras; ++camera)
    names.push_back("arena/cam" + std::to_string(camera));
  EXPECT_EQ(count_distinct(make_labels(names, {}, 4)), names.size());
}

RC_GTEST_PROP(Labels, AreDistinctAsciiThatFitsAndStayWhenANameIsAdded, ()) {
  const auto part = rc::gen::map(
      rc::gen::nonEmpty(rc::gen::resize(9, rc::gen::container<Names>(rc::gen::elementOf(Names{
                                               "a", "A", "b", "1", "20", "-", " ", "é", "東", "left"})))),
      [](const Names& pieces) { return std::accumulate(pieces.begin(), pieces.end(), std::string()); });
  Names names;
  for (const std::string& venue : *rc::gen::resize(20, rc::gen::container<std::set<std::string>>(part))) {
    for (const std::string& camera : *rc::gen::resize(30, rc::gen::container<std::set<std::string>>(part)))
      names.push_back(fmt::format("{}/{}", venue, camera));
  }
  const auto length = *rc::gen::element<std::size_t>(4, 8, 12);
  Names labels = make_labels(names, {}, length);
  RC_ASSERT(count_distinct(labels) == names.size());
  for (const std::string& label : labels)
    RC_ASSERT(!label.empty() && label.size() <= length && std::ranges::all_of(label, isprint));
  names.resize(names.size() / 2);
  labels.resize(names.size());
  RC_ASSERT(make_labels(names, {}, length) == labels);
}

TEST(Labels, ComeFromTheShowFileWhereItGivesThem) {
  const std::string text = replaced(small_show(), "cameras = 4", R"(cameras = 4
    label = "Wem"
    camera = [{ name = "cam1", label = ["GL", "Goal left"] }, { name = "cam2", label = "Wemcam3" }])");
  const ShowPtr show = parse_show(text + R"(output = { name = "out2", label = "PGM" })");
  const Names names{"v1/cam3", "v1/cam1", "v1/cam2", "world/out2"};
  EXPECT_THAT(make_labels(names, show->labels, 12), ElementsAre("Wem/cam3", "Goal left", "Wemcam3", "PGM"));
  EXPECT_THAT(make_labels(names, show->labels, 8), ElementsAre("Wemcam3A", "GL", "Wemcam3", "PGM"));
  EXPECT_THAT(make_labels(names, show->labels, 4), ElementsAre("WEc3", "GL", "wem3", "PGM"));
  for (const char* bad : {"", " ", "São", "Thirteen long"}) {
    EXPECT_THAT(refusal([&] { parse_show(replaced(text, "GL", bad)); }),
                testing::HasSubstr("must be 1 to 12 ASCII characters"));
  }
}

}  // namespace
}  // namespace framelock
