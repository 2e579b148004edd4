#include "show/change.h"

#include "show/shows.h"
#include "support/command.h"

namespace framelock {
namespace {

TEST(Change, RestartsNoNodeWhoseNameHasMoved) {
  const Scratch scratch;
  const ShowKey key = draw_show_key(scratch / "secrets");
  const auto at = [](const std::string& ip) -> NameService {
    return [ip](const std::string& /*name*/) { return std::vector{Address::parse_ip(ip).value()}; };
  };
  const std::string text = replaced(small_show(), "10.2.1.101", "desk.example");
  const Version in_force{key.id, 1, pack_show(scratch.write("show.toml", text), nullptr, at("10.2.1.101"))};
  const Change change =
      prepare_change(in_force, scratch.write("show.toml", "# An edit.\n" + text), key, {}, at("10.2.1.102"));
  const Id desk = id_of("london/desk");
  EXPECT_NE(why_restart(*change.from, change.from->nodes.at(desk), *change.to), std::nullopt);
  EXPECT_EQ(why_restart(*change.running, change.running->nodes.at(desk), *change.to), std::nullopt);
}

TEST(Change, ARestartLeavesTheWorkersOfNodesThatItDoesNotConcern) {
  const Scratch scratch;
  const ShowKey key = draw_show_key(scratch / "secrets");
  const std::string text = replaced(small_show(), "outputs = 3", "outputs = 12");
  Version in_force{key.id, 1, pack_show(scratch.write("show.toml", text), nullptr)};
  // An earlier release gave one node more than this one would, and another has outgrown its number.
  in_force.file.pins.workers[id_of("london/receiver")] = 4;
  in_force.file.pins.workers[id_of("london/r1")] = 1;
  const auto workers_after = [&](const std::string& next, const char* node) {
    const Change change =
        prepare_change(in_force, scratch.write("show.toml", next), key, {.is_off_air = true});
    return change.to->nodes.at(id_of(node)).workers;
  };
  const std::string busier_venue = replaced(text, "cameras = 4", "cameras = 4\nworkers = 2");
  EXPECT_EQ(workers_after(busier_venue, "v1"), 2);
  EXPECT_EQ(workers_after(busier_venue, "london/receiver"), 4);
  EXPECT_EQ(workers_after(busier_venue, "london/r1"), 2);
  EXPECT_EQ(workers_after(small_show(), "london/receiver"), 1);
}

}  // namespace
}  // namespace framelock
