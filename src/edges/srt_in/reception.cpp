#include "srt_in/reception.h"

#include <spdlog/spdlog.h>

#include "srt_in/decoder.h"
#include "srt_in/splitter.h"

namespace framelock::srt_in {
namespace {

constexpr Duration kBetweenCalls = 500ms;
constexpr Duration kReadEvery = 2ms;
constexpr Duration kAlarmHold = 3s;
/// Some muxers list a track only once it has begun.
constexpr Duration kTimeToListPicture = 3s;

}  // namespace

Reception::Reception(const Target& target, SrtUrl url, std::filesystem::path passphrase_file,
                     const sidecar::Confinement& confinement)
    : target_(target),
      url_(std::move(url)),
      passphrase_file_(std::move(passphrase_file)),
      confinement_(confinement),
      socket_({target.picture_to.ip, 0, target.picture_to.v6}),
      player_(target, [this](const Batch& batch) { return socket_.send(batch); }),
      caller_(std::bind_front(&Reception::make_calls, this)) {
  loop_.start("rtp out", [this](MonoTime now) {
    const std::scoped_lock lock(mutex_);
    return player_.poll(now);
  });
}

Status Reception::status(MonoTime now) {
  const std::scoped_lock lock(mutex_);
  Status status;
  status.add("srt_in_frames_total", {}, static_cast<double>(player_.frames()));
  status.add("srt_in_dropped_packets_total", {}, static_cast<double>(counts_.dropped_packets));
  status.add("srt_in_round_trip_seconds", {}, to_seconds(counts_.round_trip));
  if (!why_no_call_.empty()) status.alarm("srt_no_call", {}, "has no call: " + why_no_call_);
  if (!why_undecoded_.empty()) {
    status.alarm("srt_undecoded", {}, "could not be decoded: " + why_undecoded_);
  } else if (!why_no_sound_.empty()) {
    status.alarm("srt_undecoded", {}, "has sound that could not be decoded: " + why_no_sound_);
  }
  if (now < lost_at_ + kAlarmHold)
    status.alarm("srt_loss", {}, "loses packets that its line does not carry in time");
  return status;
}

void Reception::make_calls(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    if (const auto call = sidecar::make_call(url_, sidecar::SrtCall::Side::kTaker, passphrase_file_, stop,
                                             std::bind_front(&Reception::say, this))) {
      spdlog::info("receiving from {}", call->peer());
      say({});
      try {
        decode(*call, stop);
      } catch (const std::runtime_error& error) {
        const std::scoped_lock lock(mutex_);
        why_undecoded_ = fmt::format("{}. Have {} send H.264 or HEVC in MPEG-TS", error.what(), call->peer());
      }
      say(fmt::format("that with {} has ended", call->peer()));
    }
    if (!stop.stop_requested()) std::this_thread::sleep_for(kBetweenCalls);
  }
}

void Reception::decode(const sidecar::SrtCall& call, const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  player_.restart();
  why_no_sound_.clear();
  std::uint64_t frames = player_.frames();
  const std::int64_t dropped_before = counts_.dropped_packets;
  lock.unlock();
  Splitter splitter(target_);
  TrackDecoder pictures(confinement_, [&](FrameNumber frame, Bytes picture) {
    const std::int64_t time =
        rtp::ticks_of(target_.rate.capture(frame).time_since_epoch(), rtp::kTicksPerSecond);
    const std::scoped_lock reading(mutex_);
    player_.add_picture(real_platform().now(), frame, splitter.time_of(kPictureTrack).passage_at(time),
                        picture);
    loop_.wake();
  });
  TrackDecoder sound(confinement_, [&](std::int64_t sample, Bytes samples) {
    const std::scoped_lock reading(mutex_);
    player_.add_sound(sample,
                      splitter.time_of(kSoundTrack).passage_at(sample * rtp::kTicksPerSecond / kSampleRate),
                      samples);
    why_no_sound_.clear();
  });
  MonoTime played_at = real_platform().now();
  for (Buffer bytes; !stop.stop_requested();) {
    call.receive(bytes);
    if (bytes.empty()) std::this_thread::sleep_for(kReadEvery);
    sidecar::SrtCall::Counts counts = call.counts();
    if (!call.is_up()) return;

    const MonoTime now = real_platform().now();
    const std::scoped_lock counting(mutex_);
    const std::int64_t time_before = splitter.time_of(kPictureTrack).time();
    auto portions = splitter.read(bytes);
    pictures.post(std::move(portions[kPictureTrack]));
    sound.post(std::move(portions[kSoundTrack]));
    const std::int64_t time = splitter.time_of(kPictureTrack).time();
    if (const auto lag = splitter.sound_lag(); lag && time > time_before)
      player_.expect_sound(now, rtp::span_of(time), splitter.time_of(kPictureTrack).passage(), *lag);

    if (const std::string failure = pictures.take_failure(); !failure.empty())
      throw std::runtime_error(failure);
    if (const std::string failure = sound.take_failure(); !failure.empty()) why_no_sound_ = failure;
    if (splitter.lists_no_picture() && now - played_at > kTimeToListPicture)
      throw std::runtime_error("it lists no picture");
    counts.dropped_packets += dropped_before;
    if (std::exchange(counts_, counts).dropped_packets < counts.dropped_packets) lost_at_ = now;
    if (std::exchange(frames, player_.frames()) < player_.frames()) {
      played_at = now;
      why_undecoded_.clear();
    }
    if (now - played_at > kPatience)
      throw std::runtime_error(fmt::format("no picture came for {} s", kPatience / 1s));
  }
}

void Reception::say(std::string why_no_call) {
  const std::scoped_lock lock(mutex_);
  why_no_call_ = std::move(why_no_call);
}

}  // namespace framelock::srt_in
