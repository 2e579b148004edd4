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
  return is_far(report.term.claimed) || is_far(report.receipts.newest) ||
         (report.tie && (report.tie->captured < ShowTime{} || report.tie->captured > ShowTime::max() - 24h));
}

}  // namespace

TwinStream::TwinStream(Rate rate, Essence essence, Id flow, std::shared_ptr<GatewayTables> tables)
    : rate_(rate), essence_(essence), flow_(flow), tables_(std::move(tables)) {
  tables_->open(flow_, essence_);
}

TwinStream::~TwinStream() { tables_->close(flow_); }

void TwinStream::hear(const TwinStanding& standing, const TwinReport* twins) {
  const std::scoped_lock lock(mutex_);
  standing_ = standing;
  twins_.reset();
  if (!standing.is_gone) twins_senders_ = twins != nullptr ? twins->senders : SenderChoice();
  if (twins == nullptr || twins->has_ended || standing.is_gone || is_wild(*twins)) return;
  twins_ = *twins;
  twins_ssrc_ = twins->ssrc;
  unreported_since_.reset();
  twins_tie_ = twins->tie;
  twins_tie_said_ = standing.twin_said;
  tally_.compare(standing.routers_said, twins->receipts);
}

/// Null unless the twin leads, and has said so lately enough for its timing to hold.
const TwinReport* TwinStream::leads_report(ShowTime now) const {
  return !run_.leads && twins_ && twins_->leads && now - standing_.twin_said <= TwinStanding::kWordLife
             ? &*twins_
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
    run_ = {now, now};
    ++revision_;
  }
  if (twins_ssrc_ == ssrc_) shared_ssrc_ = ssrc_;
  if (std::exchange(ssrc_, ssrc) != ssrc) ++revision_;
  unreported_since_ = unreported_since_.value_or(now);
  if (standing_.is_alone) {
    if (!run_.leads) claim(now, 0s);
  } else if (standing_.has_news(now)) {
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
    const bool is_backed_up = has_same_packets() && !run_.is_by_arrival;
    if (!is_backed_up && (standing_.is_ailing || tally_.twin_loses_more())) claim(now, kTimeToHear);
    return;
  }
  if (standing_.is_gone) run_.term.from = 0;  // There is no other lead to wait for.
  if (run_.leads || !standing_.knows_twin(now)) return;

  const bool has_followed = run_.term.claimed != 0;
  const bool has_twin_followed = twins_ && twins_->term.claimed != 0;
  // A free stream's timing rests on both twins' arrivals. A cue can wait neither for that nor for the twin.
  const bool is_measured = twins_ || !is_free || now - run_.began >= kTimeToHear;
  const bool is_ready = essence_ == Essence::kData || (is_measured && !has_twin_followed);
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
  run_.twin_is_late = run_.is_late = false;
  // An earlier cue says nothing of whether the timestamps have jumped since.
  const bool is_of_earlier_cue = essence_ == Essence::kData && !twins_;
  if (!twins_tie_ || is_of_earlier_cue || sighting.arrival - twins_tie_said_ > TwinStanding::kWordLife)
    return run_.tie;

  ClockTie twins{sighting.timestamp, captured_by(*twins_tie_, sighting.timestamp), twins_tie_->drift};
  const Duration twin_later_by = twins.captured - sighting.captured.value_or(sighting.arrival);
  if (std::chrono::abs(twin_later_by) > kMaxDelay) return run_.tie;  // It is of another clock.
  run_.twin_is_late = twin_later_by > rate_.period();
  run_.is_late = -twin_later_by > rate_.period();
  if (!run_.tie) return twins;
  return ClockTie{sighting.timestamp, std::min(twins.captured, run_.tie->captured),
                  std::abs(twins.drift) < std::abs(sighting.drift) ? twins.drift : sighting.drift};
}

/// A cue may reach only the twin that does not lead.
TableRights TwinStream::rights() const {
  const bool has_own_packets = twins_ssrc_ && twins_ssrc_ != ssrc_;
  return {.may_ask = run_.leads || (essence_ == Essence::kData && has_same_packets()),
          .may_start = standing_.is_first || (standing_.is_gone && has_own_packets),
          .first = run_.leads && !has_same_packets() ? run_.term.from : 0,
          .hears_late = run_.is_late && twins_,
          .has_own_packets = has_own_packets};
}

