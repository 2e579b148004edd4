#include "migration/origins.h"

namespace framelock::migration {
namespace {

constexpr int kOriginShift = 32;

/// An empty ledger has 0.
std::uint64_t origin_of(const schedule::Ledger* ledger) { return ledger->generation.draw >> kOriginShift; }

}  // namespace

schedule::Generation with_origin(schedule::Generation generation, std::uint32_t origin) {
  generation.draw = std::uint64_t{origin} << kOriginShift | static_cast<std::uint32_t>(generation.draw);
  return generation;
}

const schedule::Ledger& choose_ledger(std::span<const schedule::Ledger* const> ledgers) {
  return *std::ranges::max(ledgers, {}, [&](const schedule::Ledger* ledger) {
    const std::uint64_t origin = origin_of(ledger);
    const bool is_shared = origin != 0 && std::ranges::count(ledgers, origin, origin_of) >= 2;
    const bool has_history = ledger->has_run() || ledger->state.commands > 0;
    return std::tuple(is_shared, is_shared || has_history, ledger->generation, ledger->next);
  });
}

}  // namespace framelock::migration
