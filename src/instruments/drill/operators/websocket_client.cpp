#include "drill/operators/websocket_client.h"

#include "io/http_connect.h"

namespace framelock::http {
namespace {

template <class Stream>
asio::awaitable<void> converse(std::shared_ptr<BeastSocket<Stream>> socket, Remote remote, Request request,
                               SocketEvents events) {
  auto& stream = socket->stream();
  stream.set_option(beast::websocket::stream_base::decorator(
      [headers = request.headers](beast::websocket::request_type& upgrade) {
        set_headers(upgrade, headers);
      }));
  const std::string host = host_header(remote);
  beast::websocket::response_type response;
  std::string reason;
  try {
    co_await connect(stream.next_layer(), remote);
    co_await stream.async_handshake(response, host, request.target, asio::use_awaitable);
    reason = co_await socket->read_all(events);
  } catch (const beast::system_error& error) {
    reason = response.body().empty() ? error.code().message()
                                     : fmt::format("{} {}", response.result_int(), response.body());
  }
  events.on_close(reason);
}

}  // namespace

std::shared_ptr<Socket> Client::open(const Remote& remote, const Request& request, SocketEvents events) {
  return with_stream(thread_.context(), contexts_, remote,
                     [&]<class Stream>(Stream stream) -> std::shared_ptr<Socket> {
                       auto socket = std::make_shared<BeastSocket<Stream>>(std::move(stream));
                       asio::co_spawn(thread_.context(), converse(socket, remote, request, std::move(events)),
                                      asio::detached);
                       return socket;
                     });
}

}  // namespace framelock::http
