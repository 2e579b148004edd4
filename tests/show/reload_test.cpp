#include "show/changes/reload.h"

#include "show/shows.h"

namespace framelock {
namespace {

using testing::HasSubstr;

constexpr FrameNumber kNow = 1'000'000;
constexpr std::string_view kAccepted = "nothing was refused";

std::string verdict(const std::string& from, const std::string& to, std::string_view self = "london/r1") {
  const ShowPtr running = parse_show(from);
  const ShowPtr next = parse_show(to);
  return refusal(
      [&] { check_reload(*running, *next, &running->nodes.at(id_of(self)), running->rate.capture(kNow)); });
}

std::string change_at(FrameNumber frame, int delay_ms) {
  return small_show() + fmt::format("delay_change = {{ frame = {}, delay_ms = {} }}", frame, delay_ms);
}

TEST(Reload, AcceptsCamerasVenuesOutputsAndProductionsComingAndGoing) {
  const std::string grown =
      replaced(replaced(small_show(), "cameras = 4", "cameras = 6"), "outputs = 3", "outputs = 4") +
      venue_text(3, 2) + "[[production]]\nname = \"uk\"\noutputs = 1";
  EXPECT_EQ(verdict(small_show(), grown), kAccepted);
  EXPECT_EQ(verdict(grown, small_show()), kAccepted);
  EXPECT_THAT(verdict(grown, small_show(), "v3"), HasSubstr("v3 is no longer in the show"));
}

TEST(Reload, DoesNotMoveTheNumbersOfPanelsAndTallyUnasked) {
  const std::string lit = replaced(small_show(), "desk = {", R"(desk = { tally = { to = "10.2.1.9:8900" },)");
  const std::string in_the_middle = replaced(lit, "cameras = 4", "cameras = 5");
  EXPECT_THAT(verdict(lit, in_the_middle), HasSubstr("v2/cam1 would go from number 4 to 5"));
  EXPECT_THAT(verdict(in_the_middle, lit), HasSubstr("v2/cam1 would go from number 5 to 4"));
  EXPECT_EQ(verdict(lit, lit + venue_text(3, 2)), kAccepted);
  for (const std::string numbering : {"may_move = true", R"(cameras = ["v2/cam1", "v1/cam5"])"})
    EXPECT_EQ(verdict(lit, replaced(in_the_middle, "desk = {", "desk = { numbering." + numbering + ",")),
              kAccepted);
  const std::string two = lit + "[[production]]\nname = \"uk\"\noutputs = 1";
  EXPECT_THAT(verdict(two, replaced(two, "outputs = 3", "outputs = 4")), HasSubstr("numbering.outputs"));
}

TEST(Reload, KeepsTheNumbersIfWhatIsNewIsListedAfterTheRest) {
  const std::string lit = replaced(small_show(), "desk = {", R"(desk = { tally = { to = "10.2.1.9:8900" },)");
  const std::string five = replaced(lit, "cameras = 4", "cameras = 5");
  const std::string remedy = R"(numbering.cameras = ["*", "v1/cam5"])";
  EXPECT_THAT(verdict(lit, five), HasSubstr(remedy));
  const std::string listed = replaced(five, "desk = {", "desk = { " + remedy + ",");
  EXPECT_EQ(verdict(lit, listed), kAccepted);
  EXPECT_EQ(parse_show(listed)->nodes.at(id_of("london/desk")).api.cameras.back(), id_of("v1/cam5"));
  const std::string six = replaced(listed, "cameras = 5", "cameras = 6");
  EXPECT_THAT(verdict(listed, six), HasSubstr("v2/cam1 would go from number 4 to 5"));
  EXPECT_EQ(verdict(listed, replaced(six, R"("v1/cam5")", R"("v1/cam5", "v1/cam6")")), kAccepted);
}

TEST(Reload, OnlyTheRouterThatMovesMustRestart) {
  const std::string moved = replaced(small_show(), "10.2.1.2:", "10.2.1.9:");
  EXPECT_EQ(verdict(small_show(), moved, "london/r1"), kAccepted);
  EXPECT_EQ(verdict(small_show(), moved, "london/r2"), "london/r2 must be restarted to change its addresses");
}

TEST(Reload, AReceiverChangesItsWindowOnAir) {
  const std::string slower = three_hub_show() + "[network]\ndelay_ms = 90";
  for (const char* node : {"london/r1", "madrid/receiver", "london/receiver"})
    EXPECT_EQ(verdict(three_hub_show(), slower, node), kAccepted);
}

TEST(Reload, AProductionMovesUnlessAWindowThatIsSetWouldBeTooShortOnTheWay) {
  const auto with_window = [](const std::string& show, int ms) {
    return replaced(show, "outputs = 3", fmt::format("outputs = 3\nwindow_ms = {}", ms));
  };
  EXPECT_EQ(verdict(small_show(), three_hub_show()), kAccepted);
  EXPECT_THAT(verdict(small_show(), with_window(three_hub_show(), 80)),
              HasSubstr("would come from 80 ms away as it moves, and london/receiver has a window of 80"));
  EXPECT_EQ(verdict(small_show(), with_window(three_hub_show(), 100)), kAccepted);
  const std::string back = replaced(three_hub_show(), "outputs = 3", "outputs = 3\nsurvive = \"router\"");
  EXPECT_THAT(verdict(three_hub_show(), with_window(back, 10)), HasSubstr("would come from 80 ms away"));
}

TEST(Reload, AProductionDoesNotMoveToARouterThatHasTooFewWorkers) {
  const auto busy = [](int workers) {
    const std::string hub = hub_text("london", 1, 4) + fmt::format("workers = {}\n", workers);
    return replaced(
        replaced(replaced(small_show(), hub_text("london", 1), hub), "outputs = 3", "outputs = 30"),
        "10.2.1.3:7000\"", "10.2.1.3:7000\"\nworkers = 7");
  };
  const std::string moved = R"(routers = ["london/r1", "london/r2", "london/r4"])";
  EXPECT_THAT(verdict(busy(1), busy(1) + moved), HasSubstr("london/r4 has too few workers for world"));
  EXPECT_EQ(verdict(busy(8), busy(8) + moved), kAccepted);
}

TEST(Reload, AVenuesGatewaysChangeOnlyWhileOneOfThemRunsOn) {
  const std::string first = R"({ address = "10.1.1.1:7000" })";
  const std::string second = R"({ address = "10.1.1.2:7000" })";
  const auto with = [](const std::string& gateways) {
    return replaced(small_show(), R"(address = "10.1.1.1:7000")", "gateway = [" + gateways + "]");
  };
  const std::string twins = with(first + "," + second);
  const auto stops = HasSubstr("the cameras of v1 would stop");
  for (const std::string& other :
       {small_show(), with(R"({ name = "a", address = "10.1.1.1:7000" })"), with(second)}) {
    EXPECT_THAT(verdict(other, twins), stops);
    EXPECT_THAT(verdict(twins, other), stops);
  }
  EXPECT_THAT(verdict(small_show(), with(first)), stops);
  for (const std::string& one : {with(first), with(R"({ name = "g2", address = "10.1.1.2:7000" })")}) {
    EXPECT_EQ(verdict(one, twins), kAccepted);
    EXPECT_EQ(verdict(twins, one), kAccepted);
  }
}

TEST(Reload, AnOutputPassesOnlyToAReceiverThatIsRunning) {
  const std::string receiver = R"({ address = "10.2.1.100:7000" })";
  const std::string other = R"({ name = "blue", address = "10.2.1.102:7000" })";
  const std::string both = replaced(small_show(), receiver, "[" + receiver + "," + other + "]");
  const std::string blue = replaced(small_show(), receiver, other);
  EXPECT_THAT(verdict(small_show(), blue),
              HasSubstr("would stop while london/receiver gave way to london/blue"));
  EXPECT_EQ(verdict(small_show(), both), kAccepted);
  EXPECT_EQ(verdict(both, blue), kAccepted);
}

TEST(Reload, TwoVenuesCannotSwapNames) {
  const std::string swapped = replaced(replaced(small_show(), "name = \"v2\"", "id = \"v2\"\nname = 'v1'"),
                                       "name = \"v1\"", "id = \"v1\"\nname = 'v2'");
  EXPECT_THAT(verdict(small_show(), swapped), HasSubstr("cannot pass its name to another node"));
}

TEST(Reload, RefusesWhatEveryNodeWouldHaveToChangeAtOnce) {
  EXPECT_THAT(verdict(small_show(), small_show() + "[video]\nfps = 25"),
              HasSubstr("video.fps cannot change"));
  EXPECT_THAT(verdict(small_show(), small_show() + "[network]\npaths = 3"),
              HasSubstr("network.paths cannot change"));
  EXPECT_THAT(verdict(small_show(), small_show() + "layers = 2"), HasSubstr("number of layers"));
}

TEST(Reload, ARefusalGivesTheLineThatMakesTheChangeAcceptable) {
  const std::string busier = replaced(small_show(), "cameras = 4", "cameras = 20");
  EXPECT_THAT(verdict(small_show(), busier), HasSubstr("give it workers = 1"));
  EXPECT_EQ(verdict(small_show(), replaced(busier, "cameras = 20", "cameras = 20\nworkers = 1")), kAccepted);
}

TEST(Reload, GivesNewStoresToOneRouterAtATime) {
  EXPECT_THAT(verdict(small_show(), "stores = \"bigger\"\n" + small_show(), "v1"),
              HasSubstr("world needs two of its routers to run on"));
}

TEST(Reload, ADelayChangesOnlyFromAFrameToCome) {
  EXPECT_THAT(verdict(small_show(), small_show() + "delay_ms = 300"),
              HasSubstr("delay_change = { frame = 1003000, delay_ms = 300 }"));
  EXPECT_EQ(verdict(small_show(), change_at(kNow + 100, 300)), kAccepted);
  EXPECT_THAT(verdict(small_show(), change_at(kNow - 1, 300)), HasSubstr("only from a frame to come"));
}

TEST(Reload, NoGlideSilencesCodedSound) {
  const auto text = [](const std::string& format, const std::string& stamp, const std::string& more) {
    return small_show() +
           fmt::format(
               R"(output = {{ name = "out1", sound = {{ format = "{}/48000/2", rtp = {{ to = "239.3.0.1:5004", stamp = "{}" }} }} }})",
               format, stamp) +
           "\n" + more;
  };
  for (const std::string glide : {"delay_change = { frame = 1000100, delay_ms = 300 }", "window_ms = 30"}) {
    EXPECT_THAT(verdict(text("AM824", "playout", ""), text("AM824", "playout", glide)),
                HasSubstr("would be silent"));
    EXPECT_EQ(verdict(text("AM824", "capture", ""), text("AM824", "capture", glide)), kAccepted);
    EXPECT_EQ(verdict(text("L24", "playout", ""), text("L24", "playout", glide)), kAccepted);
  }
}

TEST(Reload, ADelayChangeMayBeWithdrawnBeforeItStartsAndFoldedInOnceItEnds) {
  EXPECT_EQ(verdict(change_at(kNow + 100, 300), small_show()), kAccepted);
  EXPECT_EQ(verdict(change_at(kNow - 1000, 300), small_show() + "delay_ms = 300"), kAccepted);
  EXPECT_NE(verdict(change_at(kNow - 10, 300), small_show() + "delay_ms = 300"), kAccepted);
  EXPECT_NE(verdict(change_at(kNow - 1000, 300), small_show()), kAccepted);
}

}  // namespace
}  // namespace framelock
