// The thread that finds a hand-off's taker, and sends it frames for as long as the call lasts. Each call gets
// a stream of its own, from the present on.
#pragma once

#include <condition_variable>
#include <deque>
#include <filesystem>
#include <functional>
#include <optional>
#include <thread>

#include "hand_off/frame.h"
#include "hand_off/health.h"
#include "hand_off/streams.h"

namespace framelock::hand_off {

struct Order {
  std::optional<SrtUrl> srt;
  std::filesystem::path passphrase_file;  ///< Read for each call.
  std::string other_url;                  ///< Where ffmpeg itself sends the stream, if there is no `srt`.
  bool is_untouched = false;
  std::string video_rate;
};

class Courier {
 public:
  /// Older frames are skipped.
  static constexpr Duration kLongestQueue = 500ms;

  Courier(Streams streams, Order order);

  /// Never waits for the taker.
  void post(Frame frame);
  /// For the next call. The streams must have the formats that they had.
  void follow(const Streams& streams);
  /// All but what the Framer counts. Throws whatever has ended the thread.
  Readings readings() const;

 private:
  void run(const std::stop_token& stop);
  void send_untouched(const sidecar::SrtCall& call, const std::stop_token& stop);
  /// `call` is null for `other_url`.
  void send_encoded(const sidecar::SrtCall* call, const std::stop_token& stop);
  /// `take` is also told whether more are waiting.
  void for_each_frame(const sidecar::SrtCall* call, const std::stop_token& stop,
                      const std::function<void(const Frame&, bool is_behind)>& take);
  void send(const sidecar::SrtCall& call, Bytes stream);
  void say(std::string why_no_taker);

  Streams streams_;  ///< Of this call. Only the thread changes it.
  Streams next_streams_;
  const Order order_;
  mutable std::mutex mutex_;
  std::condition_variable_any posted_;
  std::deque<Frame> queue_;
  std::optional<FrameNumber> taken_;  ///< In this call. Empty between calls.
  Readings readings_{.why_no_taker = "it is starting"};
  std::exception_ptr failure_;
  std::jthread thread_;
};

}  // namespace framelock::hand_off
