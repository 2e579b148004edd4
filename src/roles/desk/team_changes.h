#pragma once

#include <list>

#include "desk/catch_up.h"
#include "desk/team_batch.h"
#include "node/node.h"

namespace framelock {

/// Takes teams' requests to the catalogue, as many in each version as are waiting. If another version gets
/// there first, it makes the file again, so only changes to one production can collide.
class TeamChanges {
 public:
  using Done = std::function<void(const TeamAnswer&)>;

  /// A request that has not gone to the catalogue by then is refused.
  static constexpr Duration kPatience = 15s;
  static constexpr std::size_t kMostWaitingOfATeam = 100;
  static constexpr std::size_t kMostInAVersion = 64;

  explicit TeamChanges(Node& node) : node_(node), catch_up_(node) {}

  /// Each change waits for it, as a read must, so that none is judged by an old version.
  CatchUp& catch_up() { return catch_up_; }
  /// Calls back once. If the request has been done, the node's show has it by then.
  void submit(MonoTime now, TeamRequest request, Done done);
  MonoTime poll(MonoTime now);

 private:
  struct Pending {
    TeamRequest request;
    Done done;
    MonoTime deadline;
    std::shared_ptr<bool> has_caught_up = std::make_shared<bool>();
    TeamAnswer answer;  ///< If the round's file comes into force.
  };
  struct Round {
    std::uint64_t follows = 0;
    std::list<Pending> requests;
    /// Null once it has been read.
    std::shared_ptr<Latest<std::optional<std::vector<TeamAnswer>>>> answers;
    std::shared_ptr<std::optional<ApplyAnswer>> outcome = std::make_shared<std::optional<ApplyAnswer>>();
    MonoTime deadline;
  };

  void begin_round(MonoTime now, const VersionPtr& version);
  void take_answers();
  void settle(MonoTime now, const Version& version);
  /// Nothing, if that is not known yet. `kUnavailable` if it has to go again.
  std::optional<TeamAnswer> fate_of(MonoTime now, const Version& version, const Pending& pending) const;
  /// Answers it, or has it wait for the next round, ahead of `behind`.
  void finish(std::list<Pending>::iterator pending, const TeamAnswer& answer,
              std::list<Pending>::iterator behind);

  Node& node_;
  CatchUp catch_up_;
  std::list<Pending> waiting_;
  std::optional<Round> round_;
};

}  // namespace framelock
