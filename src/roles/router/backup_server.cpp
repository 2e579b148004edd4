#include "router/backup_server.h"

#include "access/page_keeper.h"
#include "as_run/message.h"
#include "router/member_wiring.h"
#include "router/router.h"

namespace framelock {

BackupServer::BackupServer(Router& router, schedule::Store& store, PageKeeper& pages)
    : router_(router), store_(store), pages_(pages) {
  router.listen({Topic::kBackup}, std::bind_front(&BackupServer::on_message, this));
}

void BackupServer::on_message(MonoTime now, const Message& message) {
  const auto envelope = decode<backup::Envelope>(message.body);
  const auto question = envelope ? decode<backup::Question>(envelope->contents) : std::nullopt;
  if (!question || router_.show().nodes.at(message.from).role != Role::kDesk) return;
  const Reply reply = [&node = router_, desk = message.from,
                       number = envelope->number](const backup::Answer& answer) {
    node.post([&node, desk, body = encode(backup::Envelope{.number = number, .contents = encode(answer)})](
                  MonoTime later) { node.send_bytes(later, desk, Topic::kBackup, body, Haste::kRoutine); });
  };
  AsRunLog& log = router_.productions().log();
  if (std::holds_alternative<backup::Survey>(*question)) {
    reply(survey());
  } else if (const auto* asked = std::get_if<backup::ScheduleQuestion>(&*question)) {
    const Production* production = lookup(router_.show().productions, asked->production);
    reply({.schedule = production != nullptr ? load_schedule(store_, *production) : schedule::Stored{}});
  } else if (std::holds_alternative<backup::IndexQuestion>(*question)) {
    if (std::optional<LogIndex> index = log.whole_index()) reply({.index = *std::move(index)});
  } else if (const auto* range = std::get_if<RowRange>(&*question)) {
    if (is_well_formed(AsRunMessage{.what = AsRunQuestion{*range}}))
      log.read_range(*range, [reply](std::vector<AsRun> rows) { reply({.rows = std::move(rows)}); });
  } else if (const auto* cursor = std::get_if<PageCursor>(&*question)) {
    pages_.use([reply, cursor = *cursor](PageSync& pages) { reply({.pages = pages.copies_after(cursor)}); });
  } else {
    restore(now, std::get<backup::SignedParcel>(*question), reply);
  }
}

backup::Answer BackupServer::survey() const {
  backup::Answer answer{.tokens = *router_.tokens().table().get()};
  for (const auto& [id, production] : router_.show().productions) {
    answer.seats[id] = production.routers;
    if (!store_.load(id).snapshot.empty()) answer.stored.insert(id);
  }
  return answer;
}

void BackupServer::restore(MonoTime now, const backup::SignedParcel& sent, const Reply& reply) {
  const Show& show = router_.show();
  auto parcel = is_signed_by(router_.show_key(), sent.parcel, sent.signature)
                    ? decode<backup::Parcel>(sent.parcel)
                    : std::nullopt;
  if (!parcel || parcel->purpose != backup::Parcel().purpose || parcel->show != show.id)
    return reply({.refusal = "it is not signed with this show's key"});
  if (!is_well_formed(parcel->volumes) ||
      !std::ranges::all_of(parcel->rows, [](const AsRun& row) { return is_well_formed(row); }))
    return reply({.refusal = "its as-run log makes no sense"});
  const auto is_unknown = [&](const auto& each) { return !show.productions.contains(each.first); };
  if (show.version == 0 || std::ranges::any_of(parcel->schedules, is_unknown))
    return reply({.refusal = "it lacks the version of the show that is in force"});

  router_.tokens().learn({parcel->tokens});
  Productions& productions = router_.productions();
  productions.log().restore(parcel->volumes);
  for (auto& [id, stored] : parcel->schedules)
    productions.restore(now, show.productions.at(id), std::move(stored));
  // The answer waits for two disks' threads, which each hold a share of it.
  const auto done = [reply, left = std::make_shared<std::atomic<int>>(2)] {
    if (--*left == 0) reply({});
  };
  parcel->rows.empty() ? done() : productions.log().restore(std::move(parcel->rows), done);
  pages_.use([done, books = std::move(parcel->pages)](PageSync& pages) {
    pages.take_books(books);
    done();
  });
}

}  // namespace framelock
