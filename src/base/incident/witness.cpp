#include "incident/witness.h"

#include <fmt/format.h>

#include "incident/context.h"
#include "incident/kinds.h"
#include "incident/path_history.h"
#include "link/health.h"
#include "show/roster.h"

namespace framelock {
namespace {

/// A node that has just started has no time, peers or signals yet, and that is no incident unless it lasts.
constexpr Duration kStartingTime = 2s;
constexpr Duration kLongestStart = 5s;
/// Statuses are a second apart, so after this long the node itself was stopped.
constexpr Duration kStoppedAfter = 1500ms;
/// By then a node that was stopped hears all that it can again.
constexpr Duration kWakingTime = 3s;
constexpr Duration kRepeatsHeld = 3s;
/// The first status is taken this long after the start.
constexpr Duration kFirstLook = 1s;
/// It tells of the start itself.
constexpr std::uint64_t kFirstFact = 1;
constexpr std::size_t kMaxMisdated = 1000;

/// Beyond the slowest path that the show file gives for the two sites.
constexpr Duration kPoorAfter = 3s;
constexpr Duration kSlowSyncHeld = 20s;
constexpr Duration kSlowSync = 500ms;

double value_of(const Status& status, std::string_view name, const Labels& labels = {}) {
  const auto found = std::ranges::find_if(
      status.metrics, [&](const Metric& metric) { return metric.name == name && metric.labels == labels; });
  return found == status.metrics.end() ? 0 : found->value;
}

/// Whether it rests on not hearing from others, as a node that is stopped does not.
bool is_against_others(const Fact& fact) {
  const Trouble trouble = kind_of(fact.kind).trouble;
  return trouble == Trouble::kNode || trouble == Trouble::kPath || trouble == Trouble::kSlowRouter;
}

}  // namespace

std::vector<Fact> Witness::follow(MonoTime now, const Timebase& time, const Show& show,
                                  const Status& status) {
  before_ = started_ ? now_ : now;
  now_ = now;
  if (!started_) {
    started_ = now;
    const std::string name = show.name_of(next_id_.node);
    see(show, follows_crash_ ? Alarm{kNodeCrashed, name, "It has started again, after no orderly stop."}
                             : Alarm{kNodeStarted, name});
    for (const auto& [id, output] : show.outputs) {
      if (output.delivery_to(next_id_.node) != nullptr && !show.is_at_venue(next_id_.node))
        starting_.insert(id);
    }
  }
  std::vector<Fact> changes = now_ - before_ > kStoppedAfter ? wake(time) : std::vector<Fact>{};
  std::ranges::move(follow_seats(time, show), std::back_inserter(changes));
  for (const Alarm& alarm : status.alarms) {
    if (alarm.kind != "repeats") see(show, alarm);
  }
  time_first_pictures(show, status);
  count_repeats(show, status);
  notice_restarts(show, status);
  judge_paths(show, status);
  judge_disk(show, status);
  std::ranges::move(take_changes(time), std::back_inserter(changes));
  return changes;
}

std::vector<Fact> Witness::wake(const Timebase& time) {
  woke_ = now_;
  std::vector<Fact> ended;
  std::erase_if(open_, [&](const auto& entry) {
    const Open& open = entry.second;
    if (!is_against_others(open.fact)) return false;
    if (open.fact.version == 0) return true;
    Fact& fact = ended.emplace_back(open.fact);
    ++fact.version;
    fact.start = time.show(open.start);
    fact.end = time.show(open.end);
    fact.stands = false;
    return true;
  });
  return ended;
}

std::vector<Fact> Witness::follow_seats(const Timebase& time, const Show& show) {
  std::vector<Fact> ended;
  for (auto& [key, open] : open_) {
    Fact& fact = open.fact;
    if (fact.context.role != Role::kRouter) continue;
    Context context = context_of(show, show.nodes.at(next_id_.node), fact);
    if (context.role != Role::kRouter ||
        (context.teams == fact.context.teams && context.reserves == fact.context.reserves))
      continue;
    if (fact.version > 0 && time.locked) {
      Fact& before = ended.emplace_back(fact);
      ++before.version;
      before.start = time.show(open.start);
      before.end = time.show(before_);
      before.stands = false;
      ++next_id_.number;
      fact.id = next_id_;
      open.start = std::min(before_, open.end);
    }
    fact.context = std::move(context);
    open.has_changed = true;
  }
  return ended;
}

Witness::Open& Witness::see(const Show& show, const Alarm& alarm, Duration held) {
  const auto [at, is_new] = open_.try_emplace({alarm.kind, alarm.subject, alarm.about});
  Open& open = at->second;
  const NodeConfig& self = show.nodes.at(next_id_.node);
  if (is_new || (open.is_muted && !concerns_nothing_live(show, self, alarm.subject))) {
    ++next_id_.number;
    open.fact = {.id = next_id_,
                 .witness = self.name,
                 .kind = alarm.kind,
                 .subject = alarm.subject,
                 .about = alarm.about};
    open.fact.context = context_of(show, self, open.fact);
    open.start = now_ - alarm.age;
    open.is_muted = next_id_.number != kFirstFact && concerns_nothing_live(show, self, alarm.subject);
    if (open.start <= woke_ && is_against_others(open.fact)) {
      open.start = woke_;
      open.counts_from = woke_ + kWakingTime;
    }
  }
  open.fact.text = alarm.text;
  open.end = now_;
  open.expires = now_ + held + 1ns;
  return open;
}

void Witness::time_first_pictures(const Show& show, const Status& status) {
  const MonoTime start = *started_ - kFirstLook;
  for (const Id id : std::exchange(starting_, {})) {
    const Output* output = lookup(show.outputs, id);
    if (output == nullptr) continue;
    const double pictures =
        value_of(status, "output_frames_total", {{"output", output->name}, {"kind", "picture"}});
    const bool is_counted = std::ranges::any_of(status.alarms, [&](const Alarm& alarm) {
      return alarm.kind == "repeats" && alarm.subject == output->name;
    });
    const MonoTime end = std::min(is_counted ? before_ : now_, now_ - scaled(show.rate.period(), pictures));
    if (end <= start) continue;
    Open& open =
        see(show, {kOutputStarting, output->name, "The receiver had started, and had no picture to hand on.",
                   kOutputStarting, now_ - start});
    if (pictures > 0 || is_counted) {
      open.end = open.expires = end;
    } else {
      starting_.insert(id);
    }
  }
}

void Witness::count_repeats(const Show& show, const Status& status) {
  std::map<std::string, const Alarm*> alarms;
  for (const Alarm& alarm : status.alarms) {
    if (alarm.kind == "repeats") alarms[alarm.subject] = &alarm;
  }
  const NodeConfig* const twin = lookup(show.nodes, show.nodes.at(next_id_.node).twin);
  const bool is_covered = twin != nullptr && !twin->is_drained &&
                          std::ranges::count(status.alarms, "twin_silent", &Alarm::kind) == 0;
  const auto before = std::exchange(frames_, {});
  for (const auto& [name, labels, count] : status.metrics) {
    if (name != "output_frames_total") continue;
    frames_[labels] = count;
    const std::string& kind = labels.at("kind");
    const double* last = lookup(before, labels);
    // The alarm leaves out the repeats of a receiver that is starting.
    const Alarm* const* alarm = lookup(alarms, labels.at("output"));
    if (kind == "picture" || kind == "left_to_twin" || last == nullptr || count <= *last || alarm == nullptr)
      continue;
    // They are taken to be one run, which places the start and the end of an outage to within a few frames.
    const Duration run = std::min(scaled(show.rate.period(), count - *last), now_ - before_);
    // The alarm gives the cause of only the last repeat.
    const std::string text =
        (*alarm)->about == kind ? (*alarm)->text : "Frames were lost, and counted as " + kind + '.';
    if (kind == "skipped" && is_covered) {
      see(show, {"leg_silent", (*alarm)->subject, text, kind, run}, kRepeatsHeld);
      continue;
    }
    Open& open = see(show, {"repeats", (*alarm)->subject, text, kind, run}, kRepeatsHeld);
    if (open.fact.frames > 0) open.end = before_ + run;
    open.fact.frames += static_cast<std::uint32_t>(count - *last);
    open.has_changed = true;
  }
}

void Witness::notice_restarts(const Show& show, const Status& status) {
  for (const auto& [name, labels, age] : status.metrics) {
    if (name != "link_restart_age_seconds" || from_seconds(age) >= now_ - before_) continue;
    // The others may be restarted at no cost, as they are in an upgrade.
    const NodeConfig* peer = lookup_named(show.nodes, labels.at("peer"));
    if (peer == nullptr || peer->role == Role::kRouter || peer->role == Role::kDesk || peer->has_twin())
      continue;
    const double gap = value_of(status, "link_restart_gap_seconds", labels);
    Open& open = see(show, {"node_restarted", peer->name,
                            fmt::format("{} stopped, and answered again after {:.1f} s.", peer->name, gap),
                            "", from_seconds(age + gap)});
    open.end = open.expires = now_ - from_seconds(age);
  }
}

void Witness::judge_paths(const Show& show, const Status& status) {
  auto before = std::exchange(paths_, {});
  const Id site = show.nodes.at(next_id_.node).site;
  for (const auto& [labels, path] : path_figures(status)) {
    const NodeConfig* peer = lookup_named(show.nodes, labels.at("peer"));
    if (peer == nullptr || !path.up) continue;
    PathTrend& trend = paths_[labels] = before.try_emplace(labels, PathTrend{.quick_at = now_}).first->second;
    const std::string& number = labels.at("path");
    const Duration usual = std::max(show.usual_delay(site, peer->site), show.usual_delay(peer->site, site));
    if (from_ms(path.delay_ms) <= usual + kPoorExtraDelay) trend.quick_at = now_;
    const bool is_slow = now_ - trend.quick_at >= kPoorAfter;
    // Most links have only two probes a second, so media shows a loss far sooner. But what a slow path brings
    // late is counted as lost too, and a LAN's losses are those of a node that is short of cores.
    const auto outward = trend.media_out.follow(now_, path.media_out);
    const auto inward = trend.probes_in.follow(now_, path.probes_in);
    const bool is_outward = outward && trend.quick_at == now_ && peer->site != site;
    const auto& spell = is_outward ? outward : inward;
    if (!is_slow && !spell) continue;
    std::vector<std::string> faults;
    if (is_slow)
      faults.push_back(
          fmt::format("takes {:.0f} ms, where the show file allows {:.0f}", path.delay_ms, to_ms(usual)));
    if (spell) faults.push_back(fmt::format("loses {:.0f}% of its packets", 100 * spell->loss));
    Open& open = see(show, {"path_poor", peer->name,
                            fmt::format("Path {} {} {} {}.", number, spell && !is_outward ? "from" : "to",
                                        peer->name, fmt::join(faults, ", and ")),
                            number, now_ - (is_slow ? trend.quick_at : spell->start)});
    if (!is_slow) open.end = spell->end;
  }
}

void Witness::judge_disk(const Show& show, const Status& status) {
  const double syncs = value_of(status, "store_syncs_total");
  const Duration took = from_seconds(value_of(status, "store_sync_seconds"));
  if (std::exchange(syncs_, syncs) == syncs || took < kSlowSync) return;
  see(show,
      {"store_slow", show.name_of(next_id_.node), fmt::format("A save took {:.0f} ms.", to_ms(took)), "",
       took},
      kSlowSyncHeld);
}

std::vector<Fact> Witness::take_changes(const Timebase& time) {
  std::vector<Fact> changes;
  const auto report = [&](Open& open) {
    if (open.is_muted) return;
    ++open.fact.version;
    open.fact.start = time.show(open.start);
    open.fact.end = time.show(open.fact.stands ? now_ : open.end);
    open.has_changed = false;
    changes.push_back(open.fact);
  };
  if (time.locked && std::exchange(lock_, time.lock) != time.lock) {
    for (Open& open : std::exchange(misdated_, {})) report(open);
  }
  // All nodes refresh in the same second, which keepers then save at one go.
  const auto beat = [](ShowTime at) { return at.time_since_epoch() / kFactRefresh; };
  for (auto at = open_.begin(); at != open_.end();) {
    Open& open = at->second;
    const bool stands = open.fact.stands = now_ < open.expires;
    const bool is_past_start =
        open.start - *started_ >= kStartingTime || open.end - *started_ >= kLongestStart;
    const bool counts = (is_past_start && open.end >= open.counts_from) || open.fact.frames > 0 ||
                        open.fact.id.number == kFirstFact || open.fact.kind == kOutputStarting;
    if (counts && (open.has_changed || !stands || beat(open.fact.end) != beat(time.show(now_)))) report(open);
    if (counts && !stands && !time.locked && misdated_.size() < kMaxMisdated) misdated_.push_back(open);
    at = stands ? std::next(at) : open_.erase(at);
  }
  return changes;
}

}  // namespace framelock