Placement TwinStream::place(const Sighting& sighting) {
  using Fate = Placement::Fate;
  const std::scoped_lock lock(mutex_);
  see(sighting.arrival, sighting.ssrc, sighting.is_free);
  if (!run_.latest || !(sighting.waits_since || (sighting.is_out_of_order && !sighting.reorders)))
    run_.latest = sighting;
  run_.latest->arrival = sighting.arrival;
  const TableRights own_rights = rights();
  Placement placement = tables_->place(flow_, sighting, quicker_tie(*run_.latest), own_rights);
  if (placement.placed() || placement.is_by_arrival) run_.is_by_arrival = placement.is_by_arrival;
  if (placement.fate == Fate::kWaits && !own_rights.may_ask) placement.fate = Fate::kTwins;
  // It has had the frame whole, which counts towards taking the lead.
  if (!placement.placed() && !sighting.waits_since) tally_.count(sighting.frame);
  return placement;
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

void TwinStream::tell_twin(SenderChoice choice) {
  const std::scoped_lock lock(mutex_);
  if (choice == senders_) return;
  senders_ = std::move(choice);
  ++senders_revision_;
}

void TwinStream::add_senders_to(std::map<Id, TwinReport>& reports) const {
  const std::scoped_lock lock(mutex_);
  if (senders_.holder.empty()) return;
  TwinReport& report = reports.try_emplace(flow_, TwinReport{.has_ended = true}).first->second;
  report.senders = senders_;
  report.revision += senders_revision_;
}

TwinsWord TwinStream::word_on(ShowTime now, const Address& sender) const {
  const std::scoped_lock lock(mutex_);
  if (!standing_.has_news(now) || !standing_.knows_twin(now)) return TwinsWord::kUnheard;
  const auto& [holder, is_new, ignored] = twins_senders_;
  // Of two new choices, the first gateway's stands.
  if (holder.empty() || (is_new && standing_.is_first) || std::ranges::count(holder, sender) > 0)
    return TwinsWord::kNoObjection;
  if (std::ranges::count(ignored, sender) > 0) return TwinsWord::kIgnoresIt;
  return standing_.is_gone ? TwinsWord::kNoObjection : TwinsWord::kMayObject;
}

bool TwinStream::has_twin() const {
  const std::scoped_lock lock(mutex_);
  return !standing_.is_alone;
}

bool TwinStream::admit(ShowTime now, std::uint32_t ssrc, FrameNumber frame, const Pieces& bytes) {
  const std::scoped_lock lock(mutex_);
  see(now, ssrc, run_.tie.has_value());
  if (standing_.is_alone) return true;
  if (!standing_.has_news(now)) return false;
  tally_.count(frame);
  if (run_.is_in_step && essence_ != Essence::kData) tally_.sample(frame, bytes);

  const bool sends = frame < run_.led_until ||
                     (run_.is_in_step && ((run_.leads && frame >= run_.term.from) || has_same_packets()));
  if (sends) run_.sent_at = now;
  return sends;
}

std::optional<TwinReport> TwinStream::report(ShowTime now) const {
  const std::scoped_lock lock(mutex_);
  if (std::chrono::abs(now - seen_at_) > kStreamLife) return std::nullopt;
  return TwinReport{revision_, ssrc_, run_.term, run_.leads, run_.tie, run_.course, tally_.receipts()};
}

bool TwinStream::twin_falls_short() const {
  const std::scoped_lock lock(mutex_);
  return !twins_ || !has_same_packets() || run_.is_by_arrival || run_.twin_is_late ||
         tally_.twin_loses_more();
}

bool TwinStream::stands_by(ShowTime now) const {
  const std::scoped_lock lock(mutex_);
  return leads_report(now) != nullptr && standing_.has_news(now) && now - seen_at_ <= kStreamLife &&
         now - run_.sent_at > kTimeToAgree;
}

}  // namespace framelock
