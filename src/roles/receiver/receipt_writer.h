// Chooses the frames of one flow for which a receiver tells the standby that it has them.
#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/small_vector.hpp>

#include "media/receipt.h"
#include "receiver/output_merger.h"

namespace framelock {

class ReceiptWriter {
 public:
  using Receipts = boost::container::small_vector<Receipt, 4>;

  /// `secret` is random. It keeps the standby from foreseeing which receipts are withheld.
  ReceiptWriter(Rate rate, std::uint64_t secret) : rate_(rate), secret_(secret) {}

  /// A packet of the frame has come. Copies that the standby made alone earn no receipt, so that it stops
  /// waiting for a replica that has failed.
  void on_packet(FrameNumber frame, bool is_from_standby);
  /// Whether `write` has any frame to look at.
  bool has_news() const { return has_news_; }
  /// Receipts for the frames that have become whole since the last call. `whole` is as OutputMerger::whole.
  Receipts write(Id flow, const std::function<OutputMerger::Whole(FrameNumber)>& whole,
                 const std::function<bool(const Grain&)>& is_worth_it);
  void forget_before(FrameNumber frame) { frames_.erase(frames_.begin(), frames_.lower_bound(frame)); }

  /// One frame in each second gets none, so that the standby is always being tried.
  bool withholds(FrameNumber frame) const;

 private:
  struct Frame {
    bool is_withheld = false;
    bool is_from_first = false;
    bool has_news = false;
    std::optional<std::uint32_t> version;  ///< Of the copy in its last receipt.
  };

  Rate rate_;
  std::uint64_t secret_;
  bool has_news_ = false;
  boost::container::flat_map<FrameNumber, Frame> frames_;
};

}  // namespace framelock
