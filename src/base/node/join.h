// How a machine that has only a bundle gets the show from a router. It knows no other node, nor its own
// address, so it cannot have a link. It asks for pieces of the router's version, and the router keeps nothing
// about it.
#pragma once

#include <map>

#include "show/changes/dismissal.h"
#include "show/changes/version.h"
#include "wire/keyring.h"

namespace framelock {

/// Whether a packet at a control port is for a JoinServer.
bool is_join_packet(Bytes packet);

class JoinServer {
 public:
  /// `session` is drawn at random.
  JoinServer(Id self, Keyring keyring, Session session)
      : self_(self), keyring_(std::move(keyring)), session_(session) {}

  /// Empty unless the request is from a node of the show, or one that it had. The answer is no longer than
  /// the request, so one that is replayed from a false address gains its sender nothing. `version` may be
  /// null. Unless it `is_latest`, no node is told that it was removed, since it may have been added again.
  std::optional<Buffer> answer(const Show& show, const std::shared_ptr<const Version>& version, Bytes request,
                               bool is_latest = true);

 private:
  Id self_;
  Keyring keyring_;
  Session session_;
  std::uint64_t counter_ = 0;
  std::uint64_t encoded_number_ = 0;
  Buffer encoded_;
};

class JoinClient {
 public:
  /// A router that has nothing newer than `known` does not answer, unless that is zero.
  JoinClient(Id self, const Bundle& bundle, Session session, std::uint64_t known = 0)
      : self_(self), keyring_(bundle), session_(session), known_(known) {}

  /// For the first pieces that are missing.
  std::vector<Buffer> requests();
  /// Whether it brought anything new.
  bool hear(Bytes packet);
  /// Once it is whole.
  std::optional<Version> version() const;
  /// The router has answered that it has no version.
  bool is_unfounded() const { return number_ == 0; }
  /// Empty unless the show has dropped this node.
  const std::optional<Dismissal>& dismissal() const { return dismissal_; }

 private:
  Id self_;
  Keyring keyring_;
  Session session_;
  std::uint64_t known_;
  std::optional<Dismissal> dismissal_;
  std::uint64_t counter_ = 0;
  std::optional<std::uint64_t> number_;
  Buffer bytes_;
  std::set<std::uint64_t> missing_{0};  ///< By offset.
};

}  // namespace framelock
