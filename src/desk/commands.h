#pragma once

#include <boost/circular_buffer.hpp>

#include "desk/command_order.h"
#include "desk/desk.h"

namespace framelock {

/// Commands on their way to the routers. Each goes to all three until one of them answers.
class DeskCommands {
 public:
  using Done = std::function<void(const Answer&)>;

  DeskCommands(Node& node, const TokenSync& tokens) : node_(node), tokens_(tokens) {}

  void submit(MonoTime now, Press press, Done done);
  void on_answer(const Answer& answer);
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
    MonoTime next_try;
    Duration interval{};
    Done done;
    std::string token_hash;
  };
  struct SeenTake {
    CommandKey key;
    MonoTime at;
  };
  using Flights = std::map<std::uint64_t, InFlight>;  ///< By turn.

  /// Gives a command that has no sequence number one of the desk's.
  void number(MonoTime now, Press& press);
  /// The earliest and the latest that it can have been pressed. A client's date is good only to a frame.
  std::pair<ShowTime, ShowTime> time_of(MonoTime now, const Press& press) const;
  Command make_command(MonoTime now, Press press, const CommandKey& key);
  /// It, and a few that it waits for, in case their own packets were lost.
  std::vector<InFlight*> train_of(InFlight& flight);
  void send(MonoTime now, InFlight& flight);
  /// Takes it out of flight.
  Done land(std::uint64_t turn);
  void finish(const Answer& answer, const Done& done);
  /// Whether this desk has an earlier try in hand, or has called one `unknown`.
  bool is_retry(const CommandKey& key) const;
  /// Whether something shows that it is in its turn on its connection: it came before the last one's answer,
  /// as from a queue, or its number can be compared with that of an undated one.
  bool is_in_turn(const Command& command) const;

  Node& node_;
  const TokenSync& tokens_;
  Flights in_flight_;
  std::set<std::pair<CommandKey, std::uint64_t>>
      turns_;  ///< A client's retry may find its first try still here.
  /// The last that it has called `unknown`.
  boost::circular_buffer<CommandKey> unknown_{kMaxAnswers};
  /// The connections and senders' hashes of the last commands that clients numbered, and did not date.
  boost::circular_buffer<std::pair<std::uint64_t, std::uint64_t>> undated_{kMaxAnswers};
  CommandOrder order_;
  std::vector<std::pair<Answer, Done>> answered_here_;
  boost::circular_buffer<SeenTake> last_takes_{kBurstTakes};  ///< Retries apart.
  MonoTime next_due_ = kNever;
  std::uint64_t last_sequence_ = 0;
  /// By the host's clock or a guess at show time, which may be far out. A client may retry under such a
  /// number, so it has a sender of its own, and overtakes no later command.
  std::uint64_t last_unsure_sequence_ = 0;
  std::uint64_t last_turn_ = 0;
  std::uint64_t first_turn_ = 0;  ///< Tells this process's connections from any other's.
  std::map<Result, std::uint64_t> answers_;
};

}  // namespace framelock
