// A camera or sound may leave a production only when that does not air it, and only the routers know that. So
// routers and desks ask them, and gateways and receivers take such a show file once the routers have.
#pragma once

#include <functional>
#include <set>

#include "link/message.h"
#include "show/reload.h"

namespace framelock {

class Node;

struct CameraUseQuery {
  DroppedSources sources;
  std::set<Id> outputs;  ///< These leave the show too, so what they show does not count.
};

/// For each production whose schedule is running: where one of the sources is in use, or nothing.
using CameraUses = std::map<Id, std::string>;

/// A router that is not on air says the same of the schedule that it holds, under this key.
constexpr Id off_air_key(Id production) { return static_cast<Id>(~static_cast<std::uint32_t>(production)); }

/// Topic::kCameraUse.
struct CameraUseMessage {
  std::uint64_t number = 0;  ///< A reply has its query's.
  std::variant<CameraUseQuery, CameraUses> what;
  std::uint64_t show_digest = 0;  ///< Of the file that a router runs as it replies.
};

/// Asks the routers about a new show file.
class RoutersInquiry {
 public:
  using Done = std::function<void(const RoutersWord&)>;

  /// The digest of the show file that a peer runs. Nothing while there is no link to it.
  using FileOf = std::function<std::optional<std::uint64_t>(MonoTime now, Id peer)>;

  RoutersInquiry(Node& node, FileOf file_of, const Show& next, Patience patience, MonoTime now, Done done);

  void on_reply(MonoTime now, Id router, const CameraUseMessage& reply);
  /// Returns when to be polled next, or nothing once it has called back.
  std::optional<MonoTime> poll(MonoTime now);

 private:
  struct Reply {
    CameraUses uses;
    std::uint64_t show_digest = 0;
    CameraUses off_air;
  };

  bool runs_next(Id production, bool is_last_look) const;
  void watch_receivers(MonoTime now);
  bool is_on_air_elsewhere(MonoTime now, Id production) const;
  RoutersWord word(MonoTime now, bool is_last_look) const;
  std::optional<std::string> use_in(Id production) const;
  std::string why_not_yet() const;
  void keep_sources(MonoTime now);

  Node& node_;
  FileOf file_of_;
  Patience patience_;
  Done done_;
  std::uint64_t number_;
  std::uint64_t next_digest_;
  bool follows_;  ///< It is told only of its own sources, so it cannot judge the file.
  CameraUseQuery query_;
  std::string a_dropped_source_;
  std::string own_use_;            ///< What the asker has against the file, if it is a router.
  std::set<Id> productions_;       ///< Whose routers it asks.
  bool needs_each_ = false;        ///< They all lose sources, so the word of one is not enough.
  bool has_lasting_part_ = false;  ///< One of its productions is in both files.
  /// The routers of each production that the new file adds or moves.
  std::map<Id, std::vector<Id>> new_lineups_;
  std::set<Id> routers_;
  /// Those of its own productions, if the new file has routers that this one lacks.
  std::set<Id> old_routers_;
  MonoTime old_heard_at_;  ///< When one last answered on any other file, or when the inquiry began.
  /// With `old_routers_`: those of the productions that the new file moves or ends.
  std::set<Id> receivers_;
  MonoTime receiver_stayed_at_;  ///< When one was last seen on any other file, or when the inquiry began.
  bool have_receivers_left_ = false;
  std::map<Id, Reply> replies_;
  MonoTime old_on_air_at_;  ///< When a router last said so of the asker's file, or when the inquiry began.
  MonoTime next_try_;
  MonoTime expires_;
};

}  // namespace framelock
