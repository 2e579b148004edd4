#include "io/tcp.h"

#include <fmt/core.h>

#include "io/descriptor.h"
#include "io/fail_alone.h"

namespace framelock {
namespace {

asio::awaitable<void> accept_all(Tcp::acceptor acceptor, std::function<void(Tcp::socket)> serve) {
  asio::steady_timer rest(acceptor.get_executor());
  for (;;) {
    boost::system::error_code error;
    Tcp::socket socket = co_await acceptor.async_accept(into(error));
    if (error) {  // Out of descriptors, which trying again at once would not mend.
      rest.expires_after(20ms);
      co_await rest.async_wait(asio::use_awaitable);
    } else if (!socket.set_option(Tcp::no_delay(true), error)) {
      run_or_fail_alone([&] { serve(std::move(socket)); });
    }
  }
}

}  // namespace

void listen_tcp(ServiceThread& thread, const Address& address, std::function<void(Tcp::socket)> serve) {
  allow_all_descriptors();
  try {
    const Tcp::endpoint endpoint(asio::ip::make_address(address.ip_string()), address.port);
    Tcp::acceptor acceptor(thread.context(), endpoint.protocol());
    acceptor.set_option(Tcp::acceptor::reuse_address(true));
    const int yes = 1;
    setsockopt(acceptor.native_handle(), SOL_IP, IP_FREEBIND, &yes, sizeof yes);
    acceptor.bind(endpoint);
    acceptor.listen();
    asio::co_spawn(thread.context(), accept_all(std::move(acceptor), std::move(serve)), asio::detached);
  } catch (const boost::system::system_error& error) {
    throw std::system_error(error.code().value(), std::generic_category(),
                            "cannot listen on " + address.to_string());
  }
}

}  // namespace framelock
