#include "io/http_server.h"

#include <fmt/core.h>
#include <netinet/tcp.h>

#include <boost/asio/write.hpp>
#include <list>
#include <nlohmann/json.hpp>

#include "io/certificate.h"
#include "io/dated_socket.h"
#include "io/http_beast.h"

namespace framelock {

/// How Beast ends a WebSocket that has no TLS under it.
template <class Handler>
void async_teardown(boost::beast::role_type role, DatedSocket& socket, Handler&& handler) {
  boost::beast::websocket::async_teardown(role, socket.next_layer(), std::forward<Handler>(handler));
}

}  // namespace framelock

namespace framelock::http {
namespace {

constexpr Duration kIdleTime = 60s;
constexpr Duration kResponseTime = 30s;
constexpr Duration kLingerTime = 1s;
/// A request that follows a TLS handshake this closely was waiting for it. A later one found it ready.
constexpr Duration kLongestRoundTrip = 300ms;
/// For a client's machine to act on an acknowledgement.
constexpr Duration kTurnaround = 10ms;
constexpr std::size_t kReadBytes = 4096;
constexpr std::string_view kContinue = "HTTP/1.1 100 Continue\r\n\r\n";
/// Keeps old pictures from queueing in the kernel, where a newer one cannot replace them.
constexpr int kMaxUnsentBytes = 32 << 10;

using DatedTls = asio::ssl::stream<DatedSocket>;

ArrivedAt arrival_at(const DatedSocket& socket) { return socket.arrived(); }
ArrivedAt arrival_at(const DatedTls& stream) { return stream.next_layer().arrived(); }

struct Server {
  ServerConfig config;
  Handler& handler;
  // In each, the connection that has been quiet longest is first.
  std::list<Tcp::socket*> strangers;
  std::list<Tcp::socket*> known;

  void forget(Tcp::socket& socket) {
    strangers.remove(&socket);
    known.remove(&socket);
  }
};

template <class Stream>
class Connection : public std::enable_shared_from_this<Connection<Stream>> {
 public:
  Connection(std::shared_ptr<Server> server, Stream stream)
      : server_(std::move(server)), stream_(std::move(stream)) {}
  ~Connection() { server_->forget(tcp()); }

  static asio::awaitable<void> run(std::shared_ptr<Connection> self) {
    self->mark_active();
    self->allow(self->server_->config.request_time);
    if constexpr (std::is_same_v<Stream, DatedTls>) {
      co_await self->stream_.async_handshake(DatedTls::server, asio::use_awaitable);
      self->held_by_handshake_until_ = ArrivedAt::clock::now() + kLongestRoundTrip;
    }
    for (bool again = true; again;) again = co_await self->serve_request();
  }

 private:
  using Parser = beast::http::request_parser<beast::http::string_body>;
  using Ask = std::function<void(Reply)>;

  Tcp::socket& tcp() { return beast::get_lowest_layer(stream_); }

  void mark_active() {
    Server& server = *server_;
    server.forget(tcp());
    if (server.strangers.size() + server.known.size() >= server.config.max_connections) {
      server.handler.count_refusal("too_many_connections");
      auto& losers = server.strangers.empty() ? server.known : server.strangers;
      beast::error_code ignored;
      losers.front()->close(ignored);
      losers.pop_front();
    }
    (is_known_ ? server.known : server.strangers).push_back(&tcp());
  }

  /// Cancels what is awaited after `span`. It tries again, since that may fall between two reads.
  void allow(Duration span) {
    watchdog_.expires_after(span);
    watchdog_.async_wait([weak = this->weak_from_this()](beast::error_code error) {
      const auto self = weak.lock();
      if (error || !self || self->watchdog_.expiry() > asio::steady_timer::clock_type::now()) return;
      self->tcp().cancel(error);
      self->allow(10ms);
    });
  }

