#include "rtp/ingest.h"

#include <fmt/core.h>

#include <cmath>

#include "media/essence.h"
#include "media/packet.h"
#include "plan/budget.h"
#include "rtp/data_feed.h"
#include "rtp/holders.h"
#include "rtp/port_probe.h"
#include "rtp/read_pace.h"
#include "rtp/sockets.h"
#include "show/provisional.h"

namespace framelock::rtp {
namespace {

/// For each socket in turn, so that a flood at one cannot starve the others.
constexpr int kMaxReads = 16;
/// Without GRO, reading a camera costs more than sending it on.
constexpr int kThreadsPerWorker = 2;
/// Without GRO, this fills nearly half a core. A second leg counts again.
constexpr double kThreadMbps = 3600;

class Reader final : public ServiceLoop {
 public:
  Reader(const Setup& setup, Service& gateway, Intake& intake, const Latest<Timebase>& timebase,
         Ingest::ProxyTap tap, std::shared_ptr<Holders> holders, std::shared_ptr<PortAnswers> port_answers,
         Inspector* inspector)
      : ServiceLoop(setup, gateway),
        intake_(intake),
        timebase_(timebase),
        tap_(std::move(tap)),
        holders_(std::move(holders)),
        port_answers_(std::move(port_answers)),
        inspector_(inspector) {}

 private:
  using Use = Input::Use;
  /// A camera or a sound, and which of its streams.
  using Key = std::pair<Id, Use>;

  struct Leg {
    std::optional<UdpSocket> socket;
    std::string error;
    PortProbe probe;
    std::uint32_t kernel_drops = 0;
    unsigned joined_on = 0;  ///< As `routed_join` gave it when the socket was opened.
  };
  struct Stream {
    std::uint64_t life = 0;  ///< As `life_of` gives it.
    std::shared_ptr<Pairing> pairing;
    std::optional<Input> input;
    std::array<Leg, 2> legs;
    ReadPace pace;
    MonoTime overflow_until;
  };

  std::map<Key, RtpInput> wanted_streams() const {
    std::map<Key, RtpInput> wanted;
    const NodeConfig& gateway = show().nodes.at(self());
    const auto want = [&](Id id, Use use, const RtpInput& input) {
      if (serves(id) && input.listen.is_set()) wanted[{id, use}] = as_taken_by(gateway, input);
    };
    const Site& site = show().sites.at(gateway.venue());
    for (const Id id : site.cameras) {
      const Camera& camera = show().cameras.at(id);
      const auto* const source = std::get_if<RtpSource>(&camera.source);
      if (source != nullptr) want(id, Use::kPicture, source->picture);
      if (source != nullptr && source->proxy) want(id, Use::kProxy, *source->proxy);
      if (camera.data) want(id, Use::kData, camera.data->rtp);
    }
    for (const Id id : site.sounds) {
      if (const auto& input = show().sounds.at(id).rtp) want(id, Use::kSound, *input);
    }
    return wanted;
  }

  std::string name_of(Key key) const {
    return show().name_of(key.first) + (key.second == Use::kData ? "/data" : "");
  }

  Id flow_of(Key key) const {
    if (key.second == Use::kProxy) return show().cameras.at(key.first).proxy;
    return key.second == Use::kData ? show().cameras.at(key.first).data.value().flow : key.first;
  }

  Duration shortest_delay() const {
    Duration delay = Duration::max();
    for (const auto& [id, production] : show().productions) {
      if (std::ranges::count(production.venues, show().nodes.at(self()).venue()) > 0)
        delay = std::min(delay, production.final_delay());
    }
    return delay;
  }

  Duration least_room() const {
    const Id venue = show().nodes.at(self()).venue();
    Duration room = kMaxDelay;
    for (const auto& [id, production] : show().productions) {
      if (std::ranges::count(production.venues, venue) > 0)
        room = std::min(room, latency_allowed(show(), production, venue));
    }
    return room;
  }

