// Seeded draws that are the same under every standard library, and cost about a nanosecond.
#pragma once

#include <algorithm>
#include <cstdint>

namespace framelock {

/// SplitMix64 (Steele, Lea and Flood), whose nth draw can be had without making the others.
class Chance {
 public:
  explicit Chance(std::uint64_t seed) : seed_(seed) {}

  static constexpr std::uint64_t bits_at(std::uint64_t seed, std::uint64_t index) {
    std::uint64_t bits = seed + (index + 1) * 0x9e3779b97f4a7c15;
    bits = (bits ^ (bits >> 30)) * 0xbf58476d1ce4e5b9;
    bits = (bits ^ (bits >> 27)) * 0x94d049bb133111eb;
    return bits ^ (bits >> 31);
  }
  /// From 0 up to, but not including, 1.
  static constexpr double share_at(std::uint64_t seed, std::uint64_t index) {
    return static_cast<double>(bits_at(seed, index) >> 11) * 0x1p-53;
  }

  double share() { return share_at(seed_, drawn_++); }
  std::uint64_t below(std::uint64_t bound) { return bits_at(seed_, drawn_++) % bound; }
  bool happens(double probability) { return probability > 0 && share() < probability; }

  std::uint64_t drawn() const { return drawn_; }
  void skip_to(std::uint64_t drawn) { drawn_ = drawn; }

 private:
  std::uint64_t seed_;
  std::uint64_t drawn_ = 0;
};

/// Gilbert's two-state channel: it loses a given share of packets, in runs of a given mean length.
class LossRuns {
 public:
  /// At least one packet passes between two runs, so a share too high for the length makes the runs longer.
  LossRuns(double share, double mean_run)
      : ends_(share > 0 ? std::min(1 / std::max(mean_run, 1.0), (1 - share) / share) : 1),
        begins_(share < 1 ? ends_ * share / (1 - share) : 1) {}

  bool loses_next(Chance& chance) {
    losing_ = losing_ ? !chance.happens(ends_) : chance.happens(begins_);
    return losing_;
  }

  bool is_losing() const { return losing_; }
  void set_losing(bool losing) { losing_ = losing; }

 private:
  double ends_;
  double begins_;
  bool losing_ = false;
};

}  // namespace framelock
