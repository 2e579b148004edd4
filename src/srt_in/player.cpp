#include "srt_in/player.h"

#include <algorithm>
#include <utility>

#include "rtp/jpeg_header.h"
#include "rtp/media_clock.h"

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
}

/// AVI is chunks, each with four letters, a length, and padding to an even size. Those in lists are read in
/// turn.
std::size_t Player::read(MonoTime now, Bytes avi) {
  constexpr std::size_t kHeadBytes = 8;
  std::size_t used = 0;
  while (avi.size() - used >= kHeadBytes) {
    const std::string name(&avi[used], &avi[used + 4]);
    const std::size_t length =
        name == "RIFF" || name == "LIST" ? 4 : boost::endian::load_little_u32(&avi[used + 4]);
    if (avi.size() - used < kHeadBytes + length + length % 2) break;
    if (name.starts_with("00d")) add_picture(now, avi.subspan(used + kHeadBytes, length));
    if (name == "01wb" && sound_) add_sound(now, avi.subspan(used + kHeadBytes, length));
    used += kHeadBytes + length + length % 2;
  }
  return used;
}

void Player::add_picture(MonoTime now, Bytes picture) {
  run_.needed_origin = std::max(run_.needed_origin, now - time_of(run_.picture_count++));
  run_.pictures.push_back(target_.picture.encoding == Encoding::kJpeg
                              ? as_fabric_jpeg(target_.picture, picture)
                              : Buffer(picture.begin(), picture.end()));
  if (std::ssize(run_.pictures) > target_.rate.frames_in(2 * kLongestWait)) run_.pictures.pop_front();
  if (!run_.window_ends) run_.window_ends = now + kWindow;
  if (now >= *run_.window_ends) steer(now);
}

void Player::add_sound(MonoTime now, Bytes samples) {
  const SoundFormat format = target_.sound.value();
  // A frame needs its last sample at its start.
  const Duration time = rtp::span_of(run_.sample_count, kSampleRate) - target_.rate.period();
  if (time + kLongestWait > time_of(run_.picture_count))
    run_.needed_origin = std::max(run_.needed_origin, now - time);
  const std::size_t count = samples.size() / format.sample_bytes();
  for (std::size_t word = 0; word < count * format.channels; ++word) {
    const Bytes bytes = samples.subspan(word * format.word_bytes(), format.word_bytes());
    run_.sound.insert(run_.sound.end(), bytes.rbegin(), bytes.rend());
  }
  run_.sample_count += static_cast<std::int64_t>(count);
  const auto most = static_cast<std::ptrdiff_t>(rtp::samples_of(2 * kLongestWait) * format.sample_bytes());
  if (std::ssize(run_.sound) > most) run_.sound.erase(run_.sound.begin(), run_.sound.end() - most);
}

/// Once in each window.
void Player::steer(MonoTime now) {
  const MonoTime wanted = std::exchange(run_.needed_origin, MonoTime::min()) + kMargin;
  run_.window_ends = now + kWindow;
  if (!run_.origin) {
    // ffmpeg begins with all that it has read to learn the stream. Until that has passed, the newest frame is
    // far earlier than the window's first.
    if (wanted + time_of(run_.picture_count) - now < kLongestWait + kMargin) move_origin(now, wanted);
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
  run_.next = std::max(run_.next, frame_from(now + 1ms) - run_.first_number);
  run_.slew = {};
}

MonoTime Player::poll(MonoTime now) {
  for (;;) {
    catch_up(pictures_, pictures_due_, now);
    if (sound_) catch_up(*sound_, sound_due_, now);
    if (!run_.origin || run_.next >= run_.picture_count || pictures_due_ != kNever) break;
    const MonoTime start = *run_.origin + time_of(run_.next);
    if (start > now) return std::min(start, sound_due_);
    now - start > kMargin ? move_origin(now, now - time_of(run_.next) + kMargin) : play(start);
  }
  return std::min(pictures_due_, sound_due_);
}

void Player::play(MonoTime start) {
  const Rate rate = target_.rate;
  const FrameNumber number = run_.first_number + run_.next;
  const std::int64_t waiting = run_.picture_count - run_.next++;
  run_.origin.value() += run_.slew;
  zero_.value() += run_.slew;
  if (waiting > std::ssize(run_.pictures)) return;
  run_.pictures.erase(run_.pictures.begin(), run_.pictures.end() - waiting);
  pictures_.play(start, number, false, std::array{Bytes(run_.pictures.front())});
  pictures_due_ = start;
  ++frames_;

  if (!sound_) return;
  const auto sample_bytes = static_cast<std::int64_t>(target_.sound.value().sample_bytes());
  const auto bytes_from = [&](FrameNumber frame) {
    return (run_.sample_count - first_sample(rate, frame) + first_sample(rate, run_.first_number)) *
           sample_bytes;
  };
  if (bytes_from(number) > std::ssize(run_.sound) || bytes_from(number + 1) < 0) return;
  sound_->play(start, number,
               Buffer(run_.sound.end() - bytes_from(number), run_.sound.end() - bytes_from(number + 1)));
  sound_due_ = std::min(sound_due_, start);
}

}  // namespace framelock::srt_in