  void on_show() override {
    room_ = least_room();
    const std::map<Key, RtpInput> wanted = wanted_streams();
    std::erase_if(streams_, [&](const auto& entry) {
      return !wanted.contains(entry.first) || entry.second.life != life_of(show(), entry.first.first);
    });
    if (!is_provisional(show())) holders_->follow(show());
    for (const auto& [key, setting] : wanted) {
      const std::string camera = name_of(key);
      Stream& stream = streams_[key];
      if (!stream.input) {
        stream.life = life_of(show(), key.first);
        stream.pairing = intake_.pairing(flow_of(key), show().flows.at(flow_of(key)).essence);
        stream.input.emplace(
            camera, key.second, setting, show().rate,
            [this, key = key](const Picture& picture) { deliver(key, picture); }, stream.pairing);
        stream.input->expect(holders_->of(flow_of(key), setting, stream.life));
        if (key.second == Use::kPicture) {
          stream.input->offer_slices_to(std::bind_front(&Reader::begin_slices, this, key.first));
          stream.input->keep_packets_in(intake_.pool());
        }
      }
      const RtpInput& old = stream.input->setting();
      for (std::size_t leg = 0; leg < old.legs(); ++leg) {
        if (leg >= setting.legs() || !share_socket(old.on_leg(leg), setting.on_leg(leg)))
          stream.legs.at(leg).socket.reset();
      }
      stream.input->change(camera, setting);
      check_ports(key, stream);
      if (key.second != Use::kProxy) stream.input->set_delay(shortest_delay());
      stream.input->set_room(room_);
      if (key.second == Use::kData) stream.pairing->goes_with(key.first, picture_lead(key.first));
    }
    // Only now, since cameras may have swapped their ports.
    for (auto& [key, stream] : streams_) {
      for (std::size_t leg = 0; leg < stream.input->setting().legs(); ++leg) {
        if (!stream.legs.at(leg).socket) open(stream, leg);
      }
    }
  }

  /// Not for data, since a cue cannot wait for the answer, nor for what the gateway's own sidecar sends.
  void check_ports(Key key, Stream& stream) const {
    const Camera* const camera =
        lookup(show().cameras, key.second == Use::kSound ? show().sounds.at(key.first).camera : key.first);
    const auto* const source = camera != nullptr ? std::get_if<RtpSource>(&camera->source) : nullptr;
    if (key.second == Use::kData || (source != nullptr && source->srt))
      return stream.input->check_ports_with({});
    const auto is_closed = [this, &stream](std::size_t leg, const Address& port) {
      Leg& asker = stream.legs.at(leg);
      return asker.socket && asker.probe.is_closed(clock().now(), port, stream.input->setting().on_leg(leg),
                                                   *asker.socket, *port_answers_);
    };
    const auto passes_for_closed = [this, &stream](std::size_t leg, const Address& port) {
      Leg& asker = stream.legs.at(leg);
      return asker.socket &&
             asker.probe.passes_for_closed(clock().now(), arrival_, port, stream.input->setting().on_leg(leg),
                                           *asker.socket);
    };
    stream.input->check_ports_with(is_closed, passes_for_closed);
  }

  void open(Stream& stream, std::size_t index) {
    Leg& leg = stream.legs.at(index);
    try {
      leg.joined_on = routed_join(stream.input->setting().on_leg(index));
      leg.socket = open_input(stream.input->setting().on_leg(index));
      leg.kernel_drops = 0;
      leg.probe = {};
      loop().watch(leg.socket->fd(), [this, &stream, index] { read(stream, index); });
    } catch (const std::system_error& error) {
      leg.error = error.what();
    }
  }

  /// Returns the arrival of the last packet that it read if more may wait, and otherwise kNever.
  MonoTime read(Stream& stream, std::size_t leg) {
    const Timebase timebase = *timebase_.get();
    const auto take = [&](const Batch& batch, Duration age) {
      arrival_ = clock().now() - age;
      stream.input->receive(arrival_, timebase, batch, leg);
    };
    stream.legs.at(leg).probe.hear(clock().now(), *stream.legs.at(leg).socket, *port_answers_);
    int reads = 0;
    while (reads < kMaxReads && stream.legs.at(leg).socket->receive(space_, take) >= ReceiveSpace::kBatches)
      ++reads;
    has_read_ = true;
    is_pressed_ = is_pressed_ || reads == kMaxReads;
    return reads == kMaxReads ? arrival_ : kNever;
  }

