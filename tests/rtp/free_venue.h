// A free-running camera with a key and data, twin gateways that hear it, and the routers' news between them.
// All is in simulated time, with real packets.
#pragma once

#include <fmt/core.h>

#include <random>
#include <set>

#include "media/twin_news_repeat.h"
#include "rtp/formats/ancillary.h"
#include "rtp/formats/media_clock.h"
#include "rtp/venue.h"
#include "venue/twins/twin_streams.h"

namespace framelock::rtp {

class FreeVenue {
 public:
  enum Kind : std::uint8_t { kFill, kKey, kData };
  static constexpr std::array kKinds{kFill, kKey, kData};

  /// One gateway's end of the camera's network, and of the routers'.
  struct Way {
    Duration late{};
    Duration jitter = 300us;
    std::array<double, 3> loss{};  ///< By kind.
    Duration data_late{};
    bool is_cut_off = false;
    Duration news_late{};  ///< On top of `news_delay`.
  };
  struct Shot {
    ShowTime captured;  ///< As far as any gateway could know.
    bool has_cue = false;
  };

  FreeVenue(Rate show_rate, int gateways, unsigned seed) : rate(show_rate), dice(seed), gateways_(gateways) {
    next_shot_ = now + scaled(rate.period(), share());
    for (int index = 0; index < gateways; ++index) start(index);
  }

  void start(int index) {
    auto& gateway = gateways_.at(index) = std::make_unique<Gateway>(rate);
    gateway->streams.set_place(gateways_.size() == 2, index == 0);
    gateway->started = now;
    for (const Kind kind : kKinds) {
      auto pairing = gateway->streams.open(flow(kind), kind == kData ? Essence::kData : Essence::kPicture);
      if (kind == kData) pairing->goes_with(flow(kFill), 0);
      Input& input = gateway->inputs.at(kind).emplace(
          "v1/cam1", kind == kData ? Input::Use::kData : Input::Use::kPicture,
          RtpInput{.format = kind == kData ? RtpFormat(AncillaryFormat{}) : kTiny,
                   .timing = Timing::kArrival,
                   .is_half_rate = is_set_to_half_rate},
          rate, [this, index, kind](const Picture& picture) { note(index, kind, picture); }, pairing);
      input.set_room(room);
    }
  }
  void kill(int index) { gateways_.at(index).reset(); }

  void run_for(Duration span) {
    for (const ShowTime end = now + span; now < end; now += 1ms) {
      if (now >= next_shot_) shoot();
      for (int index = 0; index < std::ssize(gateways_); ++index) {
        listen(index);
        if (gateways_.size() == 2) talk(index);
      }
    }
  }
  void pause(Duration span) { next_shot_ += span; }
  void jump(Duration span) { stamp_ += to_seconds(span) * kTicksPerSecond; }
  double late_data(int index) const {
    Status status;
    gateways_.at(index)->inputs[kData]->report({}, status);
    return std::ranges::find(status.metrics, "rtp_in_late_data_total", &Metric::name)->value;
  }
  double share() { return std::uniform_real_distribution()(dice); }
  Duration within(Duration least, Duration most) { return least + scaled(most - least, share()); }

  const Rate rate;
  std::mt19937 dice;
  ShowTime now = rate.capture(rate.frame_at(Rate{}.capture(kToday)));
  double drift = 0;
  int periods_apart = 1;
  bool is_set_to_half_rate = false;
  double stamp_step = 1;          ///< In ticks. Timestamps are rounded down to it.
  int cue_every = 1;              ///< Pictures.
  bool has_second_stamp = false;  ///< A quarter of a period after each cue, there is another.
  Duration room = 60ms;
  Duration late{};    ///< To both gateways.
  Duration growth{};  ///< Of that, with each picture.
  Duration news_delay = 50ms;
  std::array<Way, 2> ways;
  bool is_traced = false;  ///< Whether to print what each gateway hears, sends and says.

  std::vector<Shot> shots;
  /// By kind, the frames under which each serial number has reached the routers. A picture's is its shot's.
  /// Its cue's is twice that, and the second cue's one more.
  std::array<std::map<std::int64_t, std::set<FrameNumber>>, 3> frames;
  std::map<FrameNumber, std::set<Buffer>> data;  ///< Each version that has reached them.

 private:
  inline static const VideoFormat kTiny{Encoding::kRaw, 16, 2};

  struct Gateway {
    explicit Gateway(Rate rate) : streams(rate) {}
    TwinStreams streams;
    std::array<std::optional<Input>, 3> inputs;
    ShowTime started;
    ShowTime next_status;
    ShowTime next_news;
    SourceStatus said;
    TwinStanding told;
  };

  static Id flow(Kind kind) { return Id{1U + kind}; }

  template <class... Args>
  void trace(int index, fmt::format_string<Args...> text, Args&&... args) const {
    if (is_traced)
      fmt::print("{} shot {} twin {} {}\n", now.time_since_epoch() / 1ms % 100'000, shots.size() - 1, index,
                 fmt::format(text, std::forward<Args>(args)...));
  }

  void trace_tables(int index, const SourceStatus& status, const SourceStatus& before) const {
    for (const auto& [id, report] : status.streams) {
      const TableReport& table = report.table;
      const TwinReport* const old = lookup(before.streams, id);
      const auto say = [&, kind = static_cast<int>(id) - 1](const char* what, const TableSegment& segment) {
        trace(index, "{} kind {}: lead {}, first {}, from stamp {}, by arrival {}", what, kind, segment.lead,
              segment.first, segment.lead + static_cast<std::uint32_t>(segment.from), segment.is_by_arrival);
      };
      if (table.change && (old == nullptr || old->table.change != table.change))
        say("asks for", table.change->segment);
      if (!table.segments.empty() && (old == nullptr || old->table.edition != table.edition))
        say("has for", table.segments.back());
    }
  }

