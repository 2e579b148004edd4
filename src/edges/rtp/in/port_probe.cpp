#include "rtp/in/port_probe.h"

#include <linux/errqueue.h>
#include <netinet/in.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <system_error>
#include <utility>

#include "io/interfaces.h"
#include "rtp/in/sender_lock.h"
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
  if (is_multicast(bound)) return false;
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
                          PortAnswers& answers) {
  // Often, since whatever else draws ICMP from that machine competes for its one answer a second.
  constexpr Duration kAskEvery = 10ms;
  if (answers.may_be_spent(now, port)) return true;
  hear(now, socket, answers);
  const Question* question = lookup(questions_, port);
  if (question == nullptr || (question->closed_at == kNever && now >= question->asked_at + kAskEvery)) {
    ask(now, port, false, input, socket);
    hear(now, socket, answers);
    question = lookup(questions_, port);
  }
  return question != nullptr && question->closed_at != kNever;
}

bool PortProbe::passes_for_closed(MonoTime now, MonoTime arrival, const Address& port, const RtpInput& input,
                                  const UdpSocket& socket) {
  constexpr Duration kLongestGap = 1min;
  // The last frames of an encoder that has just ended may come behind the answer.
  constexpr Duration kStragglers = 50ms;
  if (trial_.port != port) trial_ = {port, arrival, now};
  const bool has_paused = arrival - std::exchange(trial_.last_frame, arrival) >= SenderLock::kStopped;
  Question* const question = lookup(questions_, port);
  if (question != nullptr && question->closed_at != kNever) {
    if (!has_paused) return arrival > question->closed_at + kStragglers;
    // It may have been closed, and opened again.
    question->closed_at = kNever;
    trial_ = {port, arrival, now};
  }
  if (now < trial_.next) return false;
  trial_.next = now + std::exchange(trial_.gap, std::min(2 * trial_.gap, kLongestGap));
  ask(now, port, true, input, socket);
  return false;
}

void PortProbe::ask(MonoTime now, const Address& port, bool is_trial, const RtpInput& input,
                    const UdpSocket& socket) try {
  if (!needs_own_socket_) needs_own_socket_ = !gets_answers(input.listen);
  if (*needs_own_socket_ && !own_socket_)
    own_socket_.emplace(Address{.v6 = port.v6}, UdpOptions{.interface = input.interface});
  const UdpSocket& asker = own_socket_ ? *own_socket_ : socket;
  questions_[port] = {now, is_trial};
  keep_errors(asker, 1);
  const sockaddr_storage address = to_sockaddr(port);
  sendto(asker.fd(), "", 0, MSG_DONTWAIT, reinterpret_cast<const sockaddr*>(&address), sizeof address);
} catch (const std::system_error&) {
  questions_.erase(port);
}

void PortProbe::hear(MonoTime now, const UdpSocket& socket, PortAnswers& answers) {
  constexpr Duration kAnswerLife = 1s;
  if (questions_.empty()) return;
  std::erase_if(questions_, [&](const auto& entry) { return now > entry.second.asked_at + kAnswerLife; });
  for (;;) {
    sockaddr_storage asked{};
    alignas(cmsghdr) std::array<char, 256> control{};
    msghdr message{&asked, sizeof asked, nullptr, 0, control.data(), control.size()};
    if (recvmsg((own_socket_ ? *own_socket_ : socket).fd(), &message, MSG_ERRQUEUE | MSG_DONTWAIT) < 0) break;
    Question* const question = lookup(questions_, from_sockaddr(asked));
    if (question == nullptr || question->closed_at != kNever || !is_refusal(message)) continue;
    question->closed_at = now;
    if (!question->is_trial) answers.note_closed(now, from_sockaddr(asked));
  }
  if (!questions_.empty()) return;
  keep_errors(socket, 0);
  own_socket_.reset();
}

}  // namespace framelock::rtp
