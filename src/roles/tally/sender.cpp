#include "tally/sender.h"

#include <algorithm>

namespace framelock {

void TallySender::send(const Address& to, const std::vector<Buffer>& datagrams) {
  for (const Buffer& datagram : datagrams) {
    const std::scoped_lock lock(mutex_);
    try {
      const UdpSocket& socket =
          sockets_.try_emplace(to.v6, Address{.v6 = to.v6}, UdpOptions{.broadcast = true}).first->second;
      if (!socket.send({.peer = to, .bytes = datagram, .packet_bytes = datagram.size()}))
        checked(-1, "cannot send tally to " + to.to_string());
      ++packets_["sent"];
      refusals_.erase(to);
    } catch (const std::system_error& error) {
      ++packets_["failed"];
      refusals_[to] = error.what();
    }
  }
}

void TallySender::forget_all_but(const std::vector<TallyConfig>& listeners) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(refusals_, [&](const auto& refusal) {
    return std::ranges::count(listeners, refusal.first, &TallyConfig::to) == 0;
  });
}

void TallySender::report(Status& status) const {
  const std::scoped_lock lock(mutex_);
  for (const auto& [result, count] : packets_)
    status.add(metric_, {{"result", result}}, static_cast<double>(count));
  for (const auto& [to, refusal] : refusals_) status.alarm("tally_unsent", to.to_string(), refusal);
}

}  // namespace framelock
