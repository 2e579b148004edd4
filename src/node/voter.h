#pragma once

#include <atomic>

#include "node/node.h"
#include "node/votes.h"

namespace framelock {

inline constexpr const char* kVotesRecord = "show/votes";

/// A node's vote on which era of each production may answer. It never goes back to an earlier era.
class Voter {
 public:
  Voter(Node& node, Records& records);

  /// Call it after the node has taken the file into use.
  void on_file();
  void poll(MonoTime now);
  /// Takes Topic::kVoteRequest. False if it does not decode.
  bool on_request(MonoTime now, const Message& message);

 private:
  struct Stance {
    std::uint64_t era = 0;            ///< No earlier one is granted.
    bool is_on_record = false;        ///< Otherwise that era has only been bid for.
    std::array<Id, 3> promised_to{};  ///< The catalogue that may record it.
    Electorate electorate;            ///< As in Vote.

    std::uint64_t bid_above(const VoteRequest& request) const {
      return era == 0 || is_on_record || request.catalogue != promised_to ? era : era - 1;
    }
  };
  struct Record {
    ShowId show{};
    std::map<Id, Stance> stances;  ///< By production.
  };
  /// What a restart forgets of a production.
  struct Dealings {
    std::map<Id, MonoTime> granted_until;  ///< By router.
    std::uint64_t saved_by = 0;            ///< The save that has its era.
  };

  Vote vote(MonoTime now, Id router, Id production, const VoteRequest& request);
  Vote::Verdict grant(MonoTime now, Id router, Id production, const Motion& motion);
  Vote::Verdict promise(MonoTime now, Id router, Id production, const VoteRequest& request);
  void advance(Id production, std::uint64_t era, bool is_on_record);
  void save();

  Node& node_;
  Records& records_;
  Record record_;
  std::map<Id, Dealings> dealings_;
  std::vector<Id> routers_to_call_;
  std::optional<MonoTime> began_;
  bool has_changed_ = false;
  std::uint64_t saves_begun_ = 0;
  std::shared_ptr<std::atomic<std::uint64_t>> saves_ended_ = std::make_shared<std::atomic<std::uint64_t>>(0);
};

}  // namespace framelock
