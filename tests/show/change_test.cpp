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

}  // namespace
}  // namespace framelock
