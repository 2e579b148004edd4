// The second half of check 4: each replica delivers its share of the pictures, as a first or as a standby.
// A receiver's word is taken for what a replica sent, not the replica's own.
#include <algorithm>

#include "drill/judge/hearing.h"
#include "drill/judge/stints.h"

namespace framelock::drill {
namespace {

constexpr Duration kQuietAfter = 3s;
constexpr double kLeastShare = 0.99;

/// In order.
using Frames = std::vector<FrameNumber>;

/// The judged frames that were due in the stint, when no event had been in force for a while.
Frames quiet_frames(const Hearing& hearing, const Output& output, const Delivery& delivery, Span stint) {
  std::vector<Span> unquiet;
  for (const Incident& incident : hearing.terms.incidents) {
    // A receiver that stops while the copy is on its way cannot vouch for it.
    const bool is_its = std::ranges::count(incident.subjects, delivery.receiver) > 0;
    unquiet.push_back(
        {incident.span.begin - (is_its ? delivery.window : 0s), incident.span.end + kQuietAfter});
  }
  std::ranges::sort(unquiet, {}, &Span::begin);
  const auto judged = judged_frames(hearing.show, hearing.terms, output, delivery.window);
  Frames quiet;
  auto next = unquiet.begin();
  for (FrameNumber frame = judged.low; frame <= judged.high; ++frame) {
    const ShowTime due = hearing.due(output.id, frame);
    while (next != unquiet.end() && next->end < due) ++next;
    if (stint.holds(due) && (next == unquiet.end() || due < next->begin)) quiet.push_back(frame);
  }
  return quiet;
}

/// The frames of which a whole picture came from that replica, or else those of which a repeat marker did.
Frames arrived(const Hearing& hearing, const StreamKey& key, bool as_picture) {
  Frames frames;
  for (const Row& row : hearing.stream(key).rows) {
    if (row.picture == as_picture && !row.withdrawn) frames.push_back(row.frame);
  }
  std::ranges::sort(frames);
  return frames;
}

Frames without(const Frames& frames, const Frames& others) {
  Frames rest;
  std::ranges::set_difference(frames, others, std::back_inserter(rest));
  return rest;
}

Frames among(const Frames& frames, const Frames& others) { return without(frames, without(frames, others)); }

/// What one replica owed one receiver.
struct Debt {
  StreamKey key;
  std::size_t owed = 0;
  Frames missing;  ///< Less those that stalls excuse.

  double share() const {
    return missing.empty() ? 1 : 1 - static_cast<double>(missing.size()) / static_cast<double>(owed);
  }
};

Frames unexcused(const Hearing& hearing, const StreamKey& key, Duration window, Frames missing) {
  Allowance allowance(hearing, key.from);
  std::erase_if(missing, [&](FrameNumber frame) {
    return allowance.stalled({hearing.show.rate.capture(frame), hearing.due(key.output, frame) + window});
  });
  return missing;
}

void settle(Hearing& hearing, const Debt& debt, std::string_view which) {
  hearing.verdict.least_replica_share = std::min(hearing.verdict.least_replica_share, debt.share());
  if (debt.share() >= kLeastShare) return;
  hearing.verdict.checks[kOnTime].fail("{} is the first of {} pictures that never came, of {} {}",
                                       hearing.place(debt.key, debt.missing.front()), debt.missing.size(),
                                       debt.owed, which);
}

Frames all_frames(const Stream& stream) {
  Frames frames;
  std::ranges::transform(stream.rows, std::back_inserter(frames), &Row::frame);
  std::ranges::sort(frames);
  return frames;
}

/// The first frame of each second that is there in full.
Frames whole_seconds(Rate rate, const Frames& frames) {
  std::map<ShowTime, FrameNumber> seconds;
  for (const FrameNumber frame : frames)
    ++seconds[std::chrono::floor<std::chrono::seconds>(rate.capture(frame))];
  Frames firsts;
  for (const auto& [second, count] : seconds) {
    if (count >= rate.frame_from(second + 1s) - rate.frame_from(second))
      firsts.push_back(rate.frame_from(second));
  }
  return firsts;
}

void check_stint(Hearing& hearing, const Output& output, const Delivery& delivery, const Stint& stint) {
  const Frames quiet = quiet_frames(hearing, output, delivery, stint.span);
  const auto debt_of = [&](Id replica, const Frames& owed) {
    const StreamKey key{output.id, delivery.receiver, replica};
    return Debt{key, owed.size(),
                unexcused(hearing, key, delivery.window, without(owed, arrived(hearing, key, true)))};
  };
  std::vector<Debt> debts;
  for (const Id maker : stint.makers) debts.push_back(debt_of(maker, quiet));
  std::ranges::stable_sort(debts, std::greater(), &Debt::share);
  const Debt& first = debts.at(0);
  const Debt& second = debts.at(1);
  settle(hearing, first, "due in quiet times");
  const StreamKey handed_on{output.id, delivery.receiver};
  const auto& tried = hearing.stream(handed_on).withheld;
  const Frames played = all_frames(hearing.stream(handed_on));
  // A flow that is judged for less than a whole second may hold no trial, though its receiver makes them.
  const bool has_no_standby = tried.empty() && !whole_seconds(hearing.show.rate, played).empty();
  if (second.share() >= kLeastShare || has_no_standby) return settle(hearing, second, "due in quiet times");

  const Frames withheld(tried.begin(), tried.end());
  // A second in which the receiver handed on every frame, all of them quiet, must have one that was withheld.
  for (const FrameNumber frame : whole_seconds(hearing.show.rate, without(among(quiet, played), withheld))) {
    hearing.verdict.checks[kOnTime].fail("{} begins a second in which the standby was not tried",
                                         hearing.place(handed_on, frame));
  }
  // Where both replicas marked a repeat there was no picture, and the first's share has counted that.
  const Frames pictures =
      without(quiet, among(arrived(hearing, first.key, false), arrived(hearing, second.key, false)));
  settle(hearing, debt_of(second.key.from, among(pictures, withheld)), "with which the standby was tried");
  settle(hearing, debt_of(second.key.from, among(pictures, first.missing)), "that were left to the standby");
}

}  // namespace

void check_shares(Hearing& hearing, const Output& output, const Delivery& delivery) {
  for (const Stint& stint : stints_of(hearing.show, hearing.terms, output))
    check_stint(hearing, output, delivery, stint);
}

}  // namespace framelock::drill
