#pragma once

#include <memory>
#include <mutex>
#include <thread>

#include "drill/operators/script.h"
#include "drill/operators/websocket_client.h"

namespace framelock::drill {

/// Where an operator connects, and with what.
struct Login {
  http::Remote desk;
  std::string token;
};

/// Plays a script against real desks. Each operator has a WebSocket of their own, which keeps their order,
/// and no press waits for an answer. Like a person, they do not try again what a dead desk left unanswered.
class Player {
 public:
  /// Starts to connect. `logins` has one for each of the script's operators.
  Player(Script script, std::vector<Login> logins, Duration patience);
  ~Player();

  /// Why some operator is not connected, if so. It tries again for those who were turned away.
  std::optional<std::string> absence();
  /// Returns at once.
  void play(ShowPtr show, ShowTime start);

  /// Whether all that was captured in `duration`, and every switch, has been seen or has had long enough.
  bool is_over(Duration duration) const;
  /// Such as "57 of 60 switches acknowledged".
  std::string tally() const;

  /// Stops, and adds the takes and previews to `record`.
  void finish(Record& record);

 private:
  struct Line {
    Login login;
    std::shared_ptr<http::Socket> socket;
    bool greeted = false;
    std::string trouble = "no answer yet";
    std::map<std::size_t, std::size_t> waiting;  ///< Places in `entries_`, by sequence number.
  };

  void stop();
  void give_up(Line& line, const std::string& reason);
  void connect(Line& line);
  void press(const Cue& cue);
  void hear(Line& line, const std::string& text);

  const Script script_;
  const Duration patience_;
  ShowPtr show_;
  ShowTime start_;

  mutable std::mutex mutex_;
  std::vector<Line> lines_;
  std::vector<Switch> entries_;  ///< One for each cue so far.
  std::size_t unanswered_ = 0;
  std::size_t takes_ = 0;
  std::size_t acked_ = 0;
  FrameNumber last_frame_ = 0;  ///< That was acknowledged.
  bool stopped_ = false;

  http::Client client_;
  std::jthread presser_;
};

}  // namespace framelock::drill
