#include "rtp/port_probe.h"

#include <linux/errqueue.h>
#include <netinet/in.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <system_error>
#include <utility>

#include "io/interfaces.h"
#include "show/address_kind.h"

namespace framelock::rtp {
namespace {

/// Whether the kernel queues the ICMP that the socket's packets draw. Turning that off empties the queue.
void keep_errors(const UdpSocket& socket, int keeps) {
  setsockopt(socket.fd(), SOL_IP, IP_RECVERR, &keeps, sizeof keeps);
  setsockopt(socket.fd(), SOL_IPV6, IPV6_RECVERR, &keeps, sizeof keeps);
}

/// The kernel gives none to a socket that is bound to a group, or to a broadcast address.
bool gets_answers(const Address& bound) {
  return is_wildcard(bound) || is_loopback(bound) || !interface_with(bound).empty();
}

bool is_refusal(msghdr& message) {
  for (cmsghdr* control = CMSG_FIRSTHDR(&message); control != nullptr;
       control = CMSG_NXTHDR(&message, control)) {
    if (control->cmsg_type != (control->cmsg_level == SOL_IP ? IP_RECVERR : IPV6_RECVERR)) continue;
    sock_extended_err error{};
    std::memcpy(&error, CMSG_DATA(control), sizeof error);
    return error.ee_errno == ECONNREFUSED;
  }
  return false;
}

}  // namespace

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

bool PortProbe::is_closed(MonoTime now, const Address& port, const RtpInput& input, const UdpSocket& socket,
                          PortAnswers& answers) try {
  constexpr Duration kAskEvery = 100ms;
  if (answers.may_be_spent(now, port)) return true;
  hear(now, socket, answers);
  if (std::exchange(port_, port) != port) end(socket);
  if (is_closed_ || (asked_at_ && now < *asked_at_ + kAskEvery)) return is_closed_;
  if (!asked_at_ && !gets_answers(input.listen))
    own_socket_.emplace(Address{.v6 = port.v6}, UdpOptions{.interface = input.interface});
  const UdpSocket& asker = own_socket_ ? *own_socket_ : socket;
  asked_at_ = now;
  keep_errors(asker, 1);
  const sockaddr_storage address = to_sockaddr(port);
  sendto(asker.fd(), "", 0, MSG_DONTWAIT, reinterpret_cast<const sockaddr*>(&address), sizeof address);
  hear(now, socket, answers);
  return is_closed_;
} catch (const std::system_error&) {
  return false;
}

void PortProbe::hear(MonoTime now, const UdpSocket& socket, PortAnswers& answers) {
  constexpr Duration kAnswerLife = 1s;
  if (!asked_at_) return;
  if (now > *asked_at_ + kAnswerLife) return end(socket);
  for (;;) {
    sockaddr_storage asked{};
    alignas(cmsghdr) std::array<char, 256> control{};
    msghdr message{&asked, sizeof asked, nullptr, 0, control.data(), control.size()};
    if (recvmsg((own_socket_ ? *own_socket_ : socket).fd(), &message, MSG_ERRQUEUE | MSG_DONTWAIT) < 0)
      return;
    if (is_closed_ || from_sockaddr(asked) != port_ || !is_refusal(message)) continue;
    is_closed_ = true;
    answers.note_closed(now, port_);
  }
}

void PortProbe::end(const UdpSocket& socket) {
  keep_errors(socket, 0);
  own_socket_.reset();
  asked_at_.reset();
  is_closed_ = false;
}

}  // namespace framelock::rtp
