// The way of a row from the schedule to the disk.
#include "as_run/log.h"

#include "schedule/cold_start.h"

namespace framelock {
namespace {

constexpr Duration kReviewEvery = 1s;

std::set<CommandId> commands_with_cuts(const ScheduleState& state) {
  std::set<CommandId> commands;
  for (const auto& [id, output] : state.outputs) {
    for (const auto& [frame, cut] : output.cuts) commands.insert(cut.id);
  }
  for (const NumberedRow& row : state.log.recent) commands.insert(row.id);
  commands.erase(CommandId{});
  return commands;
}

}  // namespace

AsRunLog::AsRunLog(Node& node, Records& records, AsRunDisk& disk)
    : node_(node),
      disk_(disk),
      wording_(node.self().id),
      waiting_(node, records, disk),
      volumes_(records),
      leftovers_(records),
      doubts_(records),
      first_edition_(node.host().random()) {
  volumes_.learn(waiting_.rows().holdings());
}

void AsRunLog::on_show() {
  const ShowPtr before = std::exchange(show_, node_.shared_show());
  wording_.on_show(show_);
  std::map<Id, Followed> held;
  for (const auto& [id, production] : show_->productions) {
    if (std::ranges::count(production.routers, node_.self().id) == 0) continue;
    held[id] = followed_[id];
    if (before && !before->productions.contains(id)) unstarted_.insert(production.name);
  }
  if (before && time_) {
    doubts_.on_show(*before, *show_, *time_);
    for (auto [id, volume] : volumes_.all()) {
      volume.note_removal(*before, *show_, *time_);
      volumes_.learn(volume);
    }
  }
  for (const auto& [id, followed] : followed_) {
    if (held.contains(id)) continue;
    leftovers_.keep(before->name_of(id));
    volumes_.save();
  }
  followed_ = std::move(held);
  next_review_ = MonoTime::min();
  std::erase_if(unstarted_, [&](const std::string& name) { return followed(name) == nullptr; });
  peers_.ask_again();
}

void AsRunLog::follow(MonoTime now, const Production& production, const schedule::Ledger& ledger,
                      FrameNumber confirmed) {
  const ScheduleState& state = ledger.state;
  Followed& followed = followed_.at(production.id);
  followed.is_joined = confirmed >= 0 && !state.log.volumes.empty();
  if (!followed.is_joined) {
    if (std::exchange(followed.stopped_at, ledger.point()) != ledger.point())
      note_stopped(production, ledger);
    return;
  }
  if (has_room(now)) {
    followed.owed.reset();
  } else if (!followed.owed) {
    followed.owed = commands_with_cuts(state);
  }
  if (node_.timebase().locked) doubts_.note_ticks(production, ledger, node_.timebase().show(now));
  const VolumeHead before = followed.follower.head();
  const LogFollower::News news = followed.follower.follow(state, confirmed);
  const VolumeHead& head = followed.follower.head();
  if (head == before) return;
  if (head.id != before.id) join(production, ledger);
  if (news.has_skipped) peers_.ask_again();
  volumes_.take_part({.head = head,
                      .production = production.name,
                      .routers = production.routers,
                      .commands = state.commands});
  for (const NumberedRow& numbered : news.rows) {
    AsRun row = wording_.word(production, numbered);
    doubts_.mark(production.id, state.log, numbered, row);
    if (!has(row)) waiting_.add(std::move(row), !followed.owed || followed.owed->contains(numbered.id));
  }
  waiting_.park();
}

void AsRunLog::note_stopped(const Production& production, const schedule::Ledger& ledger) {
  if (ledger.state.log.volumes.empty() || !ledger.has_run()) return;
  volumes_.learn_commands(ledger.state.log.volumes.back().id, ledger.state.commands);
  leftovers_.note(
      production, ledger, wording_,
      doubts_.saw_the_end(ledger.state.log.volumes.back().id, ledger.state.rate.capture(ledger.next)));
}

void AsRunLog::close() {
  volumes_.save();
  doubts_.close();
}

void AsRunLog::join(const Production& production, const schedule::Ledger& ledger) {
  const LogNumbers& log = ledger.state.log;
  leftovers_.drop(log.volumes.back().id);
  for (const VolumeHead& head : log.volumes) leftovers_.drop(head.previous);
  leftovers_.keep(production.name);
  unstarted_.erase(production.name);
  for (std::size_t next = 1; next < log.volumes.size(); ++next) {
    const VolumeHead& head = log.volumes[next - 1];
    const bool has_ended = log.volumes[next].previous != kUnknownVolume;
    const Volume* known = lookup(volumes_.all(), head.id);
    volumes_.learn(
        {head, production.name, known != nullptr ? known->routers : production.routers, has_ended});
  }
  for (const schedule::Milestone& end : ledger.ancestors)
    volumes_.learn_commands(schedule::volume_of(end.generation), end.commands);
  next_review_ = MonoTime::min();
}

MonoTime AsRunLog::poll(MonoTime now) {
  time_ = node_.timebase().locked ? std::optional(node_.timebase().show(now)) : std::nullopt;
  waiting_.poll(now);
  look_at_disk();
  if (now >= next_review_) {
    next_review_ = now + kReviewEvery;
    review();
  }
  expire(now);
  volumes_.poll(now);
  if (may_lack_rows_ && on_disk_ && time_ && copier_.is_free(now)) {
    const std::vector<Wanted> lacking = wanted(holdings());
    may_lack_rows_ = !lacking.empty();
    copier_.copy(now, lacking);
  }
  return std::min(copier_.poll(now), peers_.poll(now));
}

bool AsRunLog::on_message(MonoTime now, const Message& message) {
  auto body = decode<AsRunMessage>(message.body);
  if (!body || !is_well_formed(*body)) return false;
  if (const auto* question = std::get_if<AsRunQuestion>(&body->what)) {
    answer(now, message.from, body->number, *question);
  } else if (auto& found = std::get<AsRunAnswer>(body->what); !found.index) {
    copier_.on_answer(message.from, body->number, std::move(found.page.entries));
  } else if (peers_.take_answer(now, message.from, body->number, *std::move(found.index))) {
    learn_from(peers_.indexes().at(message.from));
  }
  return true;
}

Holdings AsRunLog::holdings() const {
  const auto on_disk = disk_.holdings();
  Holdings own = on_disk ? on_disk->holdings : Holdings();
  own.add(waiting_.rows().holdings());
  return own;
}

bool AsRunLog::has(const AsRun& row) const {
  const Volume* volume = lookup(volumes_.all(), row.volume);
  return (volume != nullptr && row.number <= volume->expired_by(time_.value_or(kEndOfTime))) ||
         (on_disk_ && on_disk_->holdings.has(row)) || waiting_.rows().holdings().has(row);
}

const AsRunLog::Followed* AsRunLog::followed(const std::string& production) const {
  const Production* held = lookup_named(show_->productions, production);
  return held != nullptr ? lookup(followed_, held->id) : nullptr;
}

std::uint64_t AsRunLog::edition() const { return first_edition_ + disk_.holdings()->losses; }

bool AsRunLog::has_whole_log(Id production) const {
  const Followed* live = lookup(followed_, production);
  if (live == nullptr || !live->is_joined) return false;
  const Production& held = show_->productions.at(production);
  return has_all_from(held.routers, [&](const Volume& volume) { return volume.production == held.name; });
}

bool AsRunLog::has_past_logs() const {
  return has_all_from(show_->catalogue, [&](const Volume& volume) { return is_past(*show_, volume); });
}

bool AsRunLog::has_all_from(const Routers& keepers,
                            const std::function<bool(const Volume&)>& is_meant) const {
  if (!on_disk_ || !time_) return false;
  const Holdings own = holdings();
  const auto is_to_copy = [&](const Wanted& each) { return is_meant(volumes_.all().at(each.range.volume)); };
  std::vector<Id> silent(keepers.begin(), keepers.end());
  std::erase_if(silent,
                [&](Id router) { return router == node_.self().id || peers_.indexes().contains(router); });
  if (silent.size() > 1 || std::ranges::any_of(wanted(own), is_to_copy)) return false;
  // The silent one may be restarting, with the only copy of what is missing here.
  return silent.empty() || peers_.is_long_silent(silent.front()) ||
         std::ranges::none_of(volumes_.all(), [&](const auto& each) {
           return is_meant(each.second) && !each.second.gaps(own.of(each.first).rows, *time_).empty();
         });
}

void AsRunLog::add_status(Status& status) const {
  const Holdings own = holdings();
  const std::vector<Wanted> lacking = wanted(own);
  const auto has_unknown_past = [&](const auto& each) {
    const Volume& volume = each.second;
    return each.first == volume.head.root && !volume.is_past_known && followed(volume.production) != nullptr;
  };
  const bool has_all =
      on_disk_ && peers_.have_all_been_asked() && lacking.empty() &&
      std::ranges::none_of(volumes_.all(), has_unknown_past) &&
      std::ranges::all_of(kept_by(*show_, volumes_.all(), node_.self().id),
                          [&](const std::string& production) { return is_whole(production, own, lacking); });
  status.add("as_run_copying", {}, has_all ? 0 : 1);
  status.add("as_run_cuts_copied_total", {}, static_cast<double>(copier_.rows_copied()));
}

}  // namespace framelock
