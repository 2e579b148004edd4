#pragma once

#include <list>

#include "desk/door/lookout.h"
#include "desk/door/pictures/viewers.h"

namespace framelock {

inline constexpr std::size_t kMaxSockets = 4096;
inline constexpr std::size_t kMaxSocketsPerToken = 256;

/// What a socket is told, beyond the answers to its own commands.
struct Following {
  bool events = false;
  std::vector<Id> only;  ///< Productions. Empty for all, those that a reload adds included.

  bool includes(Id production) const {
    return events && (only.empty() || std::ranges::find(only, production) != only.end());
  }
};

/// The desk's WebSockets: commands in, and answers and changes out.
class Streams {
 public:
  Streams(Doorway& way, Viewers& viewers);

  http::Upgrade upgrade(const http::Request& request, std::string token_hash, Following following);
  void close_withdrawn();

 private:
  struct Client {
    std::shared_ptr<http::Socket> socket;
    std::string token_hash;
    Following following;
  };
  /// What every client that follows a production has been told of it.
  struct Told {
    struct Output {
      std::optional<FrameNumber> on_air;  ///< The frame of the cut.
      Buffer view;
      std::string text;
    };
    std::string production;
    std::shared_ptr<const View> view;
    std::map<Id, Output> outputs;
  };

  void greet(Client& client, Following following);
  void on_message(const Client& client, const std::string& text);
  /// Tells of a reload, if there has been one.
  void follow_show();
  const http::Socket::Message& show_event();
  void announce();
  void announce(const Snapshot& snapshot, const Production& production);

  Doorway& way_;
  Viewers& viewers_;
  std::list<Client> clients_;
  ShowPtr show_;
  http::Socket::Message show_event_;  ///< Made when it is first needed.
  std::map<Id, Told> told_;
  Lookout lookout_;
  MonoTime next_clock_;
};

}  // namespace framelock
