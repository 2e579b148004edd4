#include "media/worker.h"

namespace framelock {
namespace {

/// How often a worker looks for a clock that has yet to lock.
constexpr Duration kLockCheck = 10ms;

}  // namespace

MediaWorker::MediaWorker(Node& node, int index)
    : host_(node.host()),
      port_(host_.port(index + 1)),
      self_(node.self().id),
      index_(index),
      sealer_(node.bundle(), self_, host_.random()),
      opener_(node.bundle()),
      shared_timebase_(node.shared_timebase()) {}

bool MediaWorker::prepare(MonoTime now) {
  const std::uint32_t lock = timebase_.lock;
  timebase_ = *shared_timebase_.get();
  if (timebase_.lock != lock) on_relock();
  if (timebase_.locked) refresh(now);
  return timebase_.locked;
}

void MediaWorker::receive(MonoTime now, const Batch& batch) {
  if (!prepare(now)) return;
  batch.for_each_packet([&](Bytes bytes) {
    if (const auto packet = Packet::parse(bytes)) {
      on_packet(now, batch.path, *packet);
    } else {
      counters_.add(Count::kMalformed);
    }
  });
}

MonoTime MediaWorker::poll(MonoTime now) { return prepare(now) ? on_poll(now) : now + kLockCheck; }

std::shared_ptr<SymbolPool> make_pool(const Show& show, double expected_bytes) {
  // Memory above what is expected costs nothing until a burst or a new show file calls for it.
  constexpr double kLeastLimit = 2e9;
  return std::make_shared<SymbolPool>(symbol_bytes(show), static_cast<std::size_t>(expected_bytes),
                                      static_cast<std::size_t>(std::max(3 * expected_bytes, kLeastLimit)));
}

}  // namespace framelock
