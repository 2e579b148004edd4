// Connects to an HTTP server, with TLS or without.
#pragma once

#include <fmt/core.h>

#include <deque>

#include "io/http_beast.h"
#include "io/http_client.h"

namespace framelock::http {

using TlsStream = asio::ssl::stream<Tcp::socket>;

/// By `Remote::authority`. Reading the system's certificates takes 50 ms, which is too long for each socket.
using TlsContexts = std::map<std::filesystem::path, std::shared_ptr<asio::ssl::context>>;

inline std::string host_header(const Remote& remote) {
  const bool v6 = remote.host.find(':') != std::string::npos;
  return fmt::format("{}:{}", v6 ? "[" + remote.host + "]" : remote.host, remote.port);
}

inline std::shared_ptr<asio::ssl::context> trusting(const std::filesystem::path& authority) {
  auto tls = std::make_shared<asio::ssl::context>(asio::ssl::context::tls_client);
  tls->set_default_verify_paths();
  if (!authority.empty()) tls->load_verify_file(authority);
  tls->set_verify_mode(asio::ssl::verify_peer);
  return tls;
}

/// Calls `use` with a stream of the remote's kind, not yet connected.
template <class Use>
auto with_stream(asio::io_context& context, TlsContexts& contexts, const Remote& remote, const Use& use) {
  if (!remote.tls) return use(Tcp::socket(context));
  auto& tls = contexts[remote.authority];
  if (!tls) tls = trusting(remote.authority);
  TlsStream stream(context, *tls);
  SSL_set_tlsext_host_name(stream.native_handle(), remote.host.c_str());
  SSL_set1_host(stream.native_handle(), remote.host.c_str());
  return use(std::move(stream));
}

/// Calls each address a moment after the one before, or as soon as that has failed, and takes the first that
/// answers. So one that drops packets costs only that moment (RFC 8305, section 5).
inline asio::awaitable<Tcp::socket> connect_to_any(std::vector<Tcp::endpoint> addresses) {
  constexpr Duration kHeadStart = 250ms;
  struct Race {
    asio::steady_timer news;
    std::deque<Tcp::socket> sockets;
    Tcp::socket* winner = nullptr;
    std::size_t failures = 0;
    beast::error_code error = asio::error::host_not_found;
  };
  const auto executor = co_await asio::this_coro::executor;
  const auto race = std::make_shared<Race>(Race{asio::steady_timer(executor)});
  while (race->winner == nullptr) {
    if (race->failures == addresses.size()) throw beast::system_error(race->error);
    race->news.expires_at(asio::steady_timer::time_point::max());
    if (const std::size_t next = race->sockets.size(); next < addresses.size()) {
      Tcp::socket* const socket = &race->sockets.emplace_back(executor);
      socket->async_connect(addresses[next], [weak = std::weak_ptr(race), socket](beast::error_code error) {
        const auto still = weak.lock();
        if (!still || still->winner != nullptr) return;
        if (error) {
          still->error = error;
          ++still->failures;
        } else {
          still->winner = socket;
        }
        still->news.cancel();
      });
      race->news.expires_after(kHeadStart);
    }
    beast::error_code cancelled;
    co_await race->news.async_wait(into(cancelled));
  }
  co_return std::move(*race->winner);
}

inline asio::awaitable<void> connect(Tcp::socket& socket, const Remote& remote) {
  Tcp::resolver resolver(socket.get_executor());
  const std::string port = std::to_string(remote.port);
  const auto found =
      co_await resolver.async_resolve(remote.host, port, Tcp::resolver::numeric_service, asio::use_awaitable);
  std::vector<Tcp::endpoint> addresses(found.begin(), found.end());
  socket = co_await connect_to_any(std::move(addresses));
  socket.set_option(Tcp::no_delay(true));
}

inline asio::awaitable<void> connect(TlsStream& stream, const Remote& remote) {
  co_await connect(stream.next_layer(), remote);
  co_await stream.async_handshake(TlsStream::client, asio::use_awaitable);
}

}  // namespace framelock::http
