// Makes one cut list of those that a production's voters send. The first word of a tick counts, and where two
// lists differ, the output repeats.
#pragma once

#include "router/carrier/messages.h"

namespace framelock {

/// No show has this source, so a cut to it gives marked repeats.
inline const Id kDisputedSource = id_of("(disputed)");

class VotersLists {
 public:
  /// A list counts until another voter has been heard this much later.
  static constexpr Duration kLife = 300ms;

  /// False if it makes no sense.
  bool hear(MonoTime now, Id voter, CutsMessage message);
  /// The router has another file.
  void look_again() { is_settled_ = false; }
  /// Brings the merged list up to date. `era` is the latest that the router has otherwise heard of, `leaving`
  /// the first frame that has yet to leave, and `shows` are as in CutSettings.
  void merge(std::uint64_t era, FrameNumber leaving, std::span<const ShowPtr> shows);

  /// `outputs` is never null.
  const CutList& merged() const { return merged_; }
  const std::map<CommandKey, AwaitedFrames>& awaited() const { return awaited_; }
  bool is_disputed() const { return is_disputed_; }
  Edition held_from(Id voter) const;
  bool names_file(std::uint64_t digest) const;

 private:
  struct List {
    MonoTime heard;
    std::uint64_t sequence = 0;
    ListHead head;
    std::map<Id, ListedOutput> outputs;
  };

  /// Those that count, the one to go by first.
  std::vector<const List*> current(std::uint64_t era, FrameNumber leaving) const;
  void merge_outputs(const std::vector<const List*>& lists, std::span<const ShowPtr> shows);
  /// The first frame on which they differ, or kForever.
  static FrameNumber first_difference(const List& one, const List& other, Id output);

  std::map<Id, List> lists_;  ///< By voter.
  CutList merged_{.outputs = std::make_shared<const std::map<Id, OutputCuts>>()};
  std::map<CommandKey, AwaitedFrames> awaited_;
  std::set<const List*> merged_from_;
  FrameNumber merged_first_ = 0;  ///< The merged cuts go back no further.
  /// The lists agree on all frames, and none has changed since they were merged. A tick then needs no new
  /// cuts.
  bool is_settled_ = false;
  bool is_disputed_ = false;
};

}  // namespace framelock
