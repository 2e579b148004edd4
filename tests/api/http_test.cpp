// The server's limits that a test of a whole desk cannot reach cheaply.
#include <gtest/gtest.h>

#include <future>
#include <random>

#include "drill/operators/websocket_client.h"
#include "io/byte_server.h"
#include "io/descriptor.h"
#include "io/http_connect.h"
#include "io/http_server.h"
#include "io/udp.h"

namespace framelock::http {
namespace {

class HttpServer : public testing::Test, public Handler {
 protected:
  HttpServer() {
    std::random_device random;
    std::generate_n(&address.ip[1], 3, [&] { return 1 + random() % 250; });
    serve(thread, {.listen = address, .max_connections = 4, .request_time = 10min}, *this);
    thread.start();
  }
  ~HttpServer() override { thread.stop(); }

  void handle(const Request& request, Reply reply) override {
    if (request.target == "/") return reply(Response{.body = "served"});
    if (request.target == "/large") return reply(Response{.body = std::to_string(request.body.size())});
    if (request.target == "/throw") throw std::logic_error("nobody expected this");
    if (request.target.starts_with("/parts")) {
      const Response last{request.target == "/parts" ? 200U : 503U, {}, "two"};
      return reply(Response{.body = "one,", .rest = [last](const auto& take) { take(last); }});
    }
    reply(Upgrade{"", [this](const std::shared_ptr<Socket>& socket) {
                    on_open(*socket);
                    return SocketEvents{on_message, [this](const auto& why) { closed.set_value(why); }};
                  }});
  }
  bool knows(const Request& request) const override { return !request.header("authorization").empty(); }
  std::size_t body_limit(const Request& request) const override {
    return (request.target == "/large" ? 4 : 1) * kMaxBodyBytes;
  }
  void count_refusal(std::string_view /*cause*/) override { ++refusals; }

  Remote remote() const { return {address.ip_string(), address.port}; }
  Descriptor connect_and_idle() const {
    Descriptor socket(::socket(AF_INET, SOCK_STREAM, 0));
    const sockaddr_storage to = to_sockaddr(address);
    checked(connect(socket.get(), reinterpret_cast<const sockaddr*>(&to), sizeof to), "connect");
    return socket;
  }

