#include "desk/queries.h"

#include <algorithm>

namespace framelock {
namespace {

constexpr Duration kRetry = 250ms;
constexpr Duration kGiveUp = 1s;
/// A router that has begun to give its log is waited for longer, since without the rest there is no log.
constexpr Duration kGiveUpMidway = 5s;

}  // namespace

void StatusRound::gather(MonoTime now, std::function<void(const Statuses&)> done) {
  waiting_.push_back(std::move(done));
  if (waiting_.size() > 1) return;
  statuses_.clear();
  for (const auto& node : node_.show().nodes) statuses_[node.first];
  missing_ = statuses_.size();
  next_try_ = now;
  expires_ = now + kGiveUp;
  on_status(node_.self().id, node_.status(now));
}

void StatusRound::on_status(Id from, Status status) {
  auto* held = lookup(statuses_, from);
  if (held == nullptr || held->has_value()) return;
  *held = std::move(status);
  --missing_;
}

MonoTime StatusRound::poll(MonoTime now) {
  if (waiting_.empty()) return kNever;
  if (missing_ == 0 || now >= expires_) {
    const Statuses statuses = std::exchange(statuses_, {});
    for (const auto& done : std::exchange(waiting_, {})) done(statuses);
    return now;
  }
  if (now >= next_try_) {
    next_try_ = now + kRetry;
    for (const auto& [id, status] : statuses_) {
      if (status || !node_.show().nodes.contains(id)) continue;
      node_.keep(now, id, Attention::kIdle);
      node_.send_bytes(now, id, Topic::kStatusRequest, {});
    }
  }
  return std::min(next_try_, expires_);
}

void AsRunFetches::fetch(MonoTime now, Id production, FrameNumber from, std::size_t most, Done done) {
  Fetch& fetch = fetches_[node_.host().random()] = {production, from, most, std::move(done)};
  if (const Production* config = lookup(node_.show().productions, production)) {
    for (const Id router : config->routers) {
      fetch.readers[router] = {.left = most, .next_try = now, .expires = now + kGiveUp};
    }
  }
}

void AsRunFetches::on_page(MonoTime now, Id router, const AsRunPage& page) {
  Fetch* fetch = lookup(fetches_, page.asked.query);
  Reader* reader = fetch == nullptr ? nullptr : lookup(fetch->readers, router);
  if (reader == nullptr || reader->before != page.asked.before) return;
  fetch->begun.insert(router);
  if (page.entries.size() < page.asked.most) reader->left = std::min(reader->left, page.entries.size());
  for (const AsRun& entry : page.entries) {
    if (entry.frame < fetch->from) reader->left = 0;
    if (reader->left == 0) break;
    --reader->left;
    reader->before = entry.place();
    fetch->entries.try_emplace(reader->before, entry);
  }
  reader->next_try = now;
  reader->expires = now + kGiveUpMidway;
  if (reader->left > 0) return;
  fetch->readers.erase(router);
  ++fetch->finished;
}

MonoTime AsRunFetches::poll(MonoTime now) {
  MonoTime next = kNever;
  for (auto at = fetches_.begin(); at != fetches_.end();) {
    auto& [query, fetch] = *at;
    std::erase_if(fetch.readers, [&](const auto& reader) { return now >= reader.second.expires; });
    for (auto& [router, reader] : fetch.readers) {
      if (now >= reader.next_try) {
        reader.next_try = now + kRetry;
        const auto most = static_cast<std::uint32_t>(std::min(reader.left, kMaxAsRunPage));
        node_.send(now, router, Topic::kWatch,
                   Inquiry{fetch.production, AsRunQuery{query, reader.before, most}});
      }
      next = std::min({next, reader.next_try, reader.expires});
    }
    if (!fetch.readers.empty()) {
      ++at;
      continue;
    }
    while (fetch.entries.size() > fetch.most) fetch.entries.erase(fetch.entries.begin());
    std::vector<AsRun> entries;
    for (auto& entry : fetch.entries) entries.push_back(std::move(entry.second));
    const bool is_whole = fetch.finished > 0 && fetch.finished == fetch.begun.size();
    fetch.done(is_whole ? std::optional(std::move(entries)) : std::nullopt);
    at = fetches_.erase(at);
    next = now;
  }
  return next;
}

}  // namespace framelock
