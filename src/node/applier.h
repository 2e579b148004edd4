#pragma once

#include "node/adoption_poll.h"
#include "node/part_exchange.h"

namespace framelock {

/// Takes one file to the catalogue, and learns what becomes of it.
class Applier {
 public:
  using Done = std::function<void(const ApplyAnswer&)>;

  /// From the last request for a part of the file, or word that productions are being asked, until the answer
  /// is that nobody knows.
  static constexpr Duration kPatience = 15s;

  Applier(Node& node, MonoTime now, FileListing file, Parts parts, Done done);

  void hear(MonoTime now, Id router, const ApplyReply& reply);
  void hear(MonoTime now, Id router, const AdoptionReply& reply);
  /// Returns when to be polled next, or nothing once it has called back.
  std::optional<MonoTime> poll(MonoTime now);

 private:
  void settle(MonoTime now, const ApplyAnswer& answer);
  std::optional<MonoTime> ask_catalogue(MonoTime now);
  std::optional<MonoTime> ask_for_frames(MonoTime now);

  Node& node_;
  bool is_off_air_;
  Parts held_;
  ApplyRequest request_;
  Done done_;
  MonoTime progressed_;
  MonoTime ask_at_;
  std::set<Id> refusers_;  ///< Routers that will not vouch for the file.
  std::optional<ApplyAnswer> answer_;
  std::optional<AdoptionPoll> adoptions_;  ///< Once the file has been applied.
};

}  // namespace framelock
