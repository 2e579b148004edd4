#include "show/changes/redeal.h"
#include "show/placing/cores.h"
#include "show/shows.h"
#include "wire/codec.h"

namespace framelock {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;
using testing::UnorderedElementsAre;

using Lines = std::vector<std::string>;

/// `routers` has the further lines of each router's table. There are two pairs of receivers.
std::string plant(const Lines& routers) {
  std::string text = "name = \"dealt\"\n" + venue_text(1, 200) + "[[hub]]\nname = \"h\"\n";
  for (std::size_t index = 0; index < routers.size(); ++index)
    text += fmt::format("[[hub.router]]\naddress = \"10.2.1.{}:7000\"\n{}\n", index + 1, routers[index]);
  for (const int pair : {1, 2}) {
    text += fmt::format(
        "[[hub.receiver]]\nname = \"a{0}\"\naddress = \"10.2.{0}.100:7000\"\n"
        "[[hub.receiver]]\nname = \"b{0}\"\naddress = \"10.2.{0}.101:7000\"\ntwin_of = \"a{0}\"\n",
        pair);
  }
  return text;
}

std::string production(std::string_view name, int outputs, std::string_view more = "") {
  return fmt::format("[[production]]\nname = \"{}\"\noutputs = {}\ndeliver = \"h/any\"\n{}\n", name, outputs,
                     more);
}

const Lines kSix(6, "cores = 8");

/// Each version follows the last, and is read as a node would read it.
class Dealer : public testing::Test {
 protected:
  const Show& apply(const std::string& text) {
    return put_in_force(pack_show_text(text, version.number > 0 ? &version.file : nullptr));
  }
  const Show& redeal(const RedealRequest& request) {
    return put_in_force(prepare_redeal(version, LocalSettings{}.origin, key, request).file);
  }
  const Show& drain(const std::string& node) { return redeal({.drain = {id_of(node)}}); }
  const Show& put_in_force(const ShowFile& file) {
    version = {.show = key.id, .number = version.number + 1, .file = decode<ShowFile>(encode(file)).value()};
    EXPECT_EQ(pack_show_text(file.text, &file).pins, file.pins) << "the same file deals nothing again";
    return *(show = read_show(version));
  }

  Lines seats(const std::string& name) const {
    return names(*show, show->productions.at(id_of(name)).routers);
  }
  int outputs_at(const std::string& node) const {
    return static_cast<int>(std::ranges::count_if(show->outputs, [&](const auto& output) {
      return std::ranges::count(output.second.replicas, id_of(node)) > 0 ||
             output.second.delivery_to(id_of(node)) != nullptr;
    }));
  }
  /// The busiest router's cores, over the mean.
  double unevenness() const {
    const std::map<Id, double> cores = busy_cores(*show);
    const std::vector<Id>& routers = show->sites.at(id_of("h")).routers;
    double most = 0;
    double sum = 0;
    for (const Id router : routers) {
      most = std::max(most, cores.at(router));
      sum += cores.at(router);
    }
    return most * static_cast<double>(routers.size()) / sum;
  }

