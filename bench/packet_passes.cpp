// Times each way in which a router could take packets in and send them on, with the kernel's share.
//
// One thread plays a gateway, one a router on a 5 ms tick, and one a receiver. The router reads two packets
// for each that it sends, and sends them 40 ms later. The ways take turns, so all meet the same noise.
#include <arpa/inet.h>
#include <fcntl.h>
#include <immintrin.h>
#include <intel-ipsec-mb.h>
#include <netinet/udp.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <cstdio>
#include <cstring>
#include <functional>
#include <thread>
#include <vector>

namespace {

using namespace std::chrono_literals;
using Byte = std::uint8_t;
constexpr std::size_t kPacket = 1452;
constexpr std::size_t kHeader = 48;
constexpr std::size_t kBody = 1376;
constexpr std::size_t kStride = 1408;
constexpr std::size_t kIn = 22;
constexpr std::size_t kOut = 44;
constexpr std::size_t kBatchesInTick = 50;
constexpr std::size_t kRing = 128 << 20;

double cpu_ns() {
  timespec time;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) * 1e9 + static_cast<double>(time.tv_nsec);
}

/// The sending end, and the receiving one.
std::array<int, 2> connected_pair() {
  const std::array ends{socket(AF_INET, SOCK_DGRAM, 0), socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0)};
  const auto set = [](int fd, int level, int name, int value) {
    setsockopt(fd, level, name, &value, sizeof value);
  };
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof address;
  auto* any = reinterpret_cast<sockaddr*>(&address);
  if (bind(ends[1], any, size) != 0 || getsockname(ends[1], any, &size) != 0 ||
      connect(ends[0], any, size) != 0)
    std::abort();
  set(ends[0], SOL_UDP, UDP_SEGMENT, kPacket);
  set(ends[1], SOL_UDP, UDP_GRO, 1);
  for (const int name : {SO_RCVBUF, SO_RCVBUFFORCE}) set(ends[1], SOL_SOCKET, name, 32 << 20);
  return ends;
}

