#include "schedule/ledger_post.h"

#include "wire/codec.h"

namespace framelock::schedule {
namespace {

constexpr std::size_t kMostUnpacedBytes = 8 << 10;

}  // namespace

std::size_t weight_of(const ScheduleState& state) {
  constexpr std::size_t kCutBytes = 100;
  constexpr std::size_t kAnswerBytes = 50;
  std::size_t bytes = state.answers.size() * kAnswerBytes;
  for (const auto& [id, output] : state.outputs) bytes += output.cuts.size() * kCutBytes;
  return bytes;
}

bool LedgerPost::has_time_to_change(MonoTime now, const ScheduleState& state) const {
  return carrier_ == nullptr || carrier_->changes.is_free(now) || weight_of(state) <= kMostUnpacedBytes;
}

void LedgerPost::charge_change(MonoTime now, const ScheduleState& state) {
  if (const std::size_t bytes = weight_of(state); carrier_ != nullptr && bytes > kMostUnpacedBytes)
    carrier_->changes.charge(now, bytes);
}

bool LedgerPost::has_time(MonoTime now) {
  has_asked_ = true;
  return carrier_ == nullptr || carrier_->budget.admits(now, place_);
}

void LedgerPost::charge(MonoTime now, std::size_t bytes) {
  if (carrier_ != nullptr) carrier_->budget.charge(now, bytes);
}

MonoTime LedgerPost::end_turn(MonoTime now) {
  const bool has_one_to_read = fetch_ && fetch_->is_done();
  if (!std::exchange(has_asked_, false)) place_.reset();
  return place_ ? carrier_->budget.time_to_ask(now, place_) : has_one_to_read ? now + 1ns : kNever;
}

ParcelPtr LedgerPost::pack(MonoTime now, const Ledger& ledger, Report& report) {
  LedgerLabel label{ledger.generation, ledger.next, encode(ledger.without_state())};
  if (ParcelPtr last = last_packed_.lock(); last && last->label.head == label.head) return last;
  Buffer state = encode(ledger.state);
  charge(now, state.size());
  if (carrier_ == nullptr || state.size() <= carrier_->most_enclosed_bytes) {
    report.ledger = encode(ledger);
    return nullptr;
  }
  label.state = name_of_part(state);
  Parts parts{{label.state, std::make_shared<const Buffer>(std::move(state))}};
  carrier_->shelf.put(parts);
  auto parcel = std::make_shared<const Parcel>(Parcel{std::move(label), parts.begin()->second});
  last_packed_ = parcel;
  return parcel;
}

void LedgerPost::want(MonoTime now, const std::vector<Wanted>& ledgers) {
  auto chosen = fetch_ ? std::ranges::find(ledgers, fetching_) : ledgers.end();
  if (chosen != ledgers.end()) {
    if (is_fetching(now) || ledgers.size() == 1) return;
    ++chosen;
  }
  if (ledgers.empty() || carrier_ == nullptr) return fetch_.reset();
  fetching_ = chosen != ledgers.end() ? *chosen : ledgers.front();
  fetch_ = carrier_->fetch(now, fetching_.source, fetching_.label.state);
}

std::optional<std::pair<LedgerPost::Wanted, Ledger>> LedgerPost::collect(MonoTime now) {
  if (!fetch_ || !fetch_->is_done() || !has_time(now)) return std::nullopt;
  const PartBytes state = std::exchange(fetch_, nullptr)->held.at(fetching_.label.state);
  charge(now, state->size());
  std::optional<Ledger> ledger = Ledger::read(fetching_.label.head, *state);
  if (!ledger || ledger->generation != fetching_.label.generation || ledger->next != fetching_.label.next)
    return std::nullopt;
  return std::pair(fetching_, *std::move(ledger));
}

}  // namespace framelock::schedule
