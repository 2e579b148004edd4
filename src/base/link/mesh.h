// One node's links to all the others.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <random>

#include "link/peer.h"

namespace framelock {

class Mesh {
 public:
  /// The node above the mesh. It may call the mesh from `deliver`.
  class Owner {
   public:
    virtual ~Owner() = default;
    virtual void deliver(MonoTime now, const Message& message) = 0;
    virtual bool has_time() const = 0;
    /// That peer holds a newer version than this node has told of.
    virtual void hear_of_newer_version(const NodeConfig& /*peer*/) {}
    virtual void hear_of_seats(MonoTime /*now*/, const NodeConfig& /*peer*/, std::uint32_t /*digest*/) {}
    virtual std::optional<ClockReport> clock_report(MonoTime now, const NodeConfig& peer) = 0;
    virtual void hear_clock(const NodeConfig& peer, Session session, Path path, const Exchange& exchange,
                            const ClockReport& report) = 0;
  };

  Mesh(Id self, Session session, const Keyring& keyring, Port& port, Owner& owner);

  /// Ends all idle keeping. Links that the peer keeps, or that are kept again at once, carry on unbroken.
  void set_show(ShowPtr show);
  /// What its probes say. Peers hear of a change at once.
  void tell_versions(MonoTime now, const VersionsTold& versions);
  const VersionsTold& versions() const { return versions_; }

  /// `arrived` may be earlier than `now`, which never goes back.
  void receive(MonoTime now, MonoTime arrived, Path path, const Address& from, Bytes packet);
  void poll(MonoTime now);
  MonoTime poll_at() const { return poll_at_; }

  void keep(MonoTime now, Id id, Attention attention);
  /// Probes these peers at these paces, in place of those of the last call.
  void keep_for_clock(MonoTime now, std::map<Id, Duration> paces);

  /// The message leaves at the next flush, in one packet with others for that peer where they fit.
  void send(MonoTime now, Id to, Topic topic, Buffer body, Haste haste);
  void flush(MonoTime now);
  /// This machine has refused to send a packet to one of a peer's threads.
  void note_failed_send(MonoTime now, Path path, const Address& to, std::errc error);
  const LinkHealth& health(MonoTime now, Id id);

  /// Nodes differ in which of the beats are their slow ones, or a timekeeper would hear from all at once.
  MonoTime slow_beat_after(MonoTime time) const;

  const std::map<Id, Peer>& peers() const { return peers_; }
  const LinkCounters& counters() const { return counters_; }

 private:
  struct Arrival {
    MonoTime now;
    MonoTime at;
    Path path = kLan;
    Address from;
  };

  struct Timer {
    MonoTime due = kNever;
    Peer* peer = nullptr;
  };

  /// Null unless this node may talk to it.
  Peer* find(Id id);
  void compare_versions(MonoTime now, Peer& peer) const;
  void describe(Peer& peer, const NodeConfig* config);
  template <class Change>
  void want(MonoTime now, Peer& peer, Change change);
  void poll_soon(MonoTime now, Peer& peer);
  MonoTime poll_peer(MonoTime now, Peer& peer);

  // mesh_receive.cpp
  void hear_other_version(const Arrival& arrival, Peer& peer, const ControlHeader& header, Bytes packet);
  bool is_other_show(const Arrival& arrival, Peer& peer, const Contents& contents) const;
  bool fresh(MonoTime now, const Stamp& echo) const;
  void challenge(const Arrival& arrival, Peer& peer, const Stamp& stamp);
  void hear_copy(const Arrival& arrival, Peer& peer, PeerRun& run, const ControlHeader& header, Bytes packet);
  /// Checks where the packet came from, and the address in use.
  void check_addresses(const Arrival& arrival, Peer& peer, PeerRun& run);
  void accept_check(const Arrival& arrival, Peer& peer, PeerRun& run, const AddressCheck& check);
  void accept(const Arrival& arrival, Peer& peer, PeerRun& run, Contents contents);
  void accept_fragment(MonoTime now, Peer& peer, PeerRun& run, Fragment fragment);
  void accept_probe(const Arrival& arrival, Peer& peer, PeerRun& run, MonoTime sent, const Probe& probe);

  // mesh_send.cpp
  /// The packet lasts until the next call.
  Bytes encrypt(Peer& peer, const Contents& contents, bool is_quiet = false);
  void transmit(Path path, const Address& to, Bytes packet);
  /// When to send a probe that is due then.
  MonoTime beat_for(MonoTime due, Path path, Pace pace) const;
  double throw_for(MonoTime now, const Peer& peer);
  /// Each of these does what is due, and returns when more will be.
  MonoTime send_hellos(MonoTime now, Peer& peer);
  MonoTime send_probes(MonoTime now, Peer& peer, PeerRun& run);
  MonoTime send_backlog(MonoTime now, Peer& peer);
  MonoTime ask_for_gaps(MonoTime now, Peer& peer, PeerRun& run);
  void fill_gaps(MonoTime now, Peer& peer, const Gaps& gaps);
  /// Takes the first fragment's worth off `range`.
  Fragment take_fragment(const Outgoing& message, ByteRange& range) const;
  void send_outbox(MonoTime now, Peer& peer);
  void send_packet(MonoTime now, Peer& peer, PathSet paths, Fragments fragments, bool is_quiet = false);
  void send_to_run(Peer& peer, const PeerRun& run, PathSet paths, const Contents& contents,
                   bool is_quiet = false);
  std::size_t fragment_bytes() const;
  bool is_long(std::size_t message_bytes) const;

  Id self_;
  Session session_;
  Keyring keyring_;
  Port& port_;
  Owner& owner_;
  ShowPtr show_;
  VersionsTold versions_;
  bool is_timekeeper_ = false;
  MonoTime lacked_time_at_ = MonoTime::min();

  std::map<Id, Peer> peers_;  ///< Made when first needed, and never removed.
  /// Of those. Walking their tree would miss the cache at each step.
  boost::unordered_flat_map<Id, Peer*> index_;
  std::vector<Timer> timers_;     ///< Side by side, so that a poll touches only the peers that are due.
  std::vector<Peer*> unflushed_;  ///< Those with something in their outbox.
  std::map<Id, Duration> clock_paces_;
  MonoTime poll_at_ = kNever;
  std::uint64_t messages_ = 0;
  std::minstd_rand dice_;
  std::pair<MonoTime, std::size_t> thrown_for_;
  double thrown_ = 0;
  Buffer last_sent_;
  Buffer last_opened_;
  LinkCounters counters_;
};

}  // namespace framelock
