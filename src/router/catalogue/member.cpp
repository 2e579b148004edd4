#include "router/catalogue/member.h"

#include "as_run/log.h"
#include "node/versions.h"
#include "router/member_wiring.h"

namespace framelock {
namespace {

/// No frame waits for a tick, so the lead need only cover the longest round of voting.
constexpr Duration kLead = 500ms;
/// A router that starts, or a cold start, takes less than this.
constexpr Duration kAlarmAfter = 5s;

}  // namespace

CatalogueMember::CatalogueMember(Node& node, schedule::Store& store, schedule::LedgerCarrier& carrier,
                                 const AsRunLog& log, MonoTime now, Entries entries)
    : node_(node),
      records_(store),
      log_(log),
      entries_(std::move(entries)),
      member_(setup_of_member(node, store, carrier, catalogue::kId, catalogue::kRate,
                              [this](FrameNumber tick) { return batch_for(tick); }),
              store.load(catalogue::kId)),
      saver_(store, node.host().port(kControlThread)),
      ran_at_(now) {
  recall_era(store, catalogue::kId, member_);
}

void CatalogueMember::on_show(MonoTime now) {
  production_ = catalogue_of(node_.show());
  usher_.on_show(now, production_);
}

Ticket CatalogueMember::begin_era(std::uint64_t number, const std::optional<Era>& era) {
  if (member_.ledger().generation.era >= number && member_.ledger().do_tickets_count()) return kNoTicket;
  member_.draw_ticket(number);
  if (era && era->number == number && era->routers == production_.wanted)
    learn_era(records_, catalogue::kId, member_, *era);
  return member_.papers().drawn.era == number ? member_.drawn_ticket().value_or(kNoTicket) : kNoTicket;
}

MonoTime CatalogueMember::poll(MonoTime now) {
  if (saver_.take_finished()) member_.saved();
  schedule::Conditions conditions = usher_.conditions(now, [&]() -> std::string {
    const bool has_version = is_settled(now) && node_.versions().published_number() == state().version;
    if (!has_version) return node_.self().name + " lacks the newest version";
    return log_.has_past_logs() ? "" : node_.self().name + " lacks part of a past production's as-run log";
  });
  conditions.lead = kLead;
  schedule::Effects effects = member_.poll(now, conditions);
  usher_.announce(now);
  for (const auto& report : effects.reports)
    node_.send(now, report.to, Topic::kSchedule, report, Haste::kPrompt);
  if (effects.save) saver_.start(catalogue::kId, std::move(*effects.save));
  // Nothing in its state has a date, so clocks that were ahead leave nothing in doubt.
  if (member_.doubt() == schedule::Doubt::kAhead) member_.give_order();
  const bool has_new_version = std::exchange(version_, node_.show().version) != node_.show().version;
  if (is_running(now) || has_new_version || (!usher_.is_seated() && usher_.is_running(now))) ran_at_ = now;
  return std::min(effects.wake, now + 100ms);
}

CommandBatch CatalogueMember::batch_for(FrameNumber tick) {
  CommandBatch batch;
  if (!is_superseded() && (offered_ <= member_.committed() || offered_ > tick)) batch.catalogue = entries_();
  if (!batch.empty()) offered_ = tick;
  usher_.offer(batch);
  return batch;
}

/// The node has a version that an order made, and this is the catalogue from before that.
bool CatalogueMember::is_superseded() const {
  return member_.ledger().generation.era < catalogue_era_of(node_.versions().newest().number);
}

bool CatalogueMember::is_running(MonoTime now) const {
  return !is_superseded() && member_.trusted() && node_.timebase().locked &&
         abs(time_of(member_.committed()) - node_.timebase().show(now)) < 2 * kLead;
}

bool CatalogueMember::is_settled(MonoTime now) const {
  return is_running(now) && state().changed <= member_.durable();
}

ShowTime CatalogueMember::time_of(FrameNumber tick) { return catalogue::kRate.capture(tick) - kLead; }

bool CatalogueMember::waits_for_order(MonoTime now) const {
  return member_.needs_order() && now > ran_at_ + kAlarmAfter;
}

void CatalogueMember::add_status(MonoTime now, Status& status) const {
  if (usher_.is_seated()) status.add("catalogue_votes", {}, member_.votes() ? 1 : 0);
  usher_.add_status(now, status);
  if (now <= ran_at_ + kAlarmAfter) return;
  if (usher_.is_stranded(now)) {
    status.alarm("start_needs_order", std::string(catalogue::kName),
                 "It is held by " + list_names(node_.show(), usher_.out_of_reach(now)) +
                     ", which do not answer. Start them, or order a start with the show's key.");
  } else if (member_.needs_order() && usher_.is_seated()) {
    status.alarm(
        "start_needs_order", std::string(catalogue::kName),
        "The catalogue's routers that are here have disks that do not vouch for each other, so the show "
        "cannot be changed, nor a production be ordered to start. Start the third router, restore a "
        "disk, or order a start with the show's key.");
  } else {
    status.alarm(
        "catalogue_down", node_.self().name,
        "This router is not in touch with a running catalogue, so the show may not be open to change. "
        "Nothing on air depends on that.",
        "", now - ran_at_);
  }
}

}  // namespace framelock