  ShowKey key{.id = ShowId{1}, .key = {}};
  Version version;
  ShowPtr show;
};

TEST_F(Dealer, GivesWorkersByCores) {
  apply(plant({"cores = 1", "cores = 8", "cores = 64", "cores = 8\nworkers = 2"}) + production("p", 1));
  std::vector<int> workers;
  for (const Id router : show->sites.at(id_of("h")).routers)
    workers.push_back(show->nodes.at(router).workers);
  EXPECT_THAT(workers, ElementsAre(1, 7, 16, 2));
}

TEST_F(Dealer, WeighsProductionsWhereRoutersStateTheirCores) {
  const std::string productions =
      production("big", 30) + production("s1", 10) + production("s2", 10) + production("s3", 10);
  show = parse_show(plant(Lines(6)) + productions);
  EXPECT_GT(unevenness(), 1.3);
  apply(plant(kSix) + productions);
  EXPECT_LT(unevenness(), 1.05);
}

TEST_F(Dealer, GivesALargerRouterMoreOutputs) {
  apply(plant({"cores = 16", "cores = 16", "cores = 8", "cores = 8"}) +
        production("p", 48, "carriers = \"h\""));
  EXPECT_GT(outputs_at("h/r1"), 2 * outputs_at("h/r3") - 2);
  EXPECT_GT(outputs_at("h/r3"), 8);
}

TEST_F(Dealer, HasEachRouterStandByAsOftenAsItSends) {
  apply(plant(Lines(12, "cores = 8")) + production("p", 48, "carriers = \"h\""));
  std::map<Id, int> firsts;
  for (const auto& [id, output] : show->outputs) ++firsts[first_replica(*show, output)];
  for (const Id router : show->sites.at(id_of("h")).routers) EXPECT_NEAR(firsts[router], 4, 1);
}

TEST_F(Dealer, KeepsSeatsAndReplicasInDifferentZones) {
  Lines routers;
  for (const char* zone : {"a", "a", "b", "b", "c", "c"})
    routers.push_back(fmt::format("zone = \"{}\"", zone));
  apply(plant(routers) + production("p", 7) + production("q", 12, "carriers = \"h\""));
  for (const auto& [id, output] : show->outputs)
    EXPECT_NE(show->nodes.at(output.replicas[0]).zone, show->nodes.at(output.replicas[1]).zone)
        << output.name;
  for (const auto& [id, each] : show->productions) {
    Lines zones;
    for (const Id router : each.routers) zones.push_back(show->nodes.at(router).zone);
    EXPECT_THAT(zones, UnorderedElementsAre("a", "b", "c"));
  }
}

TEST_F(Dealer, MovesNothingAsTheShowGrowsUntilItIsRebalanced) {
  const std::string productions =
      production("p", 12) + production("q", 12) + production("r", 12, "carriers = \"h\"");
  const Show before = apply(plant(Lines(3, "cores = 8")) + productions);
  apply(plant(Lines(9, "cores = 8")) + production("new", 1) + replaced(productions, "12", "13"));
  for (const auto& [id, output] : before.outputs) {
    EXPECT_EQ(show->outputs.at(id).replicas, output.replicas) << output.name;
    EXPECT_EQ(show->outputs.at(id).deliveries[0].receiver, output.deliveries[0].receiver) << output.name;
  }
  EXPECT_GT(unevenness(), 2.5);
  redeal({.redeal = Redeal::kRouters});
  EXPECT_LT(unevenness(), 1.2);
  const Pins even = version.file.pins;
  redeal({.redeal = Redeal::kRouters});
  EXPECT_EQ(version.file.pins, even);
}

TEST_F(Dealer, LeavesARunningProductionAloneWhenItsRoutersGainCores) {
  const Show before = apply(plant(Lines(6)) + production("p", 5) + production("q", 20) + production("r", 5));
  apply(plant(kSix) + production("p", 5) + production("q", 20) + production("r", 5));
  for (const auto& [id, output] : before.outputs) EXPECT_EQ(show->outputs.at(id).replicas, output.replicas);
}

TEST_F(Dealer, RefusesWhatCannotFitByName) {
  const Lines small(3, "cores = 1");
  const Show before = apply(plant(small) + production("p", 4));
  EXPECT_NO_THROW(check_cores(nullptr, before));
  apply(plant(small) + production("p", 4) + production("final", 20));
  EXPECT_THAT(refusal([&] { check_cores(&before, *show); }),
              HasSubstr("h/r1 has 1 core, and p, final would keep 1.7 busy; give it 4"));
  EXPECT_NO_THROW(check_cores(show.get(), *show)) << "an overload that stands bars no other change";
}

TEST_F(Dealer, DealsOutputsAmongPairsOfReceiversOnlyIfAsked) {
  apply(plant(kSix) + production("p", 6, "layers = 2") + production("q", 12));
  for (const char* receiver : {"h/a1", "h/b1", "h/a2", "h/b2"})
    EXPECT_EQ(outputs_at(receiver), 9) << receiver;
  show = parse_show(plant(kSix) + replaced(production("p", 6), "h/any", "h"));
  for (const char* receiver : {"h/a1", "h/b1", "h/a2", "h/b2"})
    EXPECT_EQ(outputs_at(receiver), 6) << receiver;
}

TEST_F(Dealer, SendsADealtOutputsRtpFromItsPair) {
  const std::string rtp = R"([[production.output]]
name = "out{1}"
count = 2
format = "jpeg-xs 1920x1080 4:2:2 10-bit"
rtp = { to = "239.1.1.{1}:5004", twin = { to = "239.2.1.{1}:5004" } }
)";
  const std::string show_text = plant(kSix) + R"([[venue]]
name = "v2"
address = "10.1.2.1:7000"
camera = { name = "c", rtp = "239.0.0.1:5004", format = "jpeg-xs 1920x1080 4:2:2 10-bit" }
)" + production("p", 0);
  apply(show_text + rtp);
  EXPECT_EQ(outputs_at("h/a2"), 1);
  for (const auto& [id, output] : show->outputs) {
    ASSERT_EQ(output.deliveries.size(), 2);
    for (const Delivery& delivery : output.deliveries) EXPECT_EQ(delivery.rtp.size(), 1);
  }
  const std::string from_one = replaced(rtp, "twin =", "from = \"10.2.1.100\", twin =");
  EXPECT_THAT(refusal([&] { apply(show_text + from_one); }), HasSubstr("is one machine's"));
}