struct Ring {
  Byte* bytes = static_cast<Byte*>(
      mmap(nullptr, kRing + (2 << 20), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  Ring() {
    madvise(bytes, kRing, MADV_HUGEPAGE);
    std::memset(bytes, 1, kRing + (2 << 20));
  }
  Byte* at(std::size_t offset) const { return bytes + offset % kRing; }
};

template <int kLocality>
void prefetch(const Byte* symbol) {
  for (std::size_t at = 0; at < kStride; at += 64) __builtin_prefetch(symbol + at, 0, kLocality);
}
void stream(Byte* to, const Byte* from) {
  for (std::size_t at = 0; at < kStride; at += 16)
    _mm_stream_si128(reinterpret_cast<__m128i*>(to + at),
                     _mm_loadu_si128(reinterpret_cast<const __m128i*>(from + at)));
}
[[gnu::target("avx512f")]] void stream_wide(Byte* to, const Byte* from) {
  for (std::size_t at = 0; at < kStride; at += 64)
    _mm512_stream_si512(reinterpret_cast<__m512i*>(to + at), _mm512_loadu_si512(from + at));
}

struct Way {
  const char* name;
  std::function<bool(Byte* cold)> move_batch;
  double ns = 0;
  double batches = 0;
};

struct Router {
  using At = std::size_t;

  gcm_key_data key{};
  IMB_MGR* manager = alloc_mb_mgr(0);
  gcm_context_data context{};
  std::array<Byte, 16> zeros{};
  std::array<Byte, 16> tag{};
  alignas(64) std::array<Byte, kStride> scratch{};
  std::vector<Byte> hot = std::vector<Byte>(1 << 16);
  std::array<int, 2> in = connected_pair();
  std::array<int, 2> out = connected_pair();
  std::array<int, 2> pipe_ends{};
  void (*wide)(Byte*, const Byte*) = __builtin_cpu_supports("avx512f") ? stream_wide : stream;
  const Ring pool;
  const Ring spliced;
  std::size_t spliced_bytes = 0;

  Router() {
    init_mb_mgr_auto(manager, nullptr);
    IMB_AES128_GCM_PRE(manager, zeros.data(), &key);
    if (pipe(pipe_ends.data()) != 0) std::abort();
    fcntl(pipe_ends[0], F_SETPIPE_SZ, 1 << 18);
  }

  Byte* packet(std::size_t at) { return &hot[at * kPacket]; }
  void gcm(Byte* to, const Byte* from) {
    IMB_AES128_GCM_ENC(manager, &key, &context, to, from, kBody, zeros.data(), hot.data(), kHeader,
                       tag.data(), 16);
  }
  void seal(const Byte* whole) {
    IMB_AES128_GCM_ENC(manager, &key, &context, scratch.data(), zeros.data(), 16, zeros.data(), whole,
                       kHeader + kBody, tag.data(), 12);
  }
  bool read_then(Byte* to, const auto& work) {
    if (recv(in[1], to, 1 << 16, 0) < 0) return false;
    for (std::size_t at = 0; at < kIn; ++at) work(at);
    _mm_sfence();
    return true;
  }
  bool send_after(const auto& work) {
    for (std::size_t at = 0; at < kOut; ++at) work(at);
    return send(out[0], hot.data(), kOut * kPacket, 0) > 0;
  }
  bool splice_after(Byte* from, const auto& work) {
    for (std::size_t at = 0; at < kOut; ++at) work(at);
    const iovec all{from, kOut * kPacket};
    return vmsplice(pipe_ends[1], &all, 1, 0) > 0 &&
           splice(pipe_ends[0], nullptr, out[0], nullptr, all.iov_len, 0) > 0;
  }

  std::vector<Way> ways_in() {
    return {{"read alone", [&](Byte*) { return read_then(hot.data(), [](At) {}); }},
            {"decrypt to memory",
             [&](Byte* cold) {
               return read_then(hot.data(), [&](At at) {
                 prefetch<3>(cold + (at + 1) * kStride);
                 gcm(cold + at * kStride, packet(at) + kHeader);
               });
             }},
            {"decrypt, stream",
             [&](Byte* cold) {
               return read_then(hot.data(), [&](At at) {
                 gcm(scratch.data(), packet(at) + kHeader);
                 stream(cold + at * kStride, scratch.data());
               });
             }},
            {"decrypt, stream wide",
             [&](Byte* cold) {
               return read_then(hot.data(), [&](At at) {
                 gcm(scratch.data(), packet(at) + kHeader);
                 wide(cold + at * kStride, scratch.data());
               });
             }},
            {"read to ring, decrypt there",
             [&](Byte* cold) {
               return read_then(
                   cold, [&](At at) { gcm(cold + at * kPacket + kHeader, cold + at * kPacket + kHeader); });
             }},
            {"check seal, stream",
             [&](Byte* cold) {
               return read_then(hot.data(), [&](At at) {
                 seal(packet(at));
                 stream(cold + at * kStride, packet(at) + kHeader);
               });
             }},
            {"check seal, stream wide",
             [&](Byte* cold) {
               return read_then(hot.data(), [&](At at) {
                 seal(packet(at));
                 wide(cold + at * kStride, packet(at) + kHeader);
               });
             }},
            {"read to ring, check seal",
             [&](Byte* cold) { return read_then(cold, [&](At at) { seal(cold + at * kPacket); }); }},
            {"read to ring alone", [&](Byte* cold) { return read_then(cold, [](At) {}); }}};
  }

  std::vector<Way> ways_out() {
    return {{"send alone", [&](Byte*) { return send_after([](At) {}); }},
            {"encrypt, send",
             [&](Byte* cold) {
               return send_after([&](At at) {
                 prefetch<3>(cold + (at + 2) * kStride);
                 gcm(packet(at) + kHeader, cold + at * kStride);
               });
             }},
            {"the same, prefetched to L2",
             [&](Byte* cold) {
               return send_after([&](At at) {
                 prefetch<2>(cold + (at + 2) * kStride);
                 gcm(packet(at) + kHeader, cold + at * kStride);
               });
             }},
            {"encrypt to ring, splice",
             [&](Byte* cold) {
               Byte* to = spliced.at(spliced_bytes += 1 << 16);
               return splice_after(to, [&](At at) {
                 prefetch<2>(cold + (at + 2) * kStride);
                 prefetch<2>(to + (at + 1) * kPacket);
                 gcm(to + at * kPacket + kHeader, cold + at * kStride);
               });
             }},
            {"copy, seal, send",
             [&](Byte* cold) {
               return send_after([&](At at) {
                 prefetch<2>(cold + (at + 2) * kStride);
                 std::memcpy(packet(at) + kHeader, cold + at * kStride, hot.size() - ((1 << 16) - kBody));
                 seal(packet(at));
               });
             }},
            {"seal in place, gather",
             [&](Byte* cold) {
               std::array<iovec, 2 * kOut> pieces;
               for (At at = 0; at < kOut; ++at) {
                 prefetch<2>(cold + (at + 2) * kStride);
                 seal(cold + at * kStride);
                 pieces[2 * at] = {&hot[at * (kPacket - kBody)], kPacket - kBody};
                 pieces[2 * at + 1] = {cold + at * kStride, kBody};
               }
               return writev(out[0], pieces.data(), pieces.size()) > 0;
             }},
            {"seal in place, splice", [&](Byte* cold) {
               return splice_after(cold, [&](At at) {
                 prefetch<2>(cold + (at + 2) * kPacket);
                 seal(cold + at * kPacket);
               });
             }}};
  }
};

}  // namespace

int main() {
  Router router;
  std::vector<Way> ways_in = router.ways_in();
  std::vector<Way> ways_out = router.ways_out();
  const std::jthread gateway([&](const std::stop_token& stop) {
    const std::vector<Byte> batch(kIn * kPacket);
    for (auto due = std::chrono::steady_clock::now(); !stop.stop_requested();
         std::this_thread::sleep_until(due += 5ms)) {
      for (std::size_t count = 0; count < kBatchesInTick; ++count)
        send(router.in[0], batch.data(), batch.size(), 0);
    }
  });
  const std::jthread receiver([&](const std::stop_token& stop) {
    std::vector<Byte> batch(1 << 16);
    while (!stop.stop_requested()) {
      if (recv(router.out[1], batch.data(), batch.size(), 0) < 0) std::this_thread::sleep_for(5ms);
    }
  });
  std::size_t written = kRing;
  for (std::size_t tick = 0; tick < 20 * ways_in.size() * ways_out.size(); ++tick) {
    std::this_thread::sleep_for(3ms);
    Way& way_in = ways_in[tick / 4 % ways_in.size()];
    Way& way_out = ways_out[tick / 4 % ways_out.size()];
    const double began = cpu_ns();
    for (; way_in.move_batch(router.pool.at(written)); written += 32'000) ++way_in.batches;
    const double has_read = cpu_ns();
    for (std::size_t count = 0; count < kBatchesInTick / 2; ++count)
      way_out.batches +=
          way_out.move_batch(router.pool.at(written - (14 << 20) + count * kOut * kStride)) ? 1 : 0;
    way_in.ns += has_read - began;
    way_out.ns += cpu_ns() - has_read;
  }
  for (const Way& way : ways_in) std::printf("in:  %-30s%5.0f ns\n", way.name, way.ns / way.batches / kIn);
  for (const Way& way : ways_out) std::printf("out: %-30s%5.0f ns\n", way.name, way.ns / way.batches / kOut);
}
