// Keeps the two legs of one flow alike (SMPTE ST 2022-7). A device that merges them takes each sequence
// number from whichever leg brings it first, so a leg must carry the same packets as the other, or none.
//
// It has no clock, and counts no silence. Whatever lets a frame go is a fact about that very frame, so a
// message that is lost, late or doubled can only withhold one. docs/twin-receivers.md has the rules.
#pragma once

#include <map>

#include "media/observer.h"
#include "media/replica_word.h"
#include "wire/id.h"

namespace framelock {

/// How far a pair's sequence numbers have come.
struct TwinCount {
  FrameNumber until = 0;  ///< The frames before this have had theirs.
  PerLayer next{};

  auto operator<=>(const TwinCount&) const = default;
};

/// What a receiver tells its twin about the frame that it will hand on next.
struct TwinNote {
  FrameNumber frame = 0;
  /// The sender will play no copy of it but one with this content. With 0, it will play none.
  std::optional<std::uint32_t> promise;
  FrameNumber last_picture = 0;  ///< What the sender would repeat. 0 for black.
  bool follows_on = false;       ///< It knows what the pair played just before.
  TwinCount count;
  std::uint32_t settings = 0;    ///< With a promise: it will send the frame by these, or not at all.
  std::uint32_t holds = 0;       ///< Without one: the content that it is about to play, if it has said.
  std::array<Id, 2> replicas{};  ///< Those whose pictures it takes.

  auto operator<=>(const TwinNote&) const = default;
};

/// All that a twin carries from one frame to the next.
struct TwinMemory {
  FrameNumber last_picture = 0;
  /// Up to this frame, the other is known to have played no newer picture than that.
  FrameNumber newest_until = 0;
  FrameNumber follows_on_at = 0;  ///< It knows what the pair played just before this frame.
  TwinCount count;

  /// That of a receiver that has had no twin before this frame.
  static TwinMemory alone_before(FrameNumber frame, FrameNumber last_picture) {
    return {last_picture, frame - 1, frame};
  }
  auto operator<=>(const TwinMemory&) const = default;
};

/// One twin's side. Frames go in order, and two processes of one twin never deal with the same frame.
class TwinAgreement {
 public:
  /// What this twin has whole of a frame.
  struct Copy {
    std::uint32_t content = 0;  ///< 0 for nothing.
    bool may_vary = false;      ///< A replica may have made another.
  };
  /// All else that decides the bytes of a frame's packets.
  struct Settings {
    std::uint32_t hash = 0;
    bool are_named = true;  ///< By the copy that this twin has.
  };
  enum class Verdict : std::uint8_t { kPicture, kRepeat, kUnknown };

  /// A picture's stand-in is the last one. That of sound or data is the same whatever came before.
  explicit TwinAgreement(bool repeats_last, const TwinMemory& memory = {})
      : repeats_last_(repeats_last), memory_(memory) {}

  /// After a move, one twin takes the new replicas' pictures before the other.
  void set_replicas(const std::array<Id, 2>& replicas);
  void hear_twin(const TwinNote& note);
  void hear_replica(std::size_t replica, const ReplicaWord& word);

  /// Send it after each frame.
  TwinNote note(FrameNumber frame) const;
  /// Call it once, while a note can still arrive, and send one. Unless it can do without the other's word, it
  /// promises to play nothing but this copy, by these settings, and returns true. Otherwise it only says what
  /// it holds.
  bool promise(FrameNumber frame, Copy copy, Settings settings = {0, true});
  /// Call it once, at the frame's playout.
  Verdict decide(FrameNumber frame, Copy copy);

  /// After any verdict but kUnknown: whether the other will send the frame by no other settings.
  bool shares(FrameNumber frame, Verdict verdict, Settings settings);

  // If so, call the one that the flow needs, if any. Empty means a silent leg.

  /// Each layer's first sequence number, for a frame of that many packets.
  std::optional<PerLayer> number(FrameNumber frame, const PerLayer& packets);
  /// For sound: true to go on from the frame before, and false to fade in from silence.
  std::optional<bool> follow(FrameNumber frame);

  const TwinMemory& memory() const { return memory_; }

 private:
  /// What has been said of one frame.
  struct Heard {
    std::optional<TwinNote> twin;
    std::array<std::optional<ReplicaWord>, 2> replicas;
    std::optional<std::uint32_t> promised;  ///< By this twin.
    std::uint32_t promised_settings = 0;
    std::uint32_t held = 0;           ///< By this twin, as in TwinNote::holds.
    bool has_other_replicas = false;  ///< The twin takes pictures of which this one's replicas know nothing.

    /// The two replicas' words as one, if both have come, and speak for all that the twin can have.
    std::optional<ReplicaWord> word() const;
    /// The other has nothing by which it could send this frame.
    bool is_alone() const;
    /// The other will send no picture but this one, and no repeat.
    bool allows(Copy copy) const;
  };

  bool repeats_last_;
  std::array<Id, 2> replicas_{};
  std::map<FrameNumber, Heard> heard_;
  TwinMemory memory_;
};

}  // namespace framelock
