#include "router/as_run_log.h"

#include "schedule/cold_start.h"

namespace framelock {
namespace {

/// A busy disk drops reads.
constexpr Duration kSurveyAgainAfter = 1s;
constexpr Duration kAskEvery = 1s;
/// A day goes each hour and no faster, so clocks that are years ahead do not wipe the log.
constexpr Duration kExpireEvery = 1h;

/// One page from two parts of a log, which may overlap.
AsRunPage joined(AsRunPage one, AsRunPage other, const AsRunQuery& query) {
  if (other.entries.empty()) return one;
  std::map<AsRunPlace, AsRun> both;
  for (AsRunPage* part : {&one, &other}) {
    for (AsRun& entry : part->entries) {
      if (!one.reached || !query.precedes(*one.reached, entry.place())) add_entry(both, std::move(entry));
    }
  }
  AsRunPage page = read_page(both, query);
  if (!page.reached) page.reached = one.reached;
  return page;
}

/// The same for summaries. A row that is in both counts twice, which at worst has its hour copied for
/// nothing.
HourSummaries joined(HourSummaries one, const HourSummaries& other) {
  for (const auto& [key, hour] : other) {
    HourSummary& sum = one[key];
    sum = {sum.weight + hour.weight, sum.digest + hour.digest, hour.routers, sum.is_inherited};
  }
  if (!one.empty()) one.erase(one.begin(), one.lower_bound({day_of(one.rbegin()->first.first), ""}));
  return one;
}

}  // namespace

AsRunLog::AsRunLog(Node& node, schedule::Store& store)
    : node_(node),
      disk_(store.as_run()),
      inventory_(node, store),
      unsaved_(node, store, inventory_),
      coverage_(node, store),
      provenance_(node, store, coverage_.seals().searches()),
      backfill_(node, disk_, inventory_, coverage_, std::bind_front(&AsRunLog::summarize, this)),
      first_sights_(node, store, std::bind_front(&AsRunLog::read, this),
                    std::bind_front(&AsRunLog::add, this)) {}

void AsRunLog::on_show() {
  former_show_ = std::exchange(show_, node_.shared_show());
  std::erase_if(followers_, [&](const auto& follower) {
    const Production* production = lookup(show_->productions, follower.first);
    const bool has_left =
        production == nullptr || std::ranges::count(production->routers, node_.self().id) == 0;
    if (has_left) coverage_.seals().close(former_show_->name_of(follower.first));
    return has_left;
  });
  std::erase_if(rows_ahead_, [&](const auto& each) { return !followers_.contains(each.first); });
  coverage_.on_show();
  provenance_.on_show(*show_);
}

void AsRunLog::add_status(Status& status) const {
  backfill_.add_status(status);
  provenance_.add_status(status);
}

void AsRunLog::close() {
  for (const auto& [id, follower] : followers_) coverage_.seals().close(show_->name_of(id));
  inventory_.save();
}

void AsRunLog::follow(MonoTime now, const Production& production, const schedule::Ledger& ledger,
                      bool is_joined, FrameNumber confirmed) {
  provenance_.follow(production.id, ledger, is_joined);
  AsRunFollower::Scene scene{node_.self().id, show_,     former_show_.get(), production,
                             ledger,          is_joined, confirmed};
  if (node_.timebase().locked)
    scene.leaving = production.first_due_from(show_->rate, node_.timebase().show(now));
  scene.do_files_differ = std::ranges::any_of(production.routers, [&](Id router) {
    return router != scene.self && node_.link(now, router).has_other_show;
  });
  AsRunFollower::Rows rows = followers_[production.id].follow(scene);
  if (rows.is_first_start) {
    coverage_.begin(production, show_->rate.capture(ledger.first));
    next_asking_ = now;
  }
  if (is_joined) coverage_.seals().open(production.name);
  if (rows.progress) coverage_.follow(production.name, rows.progress->until, rows.has_gap);
  for (const AsRun& row : rows.certain) add(row);
  if (rows.has_gap) rows_ahead_.erase(production.id);
  if (rows.progress) correct_rows_ahead(now, scene, *rows.progress);
  if (rows.progress) coverage_.seal(production.name, *rows.progress, unsaved_.can_park());
  for (AsRun& notice : rows.first_sights) first_sights_.add(std::move(notice));
}

void AsRunLog::add(const AsRun& row) {
  if (!unsaved_.add(row)) coverage_.gaps().add(row.production.name, {row.time, row.time});
}

void AsRunLog::correct_rows_ahead(MonoTime now, const AsRunFollower::Scene& scene,
                                  const AsRunProgress& progress) {
  if (schedule::count_wind_backs(scene.ledger.state) == 0 || progress.until == ShowTime()) return;
  const Production& production = scene.production;
  RowsAhead& ahead =
      rows_ahead_.try_emplace(production.id, node_, std::bind_front(&AsRunLog::read, this), production.name)
          .first->second;
  for (const AsRun& row : ahead.pass(now, progress.until)) {
    if (const auto notice = AsRunFollower::correction_of(scene, row)) add(*notice);
  }
}

MonoTime AsRunLog::poll(MonoTime now) {
  if (coverage_.take_has_taken_over()) first_sights_.look_again();
  first_sights_.poll(now);
  // First, so that rows which were left waiting do not make up for any that the disk has lost.
  survey(now);
  unsaved_.poll(now);
  coverage_.gaps().save(unsaved_.in_memory_only());
  inventory_.poll(now);
  coverage_.poll(now);
  ask_routers(now);
  expire(now);
  return backfill_.poll(now);
}

void AsRunLog::ask_routers(MonoTime now) {
  if (now < next_asking_) return;
  next_asking_ = now + kAskEvery;
  provenance_.ask(now, coverage_.peers());
  // Of these it needs only the claims.
  for (const Id router : coverage_.unheard())
    node_.send(now, router, Topic::kAsRun, AsRunMessage{.what = SummaryQuery()}, Haste::kRoutine);
}

void AsRunLog::survey(MonoTime now) {
  if (now < next_survey_) return;
  next_survey_ = now + kSurveyAgainAfter;
  if (unsurveyed_ == kEndOfTime) find_sealed_cuts();
  disk_.summarize(unsurveyed_, [this, until = unsurveyed_,
                                unsaved = unsaved_.summarize(unsurveyed_)](HourSummaries saved) {
    node_.post([this, until, unsaved, saved = std::move(saved)](MonoTime /*now*/) {
      if (until != unsurveyed_ || next_survey_ == kNever) return;
      inventory_.count(saved);
      take_surveyed_day(joined(saved, unsaved));
    });
  });
}

void AsRunLog::take_surveyed_day(const HourSummaries& hours) {
  coverage_.find(hours);
  next_survey_ = hours.empty() ? kNever : MonoTime::min();
  if (!hours.empty()) {
    unsurveyed_ = day_of(hours.begin()->first.first);
    return;
  }
  inventory_.check([&] { coverage_.seals().clear(); });
  coverage_.seals().on_log_checked();
}

void AsRunLog::find_sealed_cuts() {
  for (const AsRunQuery& search : coverage_.seals().searches()) {
    read(search, [this](AsRunPage page) {
      node_.post([this, rows = std::move(page.entries)](MonoTime /*now*/) { coverage_.seals().find(rows); });
    });
  }
}

void AsRunLog::read(const AsRunQuery& query, std::function<void(AsRunPage)> done) {
  disk_.read(query, [query, done = std::move(done), unsaved = unsaved_.read(query)](AsRunPage saved) {
    done(joined(std::move(saved), unsaved, query));
  });
}

void AsRunLog::summarize(ShowTime until, std::function<void(HourSummaries)> done) {
  disk_.summarize(until, [done = std::move(done), unsaved = unsaved_.summarize(until)](HourSummaries saved) {
    done(joined(std::move(saved), unsaved));
  });
}

void AsRunLog::expire(MonoTime now) {
  if (!next_expiry_) next_expiry_ = now + kExpireEvery;
  if (now < *next_expiry_ || !node_.timebase().locked) return;
  next_expiry_ = now + kExpireEvery;
  inventory_.expire_a_day(node_.timebase().show(now) - show_->as_run_life,
                          show_->is_as_run_life_set ? Inherited::kExpires : Inherited::kStays);
}

bool AsRunLog::on_message(MonoTime now, const Message& message) {
  auto body = decode<AsRunMessage>(message.body);
  if (!body || !is_well_formed(*body)) return false;
  coverage_.note(body->claims.past);
  const auto answer = [&] {
    AsRunClaims claims = coverage_.claims();
    if (node_.timebase().locked) claims.made = node_.timebase().show(now);
    return [this, asker = message.from, number = body->number, claims = std::move(claims)](auto found) {
      reply(asker, {number, std::move(found), claims});
    };
  };
  if (const auto* query = std::get_if<AsRunQuery>(&body->what)) {
    if (provenance_.may_answer(message.from)) read(*query, answer());
  } else if (const auto* summary = std::get_if<SummaryQuery>(&body->what)) {
    if (provenance_.may_answer(message.from)) summarize(summary->until, answer());
  } else {
    if (const auto* page = std::get_if<AsRunPage>(&body->what)) provenance_.hear(page->entries);
    coverage_.hear(message.from, body->claims);
    backfill_.on_reply(message.from, *std::move(body));
  }
  return true;
}

void AsRunLog::reply(Id asker, const AsRunMessage& message) {
  node_.post([this, asker, edition = message.claims.edition, body = encode(message)](MonoTime now) {
    // The claims were made before the disk was read. Whoever asked asks again.
    if (edition == coverage_.edition()) node_.send_bytes(now, asker, Topic::kAsRun, body);
  });
}

}  // namespace framelock
