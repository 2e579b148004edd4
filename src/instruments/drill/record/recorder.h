// Writes one media thread's part of a drill's record (drill/record/lines.h).
#pragma once

#include <unordered_map>

#include "drill/record/listener.h"
#include "media/leased_copies.h"
#include "media/worker_kit.h"

namespace framelock::drill {

/// What a recorder needs of the machine, real or simulated. Any thread may call these.
struct Probes {
  /// Adds lines to the record, which outlives a kill. Empty if none is kept.
  std::function<void(std::string_view lines)> write;
  /// The judge's time at this moment, which no clock fault touches.
  std::function<ShowTime()> true_time;
  /// The node's monotonic clock.
  std::function<MonoTime()> now;
  std::function<bool(Id camera)> is_camera_off;
};

/// At a receiver it puts each replica's copy together apart from the other's, and reads what a picture shows
/// out of the picture itself. Reading it through is most of the cost, so a copy is read when its frame is
/// handed on. One reading then serves both if they are the same memory.
class Recorder final : public Observer {
 public:
  Recorder(WorkerKit& kit, Probes probes) : kit_(kit), probes_(std::move(probes)) {}

  void on_show(const ShowPtr& show) override;
  void on_idle(MonoTime now) override;
  bool is_camera_off(Id camera) override { return probes_.is_camera_off(camera); }
  Duration clock_error(MonoTime now) override;
  void on_merged(Id flow, FrameNumber frame) override;
  bool audits(Id flow, FrameNumber frame) override;
  void on_released(Id flow, const FrameSlot& slot, const std::vector<Rows>& rows) override;
  void on_picture_sent(Id output, FrameNumber frame, bool has_left, bool is_last) override;
  void on_marker_sent(Id output, FrameNumber frame) override;
  void on_picture_run(MonoTime now, const PacketRun& run, FrameWindow window) override;
  void on_marker(MonoTime now, const PacketHeader& header) override;
  void on_receipt_withheld(Id output, FrameNumber frame) override;
  void on_playout(const Playout& playout) override;

 private:
  /// A copy whose line has been written as if it were intact. It gets a second if it is not.
  struct UnreadCopy {
    Id from{};
    Playout picture;
    ShowTime at;
    bool leased = false;
  };

  ShowTime true_time_at(MonoTime at) const;
  /// Also of what the last reload removed, since its frames are still on their way.
  const std::string& name_of(Id id);
  /// Of pictures and sound. Data has no test signal.
  bool is_judged(Id flow) const;
  Fingerprint fingerprint(const Playout& playout, bool is_intact) const;
  void add_frame(Id from, const Playout& playout, ShowTime at, bool leased = false, bool is_intact = true);
  void add_handed_on(const Playout& playout, ShowTime at);
  void add_copy(Id from, Id output, const FrameSlot& slot, MonoTime arrived);
  void sweep_copies(MonoTime now, Id from, Merger& merger);

  WorkerKit& kit_;
  Probes probes_;
  ShowPtr show_;
  ShowPtr earlier_show_;
  std::unordered_map<Id, std::string> names_;
  std::string lines_;
  std::uint32_t last_lock_ = 0;
  Duration last_error_{};
  std::map<std::pair<Id, FrameNumber>, ShowTime> last_packets_;  ///< Of pictures that are leaving.

  Listener listener_;
  Counters uncounted_;
  FrameWindow window_;
  std::map<Id, LeasedCopies> copies_;                     ///< By replica, in every version.
  std::map<std::pair<Id, Id>, FrameNumber> last_marker_;  ///< By replica and output.
  std::vector<std::pair<Playout, ShowTime>> handed_on_;
  std::vector<UnreadCopy> unread_;
};

}  // namespace framelock::drill
