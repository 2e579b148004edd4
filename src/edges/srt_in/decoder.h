// The thread and the ffmpeg of one track, so that neither track can hold the other up.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "sidecar/confinement.h"
#include "srt_in/conform.h"

namespace framelock::srt_in {

class TrackDecoder {
 public:
  /// An ffmpeg that is this far behind has failed.
  static constexpr Duration kMostBehind = 10s;
  /// From a failure to the next ffmpeg.
  static constexpr Duration kPause = 500ms;

  TrackDecoder(const sidecar::Confinement& confinement, DecodedSink sink);

  /// Never waits.
  void post(std::vector<Portion> portions);
  /// Why an ffmpeg has failed since this was last asked, if one has.
  std::string take_failure();

 private:
  void run(const std::stop_token& stop);

  const sidecar::Confinement& confinement_;
  const DecodedSink sink_;
  std::mutex mutex_;
  std::condition_variable_any posted_;
  std::deque<std::pair<MonoTime, Portion>> queue_;
  std::string failure_;
  std::jthread thread_;
};

}  // namespace framelock::srt_in
