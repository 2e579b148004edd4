// A whole show of real processes, whose stream a control system moves at both ends.
#include <csignal>
#include <cstring>
#include <set>

#include <fstream>
#include <future>

#include "interop/patch.h"
#include "io/http_client.h"
#include "io/http_server.h"
#include "nmos/plant.h"
#include "node/channel.h"
#include "rtp/streams.h"
#include "show/shows.h"

namespace framelock::nmos {
namespace {

/// Keeps the newest of each resource, by its type and label.
class Registry final : http::Handler {
 public:
  explicit Registry(const Address& address) {
    http::serve(thread_, {.listen = address}, *this);
    thread_.start();
  }
  ~Registry() override { thread_.stop(); }

  Json find(const std::string& name) const {
    const auto held = held_.get();
    return held->contains(name) ? held->at(name) : Json();
  }

 private:
  void handle(const http::Request& request, http::Reply reply) override {
    if (request.body.empty()) return reply(http::Response());
    const Json body = Json::parse(request.body);
    auto held = *held_.get();
    held[body["type"].get<std::string>() + " " + body["data"]["label"].get<std::string>()] = body["data"];
    held_.publish(std::move(held));
    reply(http::Response{201});
  }
  void count_refusal(std::string_view cause) override { ADD_FAILURE() << cause; }

  ServiceThread thread_;
  Latest<std::map<std::string, Json>> held_;
};

/// Stands in for another receiver, which sends nothing. But one of its answers can be made old.
class SlowNeighbour final : http::Handler {
 public:
  explicit SlowNeighbour(const Address& address) {
    http::serve(thread_, {.listen = address}, *this);
    thread_.start();
  }
  ~SlowNeighbour() override { thread_.stop(); }

