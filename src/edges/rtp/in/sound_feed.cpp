#include "rtp/in/sound_feed.h"

#include <fmt/ranges.h>

#include <bit>
#include <cmath>

#include "rtp/formats/media_clock.h"
#include "show/show.h"

namespace framelock::rtp {
namespace {

using Cause = Findings::Cause;

/// One is a jump in the timestamps. This many are another format.
constexpr int kMisfitsOfOtherFormat = 8;
/// A sequence number that is further back than this is of a restart, and no straggler.
constexpr int kMostReordering = 1000;
constexpr Duration kBlock = 20ms;
/// A longer gap than this is a pause, and not loss.
constexpr Duration kLongestGap = 250ms;

/// Packets do not name their format, and only the bytes in a sample can be seen.
std::string describe_misfit(const SoundFormat& format, int payload_type, std::size_t bytes,
                            std::int32_t samples) {
  const std::size_t each = samples > 0 && bytes % samples == 0 ? bytes / samples : 0;
  std::vector<std::string> guesses;
  for (const SoundEncoding encoding : {SoundEncoding::kL24, SoundEncoding::kL16}) {
    const std::size_t word = SoundFormat{encoding}.word_bytes();
    if (each > 0 && each % word == 0)
      guesses.push_back(SoundFormat{encoding, static_cast<int>(each / word)}.to_string());
  }
  if (guesses.empty())
    return fmt::format("sends RTP of payload type {} that is not {}", payload_type, format.to_string());
  return fmt::format("sends {} bytes a sample, as {} would, but is set to {}", each,
                     fmt::join(guesses, " or "), format.to_string());
}

}  // namespace

SoundFeed::SoundFeed(Setup setup, SoundFormat format, Timing timing, int ntp_extension)
    : Feed(std::move(setup)),
      format_(format),
      is_locked_(timing == Timing::kSt2110),
      ntp_extension_(ntp_extension),
      meter_(is_locked_),
      ring_(std::bit_ceil(static_cast<std::size_t>(samples_of(rate_.period() + kLongestGap))),
            format.sample_bytes()) {
  if (!is_locked_) resampler_.emplace(format);
}

void SoundFeed::carry_on_from(const Feed& former, const Packet& first) {
  const auto* sound = dynamic_cast<const SoundFeed*>(&former);
  if (sound == nullptr || is_locked_ || sound->meter_.is_right() != true || !sound->previous_) return;
  // Timestamps that begin anew are of a restart, which may have brought another rate.
  const std::int32_t step = ticks_between(sound->previous_->timestamp, first.timestamp);
  if (step <= 0 || step > samples_of(kLongestGap)) return;
  meter_ = sound->meter_;
  steering_ = sound->steering_;
  is_guided_ = sound->is_guided_;
  // The frame that is under way is finished here.
  misfits_ = sound->misfits_;
  ring_ = sound->ring_;
  coded_ = sound->coded_;
  next_frame_ = sound->next_frame_;
}

bool SoundFeed::add(const Packet& packet) {
  if (packet.payload.empty()) return false;
  if (!payload_type_) payload_type_ = packet.payload_type;
  if (packet.payload_type != payload_type_) return set_aside(packet);
  others_.clear();
  return take(packet);
}

/// Key tones and comfort noise come among the sound's packets. But a run of another type may be the sound
/// itself, renumbered, and then none of it is lost.
bool SoundFeed::set_aside(const Packet& packet) {
  if (previous_ && packet.sequence == static_cast<std::uint16_t>(previous_->sequence + 1))
    ++previous_->sequence;
  if (!others_.empty() && others_.back().view().payload_type != packet.payload_type) others_.clear();
  const bool runs_as_sound =
      !others_.empty() &&
      others_.back().view().payload.size() ==
          ticks_between(others_.back().view().timestamp, packet.timestamp) * format_.sample_bytes();
  others_.emplace_back(packet);
  if (!runs_as_sound && std::ssize(others_) < kMisfitsOfOtherFormat) return false;

  payload_type_ = packet.payload_type;
  previous_.reset();
  for (const StoredPacket& other : std::exchange(others_, {})) take(other.view());
  return true;
}

bool SoundFeed::take(Packet packet) {
  const auto samples = static_cast<int>(packet.payload.size() / format_.sample_bytes());
  if (!is_locked_) packet.timestamp = counter_.count(packet.sequence, packet.timestamp, samples);
  check_format(packet);
  if (misfits_ > 1 || packet.payload.size() % format_.sample_bytes() != 0) return false;
  const MonoTime last_at = std::exchange(whole_at, owner_.now());
  if (owner_.timebase().locked) {
    const ShowTime now = owner_.timebase().show(owner_.now());
    if (last_at != MonoTime::min()) steering_.note_gap(now, whole_at - last_at);
    // The time that the gateway itself has held a packet says nothing of its source.
    const ShowTime arrival = now - owner_.held_for();
    time(now, {now, arrival - span_of(samples, kSampleRate), packet.timestamp, packet.ntp(ntp_extension_)});
  }
  if (meter_.is_in_doubt()) {
    hold(packet);
    return true;
  }
  for (held_bytes_ = 0; !held_.empty(); held_.pop_front()) use(held_.front().view());
  return use(packet);
}

/// What is older than the longest delay could not air.
void SoundFeed::hold(const Packet& packet) {
  if (held_.empty()) doubted_at_ = owner_.now();
  held_.emplace_back(packet);
  held_bytes_ += packet.payload.size();
  for (; held_bytes_ > samples_of(kMaxDelay) * format_.sample_bytes(); held_.pop_front())
    held_bytes_ -= held_.front().view().payload.size();
}

/// False if it has had the packet before.
bool SoundFeed::use(const Packet& packet) {
  const bool is_new = ring_.put(packet.timestamp, packet.payload);
  if (is_new && !is_locked_) coded_.scan(packet.timestamp, packet.payload);
  // Timestamps that tell the time are proof enough of the rate to begin with.
  if (owner_.timebase().locked && misfits_ == 0 && meter_.is_right().value_or(is_locked_)) {
    make_frames(
        owner_.timebase().show(owner_.now()),
        packet.timestamp + static_cast<std::uint32_t>(packet.payload.size() / format_.sample_bytes()));
  }
  return is_new;
}

void SoundFeed::check_format(const Packet& packet) {
  const int ahead = previous_ ? static_cast<std::int16_t>(packet.sequence - previous_->sequence) : 0;
  if (previous_ && ahead <= 0 && ahead > -kMostReordering) return;
  const auto before =
      std::exchange(previous_, Previous{packet.sequence, packet.timestamp, packet.payload.size()});
  if (ahead != 1) return;
  const std::int32_t samples = ticks_between(before->timestamp, packet.timestamp);
  if (before->bytes == samples * format_.sample_bytes()) {
    misfits_ = 0;
    repeats_timestamps_ = false;
    return;
  }
  misfit_at_ = owner_.now();
  misfits_ = std::min(misfits_ + 1, kMisfitsOfOtherFormat);
  repeats_timestamps_ = repeats_timestamps_ || samples == 0;
  if (misfits_ < kMisfitsOfOtherFormat) return;
  note(Cause::kOtherMedia, repeats_timestamps_
                               ? "sends video or data, but is set to " + format_.to_string()
                               : describe_misfit(format_, packet.payload_type, before->bytes, samples));
}

void SoundFeed::time(ShowTime now, const Block& packet) {
  meter_.add(now, packet.arrival, packet.timestamp);
  if (block_ && std::chrono::abs(now - block_->began) >= kBlock) read_clock(now, *std::exchange(block_, {}));
  if (!block_) block_ = packet;
  const bool is_quicker = packet.arrival - block_->arrival <
                          span_of(ticks_between(block_->timestamp, packet.timestamp), kSampleRate);
  if (packet.ntp || (is_quicker && !block_->ntp))
    block_ = {block_->began, packet.arrival, packet.timestamp, packet.ntp};
}

void SoundFeed::read_clock(ShowTime now, const Block& block) {
  // A doubt raises no alarm for as long as all that is held could still air.
  const Duration held_for = held_.empty() ? 0s : owner_.now() - doubted_at_;
  if (meter_.may_be_backlog() || (meter_.is_in_doubt() && held_for < owner_.room())) return;
  if (const auto rate = meter_.other_rate())
    return note(Cause::kRate,
                fmt::format("sends {} samples a second, but is set to {}", *rate, format_.to_string()));
  const Numbering reading = numberer.number(block.timestamp, block.ntp, block.arrival);
  if (reading.mismatch) note(Cause::kTiming, *reading.mismatch);
  if (is_locked_) return;
  if (const std::vector<int> coded = coded_.channels(); !coded.empty()) {
    note(
        Cause::kFormat,
        fmt::format("sends coded sound, such as Dolby E, which cannot be resampled, so channel {} is silent: "
                    R"(lock it to PTP, and set timing = "st2110")",
                    fmt::join(coded, "+")));
  }

  Sighting sighting = sighting_of(block.timestamp, reading);
  sighting.drift = meter_.drift();
  // A sender that does not hold the input has a course all the same, to make the frame that claims it.
  is_guided_ = owner_.is_held_by(sender_);
  const Guidance guidance = is_guided_ ? owner_.pairing().guide(sighting) : Guidance::alone(sighting);
  has_slipped_ = steering_.steer(now, guidance) || has_slipped_;
  if (is_guided_) owner_.pairing().steer_by(steering_.shared_course());
}

std::optional<SamplePosition> SoundFeed::lead_at(std::int64_t sample) const {
  return is_locked_ ? samples_of(numberer.offset()) * kOneSample : steering_.lead_at(sample);
}

/// The samples before `timestamp` should have come.
void SoundFeed::make_frames(ShowTime now, std::uint32_t timestamp) {
  const auto lead = lead_at(steering_.sighted_sample());
  if (!lead) return;
  const std::int64_t present = samples_of(now.time_since_epoch());
  const std::int32_t ahead =
      ticks_between(static_cast<std::uint32_t>(present + *lead / kOneSample), timestamp);
  if (ahead > samples_of(rate_.period()) || ahead < -samples_of(kMaxDelay)) return;

  const std::int64_t reached = present + ahead;
  const FrameNumber newest = rate_.frame_at(ShowTime(span_of(reached, kSampleRate)));
  // A straggler is behind the next frame too, but only a step of show time puts that frame in the future.
  if (newest - next_frame_ > rate_.frames_in(kLongestGap) || next_frame_ > rate_.frame_at(now) + 2) {
    next_frame_ = newest;
    is_running_ = false;
    waits_.clear();
  }
  make_frames_until(reached);
}

void SoundFeed::make_frames_until(std::int64_t reached) {
  const std::int64_t passed = reached - (is_locked_ ? 0 : 2 * Resampler::kMargin);
  for (FrameNumber frame = next_frame_; first_sample(rate_, frame + 1) <= passed; ++frame)
    waits_.try_emplace(frame, owner_.now() + kPatience);
  for (; !waits_.empty() || first_sample(rate_, next_frame_ + 1) <= reached; waits_.erase(next_frame_++)) {
    if (make_frame(next_frame_)) continue;
    // Held sound comes all at once, and must not overrun the ring while a hole is waited for.
    if (owner_.now() < due() && std::ssize(waits_) < rate_.frames_in(kLongestGap) - 1) return;
    lose_frame();
  }
}

/// False if any of its samples is missing.
bool SoundFeed::make_frame(FrameNumber frame) {
  const std::int64_t first = first_sample(rate_, frame);
  const auto count = static_cast<std::uint32_t>(samples_in(rate_, frame));
  const auto lead = lead_at(first);
  const auto next_lead = lead_at(first + count);
  if (!lead || !next_lead) return false;
  const SamplePosition start = first * kOneSample + *lead;
  const double gain = samples_between(*lead, *next_lead);
  const std::uint32_t margin = is_locked_ ? 0 : Resampler::kMargin;
  const std::uint32_t window_start = static_cast<std::uint32_t>(start / kOneSample) - margin;
  if (!ring_.get(window_start, static_cast<std::uint32_t>(std::ceil(count + gain)) + 2 * margin, window_))
    return false;

  is_running_ = true;
  if (!owner_.claim(sender_)) return true;
  if (is_locked_) {
    owner_.air({frame, Pieces(window_)});
    return true;
  }
  // Outputs fade round a missing frame. Two that did not join would click.
  const auto last = std::exchange(last_end_, {frame, (first + count) * kOneSample + *next_lead});
  const bool jumps = last.first + 1 == frame && std::abs(samples_between(last.second, start)) > 1;
  if (is_guided_ && !jumps) {
    coded_.silence(window_start, window_);
    if (std::exchange(has_slipped_, false)) owner_.count_slip();
    owner_.air({frame, Pieces(resampler_->resample(window_, samples_between(0, start % kOneSample),
                                                   1 + gain / count, count))});
  } else {
    drop("timing");
  }
  return true;
}

void SoundFeed::lose_frame() {
  if (!is_running_) return;
  const bool has_jumped = owner_.now() < misfit_at_ + kAlarmHold;
  drop(has_jumped ? "timing" : "incomplete");
  has_jumped ? note(Cause::kTiming, "has jumps in its timestamps, and each costs a frame or more")
             : findings.note_loss(owner_.now());
}

}  // namespace framelock::rtp
