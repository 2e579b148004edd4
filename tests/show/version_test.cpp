#include "show/version.h"

#include "show/difference.h"
#include "show/shows.h"
#include "support/scratch.h"
#include "wire/codec.h"
#include "wire/port.h"

namespace framelock {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// Each file follows the last.
class Versions : public testing::Test {
 protected:
  ShowPtr next(const std::string& text) {
    file = pack_show_text(text, &file);
    return read_show({.file = decode<ShowFile>(encode(file)).value()});
  }
  std::vector<std::string> routers(const std::string& text) {
    const ShowPtr show = next(text);
    return names(*show, show->productions.at(id_of("world")).routers);
  }
  std::vector<std::string> difference(const std::string& text) {
    const ShowFile before = file;
    const ShowPtr to = next(text);
    return describe_difference(before, *read_show({.file = before}), file, *to);
  }

  ShowFile file = pack_show_text(small_show());
};

TEST_F(Versions, KeepAProductionAndTheCatalogueOnTheirRoutersAsTheShowGrows) {
  const std::string six = replaced(small_show(), hub_text("london", 1), hub_text("london", 1, 6));
  const std::string second =
      replaced(six, "[[production]]", "[[production]]\nname = \"news\"\noutputs = 1\n[[production]]");
  const std::string wide = second + hub_text("madrid", 2) + hub_text("oslo", 3);
  for (const std::string& text : {second, wide}) {
    EXPECT_THAT(routers(text), ElementsAre("london/r1", "london/r2", "london/r3"));
    EXPECT_NE(parse_show(text)->productions.at(id_of("world")).routers, file.pins.routers.at(id_of("world")));
  }
  EXPECT_THAT(names(*next(wide), next(wide)->catalogue), ElementsAre("london/r1", "london/r2", "london/r3"));
  EXPECT_THAT(names(*parse_show(wide), parse_show(wide)->catalogue),
              ElementsAre("london/r1", "madrid/r1", "oslo/r1"));
}

TEST_F(Versions, MoveOnlyTheSeatsThatTheFileMoves) {
  const std::string hubs = hub_text("madrid", 2) + hub_text("oslo", 3);
  const std::string renamed =
      replaced(small_show(), "address = \"10.2.1.2:7000\"", "name = \"new\"\naddress = \"10.2.1.2:7000\"");
  EXPECT_THAT(routers(renamed), ElementsAre("london/r1", "london/new", "london/r3"));
  EXPECT_THAT(routers(renamed + "survive = \"hub\"\n" + hubs),
              ElementsAre("london/r1", "madrid/r1", "oslo/r1"));
  EXPECT_THAT(routers(renamed + "hub = \"oslo\"\n" + hubs), ElementsAre("oslo/r1", "madrid/r1", "london/r1"));
  EXPECT_THAT(routers(renamed + "hub = \"madrid\"\nsurvive = \"router\"\n" + hubs),
              ElementsAre("madrid/r2", "madrid/r1", "madrid/r3"));
}

TEST_F(Versions, GainNoSignedMemberWithinOneVersionOfTheWire) {
  using boost::pfr::tuple_size_v;
  EXPECT_THAT((std::vector<std::size_t>{kWireVersion, tuple_size_v<ShowFile>, tuple_size_v<Approval>,
                                        tuple_size_v<Pins>, tuple_size_v<DestinationNumber>,
                                        tuple_size_v<Edits>, tuple_size_v<Edit>, tuple_size_v<Turnover>}),
              ElementsAre(8, 7, 8, 15, 5, 2, 4, 4));
}

TEST_F(Versions, KeepWorkersUntilTheFileGivesThem) {
  const std::string busy = small_show() + "[video]\nmbps = 3000\n";
  ASSERT_GT(parse_show(busy)->nodes.at(id_of("v1")).workers, 1);
  EXPECT_EQ(next(busy)->nodes.at(id_of("v1")).workers, 1);
  EXPECT_EQ(next(replaced(busy, "cameras = 4", "cameras = 4\nworkers = 3"))->nodes.at(id_of("v1")).workers,
            3);
}

TEST_F(Versions, KeepPortsAsTheLoadFallsOrTheFileStatesTheWorkersThatThereAre) {
  const std::string busy = replaced(small_show(), "cameras = 4", "cameras = 24");
  file = pack_show_text(busy);
  const auto last_path = [](const ShowPtr& show) { return show->nodes.at(id_of("v1")).paths.back().bind; };
  const NodeConfig first = parse_show(busy)->nodes.at(id_of("v1"));
  ASSERT_GT(first.workers, 1);
  EXPECT_EQ(last_path(next(small_show())), first.paths.back().bind);
  const std::string stated = "cameras = 24\nworkers = " + std::to_string(first.workers);
  EXPECT_EQ(last_path(next(replaced(busy, "cameras = 24", stated))), first.paths.back().bind);
}

TEST_F(Versions, HaveTheOtherRoutersOfTheSeatsHubsForSparesUnlessTheFileListsThem) {
  const auto spares = [&](const std::string& keys) {
    const ShowPtr show = next(replaced(small_show(), hub_text("london", 1), hub_text("london", 1, 5)) + keys +
                              hub_text("oslo", 3));
    return names(*show, show->productions.at(id_of("world")).spares);
  };
  EXPECT_THAT(spares(""), ElementsAre("london/r4", "london/r5"));
  EXPECT_THAT(spares("spares = [\"oslo/r2\", \"london/r1\"]\n"), ElementsAre("oslo/r2"));
  EXPECT_THAT(spares("spares = []\n"), IsEmpty());
}

TEST_F(Versions, AreReadWithNoDiskOrNameService) {
  std::optional<Scratch> scratch(std::in_place);
  scratch->write("slate.png", "picture");
  const auto path = scratch->write(
      "show.toml", replaced(small_show(), "10.1.1.1", "wembley.example") + "fallback = \"slate.png\"\n");
  file = pack_show(path, nullptr,
                   [](const std::string& /*name*/) { return std::vector{*Address::parse_ip("10.9.9.9")}; });
  scratch.reset();
  const ShowPtr show = read_show({.file = file});
  EXPECT_EQ(show->stills.at(id_of("still/slate.png")).bytes.size(), 7);
  EXPECT_EQ(show->nodes.at(id_of("v1")).paths.at(1).address.ip_string(), "10.9.9.9");
}

TEST_F(Versions, AreApprovedOnlyAsTheyWereSigned) {
  const SigningKey key{{1}};
  constexpr ShowId kShow{7};
  file.approval = {.follows = 3, .asked = {id_of("world")}, .by = "anna"};
  sign(file, kShow, key);
  EXPECT_TRUE(is_approved(file, kShow, key.public_key()));
  EXPECT_FALSE(is_approved(file, ShowId{8}, key.public_key()));
  EXPECT_FALSE(is_approved(file, kShow, SigningKey{{2}}.public_key()));
  const std::vector<std::function<void(ShowFile&)>> edits{
      [](ShowFile& each) { each.text += ' '; },
      [](ShowFile& each) { each.stills["still/a.png"] = {1}; },
      [](ShowFile& each) { each.hosts = "10.0.0.1 a\n"; },
      [](ShowFile& each) { each.pins.workers.clear(); },
      [](ShowFile& each) { each.show_key[0] = 1; },
      [](ShowFile& each) { ++each.approval.follows; },
      [](ShowFile& each) { each.approval.asked.clear(); },
      [](ShowFile& each) { each.approval.is_off_air = true; },
      [](ShowFile& each) { each.approval.by = "bert"; }};
  for (const auto& edit : edits) {
    ShowFile edited = file;
    edit(edited);
    EXPECT_FALSE(is_approved(edited, kShow, key.public_key())) << &edit - edits.data();
  }
}

TEST_F(Versions, DifferInWordsThatNameThingsAndKeys) {
  EXPECT_THAT(difference("# A comment.\n" + small_show()), IsEmpty());
  const std::string grown =
      replaced(small_show(), "outputs = 3", "outputs = 2\ndelay_ms = 300") + venue_text(3, 10);
  EXPECT_THAT(
      difference(grown),
      ElementsAre(
          "adds venue v3", "adds gateway v3",
          "adds cameras v3/cam1, v3/cam10, v3/cam2, v3/cam3, v3/cam4, v3/cam5, v3/cam6, v3/cam7 and 2 more",
          "removes output world/out3", "sets production world: delay_ms = 300",
          "changes production world: outputs from 3 to 2"));
  const std::string moved =
      replaced(replaced(grown, "delay_ms = 300", R"(routers = ["london/r1", "london/r2", "oslo/r1"])"),
               "10.2.1.2:7000", "10.2.1.9:7000") +
      hub_text("oslo", 3, 1);
  EXPECT_THAT(difference(moved),
              ElementsAre("adds hub oslo", "adds router oslo/r1", "adds receiver oslo/receiver",
                          "adds desk oslo/desk", "moves world from london/r3 to oslo/r1",
                          "moves the catalogue from london/r3 to oslo/r1",
                          R"(changes hub london: router 2: address from "10.2.1.2:7000" to "10.2.1.9:7000")",
                          R"(sets production world: routers = ["london/r1", "london/r2", "oslo/r1"])",
                          "takes out production world: delay_ms = 300"));
  EXPECT_THAT(difference(replaced(moved, "name = \"v1\"", "id = \"v1\"\nname = \"lyon\"")),
              testing::Contains("renames venue v1 to lyon"));
  EXPECT_THAT(difference(replaced(moved, R"("london/r1", "london/r2", "oslo/r1")",
                                  R"("london/r2", "oslo/r1", "london/r3")")),
              testing::AllOf(testing::Contains("moves world from london/r1 to london/r3"),
                             testing::Contains(testing::StartsWith("moves world")).Times(1)));
}

}  // namespace
}  // namespace framelock
