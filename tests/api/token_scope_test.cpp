#include "desk/api/token_scope.h"

#include "show/shows.h"

namespace framelock {
namespace {

TEST(TokenScope, SeesACascadeButNoOtherOutputWhoseNameBeginsAsItsDoes) {
  const std::string outputs = R"(outputs = ["feed", "feed 2", "feed.clean", "feedé", "feed-b", "feeder"])";
  const ShowPtr show = parse_show(replaced(small_show(), "outputs = 3", outputs) + R"(
      [[production]]
      name = "es"
      outputs = 1
      delay_ms = 400
      cascade = ["world/feed"])");
  const TokenScope scope(*show, std::set<std::string>{"es"});
  for (const Id id : show->productions.at(id_of("world")).outputs) {
    const std::string name = show->name_of(id);
    const bool is_hidden = name != "world/feed";
    EXPECT_EQ(scope.hides_name(name), is_hidden) << name;
    EXPECT_EQ(scope.hides_name(name + "/sound1"), is_hidden) << name;
    EXPECT_EQ(scope.hides_text("Frames of " + name + " are late."), is_hidden) << name;
  }
}

}  // namespace
}  // namespace framelock
