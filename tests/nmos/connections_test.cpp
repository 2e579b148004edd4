// IS-05, and the rules that a connection must keep.
#include "nmos/neighbours.h"
#include "nmos/plant.h"
#include "show/shows.h"

namespace framelock::nmos {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

MATCHER_P2(IsRefused, status, cause, "") {
  *result_listener << arg.status << " " << arg.body;
  return static_cast<int>(arg.status) == status && arg.body.find(cause) != std::string::npos;
}

Json one_leg(const Json& leg) { return with_legs(std::vector<Json>(1, leg)); }

std::string sent_to(const PlantNode& node, std::string_view name) {
  const Stream& stream = node.stream(name);
  const RtpOutput& output = output_of(*node.bay.show(), stream, node.bay.node().id);
  const Address& to = output.layers.at(stream.layer);
  return std::ranges::count(output.switched_off, to) > 0 ? "off" : to.to_string();
}

const RtpInput& taken(const PlantNode& node, std::string_view name) {
  return input_of(*node.bay.show(), node.stream(name));
}

std::vector<std::string> alarms_of(const PlantNode& node) {
  Status status;
  node.bay.report(status);
  std::vector<std::string> texts;
  for (const Alarm& alarm : status.alarms) texts.push_back(alarm.text);
  return texts;
}

Json scheduled(Json body, const std::string& how, const std::string& time) {
  body["activation"] = {{"mode", "activate_scheduled_" + how}, {"requested_time", time}};
  return body;
}

template <class Act>
std::string refusal_of(const Act& act) try {
  act();
  return "";
} catch (const Refusal& refusal) {
  return refusal.what();
}

class NmosSender : public testing::Test {
 protected:
  PlantNode node_{"h/receiver"};
};

TEST_F(NmosSender, MovesOnlyOnceActivated) {
  EXPECT_EQ(node_.patch("world/out1", one_leg(sending_to("239.1.1.1"))).status, 200);
  EXPECT_EQ(sent_to(node_, "world/out1"), "239.20.1.1:5004");
  EXPECT_THAT(node_.disk, IsEmpty());

  const http::Response response = node_.connect("world/out1", {});
  EXPECT_EQ(Json::parse(response.body)["activation"]["activation_time"], time_text(node_.now));
  EXPECT_EQ(sent_to(node_, "world/out1"), "239.1.1.1:5004");
  EXPECT_EQ(node_.get(node_.path("world/out1", "staged"))["activation"]["mode"], nullptr);
  EXPECT_EQ(node_.get(node_.path("world/out1", "active"))["activation"]["mode"], "activate_immediate");
  EXPECT_THAT(
      node_.ask({"GET", node_.path("world/out1", "transportfile")}).body,
      HasSubstr("c=IN IP4 239.1.1.1/16\r\nb=AS:106000\r\na=source-filter: incl IN IP4 239.1.1.1 10.8.0.1"));
}

TEST_F(NmosSender, AutoIsWhatTheShowFileHas) {
  node_.connect("world/out1", one_leg(sending_to("239.1.1.1", 6000)));
  node_.connect("world/out1",
                one_leg({{"destination_ip", "auto"}, {"destination_port", "auto"}, {"source_ip", "auto"}}));
  EXPECT_EQ(sent_to(node_, "world/out1"), "239.20.1.1:5004");
  EXPECT_EQ(node_.get(node_.path("world/out1", "active"))["transport_params"][0]["source_ip"], "10.8.0.1");
}

TEST_F(NmosSender, CannotTakeAnotherStreamsAddress) {
  const std::map<std::string, std::string> users{{"239.20.2.1", "world/out1/sound1"},
                                                 {"239.20.4.2", "layer 2 of world/split"},
                                                 {"239.22.1.1", "is reserved for h/blue"}};
  for (const auto& [group, user] : users)
    EXPECT_THAT(node_.connect("world/out1", one_leg(sending_to(group))), IsRefused(400, user));
  EXPECT_THAT(node_.connect("world/out1", one_leg(sending_to("10.2.1.1", 7001))), IsRefused(400, "h/r1"));
  EXPECT_EQ(node_.get(node_.path("world/out1", "staged"))["transport_params"][0]["destination_ip"],
            "239.20.1.1");
  EXPECT_EQ(sent_to(node_, "world/out1"), "239.20.1.1:5004");
}

TEST_F(NmosSender, FreesItsAddressWhileItIsOff) {
  node_.connect("world/split layer 2", {{"master_enable", false}});
  EXPECT_EQ(sent_to(node_, "world/split layer 2"), "off");
  EXPECT_EQ(sent_to(node_, "world/split layer 1"), "239.20.4.1:5004");
  EXPECT_THAT(node_.connect("world/split layer 1", one_leg(sending_to("239.20.4.2"))),
              IsRefused(400, "layer 2"));
  EXPECT_EQ(node_.connect("world/out1", one_leg(sending_to("239.20.4.2"))).status, 200);
  EXPECT_THAT(node_.connect("world/split layer 2", {{"master_enable", true}}), IsRefused(400, "world/out1"));
}

TEST_F(NmosSender, KeepsRoomForRtcp) {
  PlantNode node("h/receiver", replaced(replaced(kPlant, R"(rtp.to = "239.20.1.1:5004")",
                                                 R"(rtp = { to = "239.20.1.1:5004", sdp = "a" })"),
                                        R"(channel_order = "51")", R"(sdp = "a")"));
  EXPECT_THAT(node.connect("world/out1", one_leg(sending_to("239.1.1.1", 6001))),
              IsRefused(400, "even ports"));
  EXPECT_THAT(node.connect("world/out1/data", one_leg(sending_to("239.20.1.1", 5005))),
              IsRefused(400, "RTCP"));
}

TEST_F(NmosSender, ABulkRequestCanSwapTwoAndAnswersForEach) {
  const auto bulk = [&](const std::vector<std::pair<std::string, std::string>>& moves) {
    Json body;
    for (const auto& [name, group] : moves) {
      Json params = one_leg(sending_to(group));
      params["activation"]["mode"] = "activate_immediate";
      body.push_back({{"id", name.empty() ? "unknown" : node_.stream(name).id}, {"params", params}});
    }
    std::vector<int> codes;
    for (const Json& result :
         Json::parse(node_.ask({"POST", "/x-nmos/connection/v1.1/bulk/senders", {}, body.dump()}).body))
      codes.push_back(result["code"]);
    return codes;
  };
  // The second is refused and stays, so the first has nowhere to go.
  EXPECT_THAT(bulk({{"world/out1", "239.20.3.1"}, {"world/out1/data", "239.20.2.1"}}), ElementsAre(400, 400));
  EXPECT_THAT(bulk({{"world/out1", "239.20.3.1"}, {"", "239.1.1.1"}, {"world/out1/data", "239.20.1.1"}}),
              ElementsAre(200, 404, 200));
  EXPECT_EQ(sent_to(node_, "world/out1"), "239.20.3.1:5004");
  EXPECT_EQ(sent_to(node_, "world/out1/data"), "239.20.1.1:5004");
}

TEST_F(NmosSender, AScheduledActivationLocksItUntilItsTime) {
  for (const std::string how : {"absolute", "relative"}) {
    PlantNode node("h/receiver");
    const std::string time = how == "absolute" ? time_text(node.now + 2s) : "2:0";
    EXPECT_EQ(node.patch("world/out1", scheduled(one_leg(sending_to("239.1.1.1")), how, time)).status, 202);
    EXPECT_THAT(node.patch("world/out1", {{"master_enable", false}}), IsRefused(423, "scheduled"));
    node.bay.poll(node.now + 1990ms);
    EXPECT_EQ(sent_to(node, "world/out1"), "239.20.1.1:5004");
    node.bay.poll(node.bay.due().value());
    EXPECT_EQ(sent_to(node, "world/out1"), "239.1.1.1:5004");
    EXPECT_EQ(node.get(node.path("world/out1", "active"))["activation"]["requested_time"], time);
  }
}

TEST_F(NmosSender, AScheduledActivationCanBeCancelled) {
  node_.patch("world/out1", scheduled(one_leg(sending_to("239.1.1.1")), "relative", "1:0"));
  EXPECT_EQ(node_.patch("world/out1", {{"activation", {{"mode", nullptr}}}}).status, 200);
  node_.bay.poll(node_.now + 2s);
  EXPECT_EQ(sent_to(node_, "world/out1"), "239.20.1.1:5004");
}

TEST_F(NmosSender, AScheduledActivationIsJudgedAgainAtItsTime) {
  node_.patch("world/out1", scheduled(one_leg(sending_to("239.1.1.1")), "relative", "1:0"));
  node_.connect("world/out1/data", one_leg(sending_to("239.1.1.1")));
  node_.bay.poll(node_.now + 2s);
  EXPECT_EQ(sent_to(node_, "world/out1"), "239.20.1.1:5004");
  EXPECT_THAT(alarms_of(node_), ElementsAre(HasSubstr("was not made")));
}

TEST_F(NmosSender, RefusesWhatIsMalformedAndStagesNoneOfIt) {
  const Json before = node_.get(node_.path("world/out1", "staged"));
  const std::vector<std::string> bodies{
      "",
      "[]",
      "null",
      R"({"bad":1})",
      R"({"master_enable":0})",
      R"({"receiver_id":"x"})",
      R"({"sender_id":null})",
      R"({"transport_params":[]})",
      R"({"transport_params":[{},{}]})",
      R"({"transport_params":[{"fec_enabled":true}]})",
      R"({"transport_params":[{"destination_port":65536}]})",
      R"({"transport_params":[{"destination_port":1.5}]})",
      R"({"transport_params":[{"destination_ip":"::1"}]})",
      R"({"transport_params":[{"destination_ip":"0.0.0.0"}]})",
      R"({"transport_params":[{"source_ip":"10.9.9.9"}]})",
      R"({"master_enable":false,"activation":{}})",
      R"({"activation":{"mode":"activate_scheduled_relative"}})",
      R"({"activation":{"mode":"activate_scheduled_relative","requested_time":"9999999999:0"}})",
      R"({"master_enable":)" + std::string(100'000, '[') + std::string(100'000, ']') + "}"};
  for (const std::string& body : bodies)
    EXPECT_EQ(node_.ask({"PATCH", node_.path("world/out1", "staged"), {}, body}).status, 400)
        << body.substr(0, 99);
  EXPECT_EQ(node_.get(node_.path("world/out1", "staged")), before);
}

TEST_F(NmosSender, DoesNotMoveUnlessThatIsSaved) {
  node_.is_disk_full = true;
  EXPECT_THAT(node_.connect("world/out1", one_leg(sending_to("239.1.1.1"))), IsRefused(500, "no space"));
  EXPECT_EQ(sent_to(node_, "world/out1"), "239.20.1.1:5004");
}

TEST_F(NmosSender, OutlastsARestartAReloadAndARename) {
  node_.connect("world/out1", one_leg(sending_to("239.1.1.1")));
  const std::string renamed = replaced(kPlant, R"(name = "out1")", "name = \"main\"\nid = \"out1\"");
  PlantNode restarted("h/receiver", renamed);
  restarted.bay.restore(node_.disk);
  const std::string id = node_.stream("world/out1").id;
  node_.bay.reload(parse_show(renamed), two_networks());
  for (const PlantNode* node : {&node_, &restarted}) {
    EXPECT_EQ(sent_to(*node, "world/main"), "239.1.1.1:5004");
    EXPECT_EQ(node->stream("world/main").id, id);
  }
}

TEST_F(NmosSender, GivesWayToAnEditOfTheShowFile) {
  node_.connect("world/out1", one_leg(sending_to("239.1.1.1")));
  const std::map<std::string, std::string> outcomes{{"239.20.1.1", "239.1.1.1:5004"}, {"239.20.3.1", "off"}};
  for (const auto& [edited, outcome] : outcomes) {
    const std::string text = replaced(kPlant, edited, "239.1.1.1");
    PlantNode restarted("h/receiver", text);
    restarted.bay.restore(node_.disk);
    PlantNode reloaded("h/receiver");
    reloaded.bay.restore(node_.disk);
    reloaded.bay.reload(parse_show(text), two_networks());
    for (const PlantNode* node : {&reloaded, &restarted}) {
      EXPECT_EQ(sent_to(*node, "world/out1"), outcome);
      EXPECT_EQ(alarms_of(*node).size(), outcome == "off" ? 1 : 0);
      EXPECT_EQ(node->disk.find("world/out1") != std::string::npos, outcome == "off");
    }
  }
}

TEST_F(NmosSender, ThatGaveWayKeepsItsAlarmThroughARestartUntilItIsConnected) {
  node_.connect("world/out1", one_leg(sending_to("239.1.1.1")));
  const std::string text = replaced(kPlant, "239.20.3.1", "239.1.1.1");
  node_.bay.reload(parse_show(text), two_networks());
  PlantNode restarted("h/receiver", text);
  restarted.bay.restore(node_.disk);
  EXPECT_THAT(alarms_of(restarted), ElementsAre(HasSubstr("already sends world/out1/data")));
  restarted.connect("world/out1", {{"master_enable", true}});
  EXPECT_THAT(alarms_of(restarted), IsEmpty());
}

TEST_F(NmosSender, TakesNothingFromARecordOfAnotherVersion) {
  node_.connect("world/out1", one_leg(sending_to("239.1.1.1")));
  PlantNode restarted("h/receiver");
  EXPECT_THROW(restarted.bay.restore(replaced(node_.disk, R"("format": 1)", R"("format": 2)")), Refusal);
  EXPECT_EQ(restarted.bay.record(), PlantNode("h/receiver").bay.record());
  EXPECT_THAT(restarted.disk, IsEmpty());
}

TEST_F(NmosSender, AConnectionOutlastsDamageToItsOwnEntry) {
  node_.connect("world/out1", one_leg(sending_to("239.1.1.1")));
  const auto restored_from = [](const std::string& record) {
    PlantNode restarted("h/receiver", parse_show(kPlant));
    refusal_of([&] { restarted.bay.restore(record); });
    return sent_to(restarted, "world/out1");
  };
  ASSERT_EQ(restored_from(node_.disk), "239.1.1.1:5004");
  std::string damaged = node_.disk;
  damaged.at(damaged.find("239.1.1.1")) ^= 1;
  EXPECT_EQ(restored_from(damaged), "239.1.1.1:5004");
}

TEST_F(NmosSender, ADamagedByteCostsNoConnection) {
  const std::array<std::array<std::string, 2>, 2> moves{
      {{"world/out1", "239.1.1.1"}, {"world/out1/data", "239.1.1.2"}}};
  for (const auto& [name, to] : moves) node_.connect(name, one_leg(sending_to(to)));
  const ShowPtr show = parse_show(kPlant);
  for (std::size_t place = 0; place < node_.disk.size(); ++place) {
    std::string record = node_.disk;
    record[place] ^= 1;
    if (record.find(R"("format": 0)") != std::string::npos) continue;  // That of another version.
    PlantNode restarted("h/receiver", show);
    const bool is_told = !refusal_of([&] { restarted.bay.restore(record); }).empty();
    for (const auto& [name, to] : moves) ASSERT_EQ(sent_to(restarted, name), to + ":5004") << record;
    ASSERT_TRUE(!is_told || restarted.disk.empty());
  }
}

TEST_F(NmosSender, ARecordThatIsCutShortIsToldOfAndNeverMovesAStreamElsewhere) {
  node_.connect("world/out1", one_leg(sending_to("239.1.1.1")));
  node_.connect("world/out1/data", one_leg(sending_to("239.1.1.2")));
  const ShowPtr show = parse_show(kPlant);
  for (std::size_t length = 1; length <= node_.disk.rfind('}'); ++length) {
    PlantNode restarted("h/receiver", show);
    ASSERT_THROW(restarted.bay.restore(node_.disk.substr(0, length)), Refusal) << length;
    ASSERT_THAT(sent_to(restarted, "world/out1"), testing::AnyOf("239.20.1.1:5004", "239.1.1.1:5004"));
    ASSERT_THAT(sent_to(restarted, "world/out1/data"), testing::AnyOf("239.20.3.1:5004", "239.1.1.2:5004"));
    ASSERT_THAT(restarted.disk, IsEmpty());
  }
}

TEST_F(NmosSender, AScheduledActivationOutlastsARestartAndSoDoesItsCancel) {
  node_.patch("world/out1", scheduled(one_leg(sending_to("239.1.1.1")), "relative", "8:0"));
  PlantNode restarted("h/receiver");
  restarted.bay.restore(node_.disk);
  EXPECT_EQ(restarted.bay.due(), node_.now + 8s);
  EXPECT_EQ(sent_to(restarted, "world/out1"), "239.20.1.1:5004");
  restarted.bay.poll(node_.now + 1h);
  EXPECT_EQ(sent_to(restarted, "world/out1"), "239.1.1.1:5004");

  node_.patch("world/out1", {{"activation", {{"mode", nullptr}}}});
  for (const PlantNode* node : {&node_, &restarted}) {
    PlantNode again("h/receiver");
    again.bay.restore(node->disk);
    EXPECT_EQ(again.bay.due(), std::nullopt);
    EXPECT_EQ(sent_to(again, "world/out1"), sent_to(*node, "world/out1"));
  }
}

TEST_F(NmosSender, ActivationsThatWereMissedAreMadeInTheOrderOfTheirTimes) {
  ASSERT_EQ(node_.patch("world/out1", scheduled(one_leg(sending_to("239.1.1.1")), "relative", "9:0")).status,
            202);
  ASSERT_EQ(
      node_.patch("world/out1/data", scheduled(one_leg(sending_to("239.1.1.1")), "relative", "8:0")).status,
      202);
  PlantNode restarted("h/receiver");
  restarted.bay.restore(node_.disk);
  restarted.bay.poll(node_.now + 1h);
  EXPECT_EQ(sent_to(restarted, "world/out1/data"), "239.1.1.1:5004");
  EXPECT_EQ(sent_to(restarted, "world/out1"), "239.20.1.1:5004");
}

TEST_F(NmosSender, AScheduledActivationIsMadeOnAFullDiskAndSavedLater) {
  node_.patch("world/out1", scheduled(one_leg(sending_to("239.1.1.1")), "relative", "8:0"));
  node_.is_disk_full = true;
  node_.bay.poll(node_.now + 8s);
  EXPECT_EQ(sent_to(node_, "world/out1"), "239.1.1.1:5004");
  EXPECT_THAT(alarms_of(node_), ElementsAre("no space"));
  node_.is_disk_full = false;
  node_.bay.save();
  EXPECT_EQ(node_.disk, node_.bay.record());
  EXPECT_THAT(alarms_of(node_), IsEmpty());
}

TEST_F(NmosSender, SchedulesAndCancelsNothingUnlessThatIsSaved) {
  const Json move = scheduled(one_leg(sending_to("239.1.1.1")), "relative", "8:0");
  EXPECT_EQ(node_.patch("world/out1", move).status, 202);
  node_.is_disk_full = true;
  EXPECT_THAT(node_.patch("world/out1", {{"activation", {{"mode", nullptr}}}}), IsRefused(500, "no space"));
  EXPECT_THAT(node_.patch("world/out1/data", scheduled({}, "relative", "1:0")), IsRefused(500, "no space"));
  EXPECT_GT(node_.bay.due(), node_.now + 7s);
}

TEST_F(NmosSender, AScheduledActivationIsDroppedWithAnAlarmIfTheFileMovesItsStream) {
  node_.patch("world/out1", scheduled(one_leg(sending_to("239.1.1.1")), "relative", "8:0"));
  node_.bay.reload(parse_show(replaced(kPlant, "239.20.1.1", "239.20.1.9")), two_networks());
  EXPECT_EQ(node_.bay.due(), std::nullopt);
  EXPECT_THAT(alarms_of(node_), ElementsAre(HasSubstr("was dropped")));
}

TEST(NmosDestinations, AConnectionFollowsItsEntryWhenAnEarlierOneGoes) {
  PlantNode node("h/receiver", replaced(kPlant, R"(rtp.to = "239.20.1.1:5004")",
                                        R"(rtp = [{ to = "239.20.1.9:5004" }, { to = "239.20.1.1:5004" }])"));
  node.connect("world/out1", {{"master_enable", false}});
  node.connect("world/out1 copy 2", one_leg(sending_to("239.1.1.1")));
  PlantNode restarted("h/receiver");
  restarted.bay.restore(node.disk);
  node.bay.reload(parse_show(kPlant), two_networks());
  EXPECT_EQ(sent_to(node, "world/out1"), "239.1.1.1:5004");
  EXPECT_EQ(sent_to(restarted, "world/out1"), "239.1.1.1:5004");
}

TEST(NmosDestinations, TwoSourcesOfOneGroupCanEachBeConnected) {
  PlantNode node(
      "h/receiver",
      replaced(
          kPlant, R"(rtp.to = "239.20.1.1:5004")",
          R"(rtp = [{ to = "232.1.1.1:5004", from = "10.8.0.1" }, { to = "232.1.1.1:5004", from = "10.9.0.1" }])"));
  EXPECT_EQ(node.connect("world/out1 copy 2", {{"master_enable", false}}).status, 200);
  node.bay.reload(node.bay.show(), two_networks());
  EXPECT_EQ(sent_to(node, "world/out1"), "232.1.1.1:5004");
}

TEST_F(NmosSender, CannotTakeAnAddressThatAnotherReceiverHasOrIsToHave) {
  PlantNode red("h/red");
  red.connect("safe/out1", with_legs({sending_to("239.1.1.1"), sending_to("239.1.1.2")}));
  red.patch("safe/out1", scheduled(with_legs({sending_to("239.1.1.3"), Json::object()}), "relative", "8:0"));
  node_.elsewhere.sent = read_sent(red.ask({"GET", kSentPath}).body, id_of("h/red"));
  for (const char* group : {"239.1.1.1", "239.1.1.2", "239.1.1.3"})
    EXPECT_THAT(node_.connect("world/out1", one_leg(sending_to(group))),
                IsRefused(400, "h/red already sends"));
  EXPECT_EQ(node_.connect("world/out1", one_leg(sending_to("239.1.1.4"))).status, 200);
}

TEST_F(NmosSender, TakesNoNewAddressWhileAnotherReceiverIsSilent) {
  node_.connect("world/out1", one_leg(sending_to("239.1.1.1")));
  node_.elsewhere.silent = {id_of("h/blue")};
  const Json elsewhere = one_leg(sending_to("239.1.1.2"));
  EXPECT_THAT(node_.connect("world/out1", elsewhere), IsRefused(503, "h/blue does not answer"));
  EXPECT_THAT(node_.patch("world/out1", scheduled(elsewhere, "relative", "8:0")),
              IsRefused(503, "239.1.1.2"));
  EXPECT_EQ(node_.bay.due(), std::nullopt);
  EXPECT_EQ(sent_to(node_, "world/out1"), "239.1.1.1:5004");

  EXPECT_EQ(node_.connect("world/out1", {{"master_enable", false}}).status, 200);
  EXPECT_THAT(node_.connect("world/out1", {{"master_enable", true}}), IsRefused(503, "239.1.1.1"));
  Json back = one_leg(sending_to("239.20.1.1"));
  back["master_enable"] = true;
  EXPECT_EQ(node_.connect("world/out1", back).status, 200) << "the show file's address";
}

TEST_F(NmosSender, SwapsItsOwnAddressesWhileAnotherReceiverIsSilent) {
  node_.connect("world/out1", one_leg(sending_to("239.1.1.1")));
  node_.connect("world/out1/data", one_leg(sending_to("239.1.1.2")));
  const auto move = [&](const char* name, const char* group) {
    Json body = one_leg(sending_to(group));
    body["activation"]["mode"] = "activate_immediate";
    return PatchBay::Patch{node_.stream(name).id, body};
  };
  const Elsewhere silent{.silent = {id_of("h/red")}};
  node_.bay.patch({move("world/out1", "239.1.1.2"), move("world/out1/data", "239.1.1.1")}, node_.now += 1s,
                  silent);
  EXPECT_EQ(sent_to(node_, "world/out1"), "239.1.1.2:5004");
  // The one that is refused stays where the other was to go.
  node_.bay.patch({move("world/out1", "239.1.1.1"), move("world/out1/data", "239.1.1.3")}, node_.now += 1s,
                  silent);
  EXPECT_EQ(sent_to(node_, "world/out1"), "239.1.1.2:5004");
  EXPECT_EQ(sent_to(node_, "world/out1/data"), "239.1.1.1:5004");
}

std::string with_ranges(const std::string& text, const std::string& host, const std::string& ranges) {
  return replaced(text, host + R"(:8090")", host + R"(:8090", nmos.ranges = )" + ranges);
}

TEST(NmosRanges, AreTheirReceiversAndItsTwinsWhoeverIsSilent) {
  const std::string text = with_ranges(kPlant, "10.2.1.6", R"(["239.1.2.0/23", "10.8.0.77"])");
  PlantNode red("h/red", text);
  red.elsewhere.silent = {id_of("h/receiver")};
  EXPECT_EQ(red.connect("safe/out1", with_legs({sending_to("239.1.3.255"), sending_to("10.8.0.77")})).status,
            200);
  EXPECT_THAT(red.connect("safe/out1", with_legs({sending_to("239.1.4.0"), sending_to("10.8.0.77")})),
              IsRefused(503, "239.1.4.0"));
  PlantNode other("h/receiver", text);
  EXPECT_THAT(other.connect("world/out1", one_leg(sending_to("239.1.2.0"))),
              IsRefused(400, "reserved for h/blue"));
}

TEST(NmosRanges, ANewOneEndsAnotherReceiversConnectionThere) {
  PlantNode node("h/receiver");
  node.connect("world/out1", one_leg(sending_to("239.1.1.1")));
  node.bay.reload(parse_show(with_ranges(kPlant, "10.2.1.5", R"("239.1.0.0/16")")), two_networks());
  EXPECT_EQ(sent_to(node, "world/out1"), "off");
  EXPECT_THAT(alarms_of(node), ElementsAre(HasSubstr("reserved for h/red")));
}

TEST(NmosRanges, MustBeWellFormedAndHoldNothingOfAnotherReceivers) {
  const std::string reds = with_ranges(kPlant, "10.2.1.5", R"("239.1.0.0/16")");
  for (const auto& [ranges, complaint] :
       {std::pair(R"("239.0.0.0/33")", "a range is needed"),
        {R"("239.2.0.0/")", "a range is needed"},
        {R"("239.2.0.0/16x")", "a range is needed"},
        {R"("plant/8")", "a range is needed"},
        {R"("239.1.7.0/24")", "overlaps a range of h/receiver"},
        {R"("239.21.0.0/16")", "239.21.1.1:5004 is in the `nmos.ranges`"}}) {
    const std::string text = with_ranges(reds, "10.2.1.4", ranges);
    EXPECT_THAT([&] { parse_show(text); }, testing::ThrowsMessage<std::exception>(HasSubstr(complaint)));
  }
}

TEST_F(NmosSender, IsToldThatAnotherReceiversAddressInTheShowFileIsReservedUnlessItIsInUse) {
  PlantNode red("h/red");
  for (const bool is_on : {true, false}) {
    red.connect("safe/out1", {{"master_enable", is_on}});
    node_.elsewhere.sent = read_sent(red.ask({"GET", kSentPath}).body, id_of("h/red"));
    EXPECT_THAT(node_.connect("world/out1", one_leg(sending_to("239.21.1.1"))),
                IsRefused(400, is_on ? "h/red already sends" : "is reserved for h/red"));
  }
}

TEST(NmosSource, ThatIsAGuessTiesNoGroupToItsNetwork) {
  for (const bool is_guess : {false, true}) {
    PlantNode node("h/receiver");
    Machine machine = two_networks();
    machine.is_route_a_guess = [&](const Address&) { return is_guess; };
    node.bay.reload(parse_show(kPlant), machine);
    node.connect("world/out1", one_leg(sending_to("239.1.1.1")));
    EXPECT_EQ(output_of(*node.bay.show(), node.stream("world/out1"), id_of("h/receiver")).from.has_value(),
              !is_guess);
  }
}

TEST_F(NmosSender, OfTwoReceiversAtOneAddressTheEarlierGivesWayAndItsTwinFollows) {
  PlantNode red("h/red");
  PlantNode blue("h/blue");
  red.connect("safe/out1", with_legs({sending_to("239.1.1.1"), sending_to("239.1.1.2")}));
  blue.bay.follow(red.bay.record());
  node_.now += 1s;
  node_.connect("world/out1", one_leg(sending_to("239.1.1.1")));
  node_.bay.hear(read_sent(red.ask({"GET", kSentPath}).body, id_of("h/red")));
  red.bay.hear(read_sent(node_.ask({"GET", kSentPath}).body, id_of("h/receiver")));
  red.bay.follow(blue.bay.record());
  blue.bay.follow(red.disk);
  EXPECT_EQ(sent_to(node_, "world/out1"), "239.1.1.1:5004");
  EXPECT_EQ(sent_to(red, "safe/out1"), "off");
  EXPECT_EQ(sent_to(blue, "safe/out1"), "239.1.1.2:5004");
  EXPECT_THAT(alarms_of(blue), ElementsAre(HasSubstr("h/receiver already sends world/out1")));
}

std::vector<SentStream> sent_by(PlantNode& node) {
  return read_sent(node.ask({"GET", kSentPath}).body, node.bay.node().id);
}

TEST_F(NmosSender, GivesNoWayToATwinWithOldNews) {
  PlantNode red("h/red");
  PlantNode blue("h/blue");
  node_.connect("world/out1", one_leg(sending_to("239.1.1.1")));
  red.now = blue.now += 1s;
  red.connect("safe/out1", with_legs({sending_to("239.1.1.1"), sending_to("239.1.1.2")}));
  blue.bay.follow(red.bay.record());
  blue.connect("safe/out1", with_legs({sending_to("239.1.1.3"), sending_to("239.1.1.2")}));
  const auto hear = [&](const NeighboursAnswers& answers) {
    node_.bay.hear(pooled(*node_.bay.show(), answers));
  };
  hear({{id_of("h/red"), sent_by(red)}, {id_of("h/blue"), sent_by(blue)}});
  EXPECT_EQ(sent_to(node_, "world/out1"), "239.1.1.1:5004");
  hear({{id_of("h/red"), sent_by(red)}});
  EXPECT_EQ(sent_to(node_, "world/out1"), "off");
}

TEST_F(NmosSender, ABookingWhoseAddressWasGivenAwayMeanwhileLeavesTheStreamWhereItWas) {
  for (const bool hears_in_time : {true, false}) {
    PlantNode away("h/receiver");
    PlantNode red("h/red");
    away.connect("world/out1", one_leg(sending_to("239.1.1.9")));
    away.patch("world/out1", scheduled(one_leg(sending_to("239.1.1.1")), "relative", "8:0"));
    red.now += 1s;
    red.connect("safe/out1", with_legs({sending_to("239.1.1.1"), sending_to("239.1.1.2")}));
    if (hears_in_time) away.bay.hear(sent_by(red));
    away.bay.poll(away.now += 9s);
    EXPECT_EQ(sent_to(away, "world/out1"), hears_in_time ? "239.1.1.9:5004" : "239.1.1.1:5004");
    red.bay.hear(sent_by(away));
    away.bay.hear(sent_by(red));
    EXPECT_EQ(sent_to(away, "world/out1"), "239.1.1.9:5004");
    EXPECT_EQ(sent_to(red, "safe/out1"), "239.1.1.1:5004");
    EXPECT_THAT(alarms_of(away), ElementsAre(HasSubstr("was not made")));
  }
}

TEST_F(NmosSender, ABookingOfAnAddressThatHasJustBeenLeftIsNotJudgedByOlderNews) {
  PlantNode red("h/red");
  red.connect("safe/out1", with_legs({sending_to("239.1.1.1"), sending_to("239.1.1.2")}));
  node_.bay.hear(sent_by(red));
  red.connect("safe/out1", with_legs({sending_to("239.1.1.3"), sending_to("239.1.1.2")}));
  node_.elsewhere.sent = sent_by(red);
  ASSERT_EQ(node_.patch("world/out1", scheduled(one_leg(sending_to("239.1.1.1")), "relative", "1:0")).status,
            202);
  node_.bay.poll(node_.now += 2s);
  EXPECT_EQ(sent_to(node_, "world/out1"), "239.1.1.1:5004");
}

TEST_F(NmosSender, OneThatABookingMovedBeforeItsAddressWasGivenAwayGoesBackToNoOldOne) {
  PlantNode red("h/red");
  node_.connect("world/out1", one_leg(sending_to("239.1.1.9")));
  node_.patch("world/out1", scheduled(one_leg(sending_to("239.1.1.1")), "relative", "8:0"));
  node_.bay.poll(node_.now += 9s);
  red.now += 1h;
  red.connect("safe/out1", with_legs({sending_to("239.1.1.1"), sending_to("239.1.1.2")}));
  node_.bay.hear(sent_by(red));
  EXPECT_EQ(sent_to(node_, "world/out1"), "off");
}

TEST(NmosTwins, AConnectionStaysWhenItsSourceIsWrittenInForANewTwin) {
  const std::string twins = replaced(kPlant, "10.8.0.5", "10.8.0.1");
  const std::string alone = replaced(
      replaced(twins, R"(, from = "10.8.0.1", twin = { to = "239.22.1.1:5004", from = "10.9.0.6" })", ""),
      R"(twin_of = "red", )", "");
  for (const std::string& text : {twins, kPlant}) {
    PlantNode red("h/red", alone);
    red.connect("safe/out1", one_leg(sending_to("239.1.1.1")));
    red.bay.reload(parse_show(text), two_networks());
    EXPECT_EQ(sent_to(red, "safe/out1"), text == twins ? "239.1.1.1:5004" : "239.21.1.1:5004");
  }
}

class NmosTwinSchedule : public testing::Test {
 protected:
  /// Their clocks are an hour apart.
  NmosTwinSchedule() {
    blue_.now += 1h;
    red_.patch("safe/out1",
               scheduled(with_legs({sending_to("239.1.1.1"), sending_to("239.1.1.2")}), "relative", "8:0"));
    tell(red_, blue_);
  }
  static void tell(PlantNode& from, PlantNode& to) {
    to.bay.follow(from.ask({"GET", kRecordPath}).body, to.now);
  }

  PlantNode red_{"h/red"};
  PlantNode blue_{"h/blue"};
};

TEST_F(NmosTwinSchedule, TheOtherTwinMakesItAloneAtItsTime) {
  blue_.bay.poll(blue_.now + 7900ms);
  EXPECT_EQ(sent_to(blue_, "safe/out1"), "239.22.1.1:5004");
  blue_.bay.poll(blue_.now + 8s);
  EXPECT_EQ(sent_to(blue_, "safe/out1"), "239.1.1.2:5004");
  tell(red_, blue_);
  EXPECT_EQ(blue_.bay.due(), std::nullopt);
}

TEST_F(NmosTwinSchedule, EitherTwinCancelsIt) {
  EXPECT_EQ(blue_.patch("safe/out1", {{"activation", {{"mode", nullptr}}}}).status, 200);
  tell(red_, blue_);
  tell(blue_, red_);
  EXPECT_EQ(red_.bay.due(), std::nullopt);
  EXPECT_EQ(blue_.bay.due(), std::nullopt);
}

TEST_F(NmosTwinSchedule, ATwinThatMissedTheCancelGoesBack) {
  red_.patch("safe/out1", {{"activation", {{"mode", nullptr}}}});
  blue_.bay.poll(blue_.now += 9s);
  tell(blue_, red_);
  tell(red_, blue_);
  EXPECT_EQ(sent_to(red_, "safe/out1"), "239.21.1.1:5004");
  EXPECT_EQ(sent_to(blue_, "safe/out1"), "239.22.1.1:5004");
}

TEST_F(NmosTwinSchedule, ATwinThatMakesItLateUndoesNoLaterConnection) {
  red_.bay.poll(red_.now += 9s);
  red_.connect("safe/out1", with_legs({sending_to("239.1.1.3"), sending_to("239.1.1.4")}));
  blue_.bay.poll(blue_.now += 1h);
  tell(blue_, red_);
  tell(red_, blue_);
  EXPECT_EQ(sent_to(red_, "safe/out1"), "239.1.1.3:5004");
  EXPECT_EQ(sent_to(blue_, "safe/out1"), "239.1.1.4:5004");
}

TEST(NmosTwins, TheSurvivorKeepsItsLegWhenTheOtherIsTakenOut) {
  PlantNode red("h/red");
  red.connect("safe/out1", with_legs({sending_to("239.1.1.1"), sending_to("239.1.1.2")}));
  const std::string alone = replaced(kPlant, R"(, twin = { to = "239.22.1.1:5004", from = "10.9.0.6" })", "");
  red.bay.reload(parse_show(replaced(alone, R"(twin_of = "red", )", "")), two_networks());
  EXPECT_EQ(sent_to(red, "safe/out1"), "239.1.1.1:5004");
}

TEST(NmosTwins, EachSendsItsLegOfTheLaterConnection) {
  PlantNode red("h/red");
  PlantNode blue("h/blue");
  red.now += 1h;
  EXPECT_EQ(red.connect("safe/out1", with_legs({sending_to("239.1.1.1"), sending_to("239.1.1.2")})).status,
            200);
  blue.bay.follow(red.ask({"GET", kRecordPath}).body);
  EXPECT_EQ(sent_to(red, "safe/out1"), "239.1.1.1:5004");
  EXPECT_EQ(sent_to(blue, "safe/out1"), "239.1.1.2:5004");
  EXPECT_THAT(blue.disk, HasSubstr("239.1.1.2"));
  EXPECT_THAT(blue.ask({"GET", blue.path("safe/out1", "transportfile")}).body,
              testing::ContainsRegex("group:DUP primary secondary.*239.1.1.1 10.8.0.5.*239.1.1.2 10.9.0.6"));

  // Its clock is an hour behind, and its word is the later all the same.
  blue.connect("safe/out1", with_legs({{{"rtp_enabled", false}}, Json::object()}));
  blue.bay.follow(red.bay.record());
  red.bay.follow(blue.bay.record());
  EXPECT_EQ(sent_to(red, "safe/out1"), "off");
  EXPECT_EQ(red.bay.record(), blue.bay.record());
}

TEST(NmosTwins, AScheduledActivationKeepsItsTimeAndStandsWhateverTheTwinsClockSays) {
  PlantNode red("h/red");
  PlantNode blue("h/blue");
  red.now += 1h;
  red.connect("safe/out1", with_legs({sending_to("239.1.1.1"), sending_to("239.1.1.2")}));
  blue.bay.follow(red.bay.record());
  blue.patch("safe/out1", scheduled({{"master_enable", false}}, "relative", "1:0"));
  blue.bay.poll(blue.now + 1s);
  EXPECT_EQ(sent_to(blue, "safe/out1"), "off");
  blue.bay.follow(red.bay.record());
  EXPECT_EQ(sent_to(blue, "safe/out1"), "off");
}

class NmosInput : public testing::Test {
 protected:
  PlantNode node_{"v1"};
};

TEST_F(NmosInput, FollowsAnSdpFileWithOneLeg) {
  EXPECT_EQ(node_.connect("v1/xs", with_sdp(kXsSdp)).status, 200);
  EXPECT_EQ(taken(node_, "v1/xs").listen.to_string(), "232.1.1.1:6000");
  EXPECT_EQ(taken(node_, "v1/xs").sender, ip("10.8.0.9"));
  EXPECT_EQ(taken(node_, "v1/xs").legs(), 1);
}

TEST_F(NmosInput, TakesBothLegsOfATwinsOwnSdpFile) {
  PlantNode red("h/red");
  EXPECT_EQ(
      node_.connect("v1/xs", with_sdp(red.ask({"GET", red.path("safe/out1", "transportfile")}).body)).status,
      200);
  EXPECT_EQ(taken(node_, "v1/xs").listen.to_string(), "239.21.1.1:5004");
  EXPECT_EQ(taken(node_, "v1/xs").second_leg,
            (SecondLeg{ip("239.22.1.1").plus(5004), "blue", ip("10.9.0.6")}));
}

TEST_F(NmosInput, TakesTwoSourcesOfOneGroupAsLegs) {
  node_.connect("v1/xs", with_sdp(replaced(kXsSdp, "232.1.1.1 10.8.0.9", "232.1.1.1 10.8.0.9 10.9.0.9") +
                                  "a=ssrc-group:DUP 1 2\n"));
  EXPECT_EQ(taken(node_, "v1/xs").second_leg,
            (SecondLeg{ip("232.1.1.1").plus(6000), "blue", ip("10.9.0.9")}));
}

TEST_F(NmosInput, RefusesAFormatThatIsNotItsCameras) {
  const std::map<std::string, std::string> changes{{"jxsv", "raw"},
                                                   {"width=1920", "width=1280"},
                                                   {"height=1080", "height=720"},
                                                   {"interlace; ", ""},
                                                   {"depth=10", "depth=8"},
                                                   {"4:2:2", "4:4:4"},
                                                   {"rate=25", "rate=50"},
                                                   {"BT709", "BT2020"},
                                                   {"TCS=SDR", "TCS=HLG"},
                                                   {"packetmode=0", "RANGE=FULL"},
                                                   {"RTP/AVP", "RTP/SAVP"}};
  for (const auto& [from, to] : changes)
    EXPECT_THAT(node_.patch("v1/xs", with_sdp(replaced(kXsSdp, from, to))), IsRefused(400, "another format"))
        << to;
  EXPECT_THAT(node_.patch("v1/xs/data", with_sdp(kXsSdp)), IsRefused(400, "video/smpte291"));
}

TEST_F(NmosInput, FindsItsSoundAmongOtherMedia) {
  const std::string sdp =
      kXsSdp + "m=audio 6002 RTP/AVP 97\nc=IN IP4 10.9.0.1\na=rtpmap:97 L24/48000/2\na=mediaclk:direct=77\n";
  EXPECT_EQ(node_.connect("v1/xs/sound", with_sdp(sdp)).status, 200);
  EXPECT_EQ(taken(node_, "v1/xs/sound").listen.to_string(), "10.9.0.1:6002");
  EXPECT_EQ(taken(node_, "v1/xs/sound").media_clock_offset, 77);
  EXPECT_THAT(node_.patch("v1/xs/sound", with_sdp(replaced(sdp, "48000/2", "48000/8"))),
              IsRefused(400, "format"));
  EXPECT_THAT(node_.patch("v1/xs/sound", with_sdp(replaced(sdp, "10.9.0.1", "10.7.7.7"))),
              IsRefused(400, "interface_ip"));
}

TEST_F(NmosInput, StaysWhereItIsWhenItsFormatIsChanged) {
  node_.connect("v1/xs/sound",
                with_sdp("v=0\nm=audio 6002 RTP/AVP 97\nc=IN IP4 239.1.1.1\na=rtpmap:97 L24/48000/2\n"));
  node_.bay.reload(parse_show(replaced(kPlant, "L24/48000/2", "L16/48000/2")), two_networks());
  EXPECT_EQ(taken(node_, "v1/xs/sound").listen.to_string(), "239.1.1.1:6002");
  EXPECT_EQ(node_.connect("v1/xs/sound", {}).status, 200);
}

TEST_F(NmosInput, SharesAGroupOnlyForASourceOfItsOwn) {
  const auto join = [&](const char* name, const Json& source) {
    return node_.connect(name, one_leg({{"multicast_ip", "232.1.1.1"}, {"source_ip", source}}));
  };
  EXPECT_EQ(join("v1/xs/sound", "10.8.0.9").status, 200);
  EXPECT_THAT(join("v1/xs/data", nullptr), IsRefused(400, "v1/xs/sound already comes in"));
  EXPECT_THAT(join("v1/xs/data", "10.8.0.9"), IsRefused(400, "v1/xs/sound already comes in"));
  EXPECT_EQ(join("v1/xs/data", "10.8.0.10").status, 200);
  EXPECT_THAT(node_.connect("v1/xs", with_legs({{{"source_ip", "10.8.0.9"}}, Json::object()})),
              IsRefused(400, "both legs"));
}

TEST_F(NmosInput, CannotTakeAPortThatItsGatewayHasBound) {
  const auto taken = IsRefused(400, "the traffic of v1");
  EXPECT_THAT(node_.connect("v1/small", one_leg({{"destination_port", 7000}})), taken);
  PlantNode behind_nat("v1", replaced(kPlant, R"(address = "10.1.1.1:7000")", R"(bind = "0.0.0.0:7000")"));
  for (const char* name : {"v1/small", "v1/xs/data"})
    EXPECT_THAT(behind_nat.connect(name, one_leg({{"destination_port", 7001}})), taken) << name;
  EXPECT_EQ(behind_nat.connect("v1/small", one_leg({{"destination_port", 6998}})).status, 200);
}

TEST_F(NmosInput, IsAsItWasWhenSwitchedOffAndOn) {
  for (const char* name : {"v1/xs", "v1/small"}) {
    RtpInput before = taken(node_, name);
    node_.connect(name, {{"master_enable", false}});
    EXPECT_FALSE(taken(node_, name).listen.is_set());
    node_.connect(name, {{"master_enable", true}});
    before.connected_at = node_.now;
    EXPECT_EQ(taken(node_, name), before);
  }
}

TEST_F(NmosInput, KeepsItsConnectedLegWhenTheFileAddsOneThatCannotGoWithIt) {
  PlantNode node("v1",
                 replaced(kPlant, R"(second_leg = { rtp = "239.11.1.1:5004", interface = "blue" })", ""));
  node.connect("v1/xs", with_sdp(kXsSdp));
  const RtpInput before = taken(node, "v1/xs");
  node.bay.reload(parse_show(kPlant), two_networks());
  EXPECT_EQ(taken(node, "v1/xs"), before);
  node_.bay.restore(node.disk);
  EXPECT_THAT(alarms_of(node_), ElementsAre(HasSubstr("one leg has been switched off")));
}

TEST_F(NmosInput, ASecondLegThatIsLeftAloneIsNotBoundToTheFirstsNetwork) {
  std::string text = replaced(kPlant, R"(rtp = "0.0.0.0:5010")", R"(rtp = "0.0.0.0:5010"
second_leg.rtp = "0.0.0.0:5012")");
  text = replaced(text, "address = \"10.1.1.1:7000\"\n", "");
  text = replaced(
      text, R"(nmos.listen = "10.1.1.1:8090")",
      R"(gateway = [{ address = "10.1.1.1:7000", nmos.listen = "10.1.1.1:8090", rtp_bind = "10.8.0.1" }])");
  PlantNode node("v1/g1", text);
  const auto bound = [&] { return as_taken_by(node.bay.node(), taken(node, "v1/small")).listen.to_string(); };
  EXPECT_EQ(bound(), "10.8.0.1:5010");
  for (const bool is_first_on : {false, true}) {
    ASSERT_EQ(node.connect("v1/small", with_legs({{{"rtp_enabled", is_first_on}}, Json::object()})).status,
              200);
    EXPECT_EQ(bound(), is_first_on ? "10.8.0.1:5010" : "0.0.0.0:5012");
  }
}

TEST_F(NmosInput, AWildcardHasTheAddressOfItsNetworkAndIsNotTiedToIt) {
  EXPECT_EQ(node_.get(node_.path("v1/small", "active"))["transport_params"][0]["interface_ip"], "10.8.0.1");
  node_.connect("v1/small", one_leg({{"destination_port", 6000}}));
  Machine moved = two_networks();
  moved.address_toward = [](const Address& /*to*/, const std::string& /*interface*/) {
    return ip("10.9.0.1");
  };
  node_.bay.reload(parse_show(kPlant), moved);
  EXPECT_EQ(taken(node_, "v1/small").listen.to_string(), "0.0.0.0:6000");
  node_.connect("v1/small", one_leg({{"multicast_ip", "239.1.1.1"}}));
  EXPECT_EQ(taken(node_, "v1/small").interface, "blue");
}

TEST_F(NmosInput, ALegStaysOnItsInterfaceThoughThatHadNoAddressWhenItWasConnected) {
  Machine unplugged = two_networks();
  unplugged.interfaces.back().addresses.clear();
  unplugged.address_toward = [](const Address& /*to*/, const std::string& /*interface*/) {
    return ip("10.8.0.1");
  };
  node_.bay.reload(parse_show(kPlant), unplugged);
  EXPECT_EQ(
      node_.connect("v1/xs", with_legs({{{"multicast_ip", "239.1.1.1"}}, {{"multicast_ip", "239.1.1.2"}}}))
          .status,
      200);
  node_.bay.reload(parse_show(kPlant), two_networks());
  EXPECT_EQ(taken(node_, "v1/xs").second_leg, (SecondLeg{ip("239.1.1.2").plus(5004), "blue"}));
}

TEST_F(NmosInput, JudgesARateThatIsStatedAsADecimal) {
  const std::string sdp = replaced(kXsSdp, "exactframerate=25; ", "") + "a=framerate:";
  PlantNode node("v1", replaced(kPlant, "video.fps = 25", R"(video.fps = "30000/1001")"));
  for (const char* rate : {"29.97", "29.970", "30000/1001"})
    EXPECT_EQ(node.patch("v1/xs", with_sdp(sdp + rate)).status, 200) << rate;
  for (const char* rate : {"30", "25", "fast"})
    EXPECT_THAT(node.patch("v1/xs", with_sdp(sdp + rate)), IsRefused(400, "frames a second")) << rate;
}

TEST_F(NmosInput, LeavesASendersClockOffsetBehindWhenItIsPutBack) {
  node_.connect("v1/xs/sound", with_sdp("v=0\nm=audio 6002 RTP/AVP 97\nc=IN IP4 239.10.2.1\n"
                                        "a=rtpmap:97 L24/48000/2\na=mediaclk:direct=77\n"));
  node_.connect("v1/xs/sound", one_leg({{"destination_port", 6004}}));
  EXPECT_EQ(taken(node_, "v1/xs/sound").media_clock_offset, 77);
  node_.connect("v1/xs/sound", one_leg({{"destination_port", "auto"}}));
  EXPECT_EQ(taken(node_, "v1/xs/sound").media_clock_offset, 0);
}

TEST(NmosAccess, OnlyListedAddressesChangeAnything) {
  const auto status = [](const std::string& text, const std::string& peer,
                         const http::Headers& headers = {}) {
    PlantNode node("v1", text);
    EXPECT_EQ(node.ask({.target = node.path("v1/xs", "active"), .peer = peer}).status, 200);
    const unsigned single = node.ask({"PATCH", node.path("v1/xs", "staged"), headers, "{}", {}, peer}).status;
    EXPECT_EQ(node.ask({"POST", "/x-nmos/connection/v1.1/bulk/receivers", headers, "[]", {}, peer}).status,
              single);
    return single;
  };
  EXPECT_EQ(status(kPlant, "::1"), 200);
  EXPECT_EQ(status(kPlant, "10.1.1.9"), 403);
  EXPECT_EQ(status(kPlant, "127.0.0.1", {{"origin", "http://page.example"}}), 403);
  const std::string listed = replaced(kPlant, "cameras = 0", "cameras = 0\nnmos.accept = [\"10.1.1.9\"]");
  EXPECT_EQ(status(listed, "10.1.1.9"), 200);
  EXPECT_EQ(status(listed, "10.1.1.8"), 403);
  EXPECT_EQ(status(listed, "127.0.0.1"), 403);
}

TEST(NmosSettings, MistakesAreNamed) {
  const auto cause = [](std::string_view from, std::string_view to) {
    return refusal([&] { parse_show(replaced(kPlant, from, to)); });
  };
  EXPECT_THAT(cause("10.1.1.1:8090", "0.0.0.0:8090"), HasSubstr("one of this machine's addresses"));
  EXPECT_THAT(cause("cameras = 0", "cameras = 0\nnmos.registry = \"10.1.1.9\""), HasSubstr("http://"));
  EXPECT_THAT(cause("cameras = 0", "cameras = 0\nnmos.accept = []"), HasSubstr("must list"));
  EXPECT_THAT(cause(R"(, nmos.listen = "10.2.1.6:8090")", ""), HasSubstr("h/blue, needs `nmos` too"));
  EXPECT_THAT(cause(R"(, from = "10.9.0.6")", ""), HasSubstr("a `from`"));
}

}  // namespace
}  // namespace framelock::nmos
