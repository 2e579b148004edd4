#include "drill/emulator/forwarder.h"

#include <sys/epoll.h>

namespace framelock {
namespace {

/// A thread that is this far behind drops what it reads, and so catches up instead of adding seconds of
/// delay.
constexpr Duration kLongestBacklog = 1s;
constexpr int kFrontsInTurn = 64;
constexpr int kBatchesInTurn = 8;
constexpr std::size_t kMaxStoreBytes = std::size_t{4} << 30;

void forge(MutableBytes& bytes, Chance& chance) {
  const std::size_t place = chance.below(bytes.size());
  const auto change = [&](std::uint8_t& byte) { byte ^= static_cast<std::uint8_t>(1 + chance.below(255)); };
  switch (chance.below(3)) {
    case 0:
      change(bytes[place]);
      break;
    case 1:
      bytes = bytes.first(place);
      break;
    default:
      std::for_each(bytes.begin() + static_cast<std::ptrdiff_t>(place), bytes.end(), change);
  }
}

}  // namespace

Forwarder::Forwarder(Wiring& wiring, const Share& share, std::uint64_t seed)
    : wiring_(wiring),
      store_(share.held_bytes + 2 * PacketStore::kPageBytes, kMaxStoreBytes),
      timetable_(wiring.plan().gso),
      chance_(seed),
      epoll_(checked(epoll_create1(EPOLL_CLOEXEC), "epoll_create")) {
  for (const Front* front : share.fronts) {
    epoll_event event{.events = EPOLLIN, .data = {.ptr = const_cast<Front*>(front)}};
    checked(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, front->socket().fd(), &event), "epoll_ctl");
  }
}

MonoTime Forwarder::serve() {
  send_due();
  std::array<epoll_event, kFrontsInTurn> ready;
  const int count = std::max(epoll_wait(epoll_.get(), ready.data(), ready.size(), 0), 0);
  bool behind = count == kFrontsInTurn;
  for (const epoll_event& event : std::span(ready).first(static_cast<std::size_t>(count))) {
    behind |= read(*static_cast<const Front*>(event.data.ptr));
    send_due();
  }
  return behind ? emulator_time() : timetable_.next_tick();
}

void Forwarder::send_due() {
  const MonoTime now = emulator_time();
  timetable_.send_due(now);
  store_.expire(now);
}

bool Forwarder::read(const Front& to) {
  for (int batch = 0; batch < kBatchesInTurn; ++batch) {
    const MutableBytes room = store_.room(Front::kReceiveBytes);
    const auto arrival = to.receive(room.empty() ? overflow_ : room);
    if (!arrival) return false;
    const Front* from = wiring_.sender(arrival->source, to);
    if (from != nullptr && !room.empty() && emulator_time() - arrival->at < kLongestBacklog) {
      carry(*from, to, *arrival);
    } else {
      const HeldParcel lost{.bytes = arrival->bytes, .packet_bytes = arrival->packet_bytes};
      (from == nullptr ? strays_ : dropped_) += lost.packets();
    }
  }
  return true;
}

void Forwarder::carry(const Front& from, const Front& to, const Front::Arrival& arrival) {
  const MonoTime zero = wiring_.network().zero();
  const std::vector<Meddling>& meddlings = wiring_.plan().meddlings;
  SharedLink* link = wiring_.link(from, to);
  auto turn = link != nullptr ? std::unique_lock(link->turn) : std::unique_lock<std::mutex>();
  Passage passage = wiring_.network().passage(arrival.at, from.node().id, to.node().id, to.path(),
                                              link != nullptr ? link->model : nullptr);

  MonoTime last_leaves = MonoTime::min();
  MutableBytes rest = arrival.bytes;
  passed_.clear();
  do {
    const MutableBytes packet = rest.first(std::min(arrival.packet_bytes, rest.size()));
    rest = rest.subspan(packet.size());
    const Fate fate = passage.carry(packet.size());
    if (link != nullptr && arrival.at >= zero) link->counters.add(fate, packet.size());
    if (fate.corrupt_mask != 0) packet[fate.corrupt_at] ^= fate.corrupt_mask;
    for (const MonoTime due : std::span(fate.arrivals).first(fate.copies)) {
      const HeldParcel parcel{&from, &to, packet, arrival.packet_bytes, due};
      last_leaves = std::max(last_leaves, timetable_.add(parcel, link == nullptr && due == arrival.at));
      if (!meddlings.empty()) passed_.push_back(parcel);
    }
  } while (!rest.empty());
  if (last_leaves == MonoTime::min()) return;
  store_.keep(arrival.bytes.size(), last_leaves);

  for (const Meddling& meddling : meddlings) {
    const auto& nodes = meddling.nodes;
    if (!in_force(meddling, arrival.at, zero) || std::count(nodes.begin(), nodes.end(), to.node().id) == 0)
      continue;
    for (const HeldParcel& parcel : passed_) meddle(meddling, parcel);
  }
}

void Forwarder::meddle(const Meddling& meddling, HeldParcel original) {
  if (original.bytes.empty() || !chance_.happens(meddling.share)) return;
  MutableBytes copy = store_.room(original.bytes.size());
  if (copy.empty()) {
    dropped_ += 1;
    return;
  }
  std::copy(original.bytes.begin(), original.bytes.end(), copy.begin());
  if (meddling.kind == Meddling::Kind::kForge) forge(copy, chance_);
  const HeldParcel extra{original.from, original.to, copy, copy.size(), original.due + meddling.extra};
  store_.keep(copy.size(), timetable_.add(extra, false));
  meddled_ += 1;
}

void Forwarder::count(EmulatorReport& report, LatenessTotals& lateness) const {
  lateness.add(timetable_.lateness());
  report.emulator_dropped += dropped_ + timetable_.refused();
  report.strays += strays_;
  report.meddled += meddled_;
}

}  // namespace framelock
