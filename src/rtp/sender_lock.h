// Decides which sender holds an RTP input. It knows nothing of video: its user says who has delivered a whole
// frame that fits. One lock serves one input, whose legs have been merged.
//
//  1. The first sender to deliver holds the input, however long it then falls silent.
//  2. A sender that is heard beside the holder never gets it, and nor does another machine.
//  3. Any other sender on the holder's machine is taken for the holder, restarted. It gets the input once the
//     holder has stopped delivering, and its port is closed. If the engineer has named that machine, a
//     port that may be open is given only kLongestPause.
//  4. If the old holder soon proves to have only paused, it gets the input back.
//  5. The engineer may name a machine, or a port on it. Nobody else is then listened to.
//  6. A control system's connection sets rule 2 aside, unless the holder then goes on delivering.
#pragma once

#include <boost/circular_buffer.hpp>
#include <functional>
#include <map>
#include <set>
#include <vector>

#include "time/time.h"
#include "wire/address.h"

namespace framelock::rtp {

/// Encoders may share a fixed SSRC, and a relay may send several streams from one port, so it takes both.
struct Sender {
  Address address;
  std::uint32_t ssrc = 0;

  auto operator<=>(const Sender&) const = default;
};

/// Where the holder of an input sends from, on either leg.
struct HoldersPorts {
  std::set<Address> addresses;
  bool pass_for_closed = false;  ///< One was called closed while it sent, so that answer proves nothing.
  /// The leg of each port that has been heard. A connected socket is closed to a question from any other.
  std::map<Address, std::size_t> legs;

  bool operator==(const HoldersPorts&) const = default;
};

/// Whether a `sender` setting lets packets from there in. A port of 0 stands for any.
bool is_named(const std::optional<Address>& named, const Address& from);

class SenderLock {
 public:
  /// A holder has stopped once it has delivered nothing for this long.
  static constexpr Duration kStopped = 250ms;
  /// For this long after losing the input, a holder may turn out to have only paused.
  static constexpr Duration kLongestPause = 10s;
  /// To be beside the holder is to take this many turns with it. Fewer may be the stragglers of a restart.
  static constexpr int kTurnsBeside = 5;
  static constexpr std::size_t kMaxSenders = 8;
  static constexpr std::size_t kMaxBarred = 64;

  enum class Standing : std::uint8_t {
    kHolder,
    kCandidate,  ///< It may get the input by delivering.
    kBarred,
  };

  /// `period` is the time from one delivery to the next.
  explicit SenderLock(Duration period) : period_(period) {}

  /// A holder that does not match loses the input.
  void name(const std::optional<Address>& sender);
  /// The holder now goes by that address, since its legs have changed.
  void rename_holder(const Address& address);
  /// The input has been connected anew, perhaps to another machine that sends to the same address.
  void reopen();
  /// The holder has turned out to be a stray, so it is as if there had been none.
  void let_go();
  bool listens_to(const Address& from) const { return is_named(named_, from); }
  /// That address has turned out to be another sender's second leg.
  void forget(const Address& address);
  /// For each packet that it listens to.
  Standing hear(MonoTime now, const Sender& sender, std::uint16_t sequence);
  /// For each whole frame that fits, after hearing its packets. True if the sender holds the input.
  /// `is_gone` asks whether the holder's port is closed. Without it, that is taken for granted.
  bool deliver(MonoTime now, const Sender& sender, const std::function<bool()>& is_gone = {});

  const std::optional<Sender>& holder() const { return holder_; }
  Standing standing(const Sender& sender) const;
  /// Only the holder and the senders heard most lately are kept in mind.
  bool remembers(const Sender& sender) const { return heard_.contains(sender); }
  /// A barred sender that has been heard since then.
  std::optional<Sender> rival(MonoTime since) const;
  /// Where packets have come from since then, and for at least that long with no pause.
  std::vector<Address> heard_for(Duration least, MonoTime since) const;

 private:
  struct Heard {
    MonoTime first_at;  ///< Since its last pause.
    MonoTime at;
    std::uint16_t sequence = 0;
    bool carries_on = false;  ///< It began with the holder's next sequence number, at the holder's port.
    bool has_turn = false;    ///< It has been heard since the holder last delivered.
    int turns = 0;
  };

  void forget_oldest(const Sender& newest);
  bool may_take_over(MonoTime now, const Sender& sender, const std::function<bool()>& is_gone) const;
  bool may_have_paused(MonoTime now, const Sender& sender) const;

  Duration period_;
  std::optional<Address> named_;
  std::map<Sender, Heard> heard_;
  boost::circular_buffer<Sender> barred_{kMaxBarred};
  std::optional<Sender> holder_;
  MonoTime delivered_at_;
  std::optional<Sender> last_holder_;
  MonoTime taken_over_at_;
  int open_for_ = 0;  ///< Deliveries of the holder's, until which another machine is a candidate.
};

}  // namespace framelock::rtp
