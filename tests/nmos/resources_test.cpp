// IS-04: what a node says that it has, to a client and to a registry.
#include "nmos/plant.h"
#include "nmos/registration.h"
#include "show/shows.h"

namespace framelock::nmos {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

Json find(PlantNode& node, const std::string& kind, const std::string& label) {
  for (const Json& resource : node.get("/x-nmos/node/v1.3/" + kind)) {
    if (resource["label"] == label) return resource;
  }
  throw std::runtime_error("no " + label);
}

TEST(NmosResources, EveryListedPathAnswers) {
  for (const char* name : {"v1", "h/receiver", "h/blue"}) {
    PlantNode node(name);
    std::vector<std::string> paths{"/"};
    for (std::size_t next = 0; next < paths.size(); ++next) {
      const std::string path = paths[next];
      const http::Response response = node.ask({"GET", path.ends_with("bulk/") ? "/" : path});
      ASSERT_EQ(response.status, 200) << path;
      const Json list = Json::parse(response.body, nullptr, false);
      for (const Json& item : list.is_array() && !path.ends_with("bulk/") ? list : Json::array()) {
        if (item.is_string()) paths.push_back(path + item.get<std::string>());
        if (item.contains("id")) paths.push_back(path + item["id"].get<std::string>());
      }
    }
    EXPECT_GT(paths.size(), 25);
    EXPECT_EQ(node.get("/x-nmos/node/v1.3/senders/none")["code"], 404);
    EXPECT_EQ(node.get("/x-nmos/connection/v1.1/bulk/senders")["code"], 405);
  }
}

TEST(NmosResources, ASendersFlowIsAsBcp006Asks) {
  PlantNode node("h/receiver");
  const Json sender = find(node, "senders", "world/out1");
  const Json flow = find(node, "flows", "world/out1");
  EXPECT_EQ(sender["flow_id"], flow["id"]);
  EXPECT_EQ(flow["source_id"], find(node, "sources", "world/out1")["id"]);
  EXPECT_EQ(flow["media_type"], "video/jxsv");
  EXPECT_EQ(flow["interlace_mode"], "interlaced_tff");
  EXPECT_EQ(flow["components"][1], Json::parse(R"({"name":"Cb","width":960,"height":1080,"bit_depth":10})"));
  EXPECT_EQ(flow["bit_rate"], 100'000);
  EXPECT_EQ(sender["bit_rate"], 106'000);
  EXPECT_EQ(find(node, "sources", "world/out1/sound1")["channels"][3]["symbol"], "LFE");
  EXPECT_EQ(find(node, "flows", "world/out1/data")["media_type"], "video/smpte291");
  EXPECT_EQ(find(node, "senders", "world/out1/sound1")["tags"]["urn:x-nmos:tag:grouphint/v1.0"][0],
            "world/out1:sound1");
}

TEST(NmosResources, AnInputSaysWhatItTakesAndWhereFrom) {
  PlantNode node("v1");
  const Json before = find(node, "receivers", "v1/xs");
  const Json other = find(node, "receivers", "v1/small");
  EXPECT_EQ(before["interface_bindings"], Json::array({"red", "blue"}));
  EXPECT_EQ(before["caps"]["constraint_sets"][0]["urn:x-nmos:cap:format:frame_width"]["enum"][0], 1920);
  const std::string sender = "0f8fad5b-d9cb-469f-a165-70867728950e";
  node.connect("v1/xs", {{"sender_id", sender}});
  const Json after = find(node, "receivers", "v1/xs");
  EXPECT_EQ(after["subscription"], (Json{{"active", true}, {"sender_id", sender}}));
  EXPECT_GT(read_time(after["version"]), read_time(before["version"]));
  EXPECT_EQ(after["caps"], before["caps"]);
  EXPECT_EQ(find(node, "receivers", "v1/small"), other);
  node.connect("v1/xs", {{"master_enable", false}});
  EXPECT_EQ(find(node, "receivers", "v1/xs")["subscription"],
            (Json{{"active", false}, {"sender_id", nullptr}}));
}

class NmosRegistration : public testing::Test {
 protected:
  /// Returns the requests of that time. The registry refuses a child that comes before its parent.
  std::vector<std::string> run(Duration time) {
    std::vector<std::string> requests;
    node_.get("/");
    const auto ask = [&](const http::Request& request) -> http::Response {
      if (is_down_) throw std::runtime_error("no answer");
      const std::string id = request.target.substr(request.target.rfind('/') + 1);
      if (request.method == "DELETE") {
        requests.push_back("delete " + held_.at(id));
        held_.at(id) == "node" ? held_.clear() : static_cast<void>(held_.erase(id));
        return {204};
      }
      if (id != "resource") {
        requests.emplace_back("heartbeat");
        return {held_.contains(id) ? 200U : 404U};
      }
      const Json body = Json::parse(request.body);
      requests.push_back(body["type"]);
      for (const char* parent : {"node_id", "device_id", "source_id", "flow_id"}) {
        if (body["data"].contains(parent) && !held_.contains(body["data"][parent])) return {400};
      }
      if (body["type"] == refused_type_) return {400, {}, "not here"};
      return {held_.insert_or_assign(body["data"]["id"], body["type"]).second ? 201U : 200U};
    };
    for (const MonoTime end = now_ + time; now_ < end; now_ += 100ms) {
      while (registration_.step(node_.resources, now_, ask)) continue;
    }
    return requests;
  }

  bool holds_all() const { return held_.size() == node_.resources.size() && registration_.trouble().empty(); }

  PlantNode node_{"h/receiver"};
  Registration registration_;
  MonoTime now_;
  std::map<std::string, std::string> held_;
  bool is_down_ = false;
  std::string refused_type_;
};

TEST_F(NmosRegistration, GivesParentsFirstAndThenOnlyHeartbeatsAndChanges) {
  run(1s);
  EXPECT_TRUE(holds_all());
  EXPECT_THAT(run(10s), ElementsAre("heartbeat", "heartbeat"));
  node_.connect("world/out1", {});
  EXPECT_THAT(run(1s), ElementsAre("sender"));
  node_.bay.reload(parse_show(replaced(kPlant, R"(data.rtp.to = "239.20.3.1:5004")", "")), two_networks());
  EXPECT_THAT(run(1s), ElementsAre("delete sender", "delete flow", "delete source", "device"));
}

TEST_F(NmosRegistration, OutlastsARestartOfTheRegistry) {
  run(1s);
  is_down_ = true;
  held_.clear();
  run(10s);
  EXPECT_EQ(registration_.trouble(), "no answer");
  is_down_ = false;
  run(2s);
  EXPECT_TRUE(holds_all());
}

TEST_F(NmosRegistration, OutlastsARestartOfTheRegistryThatAChangeOfTheNodeHides) {
  run(1s);
  held_.clear();
  node_.resources.front().version += 1s;
  run(1s);
  EXPECT_TRUE(holds_all());
}

TEST_F(NmosRegistration, ClearsWhatItLeftBeforeItsOwnRestart) {
  run(1s);
  held_["gone"] = "sender";
  registration_ = {};
  run(1s);
  EXPECT_TRUE(holds_all());
}

TEST_F(NmosRegistration, ARefusalHoldsUpNothingElse) {
  refused_type_ = "sender";
  run(1s);
  EXPECT_THAT(registration_.trouble(), HasSubstr("sender world/out1, it answers 400 not here"));
  EXPECT_EQ(held_.size(), node_.resources.size() - node_.bay.streams().size());
  EXPECT_THAT(run(1s), IsEmpty());
}

}  // namespace
}  // namespace framelock::nmos