  /// The thread may have stood still since it last read, so what is awaited may lie in a socket.
  MonoTime end_waits(MonoTime now, Stream& stream) {
    if (const MonoTime due = stream.input->due(); due > now) return due;
    MonoTime read_until = now;
    for (std::size_t leg = 0; leg < stream.legs.size(); ++leg) {
      if (stream.legs.at(leg).socket) read_until = std::min(read_until, read(stream, leg));
    }
    return stream.input->poll(read_until);
  }

  /// A frame that leaves in slices has no time to spare, so its last packets are read as they come.
  SliceSink begin_slices(Id camera, FrameNumber frame, Duration latency, std::size_t bytes) {
    if (!passes(camera)) return {};
    SliceSink sink = intake_.begin_slices(camera, frame, latency, bytes);
    if (!sink) return sink;
    sliced_until_ = arrival_ + 2 * show().rate.period();
    const auto nearly_all =
        static_cast<double>(bytes) * (1 - to_seconds(2 * ReadPace::kShortest) * show().rate.per_second());
    return [this, nearly_all, sink = std::move(sink)](Bytes so_far) {
      is_pressed_ = is_pressed_ || static_cast<double>(so_far.size()) > nearly_all;
      sink(so_far);
    };
  }

  /// As picture_stamp_lead, for a camera whose data this thread reads.
  std::uint32_t picture_lead(Id camera) const {
    const Stream* const pictures = lookup(streams_, Key(camera, Use::kPicture));
    if (pictures == nullptr) return 0;
    return picture_stamp_lead(pictures->input->setting(), streams_.at({camera, Use::kData}).input->setting());
  }

  void deliver(Key key, const Picture& picture) {
    const auto [id, use] = key;
    streams_.at(key).pace.note_whole_frame(arrival_);
    if (use == Use::kSound) {
      const Sound& sound = show().sounds.at(id);
      if (inspector_ != nullptr) inspector_->listen_to(sound, picture);
      if (passes(id)) intake_.deliver(id, picture.frame, write_sound({id, sound.format, picture.bytes()}));
      return;
    }
    if (Stream* const data = lookup(streams_, Key(id, Use::kData)); data != nullptr && use == Use::kPicture)
      data->input->note_picture(picture.timestamp - picture_lead(id));
    if (use == Use::kData) intake_.deliver(flow_of(key), picture.frame, picture.bytes());
    if (use == Use::kPicture && passes(id)) intake_.deliver_pieces(id, picture.frame, picture.pieces);
    const Camera& camera = show().cameras.at(id);
    if (use == Use::kProxy || (use == Use::kPicture && !std::get<RtpSource>(camera.source).proxy)) {
      tap_(camera, picture);
      if (inspector_ != nullptr) inspector_->look_at(camera, picture);
    }
  }

  bool passes(Id source) const { return inspector_ == nullptr || inspector_->passes(source); }

  MonoTime on_poll(MonoTime now) override {
    MonoTime next = kNever;
    MonoTime next_read = kNever;
    for (auto& [key, stream] : streams_) {
      next = std::min(next, end_waits(now, stream));
      next_read = std::min(next_read, stream.pace.next(round_began_));
    }
    if (now < sliced_until_) next_read = round_began_ + ReadPace::kShortest;
    const bool is_pressed = std::exchange(is_pressed_, false);
    if (std::exchange(has_read_, false) && !is_pressed && !streams_.empty()) {
      std::this_thread::sleep_for(std::clamp(next, now, std::max(now, next_read)) - now);
      round_began_ = clock().now();
    }
    return next;
  }

  /// Zero for two legs, since one would be held while the other is read.
  Duration time_to_fill(Key key, const Input& input, const UdpSocket& socket) const {
    if (input.setting().legs() > 1) return {};
    // Small packets take up far more than their bytes.
    const double mbps = std::max(show().flows.at(key.first).mbps, 10 * kSmallStreamMbps);
    return from_seconds(socket.buffer_bytes() / bytes_in(mbps, 1s));
  }

