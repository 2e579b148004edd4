// Sends the start of a frame while its camera is still delivering the rest (docs/internals/media.md).
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "media/sender.h"
#include "venue/send_order.h"

namespace framelock {

/// Whole symbols of a frame that is not yet whole.
struct Slice {
  /// One batch of packets, and about a millisecond of a camera at 300 Mbit/s.
  static constexpr std::uint32_t kSymbols = 32;

  Id flow{};
  FrameNumber frame = 0;
  Duration latency{};       ///< From the frame's capture until it should be whole.
  std::uint32_t first = 0;  ///< The place of its first symbol.
  GrainPtr grain;
};

/// Whether some order has too little time for such a frame to leave only once it is whole.
bool calls_for_slices(const VenuePlan& plan, Id flow, FrameNumber frame, Duration latency, std::size_t bytes);

class SliceSender {
 public:
  SliceSender(WorkerKit& kit, Sender& sender) : kit_(kit), sender_(sender) {}

  using RouteOf = std::function<Route(const SendOrder&)>;
  /// A frame's first slice settles where all of them go.
  void add(MonoTime now, const VenuePlan& plan, const Slice& slice,
           const RouteOf& route_of = &SendOrder::route);
  bool has_started(Id flow, FrameNumber frame) { return find(flow, frame) != started_.end(); }
  /// Sends the rest of the frame and its parity, if the slices that have left are the start of this very
  /// picture. Returns the copies that are then on their way.
  Copies finish(MonoTime now, Id flow, FrameNumber frame, const GrainPtr& picture);
  /// When the next frame of which slices have left should be whole. It may be past.
  MonoTime next_whole() const;
  /// Gives up on frames outside this range, which their cameras never finished.
  void keep_only(FrameNumber first, FrameNumber last);

 private:
  struct Started {
    Transmission load;  ///< What all of its transmissions share.
    std::vector<Route> routes;
    Copies copies;  ///< One for each route.
    std::vector<GrainPtr> slices;
    MonoTime whole_at;

    std::uint32_t symbols() const { return static_cast<std::uint32_t>(slices.size()) * Slice::kSymbols; }
    std::uint64_t turn() const { return load.frame + static_cast<std::uint32_t>(load.flow); }
    /// The symbols that follow those slices, with their lanes.
    SymbolGroup next_group(std::uint32_t first, std::uint32_t end) const;
    bool is_start_of(const Grain& picture) const;
  };

  std::vector<Started>::iterator find(Id flow, FrameNumber frame);
  Started start(MonoTime now, const VenuePlan& plan, const Slice& slice, const RouteOf& route_of);

  WorkerKit& kit_;
  Sender& sender_;
  std::vector<Started> started_;
  boost::unordered_flat_map<Id, std::uint8_t> last_scans_;
};

}  // namespace framelock
