#include "venue/backlog_pacer.h"

namespace framelock {
namespace {

/// A request that is no later than this is an ordinary one, held up on its way.
constexpr Duration kRecent = 100ms;
/// Beyond its quickest path. That is enough for a slower one, or for a burst of jitter.
constexpr Duration kLeastSpare = 150ms;

/// A sprint covers this much of the backlog, at four times real time.
constexpr Duration kSprint = 160ms;

/// After the sprint it gains only slowly, or the long backlogs of a long delay would pile up on the paths.
Duration time_for(Rate rate, FrameNumber frames) {
  const Duration length = frames * rate.period();
  const Duration sprinted = std::min(length, kSprint);
  return sprinted / 4 + (length - sprinted) * 4 / 5;
}

}  // namespace

std::optional<ShowTime> BacklogPacer::held_until(Rate rate, const SendOrder& order, FrameNumber frame,
                                                 ShowTime now) {
  const FrameTimeline timeline(rate, frame, order.subscription.delay);
  if (order.subscription.priority == Priority::kBacklog) return timeline.due();
  const ShowTime latest = timeline.due() - order.route.quickest - kLeastSpare;
  return now - timeline.capture() > kRecent && now < latest ? std::optional(latest) : std::nullopt;
}

BacklogPacer::Turn BacklogPacer::turn_of(Rate rate, int workers, const SendOrder& order, FrameNumber frame,
                                         MonoTime now) {
  std::erase_if(paces_, [&](const auto& entry) { return entry.second.lapses < now; });
  // One worker's frames are at most this far apart. Any before that had been sent already.
  const FrameNumber stride = 2 * workers - 1;
  const MonoTime lapses = now + (stride + 2) * rate.period();
  const Pace fresh{std::max(order.subscription.first, frame + 1 - stride), frame, now, lapses};
  Pace& pace = paces_.try_emplace(key_of(order), fresh).first->second;
  // Frames that went for an earlier take need no turns, and a new take may be waiting for the next.
  const bool has_passed_over = frame > pace.reached + stride && pace.kept_one_waiting != now;
  if (frame < pace.first || has_passed_over) pace = fresh;
  const Turn turn{pace.began + time_for(rate, frame - pace.first),
                  pace.began + time_for(rate, frame + 1 - pace.first)};
  if (turn.start <= now) {
    pace.reached = std::max(pace.reached, frame);
    pace.lapses = lapses;
  } else {
    pace.kept_one_waiting = now;
  }
  return turn;
}

}  // namespace framelock
