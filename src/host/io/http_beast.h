// The parts of the HTTP server and client that need Boost.Beast. Only those two files include this.
#pragma once

#include "io/tcp.h"

#include <boost/asio/dispatch.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/websocket.hpp>
#include <boost/beast/websocket/ssl.hpp>
#include <deque>

#include "io/fail_alone.h"
#include "io/http.h"

namespace framelock::http {

namespace beast = boost::beast;

/// Beast has no limit of its own on a trailer or a chunk's header, and throws at a field of 64 KiB. But it
/// needs each whole in the buffer, which a body only passes through.
inline constexpr std::size_t kMaxUnparsedBytes = 32 << 10;
inline constexpr std::size_t kMaxWaitingBytes = 8 << 20;
/// More than that may be sent at once, and the quickest reader needs a moment for it.
inline constexpr std::chrono::seconds kTimeToCatchUp{1};

inline Headers headers_of(const beast::http::fields& fields) {
  Headers headers;
  for (const auto& field : fields) {
    std::string name(field.name_string());
    for (char& letter : name) letter = beast::detail::ascii_tolower(letter);
    std::string& value = headers[name];
    value.append(value.empty() ? "" : ", ").append(field.value());  // RFC 9110, section 5.3.
  }
  return headers;
}

inline void set_headers(beast::http::fields& fields, const Headers& headers) {
  for (const auto& [name, value] : headers) fields.set(name, value);
}

template <class Stream>
class BeastSocket final : public Socket, public std::enable_shared_from_this<BeastSocket<Stream>> {
 public:
  explicit BeastSocket(Stream stream) : stream_(std::move(stream)), executor_(stream_.get_executor()) {
    stream_.set_option(beast::websocket::stream_base::timeout{
        .handshake_timeout = 5s, .idle_timeout = 30s, .keep_alive_pings = true});
    stream_.auto_fragment(false);
  }

  beast::websocket::stream<Stream>& stream() { return stream_; }

  /// Follows the handshake. It returns why the socket closed. `on_start` is told of each message's first
  /// bytes.
  asio::awaitable<std::string> read_all(const SocketEvents& events, std::function<void()> on_start = {}) {
    write_next();
    beast::flat_buffer buffer;
    beast::error_code error;
    for (;;) {
      co_await stream_.async_read_some(buffer, 0, into(error));
      if (error) break;
      if (on_start) on_start();
      if (!stream_.is_message_done()) co_await stream_.async_read(buffer, into(error));
      if (error) break;
      if (!farewell_ &&
          !run_or_fail_alone([&] { events.on_message(beast::buffers_to_string(buffer.data())); }))
        close("a message could not be dealt with");
      buffer.clear();
    }
    drop(stream_.reason().reason.empty() ? error.message() : stream_.reason().reason.c_str());
    co_return *farewell_;
  }

  void send(Message text) override {
    change([this, text = std::move(text)] {
      waiting_bytes_ += text->size();
      texts_.push_back(text);
      if (waiting_bytes_ > kMaxWaitingBytes && !overdue_) drop_unless_it_catches_up();
    });
  }
  bool is_busy() const override { return busy_; }
  void send_newest(Message picture) override {
    change([this, picture = std::move(picture)] { picture_ = picture; });
  }
  void close(std::string reason) override {
    change([this, reason = std::move(reason)] { farewell_ = reason; });
  }

 private:
  template <class Change>
  void change(Change apply) {
    asio::dispatch(executor_, [self = this->shared_from_this(), apply = std::move(apply)] {
      if (self->farewell_) return;
      apply();
      if (!self->busy_) self->write_next();
    });
  }

  void drop_unless_it_catches_up() {
    overdue_.emplace(executor_, kTimeToCatchUp);
    overdue_->async_wait([weak = this->weak_from_this()](beast::error_code error) {
      const auto self = weak.lock();
      if (error || !self) return;
      self->overdue_.reset();
      if (self->waiting_bytes_ > kMaxWaitingBytes) self->drop("the peer reads too slowly");
    });
  }

  void drop(std::string reason) {
    if (!farewell_) farewell_ = std::move(reason);
    texts_.clear();
    busy_ = true;
    beast::error_code ignored;
    beast::get_lowest_layer(stream_).close(ignored);
  }

  void write_next() {
    busy_ = true;
    if (!texts_.empty()) {
      waiting_bytes_ -= texts_.front()->size();
      write(std::move(texts_.front()), true);
      texts_.pop_front();
    } else if (farewell_) {
      stream_.async_close({beast::websocket::close_code::policy_error, *farewell_},
                          [self = this->shared_from_this()](auto /*error*/) {});
    } else if (picture_) {
      write(std::exchange(picture_, nullptr), false);
    } else {
      busy_ = false;
    }
  }

  void write(Message message, bool is_text) {
    stream_.text(is_text);
    const auto bytes = asio::buffer(*message);
    stream_.async_write(bytes, [self = this->shared_from_this(), message = std::move(message)](
                                   beast::error_code error, std::size_t /*bytes*/) {
      if (!error) self->write_next();
    });
  }

  beast::websocket::stream<Stream> stream_;
  asio::any_io_executor executor_;
  std::deque<Message> texts_;
  std::size_t waiting_bytes_ = 0;
  std::optional<asio::steady_timer> overdue_;
  Message picture_;
  std::optional<std::string> farewell_;
  bool busy_ = true;  ///< Not yet open, in the middle of a write, or closed.
};

}  // namespace framelock::http
