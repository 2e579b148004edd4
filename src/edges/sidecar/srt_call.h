// One SRT connection, made with libsrt.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <stop_token>

#include "show/srt_url.h"
#include "time/time.h"
#include "wire/bytes.h"

struct addrinfo;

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
  enum class Side : std::uint8_t { kSender, kTaker };

  /// Since the call began.
  struct Counts {
    std::int64_t sent_bytes = 0;
    std::int64_t resent_packets = 0;
    std::int64_t dropped_packets = 0;  ///< Too old to be of use before they had arrived, either way.
    Duration round_trip{};
    Duration latency{};  ///< For which the far end waits for a packet. Zero if it has no limit.
  };

  /// Calls each of the host's addresses once, or listens until it is called. Throws std::runtime_error, with
  /// the cause, if there is then no call, as when `keep_waiting` throws. That is asked all the while, and
  /// once more of the finished call.
  SrtCall(const SrtUrl& url, Side side, const std::function<void()>& keep_waiting);

  const std::string& peer() const { return peer_; }
  bool is_up() const;
  /// The most that one `send` takes.
  std::size_t packet_bytes() const { return packet_bytes_; }
  /// Never waits. False if the packet found no room, or no call.
  bool send(Bytes packet) const;
  /// Replaces `bytes` with some of what has come. Never waits.
  void receive(Buffer& bytes) const;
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

  void connect(const SrtUrl& url, Side side, const addrinfo& address,
               const std::function<void()>& keep_waiting);

  Socket socket_;
  std::string peer_;
  std::size_t packet_bytes_ = 0;
};

/// Null if there is then no call, and `say` has been told why. It is also told when a listener begins to
/// wait. The passphrase is the file's first line, if a file is named. No call is made with one that the file
/// no longer has.
std::unique_ptr<SrtCall> make_call(SrtUrl url, SrtCall::Side side,
                                   const std::filesystem::path& passphrase_file, const std::stop_token& stop,
                                   const std::function<void(std::string)>& say);

}  // namespace framelock::sidecar
