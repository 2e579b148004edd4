#include "as_run/fetch.h"

#include <fmt/format.h>

#include <algorithm>

#include "as_run/eras.h"
#include "schedule/cold_start.h"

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

AsRunFetch::AsRunFetch(Node& node, MonoTime now, const AsRunRequest& request, DeskKnowledge knowledge)
    : node_(node),
      query_(request.query),
      partial_(request.partial),
      least_eras_(request.least_eras),
      knowledge_(std::move(knowledge)),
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

void AsRunFetch::on_answer(MonoTime now, Id router, std::uint64_t number, AsRunAnswer& answer) {
  Reader* reader = lookup(readers_, router);
  // The witness asks under number 0, which is also that of a reader between two pages.
  if (reader == nullptr || number == 0 || reader->asking != number) return;
  due_ = now;
  // The index that came with its first page counts, since that page may lack what it has copied since.
  if (answer.index) {
    for (const auto& [id, volume] : answer.index->volumes) {
      if (volume.head.wind_back) wind_backs_.emplace_back(id, *volume.head.wind_back);
      eras_[id] = std::max(eras_[id], volume.head.era);
    }
    indexes_[router] = *std::move(answer.index);
    reader->edition = answer.edition;
    answered_ = std::max(answered_, answer.time);
  }
  if (!indexes_.contains(router) || reader->edition != answer.edition) return give_up_on(router);
  AsRunPage& page = answer.page;
  if (page.reached) {
    *reader = {.page_cuts = std::min(2 * reader->page_cuts, kMaxAsRunPage),
               .reached = page.reached,
               .page_start = page.entries.empty() ? reader->reached : page.entries.front().place(),
               .edition = answer.edition};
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
std::vector<std::string> AsRunFetch::doubted(const IndexByRouter& indexes) const {
  return doubted_productions(node_.show(), query_, began_.value_or(answered_.value_or(kEndOfTime)), indexes,
                             knowledge_);
}

void AsRunFetch::give_up_on_silent_routers(MonoTime now) {
  std::vector<Id> late;
  for (const auto& [router, reader] : readers_) {
    if (reader.asking != 0 && now >= reader.asked + kGiveUp) late.push_back(router);
  }
  if (late.empty()) return;
  IndexByRouter prompt = indexes_;
  for (const Id router : late) prompt.erase(router);
  const bool are_needed = !doubted(prompt).empty();
  for (const Id router : late) {
    const bool may_answer = indexes_.contains(router) || node_.link(now, router).up;
    if (!are_needed || !may_answer || now >= readers_.at(router).asked + kGiveUpIfNeeded) give_up_on(router);
  }
}

void AsRunFetch::give_up_on(Id router) {
  readers_.erase(router);
  indexes_.erase(router);
  result_.silent.insert(router);
}

/// A router that has yet to hear of a wind-back gives a row where it was dated. Its index does not count
/// there.
bool AsRunFetch::is_misfiled(const AsRun& row) const {
  return std::ranges::any_of(wind_backs_, [&](const auto& volume) {
    return volume.first == row.volume && row.is_ahead_of(volume.second);
  });
}

bool AsRunFetch::is_of_a_namesake(const AsRun& row) const {
  const std::uint64_t* least = lookup(least_eras_, row.production.name);
  const std::uint64_t* era = lookup(eras_, row.volume);
  return least != nullptr && (era == nullptr || *era < *least);
}

AsRunFetch::Reach AsRunFetch::merge() {
  const auto slowest = std::ranges::min_element(readers_, [&](const auto& one, const auto& other) {
    return is_behind(one.second.reached, other.second.reached);
  });
  while (!unmerged_.empty() && !result_.more) {
    const auto next = query_.newest_first ? std::prev(unmerged_.end()) : unmerged_.begin();
    if (slowest != readers_.end() && is_behind(slowest->second.reached, next->first)) break;
    if (is_misfiled(next->second) || is_of_a_namesake(next->second)) {
      unmerged_.erase(next);
      continue;
    }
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
      node_.send(now, router, Topic::kAsRun,
                 AsRunMessage{reader.asking, AsRunQuestion{page, !reader.reached}});
    }
    due_ = std::min(due_, reader.next_try);
  }
}

AsRunResult AsRunFetch::take_result() {
  result_.missing = doubted(indexes_);
  if (!result_.missing.empty() && !partial_) {
    result_.failure = explain_doubts(node_.show(), result_) + ", or one broke off";
    result_.cuts.clear();
  }
  if (query_.newest_first) std::ranges::reverse(result_.cuts);
  return std::move(result_);
}

std::string explain_doubts(const Show& show, const AsRunResult& result) {
  std::vector<std::string> silent;
  std::vector<std::string> unsure;
  for (const std::string& name : result.missing) {
    const Production* production = lookup_named(show.productions, name);
    const auto is_silent = [&](Id router) { return result.silent.contains(router); };
    (production != nullptr && std::ranges::all_of(production->routers, is_silent) ? silent : unsure)
        .push_back(name);
  }
  std::vector<std::string> causes;
  if (!silent.empty())
    causes.push_back(fmt::format("{}: none of its routers answers", fmt::join(silent, ", ")));
  if (!unsure.empty())
    causes.push_back(
        fmt::format("{}: no router that answers is sure to have all its cuts", fmt::join(unsure, ", ")));
  return fmt::format("{}", fmt::join(causes, "; "));
}

void AsRunFetches::fetch(MonoTime now, const AsRunRequest& request,
                         std::span<const schedule::Milestone> answered, Done done) {
  DeskKnowledge knowledge{.seen = witness_.seen(), .eras = eras_heard_of(node_)};
  for (const schedule::Milestone& milestone : answered) {
    std::uint64_t& commands = knowledge.answered[schedule::volume_of(milestone.generation)];
    commands = std::max(commands, milestone.commands);
  }
  fetches_.push_back({{node_, now, request, std::move(knowledge)}, std::move(done)});
}

bool AsRunFetches::on_message(MonoTime now, const Message& message) {
  auto body = decode<AsRunMessage>(message.body);
  auto* answer = body && is_well_formed(*body) ? std::get_if<AsRunAnswer>(&body->what) : nullptr;
  if (answer == nullptr) return false;
  if (answer->index) witness_.note(now, answer->index->volumes);
  for (UnderWay& each : fetches_) each.fetch.on_answer(now, message.from, body->number, *answer);
  return true;
}

MonoTime AsRunFetches::poll(MonoTime now) {
  witness_.poll(now);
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
