#include "io/dated_socket.h"

#include <poll.h>

#include <cstring>

#include "io/descriptor.h"

namespace framelock {
namespace {

/// Bytes are dated up to this much too early.
constexpr Duration kLookPeriod = 20ms;
/// The kernel counts time in ticks of up to this long.
constexpr Duration kKernelTick = 10ms;
/// Where `tcpi_data_segs_in` is in the kernel's `tcp_info`. The C library's ends before it.
constexpr std::size_t kDataSegmentsAt = 152;

/// Until something is sent on it, the kernel counts a connection's silence from its handshake. That covers
/// its time in the accept queue.
ArrivedAt opening_of(Tcp::socket& socket) {
  const ArrivedAt now = ArrivedAt::clock::now();
  tcp_info info{};
  socklen_t size = sizeof info;
  checked(getsockopt(socket.native_handle(), IPPROTO_TCP, TCP_INFO, &info, &size), "TCP_INFO");
  return now - std::chrono::milliseconds(info.tcpi_last_data_sent);
}

}  // namespace

DatedSocket::Segments DatedSocket::segments() {
  const ArrivedAt now = ArrivedAt::clock::now();
  std::array<std::byte, std::max(sizeof(tcp_info), kDataSegmentsAt + sizeof Segments::count)> bytes{};
  socklen_t size = bytes.size();
  // It fails on a socket that has been closed, and so will the read.
  getsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_INFO, bytes.data(), &size);
  tcp_info info{};
  std::memcpy(&info, bytes.data(), sizeof info);
  Segments segments{.last = now - std::chrono::milliseconds(info.tcpi_last_data_recv) - kKernelTick};
  std::memcpy(&segments.count, &bytes[kDataSegmentsAt], sizeof segments.count);
  return segments;
}

void DatedSocket::date(ArrivedAt before, const Segments& segments, std::size_t bytes, bool left_none) {
  arrived_ = backlog_->note_read(bytes);
  // The kernel's stamp is of the newest segment, so it holds if only one was waiting.
  if (segments.count == segments_read_ + 1) arrived_ = std::max(arrived_, segments.last);
  if (!left_none) return;
  backlog_->note_look(before, 0);
  segments_read_ = segments.count;
}

std::shared_ptr<Backlog> BacklogWatch::add(Tcp::socket& socket) {
  socket.non_blocking(true);
  auto backlog = std::make_shared<Backlog>(opening_of(socket));
  watched_.push_back({socket.native_handle(), backlog});
  if (watched_.size() == 1)
    asio::co_spawn(socket.get_executor(), look_while_any(shared_from_this()), asio::detached);
  return backlog;
}

asio::awaitable<void> BacklogWatch::look_while_any(std::shared_ptr<BacklogWatch> self) {
  asio::steady_timer rest(co_await asio::this_coro::executor);
  while (!self->watched_.empty()) {
    rest.expires_after(kLookPeriod);
    co_await rest.async_wait(asio::use_awaitable);
    self->look();
  }
}

void BacklogWatch::look() {
  std::erase_if(watched_, [](const Watched& each) { return each.backlog.expired(); });
  std::vector<pollfd> polled;
  polled.reserve(watched_.size());
  for (const Watched& each : watched_) polled.push_back({.fd = each.descriptor, .events = POLLIN});
  const ArrivedAt before = ArrivedAt::clock::now();
  if (poll(polled.data(), polled.size(), 0) < 0) return;
  for (std::size_t at = 0; at < polled.size(); ++at) {
    int unread = 0;
    if (polled[at].revents == 0 || ioctl(polled[at].fd, FIONREAD, &unread) == 0)
      watched_[at].backlog.lock()->note_look(before, unread);
  }
}

}  // namespace framelock