  /// Returns whether the connection stays open for another.
  asio::awaitable<bool> serve_request() {
    if (buffer_.size() == 0) {
      buffer_.commit(co_await stream_.async_read_some(buffer_.prepare(kReadBytes), asio::use_awaitable));
    }
    const bool was_held = arrival_at(stream_) < std::exchange(held_by_handshake_until_, ArrivedAt::min());
    const ArrivedAt arrived = was_held ? opened_ : arrival_at(stream_);
    allow(server_->config.request_time);
    Parser parser;
    parser.header_limit(kMaxHeaderBytes);
    parser.body_limit(std::numeric_limits<std::uint64_t>::max());
    beast::error_code error;
    co_await beast::http::async_read_header(stream_, buffer_, parser, into(error));
    if (!error && !parser.is_done()) error = limit_body(parser);
    if (!error && awaits_continue(parser))
      co_await asio::async_write(stream_, asio::buffer(kContinue), into(error));
    if (!error && !parser.is_done()) co_await beast::http::async_read(stream_, buffer_, parser, into(error));
    if (error) {
      co_await respond(refusal(error), false);
      co_await linger();
      co_return false;
    }

    Outcome outcome = co_await ask_handler(parser.get(), arrived);
    if (const auto* upgrade = std::get_if<Upgrade>(&outcome)) {
      co_await converse(parser.get(), *upgrade);
      co_return false;
    }
    const bool is_head = parser.get().method() == beast::http::verb::head;
    auto& response = std::get<Response>(outcome);
    if (response.rest) {
      const bool in_chunks = parser.get().version() >= 11;
      const bool is_whole = co_await respond_in_parts(std::move(response), in_chunks);
      if (!is_whole || !in_chunks) co_return false;
    } else {
      co_await respond(std::move(response), parser.keep_alive(), is_head);
    }
    quiet_since_ = ArrivedAt::clock::now();
    allow(kIdleTime);
    co_return parser.keep_alive();
  }

  beast::error_code limit_body(Parser& parser) {
    const auto& head = parser.get();
    body_limit_ = !parser.chunked() && parser.content_length().value_or(0) <= kMaxBodyBytes
                      ? kMaxBodyBytes
                      : server_->handler.body_limit({head.method_string(), head.target(), headers_of(head)});
    parser.body_limit(body_limit_);
    // A body that comes in chunks does not state its length.
    const std::uint64_t bytes = parser.content_length().value_or(body_limit_);
    if (bytes > body_limit_) return beast::http::error::body_limit;
    if (bytes > kMaxBodyBytes) allow(server_->config.request_time * (1 + bytes / kMaxBodyBytes));
    return {};
  }

  /// Whether the client holds back its body until it is told to go on (RFC 9110, section 10.1.1).
  static bool awaits_continue(const Parser& parser) {
    return !parser.is_done() && parser.get().version() >= 11 &&
           beast::iequals(parser.get()[beast::http::field::expect], "100-continue");
  }

  Response refusal(beast::error_code error) {
    const auto refuse = [&](unsigned status, std::string_view cause, const std::string& text) {
      server_->handler.count_refusal(cause);
      return error_response(status, text);
    };
    if (error == beast::http::error::body_limit) {
      return refuse(413, "too_large", fmt::format("the body is over {} bytes", body_limit_));
    }
    if (error == beast::http::error::header_limit || error == beast::http::error::buffer_overflow) {
      return refuse(431, "too_large", fmt::format("the headers are over {} bytes", kMaxHeaderBytes));
    }
    if (error == asio::error::operation_aborted) {
      return refuse(
          408, "too_slow",
          fmt::format("the request took over {} s to arrive", to_seconds(server_->config.request_time)));
    }
    return refuse(400, "malformed", "the request is not HTTP: " + error.message());
  }

  asio::awaitable<Outcome> ask_handler(const Parser::value_type& message, ArrivedAt arrived) {
    beast::error_code gone;
    const Request request{
        message.method_string(), message.target(), headers_of(message),
        message.body(),          arrived,          tcp().remote_endpoint(gone).address().to_string()};
    is_known_ = server_->handler.knows(request);
    mark_active();
    if (server_->handler.is_void_if_abandoned(request, arrival_at(stream_) - quiet_since_)) {
      if (co_await has_hung_up()) {
        server_->handler.count_refusal("abandoned");
        co_return error_response(503, "it may have been held up, and its client has closed the connection");
      }
    }
    const Ask ask = [&](Reply reply) { server_->handler.handle(request, std::move(reply)); };
    co_return co_await await_reply(ask);
  }

