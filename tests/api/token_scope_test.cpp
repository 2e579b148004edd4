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

TEST(TokenScope, DoesNotSeeAVenuesReceiverThatServesOnlyOthers) {
  const ShowPtr show = parse_show(replaced(small_show(), "cameras = 4\n", R"(cameras = 4
      receiver = { address = "10.1.1.100:7000" }
      )") + R"(
      [[production]]
      name = "es"
      output = [{ name = "back", deliver = ["v1"] }])");
  EXPECT_TRUE(TokenScope(*show, std::set<std::string>{"es"}).sees_name("v1/receiver"));
  const TokenScope scope(*show, std::set<std::string>{"world"});
  EXPECT_FALSE(scope.sees_name("v1/receiver"));
  EXPECT_TRUE(scope.sees_name("v1/cam1"));
}

}  // namespace
}  // namespace framelock
