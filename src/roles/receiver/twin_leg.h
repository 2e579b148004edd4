// A twin receiver's leg of one flow: the packets, grains and alarm round a TwinAgreement.
#pragma once

#include <boost/container/flat_map.hpp>

#include "media/worker_kit.h"
#include "receiver/twin_agreement.h"

namespace framelock {

class TwinLeg {
 public:
  /// The alarm is raised after this many frames in which a replica was heard, and the twin was not.
  static constexpr int kFramesUntilMissed = 3;

  TwinLeg(WorkerKit& kit, Id flow, Essence essence, const TwinMemory& memory)
      : kit_(&kit), flow_(flow), agreement_(essence == Essence::kPicture, memory) {}

  /// They must last until the next call.
  void on_show(const Output& output, const NodeConfig& twin);

  /// Takes a note from the twin, or a replica's word, which it returns.
  std::optional<ReplicaWord> hear(const Packet& packet, FrameWindow window);
  /// Any other packet has come from a replica.
  void hear_replica() { has_heard_replica_ = true; }
  /// Packets of a picture have come, from a replica or from a router that stands in.
  void hear_picture(const PacketRun& run, bool is_from_replica);
  bool misses_twin() const { return frames_without_twin_ >= kFramesUntilMissed; }

  /// Call it whenever `frame` becomes the next to be handed on.
  void announce(ShowTime now, FrameNumber frame);
  bool has_warned_of(FrameNumber frame) const { return warned_ == frame; }
  /// Call it at the frame's `twin_warning`. `picture` is null unless it is whole.
  void warn(ShowTime now, FrameNumber frame, const GrainPtr& picture, TwinAgreement::Settings settings);
  /// The copy that it promised, even if a preferred one has come since. Or else `picture`.
  GrainPtr promised_or(FrameNumber frame, GrainPtr picture);

  // As in TwinAgreement.

  TwinAgreement::Verdict decide(FrameNumber frame, const GrainPtr& picture);
  bool shares(FrameNumber frame, TwinAgreement::Verdict verdict, TwinAgreement::Settings settings) {
    return agreement_.shares(frame, verdict, settings);
  }
  std::optional<PerLayer> number(FrameNumber frame, const std::optional<VideoFormat>& format,
                                 const PerLayer& packets);
  std::optional<bool> follow(FrameNumber frame) { return agreement_.follow(frame); }

 private:
  TwinAgreement::Copy copy_of(FrameNumber frame, const GrainPtr& picture) const;
  template <class Body>
  std::optional<Body> open(const Packet& packet, bool is_from_its_sender, FrameWindow window);

  WorkerKit* kit_;
  Id flow_;
  const Output* output_ = nullptr;
  const NodeConfig* twin_ = nullptr;
  std::optional<int> twins_worker_;  ///< As its last note said.
  TwinAgreement agreement_;
  FrameNumber warned_ = 0;
  GrainPtr promised_;  ///< Of that frame.
  /// For each frame that has begun to come, whether a replica has sent any of it.
  boost::container::flat_map<FrameNumber, bool> is_from_replica_;
  bool has_heard_replica_ = false;
  int frames_without_twin_ = 0;
};

}  // namespace framelock