  void shoot() {
    const auto serial = std::ssize(shots);
    const double period = kTicksPerSecond / rate.per_second();
    const auto timestamp =
        static_cast<std::uint32_t>(std::llround(std::floor(stamp_ / stamp_step) * stamp_step));
    shots.push_back({next_shot_ + late, serial % cue_every == 0});
    Buffer picture(kTiny.raw_bytes());
    store<4>(picture, 0, serial);
    const Datagrams payloads = payloads_of(encoder_.play(serial, {picture}));
    send(kFill, packers_[kFill].frame(payloads, timestamp), 0ms);
    send(kKey, packers_[kKey].frame(payloads, timestamp), 2ms);
    if (shots.back().has_cue) send(kData, packers_[kData].frame({cue(2 * serial)}, timestamp), 1ms);
    if (shots.back().has_cue && has_second_stamp) {
      send(kData, packers_[kData].frame({cue(2 * serial + 1)}, timestamp + std::lround(period / 4)),
           rate.period() / 4);
    }
    stamp_ += periods_apart * period;
    late = std::max(late + growth, 0ns);
    next_shot_ += from_seconds(periods_apart * (1 + drift) / rate.per_second());
  }

  /// One ANC packet with five user words, which hold the serial number.
  static Buffer cue(std::int64_t serial) {
    Buffer payload(24);
    store<2>(payload, 2, 16);
    payload[4] = 1;
    store<4>(payload, 12, 5 << 2);
    store<4>(payload, 16, serial);
    return payload;
  }

  void send(Kind kind, const Datagrams& datagrams, Duration after) {
    for (std::size_t index = 0; index < gateways_.size(); ++index) {
      const Way& way = ways.at(index);
      for (const Buffer& datagram : datagrams) {
        const Duration delay =
            late + way.late + (kind == kData ? way.data_late : 0s) + within(0s, way.jitter);
        if (share() >= way.loss.at(kind))
          packets_.at(index).insert({next_shot_ + after + delay, {kind, datagram}});
      }
    }
  }

  void listen(int index) {
    const Timebase timebase{.locked = true, .lock = 1};
    Gateway* const gateway = gateways_.at(index).get();
    for (auto& packets = packets_.at(index); !packets.empty() && packets.begin()->first <= now;) {
      const auto packet = packets.extract(packets.begin());
      const auto& [kind, datagram] = packet.mapped();
      trace(index, "hears kind {}, packet {}, stamped {}", int{kind}, load<2>(datagram, 2),
            load<4>(datagram, 4));
      if (gateway != nullptr)
        gateway->inputs.at(kind)->receive(timebase.mono(packet.key()), timebase, kEncoder, datagram);
    }
    if (gateway != nullptr) gateway->inputs[kData]->poll(timebase.mono(now));
  }

  /// A decision is told at once, and all else in its turn. Routers tell only a gateway that they hear.
  void talk(int index) {
    Gateway* const gateway = gateways_.at(index).get();
    if (gateway == nullptr || ways.at(index).is_cut_off) return;
    reached_at_.at(index) = now;
    if (now.time_since_epoch() / 1ms % 7 == 0) {
      SourceStatus status{.said = now, .streams = gateway->streams.reports(now)};
      if (now >= gateway->next_status || status.is_news_after(gateway->said)) {
        trace_tables(index, status, gateway->said);
        gateway->next_status = now + kTwinStatusRepeat;
        statuses_.at(index).emplace(now, gateway->said = std::move(status));
      }
    }
    auto& twins = statuses_.at(1 - index);
    const auto after = twins.upper_bound(now - news_delay - ways.at(index).news_late);
    if (after == twins.begin() || now < gateway->started + news_delay) return;
    twins.erase(twins.begin(), std::prev(after));
    const SourceStatus& status = twins.begin()->second;
    const TwinStanding standing{.routers_said = now - news_delay / 2 - ways.at(index).news_late,
                                .twin_said = status.said,
                                .is_gone = now - reached_at_.at(1 - index) > 100ms + news_delay,
                                .heard = now};
    if (now < gateway->next_news && standing.twin_said == gateway->told.twin_said &&
        standing.is_gone == gateway->told.is_gone)
      return;
    gateway->next_news = now + twin_news_repeat(gateway->said);
    gateway->streams.hear(gateway->told = standing, status.streams);
  }

  void note(int index, Kind kind, const Picture& picture) {
    if (ways.at(index).is_cut_off) return;
    trace(index, "sends kind {}, packet {}, as frame {}", int{kind}, picture.packets.first, picture.frame);
    if (kind == kData) data[picture.frame].emplace(picture.bytes().begin(), picture.bytes().end());
    if (kind != kData) frames.at(kind)[load<4>(picture.bytes(), 0)].insert(picture.frame);
    for (const Bytes payload : kind == kData ? ancillary::split(picture.bytes()) : std::vector<Bytes>{}) {
      for (std::size_t at = 16; at < payload.size(); at += 16)
        frames[kData][load<4>(payload, at)].insert(picture.frame);
    }
  }

  std::vector<std::unique_ptr<Gateway>> gateways_;
  Recorder encoder_{kTiny, rate};
  std::array<Packer, 3> packers_{{{.ssrc = 1}, {.ssrc = 2}, {.ssrc = 3}}};
  double stamp_ = 0xfff0'0000;
  ShowTime next_shot_;
  std::array<std::multimap<ShowTime, std::pair<Kind, Buffer>>, 2> packets_;
  std::array<std::map<ShowTime, SourceStatus>, 2> statuses_;
  std::array<ShowTime, 2> reached_at_;
};

}  // namespace framelock::rtp
