#include "sidecar/srt_call.h"

#include <fmt/format.h>
#include <netdb.h>
#include <srt/srt.h>

#include <memory>
#include <thread>

#include "io/udp.h"
#include "show/keys/private_file.h"

namespace framelock::sidecar {
namespace {

constexpr Duration kLookEvery = 10ms;
/// Over 4 s at 300 Mbit/s, where libsrt's own default holds 0.3 s. Memory is taken only as it is needed.
constexpr int kMostUnconfirmedPackets = 1 << 17;
/// libsrt's own cap is 1 Gbit/s, which an untouched output can pass.
constexpr std::int64_t kMostBytesPerSecond = 100'000'000'000 / 8;
constexpr int kKernelBufferBytes = 4 << 20;

void check(int result, const std::string& what) {
  if (result != SRT_ERROR) return;
  int system_error = 0;
  const int error = srt_getlasterror(&system_error);
  throw std::runtime_error(
      fmt::format("{} ({})", what,
                  system_error > 0 ? std::generic_category().message(system_error) : srt_strerror(error, 0)));
}

template <class Value>
void set(SRTSOCKET socket, SRT_SOCKOPT option, const Value& value) {
  if constexpr (std::is_same_v<Value, std::string>) {
    check(srt_setsockflag(socket, option, value.data(), static_cast<int>(value.size())),
          "SRT refuses an option");
  } else {
    check(srt_setsockflag(socket, option, &value, sizeof value),
          fmt::format("SRT refuses the option whose value is {}", value));
  }
}

void set_options(SRTSOCKET socket, const SrtUrl& url, SrtCall::Side side) {
  set(socket, SRTO_RCVSYN, false);
  set(socket, SRTO_SNDSYN, false);
  set(socket, SRTO_FC, kMostUnconfirmedPackets);
  const bool sends = side == SrtCall::Side::kSender;
  set(socket, SRTO_SENDER, sends);  // Before SRT 1.3, only the sender offers the latency and the key.
  set(socket, sends ? SRTO_SNDBUF : SRTO_RCVBUF, kMostUnconfirmedPackets * SRT_LIVE_MAX_PLSIZE);
  set(socket, SRTO_MAXBW, kMostBytesPerSecond);
  set(socket, SRTO_UDP_SNDBUF, kKernelBufferBytes);
  if (!url.passphrase.empty()) set(socket, SRTO_PASSPHRASE, url.passphrase);
  if (!url.stream_id.empty()) set(socket, SRTO_STREAMID, url.stream_id);
  for (const auto& [number, value] : url.numbers) {
    const auto option = static_cast<SRT_SOCKOPT>(number);
    if (value < 0 && option != SRTO_SNDDROPDELAY) continue;  // ffmpeg's way to ask for the default.
    option == SRTO_MAXBW || option == SRTO_INPUTBW
        ? set(socket, option, value)
        : set(socket, option, static_cast<int>(std::clamp<std::int64_t>(value, -1, INT32_MAX)));
  }
  // Whatever the URL says: without this, a far end that has no passphrase is let in.
  if (!url.passphrase.empty()) set(socket, SRTO_ENFORCEDENCRYPTION, true);
}

using Addresses = std::unique_ptr<addrinfo, decltype(&freeaddrinfo)>;

Addresses look_up(const SrtUrl& url) {
  const addrinfo wanted{.ai_socktype = SOCK_DGRAM};
  addrinfo* found = nullptr;
  if (const int error = getaddrinfo(url.host.c_str(), std::to_string(url.port).c_str(), &wanted, &found))
    throw std::runtime_error(fmt::format("cannot find {} ({})", url.host, gai_strerror(error)));
  return {found, freeaddrinfo};
}

std::string first_line_of(const std::filesystem::path& file) {
  const std::string text = read_private_file(file);
  return text.substr(0, text.find_first_of("\r\n"));
}

void rest(const std::function<void()>& keep_waiting) {
  keep_waiting();
  std::this_thread::sleep_for(kLookEvery);
}

void call(SRTSOCKET socket, const SrtUrl& url, const addrinfo& far,
          const std::function<void()>& keep_waiting) {
  const auto length = static_cast<int>(far.ai_addrlen);
  if (url.mode == SrtUrl::Mode::kRendezvous) {
    const sockaddr_storage own = to_sockaddr({.port = url.port, .v6 = far.ai_family == AF_INET6});
    set(socket, SRTO_RENDEZVOUS, true);
    check(srt_bind(socket, reinterpret_cast<const sockaddr*>(&own), length),
          fmt::format("cannot use port {}", url.port));
  }
  check(srt_connect(socket, far.ai_addr, length), "cannot call " + url.place());
  while (srt_getsockstate(socket) == SRTS_CONNECTING) rest(keep_waiting);
  if (srt_getsockstate(socket) == SRTS_CONNECTED) return;
  const int reason = srt_getrejectreason(socket);
  throw std::runtime_error(
      reason == SRT_REJ_TIMEOUT ? url.place() + " does not answer"
      : reason == SRT_REJ_BADSECRET || reason == SRT_REJ_UNSECURE
          ? url.place() + " does not have the same passphrase"
          : fmt::format("{} refuses the call ({})", url.place(), srt_rejectreason_str(reason)));
}

}  // namespace

SrtLibrary::SrtLibrary() {
  srt_setloghandler(nullptr, [](void*, int, const char*, int, const char*, const char*) {});
  check(srt_startup(), "cannot start SRT");
}

SrtLibrary::~SrtLibrary() { srt_cleanup(); }

SrtCall::Socket::~Socket() {
  if (id != SRT_INVALID_SOCK) srt_close(id);
}

SrtCall::SrtCall(const SrtUrl& url, Side side, const std::function<void()>& keep_waiting)
    : peer_(url.place()) {
  const Addresses addresses = look_up(url);
  std::vector<std::string> causes = url.mistakes;
  for (const addrinfo* address = addresses.get(); socket_.id == SRT_INVALID_SOCK;
       address = address->ai_next) {
    if (address == nullptr) throw std::runtime_error(fmt::format("{}", fmt::join(causes, "; ")));
    try {
      connect(url, side, *address, keep_waiting);
    } catch (const std::runtime_error& error) {
      if (std::ranges::count(causes, error.what()) == 0) causes.emplace_back(error.what());
    }
    keep_waiting();
  }
  const auto size = url.numbers.find(SRTO_PAYLOADSIZE);
  packet_bytes_ = size != url.numbers.end() && size->second > 0 ? size->second : SRT_LIVE_DEF_PLSIZE;
}

void SrtCall::connect(const SrtUrl& url, Side side, const addrinfo& address,
                      const std::function<void()>& keep_waiting) {
  Socket socket;
  check(socket.id = srt_create_socket(), "cannot make an SRT socket");
  set_options(socket.id, url, side);
  if (address.ai_family == AF_INET6) set(socket.id, SRTO_IPV6ONLY, 0);
  if (url.mode != SrtUrl::Mode::kListener) {
    call(socket.id, url, address, keep_waiting);
    return std::swap(socket.id, socket_.id);
  }
  check(srt_bind(socket.id, address.ai_addr, static_cast<int>(address.ai_addrlen)),
        "cannot listen on " + peer_);
  check(srt_listen(socket.id, 1), "cannot listen on " + peer_);
  sockaddr_storage caller{};
  int length = sizeof caller;
  while ((socket_.id = srt_accept(socket.id, reinterpret_cast<sockaddr*>(&caller), &length)) ==
         SRT_INVALID_SOCK)
    rest(keep_waiting);
  peer_ = from_sockaddr(caller).to_string();
}

bool SrtCall::is_up() const { return srt_getsockstate(socket_.id) == SRTS_CONNECTED; }

bool SrtCall::send(Bytes packet) const {
  return srt_send(socket_.id, reinterpret_cast<const char*>(packet.data()), static_cast<int>(packet.size())) >
         0;
}

SrtCall::Counts SrtCall::counts() const {
  SRT_TRACEBSTATS all{};
  srt_bstats(socket_.id, &all, 0);
  return {static_cast<std::int64_t>(all.byteSentTotal), all.pktRetransTotal,
          all.pktSndDropTotal + all.pktRcvDropTotal, std::chrono::duration_cast<Duration>(all.msRTT * 1ms),
          all.msSndTsbPdDelay * 1ms};
}

void SrtCall::receive(Buffer& bytes) const {
  constexpr std::size_t kMostBytes = 1 << 16;
  std::array<char, SRT_LIVE_MAX_PLSIZE> packet{};
  bytes.clear();
  for (int size = 0;
       bytes.size() < kMostBytes && (size = srt_recv(socket_.id, packet.data(), packet.size())) > 0;)
    bytes.insert(bytes.end(), packet.begin(), packet.begin() + size);
}

std::unique_ptr<SrtCall> make_call(SrtUrl url, SrtCall::Side side,
                                   const std::filesystem::path& passphrase_file, const std::stop_token& stop,
                                   const std::function<void(std::string)>& say) try {
  if (!passphrase_file.empty()) url.set_passphrase(first_line_of(passphrase_file));
  if (url.mode == SrtUrl::Mode::kListener)
    say(fmt::format("nobody {}calls {}", url.passphrase.empty() ? "" : "with its passphrase ", url.place()));
  return std::make_unique<SrtCall>(url, side, [&] {
    if (stop.stop_requested()) throw std::runtime_error("it was told to stop");
    if (!passphrase_file.empty() && first_line_of(passphrase_file) != url.passphrase)
      throw std::runtime_error("its passphrase has just been changed");
  });
} catch (const std::exception& error) {
  say(error.what());
  return nullptr;
}

}  // namespace framelock::sidecar
