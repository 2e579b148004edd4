#include "rtp/input.h"

#include <fmt/core.h>

#include <cmath>
#include <utility>

#include "rtp/data_feed.h"
#include "rtp/media_clock.h"
#include "rtp/sound_feed.h"
#include "rtp/video_feed.h"
#include "venue/twin_stream.h"

namespace framelock::rtp {

using Standing = SenderLock::Standing;

namespace {

/// A sender that has been heard for less may yet turn out to be the holder's second leg.
constexpr Duration kTimeToIgnore = 100ms;
/// For the twin to hear a sender for that long, and to say so by way of a router.
constexpr Duration kTimeToObject = 2 * kTimeToIgnore + 2 * TwinStream::kTimeToHear;

}  // namespace

Input::Input(std::string camera, Use use, RtpInput setting, Rate rate, Sink sink,
             std::shared_ptr<Pairing> pairing)
    : camera_(std::move(camera)),
      use_(use),
      setting_(std::move(setting)),
      rate_(rate),
      sink_(std::move(sink)),
      pairing_(std::move(pairing)),
      lock_(rate.period()) {
  constexpr std::array kEssences{Essence::kPicture, Essence::kProxy, Essence::kSound, Essence::kData};
  if (!pairing_) pairing_ = std::make_shared<TwinStream>(rate_, kEssences.at(static_cast<std::size_t>(use_)));
  lock_.name(setting_.sender);
  if (setting_.second_leg) merger_.emplace(setting_.sender, setting_.second_leg->sender, is_video());
}

void Input::change(std::string camera, RtpInput setting) {
  camera_ = std::move(camera);
  const RtpInput old = std::exchange(setting_, std::move(setting));
  const bool has_new_legs =
      old.listen != setting_.listen || old.second_leg != setting_.second_leg || old.sender != setting_.sender;
  if (old.listen != setting_.listen || old.sender != setting_.sender ||
      old.connected_at != setting_.connected_at) {
    expected_ = {};
    kept_out_.reset();
  }
  if (has_new_legs) change_legs(old);
  if (setting_.connected_at != old.connected_at) lock_.reopen();
  const bool reads_anew = old.format != setting_.format || old.timing != setting_.timing ||
                          old.is_half_rate != setting_.is_half_rate ||
                          old.ntp_extension != setting_.ntp_extension ||
                          old.media_clock_offset != setting_.media_clock_offset;
  std::erase_if(feeds_, [&](const auto& entry) { return reads_anew || !lock_.remembers(entry.first); });
  for (auto& [sender, feed] : feeds_) feed->numberer.set_offset(setting_.offset);
}

const LegTrust* Input::holders_trust() const {
  return lock_.holder() ? lookup(trusts_, *lock_.holder()) : nullptr;
}

LegAddresses Input::holders_addresses() const {
  if (const LegTrust* const trust = holders_trust()) return trust->addresses();
  return lock_.holder() ? LegAddresses{lock_.holder()->address} : LegAddresses{};
}

void Input::open_to_all() {
  lock_ = SenderLock(rate_.period());
  lock_.name(setting_.sender);
  aligner_.reset();
  first_claimed_at_.reset();
  kept_out_.reset();
}

/// A leg is known by its `listen`, since a second one that is left alone takes the first's place.
void Input::change_legs(const RtpInput& old) {
  const LegAddresses before = holders_addresses();
  const std::size_t was_own = holders_trust() != nullptr ? holders_trust()->own_leg() : 0;
  LegAddresses kept;
  std::optional<std::size_t> own;
  bool is_still_named = true;
  for (const std::size_t was : {1 - was_own, was_own}) {
    for (std::size_t leg = 0; before.at(was) && leg < setting_.legs(); ++leg) {
      if (old.on_leg(was).listen != setting_.on_leg(leg).listen ||
          (leg != was && was < setting_.legs() && old.on_leg(was).listen == setting_.on_leg(was).listen))
        continue;
      is_still_named = is_still_named && is_named(setting_.on_leg(leg).sender, *before.at(was));
      kept.at(leg) = before.at(was);
      own = leg;
    }
  }
  merger_.reset();
  aligner_.reset();
  trusts_.clear();
  if (setting_.second_leg) merger_.emplace(setting_.sender, setting_.second_leg->sender, is_video());
  if (!own || !is_still_named) return open_to_all();

  if (kept[0] && kept[1]) merger_.value().pair(*kept[0], *kept[1]);
  const Sender was = lock_.holder().value();
  const Address& from = kept.at(*own).value();
  const Sender holder{merger_ ? merger_->name_of(*own, from) : from, was.ssrc};
  lock_.rename_holder(holder.address);
  lock_.name(setting_.sender);
  if (merger_) trust_of(holder, *own).know(kept);
  if (auto feed = feeds_.extract(was)) {
    feed.mapped()->rename(holder.address);
    feeds_[holder] = std::move(feed.mapped());
  }
}

void Input::receive(MonoTime now, const Timebase& timebase, const Address& from, Bytes datagram,
                    std::size_t leg) {
  now_ = now;
  if (timebase.lock != timebase_.lock) {
    feeds_.clear();  // All that they have learnt is dated in the old time.
    last_frame_ = used_until_ = 0;
    used_.clear();
    if (timebase_.lock != 0) pairing_->forget_time();
  }
  timebase_ = timebase;
  if (!is_named(leg == 0 ? setting_.sender : setting_.second_leg.value().sender, from)) {
    ++counters_.strangers;
    stranger_ = from;
    stranger_at_ = now;
    return;
  }
  ++counters_.packets;
  counters_.bytes += datagram.size();

  auto packet = Packet::parse(datagram);
  if (packet) packet->timestamp -= setting_.media_clock_offset;
  if (!packet) {
    ++counters_.dropped_packets["not_rtp"];
    junk_at_ = now;
  } else if (packet->is_rtcp()) {
    ++counters_.dropped_packets["spare"];
  } else if (merger_) {
    merge(leg, from, *packet);
  } else {
    take({from, packet->ssrc}, *packet);
  }
}

void Input::receive(MonoTime now, const Timebase& timebase, const Batch& batch, std::size_t leg) {
  for (Batch rest = batch; !rest.bytes.empty(); take_holders_run(rest)) {
    const Bytes datagram = rest.bytes.first(std::min(rest.packet_bytes, rest.bytes.size()));
    receive(now, timebase, rest.peer, datagram, leg);
    rest.bytes = rest.bytes.subspan(datagram.size());
  }
}

void Input::take_holders_run(Batch& batch) {
  const std::optional<Sender> holder = lock_.holder();
  if (batch.bytes.empty() || merger_ || !holder || holder->address != batch.peer) return;
  const auto* const feed = lookup(feeds_, *holder);
  if (feed == nullptr) return;
  std::optional<std::uint16_t> last;
  while (!batch.bytes.empty()) {
    const Bytes datagram = batch.bytes.first(std::min(batch.packet_bytes, batch.bytes.size()));
    auto packet = Packet::parse(datagram);
    if (!packet || packet->is_rtcp() || packet->ssrc != holder->ssrc) break;
    ++counters_.packets;
    counters_.bytes += datagram.size();
    packet->timestamp -= setting_.media_clock_offset;
    (*feed)->heard_at = now_;
    if (!(*feed)->add(*packet)) ++counters_.dropped_packets["spare"];
    last = packet->sequence;
    batch.bytes = batch.bytes.subspan(datagram.size());
  }
  if (last) lock_.hear(now_, *holder, *last);
}

MonoTime Input::due(const Sender& sender, const Feed& feed) const {
  return lock_.remembers(sender) ? feed.due() : kNever;
}

MonoTime Input::due() const {
  MonoTime next = aligner_ ? aligner_->due() : kNever;
  for (const auto& [sender, trust] : trusts_) next = std::min(next, trust.due());
  for (const auto& [sender, feed] : feeds_) next = std::min(next, due(sender, *feed));
  return next;
}

MonoTime Input::poll(MonoTime now) {
  now_ = now;
  for (auto& [sender, trust] : trusts_) trust.poll(now);
  if (aligner_) aligner_->poll(now);
  for (auto& [sender, feed] : feeds_) {
    if (due(sender, *feed) <= now) feed->give_up();
  }
  return due();
}

Duration Input::wait_for_leg() const { return merger_ ? LegAligner::kPatience : 0s; }

std::uint32_t Input::frame_timestamp() const {
  return picture_timestamp_.value_or(timestamp_of(rate_, rate_.frame_at(timebase_.show(now_))));
}

void Input::merge(std::size_t leg, const Address& from, const Packet& packet) {
  LegMerger& merger = merger_.value();
  const auto& holder = lock_.holder();
  const auto unused = merger.match(leg, from, packet, holder ? std::optional(holder->address) : std::nullopt);
  if (unused) {
    lock_.forget(*unused);
    std::erase_if(feeds_, [&](const auto& entry) { return !lock_.remembers(entry.first); });
  }
  const Sender sender{merger.name_of(leg, from), packet.ssrc};
  const Likeness likeness = merger.compare(now_, leg, sender.address, packet);
  LegTrust& trust = trust_of(sender, leg);
  if (unused && is_telling(packet.payload, is_video())) trust.prove();
  if (!trust.add(now_, leg, from, packet, likeness))
    ++counters_.dropped_packets[trust.has_stray(MonoTime::min()) ? "other_sender" : "spare"];
}

LegTrust& Input::trust_of(const Sender& sender, std::size_t leg) {
  if (LegTrust* const known = lookup(trusts_, sender)) return *known;
  std::erase_if(trusts_, [&](const auto& entry) { return !lock_.remembers(entry.first); });
  const auto sink = [this, sender](MonoTime arrival, std::size_t on, const Packet& packet) {
    align(arrival, on, sender, packet);
  };
  return trusts_.try_emplace(sender, leg, own_period(), is_video(), sink).first->second;
}

void Input::align(MonoTime arrival, std::size_t leg, const Sender& sender, const Packet& packet) {
  const bool is_first_copy = merger_.value().is_first_copy(sender.address, packet);
  if (!is_first_copy) ++counters_.dropped_packets["spare"];
  if (sender == lock_.holder()) {
    leg_heard_at_.at(leg) = now_;
    if (std::exchange(aligned_, sender) != sender || !aligner_) {
      aligner_.emplace(own_period(), clock_rate_of(setting_.format),
                       [this](MonoTime came, const Packet& next) {
                         // After a stop, what fills a hole may be older than what waited behind it.
                         now_ = std::max(now_, came);
                         held_for_ = now_ - came;
                         take(aligned_, next);
                         held_for_ = {};
                       });
    }
    aligner_->add(arrival, leg, packet, is_first_copy);
  } else if (is_first_copy) {
    // The named port has been heard beside a holder that only the other leg vouches for.
    if (lock_.standing(sender) == Standing::kBarred &&
        merger_->may_be_unnamed(lock_.holder().value().address) && !merger_->may_be_unnamed(sender.address))
      open_to_all();
    take(sender, packet);
  }
}

void Input::take(const Sender& sender, const Packet& packet) {
  bool is_of_use = false;
  if (lock_.hear(now_, sender, packet.sequence) != Standing::kBarred) {
    Feed& feed = feed_of(sender, packet);
    feed.heard_at = now_;
    is_of_use = feed.add(packet);
  }
  if (sender != lock_.holder().value_or(first_heard_)) {
    ++counters_.dropped_packets["other_sender"];
    if (now_ >= next_word_to_twin_) tell_twin();
  } else if (!is_of_use) {
    ++counters_.dropped_packets["spare"];
  }
}

Feed& Input::feed_of(const Sender& sender, const Packet& packet) {
  if (const auto known = feeds_.find(sender); known != feeds_.end()) return *known->second;
  if (feed_to_judge(now_) == nullptr) first_heard_ = sender;
  // A new SSRC at the holder's port mostly has the same clock, which need not be learned again.
  const auto held = lock_.holder() ? feeds_.find(*lock_.holder()) : feeds_.end();
  const Feed* former =
      held != feeds_.end() && held->first.address == sender.address ? held->second.get() : nullptr;
  auto feed = new_feed({*this, sender, rate_, former != nullptr ? former->numberer : new_numberer(), pool_});
  if (former != nullptr) feed->carry_on_from(*former, packet);
  std::erase_if(feeds_, [&](const auto& entry) { return !lock_.remembers(entry.first); });
  return *feeds_.emplace(sender, std::move(feed)).first->second;
}

std::unique_ptr<Feed> Input::new_feed(Feed::Setup setup) const {
  const int ntp = setting_.ntp_extension;
  if (const auto* video = std::get_if<VideoFormat>(&setting_.format))
    return std::make_unique<VideoFeed>(setup, *video, ntp, use_ == Use::kPicture, setting_.is_half_rate);
  if (const auto* sound = std::get_if<SoundFormat>(&setting_.format))
    return std::make_unique<SoundFeed>(std::move(setup), *sound, setting_.timing, ntp);
  return std::make_unique<DataFeed>(std::move(setup), std::get<AncillaryFormat>(setting_.format), ntp);
}

Numberer Input::new_numberer() const {
  return {
      rate_, setting_.timing, setting_.offset, is_h264(), clock_rate_of(setting_.format), use_ == Use::kData};
}

bool Input::is_video() const { return std::holds_alternative<VideoFormat>(setting_.format); }

bool Input::is_h264() const {
  const auto* const video = std::get_if<VideoFormat>(&setting_.format);
  return video != nullptr && video->encoding == Encoding::kH264;
}

void Input::expect(HoldersPorts holder) {
  expected_ = std::move(holder);
  closed_proves_nothing_ = expected_.pass_for_closed;
  if (!expected_.addresses.empty()) new_until_ = MonoTime::min();
  tell_twin();
}

HoldersPorts Input::holder() const {
  if (!lock_.holder()) return expected_;
  HoldersPorts holder{{lock_.holder()->address}, closed_proves_nothing_};
  const LegAddresses ports = holders_addresses();
  for (std::size_t leg = 0; merger_ && leg < ports.size(); ++leg) {
    if (!ports.at(leg)) continue;
    holder.addresses.insert(*ports.at(leg));
    holder.legs[*ports.at(leg)] = leg;
  }
  return holder;
}

void Input::tell_twin() {
  next_word_to_twin_ = now_ + kTimeToIgnore;
  const std::set<Address> own = holder().addresses;
  std::vector<Address> others = lock_.heard_for(kTimeToIgnore, now_ - kAlarmHold);
  std::erase_if(others, [&](const Address& from) { return own.contains(from); });
  pairing_->tell_twin({{own.begin(), own.end()}, now_ < new_until_, std::move(others)});
}

bool Input::gives_way_to_twin(const Sender& sender) {
  if (now_ >= new_until_) return false;
  const TwinsWord word = pairing_->word_on(timebase_.show(now_), sender.address);
  if (word == TwinsWord::kIgnoresIt) {
    if (is_held_by(sender)) lock_.let_go();
    if (!lock_.holder()) new_until_ = kNever;
    kept_out_ = {sender, now_};
    return true;
  }
  if (lock_.holder()) {
    new_until_ = std::min(new_until_, now_ + kTimeToObject);
    return false;
  }
  // Data may come too seldom to wait for.
  if (word == TwinsWord::kNoObjection || use_ == Use::kData) return false;
  return word == TwinsWord::kUnheard ||
         std::ranges::count(lock_.heard_for(kTimeToObject, now_ - own_period()), sender.address) == 0;
}

std::optional<Duration> Input::wait_for_expected(const Address& name) const {
  const std::set<Address>& ports = expected_.addresses;
  if (std::ranges::none_of(ports, [&](const Address& from) { return lock_.listens_to(from); })) return 0s;
  bool is_on_its_machine = false;
  for (const Address& from : ports) {
    for (std::size_t leg = 0; leg < setting_.legs(); ++leg) {
      const Address expected = merger_ ? merger_->name_of(leg, from) : from;
      if (name == expected) return 0s;
      is_on_its_machine |= name.ip == expected.ip;
    }
  }
  // Another port on its machine may well be the same encoder, which has restarted too.
  if (!is_on_its_machine) return std::nullopt;
  const bool is_brief =
      !is_port_closed_ || now_ < *first_claimed_at_ + SenderLock::kStopped || has_holder_gone();
  if (!is_brief && !setting_.sender) return std::nullopt;
  // Data may come too seldom to wait for.
  return use_ == Use::kData ? 0s : is_brief ? SenderLock::kStopped : SenderLock::kLongestPause;
}

bool Input::claim(const Sender& sender) {
  if (now_ >= next_word_to_twin_) tell_twin();
  if (gives_way_to_twin(sender)) return false;
  first_claimed_at_ = first_claimed_at_.value_or(now_);
  const auto wait = wait_for_expected(sender.address);
  if (!wait || wait == SenderLock::kLongestPause) kept_out_ = {sender, now_};
  if (!wait || (*wait > 0s && now_ < *first_claimed_at_ + *wait)) return false;
  // Another port that is heard on the leg which names one may be this sender's.
  if (merger_ && !is_held_by(sender) && merger_->may_be_unnamed(sender.address) &&
      (now_ < stranger_at_ + kAlarmHold ||
       (use_ != Use::kData && now_ < *first_claimed_at_ + SenderLock::kStopped)))
    return false;
  const bool was_known = lock_.holder() ? lock_.holder()->address == sender.address
                                        : std::exchange(expected_, {}).addresses.contains(sender.address);
  if (!is_port_closed_) return lock_.deliver(now_, sender);
  const bool holds = lock_.deliver(now_, sender, [&] {
    if (has_holder_gone()) return true;
    kept_out_ = {sender, now_};
    return false;
  });
  if (!holds) return false;
  closed_proves_nothing_ = closed_proves_nothing_ && was_known;
  try_holders_ports();
  return true;
}

bool Input::has_holder_gone() const {
  if (closed_proves_nothing_) return false;
  const HoldersPorts ports = holder();
  if (!ports.legs.empty()) {
    return std::ranges::any_of(ports.legs, [&](const auto& port) {
      return port.second < setting_.legs() && is_port_closed_(port.second, port.first);
    });
  }
  // A port whose leg is not known must be closed to all.
  return std::ranges::any_of(ports.addresses, [&](const Address& port) {
    return is_port_closed_(0, port) && (setting_.legs() == 1 || is_port_closed_(1, port));
  });
}

/// A leg that is silent may well have been closed.
void Input::try_holders_ports() {
  const LegAddresses ports = holders_addresses();
  for (std::size_t leg = 0; passes_for_closed_ && !closed_proves_nothing_ && leg < ports.size(); ++leg) {
    const bool is_sending = !merger_ || now_ < leg_heard_at_.at(leg) + own_period();
    if (ports.at(leg) && is_sending) closed_proves_nothing_ = passes_for_closed_(leg, *ports.at(leg));
  }
}

void Input::drop(const Sender& sender, std::string_view cause, int frames) {
  if (is_held_by(sender) || feeds_.at(sender).get() == feed_to_judge(now_))
    counters_.dropped_frames[cause] += frames;
}

void Input::air(const Picture& picture) {
  if (!pairing_->admit(timebase_.show(now_), lock_.holder().value().ssrc, picture.frame, picture.pieces)) {
    ++counters_.dropped_frames["left_to_twin"];
    return;
  }
  // A decoder needs every frame of H.264, and puts them in order itself.
  if (is_used(picture.frame) && !is_h264()) {
    ++counters_.dropped_frames["number_used"];
    return;
  }
  ++counters_.frames;
  used_until_ = std::min(picture.frame, last_frame_);
  used_.insert(picture.frame);
  used_.erase(used_.begin(), used_.upper_bound(used_until_));
  last_frame_ = picture.frame;
  last_timestamp_ = picture.timestamp;
  last_bytes_ = picture.pieces.size();
  if (!picture.is_again) latency_ = timebase_.show(now_) - rate_.capture(last_frame_);
  too_old_since_ = latency_ > delay_ ? std::optional(too_old_since_.value_or(now_)) : std::nullopt;
  sink_(picture);
}

/// A frame is numbered only when it is whole, so until then it is taken to keep step with the last that was
/// aired.
SliceSink Input::begin_slices(const Sender& sender, std::uint32_t timestamp) {
  constexpr FrameNumber kMostFramesOn = 5;
  if (!slicer_ || !is_held_by(sender) || last_frame_ == 0) return {};
  const FrameNumber frames_on =
      std::llround(to_seconds(span_of(ticks_between(last_timestamp_, timestamp))) * rate_.per_second());
  if (frames_on < 1 || frames_on > kMostFramesOn) return {};
  const FrameNumber frame = last_frame_ + frames_on;
  if (is_used(frame)) return {};
  // The last frame may have been held up, and a camera may need less than a period.
  const Duration scanned = FrameTimeline::real_intake(rate_, timebase_.show(now_) - rate_.capture(frame));
  return slicer_(frame, std::min(latency_, scanned), last_bytes_);
}

/// The holder's, while it is heard. Otherwise that of the candidate that comes nearest to being the camera.
const Feed* Input::feed_to_judge(MonoTime now) const {
  const Feed* best = nullptr;
  const auto merit = [&](const Feed& feed) {
    return std::pair(!feed.findings.is_other_media(now), feed.whole_at + kAlarmHold > now);
  };
  for (const auto& [sender, feed] : feeds_) {
    if (now >= feed->heard_at + kAlarmHold) continue;
    const Standing standing = lock_.standing(sender);
    if (standing == Standing::kHolder) return feed.get();
    if (standing == Standing::kCandidate && (best == nullptr || merit(*feed) > merit(*best)))
      best = feed.get();
  }
  return best;
}

Input::Alarms Input::alarms(MonoTime now) const {
  Alarms alarms;
  const Feed* const feed = feed_to_judge(now);
  if (feed != nullptr) {
    for (auto& finding : feed->findings.standing(now))
      alarms.emplace_back(finding.alarm_kind(), std::move(finding.text));
    if (alarms.empty() && too_old_since_ && feed->whole_at > *too_old_since_ + kAlarmHold) {
      alarms.emplace_back(
          "rtp_timing",
          fmt::format("is stamped {:.0f} ms before it arrives, which is more than the delay of {:.0f} ms: "
                      "check its clock and `offset_ms`, or lengthen `delay_ms`",
                      to_ms(latency_), to_ms(delay_)));
    }
    if (alarms.empty() && now >= feed->whole_at + kAlarmHold)
      alarms.emplace_back("rtp_format", "sends RTP, but no whole frame of " +
                                            std::visit([](const auto& format) { return format.to_string(); },
                                                       setting_.format));
  } else if (now < junk_at_ + kAlarmHold) {
    alarms.emplace_back("rtp_format", "sends UDP that is not RTP");
  } else {
    alarms.emplace_back("rtp_no_signal", describe_silence(now));
  }
  const auto rival = lock_.rival(now - kAlarmHold);
  if (rival) alarms.emplace_back("rtp_two_senders", describe_rival(*rival, feed != nullptr));
  if (kept_out_ && !is_held_by(kept_out_->first) && !rival && now < kept_out_->second + kAlarmHold)
    alarms.emplace_back("rtp_two_senders", describe_rival(kept_out_->first, false));
  if (const LegTrust* const trust = holders_trust(); trust != nullptr && trust->has_stray(now - kAlarmHold)) {
    alarms.emplace_back(
        "rtp_two_senders",
        fmt::format(
            "has different streams on its two legs, so the one to {} is ignored: check what is sent there",
            setting_.on_leg(1 - trust->own_leg()).listen.to_string()));
  }
  const bool is_on_air = feed != nullptr && lock_.holder() && now < feed->heard_at + kAlarmHold / 2;
  for (std::size_t leg = 0; merger_ && is_on_air && leg < leg_heard_at_.size(); ++leg) {
    if (now < leg_heard_at_.at(leg) + kAlarmHold) continue;
    alarms.emplace_back("rtp_one_leg",
                        "comes on one leg only, and not to " + setting_.on_leg(leg).listen.to_string());
  }
  return alarms;
}

std::string Input::describe_silence(MonoTime now) const {
  std::string text = "sends nothing to " + setting_.listen.to_string();
  if (now < stranger_at_ + kAlarmHold)
    text += fmt::format(": only {} does, which is not its `sender`", stranger_.to_string());
  return text;
}

std::string Input::describe_rival(const Sender& rival, bool holder_is_heard) const {
  if (!lock_.holder() && expected_.addresses.empty()) {
    return fmt::format(
        R"(has another sender at the twin gateway, so {0} is ignored: if that is the camera, set sender = "{0}" and reload)",
        rival.address.to_string());
  }
  const Address& holder = lock_.holder() ? lock_.holder()->address : *expected_.addresses.begin();
  std::string text = fmt::format(
      "{} {}, so a second sender to {}, {}, is ignored", holder_is_heard ? "comes from" : "last came from",
      holder.to_string(), setting_.listen.to_string(),
      rival.address == holder ? fmt::format("with SSRC {:#x}", rival.ssrc) : rival.address.to_string());
  if (rival.address == holder) return text;
  return fmt::format(R"({}: if that is the camera, set sender = "{}" and reload)", text,
                     rival.address.ip == holder.ip ? rival.address.to_string() : rival.address.ip_string());
}

Labels Input::labels() const {
  constexpr std::array kUses{"picture", "proxy", "sound", "data"};
  return {{"camera", camera_}, {"stream", kUses.at(static_cast<std::size_t>(use_))}};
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
  if (use_ == Use::kData) add("rtp_in_late_data_total", counters_.late);
  add("rtp_in_stranger_datagrams_total", counters_.strangers);
  add("rtp_in_latency_seconds", to_seconds(latency_));
  for (const auto& [cause, count] : counters_.dropped_packets)
    add("rtp_in_dropped_packets_total", count, cause);
  for (const auto& [cause, count] : counters_.dropped_frames)
    add("rtp_in_dropped_frames_total", count, cause);
  for (const auto& [kind, text] : alarms(now)) {
    status.alarm(std::string(kind), camera_,
                 fmt::format("{}{} {}", camera_, use_ == Use::kProxy ? "'s proxy stream" : "", text));
  }
}

}  // namespace framelock::rtp
