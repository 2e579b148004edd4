// Where a router's schedule meets its media.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "router/stills.h"
#include "schedule/command.h"
#include "show/show.h"

namespace framelock {

/// From this frame until the next cut, an output has these sources: a camera for each layer, and then what
/// its sound levels hold.
struct Cut {
  FrameNumber frame = 0;
  std::vector<Id> cameras;
  /// If only the settings change here: the frame of the schedule's cut that goes on.
  std::optional<FrameNumber> continues;
  ShowPtr settings;             ///< By which its frames are made, unless that is the router's newest file.
  bool lacks_settings = false;  ///< This router does not have that file, so it makes none.
  Sources under;                ///< As in Switch.

  /// A level that the older file lacks has had no other settings than the newest.
  const Show& settings_of(Id flow, const Show& newest) const {
    return settings && settings->output_flows.contains(flow) ? *settings : newest;
  }
  /// The flow is added by a file whose frame is still to come.
  bool precedes(Id flow) const { return settings && !settings->output_flows.contains(flow); }
  bool operator==(const Cut&) const = default;
};

/// A camera that may be cut to, from this frame on.
struct Standby {
  Id camera{};
  FrameNumber first = 0;
  bool imminent = false;  ///< A switch that is still being decided names it. Otherwise it is on preview.
  FrameNumber backlog = kForever;  ///< An earlier frame, from which that switch waits to have them in hand.

  bool operator==(const Standby&) const = default;
};

struct OutputCuts {
  /// In order. The first is in force at CutList::first, and the last ones may be the next seconds' bookings.
  std::vector<Cut> cuts;
  std::vector<Standby> standby;
  FrameNumber first_frame = 0;  ///< None before it may be aired.

  bool operator==(const OutputCuts&) const = default;
};

/// What one router knows of one production's outputs.
struct CutList {
  /// It may air frames from `first` to `committed`, and none while that range is empty.
  FrameNumber first = 0;
  FrameNumber committed = -1;
  /// These receivers may also be sent the frames up to `leased`.
  Holders holders;
  FrameNumber leased = -1;
  /// Shared between snapshots, and replaced only when something in it changes.
  std::shared_ptr<const std::map<Id, OutputCuts>> outputs;
  std::set<Id> stands_in;  ///< The outputs that this router makes for now, though it is not their replica.

  bool operator==(const CutList&) const = default;
};

/// Frames of one flow that a router has whole, without a gap.
struct Run {
  FrameNumber end = 0;  ///< The first that it lacks.
  ShowTime grew;        ///< When the one before that reached the hub.
  Duration transit{};   ///< Of the last of them that came straight from the venue.
};

/// What a slot's owner asks of the media side when it judges a switch.
class CameraOutlook {
 public:
  virtual ~CameraOutlook() = default;
  /// Its venue is holding back idle cameras, so being on preview or carried does not make this one warm.
  virtual bool is_shed(const Production& production, const Flow& flow) const = 0;
  /// Adds to `warnings` any reason for which the production would get nothing of the flow.
  virtual void warn_of(MonoTime now, const Production& production, const Flow& flow,
                       Warnings& warnings) const = 0;
  /// Only backlogs are counted.
  virtual Run run_in_hand(Id flow, FrameNumber first) const = 0;
  virtual std::shared_ptr<const Stills> stills() const = 0;
  /// Its threads are waiting for cores, so frames that a quick cut withdraws might not be made again in time.
  virtual bool is_strained(MonoTime now, bool is_burst) const = 0;
};

}  // namespace framelock
