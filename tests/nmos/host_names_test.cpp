// Streams whose addresses in the show file are host names.
#include "nmos/plant.h"
#include "show/shows.h"

namespace framelock::nmos {
namespace {

class NmosHostNames : public testing::Test {
 protected:
  NmosHostNames() { reload("10.8.0.50", "10.8.0.50"); }

  /// The output is then sent to `to`, and the show's one name is at `named`.
  void reload(const std::string& to, const std::string& named) {
    Machine machine = two_networks();
    machine.hosts["decoder"] = ip(named);
    node_.bay.reload(parse_show(replaced(kPlant, "239.20.1.1", to)), machine);
  }
  void connect(const Json& leg) { ASSERT_EQ(node_.connect("world/out1", with_legs({leg})).status, 200); }
  std::string destination() { return node_.bay.active(node_.stream("world/out1")).legs[0].to.to_string(); }

  PlantNode node_{"h/receiver"};
};

TEST_F(NmosHostNames, AConnectionStaysWhenTheNameMoves) {
  connect(sending_to("239.1.1.1"));
  reload("10.8.0.51", "10.8.0.51");
  EXPECT_EQ(destination(), "239.1.1.1:5004");
}

TEST_F(NmosHostNames, OneThatWasLeftAtTheNamesAddressGoesAlong) {
  connect({{"destination_port", 6000}});
  reload("10.8.0.51", "10.8.0.51");
  EXPECT_EQ(destination(), "10.8.0.51:6000");
}

TEST_F(NmosHostNames, AFileThatGivesAnotherAddressWins) {
  connect(sending_to("239.1.1.1"));
  reload("10.8.0.51", "10.8.0.50");
  EXPECT_EQ(destination(), "10.8.0.51:5004");
}

}  // namespace
}  // namespace framelock::nmos