  /// After an outage, TCP sends a close only once the bytes before it have been acknowledged.
  asio::awaitable<bool> has_hung_up() {
    const auto read_info = [this] {
      tcp_info info{};
      socklen_t size = sizeof info;
      getsockopt(tcp().native_handle(), IPPROTO_TCP, TCP_INFO, &info, &size);
      return info;
    };
    constexpr int kOn = 1;
    setsockopt(tcp().native_handle(), IPPROTO_TCP, TCP_QUICKACK, &kOn, sizeof kOn);
    const Duration round_trip = std::min<Duration>(read_info().tcpi_rtt * 1us, kLongestRoundTrip);
    asio::steady_timer timer(tcp().get_executor(), 2 * round_trip + kTurnaround);
    co_await timer.async_wait(asio::use_awaitable);
    co_return read_info().tcpi_state != TCP_ESTABLISHED;
  }

  asio::awaitable<Outcome> await_reply(const Ask& ask) {
    struct Awaited {
      asio::steady_timer ready;
      std::optional<Outcome> outcome;
    };
    const auto awaited = std::make_shared<Awaited>(Awaited{asio::steady_timer(tcp().get_executor())});
    const Reply reply = [weak = std::weak_ptr(awaited)](Outcome&& outcome) {
      if (const auto still = weak.lock()) {
        still->outcome = std::move(outcome);
        still->ready.cancel();
      }
    };
    if (!run_or_fail_alone([&] { ask(reply); }) && !awaited->outcome) reply(failure_response());
    if (!awaited->outcome) {
      beast::error_code cancelled;
      awaited->ready.expires_at(asio::steady_timer::time_point::max());
      watchdog_.cancel();
      co_await awaited->ready.async_wait(into(cancelled));
    }
    co_return std::move(*awaited->outcome);
  }

  asio::awaitable<void> respond(Response response, bool keep_alive, bool is_head = false) {
    beast::http::response<beast::http::string_body> message;
    message.result(response.status);
    set_headers(message, server_->config.headers);
    set_headers(message, response.headers);
    message.keep_alive(keep_alive);
    message.body() = std::move(response.body);
    message.prepare_payload();
    if (is_head) message.body().clear();
    allow(kResponseTime);
    co_await beast::http::async_write(stream_, message, asio::use_awaitable);
  }

  /// Asio would undo its own option as it destroys the socket.
  void set_reset_on_close(bool resets) {
    const ::linger option{.l_onoff = resets ? 1 : 0};
    setsockopt(tcp().native_handle(), SOL_SOCKET, SO_LINGER, &option, sizeof option);
  }

  /// In chunks, so that a client can tell a whole body from one that was broken off (RFC 9112 7.1). It never
  /// announces a close, after which some clients take any end for a whole one. Returns whether it was whole.
  /// HTTP/1.0 has no chunks (RFC 9112 6.1). There a close ends a whole body, and a reset any other.
  asio::awaitable<bool> respond_in_parts(Response part, bool in_chunks) {
    beast::http::response<beast::http::empty_body> head;
    set_headers(head, server_->config.headers);
    set_headers(head, part.headers);
    head.chunked(in_chunks);
    if (!in_chunks) {
      head.keep_alive(false);
      set_reset_on_close(true);
    }
    beast::http::response_serializer<beast::http::empty_body> serializer(head);
    allow(kResponseTime);
    co_await beast::http::async_write_header(stream_, serializer, asio::use_awaitable);
    for (const Ask ask = [&](const Reply& reply) { part.rest(reply); };;) {
      // Each chunk has its own time, so a slow client is served for as long as it keeps reading.
      constexpr std::size_t kChunkBytes = 64 << 10;
      for (asio::const_buffer left = asio::buffer(part.body); left.size() > 0; left += kChunkBytes) {
        mark_active();
        allow(kResponseTime);
        const asio::const_buffer bytes = asio::buffer(left, kChunkBytes);
        if (in_chunks) {
          const auto chunk = beast::http::make_chunk(bytes);
          co_await asio::async_write(stream_, chunk, asio::use_awaitable);
        } else {
          co_await asio::async_write(stream_, bytes, asio::use_awaitable);
        }
      }
      if (!part.rest) break;
      part = std::get<Response>(co_await await_reply(ask));
    }
    if (part.status != 200) co_return false;
    allow(kResponseTime);
    if (in_chunks) {
      const auto last = beast::http::make_chunk_last();
      co_await asio::async_write(stream_, last, asio::use_awaitable);
      co_return true;
    }
    set_reset_on_close(false);
    if constexpr (std::is_same_v<Stream, DatedTls>) {
      beast::error_code unanswered;
      co_await stream_.async_shutdown(into(unanswered));
    }
    co_return true;
  }

