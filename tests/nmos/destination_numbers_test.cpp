#include "show/destination_numbers.h"

#include "nmos/plant.h"
#include "show/shows.h"
#include "support/command.h"

namespace framelock::nmos {
namespace {

using testing::ElementsAre;

class Numbers : public testing::Test {
 protected:
  /// The show in which world/out1 goes to these ports.
  ShowPtr apply(const std::vector<int>& ports) {
    std::string entries;
    for (const int port : ports) entries += fmt::format(R"({{ to = "239.20.1.1:{}" }},)", port);
    return numbers_.apply(
        parse_show(replaced(kPlant, R"(rtp.to = "239.20.1.1:5004")", "rtp = [" + entries + "]")));
  }
  std::vector<std::string> files(const std::vector<int>& ports) {
    const ShowPtr show = apply(ports);
    std::vector<std::string> files;
    for (const RtpOutput& rtp : show->outputs.at(id_of("world/out1")).deliveries.at(0).rtp) {
      if (rtp.name == "world/out1") files.push_back(rtp.sdp.filename());
    }
    return files;
  }
  DestinationNumbers start() const { return {id_of("h/receiver"), folder_ / "notes"}; }

  Scratch folder_;
  DestinationNumbers numbers_ = start();
};

TEST_F(Numbers, EachDestinationKeepsItsSdpFileThroughReloadsAndRestarts) {
  EXPECT_THAT(files({10, 20, 30}), ElementsAre("out1.sdp", "out1.2.sdp", "out1.3.sdp"));
  EXPECT_THAT(files({20, 30}), ElementsAre("out1.2.sdp", "out1.3.sdp"));
  numbers_ = start();
  EXPECT_THAT(files({30, 20}), ElementsAre("out1.3.sdp", "out1.2.sdp"));
  EXPECT_THAT(files({40, 20}), ElementsAre("out1.3.sdp", "out1.2.sdp")) << "an edited address";
  EXPECT_THAT(files({40, 20, 50}), ElementsAre("out1.3.sdp", "out1.2.sdp", "out1.sdp"));
}

TEST_F(Numbers, ASenderKeepsItsIdWhenAnEarlierDestinationGoes) {
  PlantNode node("h/receiver", apply({10, 20}));
  const std::string gone = node.stream("world/out1").id;
  const std::string kept = node.stream("world/out1 copy 2").id;
  node.bay.reload(apply({20}), two_networks());
  EXPECT_EQ(node.bay.stream(kept).legs.at(0).to.port, 20);
  EXPECT_THROW(node.bay.stream(gone), Refusal);
}

}  // namespace
}  // namespace framelock::nmos