  /// The next question is kept waiting.
  void hold_next() { holds_next_ = true; }
  bool has_held() const { return !holds_next_; }
  /// Answers it, as one that had been given that address after any other receiver.
  void say_that_it_sent_to(const Address& to) {
    thread_.post([this, to] {
      const SentStream sent{.to = to, .name = "old news", .order = ShowTime(4'000'000'000s)};
      std::exchange(held_, nullptr)(sent_response({&sent, 1}));
      questions_since_ = 0;
    });
  }
  int questions_since() const { return questions_since_; }

 private:
  void handle(const http::Request& /*request*/, http::Reply reply) override {
    if (questions_since_ >= 0) ++questions_since_;
    holds_next_.exchange(false) ? static_cast<void>(held_ = std::move(reply)) : reply(sent_response({}));
  }
  void count_refusal(std::string_view cause) override { ADD_FAILURE() << cause; }

  ServiceThread thread_;
  std::atomic<bool> holds_next_ = false;
  std::atomic<int> questions_since_ = -1;
  http::Reply held_;
};

/// Changes the first of that node's "senders" or "receivers".
http::Response connect_first(const Address& api, const std::string& kind, Json body,
                             const std::string& delay = "") {
  const http::Remote node{api.ip_string(), api.port};
  const std::string path = "/x-nmos/connection/v1.1/single/" + kind + "/";
  const std::string id = Json::parse(http::fetch(node, {"GET", path}).body).at(0);
  body["activation"]["mode"] = delay.empty() ? "activate_immediate" : "activate_scheduled_relative";
  if (!delay.empty()) body["activation"]["requested_time"] = delay;
  return http::fetch(node, {"PATCH", path + id + "staged", {}, body.dump()});
}

class LiveNmos : public testing::Test {
 protected:
  void SetUp() override {
    Address last = patch_.port();
    const auto next_node = [&] { return (last = last.plus(100)).to_string(); };
    const auto nmos = [&](std::size_t index) {
      return fmt::format(R"(nmos = {{ listen = "{}", registry = "http://{}" }})", apis_.at(index).to_string(),
                         registry_address_.to_string());
    };
    const std::string own = registry_address_.ip_string();
    file_ = patch_.folder.write(
        "show.toml",
        fmt::format(R"(name = "s"
      network.paths = 1
      video.fps = 10
      [[venue]]
      name = "v1"
      address = "{}"
      cameras = 0
      {}
      camera = {{ name = "a", rtp = "{}", format = "raw 64x36 4:2:2 8-bit", timing = "arrival", offset_ms = 0 }}
      [[hub]]
      name = "h"
      router = [{{ address = "{}" }}, {{ address = "{}" }}, {{ address = "{}" }}]
      receiver = [{{ name = "red", address = "{}", {} }}, {{ name = "blue", twin_of = "red", address = "{}", {} }}]
      [[production]]
      name = "world"
      delay_ms = 800
      [[production.output]]
      name = "out1"
      format = "raw 64x36 4:2:2 8-bit"
      rtp = {{ to = "{}", from = "{}", twin = {{ to = "{}", from = "{}" }} }})",
                    next_node(), nmos(0), in_.to_string(), next_node(), next_node(), next_node(), next_node(),
                    nmos(1), next_node(), nmos(2), to_[0].to_string(), own, to_[1].to_string(), own));
    const Outcome secrets = run_framelock({"secrets", file_});
    ASSERT_EQ(secrets.status, 0) << secrets.output;
    for (const char* name : {"h/r1", "h/r2", "h/r3"}) start("router", name);
    start_edges();
  }

  void TearDown() override {
    if (HasFailure()) std::cerr << read_text_file(patch_.folder / "log");
  }

  void start(const std::string& role, const std::string& name) {
    nodes_.erase(name);
    nodes_.try_emplace(name, std::vector<std::string>{FRAMELOCK_PROGRAM, role, file_, name},
                       patch_.folder / "log");
  }
  void start_edges() {
    start("venue", "v1");
    start("receiver", "h/red");
    start("receiver", "h/blue");
  }

  unsigned connect(std::size_t api, const std::string& kind, Json body, const std::string& delay = "") {
    return connect_first(apis_.at(api), kind, std::move(body), delay).status;
  }

  /// The devices that get the camera's picture while it sends half a second of it.
  std::set<std::size_t> film(const Address& to) {
    const Buffer picture = rtp::noise_picture(rtp::kRaw, seed_);
    std::set<std::size_t> showing;
    for (int count = 0; count < 5; ++count) {
      for (const Buffer& packet : encoder_.play(++frame_, {picture}))
        camera_.send({.peer = to, .bytes = packet, .packet_bytes = packet.size()});
      std::this_thread::sleep_until(next_ =
                                        std::max(next_, std::chrono::steady_clock::now() - 100ms) + 100ms);
      for (std::size_t index = 0; index < devices_.size(); ++index) {
        const auto look = [&](const Batch& batch, Duration /*age*/) {
          if (memmem(batch.bytes.data(), batch.bytes.size(), picture.data(), 16) != nullptr)
            showing.insert(index);
        };
        while (devices_.at(index).receive(space_, look) > 0) continue;
      }
    }
    return showing;
  }

  /// With a picture that has not been sent before.
  bool comes_to_show(const Address& in, const std::set<std::size_t>& devices) {
    ++seed_;
    return eventually([&] { return film(in) == devices; });
  }

  interop::Patch patch_;
  Address registry_address_ = patch_.port();
  Registry registry_{registry_address_};
  std::array<Address, 3> apis_{patch_.port(), patch_.port(), patch_.port()};
  std::array<Address, 4> to_{patch_.port(), patch_.port(), patch_.port(), patch_.port()};
  std::array<UdpSocket, 4> devices_{UdpSocket(to_[0]), UdpSocket(to_[1]), UdpSocket(to_[2]),
                                    UdpSocket(to_[3])};
  Address in_ = patch_.port();
  UdpSocket camera_{patch_.port()};
  rtp::Recorder encoder_{rtp::kRaw, Rate{10, 1}};
  FrameNumber frame_ = 0;
  std::uint64_t seed_ = 0;
  std::chrono::steady_clock::time_point next_;
  ReceiveSpace space_;
  std::filesystem::path file_;
  std::map<std::string, Child> nodes_;
};

TEST_F(LiveNmos, AStreamMovesAtBothEndsAndStaysThereAfterAReloadAndACrash) {
  ASSERT_TRUE(comes_to_show(in_, {0, 1}));
  const auto device = [&](std::size_t index) {
    return sending_to(to_.at(index).ip_string(), to_.at(index).port);
  };
  const Address moved = patch_.port();
  EXPECT_EQ(
      connect(0, "receivers", {{"transport_params", Json::array({{{"destination_port", moved.port}}})}}),
      200);
  EXPECT_EQ(connect(1, "senders", with_legs({device(2), device(3)})), 200);
  ASSERT_TRUE(comes_to_show(moved, {2, 3}));

  for (auto& [name, node] : nodes_) node.signal(SIGHUP);
  ASSERT_TRUE(comes_to_show(moved, {2, 3}));
  start_edges();
  ASSERT_TRUE(comes_to_show(moved, {2, 3}));

  EXPECT_EQ(connect(2, "senders", with_legs({{{"rtp_enabled", false}}, device(1)}), "1:200000000"), 202);
  ASSERT_TRUE(comes_to_show(moved, {1}));
  EXPECT_EQ(connect(0, "receivers", {{"master_enable", false}}), 200);
  EXPECT_TRUE(eventually([&] { return registry_.find("receiver v1/a")["subscription"]["active"] == false; }));
  ++seed_;
  for (int round = 0; round < 4; ++round) EXPECT_THAT(film(moved), testing::IsEmpty());
}

class LiveNmosNeighbours : public testing::Test {
 protected:
  void SetUp() override {
    Address last = patch_.port();
    const auto next = [&] { return (last = last.plus(100)).to_string(); };
    std::string text = fmt::format(R"(name = "s"
      network.paths = 1
      [[venue]]
      name = "v1"
      address = "{}"
      cameras = 0
      camera = {{ name = "a", rtp = "{}", format = "raw 64x36 4:2:2 8-bit" }}
      [[hub]]
      name = "h"
      router = [{{ address = "{}" }}, {{ address = "{}" }}, {{ address = "{}" }}]
      receiver = [{{ name = "a", address = "{}", nmos.listen = "{}", nmos.ranges = "127.9.0.0/16" }}]
      [[hub]]
      name = "far"
      receiver = [{{ name = "b", address = "{}", nmos.listen = "{}" }}]
      [[production]]
      name = "world")",
                                   next(), next(), next(), next(), next(), next(), apis_[0].to_string(),
                                   next(), apis_[1].to_string());
    for (const auto& [name, hub] : {std::pair("a", "h"), {"b", "far"}}) {
      text += fmt::format(R"(
      [[production.output]]
      name = "{0}"
      deliver = ["{2}/{0}"]
      format = "raw 64x36 4:2:2 8-bit"
      rtp.to = "{1}")",
                          name, next(), hub);
    }
    file_ = patch_.folder.write("show.toml", text);
    const Outcome secrets = run_framelock({"secrets", file_});
    ASSERT_EQ(secrets.status, 0) << secrets.output;
  }

