#include "venue/twin_stream.h"

#include <cmath>
#include <utility>

#include "show/sound_format.h"

namespace framelock {
namespace {

/// RFC 3551, section 5: the clock of every video format, and so of data.
constexpr double kVideoTicksPerSecond = 90'000;
/// A tie that moves by more than this has not drifted: the stream's way has changed, or the source has.
constexpr Duration kTieStep = 5ms;
constexpr Duration kTimeToAgree = 2s;

/// No figure of an honest twin is this far out, and none must overflow.
bool is_wild(const TwinReport& report) {
  const auto is_far = [](FrameNumber frames) { return frames < -kForever / 4 || frames > kForever / 4; };
  const Cadence cadence = report.cadence.value_or(Cadence{});
  return std::ranges::any_of(std::array{cadence.count, cadence.slip, cadence.slip_from, report.term.claimed,
                                        report.receipts.newest},
                             is_far) ||
         (report.tie && (report.tie->captured < ShowTime{} || report.tie->captured > ShowTime::max() - 24h));
}

}  // namespace

void TwinStream::hear(const TwinStanding& standing, const TwinReport* twins) {
  const std::scoped_lock lock(mutex_);
  standing_ = standing;
  twins_.reset();
  twin_leads_next_cue_ = false;
  if (twins == nullptr || standing.is_gone || is_wild(*twins)) return;
  if (essence_ == Essence::kData) {
    // Only a lead that has yet to begin has no term.
    twin_leads_next_cue_ = twins->leads && twins->term == LeadTerm{};
    const bool is_between_cues = twin_leads_next_cue_ || (twins->cadence && twins->receipts == Receipts{});
    if (twins->cadence && (twins->leads || is_between_cues)) hear_cue_cadence(*twins->cadence);
    if (is_between_cues) return;
  }
  twins_ = *twins;
  twins_ssrc_ = twins->ssrc;
  unreported_since_.reset();
  twins_tie_ = twins->tie;
  twins_tie_said_ = standing.twin_said;
  tally_.compare(standing.routers_said, twins->receipts);
}

/// The later cue's stands. Of two for one cue, the first gateway's does.
void TwinStream::hear_cue_cadence(const Cadence& twins) {
  if (!has_cue_cadence(standing_.routers_said) ||
      std::pair(twins.count, !standing_.is_first) > std::pair(cue_cadence_->count, false))
    cue_cadence_ = twins;
}

/// It is kept for longer than it serves, so that the twins' clocks have no say in whether it does.
bool TwinStream::has_cue_cadence(ShowTime now) const {
  return cue_cadence_ && std::abs(rate_.frame_at(now) - cue_cadence_->count) <=
                             rate_.frames_in(kCueCadenceLife + 2 * kMaxDelay);
}

std::optional<Cadence> TwinStream::cue_cadence_for(const Sighting& sighting) const {
  if (!has_cue_cadence(sighting.arrival) || !sighting.captured) return std::nullopt;
  const double ticks = static_cast<std::int32_t>(sighting.timestamp - cue_cadence_->timestamp);
  return std::abs(ticks) <= to_seconds(kCueCadenceLife) * kVideoTicksPerSecond ? cue_cadence_ : std::nullopt;
}

/// The second gateway takes the lead of a cue if the first has missed the last. The first must leave it that,
/// unless they will still have a cadence by which to agree.
bool TwinStream::leads_next_cue(ShowTime now) const {
  return essence_ == Essence::kData && !standing_.is_first &&
         now - unreported_since_.value_or(now) >= kFirstsTurn && !has_cue_cadence(now + 4 * kMaxDelay);
}

bool TwinStream::has_news(ShowTime now) const {
  return standing_.is_alone || std::chrono::abs(now - standing_.routers_said) <= kNewsLife;
}

/// Null unless the twin leads, and has said so lately enough for its timing to hold.
const TwinReport* TwinStream::leads_report(ShowTime now) const {
  return !run_.leads && twins_ && twins_->leads && now - standing_.twin_said <= kTimingLife ? &*twins_
                                                                                            : nullptr;
}

/// Data may come too seldom to be compared first, and a frame of it that has lost a packet still goes on.
bool TwinStream::has_same_packets() const {
  // A twin that has lost its feed never hears of the inserter's restart.
  if (essence_ == Essence::kData) return twins_ssrc_.value_or(ssrc_) == ssrc_ || twins_ssrc_ == shared_ssrc_;
  return twins_ssrc_ == ssrc_ && tally_.are_alike().value_or(false);
}

void TwinStream::see(ShowTime now, std::uint32_t ssrc, bool is_free) {
  if (std::chrono::abs(now - std::exchange(seen_at_, now)) > kStreamLife) {
    run_ = {now, now, TwinNumberer(rate_, essence_)};
    ++revision_;
  }
  if (twins_ssrc_ == ssrc_) shared_ssrc_ = ssrc_;
  if (std::exchange(ssrc_, ssrc) != ssrc) ++revision_;
  unreported_since_ = unreported_since_.value_or(now);
  if (standing_.is_alone) {
    if (!run_.leads) claim(now, 0s);
  } else if (has_news(now)) {
    settle_lead(now, is_free);
  }
}

void TwinStream::settle_lead(ShowTime now, bool is_free) {
  if (twins_ && twins_->leads) {
    // Of two claims at once, the first gateway's stands.
    const bool is_outranked = std::pair(twins_->term.claimed, !standing_.is_first) >
                              std::pair(run_.term.claimed, standing_.is_first);
    if (run_.leads && !is_outranked) return;
    run_.term = twins_->term;
    if (std::exchange(run_.leads, false)) {
      run_.led_until = run_.term.from;
      ++revision_;
    }
    // A twin that has the same packets makes up for a sick lead without taking its place.
    const bool is_backed_up =
        has_same_packets() && twins_->cadence.has_value() == run_.numberer.cadence().has_value();
    if (!is_backed_up && (standing_.is_ailing || tally_.twin_loses_more())) claim(now, kTimeToHear);
    return;
  }
  if (standing_.is_gone) run_.term.from = 0;  // There is no other lead to wait for.
  const bool is_twin_known = standing_.is_gone || now - standing_.twin_said <= kTimingLife;
  if (run_.leads || !is_twin_known) return;

  const bool has_followed = run_.term.claimed != 0;
  const bool has_twin_followed = twins_ && twins_->term.claimed != 0;
  // A free stream's timing rests on both twins' arrivals. A cue can wait neither for that nor for the twin.
  const bool is_measured = twins_ || !is_free || now - run_.began >= kTimeToHear;
  const bool is_ready =
      essence_ == Essence::kData ? !twin_leads_next_cue_ : is_measured && !has_twin_followed;
  const ShowTime began = essence_ == Essence::kData ? std::min(run_.began, *unreported_since_) : run_.began;
  if (standing_.is_gone || has_followed || now - began >= kFirstsTurn || (standing_.is_first && is_ready))
    claim(now, 0s);
}

void TwinStream::claim(ShowTime now, Duration notice) {
  const FrameNumber last = std::max(run_.term.claimed, twins_ ? twins_->term.claimed : 0);
  run_.term = {std::max(rate_.frame_at(now), last + 1),
               notice > 0s ? tally_.receipts().newest + rate_.frames_in(notice) : 0};
  run_.leads = true;
  ++revision_;
}

ShowTime TwinStream::captured_by(const ClockTie& tie, std::uint32_t timestamp) const {
  const double ticks_per_second = essence_ == Essence::kSound ? kSampleRate : kVideoTicksPerSecond;
  return tie.captured + from_seconds(static_cast<std::int32_t>(timestamp - tie.timestamp) / ticks_per_second);
}

/// A network only ever delays a packet, so the quicker arrival is the truer. A delay that grows or shrinks
/// passes for drift, so the lesser drift is the safer.
std::optional<ClockTie> TwinStream::quicker_tie(const Sighting& sighting) {
  if (!sighting.captured && sighting.has_stamps) return std::nullopt;
  const auto last = std::exchange(run_.tie, std::nullopt);
  if (sighting.captured) {
    run_.tie = {sighting.timestamp, *sighting.captured, sighting.drift};
    const bool has_moved =
        !last || std::chrono::abs(captured_by(*last, sighting.timestamp) - *sighting.captured) > kTieStep;
    if (has_moved && sighting.is_free) ++revision_;
  }
  run_.twin_is_late = false;
  if (!twins_tie_ || sighting.arrival - twins_tie_said_ > kTimingLife) return run_.tie;

  ClockTie twins{sighting.timestamp, captured_by(*twins_tie_, sighting.timestamp), twins_tie_->drift};
  const Duration twin_later_by = twins.captured - sighting.captured.value_or(sighting.arrival);
  if (std::chrono::abs(twin_later_by) > kMaxDelay) return run_.tie;  // It is of another clock.
  run_.twin_is_late = twin_later_by > rate_.period();
  if (!run_.tie) return twins;
  return ClockTie{sighting.timestamp, std::min(twins.captured, run_.tie->captured),
                  std::abs(twins.drift) < std::abs(sighting.drift) ? twins.drift : sighting.drift};
}

std::optional<FrameNumber> TwinStream::number(const Sighting& sighting) {
  const std::scoped_lock lock(mutex_);
  see(sighting.arrival, sighting.ssrc, sighting.is_free);
  const auto tie = quicker_tie(sighting);
  if (standing_.is_alone) {
    run_.numberer.lead_alone(sighting);
    run_.is_in_step = true;
    return sighting.frame;
  }
  const TwinReport* const leads = leads_report(sighting.arrival);
  if (run_.leads) {
    run_.numberer.resume(cue_cadence_for(sighting));
    const auto [frame, has_decided] =
        run_.numberer.lead(sighting, tie ? std::optional(tie->captured) : std::nullopt);
    if (has_decided) ++revision_;
    if (essence_ == Essence::kData) cue_cadence_ = run_.numberer.cadence();
    run_.is_in_step = true;
    return frame;
  }
  std::optional<Cadence> cadence = leads != nullptr ? leads->cadence : std::nullopt;
  if (leads == nullptr && sighting.arrival - standing_.twin_said <= kTimingLife)
    cadence = cue_cadence_for(sighting);
  const auto frame = run_.numberer.follow(sighting, cadence).frame;
  // Twins make the same of a cue that tells its own time, unless that lies between two frames.
  const bool is_plain = essence_ == Essence::kData && !sighting.is_free && sighting.captured && frame &&
                        std::chrono::abs(*sighting.captured - rate_.capture(*frame)) < rate_.period() / 4;
  run_.is_in_step = is_plain || (cadence && run_.numberer.cadence());
  return frame;
}

std::optional<Cadence> TwinStream::twins_cadence() const {
  const std::scoped_lock lock(mutex_);
  return twins_ ? twins_->cadence : std::nullopt;
}

Guidance TwinStream::guide(const Sighting& sighting) {
  const std::scoped_lock lock(mutex_);
  see(sighting.arrival, sighting.ssrc, sighting.is_free);
  if (sighting.captured) tally_.reach(sighting.frame);
  const TwinReport* const leads = leads_report(sighting.arrival);
  return {quicker_tie(sighting), run_.leads, leads != nullptr ? leads->course : Course{}};
}

void TwinStream::steer_by(const Course* course) {
  const std::scoped_lock lock(mutex_);
  run_.is_in_step = course != nullptr;
  if (course == nullptr) return run_.course.clear();
  if (*course == run_.course) return;
  // A course that is only laid further is no news.
  const auto knot = course->empty() ? nullptr : lookup(run_.course, course->begin()->first);
  if (run_.leads && (knot == nullptr || *knot != course->begin()->second)) ++revision_;
  run_.course = *course;
}

bool TwinStream::admit(ShowTime now, std::uint32_t ssrc, FrameNumber frame, Bytes bytes) {
  const std::scoped_lock lock(mutex_);
  see(now, ssrc, run_.tie.has_value());
  if (standing_.is_alone) return true;
  // Data that takes its numbers from the pictures has no timing of its own.
  const bool is_in_step = std::exchange(run_.is_in_step, run_.is_in_step || essence_ == Essence::kData);
  if (!has_news(now)) return false;
  tally_.count(frame);
  if (is_in_step && essence_ != Essence::kData) tally_.sample(frame, bytes);

  const bool sends = frame < run_.led_until ||
                     (is_in_step && ((run_.leads && frame >= run_.term.from) || has_same_packets()));
  if (sends) run_.sent_at = now;
  return sends;
}

std::optional<TwinReport> TwinStream::report(ShowTime now) const {
  const std::scoped_lock lock(mutex_);
  if (std::chrono::abs(now - seen_at_) > kStreamLife) {
    const auto cadence = has_cue_cadence(now) ? cue_cadence_ : std::nullopt;
    if (!cadence && !leads_next_cue(now)) return std::nullopt;
    return TwinReport{.revision = revision_, .leads = leads_next_cue(now), .cadence = cadence};
  }
  return TwinReport{
      revision_,        ssrc_, run_.term, run_.leads, run_.tie, run_.numberer.cadence(), run_.course,
      tally_.receipts()};
}

bool TwinStream::twin_falls_short() const {
  const std::scoped_lock lock(mutex_);
  return !twins_ || !has_same_packets() || run_.twin_is_late || tally_.twin_loses_more();
}

bool TwinStream::stands_by(ShowTime now) const {
  const std::scoped_lock lock(mutex_);
  return leads_report(now) != nullptr && has_news(now) && now - seen_at_ <= kStreamLife &&
         now - run_.sent_at > kTimeToAgree;
}

}  // namespace framelock
