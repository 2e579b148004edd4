#pragma once

#include <list>

#include "desk/api/listeners.h"
#include "desk/api/pictures/viewers.h"
#include "desk/api/reports.h"
#include "desk/api/view_events.h"

namespace framelock {

inline constexpr std::size_t kMaxSockets = 4096;
inline constexpr std::size_t kMaxSocketsPerToken = 256;

/// What a socket is told, beyond the answers to its own commands.
struct Following {
  bool events = false;
  bool is_brief = false;  ///< As in OutputReport.
  std::vector<Id>
      only;  ///< Productions. Empty for all that the token sees, those that a reload adds included.

  bool includes(const Grant& grant, const Production& production) const {
    return events &&
           (only.empty() ? grant.may_see(production.name) : std::ranges::count(only, production.id) > 0);
  }
};

/// The desk's WebSockets: commands in, and answers and changes out.
class Streams {
 public:
  Streams(ApiContext& context, Viewers& viewers, Listeners& listeners);

  http::Upgrade upgrade(const http::Request& request, std::string token_hash, Following following);
  void close_withdrawn();

 private:
  struct Client {
    std::shared_ptr<http::Socket> socket;
    std::string token_hash;
    std::uint64_t number = 0;
    bool is_from_loopback = false;
    Grant grant;
    Following following;
    std::vector<Id> cameras;  ///< That it watches.
  };
  /// What every client that follows a production has been told of it.
  struct Told {
    struct Output {
      std::optional<FrameNumber> on_air;  ///< The frame of the cut.
      Buffer view;
      std::optional<Air> air;
      OutputReport report;
    };
    std::string production;
    std::shared_ptr<const View> view;
    std::shared_ptr<const Airs> airs;
    std::map<Id, Output> outputs;
  };

  void greet(Client& client, Following following);
  void on_message(Client& client, const std::string& text);
  void watch(Client& client, std::vector<Id> cameras, bool is_paced = false);
  void dismiss(Client& client);
  /// Its token has lost some productions to later ones of their names, and keeps others.
  void narrow(Client& client, const Grant& grant);
  void tell_show(Client& client);
  /// Tells of a reload, if there has been one.
  void follow_show();
  const http::Socket::Message& show_event(const Grant& grant);
  void announce();
  void announce(const Snapshot& snapshot, const Production& production);

  ApiContext& context_;
  Viewers& viewers_;
  Listeners& listeners_;
  std::list<Client> clients_;
  std::uint64_t clients_ever_ = 0;
  ShowPtr show_;
  /// By Grant::sights. Each is made when it is first needed.
  std::map<std::set<std::string>, http::Socket::Message> show_events_;
  std::map<Id, Told> told_;
  ViewEvents view_events_;
  MonoTime next_clock_;
};

}  // namespace framelock
