#include "clock/clock.h"

namespace framelock {
namespace {

constexpr Duration kQuickestProbing = 40ms;
/// The drift is learnt in the first seconds, so that the clock can coast from then on.
constexpr Duration kQuickFor = 4s;
/// It also probes quickly while a source is known less well than this.
constexpr double kSureWithin = 0.6e-3;

constexpr Duration kSettledProbing = 500ms;
/// A source that has been silent for this long is not heeded.
constexpr Duration kSourceLife = 2s;
/// Long runs of probes find the floor of the jitter better, and short ones see sooner that a queue has gone.
constexpr Duration kLongestRun = 2s;
constexpr Duration kLongestRunToLock = 600ms;

// How long a starting timekeeper listens for nodes on air, before it takes the time from host clocks.
constexpr Duration kWaitWithAll = 250ms;
constexpr Duration kWaitWithMost = 700ms;
constexpr Duration kWaitWithFew = 3s;
/// When most hosts are this close, the rest could hardly move the median.
constexpr Duration kHostsAgreeWithin = 2ms;

constexpr double kFitToLock = 2e-3;
constexpr double kSlewSeconds = 2;
constexpr double kMaxSlew = 2000e-6;
/// The whole show follows this, so it is gentle.
constexpr double kMaxSlewToHosts = 100e-6;
/// Beyond any working crystal.
constexpr double kMaxSkew = 5000e-6;
/// How fast the error is taken to grow with no reference, as in NTP (RFC 5905, PHI).
constexpr double kCoastingDrift = 15e-6;
constexpr Duration kWrongFor = 1s;
constexpr double kCatchUpSeconds = 0.5;

/// The largest error with which a node goes on air. A queue or a burst of jitter is waited out, but not for
/// ever.
double fit_to_lock(Duration waited) { return kFitToLock * std::exp2(std::max(to_seconds(waited) - 2, 0.0)); }

/// Timekeepers give the time to all. A timekeeper may also take it from routers and desks that stayed on air.
bool gives_time(const NodeConfig& from, const NodeConfig& to) {
  return from.timekeeper || (to.timekeeper && from.is_router_or_desk());
}

/// Of two middles, all pick the earlier.
Opinion middle_of(const std::vector<Opinion>& hosts) {
  return median(hosts, std::ranges::min(hosts, {}, &Opinion::offset));
}

/// Indexed by Path.
std::vector<Duration> stated_round_trips(const Show& show, const NodeConfig& one, const NodeConfig& other) {
  std::vector<Duration> round_trips(kMaxPaths + 1);
  if (one.site == other.site) return round_trips;
  for (Path path = 1; path <= show.paths; ++path) {
    round_trips.at(path) = show.usual_delays.at({one.site, other.site}).at(path) +
                           show.usual_delays.at({other.site, one.site}).at(path);
  }
  return round_trips;
}

}  // namespace

void Clock::set_show(ShowPtr show) {
  show_ = std::move(show);
  other_timekeepers_.clear();
  first_sources_.clear();
  for (const auto& [id, node] : show_->nodes) {
    if (id == self_ || !gives_time(node, self())) continue;
    if (node.timekeeper) other_timekeepers_.push_back(id);
    if (node.timekeeper || node.site == self().site) first_sources_.push_back(id);
  }
  std::erase_if(sources_, [&](const auto& source) { return !show_->nodes.contains(source.first); });
}

/// A node with a timekeeper in its own hub keeps the others in reserve, and hurries with them only if one may
/// have jumped.
std::map<Id, Duration> Clock::probing(MonoTime now) const {
  const auto heard = [&](Id id) {
    return sources_.contains(id) && now - sources_.at(id).heard < kSourceLife;
  };
  const auto next_api = [&](Id id) { return show_->nodes.at(id).site == self().site && heard(id); };
  const bool served = !self().timekeeper && std::ranges::any_of(other_timekeepers_, next_api);
  std::map<Id, Duration> paces;
  for (const Id id : is_settled() ? other_timekeepers_ : first_sources_) {
    Duration& pace = paces[id] = kSettledProbing;
    if (!heard(id)) continue;
    const PeerClock& clock = sources_.at(id).clock;
    if (served && !next_api(id) && !clock.is_in_question()) continue;
    const bool sure = timebase_.locked && clock.error(now) < kSureWithin;
    pace =
        std::clamp(sure ? (clock.settled_for(now) - kQuickFor) / 20 : 0s, kQuickestProbing, kSettledProbing);
  }
  // A starting timekeeper waits for any node on air that it has heard, so it hurries with those of other hubs
  // too.
  for (const auto& [id, source] : sources_) {
    if (!timebase_.locked && source.report.on_air && heard(id)) paces.try_emplace(id, kQuickestProbing);
  }
  return paces;
}

std::optional<ClockReport> Clock::report(MonoTime now, ShowTime host, const NodeConfig& peer) const {
  if (!gives_time(self(), peer)) return std::nullopt;
  if (!timebase_.locked) return ClockReport{host, std::nullopt, host_lost_};
  return ClockReport{
      host, OnAir{timebase_.show(now), steady_skew_, timebase_.error, locked_since_, confirmed_}, host_lost_};
}

void Clock::hear(const NodeConfig& peer, Session session, Path path, const Exchange& exchange,
                 const ClockReport& report) {
  if (!gives_time(peer, self())) return;
  if (timebase_.locked && report.on_air && report.on_air->confirmed) {
    const Duration way = timebase_.show(exchange.received) - report.on_air->time;
    confirmed_ |= way > -kGrossError && way < exchange.round_trip() + kGrossError;
  }
  if (is_settled() && !peer.timekeeper) return;
  Source* source = lookup(sources_, peer.id);
  if (source == nullptr || source->session != session) {
    Source fresh{session, PeerClock(exchange, stated_round_trips(*show_, self(), peer)), report,
                 exchange.peer_sent};
    if (is_settled() && source != nullptr) {
      // It has restarted, perhaps while a queue hides the offset. Once on air, it should keep this node's
      // time.
      if (!report.on_air) return;
      fresh.clock.carry_on(source->clock, exchange, timebase_.mono(report.on_air->time));
    }
    source = &sources_.insert_or_assign(peer.id, fresh).first->second;
  }
  source->clock.add(path, exchange, timebase_.locked ? kLongestRun : kLongestRunToLock);
  if (exchange.peer_sent < source->reported) return;
  source->report = report;
  source->reported = exchange.peer_sent;
  source->host_rate.note(exchange.peer_sent, report.host);
  if (source->heard < exchange.received - kSourceLife) source->heard_since = exchange.received;
  source->heard = exchange.received;
}

/// How far a clock that read `said` in the source's last report is ahead of this node's show time.
double Clock::offset_of(MonoTime now, const Source& source, ShowTime said, double skew) const {
  const double elapsed = to_seconds(source.clock.peer_time(now) - source.reported);
  return to_seconds(said - timebase_.show(now)) + elapsed * (1 + skew);
}

/// Until a node locks, it judges slow paths against a presumed time. That is its last run's, if that is still
/// good enough to lock on and the probes allow it, and otherwise its host's. After a boot they never allow
/// it, since the monotonic clock has begun again.
bool Clock::presume_recalled_time(MonoTime now) {
  if (!recalled_ || now < recalled_->mono_origin || self().clock == ClockSource::kHost) return false;
  if (to_seconds(recalled_->error) + to_seconds(now - recalled_->mono_origin) * kCoastingDrift > kFitToLock)
    return false;
  const ShowTime host = std::exchange(timebase_.show_origin, recalled_->show(now));
  const bool is_allowed = std::ranges::any_of(sources_, [&](const auto& entry) {
    const Source& source = entry.second;
    const std::optional<OnAir>& said = source.report.on_air;
    return said && source.clock.ready() &&
           std::abs(offset_of(now, source, said->time, said->skew)) <= source.clock.leeway() + kFitToLock;
  });
  if (!is_allowed) timebase_.show_origin = host;
  return is_allowed;
}

/// A node that has waited out its patience is about to take slow paths for symmetric. But if a queue on one
/// way would explain its presumed time exactly, that is no accident.
bool Clock::blame_queues(MonoTime now) {
  const auto is_heeded = [&](const auto& source) {
    return source.second.report.on_air && opinion(now, source.first, *source.second.report.on_air);
  };
  if (std::ranges::none_of(sources_, is_heeded)) return false;
  bool is_blamed = false;
  for (auto& [id, source] : sources_) {
    const std::optional<OnAir>& said = source.report.on_air;
    if (!said || !source.clock.ready()) continue;
    const double offset = offset_of(now, source, said->time, said->skew);
    if (std::abs(offset) > kFitToLock && std::abs(std::abs(offset) - source.clock.leeway()) <= kFitToLock) {
      source.clock.blame_queue(-offset);
      is_blamed = true;
    }
  }
  return is_blamed;
}

/// Empty unless the peer's clock is known well enough to be heeded.
std::optional<Opinion> Clock::opinion(MonoTime now, Id peer, const OnAir& said) const {
  const Source& source = sources_.at(peer);
  const PeerClock& clock = source.clock;
  // On air, coasting is better than following a source that is known far less well than the node's own time.
  const double most_error = timebase_.locked ? kFitToLock + 2 * to_seconds(timebase_.error)
                                             : fit_to_lock(now - std::max(*changed_at_, source.heard_since));
  if (!clock.ready() || clock.is_in_question() || clock.error(now) > most_error) return std::nullopt;

  const double offset = offset_of(now, source, said.time, said.skew);
  // A queue on one way looks like an offset. So while the paths are slower than usual, an offset counts only
  // if the node's own time bears it out, or on air if it is too large for a queue to explain. Off the air,
  // its own time is the presumed one.
  const bool in_doubt = std::min(clock.leeway(), std::abs(offset)) > most_error;
  const bool proven = timebase_.locked && std::abs(offset) > clock.leeway() + most_error;
  if (in_doubt && !proven) return std::nullopt;

  const double error = clock.error(now) + to_seconds(said.error);
  return Opinion{.offset = offset,
                 .skew = clock.drift() + said.skew,
                 .error = error,
                 .bound = clock.bound() + error,
                 .weight = clock.weight(now),
                 .rank = {said.since, peer},
                 .confirmed = said.confirmed};
}

Clock::Survey Clock::survey(MonoTime now, ShowTime host) const {
  Survey found{.own_host = {.offset = to_seconds(host - timebase_.show(now)), .skew = host_rate_.skew()}};
  if (self().timekeeper) found.hosts.push_back(found.own_host);
  for (const auto& [id, source] : sources_) {
    if (now - source.heard > kSourceLife) continue;
    found.slow_paths |= source.clock.leeway() > kFitToLock;
    const auto add = [&, from = id](const OnAir& said, std::vector<Opinion>& opinions, bool& to_come) {
      const auto heeded = opinion(now, from, said);
      if (heeded) opinions.push_back(*heeded);
      to_come |= !heeded;
    };
    const NodeConfig& peer = show_->nodes.at(id);
    const bool timekeeper = peer.timekeeper;
    if (timekeeper)
      add({.time = source.report.host, .skew = source.host_rate.skew()}, found.hosts, found.hosts_to_come);
    found.hears_another_hub |= timekeeper && peer.site != self().site;
    if (!timekeeper && !is_settled() && peer.role == Role::kRouter && peer.site == self().site) {
      if (const auto heeded = opinion(now, id, {.time = source.report.host}))
        found.neighbours.push_back(*heeded);
    }
    const std::optional<OnAir>& on_air = source.report.on_air;
    if (!on_air) continue;
    if (timekeeper && is_settled()) {
      // One that is not heeded counts as a vote to leave the time as it is.
      Opinion& jump = found.jumps.emplace_back(Opinion{.weight = 1});
      const auto heeded = opinion(now, id, *on_air);
      if (heeded && now < std::max(source.clock.jumped_at(), made_up_at_) + kJumpJudgedWithin)
        jump = {.offset = heeded->offset - source.usual_offset, .weight = heeded->weight};
      if (std::abs(jump.offset) > kLeastJump) continue;
    }
    add(*on_air, timekeeper ? found.timekeepers : found.others, found.time_to_come);
    if (source.clock.ready())
      found.least_leeway =
          std::min(source.clock.lasting_leeway(), found.least_leeway.value_or(source.clock.lasting_leeway()));
  }
  return found;
}

/// Lopsided paths give sources offsets of their own, so only a change of one is a jump.
void Clock::note_offsets(MonoTime now) {
  for (auto& [id, source] : sources_) {
    const auto heeded = source.report.on_air ? opinion(now, id, *source.report.on_air) : std::nullopt;
    if (!heeded) continue;
    const bool may_have_jumped = now < std::max(source.clock.jumped_at(), made_up_at_) + kJumpJudgedWithin;
    if (!may_have_jumped || std::abs(heeded->offset - source.usual_offset) <= kLeastJump)
      source.usual_offset = heeded->offset;
  }
}

std::vector<Opinion> Clock::follow_host_jumps(MonoTime now, const Opinion& own_host) {
  std::vector<Opinion> jumps;
  if (!timebase_.locked) return jumps;
  if (self().timekeeper) jumps.push_back({host_jump_.follow(now, own_host.offset + to_seconds(host_lost_))});
  for (const Id id : other_timekeepers_) {
    Source* source = lookup(sources_, id);
    if (source == nullptr || now - source->heard > kSourceLife) continue;
    if (const auto heeded = opinion(now, id, {.time = source->report.host}))
      jumps.push_back({source->host_jump.follow(now, heeded->offset + to_seconds(source->report.host_lost))});
  }
  return jumps;
}

/// Its own crystal has stood still, or leapt. What is too much to slew out needs a new lock.
void Clock::make_up(MonoTime now, ShowTime host, double missed) {
  timebase_.show_origin += from_seconds(missed);
  // A host clock that stood still too is now known to be wrong, and must not bear out the next to be paused.
  if (self().timekeeper) {
    const double behind = -host_jump_.follow(now, to_seconds(host + host_lost_ - timebase_.show(now)));
    host_lost_ += from_seconds(std::clamp(behind, std::min(missed, 0.0), std::max(missed, 0.0)));
  }
  made_up_at_ = now;
  if (std::chrono::abs(timebase_.show(now) - aired_.show(now)) > kGrossError) let_go(now);
}

/// Empty unless most of the timekeepers' hosts are heard, and agree with each other.
std::optional<bool> Clock::do_most_hosts_agree(const Survey& survey, const Opinion& time) const {
  const std::vector<Opinion> camp = largest_camp(survey.hosts);
  if (2 * camp.size() <= other_timekeepers_.size() + (self().timekeeper ? 1 : 0)) return std::nullopt;
  return std::ranges::any_of(camp, [&](const Opinion& host) { return agree(host, time); });
}

/// While too few timekeepers agree to settle it, a guess yields to most of the hosts that a timekeeper hears,
/// if they outvote another. A hub that is alone counts all its routers, since no schedule starts without
/// three.
std::optional<Opinion> Clock::better_guess(const Survey& survey) const {
  if (!self().timekeeper || do_most_hosts_agree(survey, {}).has_value()) return std::nullopt;
  std::vector<Opinion> hosts = survey.hosts;
  if (!survey.hears_another_hub)
    hosts.insert(hosts.end(), survey.neighbours.begin(), survey.neighbours.end());
  const std::vector<Opinion> camp = largest_camp(hosts);
  if (camp.size() == hosts.size() || 2 * camp.size() <= hosts.size()) return std::nullopt;
  return middle_of(camp);
}

/// A router whose host is against a guess stays off it for a while, in case the timekeeper thinks again.
bool Clock::waits_to_be_heard(MonoTime now, const Survey& survey, const Opinion& guess) const {
  if (self().role != Role::kRouter || agree(survey.own_host, guess)) return false;
  MonoTime heard_since = now;
  for (const auto& [id, source] : sources_) {
    if (now - source.heard <= kSourceLife) heard_since = std::min(heard_since, source.heard_since);
  }
  return now - heard_since < kWaitWithFew;
}

/// A time that is only a guess is joined once the hosts have had their say. If they are against it, its nodes
/// are given time to let go, so that no schedule starts on two times.
std::optional<Clock::Target> Clock::first_target(MonoTime now, const Survey& survey) const {
  const auto& on_air = survey.timekeepers.empty() && self().timekeeper ? survey.others : survey.timekeepers;
  std::optional<Target> joined;
  if (!on_air.empty()) joined = Target{blend(largest_camp(on_air)), Reference::kTimekeepers};
  const std::optional<bool> is_right = joined ? do_most_hosts_agree(survey, joined->time) : std::nullopt;
  if (joined && (joined->time.confirmed || is_right == true)) return joined;
  if (joined && !self().timekeeper && !is_right && !waits_to_be_heard(now, survey, joined->time))
    return joined;
  if (!self().timekeeper || survey.time_to_come) return std::nullopt;

  const std::size_t timekeepers = other_timekeepers_.size() + 1;
  const bool most_agree = 2 * largest_camp(survey.hosts, kHostsAgreeWithin).size() > timekeepers;
  if (survey.hosts_to_come && !most_agree) return std::nullopt;
  Duration patience = most_agree ? kWaitWithMost : kWaitWithFew;
  if (survey.hosts.size() == timekeepers) patience = kWaitWithAll;
  const std::optional<Opinion> better = better_guess(survey);
  const bool is_overruled = is_right.has_value() || (joined && better && !agree(*better, joined->time));
  if (now - *changed_at_ < (is_overruled ? kWaitWithFew : patience)) return std::nullopt;
  if (joined && !is_overruled) return joined;
  return Target{better.value_or(middle_of(survey.hosts)), Reference::kHosts};
}

/// Timekeepers follow only their seniors, since a ring of followers drifts off when the hosts cannot agree.
/// The most senior steers by the hosts, and one that is not heard counts as content with the present time.
std::optional<Clock::Target> Clock::next_target(const Survey& survey) const {
  const Opinion present{.skew = steady_skew_, .rank = {locked_since_, self_}, .confirmed = confirmed_};
  std::vector<Opinion> camp = survey.timekeepers;
  if (self().timekeeper) camp.push_back(present);
  camp = largest_camp(camp);
  if (std::ranges::count(camp, present.rank, &Opinion::rank) > 0) {
    std::erase_if(camp, [&](const Opinion& other) { return other.rank >= present.rank; });
  }
  if (!camp.empty()) return Target{blend(camp), Reference::kTimekeepers};
  if (!self().timekeeper) return std::nullopt;

  std::vector<Opinion> hosts = survey.hosts;
  hosts.resize(other_timekeepers_.size() + 1, present);
  const Opinion middle = median(hosts, present);
  // Its own host is read exactly, so it stands for the median whenever the probes cannot tell them apart.
  const bool same = std::abs(middle.offset - survey.own_host.offset) <= middle.error;
  return Target{same ? survey.own_host : middle, Reference::kHosts, true};
}

std::optional<Clock::Target> Clock::heed_own_host(MonoTime now, const Survey& survey,
                                                  std::optional<Target> probed) {
  state_.host_error.reset();
  if (probed) state_.host_error = from_seconds(survey.own_host.offset - probed->time.offset);
  if (self().clock != ClockSource::kHost) return probed;

  Target own{survey.own_host, Reference::kOwnHost};
  // A host is not believed when it steps, even if the probes cannot prove it wrong.
  if (timebase_.locked && !agree(own.time, {})) return probed;
  if (probed) {
    own.time.bound = probed->time.bound;
    own.time.confirmed = probed->time.confirmed;
    own.leading = probed->leading;
    const bool proved_wrong = std::abs(own.time.offset - probed->time.offset) > probed->time.bound;
    return proved_wrong ? probed : own;
  }
  return timebase_.locked || now - *changed_at_ >= kWaitWithFew ? std::optional(own) : std::nullopt;
}

void Clock::update(MonoTime now, ShowTime host) {
  set_time(now, host);
  air_time(now);
  state_.host_offset = host - aired_.show(now);
}

void Clock::air_time(MonoTime now) {
  const Timebase before = std::exchange(aired_, timebase_);
  if (!aired_.locked || aired_.lock != before.lock) return;
  const Duration behind = timebase_.show(now) - before.show(now);
  if (behind == 0ns) return;
  aired_.show_origin -= behind;
  aired_.skew = std::clamp(aired_.skew + to_seconds(behind) / kCatchUpSeconds, steady_skew_ - kMaxSlew,
                           steady_skew_ + kMaxSlew);
  aired_.error += std::chrono::abs(behind);
  state_.correction += behind;
}

void Clock::set_time(MonoTime now, ShowTime host) {
  if (!changed_at_) changed_at_ = now;
  host_rate_.note(now, host);
  bool is_recalled = false;
  if (!timebase_.locked) {
    timebase_ = {.lock = timebase_.lock, .mono_origin = now, .show_origin = host};
    is_recalled = presume_recalled_time(now);
    is_queue_blamed_ |= blame_queues(now);
  }

  state_.correction = {};
  Survey found = survey(now, host);
  const std::size_t timekeepers = other_timekeepers_.size() + (self().timekeeper ? 1 : 0);
  if (const double missed =
          time_missed(found.jumps, self().timekeeper, follow_host_jumps(now, found.own_host), timekeepers);
      missed != 0) {
    make_up(now, host, missed);
    if (!timebase_.locked) return;
    found = survey(now, host);
  }
  if (timebase_.locked) note_offsets(now);
  if (timebase_.locked && !confirmed_) {
    const std::optional<bool> is_right = do_most_hosts_agree(found, {});
    const std::optional<Opinion> better = better_guess(found);
    if (is_right == false || (better && !agree(*better, {}))) return let_go(now);
    confirmed_ = is_right.has_value();
  }
  const auto target =
      heed_own_host(now, found, timebase_.locked ? next_target(found) : first_target(now, found));
  state_.reference = target ? target->reference : Reference::kNothing;
  state_.sources = found.timekeepers.size();
  state_.slow_paths = found.slow_paths;
  if (target) {
    state_.followed_at = now;
    state_.bound = from_seconds(target->time.bound);
    steady_skew_ = std::clamp(target->time.skew, -kMaxSkew, kMaxSkew);
    const Duration leeway = from_seconds(found.least_leeway.value_or(to_seconds(state_.doubt)));
    if (!timebase_.locked) {
      confirmed_ = target->time.confirmed || do_most_hosts_agree(found, target->time) == true;
      // Slow paths leave no doubt if they bear out the presumed time when they are taken to be symmetric.
      const bool is_borne_out =
          std::abs(target->time.offset) <= kFitToLock && (is_recalled || !is_queue_blamed_);
      state_.doubt = is_borne_out || target->reference != Reference::kTimekeepers ? 0s : leeway;
    }
    state_.doubt = to_seconds(leeway) > kFitToLock ? std::min(state_.doubt, leeway) : 0s;
    timebase_.locked ? steer(now, *target) : lock(now, *target);
    is_proven_ |= timebase_.locked && state_.doubt == 0s && std::abs(target->time.offset) <= kFitToLock &&
                  (is_recalled || !found.slow_paths);
  } else if (timebase_.locked) {
    timebase_.error += from_seconds(to_seconds(now - timebase_.mono_origin) * kCoastingDrift);
    bend(now, steady_skew_);
  }
}

void Clock::lock(MonoTime now, const Target& target) {
  timebase_.locked = true;
  ++timebase_.lock;
  timebase_.show_origin += from_seconds(target.time.offset);
  timebase_.skew = steady_skew_;
  timebase_.error = from_seconds(target.time.error);
  locked_since_ = timebase_.show_origin;
  changed_at_ = now;
  wrong_since_.reset();
}

void Clock::let_go(MonoTime now) {
  timebase_.locked = is_proven_ = is_queue_blamed_ = false;
  state_.doubt = {};
  recalled_.reset();
  changed_at_ = now;
}

void Clock::steer(MonoTime now, const Target& target) {
  const double offset = target.time.offset;
  const bool leading = target.leading;
  const double most = leading ? kMaxSlewToHosts : kMaxSlew;
  bend(now, steady_skew_ + std::clamp(offset / kSlewSeconds, -most, most));
  state_.correction = from_seconds(offset);
  // The leader's time is show time by definition, however far the hosts have stepped from it.
  timebase_.error = from_seconds(target.time.error + (leading ? 0 : std::abs(offset)));

  if (leading || agree(target.time, {})) {
    wrong_since_.reset();
  } else if (!wrong_since_) {
    wrong_since_ = now;
  } else if (now - *wrong_since_ >= kWrongFor) {
    let_go(now);
  }
}

void Clock::bend(MonoTime now, double skew) {
  timebase_.show_origin = timebase_.show(now);
  timebase_.mono_origin = now;
  timebase_.skew = skew;
}

}  // namespace framelock
