// All the bytes of one connection, as a client sends them to the HTTP server, and as a server answers the
// client. They go over loopback, through the code that a node runs. Nothing may throw but the client's plain
// failure.
#include <poll.h>
#include <spdlog/sinks/ringbuffer_sink.h>
#include <spdlog/spdlog.h>

#include <random>

#include "io/descriptor.h"
#include "io/http_client.h"
#include "io/http_server.h"
#include "io/udp.h"

namespace framelock::http {
namespace {

/// Each byte from 0xF8 on repeats the one before it 512 to 65,536 times, so short inputs reach every limit.
std::string stretched(std::string_view input) {
  std::string bytes;
  for (const char letter : input) {
    const int power = static_cast<std::uint8_t>(letter) - 0xF8;
    if (power < 0 || bytes.empty() || bytes.size() > 2 * kMaxBodyBytes) {
      bytes += letter;
    } else {
      bytes.append(std::size_t{512} << power, bytes.back());
    }
  }
  return bytes;
}

/// Returns once the far end has closed.
void say_all(const Descriptor& socket, std::string_view bytes) {
  std::array<char, 4096> heard{};
  const timeval patience{.tv_sec = 1};
  setsockopt(socket.get(), SOL_SOCKET, SO_SNDTIMEO, &patience, sizeof patience);
  send(socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  shutdown(socket.get(), SHUT_WR);
  while (TEMP_FAILURE_RETRY(read(socket.get(), heard.data(), heard.size())) > 0) continue;
}

class Ends final : Handler {
 public:
  Ends() {
    spdlog::default_logger()->sinks() = {failures_};
    std::random_device random;
    std::generate_n(&address_.ip[1], 3, [&] { return 1 + random() % 250; });
    serve(server_thread_, {.listen = address_}, *this);
    const sockaddr_storage own = to_sockaddr(address_.plus(1));
    checked(bind(listener_.get(), reinterpret_cast<const sockaddr*>(&own), sizeof own), "bind");
    checked(listen(listener_.get(), 1), "listen");
    server_thread_.start();
    far_thread_.start();
  }
  ~Ends() override { server_thread_.stop(); }

  void ask_server(std::string_view bytes) const {
    const Descriptor client(socket(AF_INET, SOCK_STREAM, 0));
    const sockaddr_storage to = to_sockaddr(address_);
    // This fails when the ports that were used lately leave no other.
    if (connect(client.get(), reinterpret_cast<const sockaddr*>(&to), sizeof to) == 0) say_all(client, bytes);
    if (!failures_->last_raw().empty()) std::abort();
  }

  void answer_client(std::string_view bytes, const TakePart& take_part) {
    far_thread_.post([this, bytes = std::string(bytes)] {
      pollfd called{listener_.get(), POLLIN, 0};
      if (TEMP_FAILURE_RETRY(poll(&called, 1, 1000)) > 0)
        say_all(Descriptor(accept(listener_.get(), nullptr, nullptr)), bytes);
    });
    try {
      fetch({address_.ip_string(), address_.plus(1).port}, {.target = "/"}, 5s, take_part);
    } catch (const std::runtime_error&) {
      return;
    }
  }

 private:
  void handle(const Request& request, Reply reply) override {
    if (request.header("upgrade").empty()) return reply(Response{.body = "served"});
    reply(Upgrade{"", [](const auto& /*socket*/) {
                    return SocketEvents{[](const auto&) {}, [](const auto&) {}};
                  }});
  }
  void count_refusal(std::string_view /*cause*/) override {}

  std::shared_ptr<spdlog::sinks::ringbuffer_sink_mt> failures_ =
      std::make_shared<spdlog::sinks::ringbuffer_sink_mt>(1);
  Address address_{.ip = {127}, .port = 8080};
  Descriptor listener_{socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0)};
  ServiceThread server_thread_;
  ServiceThread far_thread_;
};

}  // namespace
}  // namespace framelock::http

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace framelock::http;
  static Ends ends;
  const std::string bytes = stretched({reinterpret_cast<const char*>(data), size});
  if (!bytes.starts_with("HTTP")) {
    ends.ask_server(bytes);
  } else {
    ends.answer_client(
        bytes, size % 2 == 0 ? TakePart() : [](std::string_view /*part*/) {});
  }
  return 0;
}
