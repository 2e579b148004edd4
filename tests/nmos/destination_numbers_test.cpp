#include "migration/notes.h"
#include "nmos/plant.h"
#include "show/changes/version.h"
#include "show/shows.h"
#include "support/command.h"
#include "wire/codec.h"

namespace framelock::nmos {
namespace {

using testing::ElementsAre;

class Numbers : public testing::Test {
 protected:
  /// The show in which world/out1 goes to these ports.
  ShowPtr apply(const std::vector<int>& ports) {
    std::string entries;
    for (const int port : ports) entries += fmt::format(R"({{ to = "239.20.1.1:{}" }},)", port);
    file_ =
        pack_show_text(replaced(kPlant, R"(rtp.to = "239.20.1.1:5004")", "rtp = [" + entries + "]"), &file_);
    return read_show({.file = file_});
  }
  std::vector<std::string> files(const std::vector<int>& ports) {
    const ShowPtr show = apply(ports);
    std::vector<std::string> files;
    for (const RtpOutput& rtp : show->outputs.at(id_of("world/out1")).deliveries.at(0).rtp) {
      if (rtp.name == "world/out1") files.push_back(rtp.sdp.filename());
    }
    return files;
  }

  ShowFile file_;
};

TEST_F(Numbers, EachDestinationKeepsItsSdpFileThroughReloadsAndRestarts) {
  EXPECT_THAT(files({10, 20, 30}), ElementsAre("out1.sdp", "out1.2.sdp", "out1.3.sdp"));
  EXPECT_THAT(files({20, 30}), ElementsAre("out1.2.sdp", "out1.3.sdp"));
  file_ = decode<ShowFile>(encode(file_)).value();
  EXPECT_THAT(files({30, 20}), ElementsAre("out1.3.sdp", "out1.2.sdp"));
  EXPECT_THAT(files({40, 20}), ElementsAre("out1.3.sdp", "out1.2.sdp")) << "an edited address";
  EXPECT_THAT(files({40, 20, 50}), ElementsAre("out1.3.sdp", "out1.2.sdp", "out1.sdp"));
}

TEST_F(Numbers, ThoseThatAnEarlierReleaseNotedStay) {
  const Scratch state;
  const ShowPtr show = apply({20});
  std::filesystem::create_directory(state / ".last-good");
  const auto number = [](std::string_view name) { return static_cast<std::uint32_t>(id_of(name)); };
  state.write(fmt::format(".last-good/{:08x}-{:08x}.destinations", number(show->name), number("h/receiver")),
              fmt::format("{} 239.20.1.1:20 any 2\n", number("world/out1")));
  file_.pins = migration::read_old_pins(state.path(), *show);
  EXPECT_THAT(files({20}), ElementsAre("out1.2.sdp"));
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
