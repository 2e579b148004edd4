#include "media/line_queue.h"

#include <tuple>

namespace framelock {
namespace {

/// Behind a queue that stands, every frame would else end at its very deadline, where a thread that is held
/// up sends it late, and a router has no time left to pass it on.
constexpr Duration kInHand = 5ms;

bool is_urgent(Priority priority) { return priority == Priority::kOnAir || priority == Priority::kBacklog; }

}  // namespace

bool LineQueue::passes(MonoTime now, const std::shared_ptr<SendJob>& job, const BatchSpan& span,
                       const Lane& lane, ShowTime stamp) {
  const Shaper& shaper = kit_.shaper;
  const Id site = shaper.site_of(lane.peer);
  const WayLimit* limit = shaper.limit_to(site, lane.path);
  if (limit == nullptr) return true;
  const Transmission& transmission = job->transmission;
  const Shaper::Request request{lane.path,
                                Shaper::line_bytes(lane, transmission.payload_bytes() + kPacketOverhead),
                                is_urgent(transmission.priority)};
  Way& way = ways_[{site, lane.path}];
  if (way.is_empty() && shaper.ready_at(*limit, request) <= now &&
      shaper.take(now, *limit, request, span.packets(), span.packets()) > 0)
    return true;

  std::deque<Waiting>& queue = way.queues[request.is_urgent ? 0 : 1];
  const bool is_behind = !queue.empty() && queue.front().since < now;
  const MonoTime since = std::max(now, transmission.finish_by);
  const MonoTime expires =
      std::min({transmission.deadline, is_behind ? std::max(since, transmission.deadline - kInHand) : kNever,
                since + (limit->is_on_trial ? kit_.rate.period() / 2 : kLongestWait)});
  const auto place_of = &Waiting::place;
  // A line that is behind drops the end of each frame. Where two paths carry the same symbols, one takes them
  // last first, so that together they still bring them all.
  const bool is_reversed = is_behind && is_second_copy(transmission.groups[span.group], lane, site);
  const MonoTime place = is_reversed ? job->first_turn + (since - now) : now;
  queue.insert(
      is_reversed ? std::ranges::lower_bound(queue, place, {}, place_of)
                  : std::ranges::upper_bound(queue, place, {}, place_of),
      {job, span, lane.for_frame(job->placed_as, transmission.frame), stamp, request, place, since, expires});
  ++job->batches_waiting;
  shaper.waiting_bytes(lane.path) += span.packets() * request.line_bytes;
  way.limit = limit;
  wake_ = std::min(wake_, wake_of(way));
  return false;
}

bool LineQueue::is_second_copy(const SymbolGroup& group, const Lane& lane, Id site) const {
  const auto goes_there = [&](const Lane& other) { return kit_.shaper.site_of(other.peer) == site; };
  return std::count_if(group.lanes.data(), &lane, goes_there) % 2 == 1;
}

MonoTime LineQueue::ready_at(Way& way) const {
  return way.limit != nullptr ? kit_.shaper.ready_at(*way.limit, way.first().front().request) : MonoTime{};
}

MonoTime LineQueue::wake_of(Way& way) const {
  MonoTime wake = way.is_empty() ? kNever : ready_at(way);
  for (const auto& queue : way.queues) wake = std::min(wake, queue.empty() ? kNever : queue.front().expires);
  return wake;
}

void LineQueue::serve(MonoTime now, std::vector<SendStep>& steps) {
  for (auto& [where, way] : ways_) {
    if (way.is_empty()) continue;
    way.limit = kit_.shaper.limit_to(where.first, where.second);
    tell_wait(now, way);
    drop_expired(now, way, steps);
    way.may_send = !way.is_empty() && ready_at(way) <= now;
  }
  // Ways that share the node's own line take its credit in the order of their first batches.
  const auto urgency = [](Way& way) { return std::tuple(way.queues[0].empty(), way.first().front().place); };
  for (std::size_t bytes = 0; bytes < kMaxBatchBytes;) {
    Way* first = nullptr;
    for (auto& [where, way] : ways_) {
      if (way.may_send && (first == nullptr || urgency(way) < urgency(*first))) first = &way;
    }
    if (first == nullptr) break;
    bytes += send_first(now, *first, steps);
  }
  wake_ = kNever;
  for (auto& [where, way] : ways_) wake_ = std::min(wake_, wake_of(way));
}

/// What is idle waits for all that is on air, and so for longer than the queue is long.
void LineQueue::tell_wait(MonoTime now, const Way& way) {
  if (way.limit == nullptr || way.limit->is_on_trial) return;
  for (const std::deque<Waiting>& queue : way.queues) {
    if (queue.empty() || queue.front().since >= now) continue;
    const Waiting& oldest = queue.front();
    kit_.sent.add_wait(oldest.lane.peer, oldest.lane.path, stamp_us(oldest.stamp),
                       std::min(now - oldest.since, kit_.shaper.backlog(*way.limit, oldest.lane.path)));
  }
}

void LineQueue::drop_expired(MonoTime now, Way& way, std::vector<SendStep>& steps) {
  const bool shows_full_path = way.limit == nullptr || !way.limit->is_on_trial;
  for (std::deque<Waiting>& queue : way.queues) {
    for (; !queue.empty() && queue.front().expires <= now; queue.pop_front()) {
      const Waiting& batch = queue.front();
      const auto packets = static_cast<std::uint32_t>(batch.span.packets());
      kit_.shaper.waiting_bytes(batch.lane.path) -= packets * batch.request.line_bytes;
      kit_.counters.add(Count::kPacketsOverLimit, packets);
      if (shows_full_path)
        kit_.sent.add_dropped(batch.lane.peer, batch.lane.path, stamp_us(batch.stamp), packets);
      --batch.job->batches_waiting;
      steps.push_back(batch.job->step(false, batch.job->give_up(kit_.counters)));
    }
  }
}

std::size_t LineQueue::send_first(MonoTime now, Way& way, std::vector<SendStep>& steps) {
  std::deque<Waiting>& queue = way.first();
  Waiting& batch = queue.front();
  const std::size_t waiting = batch.span.packets();
  const std::size_t packets =
      way.limit != nullptr ? kit_.shaper.take(now, *way.limit, batch.request, 1, waiting) : waiting;
  way.may_send = packets == waiting;
  if (packets == 0) return 0;
  const std::size_t bytes = packets * batch.request.line_bytes;
  batch.job->seal(kit_, batch.span.split_off(packets), batch.stamp, batch.lane.key);
  kit_.send(batch.lane);
  kit_.shaper.waiting_bytes(batch.lane.path) -= bytes;
  if (packets == waiting) --batch.job->batches_waiting;
  steps.push_back(batch.job->step(true, false));
  if (packets == waiting) queue.pop_front();
  drop_expired(now, way, steps);
  way.may_send = way.may_send && !way.is_empty();
  return bytes;
}

bool LineQueue::holds(Id flow, FrameNumber frame, Id peer) const {
  const auto is_it = [&](const Waiting& batch) {
    const Transmission& transmission = batch.job->transmission;
    return batch.lane.peer == peer && transmission.flow == flow && transmission.frame == frame;
  };
  return std::ranges::any_of(ways_, [&](const auto& entry) {
    return std::ranges::any_of(entry.second.queues[0], is_it) ||
           std::ranges::any_of(entry.second.queues[1], is_it);
  });
}

}  // namespace framelock
