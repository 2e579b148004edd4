#include "hand_off/courier.h"

#include <spdlog/spdlog.h>

#include "hand_off/coding.h"
#include "hand_off/ffmpeg_command.h"
#include "hand_off/matroska.h"
#include "hand_off/tr07.h"
#include "sidecar/ffmpeg.h"

namespace framelock::hand_off {
namespace {

using sidecar::SrtCall;

constexpr Duration kBetweenCalls = 500ms;
/// What is skipped before ffmpeg has taken this many is the time that it needs to start.
constexpr FrameNumber kFramesOfStart = 25;
constexpr std::size_t kBurstBytes = 32 * TransportStream::kPacketsTogether * TransportStream::kPacketBytes;

}  // namespace

Courier::Courier(Streams streams, Order order)
    : streams_(std::move(streams)),
      next_streams_(streams_),
      order_(std::move(order)),
      thread_(std::bind_front(&Courier::run, this)) {}

void Courier::post(Frame frame) {
  const std::scoped_lock lock(mutex_);
  ++readings_.frames;
  if (!taken_) return;
  if (std::ssize(queue_) > streams_.rate.frames_in(kLongestQueue)) {
    queue_.pop_front();
    readings_.skipped_frames += order_.is_untouched || *taken_ >= kFramesOfStart ? 1 : 0;
  }
  queue_.push_back(std::move(frame));
  posted_.notify_one();
}

void Courier::follow(const Streams& streams) {
  const std::scoped_lock lock(mutex_);
  next_streams_ = streams;
}

Readings Courier::readings() const {
  const std::scoped_lock lock(mutex_);
  if (failure_) std::rethrow_exception(failure_);
  return readings_;
}

void Courier::run(const std::stop_token& stop) try {
  order_.is_untouched ? Tr07Muxer::check(streams_) : check_encodable(streams_, sidecar::list_codecs());
  if (!order_.srt) return send_encoded(nullptr, stop);
  while (!stop.stop_requested()) {
    if (const auto call = sidecar::make_call(*order_.srt, SrtCall::Side::kSender, order_.passphrase_file,
                                             stop, std::bind_front(&Courier::say, this))) {
      spdlog::info("sending to {}", call->peer());
      order_.is_untouched ? send_untouched(*call, stop) : send_encoded(call.get(), stop);
      say(fmt::format("the call with {} has ended", call->peer()));
    }
    std::unique_lock lock(mutex_);
    posted_.wait_for(lock, stop, kBetweenCalls, [] { return false; });
  }
} catch (const std::exception&) {
  const std::scoped_lock lock(mutex_);
  failure_ = std::current_exception();
}

/// Each frame is spread over most of its period, since a line that carries the mean rate may not take a
/// burst.
void Courier::send_untouched(const SrtCall& call, const std::stop_token& stop) {
  Tr07Muxer muxer(streams_);
  const Duration span = streams_.rate.period() * 9 / 10;
  for_each_frame(&call, stop, [&](const Frame& frame, bool is_behind) {
    const auto start = std::chrono::steady_clock::now();
    const Buffer stream = muxer.write(frame);
    for (std::size_t sent = 0; sent < stream.size(); sent += kBurstBytes) {
      const double part = static_cast<double>(sent) / static_cast<double>(stream.size());
      std::this_thread::sleep_until(start + scaled(span, is_behind ? part / 2 : part));
      send(call, Bytes(stream).subspan(sent, std::min(kBurstBytes, stream.size() - sent)));
    }
  });
}

void Courier::send_encoded(const SrtCall* call, const std::stop_token& stop) {
  LeapMarker leaps;
  const auto send_packets = [&](Bytes stream) {
    const Bytes whole = stream.first(stream.size() - stream.size() % TransportStream::kPacketBytes);
    Buffer packets(whole.begin(), whole.end());
    if (fits_mpeg_ts(streams_)) leaps.mark(packets);
    send(*call, packets);
    return whole.size();
  };
  std::optional<sidecar::Ffmpeg> ffmpeg;
  Buffer coding;
  Buffer bytes;
  for_each_frame(call, stop, [&](const Frame& frame, bool /*is_behind*/) {
    if (const Buffer before = std::exchange(coding, coding_of(streams_, frame));
        !ffmpeg || before != coding) {
      auto command =
          ffmpeg_command(streams_, order_.video_rate, call != nullptr ? "pipe:1" : order_.other_url);
      // Its timestamps go on from those of the one before.
      command.insert(command.end() - 1,
                     {"-output_ts_offset", fmt::format("{}ms", frame.time * 1000 / kTicksPerSecond)});
      ffmpeg.emplace(command, call != nullptr ? sidecar::Ffmpeg::Sink(send_packets) : nullptr);
      ffmpeg->write(matroska_header(streams_), stop);
    }
    write_matroska(streams_, frame, bytes);
    ffmpeg->write(bytes, stop);
  });
}

void Courier::for_each_frame(const SrtCall* call, const std::stop_token& stop,
                             const std::function<void(const Frame&, bool)>& take) {
  std::unique_lock lock(mutex_);
  readings_.why_no_taker.clear();
  streams_ = next_streams_;
  taken_ = 0;
  for (SrtCall::Counts before; !stop.stop_requested();) {
    if (call != nullptr) {
      const SrtCall::Counts counts = call->counts();
      if (!call->is_up()) break;
      readings_.link.sent_bytes += counts.sent_bytes - before.sent_bytes;
      readings_.link.resent_packets += counts.resent_packets - before.resent_packets;
      readings_.link.dropped_packets += counts.dropped_packets - before.dropped_packets;
      readings_.link.round_trip = counts.round_trip;
      readings_.link.latency = counts.latency;
      before = counts;
    }
    if (!posted_.wait_for(lock, stop, 100ms, [&] { return !queue_.empty(); })) continue;
    const Frame frame = std::move(queue_.front());
    queue_.pop_front();
    ++*taken_;
    const bool is_behind = !queue_.empty();
    lock.unlock();
    take(frame, is_behind);
    lock.lock();
  }
  taken_.reset();
  queue_.clear();
}

void Courier::send(const SrtCall& call, Bytes stream) {
  const std::size_t whole =
      call.packet_bytes() / TransportStream::kPacketBytes * TransportStream::kPacketBytes;
  const std::size_t most = whole > 0 ? whole : call.packet_bytes();
  for (std::size_t sent = 0; sent < stream.size(); sent += most) {
    if (call.send(stream.subspan(sent, std::min(most, stream.size() - sent)))) continue;
    if (!call.is_up()) return;
    const std::scoped_lock lock(mutex_);
    ++readings_.link.dropped_packets;
  }
}

void Courier::say(std::string why_no_taker) {
  const std::scoped_lock lock(mutex_);
  readings_.why_no_taker = std::move(why_no_taker);
}

}  // namespace framelock::hand_off
