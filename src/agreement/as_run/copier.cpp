#include "as_run/copier.h"

namespace framelock {
namespace {

/// So a copy takes at most 10,000 rows a second, which is about 8 Mbit/s on each path.
constexpr Duration kRestForARow = 100us;
constexpr Duration kRetry = 1s;
constexpr int kMaxTries = 3;

}  // namespace

void Copier::copy(MonoTime now, std::span<const Wanted> wanted) {
  if (wanted.empty()) return;
  const auto rank = [&](const Wanted& each) {
    const MonoTime* failed = lookup(failed_at_, each.router);
    return std::pair(failed == nullptr ? Duration::max() : now - *failed, each.last_time);
  };
  asking_ = {*std::ranges::max_element(wanted, {}, rank), node_.host().random()};
}

MonoTime Copier::poll(MonoTime now) {
  if (now < due_) return due_;
  if (!asking_) return kNever;
  const Id router = asking_->wanted.router;
  if (++asking_->tries > kMaxTries) {
    failed_at_[router] = now;
    if (!node_.link(now, router).up && peers_.indexes().contains(router)) peers_.ask_again(router);
    asking_.reset();
    return now;
  }
  node_.keep(now, router, Attention::kSteady);
  node_.send(now, router, Topic::kAsRun, AsRunMessage{asking_->number, AsRunQuestion{asking_->wanted.range}});
  return due_ = now + kRetry;
}

void Copier::on_answer(Id router, std::uint64_t number, std::vector<AsRun> rows) {
  if (!asking_ || asking_->number != number || asking_->wanted.router != router) return;
  const Wanted wanted = std::exchange(asking_, std::nullopt)->wanted;
  failed_at_.erase(router);
  const auto is_last = [&](const AsRun& row) { return row.number == wanted.range.last; };
  // Its index is out of date, since rows have expired or been lost.
  if (std::ranges::none_of(rows, is_last) && peers_.indexes().contains(router)) peers_.ask_again(router);
  if (rows.empty()) return;
  if (wanted.is_inherited) disk_.mark_inherited(day_of(rows.front().time));
  rows_copied_ += rows.size();
  is_saving_ = true;  // A disk that is full holds the copy up until it has room.
  const Duration rest = std::ssize(rows) * kRestForARow;
  disk_.add(std::move(rows), [this, rest] {
    node_.post([this, rest](MonoTime now) {
      is_saving_ = false;
      due_ = now + rest;
    });
  });
}

}  // namespace framelock
