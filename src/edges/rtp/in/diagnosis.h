// Works out what is wrong with one sender's video, so that an alarm names the cause and not a symptom.
#pragma once

#include <map>

#include "rtp/in/assembler.h"
#include "rtp/in/findings.h"
#include "rtp/in/rate_meter.h"

namespace framelock::rtp {

class Diagnosis {
 public:
  /// A proxy stream may have any rate, so it is not `paced`.
  Diagnosis(const VideoFormat& format, Rate rate, bool paced, Findings& findings, bool is_half_rate = false)
      : format_(format),
        rate_(rate),
        paced_(paced),
        is_half_rate_(is_half_rate),
        meter_(rate),
        findings_(findings) {}

  /// For every frame, whole or not. Returns how many frames were lost before it without a trace.
  int examine(MonoTime now, const Frame& frame);
  /// In interlaced video, `examine` is given each first field.
  void examine_second_field(MonoTime now, const Frame& field);

 private:
  /// One frame proves nothing, since sound or a fragment can look like the start of any encoding.
  struct Sample {
    MonoTime began;
    std::uint32_t first_timestamp = 0;
    int frames = 0;
    int malformed = 0;
    int lone_packets = 0;
    int starts = 0;
    int markers = 0;
    std::map<std::string, int> strangers;
  };
  struct Previous {
    bool is_whole = false;
    std::uint32_t timestamp = 0;
    SequenceRange packets;
  };

  int frames_lost_before(const Frame& frame) const;
  void add_to_sample(MonoTime now, const Frame& frame);
  void judge_sample(MonoTime now, const Frame& last);

  VideoFormat format_;
  Rate rate_;
  bool paced_;
  bool is_half_rate_;  ///< Whether `rate_` is half the show's.
  RateMeter meter_;
  std::optional<Previous> previous_;
  Sample sample_;
  Findings& findings_;
};

}  // namespace framelock::rtp
