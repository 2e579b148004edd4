#include "srt_in/player.h"

#include <algorithm>
#include <utility>

#include "rtp/formats/jpeg_header.h"
#include "rtp/formats/media_clock.h"

namespace framelock::srt_in {
namespace {

/// ffmpeg's JPEG has one table for all its components. The fabric's has a header of one layout.
Buffer as_fabric_jpeg(const VideoFormat& format, Bytes file) {
  constexpr std::uint32_t kTables = 0xffdb;
  constexpr std::uint32_t kStartOfScan = 0xffda;
  constexpr std::size_t kTableBytes = 64;
  rtp::JpegHeader header{format.width, format.height, true};
  Buffer picture;
  for (std::size_t at = 2, end = 0;
       at + 4 <= file.size() && (end = at + 2 + rtp::load<2>(file, at + 2)) <= file.size(); at = end) {
    const std::uint32_t marker = rtp::load<2>(file, at);
    for (std::size_t table = at + 4; marker == kTables && table + 1 + kTableBytes <= end;
         table += 1 + kTableBytes) {
      for (std::size_t place = file[table]; place < 2; ++place)
        std::copy_n(&file[table + 1], kTableBytes, &header.tables[place * kTableBytes]);
    }
    if (marker != kStartOfScan) continue;
    header.write(picture);
    rtp::append(picture, file.subspan(end));
    break;
  }
  return picture;
}

std::int64_t samples_of(Passage passage) { return rtp::samples_of(rtp::span_of(passage.offset)); }

/// It is told the times at which it was due, since to be late does less harm here than to drop a frame.
void catch_up(auto& output, MonoTime& due, MonoTime now) {
  while (due <= now) due = output.poll(due);
}

}  // namespace

Player::Player(const Target& target, const rtp::Output::Send& send)
    : target_(target),
      pictures_("picture", target.picture, {target.picture_to}, target.rate, rtp::kMaxPacketBytes, send,
                false) {
  // Packets of 1 ms, or of 125 us where those would be too large.
  if (target.sound)
    sound_.emplace("sound", target.sound_to, target.rate, send, *target.sound,
                   target.sound->channels <= 8 ? 48 : 6);
  restart();
}

void Player::add_picture(MonoTime now, FrameNumber frame, Passage passage, Bytes picture) {
  const bool is_earlier = run_.newest && run_.newest->passage.offset != passage.offset;
  const FrameNumber gaps = is_earlier ? run_.gaps_before : run_.gaps;
  frame += gaps;
  passage.offset += rtp::ticks_of(time_of(gaps), rtp::kTicksPerSecond);
  // A decoder keeps the last pictures before a gap until it is over.
  if (gaps != run_.gaps && run_.origin && now > *run_.origin + time_of(frame)) return;
  run_.needed_origin = std::max(run_.needed_origin, now - time_of(frame));
  run_.pictures.push_back({frame, passage,
                           target_.picture.encoding == Encoding::kJpeg
                               ? as_fabric_jpeg(target_.picture, picture)
                               : Buffer(picture.begin(), picture.end())});
  if (std::ssize(run_.pictures) > target_.rate.frames_in(2 * kLongestWait + run_.sound_lag))
    run_.pictures.pop_front();
  if (!run_.window_ends) run_.window_ends = now + kWindow;
  if (now >= *run_.window_ends) steer(now);
}

void Player::add_sound(std::int64_t sample, Passage passage, Bytes samples) {
  run_.sound.add(sample - samples_of(passage), passage.lap, samples);
}

/// Timestamps that leap ahead with no time passing have jumped, and that stays closed.
void Player::open_gap(MonoTime now, Passage passage) {
  const std::optional<Newest> before = std::exchange(run_.newest, Newest{now, passage});
  if (!before || before->passage.offset == passage.offset) return;
  run_.gaps_before = run_.gaps;
  const Duration gap = rtp::span_of(before->passage.offset - passage.offset);
  if (passage.lap == before->passage.lap && gap > 0s && now - before->came > gap / 2)
    run_.gaps += target_.rate.frame_at(ShowTime(gap + target_.rate.period() / 2));
}

void Player::expect_sound(MonoTime now, Duration time, Passage passage, Duration lag) {
  open_gap(now, passage);
  // A frame needs its last sample at its start, and a decoder may keep its last block until the next comes.
  constexpr Duration kLongestBlock = 32ms;
  run_.sound_lag = lag + target_.rate.period() + kLongestBlock;
  const MonoTime needed = now + run_.sound_lag - time - time_of(run_.gaps);
  run_.needed_origin = std::max(run_.needed_origin, needed);
  if (run_.origin && needed > *run_.origin) move_origin(now, needed + kMargin);
}

/// Once in each window.
void Player::steer(MonoTime now) {
  const MonoTime wanted = std::exchange(run_.needed_origin, MonoTime::min()) + kMargin;
  run_.window_ends = now + kWindow;
  if (!run_.origin) {
    // ffmpeg begins with all that it has read to learn the stream. Until that has passed, the newest frame is
    // far earlier than the window's first.
    if (wanted + time_of(run_.pictures.back().frame) - now < kLongestWait + kMargin + run_.sound_lag)
      move_origin(now, wanted);
  } else if (wanted < *run_.origin - kMostExcess) {
    move_origin(now, wanted);
  } else {
    const Duration most = scaled(target_.rate.period(), kMostSlew);
    run_.slew =
        std::clamp(scaled(most, to_seconds(wanted - *run_.origin) / to_seconds(kMargin / 3)), -most, most);
  }
}

/// By whole frames, and with the timestamps keeping to the clock. So the gateway sees frames missing at most,
/// and never a jump.
void Player::move_origin(MonoTime now, MonoTime origin) {
  const auto frame_from = [&](MonoTime time) {
    return target_.rate.frame_from(ShowTime(time - zero_.value()));
  };
  if (!zero_) zero_ = origin - 1h;
  run_.first_number = frame_from(origin);
  run_.origin = *zero_ + time_of(run_.first_number);
  run_.next_sound = run_.next = std::max(run_.next, frame_from(now + 1ms) - run_.first_number);
  run_.slew = {};
}

MonoTime Player::poll(MonoTime now) {
  for (;;) {
    catch_up(pictures_, pictures_due_, now);
    if (sound_) catch_up(*sound_, sound_due_, now);
    const MonoTime due = std::min(pictures_due_, sound_due_);
    if (!run_.origin) return due;
    while (!run_.pictures.empty() && run_.pictures.front().frame < run_.next) run_.pictures.pop_front();
    const MonoTime picture_at = run_.pictures.empty() || pictures_due_ != kNever
                                    ? kNever
                                    : *run_.origin + time_of(run_.pictures.front().frame);
    const MonoTime sound_at = sound_ ? *run_.origin + time_of(run_.next_sound) : kNever;
    if (std::min(picture_at, sound_at) > now) return std::min({due, picture_at, sound_at});
    if (picture_at < now - kMargin) {
      move_origin(now, now - time_of(run_.pictures.front().frame) + kMargin);
    } else if (sound_at < now - kMargin) {
      ++run_.next_sound;
    } else {
      picture_at <= sound_at ? play_picture(picture_at) : play_sound(sound_at);
    }
  }
}

void Player::play_picture(MonoTime start) {
  const Decoded& picture = run_.pictures.front();
  run_.next = picture.frame + 1;
  run_.passage = picture.passage;
  run_.origin.value() += run_.slew;
  zero_.value() += run_.slew;
  pictures_.play(start, run_.first_number + picture.frame, false, std::array{Bytes(picture.bytes)});
  pictures_due_ = start;
  ++frames_;
}

void Player::play_sound(MonoTime start) {
  const FrameNumber number = run_.first_number + run_.next_sound++;
  const std::int64_t shift = first_sample(target_.rate, run_.first_number) + samples_of(run_.passage);
  const Buffer samples = run_.sound.take(first_sample(target_.rate, number) - shift,
                                         first_sample(target_.rate, number + 1) - shift, run_.passage.lap);
  if (samples.empty()) return;
  sound_.value().play(start, number, samples);
  sound_due_ = std::min(sound_due_, start);
}

}  // namespace framelock::srt_in
