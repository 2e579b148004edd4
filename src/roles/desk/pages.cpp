#include "desk/pages.h"

#include <algorithm>

namespace framelock {
namespace {

constexpr std::size_t kMaxJobs = 8;  ///< Of one operator.
constexpr std::size_t kDisksNeeded = 2;
constexpr Duration kAskEvery = 200ms;
/// With enough answers in hand, this is how long the others are waited for.
constexpr Duration kWaitForAll = 500ms;
constexpr Duration kGiveUp = 3s;
constexpr int kMostTimesOvertaken = 8;

}  // namespace

void DeskPages::edit(MonoTime now, const std::string& operator_name, PageEdits edits, Done done) {
  Queue& queue = queues_[operator_name];
  // Sixty consoles may share a name, and all look at once. A round that has begun may miss a newer edit.
  if (queue.jobs.size() > 1 && queue.jobs.back().edits == edits)
    return queue.jobs.back().callers.push_back(std::move(done));
  if (queue.jobs.size() >= kMaxJobs) return done(Failure::kBusy, {});
  queue.jobs.push_back({std::move(edits), {std::move(done)}});
  if (queue.jobs.size() == 1) begin_round(now, queue, {});
}

bool DeskPages::on_message(MonoTime now, const Message& message) {
  auto body = decode<PageMessage>(message.body);
  auto* answer = body ? std::get_if<PageExchange>(&*body) : nullptr;
  if (answer == nullptr) return false;
  Queue* queue = lookup(queues_, answer->operator_name);
  if (queue == nullptr || queue->round.number != answer->number) return true;
  queue->round.answers[message.from] = std::move(answer->book);
  if (answer->is_from_new_disk) queue->round.new_disks.insert(message.from);
  next_look_ = now;
  return true;
}

MonoTime DeskPages::poll(MonoTime now) {
  if (queues_.empty()) return kNever;
  if (now < next_look_) return next_look_;
  next_look_ = node_.slow_beat_after(now);
  for (auto& [operator_name, queue] : queues_) advance(now, operator_name, queue);
  std::erase_if(queues_, [](const auto& entry) { return entry.second.jobs.empty(); });
  return next_look_;
}

void DeskPages::begin_round(MonoTime now, Queue& queue, Round round) {
  round.number = node_.host().random();
  round.began = round.next_ask = next_look_ = now;
  queue.round = std::move(round);
}

void DeskPages::advance(MonoTime now, const std::string& operator_name, Queue& queue) {
  Round& round = queue.round;
  const bool is_patient = now < round.began + kWaitForAll;
  if (round.step == Step::kJudge) {
    if (const PageBook* judges = lookup(round.answers, round.judge)) return take_verdict(now, queue, *judges);
    if (is_patient) return ask(now, operator_name, round, {round.judge});
    // The judge may have taken it before it fell silent, so the edit can no longer be refused.
    return begin_round(now, queue, {Step::kWrite, round.offered, round.may_be_old});
  }
  std::vector<Id> awaited;
  std::size_t unheard = 0;
  for (const auto& [id, node] : node_.show().nodes) {
    if (node.role != Role::kRouter || round.answers.contains(id)) continue;
    ++unheard;
    if (node_.link(now, id).up) awaited.push_back(id);
  }
  if (round.answers.size() < kDisksNeeded || (!awaited.empty() && is_patient)) {
    if (now >= round.began + kGiveUp) return finish(now, queue, Failure::kNoRouters, {});
    return ask(now, operator_name, round, awaited);
  }
  if (round.step == Step::kRead) return take_reading(now, operator_name, queue, unheard);
  finish(now, queue, Failure::kNone, {round.offered, round.may_be_old});
}

void DeskPages::ask(MonoTime now, const std::string& operator_name, Round& round,
                    const std::vector<Id>& routers) {
  if (now < round.next_ask) return;
  round.next_ask = now + kAskEvery;
  const PageMessage offer = PageExchange{round.number, operator_name, round.offered, round.judges_digest};
  for (const Id router : routers) node_.send(now, router, Topic::kPages, offer);
}

void DeskPages::take_reading(MonoTime now, const std::string& operator_name, Queue& queue,
                             std::size_t unheard) {
  const Round& round = queue.round;
  const PageEdits& edits = queue.jobs.front().edits;
  PageBook book;
  for (const auto& [router, held] : round.answers) book.merge(held);
  if (edits.made_from && *edits.made_from != book.digest()) return finish(now, queue, Failure::kChanged, {});
  // Edits that were made apart may together have passed the limit. Those pages can still be changed.
  const std::size_t most = std::max(kMaxPages, book.pages().size());
  // Of two saves that were made apart, the later keeps the page's name.
  const Timebase& timebase = node_.timebase();
  if (!edits.pages.empty()) {
    Author& author = authors_[operator_name];
    const std::uint64_t* last = lookup(book.seen, author.id);
    if (last == nullptr || *last != author.version) author.id = node_.host().random() | 1;
    book.edit(edits.pages, timebase.locked ? timebase.show(round.began).time_since_epoch() / 1us : 0,
              author.id);
    if (book.pages().size() > most) return finish(now, queue, Failure::kTooManyPages, {});
    author.version = book.seen.at(author.id);
  }

  // An edit's other disk may have been replaced. Several that are new are those of a new show.
  const bool may_be_old = unheard + (round.new_disks.size() == 1 ? 1 : 0) >= kDisksNeeded;
  if (std::ranges::all_of(round.answers, [&](const auto& answer) { return answer.second == book; }))
    return finish(now, queue, Failure::kNone, {book, may_be_old});
  if (edits.pages.empty()) return begin_round(now, queue, {Step::kWrite, book, may_be_old});
  const auto& [judge, judges] = *round.answers.begin();
  begin_round(now, queue, {Step::kJudge, book, may_be_old, judge, judges.digest()});
}

void DeskPages::take_verdict(MonoTime now, Queue& queue, const PageBook& judges) {
  PageBook with_edit = judges;
  with_edit.merge(queue.round.offered);
  if (with_edit == judges) return begin_round(now, queue, {Step::kWrite, judges, queue.round.may_be_old});
  if (++queue.jobs.front().times_overtaken > kMostTimesOvertaken)
    return finish(now, queue, Failure::kBusy, {});
  begin_round(now, queue, {});
}

void DeskPages::finish(MonoTime now, Queue& queue, Failure failure, const Reading& reading) {
  for (const Done& done : queue.jobs.front().callers) done(failure, reading);
  queue.jobs.pop_front();
  if (!queue.jobs.empty()) begin_round(now, queue, {});
}

}  // namespace framelock
