// A desk that has just started cannot tell a mistake from the retry of a command that an older file could
// read.
#include <boost/asio/io_context.hpp>

#include "desk/api/api_context.h"
#include "studio.h"

namespace framelock::sim {
namespace {

class SimulatedClock final : public Platform {
 public:
  explicit SimulatedClock(Machine& machine) : machine_(machine) {}
  MonoTime now() const override { return machine_.now(); }
  ShowTime wall() const override { return machine_.wall(now()); }
  void before_sync() const override {}

 private:
  Machine& machine_;
};

class RetryAfterARestart : public testing::Test {
 protected:
  /// A narrow token's take of a venue that has left. Returns the result, or the status of an HTTP error.
  std::string answer_to(Json body) {
    // Its thread is never started, so the simulator's is the only one.
    ApiContext api(studio.desk(), clock);
    body["changes"] = {{"home/out1", Json::array({"gone/cam1"})}};
    std::string result;
    try {
      api.command("", {.name = "anna", .productions = {"home"}}, "take", body, {ArrivedAt::clock::now()},
                  [&](const Json& answer) { result = answer.at("result").get<std::string>(); });
    } catch (const ApiError& error) {
      return std::to_string(error.status);
    }
    studio.world.run_for(10ms);
    api.thread.context().poll();
    return result;
  }

  Studio studio;
  SimulatedClock clock{studio.cluster.machine(id_of("a/desk"))};
  FrameNumber now = studio.show->rate.frame_at(studio.world.now());
};

TEST_F(RetryAfterARestart, IsUnknownThoughItsCameraIsOutOfItsTokensSight) {
  EXPECT_EQ(answer_to({{"sender", "panel"}, {"sequence", 1}, {"pressed_frame", now - 10}}), "unknown");
}

TEST_F(RetryAfterARestart, WhatCannotBeOneIsStillForbidden) {
  EXPECT_EQ(answer_to({{"sender", "panel"}, {"sequence", 1}, {"pressed_frame", now + 10}}), "403");
  EXPECT_EQ(answer_to({{"sender", "panel"}, {"sequence", 1}}), "403");
  EXPECT_EQ(answer_to({{"pressed_frame", now - 10}}), "403");
}

}  // namespace
}  // namespace framelock::sim
