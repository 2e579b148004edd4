// Judges a simulated production from the outside: by what its routers send, air and answer.
#pragma once

#include <boost/icl/interval_set.hpp>
#include <set>
#include <stdexcept>

#include "schedule/member.h"

namespace framelock::schedule::sim {

/// Its text starts with the name of the invariant.
struct Violation : std::runtime_error {
  using std::runtime_error::runtime_error;
};

class Checker {
 public:
  /// With two wrong clocks, a generation may begin on frames that the last one aired.
  explicit Checker(bool clocks_mostly_true) : clocks_mostly_true_(clocks_mostly_true) {}

  /// Agreement: a slot has one value in a generation.
  void sent(const Report& report);
  /// Agreement: so has the state after each tick. `changed` says whether it differs from this router's last.
  void committed(const Ledger& ledger, bool changed);
  /// Durability: a generation begins with every answer that an earlier one has released, or will release.
  void joined(const Ledger& ledger);
  void aired(const Ledger& ledger, FrameNumber frame);
  /// Promise 4: a command has one answer, and an acknowledged frame is one that it allowed.
  /// Returns whether the answer is new.
  bool released(const Ledger& ledger, const Command& command, const CommandKey& key,
                const Remembered& answer);

  /// After an order, or a fault that is not covered: the answers so far need not last.
  void forgive_losses() { forgiven_ = answers_.size(); }
  /// If that generation ever opens, there are two histories, and either may prevail. From then on only
  /// agreement within each generation and progress are judged.
  void allow_fork(const Generation& generation) { may_fork_.insert(generation); }
  bool has_forked() const { return has_forked_; }
  std::size_t answers() const { return answers_.size(); }
  std::uint64_t starts_on_two() const { return starts_on_two_; }
  std::uint64_t moves() const { return moves_; }
  /// Durability: the ledger has the first `count` answers to have been released.
  void require_answers(const Ledger& ledger, std::size_t count) const;
  /// Promise 3: every frame aired so far shows what the answers say.
  void require_honest_airings() const;

 private:
  /// Which ticks are known to be empty, and a hash of what the others hold.
  struct History {
    boost::icl::interval_set<FrameNumber> empty;
    std::map<FrameNumber, std::uint64_t> filled;

    void add_empty(TickRange ticks);
    void add_filled(FrameNumber tick, std::uint64_t hash);
  };
  struct Histories {
    PerMember<History> logs;
    PerMember<History> offered;
    History states;
  };
  struct Released {
    Generation generation;
    CommandKey key;
    Changes changes;
    Remembered answer;
  };
  struct Airing {
    Id output{};
    FrameNumber frame = 0;
    Generation generation;
    FrameNumber cut_frame = 0;
    std::uint64_t sequence = 0;  ///< Of the take that made the cut. Each command in a run has its own.

    auto operator<=>(const Airing&) const = default;
  };

  static void require_answer(const Ledger& ledger, const Released& owed);

  bool clocks_mostly_true_;
  std::map<Generation, Histories> generations_;
  std::vector<Released> answers_;
  std::size_t forgiven_ = 0;
  std::set<Generation> may_fork_;
  bool has_forked_ = false;
  std::map<std::uint64_t, std::size_t> answer_index_;  ///< By sequence number.
  std::set<Airing> airings_;
  std::uint64_t starts_on_two_ = 0;
  std::uint64_t moves_ = 0;
  std::set<Id> seated_;            ///< As the last router to join saw them.
  std::optional<Ledger> opening_;  ///< Of the latest generation.
};

}  // namespace framelock::schedule::sim
