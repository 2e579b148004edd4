#include "router/production/member.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "node/seatings.h"
#include "router/production/uses.h"
#include "router/router_plan.h"
#include "schedule/cold_start.h"
#include "schedule/followers.h"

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
  if (doubt == schedule::Doubt::kAhead) {
    return "The stored schedule is ahead of show time, after clocks that were wrong. Wait, or order a "
           "start, which keeps its cameras, bookings and locks. The as-run log will then cover that time "
           "twice.";
  }
  if (doubt == schedule::Doubt::kMixedStores) {
    return "The stores of the earlier release were not stopped together in one run, so one may be a "
           "rehearsal's. If so, stop that router, empty its store and start it again. Or order a start, "
           "which takes the latest schedule of the history that most of them have, and puts the cuts of all "
           "three in the as-run log.";
  }
  if (doubt == schedule::Doubt::kLoneStore) {
    return "Only one of its routers has a store of the earlier release, so acknowledged switches, bookings "
           "and "
           "locks may be missing. Put the other stores back if you have them. Then order a start.";
  }
  if (doubt == schedule::Doubt::kBehind) {
    return "A desk has answered commands that the disks of the routers that are here lack, as after a disk "
           "is put "
           "back to a snapshot. Start the router that has them, restore a disk, or order a start without "
           "them.";
  }
  if (doubt == schedule::Doubt::kThirdMissing) {
    return "Only two of its routers are here, and their disks do not vouch for each other, so acknowledged "
           "switches, bookings and locks may be only on the third. Start that router, or order a start from "
           "what these two hold.";
  }
  return "Two routers have empty, damaged, copied or old disks, so acknowledged "
         "switches may be missing. Restore a disk, or order a start from what is left.";
}

}  // namespace

ProductionMember::ProductionMember(Node& node, CameraOutlook& outlook, schedule::Store& store,
                                   schedule::LedgerCarrier& carrier, AsRunLog& log, MonoTime now,
                                   Id production)
    : node_(node),
      outlook_(outlook),
      id_(production),
      began_(now),
      added_(node.show().productions.at(production).added),
      member_(setup_of_member(node, store, carrier, production, node.show().rate,
                              [this](FrameNumber tick) { return batch_for(tick); }),
              load_schedule(store, node.show().productions.at(production))),
      store_(store),
      saver_(store, node.host().port(kControlThread)),
      cold_takes_(node, outlook, member_),
      commands_(node, outlook, member_, leasing_, cold_takes_),
      fallbacks_(node, outlook, member_),
      watchers_(node, production),
      log_(log) {}

void ProductionMember::on_show(MonoTime now) {
  const Show& show = node_.show();
  production_ = &show.productions.at(id_);
  usual_hops_ = schedule::usual_hops(show, *production_);
  usher_.on_show(now, *production_);
  const Routers before = std::exchange(seats_, production_->routers);
  for (int place = 0; place < schedule::kMembers; ++place) {
    if (before.at(place) == seats_.at(place)) continue;
    cold_takes_.hear(place, {});
    if (seats_.at(place) != node_.self().id) continue;
    cold_takes_.take_place(place);
    fallbacks_.take_place(place);
  }
  witnesses_.on_show(now);
  lease_.on_show();
  leasing_.on_show(*production_);
  tally_watchers_.on_show();
  adopter_.on_show(now);
  cut_list_expires_ = 0;
  note_news();
}

void ProductionMember::on_in_hand(Id from, InHandMessage message) {
  if (const auto* seat = std::ranges::find(seats_, from); seat != seats_.end())
    cold_takes_.hear(static_cast<int>(seat - seats_.begin()), std::move(message.takes));
}

void ProductionMember::on_submission(MonoTime now, Id from, const Submission& submission) {
  // Without show time it can neither judge a command nor close a slot.
  if (node_.timebase().locked && usher_.is_seated() && !era_asker_.is_superseded(now))
    commands_.add(now, *production_, from, submission);
}

void ProductionMember::on_view_request(MonoTime now, Id desk, const ViewRequest& inquiry) {
  if (const auto* watch = std::get_if<Watch>(&inquiry.what)) {
    if (!era_asker_.is_superseded(now)) watchers_.on_watch(now, desk, *watch);
  } else {
    era_asker_.order(now, std::get<StartOrder>(inquiry.what).survivor);
  }
}

