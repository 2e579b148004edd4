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

}  // namespace

void DeskPages::edit(MonoTime now, const std::string& operator_name, PageEdits edits, Done done) {
  Queue& queue = queues_[operator_name];
  // Sixty consoles may share a name, and all look at once. A round that has begun may miss a newer edit.
  if (queue.jobs.size() > 1 && queue.jobs.back().edits == edits)
    return queue.jobs.back().callers.push_back(std::move(done));
  if (queue.jobs.size() >= kMaxJobs) return done(Failure::kBusy, {});
  queue.jobs.push_back({std::move(edits), {std::move(done)}});
  if (queue.jobs.size() == 1) begin_round(now, queue, {}, false);
}

bool DeskPages::on_message(MonoTime now, const Message& message) {
  auto body = decode<PageMessage>(message.body);
  auto* answer = body ? std::get_if<PageExchange>(&*body) : nullptr;
  if (answer == nullptr) return false;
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
  std::vector<Id> silent;
  for (const auto& [id, node] : node_.show().nodes) {
    if (node.role == Role::kRouter && !round.answers.contains(id) && node_.link(now, id).up)
      silent.push_back(id);
  }
  if (round.answers.size() < kDisksNeeded || (!silent.empty() && now < round.began + kWaitForAll)) {
    if (now >= round.began + kGiveUp) return finish(now, queue, Failure::kNoRouters);
    if (now < round.next_ask) return;
    round.next_ask = now + kAskEvery;
    const PageMessage ask = PageExchange{round.number, operator_name, round.offered};
    for (const Id router : silent) node_.send(now, router, Topic::kPages, ask);
    return;
  }
  const PageEdits& edits = queue.jobs.front().edits;
  PageBook book = round.offered;
  for (const auto& [router, held] : round.answers) book.merge(held);
  if (round.is_writing) {
    // Another desk's edit may have overtaken this one on its way.
    const bool is_lost = edits.made_from && std::ranges::any_of(edits.pages, [&](const auto& page) {
                           const auto* held = lookup(book.entries, page.first);
                           return held != nullptr && held->cameras != page.second;
                         });
    return finish(now, queue, is_lost ? Failure::kChanged : Failure::kNone, round.offered);
  }

  if (edits.made_from && *edits.made_from != book.digest()) return finish(now, queue, Failure::kChanged);
  // Edits at two desks at once may together have passed the limit. Those pages can still be changed.
  const std::size_t most = std::max(kMaxPages, book.pages().size());
  // The time decides between edits of one page that were made on two sides of a broken network. It is
  // that of the reading, so that a desk which is held up after that undoes no newer edit.
  const Timebase& timebase = node_.timebase();
  book.edit(edits.pages, timebase.locked ? timebase.show(round.began).time_since_epoch() / 1us : 0);
  if (book.pages().size() > most) return finish(now, queue, Failure::kTooManyPages);
  if (std::ranges::any_of(round.answers, [&](const auto& answer) { return answer.second != book; }))
    return begin_round(now, queue, std::move(book), true);
  finish(now, queue, Failure::kNone, book);
}

void DeskPages::finish(MonoTime now, Queue& queue, Failure failure, const PageBook& book) {
  for (const Done& done : queue.jobs.front().callers) done(failure, book);
  queue.jobs.pop_front();
  if (!queue.jobs.empty()) begin_round(now, queue, {}, false);
}

}  // namespace framelock