TEST_F(Dealer, MovesOutputsToANewPairOnlyIfToldTo) {
  const std::string both = plant(kSix);
  apply(both.substr(0, both.find("[[hub.receiver]]\nname = \"a2\"")) + production("p", 8));
  apply(both + production("p", 8));
  redeal({.redeal = Redeal::kRouters});
  EXPECT_EQ(outputs_at("h/a2"), 0);
  redeal({.redeal = Redeal::kRoutersAndReceivers});
  EXPECT_EQ(outputs_at("h/a2"), 4);
}

TEST_F(Dealer, DrainsARouterOfAllItsWorkAndMovesNoOther) {
  const std::string productions = production("p", 6) + production("q", 12, "carriers = \"h\"");
  const Show before = apply(plant(Lines(5)) + productions);
  drain("h/r2");
  // A later file keeps the drain, and gives it nothing either.
  apply(plant(Lines(5)) + productions + production("s", 3) + production("t", 3));
  const Id drained = id_of("h/r2");
  EXPECT_EQ(outputs_at("h/r2"), 0);
  EXPECT_FALSE(show->nodes.at(drained).timekeeper);
  EXPECT_THAT(show->catalogue, Not(Contains(drained)));
  for (const auto& [id, each] : show->productions) {
    EXPECT_THAT(each.routers, Not(Contains(drained)));
    EXPECT_THAT(each.spares, Not(Contains(drained)));
  }
  for (const auto& [id, output] : before.outputs) {
    for (const Id replica : output.replicas) {
      if (replica == drained) continue;
      EXPECT_THAT(show->outputs.at(id).replicas, Contains(replica)) << output.name;
    }
  }
  redeal({.undrain = {drained}});
  EXPECT_EQ(outputs_at("h/r2"), 0);
  redeal({.redeal = Redeal::kRouters});
  EXPECT_GT(outputs_at("h/r2"), 0);
}

TEST_F(Dealer, LendsTheSeatOfADrainedRouterThatTheFileNames) {
  const std::string named = R"(routers = ["h/r1", "h/r2", "h/r3"])";
  apply(plant(Lines(4)) + production("p", 0, named) +
        "[[production.output]]\nname = \"o\"\nreplicas = [\"h/r2\", \"h/r3\"]\n[catalogue]\n" + named + "\n");
  drain("h/r2");
  EXPECT_THAT(seats("p"), ElementsAre("h/r1", "h/r4", "h/r3"));
  EXPECT_THAT(names(*show, show->catalogue), ElementsAre("h/r1", "h/r4", "h/r3"));
  EXPECT_THAT(names(*show, show->outputs.at(id_of("p/o")).replicas), ElementsAre("h/r4", "h/r3"));
  redeal({.undrain = {id_of("h/r2")}});
  EXPECT_THAT(seats("p"), ElementsAre("h/r1", "h/r2", "h/r3"));
}

TEST_F(Dealer, RefusesADrainThatNothingCanTakeOver) {
  apply(plant(Lines(3)) + production("p", 2));
  EXPECT_THAT(refusal([&] { drain("h/r1"); }), HasSubstr("p needs another router in h"));
  EXPECT_THAT(refusal([&] { drain("v1"); }), HasSubstr("it has no twin"));
  drain("h/a1");
  EXPECT_THAT(refusal([&] { drain("h/b1"); }), HasSubstr("its twin, h/a1, is drained"));
}

TEST_F(Dealer, RefusesADrainThatWouldOverloadTheRest) {
  apply(plant(Lines(4, "cores = 1")) + production("p", 16, "carriers = \"h\""));
  EXPECT_THAT(refusal([&] { drain("h/r4"); }), HasSubstr("does not fit"));
}

}  // namespace
}  // namespace framelock