void ProductionMember::poll(MonoTime now, std::size_t slot_bytes) {
  now_ = now;
  slot_bytes_ = slot_bytes;
  if (saver_.take_finished()) member_.saved();
  if (cold_takes_.poll(now, *production_)) commands_.look_again();
  schedule::Conditions conditions = usher_.conditions(now, [this] { return what_it_lacks(); });
  conditions.lead = lead();
  hear_desks(now);
  conditions.desks = witnesses_.word(now);
  schedule::Effects effects = member_.poll(now, conditions);
  usher_.announce(now);
  for (const auto& report : effects.reports) node_.send(now, report.to, Topic::kSchedule, report);
  turns_replaced_ += member_.replaced() ? 1 : 0;
  if (effects.other_history) keep_other_history(now, *std::move(effects.other_history));
  const schedule::MemberCounters& counters = member_.counters();
  if (std::exchange(divergences_, counters.divergences) < counters.divergences)
    diverged_alarm_until_ = now + kMendedAlarmLasts;
  if (std::exchange(memory_faults_, counters.memory_faults) < counters.memory_faults)
    memory_alarm_until_ = now + kMendedAlarmLasts;
  if (usher_.is_seated()) log_.follow(now, *production_, member_.ledger(), member_.confirmed());
  if (effects.save) saver_.start(id_, std::move(*effects.save));
  adopter_.follow(member_.take_state_before_adoption());

  const bool has_new_trials = fallbacks_.settle();
  tell_log_of_lease(now);
  update_cut_list(commands_.settle(now, has_commands() ? doubt_of_answers(now) : Reason::kNone) ||
                  has_new_trials);
  if (member_.joined() && node_.timebase().locked)
    commands_.want_holds(now, *production_, conditions.closed_by(now) + 1);
  leasing_.poll(now);
  is_calm_ = false;
  if (on_time(now)) {
    is_calm_ = !has_commands();
    node_.confirm_time();
    watchers_.tell(now, member_.state(), member_.committed());
    tally_watchers_.tell(now, member_.state(), member_.committed());
  }
  poll_at_ = std::min({effects.wake, era_asker_.poll(now), now + 100ms});
}

void ProductionMember::hear_desks(MonoTime now) {
  const std::vector<Id> desks = witnesses_.poll(now);
  if (desks.empty() || now < forked_alarm_until_) return;
  forked_alarm_until_ = now + kMendedAlarmLasts;
  forked_alarm_ = fmt::format(
      "The running schedule lacks commands that were answered through {}, since it was started out of reach "
      "of "
      "that desk, on old disks or by an order. Check each output's camera, bookings and lock.",
      list_names(node_.show(), desks));
}

/// It is rare, and someone must look at it, so the log says what it held.
void ProductionMember::keep_other_history(MonoTime now, Buffer ledger) {
  forked_alarm_until_ = now + kMendedAlarmLasts;
  spdlog::error("{}: this router held acknowledged commands that the running schedule lacks",
                production_->name);
  const ScheduleState state = schedule::Ledger::read(ledger).value_or(schedule::Ledger{}).state;
  for (const std::string& work : find_work(node_.show(), state)) spdlog::error("there, {}", work);
  forked_alarm_ =
      "This router held acknowledged commands that the running schedule lacks, as after a start on "
      "a restored disk. It has joined, and has kept its own copy. Check the bookings and locks "
      "against its log.";
  store_.put("other-history/" + production_->name, std::move(ledger), {});
}

std::string ProductionMember::what_it_lacks() const {
  if (member_.state().adoption.is_before(node_.show().version)) return "it has yet to adopt the version";
  return log_.has_whole_log(id_) ? "" : node_.self().name + " lacks part of the as-run log";
}

bool ProductionMember::lacks_lease(MonoTime now) const {
  // No other routers have a first era of it, so one that has yet to start has no rival.
  return usher_.is_seated() && member_.papers().era >= first_era(added_) &&
         !lease_.is_held(now, member_.papers().era);
}

void ProductionMember::tell_log_of_lease(MonoTime now) {
  const bool has_held = lease_.last_held() != MonoTime::min() && node_.timebase().locked;
  const ShowTime until = has_held ? node_.timebase().show(lease_.last_held()) : ShowTime{};
  log_.note_lease(production_->name, lacks_lease(now) ? std::optional(until) : std::nullopt);
}

Reason ProductionMember::doubt_of_answers(MonoTime now) const {
  if (era_asker_.is_superseded(now)) return Reason::kReplaced;
  if (!lease_.is_held(now, member_.ledger().generation.era)) return Reason::kIsolated;
  return log_.has_room(now) ? Reason::kNone : Reason::kLogFull;
}

bool ProductionMember::asks_for_order(MonoTime now) const {
  const schedule::Sighting sighting = witnesses_.sighting(now);
  const bool awaits_sighting =
      sighting == schedule::Sighting::kUnknown && member_.doubt() == schedule::Doubt::kDeskMissing;
  return era_asker_.needs_order(now) && sighting != schedule::Sighting::kRunning && !awaits_sighting;
}

