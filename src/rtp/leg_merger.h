// Makes one stream of a camera's two legs (SMPTE ST 2022-7). The encoder has an address on each network, and
// goes by one of them here, so that the packets of both legs make its frames.
//
// Two senders are one encoder if the show file names them, or once a packet has come from both, byte for
// byte. Of silence or empty data it takes a long run. An SSRC alone proves nothing, and a wrong match would
// put part of another camera's picture on air. Even an encoder's legs are merged only as far as LegTrust
// allows.
#pragma once

#include <optional>
#include <vector>

#include "rtp/packet.h"
#include "time/time.h"
#include "wire/address.h"

namespace framelock::rtp {

/// Of a packet, to the one with its header that the other leg has brought.
enum class Likeness : std::uint8_t { kNone, kSame, kDifferent };

/// By leg.
using LegAddresses = std::array<std::optional<Address>, 2>;

/// Whether no other source is likely to send that payload.
bool is_telling(Bytes payload, bool is_picture);

class LegMerger {
 public:
  /// A packet that comes again after longer is no copy, but from an encoder that has begun its count again.
  static constexpr Duration kLongestSkew = 2s;

  /// Takes each leg's `sender`.
  LegMerger(const std::optional<Address>& first, const std::optional<Address>& second, bool is_picture);

  /// For each packet. If it proves that two senders are one, this returns the name that is no longer used.
  /// The camera's `holder` keeps its name.
  std::optional<Address> match(std::size_t leg, const Address& from, const Packet& packet,
                               const std::optional<Address>& holder);
  /// The address by which a sender on that leg goes.
  Address name_of(std::size_t leg, const Address& from) const;
  /// These are known to be one encoder.
  void pair(const Address& first, const Address& second) { match_ = {{first, second}, name_of(0, first)}; }
  /// Whether a leg's `sender` has a port, and this sender has only been heard on the other leg.
  bool may_be_unnamed(const Address& name) const;
  /// For each packet from the sender of that name.
  Likeness compare(MonoTime now, std::size_t leg, const Address& name, const Packet& packet);
  /// For each that is then used. False if a copy of it has been.
  bool is_first_copy(const Address& name, const Packet& packet);

 private:
  /// Besides those with the marker bit, one packet in this many is compared.
  static constexpr int kSampleStep = 16;
  static constexpr std::size_t kSamples = 2048;
  /// Two senders that keep one SSRC, count and clock for this many samples are one, whatever they send.
  static constexpr int kRunToMatch = 25;
  static constexpr Duration kTick = 125ms;

  struct Sample {
    std::size_t leg = 0;
    Address from;
    std::uint64_t hash = 0;
  };
  struct Match {
    std::array<Address, 2> from;  ///< By leg.
    Address name;
  };

  /// The last packet with one sequence number.
  struct Seen {
    std::uint32_t header = 0;  ///< A hash of that and its sender.
    std::uint16_t payload = 0;
    std::uint16_t tick : 13 = 0;  ///< When it first came, in kTick.
    std::uint16_t legs : 2 = 0;   ///< One bit for each that has brought it.
    std::uint16_t is_used : 1 = 0;
  };

  LegAddresses named_;
  bool is_picture_;
  std::vector<Sample> samples_;  ///< By hash, so that some last for long at any rate of packets.
  std::optional<Match> match_;
  std::array<Address, 2> run_from_;  ///< By leg, the last two that brought one packet.
  int run_ = 0;
  std::vector<Seen> seen_;
};

}  // namespace framelock::rtp
