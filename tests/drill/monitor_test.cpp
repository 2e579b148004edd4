#include "drill/run/monitor.h"

#include <gtest/gtest.h>

#include <fstream>

#include "drill/record/lines.h"
#include "show/shows.h"
#include "support/scratch.h"

namespace framelock::drill {
namespace {

TEST(Monitor, ALookThatFindsOnlyAWithheldReceiptLeavesTheOutputDark) {
  const ShowPtr show = parse_show(small_show());
  const Scratch scratch;
  const Output& output = show->outputs.begin()->second;
  const auto file = node_file(scratch.path(), show->nodes.at(output.deliveries.front().receiver), "record");
  std::filesystem::create_directories(file.parent_path());
  std::ofstream(file) << withheld_line(output.name, 1000);

  Monitor monitor(*show, scratch.path());
  monitor.update();
  EXPECT_TRUE(monitor.darkness());
  EXPECT_EQ(monitor.counts.pictures + monitor.counts.repeats, 0);
}

TEST(Monitor, WaitsUntilEachReplicasFirstPictureHasBeenHandedOn) {
  const ShowPtr show = parse_show(small_show());
  const Scratch scratch;
  const auto add_picture = [&](std::optional<std::size_t> replica, FrameNumber frame) {
    const Evidence picture{show->cameras.begin()->second.name, std::to_string(frame), "0"};
    for (const auto& [id, output] : show->outputs) {
      for (const Delivery& delivery : output.deliveries) {
        const auto file = node_file(scratch.path(), show->nodes.at(delivery.receiver), "record");
        std::filesystem::create_directories(file.parent_path());
        const std::string from = replica ? show->name_of(output.replicas.at(*replica)) : "";
        std::ofstream(file, std::ios::app) << frame_line(from, output.name, frame, &picture, {});
      }
    }
  };
  add_picture(0, 1000);
  add_picture({}, 1000);
  add_picture(1, 1002);

  Monitor monitor(*show, scratch.path());
  monitor.update();
  EXPECT_TRUE(monitor.darkness()) << "frame 1001 would be judged, which the second replica never owed";
  add_picture({}, 1002);
  add_picture(1, 1004);
  monitor.update();
  EXPECT_EQ(monitor.darkness(), std::nullopt);
}

}  // namespace
}  // namespace framelock::drill
