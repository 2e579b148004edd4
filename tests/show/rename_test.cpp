#include <gmock/gmock.h>

#include "show/changes/reload.h"
#include "show/show_file.h"
#include "shows.h"

namespace framelock {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

ShowPtr show_with(const std::string& venue, const std::string& outputs) {
  return parse_show("name = \"cup\"\nvenue = [{ address = \"10.1.0.1:7000\", " + venue +
                    " }]\nproduction = [{ name = \"world\", " + outputs + " }]\n" + hub_text("london", 1));
}

TEST(Rename, KeepsTheIdsOfCamerasVenuesAndOutputs) {
  const ShowPtr before = show_with(R"(name = "v1", cameras = 2)", "outputs = 1");
  const ShowPtr after =
      show_with(R"(name = "lyon", id = "v1", cameras = 1, camera = [{ name = "goal", id = "cam2" }])",
                R"(output = [{ name = "main", id = "out1", initial = "lyon/goal" }])");
  EXPECT_EQ(after->camera_order, before->camera_order);
  EXPECT_EQ(after->node_order, before->node_order);
  const Id camera = id_of("v1/cam2");
  EXPECT_EQ(after->name_of(camera), "lyon/goal");
  EXPECT_EQ(after->cameras.at(camera).proxy, before->cameras.at(camera).proxy);
  EXPECT_EQ(lookup_named(after->cameras, "v1/cam2"), nullptr);
  const Output* output = lookup_named(after->outputs, "world/main");
  ASSERT_NE(output, nullptr);
  EXPECT_EQ(output->id, id_of("world/out1"));
  EXPECT_EQ(output->initial, std::vector{camera});
  EXPECT_EQ(output->replicas, before->outputs.at(output->id).replicas);
  EXPECT_NO_THROW(check_reload(*before, *after, nullptr, std::nullopt));
}

TEST(Rename, ANewOutputMayNotTakeOverAnOldOnesAddress) {
  const auto with_output = [](const std::string& keys) {
    return show_with(
        R"(name = "v1", format = "jpeg 64x64", camera = [{ name = "a", rtp = "10.1.0.1:5004" }])",
        R"(output = [{ format = "jpeg 64x64", rtp = { to = "239.1.1.1:5004" }, )" + keys + " }]");
  };
  const ShowPtr running = with_output(R"(name = "out1")");
  EXPECT_THAT([&] { check_reload(*running, *with_output(R"(name = "main")"), nullptr, std::nullopt); },
              ThrowsMessage<InputError>(HasSubstr(R"(give it id = "out1")")));
  EXPECT_NO_THROW(
      check_reload(*running, *with_output(R"(name = "main", id = "out1")"), nullptr, std::nullopt));
}

TEST(Rename, NoTwoShareAnId) {
  EXPECT_THAT(
      [] {
        show_with(R"(name = "v1", cameras = 1, camera = [{ name = "goal", id = "cam1" }])", "outputs = 1");
      },
      ThrowsMessage<InputError>(HasSubstr(R"("v1/goal" has the same id as what is named at)")));
}

}  // namespace
}  // namespace framelock
