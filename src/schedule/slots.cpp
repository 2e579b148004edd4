#include "schedule/slots.h"

#include "schedule/batch_seal.h"
#include "time/invariant.h"
#include "wire/codec.h"

namespace framelock::schedule {
namespace {

/// Between distant hubs, dozens of reports leave before a batch is confirmed. Only this many carry it, apart
/// from what fits in the one packet that a report costs anyway.
constexpr int kTimesTold = 2;
constexpr std::size_t kFreeBatchBytes = 750;

/// A decision that is only hearsay waits for the next tick's report, unless the peer shows that it lacks it.
/// So a quiet production costs one report a tick to each peer.
bool is_news(const PerMember<Stance>& before, const PerMember<Stance>& after, int self, int peer) {
  if (after[peer].is_decided()) return false;
  if (after[self].promised != before[self].promised || after[self].voted != before[self].voted) return true;
  return after[self].is_decided() && !after[peer].is_blank() &&
         (!before[self].is_decided() || after[peer] != before[peer]);
}

void append(std::vector<StanceRun>& log, StanceRun run) {
  if (!log.empty() && log.back().stance == run.stance && log.back().batch.empty() && run.batch.empty()) {
    log.back().ticks += run.ticks;
  } else {
    log.push_back(std::move(run));
  }
}

}  // namespace

Slots::Slots(int self, FrameNumber first)
    : self_(self), logs_{SlotLog(first), SlotLog(first), SlotLog(first)} {}

template <class Step>
void Slots::change(int owner, TickRange ticks, Step&& step) {
  logs_[owner].change(ticks, [&](Slot& slot) {
    const PerMember<Stance> before = slot.stances;
    step(slot);
    for (const int peer : peers_of(self_)) news_[peer] |= is_news(before, slot.stances, self_, peer);
  });
}

bool Slots::check_seal(const Slot& slot) {
  has_broken_seal_ |= !has_whole_seal(*slot.batch);
  return !has_broken_seal_;
}

void Slots::hear(int peer, const Report& report) {
  for (int owner = 0; owner < kMembers; ++owner) {
    const SlotLog& log = logs_[owner];
    FrameNumber first = report.first_slot;
    for (const StanceRun& run : report.logs[owner]) {
      const TickRange ticks{first, first + run.ticks - 1};
      first += run.ticks;
      if (run.stance.is_blank()) continue;
      if (log.runs() >= kMaxLaneRuns && ticks.first >= log.start_of_last(1)) break;
      if (owner == self_ && run.stance.gave_up())
        gave_up_on_us_[peer] = std::max(gave_up_on_us_[peer], ticks.last);
      change(owner, ticks, [&](Slot& slot) {
        if (run.stance.names_batch() && !slot.batch) {
          // One that it cannot read gets no vote, so a router that sends nonsense only loses its slot.
          if (!has_whole_seal(run.batch) || (!run.stance.is_decided() && !decode<CommandBatch>(run.batch)))
            return;
          slot.batch = std::make_shared<const Buffer>(run.batch);
        }
        slot.hear(peer, run.stance);
        slot.learn(self_);
      });
    }
  }
}

void Slots::tell(int peer, FrameNumber first, Report& report) {
  news_[peer] = false;
  report.first_slot = std::max(first, this->first());
  for (int owner = 0; owner < kMembers; ++owner) {
    std::size_t batch_bytes = 0;
    logs_[owner].for_each_from(report.first_slot, [&](TickRange ticks, const Slot& slot) {
      const Stance& mine = slot.stances[self_];
      const Stance& theirs = slot.stances[peer];
      StanceRun run{ticks.last - ticks.first + 1, mine.is_decided() ? Stance{.decided = mine.decided} : mine};
      if (run.stance.names_batch() && !theirs.names_batch() && !theirs.is_decided() &&
          batch_bytes < kMaxReportedBatchBytes / kMembers) {
        int& times = times_told_[peer][{owner, ticks.first}];
        if ((times < kTimesTold || batch_bytes + slot.batch->size() <= kFreeBatchBytes / kMembers) &&
            check_seal(slot)) {
          ++times;
          run.batch = *slot.batch;
          batch_bytes += run.batch.size();
        }
      }
      append(report.logs[owner], std::move(run));
    });
  }
}

void Slots::forget_peer(int peer) {
  repeat_batches(peer);
  for (SlotLog& log : logs_) {
    log.change({log.first(), log.start_of_last(1)}, [&](Slot& slot) { slot.stances[peer] = {}; });
  }
}

bool Slots::is_open_at(int member, FrameNumber tick) const {
  return logs_[self_].at(tick).stances[member].is_blank();
}

FrameNumber Slots::last_passed_over() const {
  const auto [one, other] = peers_of(self_);
  return std::min(gave_up_on_us_[one], gave_up_on_us_[other]);
}

void Slots::close(TickRange ticks, const BatchBytes& batch) {
  change(self_, ticks, [&](Slot& slot) { slot.close(self_, batch); });
}

void Slots::give_up(int owner, TickRange ticks) {
  change(owner, ticks, [&](Slot& slot) { slot.give_up(self_); });
}

void Slots::follow(TickRange ticks) {
  for (int owner = 0; owner < kMembers; ++owner) {
    change(owner, ticks, [&](Slot& slot) { slot.follow(self_, owner); });
  }
}

void Slots::contest(TickRange ticks, bool afresh) {
  for (int owner = 0; owner < kMembers; ++owner) {
    change(owner, ticks, [&](Slot& slot) {
      slot.join_ballot(self_);
      if (afresh || slot.stances[self_].promised <= kGiveUpBallot) slot.lead_ballot(self_);
    });
  }
}

CommitResult Slots::commit(Ledger& ledger, std::optional<ScheduleState>* before_adoption,
                           const std::function<bool()>& is_intact) {
  std::vector<CommittedTick> filled;
  for (;;) {
    CommittedTick committed{ledger.next};
    FrameNumber last_alike = kForever;
    bool empty = true;
    for (int owner = 0; owner < kMembers; ++owner) {
      const Slot& slot = logs_[owner].at(ledger.next);
      if (!slot.stances[self_].is_decided()) return {std::move(filled)};
      last_alike = std::min(last_alike, logs_[owner].last_like(ledger.next));
      if (slot.stances[self_].decided != Value::kBatch) continue;
      invariant(slot.batch != nullptr, "a router that knows a slot to be filled has its batch");
      if (!check_seal(slot)) return {std::move(filled)};
      committed.batches[owner] = *slot.batch;
      empty = false;
    }
    if (empty) {
      ledger.next = last_alike + 1;
    } else {
      if (filled.empty() && !is_intact()) return {};
      if (!ledger.apply(committed, before_adoption)) return {std::move(filled), true};
      filled.push_back(std::move(committed));
    }
  }
}

void Slots::for_each_batch(FrameNumber first, const BatchVisitor& visit) const {
  for (const SlotLog& log : logs_) {
    log.for_each_from(first, [&](TickRange ticks, const Slot& slot) {
      if (slot.batch && slot.stances[self_].decided != Value::kEmpty) visit(ticks.first, slot.batch);
    });
  }
}

void Slots::trim(FrameNumber wanted, FrameNumber next, std::size_t most_runs) {
  for (const SlotLog& log : logs_) wanted = std::max(wanted, log.start_of_last(most_runs));
  for (SlotLog& log : logs_) log.forget_before(std::min(wanted, next));
}

}  // namespace framelock::schedule
