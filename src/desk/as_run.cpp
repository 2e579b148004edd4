#include "desk/as_run.h"

#include <algorithm>

namespace framelock {
namespace {

constexpr Duration kRetry = 250ms;
constexpr Duration kGiveUp = 1s;
/// A router that can be reached or has begun, and without which cuts may be missing, is waited for longer.
constexpr Duration kGiveUpIfNeeded = 8s;
/// Pages come in by the sockets that answers use, so they must never fill them.
constexpr std::size_t kMaxCutsOnTheirWay = 6 * kMaxAsRunPage;
constexpr std::size_t kLeastPageCuts = 16;

}  // namespace

AsRunFetch::AsRunFetch(Node& node, MonoTime now, const AsRunRequest& request, Lineups past)
    : node_(node),
      query_(request.query),
      partial_(request.partial),
      past_(std::move(past)),
      began_(node.timebase().locked ? std::optional(node.timebase().show(now)) : std::nullopt),
      result_{.silent = request.silent} {
  for (const auto& [id, config] : node_.show().nodes) {
    if (config.role != Role::kRouter || request.silent.contains(id)) continue;
    node_.keep(now, id, Attention::kIdle);
    readers_[id];
  }
  // An even share to begin with, and one over to learn whether there are more. A busier router's pages
  // double.
  for (auto& [id, reader] : readers_)
    reader.page_cuts = std::clamp(3 * query_.most / readers_.size() + 1, kLeastPageCuts, kMaxAsRunPage);
}

bool AsRunFetch::is_behind(const Reach& one, const Reach& other) const {
  return other && (!one || query_.precedes(*one, *other));
}

void AsRunFetch::on_page(MonoTime now, Id router, AsRunMessage& reply) {
  Reader* reader = lookup(readers_, router);
  if (reader == nullptr || reader->asking != reply.number) return;
  due_ = now;
  // What it claimed with its first page counts, since that page may lack what it has copied since.
  if (claims_.try_emplace(router, reply.claims).first->second.edition != reply.claims.edition)
    return give_up_on(router);
  auto& page = std::get<AsRunPage>(reply.what);
  if (page.reached) {
    *reader = {std::min(2 * reader->page_cuts, kMaxAsRunPage), page.reached,
               page.entries.empty() ? reader->reached : page.entries.front().place()};
  } else {
    readers_.erase(router);
  }
  for (AsRun& entry : page.entries) add_entry(unmerged_, std::move(entry));
}

std::optional<MonoTime> AsRunFetch::poll(MonoTime now) {
  if (now < due_) return due_;
  give_up_on_silent_routers(now);
  const Reach merged_to = merge();
  if (readers_.empty() || result_.more) return std::nullopt;
  ask(now, merged_to);
  return due_;
}

/// A desk that has just started goes by the routers' time. Their answers are later than the request.
std::vector<std::string> AsRunFetch::doubted(const ClaimsByRouter& claims) const {
  std::optional<ShowTime> answered;
  for (const auto& [router, claim] : claims) answered = std::max(answered, claim.made);
  return doubted_productions(node_.show(), query_, began_.value_or(answered.value_or(kEndOfTime)), claims);
}

void AsRunFetch::give_up_on_silent_routers(MonoTime now) {
  std::vector<Id> late;
  for (const auto& [router, reader] : readers_) {
    if (reader.asking != 0 && now >= reader.asked + kGiveUp) late.push_back(router);
  }
  if (late.empty()) return;
  ClaimsByRouter prompt = claims_;
  for (const Id router : late) prompt.erase(router);
  const bool are_needed = !doubted(prompt).empty();
  for (const Id router : late) {
    const bool may_answer = claims_.contains(router) || node_.link(now, router).up;
    if (!are_needed || !may_answer || now >= readers_.at(router).asked + kGiveUpIfNeeded) give_up_on(router);
  }
}

void AsRunFetch::give_up_on(Id router) {
  readers_.erase(router);
  claims_.erase(router);
  result_.silent.insert(router);
}

AsRunFetch::Reach AsRunFetch::merge() {
  const auto slowest = std::ranges::min_element(readers_, [&](const auto& one, const auto& other) {
    return is_behind(one.second.reached, other.second.reached);
  });
  while (!unmerged_.empty() && !result_.more) {
    const auto next = query_.newest_first ? std::prev(unmerged_.end()) : unmerged_.begin();
    if (slowest != readers_.end() && is_behind(slowest->second.reached, next->first)) break;
    result_.more = result_.cuts.size() == query_.most;
    if (!result_.more) result_.cuts.push_back(std::move(unmerged_.extract(next).mapped()));
  }
  return slowest == readers_.end() ? Reach() : slowest->second.reached;
}

void AsRunFetch::ask(MonoTime now, const Reach& merged_to) {
  std::size_t on_their_way = 0;
  for (const auto& [router, reader] : readers_) on_their_way += reader.asking != 0 ? reader.page_cuts : 0;
  due_ = kNever;
  for (auto& [router, reader] : readers_) {
    if (reader.asking == 0) {
      if (is_behind(merged_to, reader.page_start) || on_their_way + reader.page_cuts > kMaxCutsOnTheirWay)
        continue;
      on_their_way += reader.page_cuts;
      reader.asking = node_.host().random() | 1U;
      reader.asked = reader.next_try = now;
    }
    if (now >= reader.next_try) {
      reader.next_try = now + kRetry;
      const AsRunQuery page{query_.search, query_.newest_first,
                            reader.reached ? reader.reached : query_.after, reader.page_cuts};
      node_.send(now, router, Topic::kAsRun, AsRunMessage{reader.asking, page, {.past = past_}});
    }
    due_ = std::min(due_, reader.next_try);
  }
}

AsRunResult AsRunFetch::take_result() {
  result_.missing = doubted(claims_);
  if (!result_.missing.empty() && !partial_) {
    result_.failure = explain_doubts(node_.show(), result_) + ", or one broke off";
    result_.cuts.clear();
  }
  if (query_.newest_first) std::ranges::reverse(result_.cuts);
  return std::move(result_);
}

void AsRunFetches::fetch(MonoTime now, const AsRunRequest& request, Lineups past, Done done) {
  fetches_.push_back({{node_, now, request, std::move(past)}, std::move(done)});
}

bool AsRunFetches::on_message(MonoTime now, const Message& message) {
  auto body = decode<AsRunMessage>(message.body);
  if (!body || !is_well_formed(*body) || !std::holds_alternative<AsRunPage>(body->what)) return false;
  for (UnderWay& each : fetches_) each.fetch.on_page(now, message.from, *body);
  return true;
}

MonoTime AsRunFetches::poll(MonoTime now) {
  MonoTime next = kNever;
  for (auto at = fetches_.begin(); at != fetches_.end();) {
    const auto due = at->fetch.poll(now);
    next = std::min(next, due.value_or(now));
    if (!due) at->done(at->fetch.take_result());
    at = due ? std::next(at) : fetches_.erase(at);
  }
  return next;
}

}  // namespace framelock
