#include "srt_in/decoder.h"

#include "io/platform.h"
#include "sidecar/ffmpeg.h"

namespace framelock::srt_in {

TrackDecoder::TrackDecoder(const sidecar::Confinement& confinement, DecodedSink sink)
    : confinement_(confinement), sink_(std::move(sink)), thread_(std::bind_front(&TrackDecoder::run, this)) {}

void TrackDecoder::post(std::vector<Portion> portions) {
  const std::scoped_lock lock(mutex_);
  for (Portion& portion : portions) queue_.emplace_back(real_platform().now(), std::move(portion));
  if (!queue_.empty()) posted_.notify_one();
}

std::string TrackDecoder::take_failure() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(failure_, {});
}

void TrackDecoder::run(const std::stop_token& stop) {
  std::optional<sidecar::Ffmpeg> ffmpeg;
  std::vector<std::string> command;
  MonoTime paused_until = MonoTime::min();
  for (std::unique_lock lock(mutex_);
       posted_.wait(lock, stop, [&] { return !queue_.empty(); }) && !stop.stop_requested();) {
    const auto [posted_at, portion] = std::move(queue_.front());
    queue_.pop_front();
    if (!portion.command.empty()) command = portion.command;
    if (posted_at < paused_until) continue;
    lock.unlock();
    try {
      if (real_platform().now() - posted_at > kMostBehind) throw std::runtime_error("ffmpeg cannot keep up");
      if (!ffmpeg || !portion.command.empty())
        ffmpeg.emplace(
            command, [this](Bytes output) { return read_decoded(output, sink_); }, &confinement_);
      ffmpeg->write(portion.bytes, stop);
      lock.lock();
    } catch (const std::runtime_error& error) {
      ffmpeg.reset();
      paused_until = real_platform().now() + kPause;
      lock.lock();
      failure_ = error.what();
    }
  }
}

}  // namespace framelock::srt_in