  void on_status(MonoTime now, Status& status) override {
    for (auto& [key, stream] : streams_) {
      const std::string camera = name_of(key);
      if (!is_provisional(show()))
        holders_->note(flow_of(key), stream.input->setting(), stream.input->holder(), stream.life);
      std::uint32_t drops = 0;
      const UdpSocket* working = nullptr;
      for (std::size_t index = 0; index < stream.input->setting().legs(); ++index) {
        Leg& leg = stream.legs.at(index);
        const unsigned routed = routed_join(stream.input->setting().on_leg(index));
        const bool has_moved = routed != 0 && routed != leg.joined_on;
        if (leg.socket && (has_moved || leg.socket->has_lost_interface())) leg.socket.reset();
        if (!leg.socket) open(stream, index);
        if (!leg.socket) {
          status.alarm("rtp_socket", camera, fmt::format("{}: {}", camera, leg.error));
          continue;
        }
        working = &*leg.socket;
        const std::uint32_t before = std::exchange(leg.kernel_drops, working->kernel_drops());
        if (before != leg.kernel_drops) stream.overflow_until = now + kAlarmHold;
        drops += leg.kernel_drops;
      }
      if (working == nullptr) continue;
      stream.pace.set(show().rate, room_, time_to_fill(key, *stream.input, *working));
      stream.input->report(now, status);
      status.add("rtp_in_kernel_drops_total", stream.input->labels(), drops);
      if (now >= stream.overflow_until) continue;
      // The packets that it misses were lost here, and not on the network.
      std::erase_if(status.alarms,
                    [&](const Alarm& alarm) { return alarm.kind == "rtp_loss" && alarm.subject == camera; });
      const bool is_capped = working->buffer_bytes() < UdpOptions().buffer_bytes;
      status.alarm(
          "rtp_overflow", camera,
          fmt::format("the kernel is dropping {}'s packets, since their buffer of {} bytes is full: {}",
                      camera, working->buffer_bytes(),
                      is_capped ? fmt::format("raise net.core.rmem_max to {}", UdpOptions().buffer_bytes)
                                : "give the venue more cores or workers"));
    }
  }

  Intake& intake_;
  const Latest<Timebase>& timebase_;
  Ingest::ProxyTap tap_;
  std::shared_ptr<Holders> holders_;
  std::shared_ptr<PortAnswers> port_answers_;
  Inspector* inspector_;

  std::map<Key, Stream> streams_;
  ReceiveSpace space_;
  bool has_read_ = false;
  bool is_pressed_ = false;
  MonoTime round_began_;
  MonoTime arrival_;  ///< Of the last batch that was read.
  MonoTime sliced_until_;
  Duration room_{};
};

std::vector<Load> sources_read(const Show& show, Id gateway) {
  std::vector<Load> loads;
  const Site& site = show.sites.at(show.nodes.at(gateway).venue());
  for (const Id id : site.cameras) {
    const Camera& camera = show.cameras.at(id);
    const auto* const source = std::get_if<RtpSource>(&camera.source);
    const double picture_mbps =
        source != nullptr ? camera.mbps * static_cast<double>(source->picture.legs()) : 0;
    if (source != nullptr || camera.data)
      loads.push_back({id, picture_mbps + (camera.data ? kSmallStreamMbps : 0)});
  }
  for (const Id id : site.sounds) {
    if (show.sounds.at(id).rtp) loads.push_back({id, kSmallStreamMbps});
  }
  return loads;
}

}  // namespace

Ingest::Ingest(const Setup& setup, Intake& intake, const Latest<Timebase>& timebase, const ProxyTap& tap,
               const std::filesystem::path& notes, Inspector* inspector)
    : Service(setup, sources_read) {
  const std::string name =
      fmt::format("holders-{:08x}-{:08x}", static_cast<std::uint32_t>(id_of(setup.show->name)),
                  static_cast<std::uint32_t>(setup.self));
  const auto holders = std::make_shared<Holders>(notes.empty() ? notes : notes / name);
  const auto port_answers = std::make_shared<PortAnswers>();
  double mbps = 0;
  for (const Load& load : sources_read(*setup.show, setup.self)) mbps += load.mbps;
  const int threads = std::max(kThreadsPerWorker * setup.show->nodes.at(setup.self).workers,
                               static_cast<int>(std::lround(mbps / kThreadMbps)));
  start<Reader>("rtp in", Priority::kMedia, std::min(threads, kThreadsPerWorker * kMaxWorkers), setup, intake,
                timebase, tap, holders, port_answers, inspector);
}

}  // namespace framelock::rtp
