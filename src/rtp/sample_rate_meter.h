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
/// A queue that grows at just the pace of a lower rate looks the same while it lasts. So that finding is
/// withdrawn at the first packet that such a source could not have sent yet.
class SampleRateMeter {
 public:
  /// A locked source's timestamps tell the time, so it is right until shown to have another usual rate. That
  /// takes a second, by when it has strayed further than two legs may be apart.
  explicit SampleRateMeter(bool is_locked);

  /// Packets are taken `now`, in order, though their arrivals may not be.
  void add(ShowTime now, ShowTime arrival, std::uint32_t timestamp);

  /// It is locked or has been seen to keep time, and has not since been seen to have another rate.
  bool is_right() const { return is_right_ && !change_; }
  /// Samples a second, if that is over 1% from the show's.
  std::optional<int> other_rate() const { return change_ ? change_->rate : other_rate_; }
  /// Samples that the source gains in a second.
  double drift() const { return drift_; }

 private:
  static constexpr std::size_t kSteps = 128;
  static constexpr std::array kUsualRates{8000,  11025, 16000, 22050, 24000,  32000,
                                          44100, 48000, 88200, 96000, 176400, 192000};
  static constexpr std::size_t kShowsRate = 7;
  static_assert(kUsualRates[kShowsRate] == kSampleRate);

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

  struct Change {
    int rate = 0;
    Quickest quickest;  ///< Of the packets that showed it.
  };

  static std::optional<int> usual_rate_near(double rate);
  /// The seconds that a source of that rate has gained from one packet to the other.
  static double gain_at(int rate, const Quickest& from, const Quickest& to);
  static Step step(const Quickest& from, const Quickest& to);
  /// Two ways to sum up all the steps.
  Step without_jumps() const;
  Step along_the_quickest() const;
  void judge();
  void add_to_slice(ShowTime now, const Quickest& packet);
  void judge_slices();
  /// The seconds that a source of that rate has gained from the first slice to that one.
  double gain_until(std::size_t slice, std::size_t usual_rate) const;
  bool keeps_to(std::size_t usual_rate) const;
  bool fits_better_throughout(std::size_t usual_rate) const;
  bool is_catching_up(const Quickest& packet) const;

  bool is_locked_;
  ShowTime began_;
  std::optional<Quickest> quickest_;
  std::optional<Quickest> last_;
  boost::circular_buffer<Step> steps_{kSteps};  ///< The newest first.
  bool is_right_;
  std::optional<int> other_rate_;
  double drift_ = 0;
  boost::circular_buffer<Slice> slices_;  ///< The oldest first.
  std::optional<Change> change_;
};

}  // namespace framelock::rtp
