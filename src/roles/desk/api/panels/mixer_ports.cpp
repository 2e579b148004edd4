#include "desk/api/panels/mixer_ports.h"

#include "desk/mixers.h"

namespace framelock {
namespace {

constexpr Duration kReceivePeriod = 10ms;
constexpr Duration kBindPeriod = 200ms;
/// In one period, at one port. A flood is left to the kernel to drop, and holds up no command.
constexpr std::size_t kMostDatagrams = 256;

}  // namespace

MixerPorts::MixerPorts(ApiContext& context, Desk& desk) : context_(context), desk_(desk) {
  follow_show();
  context_.thread.every(kBindPeriod, [this] { follow_show(); });
  context_.thread.every(kReceivePeriod, [this] { receive(); });
}

void MixerPorts::follow_show() {
  auto before = std::exchange(sockets_, {});
  for (const MixerConfig& mixer : context_.self().api.mixers) sockets_.insert(before.extract(mixer.listen));
  for (const auto& [listen, socket] : std::exchange(before, {}))
    context_.status->alarm("mixer_port_taken", listen.to_string(), "");
  for (const MixerConfig& mixer : context_.self().api.mixers) {
    if (sockets_[mixer.listen]) continue;
    std::string refusal;
    try {
      sockets_[mixer.listen].emplace(mixer.listen, UdpOptions{.gro = false});
    } catch (const std::system_error& error) {
      refusal = error.what();
    }
    context_.status->alarm("mixer_port_taken", mixer.listen.to_string(), refusal);
  }
}

void MixerPorts::receive() {
  for (const auto& port : sockets_) {
    if (!port.second) continue;
    std::vector<std::pair<Address, Buffer>> datagrams;
    const auto keep = [&](const Batch& batch, Duration /*age*/) {
      datagrams.emplace_back(batch.peer, Buffer(batch.bytes.begin(), batch.bytes.end()));
    };
    while (datagrams.size() < kMostDatagrams && port.second->receive(space_, keep) > 0) {
    }
    if (datagrams.empty()) continue;
    desk_.post([&desk = desk_, listen = port.first, datagrams = std::move(datagrams)](MonoTime now) {
      for (const auto& [from, bytes] : datagrams) desk.mixers().on_datagram(now, listen, from, bytes);
    });
  }
}

}  // namespace framelock
