#pragma once

#include "io/tcp.h"

#include <boost/asio/compose.hpp>

#include "io/backlog.h"

namespace framelock {

/// Keeps the backlogs of one listener's connections, by looking at them all many times a second.
class BacklogWatch : public std::enable_shared_from_this<BacklogWatch> {
 public:
  /// It is watched for as long as the result is held.
  std::shared_ptr<Backlog> add(Tcp::socket& socket);

 private:
  struct Watched {
    int descriptor = -1;
    std::weak_ptr<Backlog> backlog;
  };

  static asio::awaitable<void> look_while_any(std::shared_ptr<BacklogWatch> self);
  void look();

  std::vector<Watched> watched_;
};

/// An accepted connection that knows how long its bytes waited to be read. It is an AsyncStream, so TLS and
/// WebSockets can lie on top of it.
class DatedSocket {
 public:
  // NOLINTBEGIN(readability-identifier-naming): Asio's names.
  using executor_type = Tcp::socket::executor_type;
  using lowest_layer_type = Tcp::socket::lowest_layer_type;
  // NOLINTEND(readability-identifier-naming)

  DatedSocket(Tcp::socket socket, BacklogWatch& watch)
      : socket_(std::move(socket)), backlog_(watch.add(socket_)), arrived_(backlog_->note_read(0)) {}

  /// Of the bytes that were read last. Before any read, of the connection.
  ArrivedAt arrived() const { return arrived_; }

  executor_type get_executor() { return socket_.get_executor(); }
  Tcp::socket& next_layer() { return socket_; }
  lowest_layer_type& lowest_layer() { return socket_.lowest_layer(); }

  template <class Buffers, class Token>
  auto async_write_some(const Buffers& buffers, Token&& token) {
    return socket_.async_write_some(buffers, std::forward<Token>(token));
  }

  template <class Buffers, class Token>
  auto async_read_some(const Buffers& buffers, Token&& token) {
    return asio::async_compose<Token, void(boost::system::error_code, std::size_t)>(
        Read<Buffers>{this, buffers}, token, socket_);
  }

 private:
  /// What the kernel knows of the segments with data that have come.
  struct Segments {
    std::uint32_t count = 0;
    ArrivedAt last;  ///< At the earliest.
  };

  Segments segments();
  /// Dates a read that began at `before`, after `segments` had come.
  void date(ArrivedAt before, const Segments& segments, std::size_t bytes, bool left_none);

  /// It waits and then reads, so that no look can fall between a read and its dating.
  template <class Buffers>
  struct Read {
    DatedSocket* from;
    Buffers buffers;

    template <class Self>
    void operator()(Self& self) {
      // TLS reads nothing in order to yield, and that must not wait for bytes.
      if (asio::buffer_size(buffers) == 0) return from->socket_.async_read_some(buffers, std::move(self));
      from->socket_.async_wait(Tcp::socket::wait_read, std::move(self));
    }
    template <class Self>
    void operator()(Self& self, boost::system::error_code error) {
      const ArrivedAt before = ArrivedAt::clock::now();
      const Segments segments = from->segments();
      const std::size_t count = error ? 0 : from->socket_.read_some(buffers, error);
      if (error == asio::error::would_block) return (*this)(self);
      if (!error) from->date(before, segments, count, count < asio::buffer_size(buffers));
      self.complete(error, count);
    }
    template <class Self>
    void operator()(Self& self, boost::system::error_code error, std::size_t count) {
      self.complete(error, count);
    }
  };

  Tcp::socket socket_;
  std::shared_ptr<Backlog> backlog_;
  ArrivedAt arrived_;
  std::uint32_t segments_read_ = 0;  ///< At least so many have been read whole.
};

}  // namespace framelock
