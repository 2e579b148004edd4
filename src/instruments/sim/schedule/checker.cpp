#include "sim/schedule/checker.h"

#include <fmt/core.h>

#include "wire/codec.h"

namespace framelock::schedule::sim {
namespace {

std::uint64_t hash_of(const Buffer& bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

bool same(const Remembered& one, const Remembered& other) {
  return one.result == other.result && one.frame == other.frame && one.reason == other.reason;
}

}  // namespace

void Checker::History::add_empty(TickRange ticks) {
  if (ticks.empty()) return;
  if (const auto found = filled.lower_bound(ticks.first);
      found != filled.end() && found->first <= ticks.last) {
    throw Violation(fmt::format("agreement: tick {} was filled, and is now empty", found->first));
  }
  const auto interval = boost::icl::interval<FrameNumber>::closed(ticks.first, ticks.last);
  if (!boost::icl::contains(empty, interval)) empty.add(interval);
}

void Checker::History::add_filled(FrameNumber tick, std::uint64_t hash) {
  if (boost::icl::contains(empty, tick) || filled.try_emplace(tick, hash).first->second != hash) {
    throw Violation(fmt::format("agreement: tick {} has a second value", tick));
  }
}

void Checker::sent(const Report& report) {
  if (report.standing.starting) return;
  Histories& histories = generations_[report.standing.generation];
  for (int owner = 0; owner < kMembers; ++owner) {
    FrameNumber tick = report.first_slot;
    for (const StanceRun& run : report.logs[owner]) {
      if (run.stance.decided == Value::kEmpty) histories.logs[owner].add_empty({tick, tick + run.ticks - 1});
      if (run.stance.decided == Value::kBatch) histories.logs[owner].add_filled(tick, 0);
      if (!run.batch.empty()) histories.offered[owner].add_filled(tick, hash_of(run.batch));
      tick += run.ticks;
    }
  }
}

void Checker::committed(const Ledger& ledger, bool changed) {
  History& states = generations_[ledger.generation].states;
  if (changed) states.add_filled(ledger.state.changed, hash_of(encode(ledger.state)));
  states.add_empty({ledger.state.changed + 1, ledger.next - 1});
}

void Checker::aired(const Ledger& ledger, FrameNumber frame) {
  for (const auto& [id, output] : ledger.state.outputs) {
    const auto& [cut_frame, cut] = *std::prev(output.cuts.upper_bound(frame));
    airings_.insert({id, frame, ledger.generation, cut_frame, cut.id.sequence});
  }
}

bool Checker::released(const Ledger& ledger, const Command& command, const CommandKey& key,
                       const Remembered& answer) {
  const auto [known, fresh] = answer_index_.try_emplace(key.id.sequence, answers_.size());
  if (!fresh) {
    if (has_forked_ || same(answers_[known->second].answer, answer)) return false;
    throw Violation(fmt::format("one answer: command {} has two", key.id.sequence));
  }
  const Take& take = std::get<Take>(command.action);
  if (answer.result == Result::kAck &&
      !TickRange{take.not_before, take.not_after}.from(answer.tick).contains(answer.frame)) {
    throw Violation(fmt::format("honest answers: command {} got frame {}", key.id.sequence, answer.frame));
  }
  answers_.push_back({ledger.generation, key, take.changes, answer});
  if (!has_forked_ && opening_ && ledger.generation < opening_->generation)
    require_answer(*opening_, answers_.back());
  return true;
}

void Checker::joined(const Ledger& ledger) {
  has_forked_ |= may_fork_.contains(ledger.generation);
  const PerMember<Id> routers = ledger.state.seats.routers();
  const std::set<Id> before = std::exchange(seated_, {routers.begin(), routers.end()});
  moves_ += !before.empty() && before != seated_ ? 1 : 0;
  if (opening_ && ledger.generation <= opening_->generation) return;
  starts_on_two_ += std::ranges::count(ledger.state.seats.places, kNoLife, &Seat::life);
  opening_ = ledger;
  require_answers(ledger, answers_.size());
}

void Checker::require_answer(const Ledger& ledger, const Released& owed) {
  if (owed.answer.pressed < ledger.state.changed - ledger.state.rate.frames_in(kAnswerLife)) return;
  const Remembered* held = lookup(ledger.state.answers, owed.key);
  if (held == nullptr || !same(*held, owed.answer))
    throw Violation(fmt::format("durability: the answer in tick {} is lost", owed.answer.tick));
}

void Checker::require_answers(const Ledger& ledger, std::size_t count) const {
  if (has_forked_) return;
  for (std::size_t index = forgiven_; index < count; ++index) require_answer(ledger, answers_[index]);
}

void Checker::require_honest_airings() const {
  if (has_forked_) return;
  std::map<std::pair<Id, FrameNumber>, const Released*> acknowledged;
  for (const Released& each : std::span(answers_).subspan(forgiven_)) {
    if (each.answer.result != Result::kAck) continue;
    for (const auto& change : each.changes) acknowledged[{change.first, each.answer.frame}] = &each;
  }
  for (const Airing& airing : airings_) {
    const auto binds = [&](const Released& each) {
      return clocks_mostly_true_ || each.generation == airing.generation;
    };
    if (const std::size_t* index = lookup(answer_index_, airing.sequence)) {
      const Released& shown = answers_[*index];
      if (binds(shown) && (shown.answer.result != Result::kAck || shown.answer.frame != airing.cut_frame)) {
        throw Violation(
            fmt::format("honest answers: frame {} shows a take against its answer", airing.frame));
      }
    }
    auto latest = acknowledged.upper_bound({airing.output, airing.frame});
    if (latest == acknowledged.begin() || (--latest)->first.first != airing.output) continue;
    const Released& due = *latest->second;
    // A later cut may be one that was never answered.
    if (binds(due) && airing.cut_frame <= due.answer.frame && airing.sequence != due.key.id.sequence) {
      throw Violation(
          fmt::format("exact cuts: frame {} lacks the cut on {}", airing.frame, due.answer.frame));
    }
  }
}

}  // namespace framelock::schedule::sim