  /// Closing with bytes unread would reset the connection, and the client might never see why.
  asio::awaitable<void> linger() {
    allow(kLingerTime);
    tcp().shutdown(Tcp::socket::shutdown_send);
    std::array<char, kReadBytes> unread{};
    beast::error_code error;
    while (!error) co_await tcp().async_read_some(asio::buffer(unread), into(error));
  }

  asio::awaitable<void> converse(const Parser::value_type& request, const Upgrade& upgrade) {
    watchdog_.cancel();
    server_->forget(tcp());
    setsockopt(tcp().native_handle(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &kMaxUnsentBytes,
               sizeof kMaxUnsentBytes);
    const auto socket = std::make_shared<BeastSocket<Stream>>(std::move(stream_));
    auto& stream = socket->stream();
    stream.read_message_max(kMaxBodyBytes);
    stream.set_option(beast::websocket::stream_base::decorator(
        [protocol = upgrade.protocol](beast::websocket::response_type& response) {
          if (!protocol.empty()) response.set("sec-websocket-protocol", protocol);
        }));
    const SocketEvents events = upgrade.open(socket);
    const std::function<void()> date = [&] { socket->arrived = arrival_at(stream.next_layer()); };
    beast::error_code error;
    co_await stream.async_accept(request, into(error));
    std::string reason = error.message();
    if (!error) reason = co_await socket->read_all(events, date);
    if (reason == make_error_code(beast::websocket::error::message_too_big).message())
      server_->handler.count_refusal("too_large");
    events.on_close(reason);
  }

  std::shared_ptr<Server> server_;
  Stream stream_;
  bool is_known_ = false;  ///< By its last request.
  ArrivedAt opened_ = arrival_at(stream_);
  ArrivedAt quiet_since_ = opened_;  ///< The last response.
  ArrivedAt held_by_handshake_until_ = ArrivedAt::min();
  asio::steady_timer watchdog_{stream_.get_executor()};
  beast::flat_buffer buffer_{kMaxUnparsedBytes};
  std::size_t body_limit_ = kMaxBodyBytes;  ///< Of the request that is being read.
};

template <class Stream>
void start_connection(const std::shared_ptr<Server>& server, Stream stream) {
  const auto executor = stream.get_executor();
  // A connection that fails throws, which ends it alone.
  asio::co_spawn(executor,
                 Connection<Stream>::run(std::make_shared<Connection<Stream>>(server, std::move(stream))),
                 asio::detached);
}

}  // namespace

std::shared_ptr<const Certificate> serve(ServiceThread& thread, const ServerConfig& config,
                                         Handler& handler) {
  const auto server = std::make_shared<Server>(Server{config, handler});
  const auto tls = config.certificate.empty()
                       ? nullptr
                       : std::make_shared<Certificate>(config.certificate, config.private_key, config.host);
  listen_tcp(thread, config.listen,
             [server, tls, watch = std::make_shared<BacklogWatch>()](Tcp::socket accepted) {
               DatedSocket socket(std::move(accepted), *watch);
               if (tls) {
                 start_connection(server, DatedTls(std::move(socket), *tls->context()));
               } else {
                 start_connection(server, std::move(socket));
               }
             });
  return tls;
}

std::string json_text(const nlohmann::json& value) {
  return value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

Response json_response(unsigned status, const nlohmann::json& body) {
  return {status, {{"content-type", "application/json"}}, json_text(body)};
}

Response error_response(unsigned status, const std::string& text) {
  return json_response(status, {{"error", text}});
}

Response failure_response() {
  return error_response(500, "the request has failed, and the node's log says why");
}

}  // namespace framelock::http
