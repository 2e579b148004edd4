// Times each step that a frame cannot do without, alone on one core, with the nodes' own code.
// journal/roofline.md adds them up.
#include <fmt/core.h>

#include <thread>

#include "io/udp.h"
#include "media/erasure.h"
#include "media/packet.h"
#include "media/synthetic.h"
#include "wire/cipher.h"

namespace framelock {
namespace {

constexpr std::size_t kSymbolBytes = 1408;
constexpr std::size_t kPacketBytes = kSymbolBytes + kPacketOverhead;
constexpr std::uint32_t kFrameBytes = 750'000;
/// What four paths and three routers call for at 0.5% loss.
constexpr std::uint32_t kRowsSent = 42;
/// A frame waits for tens of milliseconds, and so leaves the cache.
constexpr std::size_t kColdSymbols = 400'000;

Duration cpu_time() {
  timespec used{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
  return used.tv_sec * 1s + used.tv_nsec * 1ns;
}

void print(std::string_view step, Duration taken, std::size_t times) {
  fmt::print("{:<36}{:>9} ns\n", step, taken.count() / static_cast<Duration::rep>(times));
}

void time_step(std::string_view step, std::size_t times, const auto& work) {
  const Duration began = cpu_time();
  for (std::size_t turn = 0; turn < times; ++turn) work(turn);
  print(step, cpu_time() - began, times);
}

void time_cipher() {
  const Cipher cipher({}, quickest_mode());
  const Buffer header(sizeof(PacketHeader));
  Buffer memory((kColdSymbols + 2) * kSymbolBytes, 1);
  Buffer packet(kSymbolBytes + kTagBytes);
  const auto symbol = [&](std::size_t at) {
    return std::span(memory).subspan(at * kSymbolBytes, kSymbolBytes);
  };
  time_step("encrypt a packet, in cache", kColdSymbols,
            [&](std::size_t) { cipher.encrypt(1, header, symbol(0), packet.data()); });
  time_step("encrypt a packet, from memory", kColdSymbols, [&](std::size_t at) {
    prefetch(symbol(at + 2));
    cipher.encrypt(1, header, symbol(at), packet.data());
  });
  time_step("decrypt a packet, to memory", kColdSymbols, [&](std::size_t at) {
    prefetch(symbol(at + 1));
    if (!cipher.decrypt(1, header, packet, symbol(at).data()))
      throw std::runtime_error("a packet was refused");
  });
}

void time_parity() {
  const auto pool = std::make_shared<SymbolPool>(kSymbolBytes, 8 * kFrameBytes, 8 * kFrameBytes);
  const GrainPtr frame = make_synthetic(pool, 0, {.bytes = kFrameBytes});
  time_step("parity for a frame", 1000, [&](std::size_t) {
    SymbolTable table = frame->symbols;
    Symbols store(pool);
    if (!add_parity({kFrameBytes, kSymbolBytes}, first_rows(kRowsSent), table, store))
      throw std::runtime_error("the pool is full");
  });
}

/// One thread does both, so nobody is woken and the packets stay in its cache.
void time_sockets(std::size_t packets) {
  constexpr std::size_t kRounds = 5000;
  constexpr std::size_t kBatches = 4;
  const Address loopback{.ip = {127, 0, 0, 1}};
  const UdpSocket from(loopback, {.dont_fragment = true});
  const UdpSocket to(loopback);
  sockaddr_storage bound{};
  socklen_t size = sizeof bound;
  checked(getsockname(to.fd(), reinterpret_cast<sockaddr*>(&bound), &size), "finding a port");
  const Buffer bytes(packets * kPacketBytes);
  const Batch batch{kLan, from_sockaddr(bound), bytes, kPacketBytes};
  ReceiveSpace space;
  Duration sending{};
  Duration receiving{};
  std::size_t received = 0;
  for (std::size_t round = 0; round < kRounds; ++round) {
    const Duration began = cpu_time();
    for (std::size_t sent = 0; sent < kBatches; ++sent) from.send(batch);
    const Duration between = cpu_time();
    received += to.receive(space, [](const Batch&, Duration) {});
    sending += between - began;
    receiving += cpu_time() - between;
  }
  if (received != kRounds * kBatches) throw std::runtime_error("loopback lost or split a batch");
  print(fmt::format("send a batch of {}", packets), sending, received);
  print(fmt::format("receive a batch of {}", packets), receiving, received);
}

}  // namespace
}  // namespace framelock

int main() try {
  using namespace framelock;
  time_cipher();
  time_parity();
  for (const std::size_t packets : {1, 23, 44}) time_sockets(packets);
  time_step("sleep for 2 ms, and wake", 500, [](std::size_t) { std::this_thread::sleep_for(2ms); });
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
