#include "migration/origins.h"

#include "schedule/vouching.h"

namespace framelock::migration {
namespace {

constexpr int kOriginShift = 32;

/// An empty ledger has 0.
std::uint64_t origin_of(const schedule::Ledger* ledger) { return ledger->generation.draw >> kOriginShift; }

bool has_history(const schedule::Ledger* ledger) { return ledger->has_run() || ledger->state.commands > 0; }

}  // namespace

schedule::Generation with_origin(schedule::Generation generation, std::uint32_t origin) {
  generation.draw = std::uint64_t{origin} << kOriginShift | static_cast<std::uint32_t>(generation.draw);
  return generation;
}

const schedule::Ledger& choose_ledger(std::span<const schedule::Ledger* const> ledgers) {
  return *std::ranges::max(ledgers, {}, [&](const schedule::Ledger* ledger) {
    const std::uint64_t origin = origin_of(ledger);
    const bool is_shared = origin != 0 && std::ranges::count(ledgers, origin, origin_of) >= 2;
    return std::tuple(is_shared, is_shared || has_history(ledger), ledger->generation, ledger->next);
  });
}

bool may_be_mixed(std::span<const schedule::Ledger* const> ledgers) {
  const schedule::Ledger& chosen = choose_ledger(ledgers);
  const auto is_foreign = [&](const schedule::Ledger* other) {
    const Duration apart = other->state.rate.capture(other->next) - chosen.state.rate.capture(chosen.next);
    return has_history(other) &&
           (other->generation != chosen.generation || std::chrono::abs(apart) > schedule::kVouchingAllowance);
  };
  // A generation that acknowledged anything is on two disks, so at most one can be from before it.
  const auto never_saw_it = [&](const schedule::Ledger* other) {
    return origin_of(other) != 0 && other->generation != chosen.generation;
  };
  return std::ranges::any_of(ledgers, is_foreign) || std::ranges::count_if(ledgers, never_saw_it) >= 2;
}

}  // namespace framelock::migration
