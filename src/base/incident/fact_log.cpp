#include "incident/fact_log.h"

#include <algorithm>

#include "wire/codec.h"

namespace framelock {
namespace {

constexpr std::size_t kMaxFactBytes = 256 << 10;
constexpr ShowTime kLatest{std::chrono::years(250)};

bool makes_sense(const Fact& fact) {
  const Context& context = fact.context;
  return ShowTime() <= fact.start && fact.start <= fact.end && fact.end < kLatest &&
         context.role <= Role::kDesk && context.fellows <= kMaxNodes && context.frames_per_second > 0 &&
         context.frames_per_second <= 1000;
}

}  // namespace

bool FactLog::add(Fact fact) {
  const std::size_t bytes = encode(fact).size();
  if (bytes > kMaxFactBytes || !makes_sense(fact)) return false;
  if (const Revision* known = lookup(revisions_, fact.id)) {
    if (entries_.at(*known).fact->version >= fact.version) return true;
    erase(fact.id);
  }
  Share& share = shares_[fact.id.node];
  share.by_end.emplace(fact.end, fact.id);
  share.bytes += bytes;
  bytes_ += bytes;
  revisions_[fact.id] = ++revision_;
  entries_[revision_] = {std::make_shared<const Fact>(std::move(fact)), bytes};
  while (bytes_ > most_bytes_)
    forget_oldest(
        std::ranges::max_element(shares_, {}, [](const auto& each) { return each.second.bytes; })->second);
  return true;
}

void FactLog::expire(ShowTime now) {
  // Left standing, such a fact would pass for a fresh one when the time came round to it again.
  std::vector<Fact> ended;
  for (const auto& [node, share] : shares_) {
    for (auto ahead = share.by_end.upper_bound({now, {}}); ahead != share.by_end.end(); ++ahead) {
      const Fact& fact = *entries_.at(revisions_.at(ahead->second)).fact;
      if (fact.stands && !stands_at(fact, now)) ended.emplace_back(fact).stands = false;
    }
  }
  for (Fact& fact : ended) {
    erase(fact.id);
    add(std::move(fact));
  }
}

Facts FactLog::recent(ShowTime now) const {
  Facts facts = all();
  std::erase_if(facts, [&](const FactPtr& fact) { return fact->end < now - kFactLife; });
  return facts;
}

Facts FactLog::all() const {
  Facts facts;
  facts.reserve(entries_.size());
  for (const auto& [revision, entry] : entries_) facts.push_back(entry.fact);
  return facts;
}

void FactLog::erase(FactId id) {
  const Entry entry = entries_.extract(revisions_.extract(id).mapped()).mapped();
  Share& share = shares_.at(id.node);
  share.by_end.erase({entry.fact->end, id});
  share.bytes -= entry.bytes;
  bytes_ -= entry.bytes;
}

void FactLog::forget_oldest(const Share& share) {
  erase(forgotten_.emplace_back(share.by_end.begin()->second));
}

}  // namespace framelock