std::string ProductionMember::explain_order(MonoTime now) const {
  const std::vector<Id> away = usher_.out_of_reach(now);
  std::string text = explain(member_.doubt());
  if (away.size() >= 2) {
    text = fmt::format(
        "It is held by {}, which do not answer. Start them, or order a start on the routers "
        "that are here, which {}.",
        list_names(node_.show(), away), loss_by_order(away.size()));
  } else if (usher_.is_stranded(now)) {
    text =
        "Two of the routers that held it have been removed, or do not answer. Order a start on those that "
        "are here.";
  } else if (const NodeConfig* leaver = lookup(node_.show().nodes, member_.leaver().value_or(Id{}))) {
    text = fmt::format(
        "It stopped as {} was giving up its seat, and the disks that are here may lack acknowledged "
        "switches. Start that router and the others on their own disks, or order a start from what is left.",
        leaver->name);
  } else if (member_.doubt() == schedule::Doubt::kDeskMissing && !witnesses_.without_note(now).empty()) {
    text = fmt::format(
        "Only two of its routers are here, and {} has no note of what it has answered, as on a new disk. So "
        "they cannot tell whether they have every acknowledged command. Start the third router, or order a "
        "start from what these two hold.",
        list_names(node_.show(), witnesses_.without_note(now)));
  } else if (member_.doubt() == schedule::Doubt::kDeskMissing && witnesses_.silent(now).empty()) {
    text =
        "Only two of its routers are here, and they lack a later version of the show, which may name a desk "
        "that has acknowledged more commands. Start the third router, or order a start from what these two "
        "hold.";
  } else if (member_.doubt() == schedule::Doubt::kDeskMissing) {
    text = fmt::format(
        "Only two of its routers are here, and without {} they cannot tell whether they have every "
        "acknowledged "
        "command. Start the third router or that desk, or order a start from what these two hold.",
        list_names(node_.show(), witnesses_.silent(now)));
  }
  if (!schedule::needs_only_consent(member_.doubt()) && !lease_.could_win(now)) {
    text += fmt::format(
        " An order is refused while {} do not answer, since other routers may be running it with those. "
        "Start them, or remove those that are off for good from the show file.",
        list_names(node_.show(), lease_.silent_voters(now)));
  }
  return text +
         (era_asker_.hears_catalogue(now) ? "" : " An order needs the catalogue, which does not answer.");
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
  const bool has_time = member_.has_time_to_change(now_);
  if (has_time && settings_offered_ <= member_.committed()) {
    batch.lead = better_lead();
    batch.holders = leasing_.changes_of_holders(now_);
    batch.follows_another_log =
        usher_.is_seated() && log_.follows_another_log(id_) && !member_.state().log.follows_another_log;
    batch.is_for_tidying = needs_tidying(member_.state(), tick);
    batch.copies_near_bookings = lacks_near_bookings(member_.state(), tick);
    usher_.offer(batch);
    if (!batch.empty()) settings_offered_ = tick;
  }
  if (has_time) adopter_.offer(now_, lead(), leaving(now_), tick, batch);
  if (batch.adopt) {
    const auto sounds = log_.sounds_of(*production_, member_.state());
    for (const auto& [id, shape] : batch.adopt->outputs) batch.adopt->sounds[id] = sounds.at(id);
  }
  commands_.offer(now_, *production_, tick, slot_bytes_, batch);
  adopter_.judge(batch);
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
  const FrameNumber present = node_.timebase().locked ? leaving(now_) : member_.state().changed;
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
  // A state that has just changed was checked then. The last list was made from one that was sound.
  if (std::exchange(cut_list_changed_, state.changed) == state.changed && !member_.check_memory())
    return update_cut_list(false);
  cut_list_expires_ = cut_list_ends_ = kForever;

  std::map<Id, OutputCuts> outputs;
  for (const auto& [id, output] : state.outputs) {
    // With other layers, this router's file has another output of the same name.
    const Output* own = lookup(node_.show().outputs, id);
    if (own != nullptr && own->initial.size() != output.layers()) continue;
    OutputCuts& cut_list = outputs[id];
    cut_list.first_frame = output.first_frame;
    const auto beyond =
        output.cuts.upper_bound(std::max(cut_list_.first, present + rate.frames_in(kCutsAhead)));
    const FrameNumber end = beyond != output.cuts.end() ? beyond->first : kForever;
    cut_list_ends_ = std::min(cut_list_ends_, end);
    cut_list.cuts = adopter_.cuts_of(id, output, cut_list_.first, end);
    for (const Previewed& preview : output.previews) {
      if (preview.until <= airable.last) continue;
      cut_list_expires_ = std::min(cut_list_expires_, preview.until);
      cut_list.standby.push_back({preview.source, preview.warm_from});
    }
  }
  commands_.add_standby(outputs);
  fallbacks_.add_standby(outputs);
  cut_list_.outputs = std::make_shared<const std::map<Id, OutputCuts>>(std::move(outputs));
}

