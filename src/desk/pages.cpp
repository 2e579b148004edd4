#include "desk/pages.h"

#include <set>

namespace framelock {
namespace {

constexpr std::size_t kMaxJobs = 8;  ///< Of one operator.
constexpr std::size_t kDisksNeeded = 2;
constexpr Duration kAskEvery = 200ms;
/// With enough answers in hand, this is how long the others are waited for.
constexpr Duration kWaitForAll = 500ms;
constexpr Duration kGiveUp = 3s;

std::set<Id> keepers(const Show& show) {
  std::set<Id> routers;
  for (const auto& [id, production] : show.productions)
    routers.insert(production.routers.begin(), production.routers.end());
  return routers;
}

}  // namespace

void DeskPages::edit(MonoTime now, const std::string& operator_name, Pages edits, Done done) {
  Queue& queue = queues_[operator_name];
  // Sixty consoles may share a name, and all look at once. A round that has begun may miss a newer edit.
  if (queue.jobs.size() > 1 && queue.jobs.back().edits == edits)
    return queue.jobs.back().callers.push_back(std::move(done));
  if (queue.jobs.size() >= kMaxJobs) return done(Failure::kBusy, {});
  queue.jobs.push_back({std::move(edits), {std::move(done)}});
  if (queue.jobs.size() == 1) begin_round(now, queue, {}, false);
}

bool DeskPages::on_message(MonoTime now, const Message& message) {
  auto answer = decode<PageExchange>(message.body);
  if (!answer) return false;
  Queue* queue = lookup(queues_, answer->operator_name);
  if (queue == nullptr || queue->round.number != answer->number) return true;
  queue->round.answers[message.from] = std::move(answer->book);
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

void DeskPages::begin_round(MonoTime now, Queue& queue, PageBook offered, bool is_writing) {
  queue.round = {node_.host().random(), std::move(offered), is_writing, {}, now, now};
  next_look_ = now;
}

void DeskPages::advance(MonoTime now, const std::string& operator_name, Queue& queue) {
  Round& round = queue.round;
  std::set<Id> silent = keepers(node_.show());
  std::erase_if(silent, [&](Id router) { return round.answers.contains(router); });
  if (round.answers.size() < kDisksNeeded || (!silent.empty() && now < round.began + kWaitForAll)) {
    if (now >= round.began + kGiveUp) return finish(now, queue, Failure::kNoRouters);
    if (now < round.next_ask) return;
    round.next_ask = now + kAskEvery;
    for (const Id router : silent)
      node_.send(now, router, Topic::kPages, PageExchange{round.number, operator_name, round.offered});
    return;
  }

  PageBook book;
  for (const auto& [router, held] : round.answers) book = std::max(book, held);
  const Pages& edits = queue.jobs.front().edits;
  if (!edits.empty() && !round.is_writing) {
    for (const auto& [name, cameras] : edits) book.pages[name] = cameras;
    std::erase_if(book.pages, [](const auto& page) { return page.second.empty(); });
    if (book.pages.size() > kMaxPages) return finish(now, queue, Failure::kTooManyPages);
    // The time decides between edits that were made on two sides of a broken network.
    const Timebase& timebase = node_.timebase();
    book.version = std::max<std::uint64_t>(book.version + 1,
                                           timebase.locked ? timebase.show(now).time_since_epoch() / 1us : 0);
  }
  const auto is_behind = [&](const auto& answer) { return answer.second != book; };
  if (!round.is_writing && std::ranges::any_of(round.answers, is_behind))
    return begin_round(now, queue, std::move(book), true);
  finish(now, queue, Failure::kNone, book.pages);
}

void DeskPages::finish(MonoTime now, Queue& queue, Failure failure, const Pages& pages) {
  for (const Done& done : queue.jobs.front().callers) done(failure, pages);
  queue.jobs.pop_front();
  if (!queue.jobs.empty()) begin_round(now, queue, {}, false);
}

}  // namespace framelock