  Address address{.ip = {127}, .port = 8080};
  std::function<void(Socket&)> on_open;
  std::function<void(const std::string&)> on_message = [](const auto&) {};
  std::promise<std::string> closed;
  std::atomic<int> refusals = 0;
  ServiceThread thread;
};

TEST_F(HttpServer, IdleStrangersCannotKeepAClientOut) {
  std::vector<Descriptor> idle(20);
  for (Descriptor& socket : idle) socket = connect_and_idle();
  EXPECT_EQ(fetch(remote(), {.target = "/"}, 1min).body, "served");
  EXPECT_EQ(refusals, 17);
}

std::string say(const Descriptor& client, std::string_view words) {
  checked(send(client.get(), words.data(), words.size(), MSG_NOSIGNAL), "send");
  const timeval patience{.tv_sec = 20};
  setsockopt(client.get(), SOL_SOCKET, SO_RCVTIMEO, &patience, sizeof patience);
  std::string heard(1000, 0);
  heard.resize(checked(read(client.get(), heard.data(), heard.size()), "read"));
  return heard;
}

constexpr std::string_view kKnownRequest = "HEAD / HTTP/1.1\r\nHost: a\r\nAuthorization: anna\r\n\r\n";

TEST_F(HttpServer, StrangersCannotPushOutAKnownClient) {
  const Descriptor known = connect_and_idle();
  ASSERT_TRUE(say(known, kKnownRequest).starts_with("HTTP/1.1 200"));
  std::vector<Descriptor> strangers(20);
  for (Descriptor& socket : strangers) {
    socket = connect_and_idle();
    ASSERT_TRUE(say(socket, "HEAD / HTTP/1.1\r\nHost: a\r\n\r\n").starts_with("HTTP/1.1 200"));
  }
  EXPECT_TRUE(say(known, kKnownRequest).starts_with("HTTP/1.1 200"));
}

TEST_F(HttpServer, IdleKnownClientsCannotKeepAnotherOut) {
  std::vector<Descriptor> known(20);
  for (Descriptor& socket : known) {
    socket = connect_and_idle();
    ASSERT_TRUE(say(socket, kKnownRequest).starts_with("HTTP/1.1 200"));
  }
  EXPECT_EQ(refusals, 16);
}

TEST_F(HttpServer, AClientThatWaitsToSendItsBodyIsToldToGoOnUnlessItIsTooLarge) {
  const std::string head = "POST / HTTP/1.1\r\nHost: a\r\nExpect: 100-Continue\r\nContent-Length: ";
  const Descriptor client = connect_and_idle();
  EXPECT_EQ(say(client, head + "2\r\n\r\n"), "HTTP/1.1 100 Continue\r\n\r\n");
  EXPECT_TRUE(say(client, "{}").starts_with("HTTP/1.1 200"));
  EXPECT_TRUE(say(client, head + "999999999\r\n\r\n").starts_with("HTTP/1.1 413"));
}

TEST_F(HttpServer, ABodyInPartsEndsWellOnlyIfItIsWhole) {
  EXPECT_EQ(fetch(remote(), {.target = "/parts"}, 1min).body, "one,two");
  std::string taken;
  const auto take = [&](std::string_view part) { taken += part; };
  EXPECT_EQ(fetch(remote(), {.target = "/parts"}, 1min, take).body, "");
  EXPECT_THROW(fetch(remote(), {.target = "/parts/broken"}, 1min, take), std::runtime_error);
  EXPECT_EQ(taken, "one,twoone,two");
}

TEST_F(HttpServer, AnHttp10ClientGetsNoChunksAndAResetIfTheBodyIsBroken) {
  const auto get = [&](const std::string& target) {
    const Descriptor client = connect_and_idle();
    std::string all = say(client, "GET " + target + " HTTP/1.0\r\n\r\n");
    for (char next = 0; checked(read(client.get(), &next, 1), "read") > 0;) all += next;
    return all;
  };
  EXPECT_TRUE(get("/parts").ends_with("\r\n\r\none,two"));
  EXPECT_THROW(get("/parts/broken"), std::system_error);
}

TEST_F(HttpServer, IsReachedBehindAnAddressThatNeverAnswersAndOneThatRefuses) {
  asio::io_context context;
  const auto at = [&](int port) {
    return Tcp::endpoint(asio::ip::make_address(address.ip_string()), address.plus(port).port);
  };
  // A listener whose queue is full drops further calls.
  Tcp::acceptor full(context, at(2));
  full.listen(0);
  Tcp::socket filler(context);
  filler.connect(at(2));
  std::optional<Tcp::endpoint> reached;
  const std::vector addresses{at(2), at(3), at(0)};
  const auto call = [&]() -> asio::awaitable<void> {
    const Tcp::socket socket = co_await connect_to_any(addresses);
    reached = socket.remote_endpoint();
  };
  asio::co_spawn(context, call(), [](const std::exception_ptr& failure) { EXPECT_FALSE(failure); });
  context.run_for(1min);
  EXPECT_EQ(reached, at(0));
}

TEST_F(HttpServer, TextKeepsItsOrderAndOnlyTheNewestPictureWaits) {
  on_open = [](Socket& socket) {
    for (const char* word : {"1", "2", "3"}) {
      socket.send_newest(std::make_shared<const std::string>(std::string("picture") + word));
      socket.send(word);
    }
  };
  std::string heard;
  std::promise<void> done;
  Client client;
  const auto hear = [&](const std::string& message) {
    heard += message + " ";
    if (message.starts_with("picture")) done.set_value();
  };
  client.open(remote(), {.target = "/socket"}, {hear, [](const auto&) {}});
  done.get_future().wait();
  EXPECT_EQ(heard, "1 2 3 picture3 ");
}

TEST_F(HttpServer, AClientThatReadsIsNotDroppedForALongGreeting) {
  on_open = [](Socket& socket) {
    socket.send(std::string(9 << 20, 'x'));
    socket.send("end");
  };
  std::promise<bool> has_all;
  std::once_flag once;
  const auto end = [&](bool value) { std::call_once(once, [&] { has_all.set_value(value); }); };
  const auto hear = [&](const std::string& message) {
    if (message == "end") end(true);
  };
  Client client;
  client.open(remote(), {.target = "/socket"}, {hear, [&](const auto&) { end(false); }});
  EXPECT_TRUE(has_all.get_future().get());
}

TEST_F(HttpServer, AClientThatDoesNotReadIsDropped) {
  std::promise<Socket*> opened;
  on_open = [&](Socket& socket) { opened.set_value(&socket); };
  const Descriptor deaf = connect_and_idle();
  const std::string_view upgrade =
      "GET /socket HTTP/1.1\r\nHost: a\r\nConnection: upgrade\r\nUpgrade: websocket\r\n"
      "Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n";
  checked(write(deaf.get(), upgrade.data(), upgrade.size()), "write");
  char first = 0;
  checked(read(deaf.get(), &first, 1), "read");
  thread.post([socket = opened.get_future().get()] {
    const auto megabyte = std::make_shared<const std::string>(1 << 20, 'x');
    for (int count = 0; count < 64; ++count) socket->send(megabyte);
  });
  EXPECT_EQ(closed.get_future().get(), "the peer reads too slowly");
}

const std::string kChunked = "Transfer-Encoding: chunked\r\n\r\n";
const std::string kLongTrailer = kChunked + "0\r\nX: " + std::string(70'000, 'a') + "\r\n\r\n";

TEST_F(HttpServer, ALongTrailerIsRefusedAsALongHeaderIs) {
  EXPECT_TRUE(
      say(connect_and_idle(), "GET / HTTP/1.1\r\nHost: a\r\n" + kLongTrailer).starts_with("HTTP/1.1 431"));
  EXPECT_EQ(fetch(remote(), {.target = "/"}, 1min).body, "served");
}

TEST_F(HttpServer, ALongTrailerInAnAnswerFailsLikeAnyBadAnswer) {
  ServiceThread far;
  serve_bytes(far, address.plus(1), [](ByteStream& stream) {
    stream.on_bytes = [&stream](Bytes, ArrivedAt) {
      const std::string answer = "HTTP/1.1 200 OK\r\n" + kLongTrailer;
      stream.send(Buffer(answer.begin(), answer.end()));
    };
    stream.on_close = [] {};
    return true;
  });
  far.start();
  EXPECT_THROW(fetch({address.ip_string(), address.plus(1).port}, {.target = "/"}, 1min), std::runtime_error);
}

TEST_F(HttpServer, ABodyInChunksHasTheLimitOfItsTarget) {
  const std::string rest =
      " HTTP/1.1\r\nHost: a\r\n" + kChunked + "50000\r\n" + std::string(0x50000, 'a') + "\r\n0\r\n\r\n";
  EXPECT_TRUE(say(connect_and_idle(), "POST /large" + rest).ends_with(std::to_string(0x50000)));
  EXPECT_TRUE(say(connect_and_idle(), "POST /" + rest.substr(0, 100)).starts_with("HTTP/1.1 413"));
}

TEST_F(HttpServer, ARequestWhoseHandlerThrowsIsAnswered) {
  EXPECT_EQ(fetch(remote(), {.target = "/throw"}, 1min).status, 500);
}

TEST_F(HttpServer, AMessageWhoseHandlerThrowsClosesItsSocketInGoodOrder) {
  on_open = [](Socket&) {};
  on_message = [](const auto&) { throw std::logic_error("nobody expected this"); };
  {
    const Descriptor client = connect_and_idle();
    say(client,
        "GET /socket HTTP/1.1\r\nHost: a\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
        "Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n");
    EXPECT_TRUE(say(client, "\x81\x81maskx").ends_with("could not be dealt with"));
  }
  EXPECT_EQ(closed.get_future().wait_for(1min), std::future_status::ready);
}

TEST_F(HttpServer, AThrowEndsOnePlainConnectionAndNotTheListener) {
  ServiceThread far;
  serve_bytes(far, address.plus(1), [this, is_first = true](ByteStream& stream) mutable {
    if (std::exchange(is_first, false)) throw std::logic_error("nobody expected this");
    stream.on_bytes = [](Bytes, ArrivedAt) { throw std::logic_error("nor this"); };
    stream.on_close = [this] { closed.set_value(""); };
    return true;
  });
  far.start();
  for (int call = 0; call < 2; ++call)
    EXPECT_THROW(fetch({address.ip_string(), address.plus(1).port}, {.target = "/"}, 1min),
                 std::runtime_error);
  EXPECT_EQ(closed.get_future().wait_for(20s), std::future_status::ready);
}

TEST(ServiceThread, AJobThatThrowsFailsAlone) {
  std::promise<void> third;
  ServiceThread thread;
  thread.post([] { throw std::length_error("nobody expected this"); });
  thread.every(1ms, [&third, turn = 0]() mutable {
    if (++turn < 3) throw std::length_error("nor this");
    if (turn == 3) third.set_value();
  });
  thread.start();
  EXPECT_EQ(third.get_future().wait_for(1min), std::future_status::ready);
}

}  // namespace
}  // namespace framelock::http
