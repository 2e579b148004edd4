#include "rtp/out/destination.h"

#include <bit>

#include "media/essence.h"
#include "rtp/formats/media_clock.h"
#include "rtp/sockets.h"
#include "show/address_kind.h"

namespace framelock::rtp {
namespace {

/// A program that has just started lines the streams up wrongly until it has had a report of each.
constexpr Duration kReportInterval = 200ms;

}  // namespace

Destination::Destination(const Show& show, Id receiver, RtpOutput setting)
    : setting_(std::move(setting)), rate_(show.rate), origins_(setting_.layers.size()) {
  if (const NodeConfig* node = lookup(show.nodes, receiver); node != nullptr && node->nmos.listen.is_set())
    source_port_ = kStatedSourcePort;
  const Output::Send sink = std::bind_front(&Destination::send, this);
  const Address& to = setting_.layers.front();
  if (const auto* const video = std::get_if<VideoFormat>(&setting_.format)) {
    picture_.emplace(setting_.first_name, *video, setting_.layers, rate_, show.packet_bytes(), sink,
                     setting_.mark_repeats);
  } else if (const auto* const sound = std::get_if<SoundFormat>(&setting_.format)) {
    level_ =
        std::make_unique<SoundOutput>(setting_.first_name, to, rate_, sink, *sound, setting_.packet_samples);
  } else {
    level_ = std::make_unique<DataOutput>(setting_.first_name, to, rate_, sink,
                                          std::get<AncillaryFormat>(setting_.format),
                                          show.nodes.at(receiver).has_twin());
  }
}

void Destination::take_up(const RtpOutput& setting, bool has_twin) {
  setting_ = setting;
  picture_ ? picture_->rename(setting.name) : level_->rename(setting.name);
  if (has_twin && data() != nullptr) data()->become_twin();
}

void Destination::number_as(const Destination& other) {
  if (setting_.format != other.setting_.format || origins_.size() != other.origins_.size()) return;
  if (picture_) picture_->number_as(other.picture_.value());
  if (data() != nullptr) data()->number_as(*other.data());
}

/// Each is bound to its origin, so that the SDP's source filter stays true.
void Destination::open() {
  std::exception_ptr failure;
  for (std::size_t layer = 0; needs_sockets_ && layer < origins_.size(); ++layer) {
    const Address& to = setting_.layers[layer];
    try {
      if (lacks_network(to)) {
        ways_[to].socket.reset();
        throw std::system_error(ENETUNREACH, std::system_category(),
                                "this machine has several networks and no route for " + to.to_string() +
                                    " but the default, so add one, or give an `interface`");
      }
      ways_[to].routed_from = routed_source(to, setting_.interface);
      origins_[layer] = origin_toward(to, setting_.interface);
      if (setting_.from) origins_[layer].address = *setting_.from;
      const Address& source = origins_[layer].address;
      ways_[to].socket = open_output(setting_, {source.ip, source_port_, source.v6});
    } catch (const std::system_error&) {
      failure = std::current_exception();  // The other layers may still be sent.
    }
  }
  if (failure) std::rethrow_exception(failure);
  needs_sockets_ = false;
}

bool Destination::lacks_network(const Address& to) const {
  return is_multicast(to) && setting_.interface.empty() && !setting_.from && is_route_a_guess(to);
}

/// A socket that is bound to an address keeps to that address's network, wherever its group is routed later.
void Destination::check_routes() {
  if (needs_sockets_ || setting_.from) return;
  try {
    needs_sockets_ = std::ranges::any_of(ways_, [&](const auto& way) {
      return routed_source(way.first, setting_.interface) != way.second.routed_from;
    });
  } catch (const std::system_error&) {
    needs_sockets_ = true;
  }
}

bool Destination::send(const Batch& batch) {
  ++batches_;
  if (is_switched_off(batch.peer)) return true;
  Way& way = ways_[batch.peer];
  const bool sent = way.socket && way.socket->send(batch);
  // Its interface may have been replugged, or given another address.
  needs_sockets_ |= !sent && errno != EAGAIN && errno != ENOBUFS;
  if (!sent) refused_frames_ |= 1U;
  if (sent && !session_.empty()) way.report.count(batch);
  return sent;
}

void Destination::play(const Playout& playout, StampLead age) {
  if (!session_.empty() && playout.frame % rate_.frames_in(kReportInterval) == 0) send_reports(playout.frame);
  const StampLead lead = setting_.stamp == Stamping::kPlayout ? age : StampLead{};
  refused_frames_ <<= 1U;
  if (picture_) {
    picture_->play_grains(playout.due, playout.frame, playout.repeat, playout.layers, playout.sequences,
                          lead.own);
    has_progressed_ |= is_ready();  // It has nothing to send yet.
    return;
  }
  has_progressed_ = true;
  content_.clear();
  if (!playout.layers.empty()) playout.layers.front()->copy_to(content_);
  Bytes content = content_;
  if (std::holds_alternative<SoundFormat>(setting_.format))
    content = read_sound(content).value_or(SoundFrame{}).samples;
  level_->play(playout.due, playout.frame, content, lead);
}

MonoTime Destination::poll(MonoTime now) {
  if (!picture_) return level_->poll(now);
  const std::uint64_t before = batches_;
  const MonoTime due = picture_->poll(now);
  has_progressed_ |= batches_ > before && is_ready();
  return due;
}

void Destination::send_reports(FrameNumber frame) const {
  for (const auto& [to, way] : ways_) {
    const Buffer report = way.report.write(rate_.capture(frame), clock_rate_of(setting_.format), session_);
    if (!report.empty() && !is_switched_off(to))
      way.socket->send({.peer = to.plus(1), .bytes = report, .packet_bytes = report.size()});
  }
}

void Destination::report(MonoTime now, Status& status) const {
  picture_ ? picture_->report(now, status) : level_->report(now, status);
  status.add("rtp_out_recent_refused_frames", {{"output", setting_.name}}, std::popcount(refused_frames_));
}

}  // namespace framelock::rtp
