#include "io/byte_server.h"

#include "io/dated_socket.h"
#include "io/fail_alone.h"

#include <boost/asio/write.hpp>

namespace framelock {
namespace {

constexpr std::size_t kMaxWaitingBytes = 1 << 20;

class TcpStream final : public ByteStream, public std::enable_shared_from_this<TcpStream> {
 public:
  explicit TcpStream(DatedSocket socket) : socket_(std::move(socket)) {}

  static asio::awaitable<void> read_all(std::shared_ptr<TcpStream> self) {
    std::array<std::uint8_t, 1024> bytes{};
    for (;;) {
      boost::system::error_code error;
      const std::size_t count = co_await self->socket_.async_read_some(asio::buffer(bytes), into(error));
      if (error) break;
      if (!run_or_fail_alone([&] { self->on_bytes({bytes.data(), count}, self->socket_.arrived()); }))
        self->close();
    }
    self->on_close();
  }

  void send(Bytes bytes) override {
    if (waiting_.size() > kMaxWaitingBytes) return close();
    waiting_.insert(waiting_.end(), bytes.begin(), bytes.end());
    if (leaving_.empty()) write_waiting();
  }

  void close() override {
    boost::system::error_code ignored;
    socket_.next_layer().close(ignored);
  }

 private:
  void write_waiting() {
    leaving_ = std::exchange(waiting_, {});
    if (leaving_.empty()) return;
    asio::async_write(socket_, asio::buffer(leaving_),
                      [self = shared_from_this()](auto error, auto /*bytes*/) {
                        if (!error) self->write_waiting();
                      });
  }

  DatedSocket socket_;
  Buffer waiting_;
  Buffer leaving_;
};

/// A listener on [::] sees IPv4 peers as ::ffff:a.b.c.d.
std::string plain_ip(const asio::ip::address& ip) {
  if (ip.is_v4()) return ip.to_string();
  if (ip.to_v6().is_v4_mapped()) return make_address_v4(asio::ip::v4_mapped, ip.to_v6()).to_string();
  return asio::ip::address_v6(ip.to_v6().to_bytes()).to_string();
}

}  // namespace

void serve_bytes(ServiceThread& thread, const Address& address, std::function<bool(ByteStream&)> accept) {
  const auto watch = std::make_shared<BacklogWatch>();
  listen_tcp(thread, address, [&thread, watch, accept = std::move(accept)](Tcp::socket socket) {
    boost::system::error_code error;
    const Tcp::endpoint peer = socket.remote_endpoint(error);
    if (error) return;
    // A panel that loses power never closes its end. This frees its place within about a minute.
    constexpr int kProbeSeconds = 6;
    socket.set_option(asio::socket_base::keep_alive(true), error);
    for (const int option : {TCP_KEEPIDLE, TCP_KEEPINTVL}) {
      setsockopt(socket.native_handle(), IPPROTO_TCP, option, &kProbeSeconds, sizeof kProbeSeconds);
    }
    const auto stream = std::make_shared<TcpStream>(DatedSocket(std::move(socket), *watch));
    stream->peer_ip = plain_ip(peer.address());
    if (accept(*stream)) asio::co_spawn(thread.context(), TcpStream::read_all(stream), asio::detached);
  });
}

}  // namespace framelock
