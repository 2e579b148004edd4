// The files in .nmos/ that a release wrote, and what its /active answered for each stream that was connected.
#include "nmos/plant.h"
#include "show/setting.h"
#include "show/shows.h"

namespace framelock::nmos {
namespace {

const std::filesystem::path kFolder = SOURCE_DIR "/tests/nmos/fixtures/d6471da";

std::string saved_by(const PlantNode& node) {
  return read_text_file(kFolder / node.bay.node().nmos.store.filename());
}

TEST(NmosFixture, EveryConnectionIsAsItWasTold) {
  const Json told = Json::parse(read_text_file(kFolder / "as-told.json"));
  for (const char* name : {"v1", "h/receiver", "h/red"}) {
    PlantNode node(name, read_text_file(kFolder / "show.toml"));
    node.bay.restore(saved_by(node));
    for (const auto& item : told.at(name).items()) {
      const Stream& stream = node.bay.stream(item.key());
      Json active = item.value();
      // That release told loopback for a wildcard.
      if (stream.name == "v1/small") active["transport_params"][0]["interface_ip"] = "10.8.0.1";
      for (Json& leg : active["transport_params"]) {
        if (stream.is_sender()) leg["source_port"] = 65004;  // That release did not know it.
      }
      EXPECT_EQ(node.get(node.path(stream.name, "active")), active) << stream.name;
    }
  }
}

TEST(NmosFixture, AWildcardStillListensAtEveryAddress) {
  PlantNode node("v1", read_text_file(kFolder / "show.toml"));
  node.bay.restore(saved_by(node));
  EXPECT_EQ(input_of(*node.bay.show(), node.stream("v1/small")).listen.to_string(), "0.0.0.0:6010");
  EXPECT_EQ(input_of(*node.bay.show(), node.stream("v1/xs/sound")).media_clock_offset, 77);
}

TEST(NmosFixture, ADamagedEntryCostsNoOther) {
  PlantNode node("h/receiver", read_text_file(kFolder / "show.toml"));
  EXPECT_THROW(node.bay.restore(replaced(saved_by(node), "6004", "6#04")), Refusal);
  EXPECT_EQ(node.bay.active(node.stream("world/out1 copy 2")).legs.at(0).to.to_string(), "239.1.1.1:5004");
  EXPECT_FALSE(node.bay.active(node.stream("world/split layer 2")).is_enabled);
}

}  // namespace
}  // namespace framelock::nmos
