// One SRT connection, made with libsrt.
#pragma once

#include <stop_token>

#include "show/srt_url.h"
#include "time/time.h"
#include "wire/bytes.h"

namespace framelock::sidecar {

/// libsrt's own threads run while this lives. It must outlive every call.
struct SrtLibrary {
  SrtLibrary();
  SrtLibrary(const SrtLibrary&) = delete;
  SrtLibrary& operator=(const SrtLibrary&) = delete;
  ~SrtLibrary();
};

/// Once it is made, any thread may use it.
class SrtCall {
 public:
  /// Since the call began.
  struct Counts {
    std::int64_t sent_bytes = 0;
    std::int64_t resent_packets = 0;
    std::int64_t dropped_packets = 0;  ///< Too old to be of use before the far end had them.
    Duration round_trip{};
  };

  /// Calls once, or listens until it is called. Throws std::runtime_error, with the cause, if there is then
  /// no call, as when it is told to stop.
  SrtCall(const SrtUrl& url, const std::stop_token& stop);

  const std::string& peer() const { return peer_; }
  bool is_up() const;
  /// The most that one `send` takes.
  std::size_t packet_bytes() const { return packet_bytes_; }
  /// Never waits. False if the packet found no room, or no call.
  bool send(Bytes packet) const;
  Counts counts() const;

 private:
  /// Closing it hangs up.
  struct Socket {
    Socket() = default;
    Socket(const Socket&) = delete;
    Socket& operator=(const Socket&) = delete;
    ~Socket();

    int id = -1;
  };

  Socket socket_;
  std::string peer_;
  std::size_t packet_bytes_ = 0;
};

}  // namespace framelock::sidecar