  void start(int receiver) {
    receivers_.at(receiver).emplace(
        std::vector<std::string>{FRAMELOCK_PROGRAM, "receiver", file_, receiver == 0 ? "h/a" : "far/b"},
        patch_.folder / "log");
  }
  http::Response move(int receiver, const Address& to) const try {
    return connect_first(apis_.at(receiver), "senders", with_legs({sending_to(to.ip_string(), to.port)}));
  } catch (const std::exception& not_listening_yet) {
    return {503, {}, not_listening_yet.what()};
  }
  /// Empty if it does not answer.
  std::optional<bool> sends_to(int receiver, const Address& to) const try {
    const http::Remote remote{apis_.at(receiver).ip_string(), apis_.at(receiver).port};
    return std::ranges::count(read_sent(http::fetch(remote, {"GET", kSentPath}, 2s).body, {}), to,
                              &SentStream::to) > 0;
  } catch (const std::exception&) {
    return std::nullopt;
  }

  interop::Patch patch_;
  std::array<Address, 2> apis_{patch_.port(), patch_.port()};
  Address in_firsts_range_ = Address::parse("127.9.0.1:5004").value();
  std::filesystem::path file_;
  std::array<std::optional<Child>, 2> receivers_;
};

TEST_F(LiveNmosNeighbours, AReceiverIsRefusedTheAddressThatAnotherWasGiven) {
  start(0);
  start(1);
  EXPECT_TRUE(eventually([&] {
    const Address device = patch_.port();
    if (move(0, device).status != 200) return false;
    const http::Response refused = move(1, device);
    return refused.status == 400 && refused.body.find("h/a already sends") != std::string::npos;
  })) << read_text_file(patch_.folder / "log");
  EXPECT_TRUE(eventually([&] { return move(1, patch_.port()).status == 200; }));
}

TEST_F(LiveNmosNeighbours, OneThatHasNoVersionDropsNoConnectionOnTheWordOfItsOwnFile) {
  const Address to = in_firsts_range_;
  start(0);
  ASSERT_TRUE(eventually([&] { return move(0, to).status == 200; }));
  const std::string text = read_text_file(file_);
  patch_.folder.write("show.toml", std::string(text).replace(text.find("world"), 5, "final"));
  start(0);
  ASSERT_TRUE(eventually([&] { return sends_to(0, to) == false; }));
  patch_.folder.write("show.toml", text);
  start(0);
  ASSERT_TRUE(eventually([&] { return sends_to(0, to).has_value(); }));
  EXPECT_EQ(sends_to(0, to), true);
}

TEST_F(LiveNmosNeighbours, TwoThatAreAskedAtOnceDoNotBothAgree) {
  start(0);
  start(1);
  for (const int receiver : {0, 1})
    ASSERT_TRUE(eventually([&] { return move(receiver, patch_.port()).status == 200; }));
  for (int round = 0; round < 30; ++round) {
    const Address device = patch_.port();
    auto first = std::async(std::launch::async, [&] { return move(0, device).status; });
    const std::array statuses{move(1, device).status, first.get()};
    ASSERT_THAT(statuses, testing::Contains(testing::AnyOf(400, 503))) << round;
    // If both refused, one gets it by asking again. The other is then told that it is taken.
    const int owner = statuses[0] == 200 ? 1 : 0;
    ASSERT_TRUE(eventually([&] { return move(owner, device).status == 200; })) << round;
    unsigned others = 503;
    ASSERT_TRUE(eventually([&] { return (others = move(1 - owner, device).status) != 503; })) << round;
    ASSERT_EQ(others, 400U) << round;
  }
}

/// A receiver that has connections keeps asking the others, one question at a time.
TEST_F(LiveNmosNeighbours, AnAnswerFromBeforeAChangeDoesNotUndoIt) {
  SlowNeighbour neighbour(apis_[1]);
  start(0);
  ASSERT_TRUE(eventually([&] { return move(0, in_firsts_range_).status == 200; }));
  const Address device = patch_.port();
  neighbour.hold_next();
  ASSERT_TRUE(eventually([&] { return neighbour.has_held(); }));
  ASSERT_TRUE(eventually([&] { return move(0, device).status == 200; }));
  neighbour.say_that_it_sent_to(device);
  ASSERT_TRUE(eventually([&] { return neighbour.questions_since() > 0; }));
  EXPECT_TRUE(eventually([&] { return sends_to(0, device) == true; }));
}

TEST_F(LiveNmosNeighbours, BesideADeadOneAReceiverTakesOnlyWhatIsInItsRanges) {
  const Address device = patch_.port();
  start(0);
  start(1);
  ASSERT_TRUE(eventually([&] { return move(1, device).status == 200; }));
  receivers_[1].reset();
  const http::Response refused = move(0, device);
  EXPECT_EQ(refused.status, 503);
  EXPECT_THAT(refused.body, testing::HasSubstr("far/b does not answer"));
  EXPECT_EQ(move(0, in_firsts_range_).status, 200);
  start(1);
  EXPECT_TRUE(eventually([&] { return sends_to(1, device) == true; }));
}

TEST_F(LiveNmosNeighbours, OneThatReturnsWithAnOldDiskLeavesAnAddressToItsNewOwner) {
  const Address device = patch_.port();
  const std::filesystem::path store = load_show(file_)->nodes.at(id_of("h/a")).nmos.store;
  start(0);
  start(1);
  ASSERT_TRUE(eventually([&] { return move(0, device).status == 200; }));
  const std::string old_disk = read_text_file(store);
  ASSERT_EQ(move(0, in_firsts_range_).status, 200);
  ASSERT_TRUE(eventually([&] { return move(1, device).status == 200; }));
  receivers_[0].reset();
  std::ofstream(store) << old_disk;
  start(0);
  EXPECT_TRUE(eventually([&] {
    return sends_to(0, device) == false &&
           read_text_file(store).find("far/b already sends") != std::string::npos;
  }));
  EXPECT_TRUE(eventually([&] { return sends_to(1, device) == true; }));
}

TEST_F(LiveNmosNeighbours, OneThatIsPausedKeepsItsAddressToItself) {
  std::map<std::string, Child> routers;
  for (const char* name : {"h/r1", "h/r2", "h/r3"}) {
    routers.try_emplace(name, std::vector<std::string>{FRAMELOCK_PROGRAM, "router", file_, name},
                        patch_.folder / "log");
  }
  const Address address = patch_.port();
  UdpSocket device(address);
  ReceiveSpace space;
  std::set<std::uint32_t> ssrcs;
  const auto gets_packets = [&] {
    ssrcs.clear();
    const auto note = [&](const Batch& batch, Duration /*age*/) {
      ssrcs.insert(rtp::load<4>(batch.bytes, 8));
    };
    while (device.receive(space, note) > 0) continue;
    return !ssrcs.empty();
  };
  const auto pause_first = [&] {
    receivers_[0]->signal(SIGSTOP);
    std::this_thread::sleep_for(600ms);
    gets_packets();
  };
  start(0);
  start(1);
  ASSERT_TRUE(eventually([&] { return move(0, address).status == 200; }));
  ASSERT_TRUE(eventually(gets_packets)) << read_text_file(patch_.folder / "log");
  const std::uint32_t firsts = *ssrcs.begin();

  pause_first();
  EXPECT_EQ(move(1, address).status, 503);
  receivers_[0]->signal(SIGCONT);
  ASSERT_TRUE(eventually(gets_packets));
  EXPECT_THAT(ssrcs, testing::ElementsAre(firsts));
}

}  // namespace
}  // namespace framelock::nmos
