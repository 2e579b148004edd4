#include "router/production/member.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "router/production/cold_frames.h"
#include "router/removed_schedule.h"
#include "router/router_plan.h"
#include "schedule/sound_levels.h"

namespace framelock {
namespace {

/// The lead rises as soon as the delays call for it, and falls only to the most that they have lately asked.
constexpr Duration kLeadSettles = 3s;
/// A schedule that is further behind the air than this counts as stopped.
constexpr Duration kStalledAfter = 200ms;
/// A cut list is made at each change, so it has only the cuts that media can need: those of frames that are
/// still watched for, and those whose cameras must be asked for within the longest delay and a little more.
constexpr Duration kCutsBehind = kLateWatch + 100ms;
constexpr Duration kCutsAhead = kMaxDelay + 2s;
/// Rejoining takes a moment, but someone must learn that it was needed.
constexpr Duration kMendedAlarmLasts = 10min;

/// What is in doubt, the way to lose nothing, and what an order would do.
std::string explain(schedule::Doubt doubt) {
  switch (doubt) {
    case schedule::Doubt::kNone:
    case schedule::Doubt::kDisksLost:
      break;
    case schedule::Doubt::kLaterShow:
      return "Two routers have disks from one show, and the third from another that ran later. Restore the "
             "right disks, or order a start from the two, which drops the third's switches, bookings and "
             "locks.";
    case schedule::Doubt::kMoved:
      return "The production has been on other routers or stores, perhaps under another name, so its "
             "switches, bookings and locks may be there. Give it those again, or order a start from whatever "
             "these three last held. An as-run log and pages that are only in the other stores stay behind.";
    case schedule::Doubt::kRenamed:
      return "It came in the show file that removed a production with bookings, cuts or locks. Put that name "
             "back, or order a start on the initial cameras, without them.";
    case schedule::Doubt::kRemoved:
      return "A production of this name left the show, and has bookings still to come, cuts or locks. Use "
             "another name, or order a start, which brings back its cameras, bookings and locks. "
             "Initial cameras replace those that it no longer has, and if that is all of them its locks end.";
    case schedule::Doubt::kLevelsMoved:
      return "Sound levels have been removed or reordered on an output that has a breakaway. Put them back, "
             "or order a start, which ends all of this production's breakaways, booked ones too.";
    case schedule::Doubt::kAhead:
      return "The stored schedule is ahead of show time, after clocks that were wrong. Wait, or order a "
             "start, which keeps its cameras, bookings and locks. The as-run log will then cover that time "
             "twice.";
    case schedule::Doubt::kFileLoses:
    case schedule::Doubt::kRejoinLoses:
      return "The show file would cost acknowledged work. Put it back, or order a start without that work.";
  }
  return "Two routers have empty, damaged or old disks, so acknowledged switches may be missing. Restore a "
         "disk, or order a start from what is left.";
}

}  // namespace

ProductionMember::ProductionMember(Node& node, CameraOutlook& outlook, schedule::Store& store, AsRunLog& log,
                                   MonoTime now, Id production, int place)
    : node_(node),
      outlook_(outlook),
      id_(production),
      place_(place),
      began_(now),
      member_({production, place, life_of(store, now), [this](FrameNumber tick) { return batch_for(tick); }},
              as_offered(store.load(production), node.show(), node.show().productions.at(production),
                         node.host().wall(now))),
      saver_(store, node.host().port(kControlThread)),
      losses_(store, production, place),
      cold_takes_(node, outlook, member_, place),
      commands_(node, outlook, member_, leasing_, cold_takes_),
      fallbacks_(node, outlook, member_, place),
      watchers_(node, production),
      log_(log) {}

schedule::Life ProductionMember::life_of(const schedule::Store& store, MonoTime now) {
  Host& host = node_.host();
  const auto lock = store.lock();
  return {.random = [&host] { return host.random(); },
          .lock = lock ? *lock : static_cast<schedule::LockId>(host.random() % schedule::kLockIds),
          .began = static_cast<std::uint64_t>(std::max(host.wall(now), ShowTime{}).time_since_epoch() / 1s),
          .rate = node_.show().rate,
          .would_lose =
              [this](const ScheduleState& state) {
                loss_ = losses_.at_cold_start(node_.show(), state, to_come(state));
                return !loss_.empty();
              },
          .would_end =
              [this](const ScheduleState& state) {
                loss_ = losses_.at_rejoin(node_.show(), state, to_come(state));
                return !loss_.empty();
              }};
}

FrameNumber ProductionMember::to_come(const ScheduleState& state) const {
  return node_.timebase().locked ? leaving(now_) : state.changed;
}

void ProductionMember::on_show() {
  const Show& show = node_.show();
  production_ = &show.productions.at(id_);
  usual_hops_ = schedule::usual_hops(show, *production_);
  leasing_.on_show(*production_);
  tally_watchers_.on_show();
  leaving_sources_.on_show();
  cut_list_expires_ = 0;
  has_accepted_losses_ = false;
  member_.on_new_file();
  log_removed_outputs();
  outputs_.clear();
  output_names_.clear();
  for (const Id output : production_->outputs) {
    outputs_[output] = initial_sources(show.outputs.at(output));
    output_names_[output] = show.name_of(output);
  }
}

/// A reload may remove any output, so nothing else tells of the work that goes with it.
void ProductionMember::log_removed_outputs() const {
  if (!member_.joined()) return;
  for (const auto& [id, name] : output_names_) {
    const OutputState* held = lookup(member_.state().outputs, id);
    if (held == nullptr || std::ranges::count(production_->outputs, id) > 0) continue;
    if (const std::string work = lost_with(*held, to_come(member_.state())); !work.empty())
      spdlog::warn("{} has left the show file, and loses {}", name, work);
  }
}

bool ProductionMember::on_report(MonoTime now, Id from, const schedule::Report& report) {
  for (const int peer : schedule::peers_of(place_)) {
    if (production_->routers.at(peer) != from) continue;
    member_.receive(now, peer, report);
    return true;
  }
  return false;
}

bool ProductionMember::on_in_hand(Id from, InHandMessage message) {
  for (const int peer : schedule::peers_of(place_)) {
    if (production_->routers.at(peer) != from) continue;
    cold_takes_.hear(peer, std::move(message.takes));
    return true;
  }
  return false;
}

void ProductionMember::on_submission(MonoTime now, Id from, const Submission& submission) {
  // Without show time it can neither judge a command nor close a slot.
  if (node_.timebase().locked) commands_.add(now, *production_, from, submission);
}

void ProductionMember::on_view_request(MonoTime now, Id desk, const ViewRequest& inquiry) {
  if (const auto* watch = std::get_if<Watch>(&inquiry.what)) {
    watchers_.on_watch(now, desk, *watch);
  } else {
    member_.give_order();
  }
}

MonoTime ProductionMember::poll(MonoTime now, std::size_t slot_bytes, bool may_cold_start) {
  now_ = now;
  slot_bytes_ = slot_bytes;
  measure_delays(now);
  if (saver_.take_finished()) member_.saved();
  if (cold_takes_.poll(now, *production_)) commands_.look_again();
  const schedule::Conditions conditions{
      node_.timebase(), node_.show().rate,         *production_,  lead(), links_,
      usual_hops_,      node_.is_time_confirmed(), may_cold_start};
  schedule::Effects effects = member_.poll(now, conditions);
  for (const auto& report : effects.reports) {
    node_.send(now, production_->routers.at(report.to), Topic::kSchedule, report);
  }
  if (std::exchange(divergences_, member_.counters().divergences) != divergences_)
    diverged_alarm_until_ = now + kMendedAlarmLasts;
  if (effects.save) saver_.start(id_, std::move(*effects.save));
  if (!std::exchange(has_accepted_losses_, member_.joined()) && member_.joined())
    losses_.accept(node_.show(), member_.state(), to_come(member_.state()));

  update_cut_list(commands_.settle(now));
  if (member_.joined() && node_.timebase().locked)
    commands_.want_holds(now, *production_, conditions.closed_by(now) + 1);
  leasing_.poll(now);
  log_.follow(now, *production_, member_.ledger(), member_.joined(), member_.confirmed());
  if (on_time(now)) {
    node_.confirm_time();
    watchers_.tell(now, member_.state());
    tally_watchers_.tell(now, member_.state(), member_.committed());
  }
  return std::min(effects.wake, now + 100ms);
}

/// A link that is down gives a cautious guess. Waiting that long for a dead or restarting peer would overrun
/// the lead, which was set by the measure.
void ProductionMember::measure_delays(MonoTime now) {
  for (const int peer : schedule::peers_of(place_)) {
    const Id router = production_->routers.at(peer);
    node_.keep(now, router, Attention::kActive);
    const LinkHealth& link = node_.link(now, router);
    links_.at(peer) = {link.up ? link.delay : std::min(links_.at(peer).delay, link.delay), link.up,
                       link.has_time};
  }
}

Duration ProductionMember::lead() const {
  return member_.state().lead > 0ns ? member_.state().lead : schedule::lead_for(usual_hops_, usual_hops_);
}

FrameNumber ProductionMember::leaving(MonoTime time) const {
  return production_->first_due_from(node_.show().rate, node_.timebase().show(time));
}

bool ProductionMember::is_ahead(MonoTime now) const {
  return node_.timebase().locked && member_.committed() > leaving(now + schedule::kFurthestAhead);
}

bool ProductionMember::on_time(MonoTime now) const {
  return member_.trusted() && node_.timebase().locked && !is_ahead(now) &&
         member_.committed() >= std::max(member_.airable().first, leaving(now - kStalledAfter));
}

CommandBatch ProductionMember::batch_for(FrameNumber tick) {
  CommandBatch batch;
  if (settings_offered_ <= member_.committed()) {
    batch.lead = better_lead();
    batch.holders = leasing_.changes_of_holders(now_);
    if (needs_declaring(member_.state(), place_, outputs_)) {
      batch.declaration = {
          outputs_,
          first_cold_frame(node_, now_, *production_, outputs_, {node_.timebase().show(now_ + lead())}),
          node_.show().rate};
    }
    if (!batch.empty()) settings_offered_ = tick;
  }
  commands_.offer(now_, *production_, tick, slot_bytes_, batch);
  leaving_sources_.forget_up_to(member_.committed());
  // Once both peers run another file, the other nodes will follow it, however late this one reloads.
  const auto has_moved_on = [&](Id router) {
    return router == node_.self().id || node_.link(now_, router).has_other_show;
  };
  if (!std::ranges::all_of(production_->routers, has_moved_on)) leaving_sources_.expire(now_);
  leaving_sources_.judge(node_.show(), id_, tick, batch);
  return batch;
}

std::optional<Duration> ProductionMember::better_lead() {
  const Duration wanted = std::min(member_.wanted_lead(), kMaxLead);
  const Duration in_force = member_.state().lead;
  lead_peak_ = std::max(lead_peak_, wanted);
  if (wanted > in_force + schedule::kLeadStep) return wanted;
  if (now_ < next_lead_review_) return std::nullopt;
  next_lead_review_ = now_ + kLeadSettles;
  const Duration peak = std::exchange(lead_peak_, wanted);
  return peak < in_force - schedule::kLeadStep ? std::optional(peak) : std::nullopt;
}

void ProductionMember::update_cut_list(bool standby_changed) {
  const schedule::TickRange airable = member_.airable();
  const Rate rate = member_.state().rate;
  const FrameNumber present = to_come(member_.state());
  if (airable.last != cut_list_.committed) {
    cut_list_.first = std::max({airable.first, airable.last - rate.frames_in(kHistory),
                                std::min(airable.last, present) - rate.frames_in(kCutsBehind) - 1});
  }
  cut_list_.committed = airable.last;
  cut_list_.holders = airable.empty() ? Holders{} : member_.state().leases.holders;
  cut_list_.leased = airable.last + (cut_list_.holders.empty() ? 0 : lease_frames(member_.state().rate));
  if (!member_.joined()) {
    cut_list_expires_ = 0;  // The state that it joins with may be another.
    return;
  }
  const ScheduleState& state = member_.state();
  if (!standby_changed && state.changed == cut_list_changed_ && airable.last < cut_list_expires_ &&
      present + rate.frames_in(kCutsAhead) < cut_list_ends_)
    return;
  cut_list_changed_ = state.changed;
  cut_list_expires_ = cut_list_ends_ = kForever;

  std::map<Id, OutputCuts> outputs;
  for (const auto& [id, output] : state.outputs) {
    // With other layers, this router's file has another output of the same name.
    const Output* own = lookup(node_.show().outputs, id);
    if (own != nullptr && own->initial.size() != output.layers()) continue;
    OutputCuts& cut_list = outputs[id];
    cut_list.first_frame = output.first_frame;
    for (auto cut = cut_in_force(output.cuts, cut_list_.first); cut != output.cuts.end(); ++cut) {
      if (!cut_list.cuts.empty() && cut->first > present + rate.frames_in(kCutsAhead)) {
        cut_list_ends_ = std::min(cut_list_ends_, cut->first);
        break;
      }
      cut_list.cuts.push_back({cut->first, cut->second.cameras});
    }
    for (const Previewed& preview : output.previews) {
      if (preview.until <= airable.last) continue;
      cut_list_expires_ = std::min(cut_list_expires_, preview.until);
      cut_list.standby.push_back({preview.source, preview.warm_from});
    }
  }
  commands_.add_standby(outputs);
  cut_list_.outputs = std::make_shared<const std::map<Id, OutputCuts>>(std::move(outputs));
}

void ProductionMember::add_camera_use(MonoTime now, const CameraUseQuery& query, CameraUses& uses) const {
  if (!on_time(now) && query.sources.empty()) return;
  const ScheduleState& state = member_.state();
  std::string& use = uses[on_time(now) ? id_ : off_air_key(id_)];
  use = find_camera_use(node_.show(), id_, view_of(state, member_.committed()),
                        (on_time(now) ? leaving(now) : to_come(state)) - 1, query);
  if (use.empty()) use = leaving_sources_.find_use(node_.show(), id_, member_.committed(), query);
}

void ProductionMember::add_status(MonoTime now, Status& status) const {
  const std::string& name = production_->name;
  const Labels labels{{"production", name}};
  const schedule::MemberCounters& counters = member_.counters();
  // Whoever restarts the routers in turn waits for this, and then stops the replica that has the stills.
  const bool lacks_stills = outlook_.stills()->are_to_come;
  status.add("schedule_on_time", labels, on_time(now) ? 1 : 0);
  status.add("schedule_votes", labels, member_.votes() && !lacks_stills ? 1 : 0);
  status.add("schedule_lead_seconds", labels, to_seconds(lead() + production_->slack));
  status.add("schedule_answers_kept", labels, static_cast<double>(member_.state().answers.size()));
  status.add("schedule_joins_total", labels, static_cast<double>(counters.joins));
  status.add("schedule_freezes_total", labels, static_cast<double>(counters.freezes));
  status.add("schedule_ledgers_loaded_total", labels, static_cast<double>(counters.ledgers_loaded));
  status.add("schedule_divergences_total", labels, static_cast<double>(counters.divergences));
  status.add("schedule_bad_reports_total", labels, static_cast<double>(counters.bad_reports));
  commands_.add_status(status, labels);
  leasing_.add_status(now, status, labels);
  if (on_time(now)) fallbacks_.add_status(now, *production_, status);
  if (on_time(now)) add_camera_alarms(node_.show(), *production_, member_.state(), leaving(now), status);
  for (const int peer : schedule::peers_of(place_)) {
    if (!links_.at(peer).up || !member_.hops().is_beyond_limit(schedule::third_of(place_, peer))) continue;
    status.alarm("router_slow", node_.show().name_of(production_->routers.at(peer)),
                 "The way to this router is far slower than usual, so " + name + " does not wait for it.");
  }
  if (now < diverged_alarm_until_) {
    status.alarm(
        "schedule_diverged", name,
        "This router's schedule differed from both its peers', so it left the air and fetched theirs.");
  }
  if (member_.found_damage() && now < began_ + kMendedAlarmLasts) {
    status.alarm(
        "store_corrupt", name,
        "The stored schedule made no sense, so this router counts it as lost, and needs its peers'.");
  }
  if (member_.stopped()) {
    status.alarm("schedule_unreadable", name,
                 "This router cannot read a command that was decided, and has stopped the production. Check "
                 "that all three run one version, and restart it.");
  } else if (member_.in_dispute()) {
    status.alarm("schedule_disputed", name,
                 "This router's schedule differs from a peer's, so it sends no pictures until the third "
                 "router is back.");
  } else if (member_.needs_order()) {
    status.alarm(member_.doubt() == schedule::Doubt::kAhead ? "schedule_ahead" : "start_needs_order", name,
                 explain(member_.doubt()) + (loss_.empty() ? "" : " ") + loss_);
  } else if (!member_.joined()) {
    status.alarm("schedule_not_joined", name,
                 "This router is waiting for both of the production's other routers.");
  } else if (is_ahead(now)) {
    status.alarm(
        "schedule_ahead", name,
        "The stored schedule is ahead of show time, after clocks that were wrong. Wait, or restart the three "
        "routers and order a start.");
  } else if (!on_time(now)) {
    status.alarm("schedule_stalled", name,
                 "Ticks are not being committed in time, so this router sends no pictures.");
  } else if (!member_.votes()) {
    status.alarm("schedule_not_joined", name,
                 "This router does not vote yet, so neither of the others may be stopped.");
  } else if (lacks_stills) {
    status.alarm("schedule_not_joined", name,
                 "This router is still making its stills, so neither of the others may be stopped.");
  }
}

}  // namespace framelock
