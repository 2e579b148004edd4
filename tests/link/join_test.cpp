#include "node/join.h"

#include "show/shows.h"

namespace framelock {
namespace {

class Join : public testing::Test {
 protected:
  Join() { version.file.stills["still/slate.png"] = Buffer(200'000, 7); }

  JoinClient client_for(std::string_view node, Session session = 1) const {
    return {id_of(node), root.derive(edge_key(id_of(node))).value(), session};
  }
  std::optional<Buffer> answer(const Buffer& request) {
    return server.answer(*show, std::make_shared<const Version>(version), request);
  }
  /// Every third packet is lost.
  void exchange(JoinClient& client) {
    for (const Buffer& request : client.requests()) {
      const Buffer reply = answer(request).value();
      EXPECT_LE(reply.size(), request.size());
      EXPECT_LE(request.size(), kMinMtu - 48);
      if (++packets % 3 != 0) client.hear(reply);
    }
  }

  Bundle root{.secret = {1}};
  Version version{ShowId{7}, 3, pack_show_text(small_show())};
  ShowPtr show = read_show(version);
  JoinServer server{id_of("london/r1"), root, 9};
  int packets = 0;
};

TEST_F(Join, FetchesTheNewestVersionThroughLossAndAChange) {
  JoinClient client = client_for("v1");
  for (int round = 0; round < 3; ++round) exchange(client);
  ASSERT_FALSE(client.version());
  version.number = 4;
  version.file.stills["still/slate.png"] = Buffer(200'000, 8);
  for (int round = 0; round < 30; ++round) exchange(client);
  EXPECT_EQ(client.version(), version);
}

TEST_F(Join, IsOnlyForANodeOfTheShowWithItsOwnBundle) {
  EXPECT_FALSE(answer(client_for("v9").requests().at(0)));
  EXPECT_FALSE(
      answer(JoinClient(id_of("london/r2"), root.derive(edge_key(id_of("v1"))).value(), 1).requests().at(0)));
  EXPECT_FALSE(answer(Buffer(600)));
}

TEST_F(Join, TakesNoAnswerThatWasMadeForAnEarlierRun) {
  EXPECT_FALSE(client_for("v1", 2).hear(answer(client_for("v1", 1).requests().at(0)).value()));
}

TEST_F(Join, LearnsThatTheRouterHasNoVersion) {
  JoinClient client = client_for("v1");
  EXPECT_FALSE(client.is_unfounded());
  client.hear(server.answer(*show, nullptr, client.requests().at(0)).value());
  EXPECT_TRUE(client.is_unfounded());
}

}  // namespace
}  // namespace framelock
