#pragma once

#include <boost/circular_buffer.hpp>

#include "desk/answer_witness.h"
#include "desk/command_order.h"
#include "desk/command_window.h"
#include "desk/desk.h"
#include "desk/press_times.h"

namespace framelock {

/// Commands on their way to the routers. Each goes to all three until one of them answers.
class DeskCommands {
 public:
  using Done = std::function<void(const Answer&)>;

  DeskCommands(Node& node, const TokenSync& tokens, const AnswerWitness& witness)
      : node_(node), tokens_(tokens), witness_(witness) {}

  void submit(MonoTime now, Press press, Done done);
  void on_replies(const Replies& replies);
  /// The witness has saved its note.
  void on_noted();
  MonoTime poll(MonoTime now);
  void add_status(Status& status) const;

 private:
  /// So many takes within so long are a burst. At Kestrel's usual pace, one take in 250,000 meets that by
  /// chance.
  static constexpr std::size_t kBurstTakes = 7;
  static constexpr Duration kBurstSpan = 60ms;

  struct InFlight {
    Id production{};
    Command command;
    MonoTime expires;
    Done done;
    std::string token_hash;
    std::uint64_t first_era = 0;  ///< The production's, when the desk first had this command.
    Duration interval{};          ///< Between tries. Zero until the first.
    bool is_decided = false;      ///< Only its answer is still to come.
    Reason why_unknown = Reason::kNoAnswer;
  };
  /// An answer that is on only two disks. If one of those went back, the other two routers would start
  /// without it.
  struct Unnoted {
    Answer answer;
    Id production{};
    schedule::Milestone answered;
  };
  struct Unsettled {
    CommandKey key;
    MonoTime until;
  };
  struct SeenTake {
    CommandKey key;
    MonoTime at;
  };
  using Flights = std::map<std::uint64_t, InFlight>;  ///< By turn.

  /// Gives a command that has no sequence number one of the desk's.
  void number(MonoTime now, Press& press);
  /// With the next turn.
  Command make_command(MonoTime now, Press press, const CommandKey& key, const PressTimes& times);
  /// Sends these to their production's routers, and sets their next tries.
  void send(MonoTime now, Id production, std::set<std::uint64_t> turns, Haste haste);
  /// Adds a few that they wait for, in case those ones' own packets were lost.
  void add_those_waited_for(std::set<std::uint64_t>& turns);
  void send_train(MonoTime now, const Production& production, std::span<const InFlight* const> train,
                  Haste haste);
  void retry(MonoTime now);
  void leave_window(const InFlight& flight);
  /// Its answer is known or withheld, so later commands need not wait for it.
  void note_decided(const CommandKey& key, Reason why_unknown);
  /// A refusal speaks only for its own era, so it is `unknown` if an earlier one may have obeyed.
  Answer across_eras(const Answer& answer, std::uint64_t era) const;
  void note_unsettled(const InFlight& flight);
  void give(const Answer& answer);
  void give_unnoted(const std::function<bool(const Unnoted&)>& is_safe);
  /// Takes it out of flight.
  Done land(std::uint64_t turn);
  void finish(const Answer& answer, const Done& done);

  Node& node_;
  const TokenSync& tokens_;
  const AnswerWitness& witness_;
  Flights in_flight_;
  std::map<std::uint64_t, Unnoted> unnoted_;  ///< By turn. Each is in flight.
  std::set<std::pair<CommandKey, std::uint64_t>>
      turns_;  ///< A client's retry may find its first try still here.
  /// The `first_era` of the commands that got `unknown`, for as long as a client may retry them.
  std::map<CommandKey, std::uint64_t> unsettled_eras_;
  std::deque<Unsettled> unsettled_;
  CommandOrder order_;
  std::map<Id, CommandWindow> windows_;  ///< By production.
  /// With their turns, some of which have landed since.
  std::multimap<MonoTime, std::uint64_t> next_tries_;
  std::vector<std::pair<Answer, Done>> answered_here_;
  boost::circular_buffer<SeenTake> last_takes_{kBurstTakes};  ///< Retries apart.
  MonoTime next_retries_;
  std::uint64_t last_sequence_ = 0;
  /// By the host's clock or a guess at show time, which may be far out. A client may retry under such a
  /// number, so it has a sender of its own, and overtakes no later command.
  std::uint64_t last_unsure_sequence_ = 0;
  std::uint64_t last_turn_ = 0;
  std::uint64_t first_turn_ = 0;  ///< Tells this process's connections from any other's.
  std::map<Result, std::uint64_t> answers_;
};

}  // namespace framelock
