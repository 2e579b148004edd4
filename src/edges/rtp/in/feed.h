// One sender's stream at an input. Each essence has its own kind, which makes frames of the packets.
#pragma once

#include "rtp/in/assembler.h"
#include "rtp/in/findings.h"
#include "rtp/in/numberer.h"
#include "rtp/in/sender_lock.h"
#include "time/timebase.h"
#include "venue/intake.h"

namespace framelock::rtp {

/// A whole frame of any essence, as the fabric carries it.
struct Picture {
  FrameNumber frame = 0;
  const Pieces& pieces;   ///< Those of video hold their bytes.
  SequenceRange packets;  ///< They tell a decoder of H.264 whether it has missed anything.
  std::uint32_t timestamp = 0;
  bool is_again = false;  ///< It is the second frame of a picture that comes at half the rate.

  /// For video this makes a copy.
  Bytes bytes() const { return pieces.joined(); }
};

class Feed {
 public:
  /// The input. Its time is that of the packet in hand.
  class Owner {
   public:
    virtual MonoTime now() const = 0;
    /// How long that packet has lost to a late leg: by coming on it, or by waiting for it to fill a hole.
    virtual Duration held_for() const = 0;
    virtual const Timebase& timebase() const = 0;
    /// A timestamp on which one of the camera's frames begins.
    virtual std::uint32_t frame_timestamp() const = 0;
    virtual bool is_held_by(const Sender& sender) const = 0;
    /// The sender has made a whole frame that fits. True if it holds the input.
    virtual bool claim(const Sender& sender) = 0;
    /// How long after its capture a frame may leave the gateway, and still air.
    virtual Duration room() const = 0;
    /// How much later than its time a second leg may bring a missing packet.
    virtual Duration wait_for_leg() const = 0;
    virtual Pairing& pairing() = 0;
    virtual void air(const Picture& picture) = 0;
    virtual void count_slip() = 0;
    /// Data of one timestamp is to air in a later frame than its own.
    virtual void count_late() = 0;
    /// As Intake::begin_slices, for a frame whose first packet is in hand.
    virtual SliceSink begin_slices(const Sender& sender, std::uint32_t timestamp) = 0;
    virtual void drop(const Sender& sender, std::string_view cause, int frames) = 0;

   protected:
    ~Owner() = default;
  };
  struct Setup {
    Owner& owner;
    Sender sender;
    Rate rate;
    Numberer numberer;
    std::shared_ptr<SymbolPool> pool;  ///< As in PayloadStore.
  };

  explicit Feed(Setup setup)
      : numberer(std::move(setup.numberer)), owner_(setup.owner), sender_(setup.sender), rate_(setup.rate) {}
  Feed(const Feed&) = delete;
  Feed& operator=(const Feed&) = delete;
  virtual ~Feed() = default;

  /// Before its first packet is added, with the feed of the SSRC that its sender had until now.
  virtual void carry_on_from(const Feed& /*former*/, const Packet& /*first*/) {}
  /// False if the packet is of no use.
  virtual bool add(const Packet& packet) = 0;
  /// When it will have waited long enough for a packet, and `give_up` is to be called.
  virtual MonoTime due() const { return kNever; }
  virtual void give_up() {}
  /// As SenderLock::rename_holder.
  void rename(const Address& address) { sender_.address = address; }

  Numberer numberer;
  Findings findings;
  MonoTime heard_at;
  MonoTime whole_at = MonoTime::min();

 protected:
  /// Times the packets of one timestamp. Empty, and counted if it matters, unless they can be placed.
  std::optional<Sighting> sight(const Frame& frame);
  /// Counts a frame that has no place.
  void drop_unplaced(Placement::Fate fate);
  Sighting sighting_of(std::uint32_t timestamp, const Numbering& numbering) const;
  void note(Findings::Cause cause, std::string text) { findings.note(owner_.now(), cause, std::move(text)); }
  void drop(std::string_view cause, int frames = 1) { owner_.drop(sender_, cause, frames); }

  Owner& owner_;
  Sender sender_;
  const Rate rate_;

 private:
  struct Furthest {
    SequenceRange packets;
    std::uint32_t timestamp = 0;
    MonoTime at;
  };

  bool is_straggler(const Frame& frame);

  std::optional<Furthest> furthest_;  ///< Of the frames that have been timed.
  MonoTime went_back_at_ = MonoTime::min();
};

}  // namespace framelock::rtp
