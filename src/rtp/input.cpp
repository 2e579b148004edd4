#include "rtp/input.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "rtp/media_clock.h"
#include "show/show.h"

namespace framelock::rtp {
namespace {

/// The rate is the median of this many steps, so that a skipped frame or a rough stamp does not count.
constexpr std::size_t kRateSteps = 15;
constexpr double kRateTolerance = 0.03;

}  // namespace

Input::Input(std::string camera, Use use, RtpInput setting, Rate rate, Sink sink)
    : camera_(std::move(camera)),
      use_(use),
      setting_(std::move(setting)),
      rate_(rate),
      sink_(std::move(sink)),
      assembler_(setting_.format.encoding, setting_.ntp_extension,
                 [this](const Frame& frame) { frame.whole ? on_whole(frame) : on_broken(frame); }),
      numberer_(rate, setting_.timing, setting_.offset) {}

void Input::receive(MonoTime now, const Timebase& timebase, Bytes datagram) {
  now_ = now;
  if (timebase.lock != timebase_.lock) {
    forget_timing();
    last_frame_ = 0;
  }
  timebase_ = timebase;
  ++counters_.packets;
  counters_.bytes += datagram.size();

  const auto packet = Packet::parse(datagram);
  if (!packet) {
    ++counters_.dropped_packets["not_rtp"];
    if (!has_frames(now)) hold_alarm("rtp_format", "sends UDP that is not RTP");
  } else if (!packet->is_rtcp() && !follow_sender(packet->ssrc)) {
    ++counters_.dropped_packets["other_sender"];
  } else if (packet->is_rtcp() || !assembler_.add(now, *packet)) {
    ++counters_.dropped_packets["spare"];
  }
}

void Input::set_offset(Duration offset) {
  setting_.offset = offset;
  numberer_.set_offset(offset);
}

bool Input::follow_sender(std::uint32_t ssrc) {
  if (ssrc != ssrc_) {
    if (now_ < heard_at_ + std::max(kSenderHold, 2 * rate_.period())) {
      rival_at_ = now_;
      return false;
    }
    assembler_.restart();
    forget_timing();
    after_whole_.reset();
    rival_at_ = MonoTime::min();
    ssrc_ = ssrc;
  }
  heard_at_ = now_;
  return true;
}

void Input::forget_timing() { numberer_ = Numberer(rate_, setting_.timing, setting_.offset); }

void Input::on_broken(const Frame& frame) {
  if (auto stranger =
          has_frames(now_) ? std::nullopt : identify_stranger(setting_.format.encoding, frame.payloads)) {
    ++counters_.dropped_frames["format"];
    hold_alarm("rtp_format", std::move(*stranger));
    return;
  }
  ++counters_.dropped_frames["incomplete"];
  // A stream that is joined midway begins with part of a frame, and that is no fault.
  if (after_whole_)
    hold_alarm("rtp_loss", "is losing packets on the venue's own network, and so whole frames");
}

void Input::on_whole(const Frame& frame) {
  const auto after = static_cast<std::uint16_t>(frame.first_sequence + frame.payloads.size());
  const std::int32_t step = ticks_between(std::exchange(last_timestamp_, frame.timestamp), frame.timestamp);
  if (std::exchange(after_whole_, after) == frame.first_sequence && use_ == Use::kPicture) check_rate(step);
  whole_at_ = now_;

  Mismatch mismatch =
      payload_format(setting_.format.encoding).unpack(setting_.format, frame.payloads, picture_);
  if (picture_.size() > kMaxFrameBytes)
    mismatch = fmt::format("sends frames of over {} bytes", kMaxFrameBytes);
  if (mismatch) {
    ++counters_.dropped_frames["format"];
    hold_alarm("rtp_format", std::move(*mismatch));
    return;
  }

  Numbering numbering;
  if (timebase_.locked)
    numbering = numberer_.number(frame.timestamp, frame.ntp, timebase_.show(frame.arrival));
  if (numbering.mismatch) hold_alarm("rtp_timing", std::move(*numbering.mismatch));
  if (!numbering.frame) {
    ++counters_.dropped_frames["timing"];
    return;
  }
  if (numbering.slipped) ++counters_.slips;
  // A decoder needs every frame of H.264, and puts them in order itself.
  if (*numbering.frame <= last_frame_ && setting_.format.encoding != Encoding::kH264) {
    ++counters_.dropped_frames["number_used"];
    return;
  }

  ++counters_.frames;
  last_frame_ = *numbering.frame;
  latency_ = timebase_.show(now_) - rate_.capture(last_frame_);
  sink_({last_frame_, picture_, {frame.first_sequence, after}});
}

void Input::check_rate(std::int32_t step_ticks) {
  steps_.push_back(step_ticks);
  if (steps_.size() < kRateSteps) return;
  std::sort(steps_.begin(), steps_.end());
  const double found = static_cast<double>(kTicksPerSecond) / steps_[kRateSteps / 2];
  steps_.clear();
  if (std::abs(found / rate_.per_second() - 1) > kRateTolerance) {
    rate_trouble_ =
        fmt::format("sends {:.4g} frames a second, but the show runs at {:.4g}", found, rate_.per_second());
  } else {
    rate_trouble_.reset();
  }
}

void Input::hold_alarm(std::string_view kind, std::string text) {
  troubles_[kind] = {now_ + kAlarmHold, std::move(text)};
}

Labels Input::labels() const {
  return {{"camera", camera_}, {"stream", use_ == Use::kProxy ? "proxy" : "picture"}};
}

void Input::report(MonoTime now, Status& status) const {
  const auto add = [&](const char* name, auto value, std::string_view cause = {}) {
    Labels all = labels();
    if (!cause.empty()) all["cause"] = cause;
    status.add(name, std::move(all), static_cast<double>(value));
  };
  add("rtp_in_packets_total", counters_.packets);
  add("rtp_in_bytes_total", counters_.bytes);
  add("rtp_in_frames_total", counters_.frames);
  add("rtp_in_slips_total", counters_.slips);
  add("rtp_in_latency_seconds", to_seconds(latency_));
  for (const auto& [cause, count] : counters_.dropped_packets)
    add("rtp_in_dropped_packets_total", count, cause);
  for (const auto& [cause, count] : counters_.dropped_frames)
    add("rtp_in_dropped_frames_total", count, cause);

  const std::size_t before = status.alarms.size();
  const auto alarm = [&](std::string_view kind, std::string_view text) {
    status.alarm(std::string(kind), camera_,
                 fmt::format("{}{} {}", camera_, use_ == Use::kProxy ? "'s proxy stream" : "", text));
  };
  const std::string address = setting_.listen.to_string();
  for (const auto& [kind, trouble] : troubles_) {
    if (now < trouble.until) alarm(kind, trouble.text);
  }
  if (has_frames(now)) {
    if (rate_trouble_) alarm("rtp_rate", *rate_trouble_);
  } else if (status.alarms.size() == before && now < heard_at_ + kAlarmHold) {
    alarm("rtp_format", fmt::format("sends RTP, but no whole frame of {}", setting_.format.to_string()));
  } else if (status.alarms.size() == before) {
    alarm("rtp_no_signal", fmt::format("sends nothing to {}", address));
  }
  if (now < rival_at_ + kAlarmHold) {
    alarm("rtp_two_senders", fmt::format("shares {} with a second sender, which is ignored", address));
  }
}

}  // namespace framelock::rtp
