#include "rtp/port_probe.h"

#include <system_error>
#include <utility>

namespace framelock::rtp {

bool PortProbe::is_closed(MonoTime now, const Address& port, const std::string& interface) try {
  constexpr Duration kAskEvery = 100ms;
  constexpr Duration kAnswerLife = 1s;
  if (std::exchange(port_, port) != port || now > asked_at_ + kAnswerLife) {
    socket_.reset();
    is_closed_ = false;
    asked_at_ = MonoTime::min();
  }
  const auto is_refused = [&] {
    return socket_ && recv(socket_->fd(), nullptr, 0, MSG_DONTWAIT) < 0 && errno == ECONNREFUSED;
  };
  is_closed_ = is_closed_ || is_refused();
  if (is_closed_ || now < asked_at_ + kAskEvery) return is_closed_;
  asked_at_ = now;
  socket_.emplace(Address{.v6 = port.v6}, UdpOptions{.interface = interface});
  const sockaddr_storage address = to_sockaddr(port);
  checked(connect(socket_->fd(), reinterpret_cast<const sockaddr*>(&address), sizeof address), "no route");
  send(socket_->fd(), "", 0, MSG_DONTWAIT);
  is_closed_ = is_refused();
  return is_closed_;
} catch (const std::system_error&) {
  return false;
}

}  // namespace framelock::rtp
