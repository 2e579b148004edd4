// Measures a sound's sample clock against the show's.
#pragma once

#include <array>
#include <boost/circular_buffer.hpp>
#include <optional>

#include "show/sound_format.h"
#include "time/time.h"

namespace framelock::rtp {

/// Queues and bursts only ever delay a packet, so it compares the quickest of each quarter of a second. That
/// takes seconds to tell another rate from a sender that is short of CPU. But such a sender does not keep
/// exactly to one of the usual rates, so a change to one of those is known within 350 ms.
///
/// A queue that grows or empties also looks like another rate. So a source that has kept time is believed
/// for as long as it is within kLongestQueue of that time, unless it runs free and keeps to a usual rate.
class SampleRateMeter {
 public:
  /// ST 2022-7's class B, and a burst.
  static constexpr Duration kLongestQueue = 60ms;

  explicit SampleRateMeter(bool is_locked) : is_locked_(is_locked) {}

  /// Packets are taken `now`, in order, though their arrivals may not be.
  void add(ShowTime now, ShowTime arrival, std::uint32_t timestamp);

  /// It has been seen to keep time, and not since to have another rate. Empty until it has shown either.
  std::optional<bool> is_right() const { return changed_to_ ? false : is_right_; }
  /// Samples a second, if that is over 1% from the show's.
  std::optional<int> other_rate() const { return changed_to_ ? changed_to_ : other_rate_; }
  /// What comes too fast has yet to catch up with its old time, so it may only be a backlog.
  bool may_be_backlog() const { return changed_to_ && !other_rate_ && is_catching_up_; }
  /// It has kept time, and now seems to have another rate, which may yet prove to be a queue or a backlog.
  bool is_in_doubt() const {
    return is_right_ == true && changed_to_ && (changed_to_ < kSampleRate || is_catching_up_);
  }
  /// Samples that the source gains in a second.
  double drift() const { return drift_; }

 private:
  static constexpr std::size_t kSteps = 128;
  static constexpr std::array kUsualRates{8000,  11025, 16000, 22050, 24000,  32000,
                                          44100, 48000, 88200, 96000, 176400, 192000};
  static constexpr std::size_t kRightRate = 7;  ///< Its place among those.
  static constexpr std::size_t kSlices = 6;

  struct Quickest {
    ShowTime arrival;
    std::uint32_t timestamp = 0;
  };
  /// From one quarter's quickest packet to the next's.
  struct Step {
    double seconds = 0;
    double gain = 0;  ///< In samples.
  };

  /// For each usual rate, the quickest of a twentieth of a second's packets, if the source has that rate.
  struct Slice {
    ShowTime began;
    std::array<Quickest, kUsualRates.size()> quickest;
  };

  static int nearest_usual_rate(double rate);
  /// The seconds that a source of that rate has gained from one packet to the other.
  static double gain_at(int rate, const Quickest& from, const Quickest& to);
  static Step step(const Quickest& from, const Quickest& to);
  /// Two ways to sum up the steps: all of them, or so many of the newest.
  Step without_jumps() const;
  Step along_the_quickest(std::size_t newest) const;
  void judge();
  void add_to_slice(ShowTime now, const Quickest& packet);
  void judge_slices();
  bool keeps_to(std::size_t usual_rate) const;
  /// The seconds by which the newest slices are ahead of `on_time_`.
  double lead() const;
  bool may_be_queued() const;

  bool is_locked_;
  ShowTime began_;
  std::optional<Quickest> quickest_;
  std::optional<Quickest> last_;
  boost::circular_buffer<Step> steps_{kSteps};  ///< The newest first.
  std::size_t steps_in_doubt_ = 0;              ///< Since it was last seen to keep time.
  std::optional<bool> is_right_;
  std::optional<int> other_rate_;
  double drift_ = 0;
  boost::circular_buffer<Slice> slices_{kSlices};  ///< The oldest first.
  std::optional<int> changed_to_;
  std::optional<Quickest> on_time_;  ///< From when it was last seen to keep time.
  bool is_catching_up_ = false;
};

}  // namespace framelock::rtp
