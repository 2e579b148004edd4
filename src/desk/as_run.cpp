#include "desk/as_run.h"

#include <algorithm>

namespace framelock {
namespace {

constexpr Duration kRetry = 250ms;
constexpr Duration kGiveUp = 1s;
/// A router that has begun to give its log is waited for longer, since without the rest there is no log.
constexpr Duration kGiveUpMidway = 5s;
/// Pages come in by the sockets that answers use, so they must never fill them.
constexpr std::size_t kMaxCutsOnTheirWay = 12 * kMaxAsRunPage;
constexpr std::size_t kLeastPageCuts = 16;

}  // namespace

AsRunFetch::AsRunFetch(Node& node, std::uint64_t query, const AsRunRequest& request)
    : node_(node), query_(query), from_(request.from), most_(request.most) {
  result_.cuts.reserve(std::min(most_, request.productions.size() * kMaxAsRunEntries));
  for (const Id id : request.productions) {
    // An even share to begin with. A busier production's pages double.
    const auto page_cuts = static_cast<std::uint32_t>(
        std::clamp(most_ / request.productions.size(), kLeastPageCuts, kMaxAsRunPage));
    const Production* production = lookup(node_.show().productions, id);
    if (production == nullptr) continue;
    for (const Id router : production->routers) readers_[{id, router}] = {page_cuts};
  }
}

void AsRunFetch::on_page(MonoTime now, Id router, Id production, AsRunPage page) {
  Reader* reader = lookup(readers_, std::pair(production, router));
  if (reader == nullptr || reader->before != page.asked.before) return;
  due_ = now;
  if (page.entries.size() < reader->page_cuts || page.entries.back().frame < from_) {
    readers_.erase({production, router});
  } else {
    *reader = {std::min<std::uint32_t>(2 * reader->page_cuts, kMaxAsRunPage), page.entries.back().place(),
               page.entries.front().place()};
  }
  for (AsRun& entry : page.entries) {
    if (entry.frame >= from_) unmerged_.try_emplace(entry.place(), std::move(entry));
  }
}

std::optional<MonoTime> AsRunFetch::poll(MonoTime now) {
  if (now < due_) return due_;
  give_up_on_silent_routers(now);
  const Place merged_to = merge();
  if (result_.unanswered || readers_.empty() || result_.cuts.size() == most_) return std::nullopt;
  ask(now, merged_to);
  return due_;
}

void AsRunFetch::give_up_on_silent_routers(MonoTime now) {
  std::erase_if(readers_, [&](const auto& entry) {
    const auto& [key, reader] = entry;
    if (!reader.asking || now < reader.expires) return false;
    if (reader.has_begun() || ++silent_[key.first] == std::tuple_size_v<decltype(Production::routers)>)
      result_.unanswered = key.first;
    return true;
  });
}

AsRunFetch::Place AsRunFetch::merge() {
  Place merged_to{};
  for (const auto& [key, reader] : readers_) merged_to = std::max(merged_to, reader.before);
  while (!unmerged_.empty() && unmerged_.rbegin()->first >= merged_to && result_.cuts.size() < most_) {
    result_.cuts.push_back(std::move(unmerged_.extract(std::prev(unmerged_.end())).mapped()));
  }
  return merged_to;
}

void AsRunFetch::ask(MonoTime now, Place merged_to) {
  std::size_t on_their_way = 0;
  for (const auto& [key, reader] : readers_) on_their_way += reader.asking ? reader.page_cuts : 0;
  due_ = kNever;
  for (auto& [key, reader] : readers_) {
    if (!reader.asking) {
      if (merged_to > reader.page_end || on_their_way + reader.page_cuts > kMaxCutsOnTheirWay) continue;
      on_their_way += reader.page_cuts;
      reader.asking = true;
      reader.next_try = now;
      reader.expires = now + (reader.has_begun() ? kGiveUpMidway : kGiveUp);
    }
    if (now >= reader.next_try) {
      reader.next_try = now + kRetry;
      node_.send(now, key.second, Topic::kWatch,
                 Inquiry{key.first, AsRunQuery{query_, reader.before, reader.page_cuts}});
    }
    due_ = std::min({due_, reader.next_try, reader.expires});
  }
}

AsRunResult AsRunFetch::take_result() {
  if (result_.unanswered) result_.cuts.clear();
  std::ranges::reverse(result_.cuts);
  return std::move(result_);
}

void AsRunFetches::fetch(const AsRunRequest& request, Done done) {
  const std::uint64_t query = node_.host().random();
  fetches_.emplace(query, UnderWay{{node_, query, request}, std::move(done)});
}

void AsRunFetches::on_page(MonoTime now, Id router, Id production, AsRunPage page) {
  if (auto* found = lookup(fetches_, page.asked.query))
    found->fetch.on_page(now, router, production, std::move(page));
}

MonoTime AsRunFetches::poll(MonoTime now) {
  MonoTime next = kNever;
  for (auto at = fetches_.begin(); at != fetches_.end();) {
    auto& [fetch, done] = at->second;
    const auto due = fetch.poll(now);
    next = std::min(next, due.value_or(now));
    if (!due) done(fetch.take_result());
    at = due ? std::next(at) : fetches_.erase(at);
  }
  return next;
}

}  // namespace framelock