void ProductionMember::add_status(MonoTime now, Status& status) const {
  const std::string& name = production_->name;
  const bool has_left = node_.seatings().has_left(id_) && !usher_.holds_backup();
  if (!on_time(now) && !has_left && member_.ledger().generation != schedule::Generation{}) {
    status.add("schedule_stopped_at_seconds", {{"production", name}},
               to_seconds(member_.state().rate.capture(member_.ledger().next).time_since_epoch()));
  }
  if (const auto from = on_time(now) ? schedule::resumed_from(member_.ledger()) : std::nullopt)
    status.add("schedule_resumed_from_seconds", {{"production", name}}, to_seconds(from->time_since_epoch()));
  if (!usher_.is_seated()) {
    if (asks_for_order(now)) status.alarm("start_needs_order", name, explain_order(now));
    return;
  }
  usher_.add_status(now, status);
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
  if (on_time(now)) add_source_alarms(node_.show(), member_.state(), leaving(now), status);
  for (const int peer : schedule::peers_of(member_.place())) {
    if (!node_.link(now, seats_.at(peer)).up ||
        !member_.hops().is_beyond_limit(schedule::third_of(member_.place(), peer)))
      continue;
    status.alarm("router_slow", node_.show().name_of(production_->routers.at(peer)),
                 "The way to this router is far slower than usual, so " + name + " does not wait for it.");
  }
  if (now < diverged_alarm_until_) {
    status.alarm(
        "schedule_diverged", name,
        "This router's schedule differed from both its peers', so it left the air and fetched theirs.");
  } else if (now < memory_alarm_until_) {
    status.alarm(
        "schedule_diverged", name,
        "The schedule changed by itself in this router's memory, so it left the air and started again "
        "from its disk. Test the machine's memory.");
  }
  if (now < forked_alarm_until_) status.alarm("schedule_forked", name, forked_alarm_);
  if (era_asker_.is_superseded(now)) {
    status.alarm("schedule_superseded", name,
                 "Its desks, venues or receivers say that it has been ordered to start on other routers, "
                 "which this one "
                 "does not reach. This router takes no more commands for it. Use a desk that reaches those. "
                 "If they are gone for good, order a start, which goes on without what they acknowledged.");
  } else if (on_time(now) && lease_.is_lost(now) && lease_.hears_a_desk(now)) {
    status.alarm("schedule_isolated", name,
                 fmt::format("This router does not reach {}, so it may have been ordered to start on other "
                             "routers. Commands are obeyed here, but are answered unknown.",
                             list_names(node_.show(), lease_.silent_voters(now))));
  }
  for (const auto& [router, heard] : member_.clones()) {
    if (now >= heard + kMendedAlarmLasts || !node_.show().nodes.contains(router)) continue;
    status.alarm(
        "store_cloned", node_.show().name_of(router),
        "Two machines have run as this router on clones of one disk, and one has exited. Keep it off, "
        "since a partition could give " +
            name + " two schedules.");
  }
  if (member_.found_damage() && now < began_ + kMendedAlarmLasts) {
    status.alarm(
        "store_corrupt", name,
        "The stored schedule made no sense, so this router counts it as lost, and needs its peers'.");
  }
  add_worst_obstacle(now, status);
}

void ProductionMember::add_worst_obstacle(MonoTime now, Status& status) const {
  const std::string& name = production_->name;
  if (member_.stopped()) {
    status.alarm("schedule_unreadable", name,
                 "This router cannot read a command that was decided, and has stopped the production. Check "
                 "that all three run one version, and restart it.");
  } else if (member_.in_dispute()) {
    status.alarm("schedule_disputed", name,
                 "This router's schedule differs from a peer's, so it sends no pictures until the third "
                 "router is back.");
  } else if (member_.doubt() == schedule::Doubt::kAhead) {
    status.alarm("schedule_ahead", name, explain(member_.doubt()));
  } else if (member_.doubt() == schedule::Doubt::kDeskMissing &&
             witnesses_.sighting(now) == schedule::Sighting::kRunning) {
    status.alarm("store_cloned", name,
                 "This router and one other hold two of its three tickets, yet a desk sees it running. So "
                 "one of the two is on a clone or a snapshot of a disk, and they start nothing. Stop the "
                 "clone, and mend the network between the routers.");
  } else if (asks_for_order(now)) {
    status.alarm("start_needs_order", name, explain_order(now));
  } else if (!member_.joined()) {
    status.alarm("schedule_not_joined", name, "This router is waiting for the production's other routers.");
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
  } else if (outlook_.stills()->are_to_come) {
    status.alarm("schedule_not_joined", name,
                 "This router is still making its stills, so neither of the others may be stopped.");
  }
}

}  // namespace framelock
