#include "rtp/port_probe.h"

#include <algorithm>
#include <system_error>
#include <utility>

namespace framelock::rtp {

void PortAnswers::note_closed(MonoTime now, const Address& port) {
  const std::scoped_lock lock(mutex_);
  closed_.emplace_back(now, port);
}

bool PortAnswers::may_be_spent(MonoTime now, const Address& port) {
  constexpr Duration kTimeToRefill = 6s;
  constexpr int kSeveral = 3;  // Other programs here may have had the rest.
  const std::scoped_lock lock(mutex_);
  std::erase_if(closed_, [&](const auto& answer) { return now > answer.first + kTimeToRefill; });
  return std::ranges::count_if(closed_, [&](const auto& answer) { return answer.second.ip == port.ip; }) >=
         kSeveral;
}

bool PortProbe::is_closed(MonoTime now, const Address& port, const std::string& interface,
                          PortAnswers& answers) try {
  constexpr Duration kAskEvery = 100ms;
  constexpr Duration kAnswerLife = 1s;
  if (answers.may_be_spent(now, port)) return true;
  if (std::exchange(port_, port) != port || now > asked_at_ + kAnswerLife) {
    socket_.reset();
    is_closed_ = false;
    asked_at_ = MonoTime::min();
  }
  const auto is_refused = [&] {
    if (!socket_ || recv(socket_->fd(), nullptr, 0, MSG_DONTWAIT) >= 0 || errno != ECONNREFUSED) return false;
    answers.note_closed(now, port);
    return true;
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
