// One machine's way to other sites, when the match test runs on a single host. It reads the machine's tunnel
// device, and hands each packet to the addressee's, after the delay, jitter and loss between the two.
#include <CLI/CLI.hpp>
#include <cstring>
#include <deque>
#include <map>

#include "impairment/link_model.h"
#include "io/loop.h"
#include "io/priority.h"

namespace framelock::bench {
namespace {

constexpr Duration kJitter = 5ms;
constexpr double kLoss = 0.005;
constexpr std::size_t kAddresseeAt = 16;  ///< In an IPv4 header.
constexpr std::size_t kHeaderBytes = 28;
/// Packets that fall due within this leave together.
constexpr Duration kTurn = 500us;

class Way {
 public:
  Way(int tunnel, Duration delay, std::uint64_t seed)
      : tunnel_(tunnel), link_({.name = {}, .delay = delay, .jitter = kJitter, .loss = kLoss}, seed) {}

  void take(MonoTime now, std::string_view packet) {
    const Fate fate = link_.carry(now, kNever, packet.size() - kHeaderBytes);
    if (fate.copies > 0) held_.emplace_back(fate.arrivals[0], packet);
  }

  /// Returns when the next packet is due.
  MonoTime deliver(MonoTime now) {
    for (; !held_.empty() && held_.front().first <= now; held_.pop_front()) {
      const std::string& packet = held_.front().second;
      checked(write(tunnel_, packet.data(), packet.size()), "deliver a packet");
    }
    return held_.empty() ? kNever : held_.front().first;
  }

 private:
  int tunnel_;
  LinkModel link_;
  std::deque<std::pair<MonoTime, std::string>> held_;
};

int run(int argc, char** argv) {
  int own_tunnel = 0;
  std::uint64_t seed = 0;
  std::vector<std::tuple<std::uint32_t, int, int>> addressees;
  CLI::App app("Carries one machine's packets to other sites");
  app.add_option("--tunnel", own_tunnel, "The descriptor of this machine's tunnel device")->required();
  app.add_option("--seed", seed)->required();
  app.add_option("--to", addressees, "An address as a number, its tunnel's descriptor, and the delay in ms");
  CLI11_PARSE(app, argc, argv);

  std::map<std::uint32_t, Way> ways;
  for (const auto& [address, tunnel, delay_ms] : addressees) {
    ways.try_emplace(htobe32(address), tunnel, delay_ms * 1ms, seed + address);
  }
  Loop loop;
  loop.watch(own_tunnel, [&] {
    std::array<char, 2048> packet{};
    for (ssize_t size = 0; (size = read(own_tunnel, packet.data(), packet.size())) > 0;) {
      std::uint32_t addressee = 0;
      std::memcpy(&addressee, &packet[kAddresseeAt], sizeof addressee);
      if (const auto way = ways.find(addressee); way != ways.end()) {
        way->second.take(real_platform().now(), {packet.data(), static_cast<std::size_t>(size)});
      }
    }
  });
  loop.start("wide area", [&, is_urgent = false](MonoTime now) mutable {
    is_urgent = is_urgent || set_urgency(Urgency::kRouting);
    MonoTime next = kNever;
    for (auto& [address, way] : ways) next = std::min(next, way.deliver(now));
    loop.hold_until(now + kTurn);
    return std::max(next, now + kTurn);
  });
  return pause();
}

}  // namespace
}  // namespace framelock::bench

int main(int argc, char** argv) { return framelock::bench::run(argc, argv); }
