#pragma once

#include "media/pieces.h"
#include "media/twin_report.h"

namespace framelock {

/// Compares the frames that twin gateways have had of one stream: which came whole, and whether they were the
/// same.
class TwinTally {
 public:
  explicit TwinTally(Rate rate) : rate_(rate) {}

  void count(FrameNumber frame);
  /// The stream has got this far, whether or not its frames are whole.
  void reach(FrameNumber frame);
  /// For a frame that was made under the lead's timing.
  void sample(FrameNumber frame, const Pieces& bytes);
  void compare(ShowTime now, const Receipts& twins);

  const Receipts& receipts() const { return receipts_; }
  /// Whether the twin has lately lacked more frames than this gateway.
  bool twin_loses_more() const { return twins_deficit_ >= kTellingDeficit; }
  /// Empty until a frame has been compared.
  std::optional<bool> are_alike() const { return are_alike_; }

 private:
  /// A slip costs one frame, and two encoders may come back from a gap a frame apart.
  static constexpr int kTellingDeficit = 3;

  void move_to(FrameNumber newest);

  Rate rate_;
  Receipts receipts_;
  std::map<FrameNumber, std::uint32_t> checksums_;  ///< More than the receipts have room for.
  FrameNumber compared_to_ = 0;
  int twins_deficit_ = 0;
  ShowTime twin_lacked_at_;
  std::optional<bool> are_alike_;
  ShowTime differed_at_;
};

}  // namespace framelock
