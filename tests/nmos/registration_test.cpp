#include "nmos/registration.h"

#include <gmock/gmock.h>

namespace framelock::nmos {
namespace {

using testing::ElementsAre;
using testing::EndsWith;

struct RegistryManners : testing::Test {
  /// Returns how many requests were made.
  std::size_t run_for(Duration span) {
    asked.clear();
    for (const MonoTime end = now + span; now < end; now += 100ms) {
      while (registration.step(resources, now, ask)) continue;
    }
    return std::exchange(asked, {}).size();
  }

  Resources resources = [] {
    Resources all;
    for (const std::string type : {"node", "device", "sender"})
      all.push_back({.type = type, .id = type + "1", .data = Json::object()});
    for (Resource& each : all) each.version = ShowTime(1s);
    return all;
  }();
  unsigned status = 201;
  std::vector<std::string> asked;
  Registration::Ask ask = [this](const http::Request& request) {
    asked.push_back(request.method + " " + request.target);
    return http::Response{status};
  };
  Registration registration;
  MonoTime now;
};

TEST_F(RegistryManners, ARefusedNodeIsOfferedAgainOnlyAfterAChangeOrAReload) {
  status = 400;
  EXPECT_EQ(run_for(1min), 1);
  EXPECT_THAT(registration.trouble(), testing::HasSubstr("400"));
  resources.front().version += 1s;
  EXPECT_EQ(run_for(1min), 1);
  status = 201;
  registration.forget_refusals();
  EXPECT_EQ(run_for(1s), 3);
  EXPECT_EQ(registration.trouble(), "");
}

TEST_F(RegistryManners, AFailingRegistryIsAskedLessAndLessOften) {
  status = 503;
  EXPECT_EQ(run_for(4s), 3);
  EXPECT_EQ(run_for(80s), 10);
}

TEST_F(RegistryManners, AStopTakesChildrenOutFirstOrInAHurryOnlyTheNode) {
  run_for(1s);
  registration.withdraw(ask, [] { return false; });
  EXPECT_THAT(asked,
              ElementsAre(EndsWith("senders/sender1"), EndsWith("devices/device1"), EndsWith("nodes/node1")));
  run_for(1s);
  registration.withdraw(ask, [] { return true; });
  EXPECT_THAT(asked, ElementsAre("DELETE /x-nmos/registration/v1.3/resource/nodes/node1"));
}

}  // namespace
}  // namespace framelock::nmos
