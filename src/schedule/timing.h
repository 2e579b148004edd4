// When slots close, and how long routers wait for each other. No promise about switches rests on any of it.
#pragma once

#include <span>

#include "schedule/papers.h"
#include "show/show.h"
#include "time/timebase.h"

namespace framelock::schedule {

/// How long a slot may be behind its expected arrival before a peer gives up on it.
inline constexpr Duration kGiveUpAfter = 6ms;
/// The lead inside one hub. A tick is then committed before its frame starts to leave, even with a router
/// dead.
inline constexpr Duration kLeastLead = 30ms;
/// Timeout, and the time to send the frame once its tick is committed.
inline constexpr Duration kLeadMargin = kGiveUpAfter + 16ms;
/// The lead is not changed for less than this.
inline constexpr Duration kLeadStep = 4ms;
/// Measured delays are taken to be no longer than this.
inline constexpr Duration kLongestHop = 1s;

/// One-way delays between the three routers, jitter included, as if the best path were lost.
/// Entry s is the hop that does not touch member s.
using Hops = PerMember<Duration>;

/// One of those, as a router at either end of it measures it.
struct Hop {
  Duration delay = kLongestHop;
  bool up = false;
  bool has_time = true;  ///< The clock at its far end has locked.
};

/// The longest that a live router can take to learn a slot once it has closed, whoever crashes and whenever.
Duration decision_time(const Hops& hops);
/// How long before its frame is due a slot should close.
Duration lead_for(const Hops& hops);
/// The same with more margin, if the lead is usually long enough to afford it. Just after a death, one busy
/// router has only the margin in which to code and send every output to every hub (journal/goal.md).
Duration lead_for(const Hops& hops, const Hops& usual);
/// As the show file gives them.
Hops usual_hops(const Show& show, const Production& production);
/// The lead that the show file's usual delays call for, its slack included.
Duration usual_lead(const Show& show, const Production& production);

/// What the show's desks say of the answers that they have given out.
struct DesksWord {
  std::span<const Milestone> answered;
  bool is_whole = true;         ///< Every desk has spoken since the schedule last ran, and has a note.
  bool is_awaited = false;      ///< One that has not is likely to do so in a moment.
  bool are_all_silent = false;  ///< So nobody can give an order.
  bool may_see_it_run = false;  ///< One that has spoken sees ticks committed, or has yet to look.

  /// Whether two routers may start without the third.
  bool lets_two_start() const { return !may_see_it_run && is_whole; }
};

/// What a member is told of the world at each poll.
struct Conditions {
  const Timebase& timebase;
  Rate rate;
  const Production& production;
  Duration lead{};         ///< The one in force. Slots close the production's slack earlier still.
  PerMember<Hop> links{};  ///< To each of `Member::routers`.
  Hops usual{};
  bool is_time_confirmed = true;              ///< Otherwise the timekeepers' hosts may yet overrule it.
  PerMember<Id> wanted = production.routers;  ///< The seats move to these, one at a time.
  std::span<const Id> spares;                 ///< In the order in which they take a dead router's seat.
  std::span<const Id> ready;                  ///< Those of both kinds that may be seated now.
  std::uint64_t least_generation = 0;         ///< See Generation::number.
  Seating known;                              ///< The newest that this router has heard of.
  bool has_left = false;  ///< It has heard of seats without it, and has not had one since.
  DesksWord desks;

  /// The last tick whose slots had closed by `time`. The clock must be locked.
  FrameNumber closed_by(MonoTime time) const;
  MonoTime closes(FrameNumber tick) const;
};

}  // namespace framelock::schedule
