#pragma once

#include "schedule/callers.h"
#include "schedule/cold_start.h"
#include "schedule/founders.h"
#include "schedule/setup.h"
#include "schedule/timing.h"

namespace framelock::schedule {

/// Why a cold start could drop what was acknowledged, or use a tick again. It then needs an order.
enum class Doubt : std::uint8_t {
  kNone,
  kDisksLost,     ///< Three routers have fewer than two tickets.
  kThirdMissing,  ///< There are only two routers, and their disks do not vouch for each other.
  kAhead,         ///< The schedule has run on a later time than this, and would be wound back.
  kMixedStores,   ///< An earlier release left them, and one may be a rehearsal's.
  kLoneStore,     ///< An earlier release left only one of them, which may lag.
  kBehind,        ///< A desk has given out answers that these disks lack.
  kDeskMissing,   ///< There are only two routers, and a desk that may know of later answers is silent.
};

/// Whether the routers have their tickets, so that an order needs no new era.
constexpr bool needs_only_consent(Doubt doubt) {
  return doubt == Doubt::kAhead || doubt == Doubt::kMixedStores || doubt == Doubt::kLoneStore;
}

/// One router's part in founding a generation: it weighs the offers, proposes or takes up a proposal, and
/// waits for the promises. The member saves the number, and begins each new life.
class Founding {
 public:
  /// All that it goes by at one moment.
  struct Scene {
    MonoTime now;
    const MemberSetup& setup;
    const Conditions& conditions;
    const Standing& mine;
    const Ledger& ledger;  ///< The one that this life offers.
    const Callers& callers;
    bool is_fetching = false;  ///< A ledger is on its way to this router.
    /// Judging a start copies a ledger. False if that must wait its turn.
    std::function<bool()> take_time_to_copy;
  };
  enum class Outcome : std::uint8_t {
    kWaits,
    kOpens,    ///< All have promised. `opening()` is the generation's first ledger.
    kGivesUp,  ///< This life has promised in vain.
  };

  Outcome poll(const Scene& scene);
  /// Call it for each new life.
  void forget_try();
  /// Call it when the router has joined a generation.
  void finish();

  /// Null until this life has taken up a proposal.
  const Proposal* proposal() const { return try_ ? &try_->proposal : nullptr; }
  const Ledger& opening() const { return try_->opening; }
  void describe(Starting& starting, std::uint64_t number_on_disk) const;
  bool wants_ledger(const Caller& caller, Life mine) const;

  /// Why the start that it could make waits for an order.
  Doubt doubt() const { return verdict_.doubt; }
  /// It counts only if `needs_only_consent`, and then until one of the processes ends.
  void give_order();
  void set_era(const Era& era) { era_ = era; }

 private:
  struct Try {
    Proposal proposal;
    Ledger opening;
    MonoTime ends;
  };
  struct Opening {
    Ledger ledger;
    Doubt doubt = Doubt::kNone;
  };
  /// Who would found a generation, and by what right. With none, they are those that wait for an era.
  struct Plan {
    Gathering gathering;
    enum class Right : std::uint8_t { kTickets, kEra, kNone } right;
  };
  /// Of the last plan. It is kept for a while, since judging copies the whole state.
  struct Verdict {
    PerMember<Life> lives{};
    Doubt doubt = Doubt::kNone;
    MonoTime expires;
  };

  void wait_for_ledgers(const Scene& scene);
  Outcome pursue(const Scene& scene) const;
  void take_up_a_proposal(const Scene& scene);
  void take_up(const Scene& scene, const Proposal& proposal, Ledger opening);
  void propose(const Scene& scene);
  Plan plan_for(const Scene& scene, const std::vector<Offer>& offers) const;
  bool waits_for_the_third(const Scene& scene, const Plan& plan);
  Opening open(const Scene& scene, const Plan& plan, const Generation& fresh, FrameNumber first) const;

  std::optional<Era> era_;
  std::optional<Try> try_;
  int failed_tries_ = 0;
  Verdict verdict_;
  std::uint64_t order_ = 0;
  std::optional<MonoTime> partnered_since_;  ///< Since when it has had another router to start with.
  std::optional<MonoTime> ready_since_;      ///< Since when this life could have proposed.
};

}  // namespace framelock::schedule
