// Boost.Asio, for the few files that serve TCP.
#pragma once

#include <utility>  // Boost.Asio's awaitable.hpp needs it first.

#include <boost/asio/awaitable.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <functional>

#include "io/service_thread.h"
#include "wire/address.h"

namespace framelock {

namespace asio = boost::asio;
using Tcp = asio::ip::tcp;

/// Hands each connection to `serve`, with Nagle's delay off, for as long as the thread lives.
/// The address need not be up yet. Throws if the port is taken.
void listen_tcp(ServiceThread& thread, const Address& address, std::function<void(Tcp::socket)> serve);

/// Awaits an operation, and puts its failure in `error` where it would otherwise throw.
inline auto into(boost::system::error_code& error) {
  return asio::redirect_error(asio::use_awaitable, error);
}

}  // namespace framelock
