#include "router/rationed_sender.h"

namespace framelock {
namespace {

/// A frame is paced to end this long before its deadline at the latest, in case the thread is held up.
constexpr Duration kInHand = 4ms;
/// What a request may take to come, through two threads at each end.
constexpr Duration kNackTime = 8ms;
/// So much of a frame is worth sending out of turn, since it saves the rest.
constexpr double kSmallRepair = 0.5;
/// Of frames that wait their turn. It is less than the reach of a lease.
constexpr Duration kLongestLine = 60ms;
constexpr double kMostDebt = 1.5;
constexpr int kMostIdleSheds = 2;
constexpr std::size_t kBatchesInFrame = 10;
/// A turn that is this near is not worth another wake-up.
constexpr Duration kEarly = 100us;

/// As a share of its frame. Parity is not counted, since a receiver's budget allows for it.
double size_of(const Transmission& transmission) {
  std::size_t symbols = 0;
  for (const SymbolGroup& group : transmission.groups) symbols += group.indexes.size();
  return std::min(1.0,
                  static_cast<double>(symbols) / static_cast<double>(transmission.grain->symbols.size()));
}

/// Moves the lanes to one receiver into a transmission of their own.
Transmission split_off(Transmission& all, Id receiver) {
  Transmission own = all;
  for (SymbolGroup& group : all.groups)
    std::erase_if(group.lanes, [&](const Lane& lane) { return lane.peer == receiver; });
  for (SymbolGroup& group : own.groups)
    std::erase_if(group.lanes, [&](const Lane& lane) { return lane.peer != receiver; });
  std::erase_if(own.groups,
                [](const SymbolGroup& group) { return group.lanes.empty() || group.indexes.empty(); });
  return own;
}

/// A group leaves in batches as large as the kernel takes. A few of those at once overflow a short queue.
void split_batches(Transmission& transmission) {
  const std::size_t most = std::max<std::size_t>(transmission.grain->symbols.size() / kBatchesInFrame, 2);
  for (const SymbolGroup& group : std::exchange(transmission.groups, {})) {
    for (std::size_t at = 0; at < group.indexes.size(); at += most) {
      const auto part = std::span(group.indexes).subspan(at, std::min(most, group.indexes.size() - at));
      transmission.groups.push_back({{part.begin(), part.end()}, group.lanes});
    }
  }
}

}  // namespace

void RationedSender::allow(MonoTime now, Id receiver, const Allowance& allowance) {
  const ShowTime time = kit_.timebase.show(now);
  if (!(allowance.pace >= 0) || allowance.queue < 0ns || allowance.given < ShowTime{})
    return kit_.counters.add(Count::kMalformed);
  Ration& ration = rations_[allowance.flow].try_emplace(receiver, Ration{.sent_until = now}).first->second;
  reckon(now, ration);
  ration.allowance = allowance;
  ration.allowance.queue = std::min<Duration>(allowance.queue, kMaxDelay);
  ration.given = now - std::clamp<Duration>(time - allowance.given, 0ns, Allowance::kLife);
  ration.lapses = allowance.pace < Allowance::kOpen ? ration.given + Allowance::kLife : now;
  next_turn_ = now;
}

void RationedSender::add(Transmission transmission) {
  for (auto& [receiver, ration] : rations_[transmission.flow]) {
    Transmission own = split_off(transmission, receiver);
    if (own.groups.empty()) continue;
    // One that is still waiting has been withdrawn.
    ration.waiting.insert_or_assign(transmission.frame, std::move(own));
    ration.settled.erase(transmission.frame);
    next_turn_ = {};
  }
  sender_.add(std::move(transmission));
}

bool RationedSender::is_sending(MonoTime now, Id flow, FrameNumber frame, Id receiver) const {
  const auto* of_flow = lookup(rations_, flow);
  if (const Ration* ration = of_flow != nullptr ? lookup(*of_flow, receiver) : nullptr) {
    const MonoTime* settled = lookup(ration->settled, frame);
    if (ration->waiting.contains(frame) || (settled != nullptr && now < *settled)) return true;
  }
  return sender_.is_sending(flow, frame, receiver);
}

std::span<const Sender::Step> RationedSender::step(MonoTime now) {
  if (now >= next_turn_) {
    next_turn_ = kNever;
    for (auto& [flow, of_flow] : rations_) {
      for (auto& [receiver, ration] : of_flow) next_turn_ = std::min(next_turn_, serve(now, ration));
      std::erase_if(of_flow, [&](const auto& entry) { return now >= entry.second.lapses; });
    }
    std::erase_if(rations_, [](const auto& entry) { return entry.second.empty(); });
  }
  if (sender_.wake(now) > now) return {};
  const auto steps = sender_.step(now);
  for (const Sender::Step& step : steps) {
    for (auto& [receiver, ration] : rations_[step.flow]) {
      MonoTime& settled = ration.settled[step.frame];
      settled = std::max(settled, now + ration.allowance.queue + kNackTime);
    }
  }
  return steps;
}

void RationedSender::reckon(MonoTime now, Ration& ration) const {
  const double periods =
      to_seconds(now - std::exchange(ration.reckoned, now)) / to_seconds(kit_.rate.period());
  ration.debt = std::max(ration.debt - ration.allowance.pace * periods, 0.0);
}

MonoTime RationedSender::serve(MonoTime now, Ration& ration) {
  reckon(now, ration);
  if (now >= ration.lapses) {
    for (auto& [frame, transmission] : std::exchange(ration.waiting, {}))
      sender_.add(std::move(transmission));
    return kNever;
  }
  std::erase_if(ration.settled, [&](const auto& entry) { return entry.second <= now; });
  const Duration period = kit_.rate.period();
  const FrameNumber longest_line = std::max<FrameNumber>(kLongestLine / period, 1);
  const double pace = ration.allowance.pace;
  if (pace == 0) ration.waiting.clear();
  // The wait is that of packets which have arrived. The queue has been draining since the last ones left.
  const MonoTime fed_until = std::min(ration.given, ration.sent_until);
  const Duration queue = std::max(ration.allowance.queue - (now - fed_until), 0ns);
  // A shorter one is over within the window, even for a frame that leaves as late as it may.
  const bool is_queue_long = pace < 1 && queue > kInHand + Allowance::kInWindow;
  if (ration.waiting.size() > 1 || (!ration.waiting.empty() && ration.debt > kSmallRepair))
    ration.behind_until = now + 2 * period;
  const auto time_for = [&](double frames, double least_pace) {
    return scaled(period, frames / std::max(pace, least_pace));
  };
  for (auto next = ration.waiting.begin(); next != ration.waiting.end(); next = ration.waiting.erase(next)) {
    auto& [frame, transmission] = *next;
    const double size = size_of(transmission);
    const Duration takes = time_for(size, 1);
    const bool is_repair = size <= kSmallRepair;
    const MonoTime turn = is_repair && ration.debt <= 1 + kSmallRepair && pace > kSmallRepair
                              ? now
                              : now + time_for(ration.debt, 0.01);
    // A frame that cannot wait for its turn goes ahead of it. With room to catch up, the later ones make up
    // for that. Without, the receiver says which output is to shed.
    const MonoTime unhurried = std::max(now, transmission.deadline - kInHand - takes);
    const MonoTime start = is_repair && pace < Allowance::kCatchingUp ? turn : std::min(turn, unhurried);
    const bool is_ahead = start <= now + kEarly && turn > now + kEarly;
    const bool is_its_turn_to_shed = pace < 1 && ration.turns_shed != ration.allowance.shed_turns;
    const bool makes_room =
        is_ahead && pace < Allowance::kCatchingUp && (is_its_turn_to_shed || ration.debt > kMostDebt);
    // It has the port to itself for part of its time, since other outputs shed.
    const Duration needs = is_queue_long ? queue + takes : takes / 2;
    const MonoTime last_start =
        transmission.deadline + (pace >= Allowance::kCatchingUp ? 0ns : Allowance::kInWindow - needs);
    // Below a pace of one, some must be. Doing it early leaves the later frames time for a resend.
    const bool gives_way = pace < 1 && !is_repair && start <= now + kEarly &&
                           ration.waiting.rbegin()->first >= frame + longest_line &&
                           now > transmission.deadline - kLongestLine;
    // Where frames come too late for this pace, all would be shed, and nothing would show when there is room.
    const bool is_probe = ration.idle_sheds >= kMostIdleSheds && size == 1 && now < transmission.deadline;
    if ((now > last_start || makes_room || gives_way) && !is_probe) {
      if (size < 1) continue;
      ration.idle_sheds += ration.debt == 0 && !is_queue_long ? 1 : 0;
      ration.turns_shed = ration.allowance.shed_turns;
      kit_.counters.add(Count::kFramesShed);
      ration.settled[frame] = transmission.deadline;
      continue;
    }
    if (start > now + kEarly) return std::min({start, last_start + 1ns, ration.lapses});
    // While all is well a frame keeps its usual pace. That is what shows the receiver how much room there is.
    if (pace < Allowance::kCatchingUp || now < ration.behind_until || ration.allowance.is_smooth) {
      const MonoTime paced = std::min(now + time_for(size, kSmallRepair), transmission.deadline - kInHand);
      transmission.finish_by = std::max(transmission.finish_by, paced);
      split_batches(transmission);
    }
    ration.debt += size;
    ration.sent_until = std::max({ration.sent_until, now, transmission.finish_by});
    ration.idle_sheds = 0;
    sender_.add(std::move(transmission));
  }
  return ration.lapses;
}

}  // namespace framelock
