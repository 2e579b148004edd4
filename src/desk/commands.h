#pragma once

#include <boost/circular_buffer.hpp>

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
  /// A client's retry may find its first try still here.
  using Flights = std::multimap<CommandKey, InFlight>;

  Command make_command(MonoTime now, Press press);
  void send(MonoTime now, Flights::iterator entry);
  void finish(const Answer& answer, const Done& done);

  Node& node_;
  const TokenSync& tokens_;
  Flights in_flight_;
  std::vector<std::pair<Answer, Done>> answered_here_;
  boost::circular_buffer<SeenTake> last_takes_{kBurstTakes};  ///< Retries apart.
  MonoTime next_due_ = kNever;
  std::uint64_t last_sequence_ = 0;
  std::map<Result, std::uint64_t> answers_;
};

}  // namespace framelock
