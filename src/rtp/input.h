// One RTP stream at a venue: datagrams in, numbered frames and alarms out.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "node/status.h"
#include "rtp/feed.h"
#include "rtp/leg_aligner.h"
#include "rtp/leg_trust.h"
#include "wire/port.h"

namespace framelock::rtp {

class Input final : Feed::Owner {
 public:
  enum class Use : std::uint8_t { kPicture, kProxy, kSound, kData };
  using Sink = std::function<void(const Picture&)>;
  /// Stands in for Intake::begin_slices.
  using Slicer = std::function<SliceSink(FrameNumber frame, Duration latency, std::size_t bytes)>;
  /// Stands in for PortProbe::is_closed, or for PortProbe::passes_for_closed.
  using PortCheck = std::function<bool(std::size_t leg, const Address& port)>;

  /// `camera` is the name in its alarms and metrics, which for sound and data is their own.
  /// Without a `pairing`, it is the only input of a gateway with no twin.
  Input(std::string camera, Use use, RtpInput setting, Rate rate, Sink sink,
        std::shared_ptr<Pairing> pairing = nullptr);
  Input(const Input&) = delete;
  Input& operator=(const Input&) = delete;

  void receive(MonoTime now, const Timebase& timebase, const Address& from, Bytes datagram,
               std::size_t leg = 0);
  /// The same for each of a batch's packets, at less cost.
  void receive(MonoTime now, const Timebase& timebase, const Batch& batch, std::size_t leg);
  /// When a wait for a packet is over.
  MonoTime due() const;
  /// Ends the waits that are over, and returns `due`. Every leg must have been read up to `now`, or a packet
  /// that came in time would count as lost.
  MonoTime poll(MonoTime now);
  /// Tells an input of data where its camera's frames begin. Until then they are on the show's grid.
  void note_picture(std::uint32_t timestamp) { picture_timestamp_ = timestamp; }
  /// The camera keeps its sender, unless the setting names another, or keeps no leg on which it has been
  /// heard.
  void change(std::string camera, RtpInput setting);
  void offer_slices_to(Slicer slicer) { slicer_ = std::move(slicer); }
  /// Without one, a sender that has stopped is taken to have closed its port.
  void check_ports_with(PortCheck is_closed, PortCheck passes_for_closed = {}) {
    is_port_closed_ = std::move(is_closed);
    passes_for_closed_ = std::move(passes_for_closed);
  }
  /// As in PayloadStore. Call it before the first packet.
  void keep_packets_in(std::shared_ptr<SymbolPool> pool) { pool_ = std::move(pool); }
  /// That sender held it when the gateway last ran, and keeps it as if the gateway had never stopped.
  void expect(HoldersPorts holder);
  /// Or the one that is expected.
  HoldersPorts holder() const;
  const RtpInput& setting() const { return setting_; }
  /// The shortest delay of the productions that may use it. Frames that are older when they come cannot air.
  void set_delay(Duration delay) { delay_ = delay; }
  /// How long after its capture a frame may leave the gateway, and still air in all those productions.
  void set_room(Duration room) { room_ = room; }
  Labels labels() const;
  void report(MonoTime now, Status& status) const;

 private:
  struct Counters {
    std::uint64_t packets = 0;
    std::uint64_t bytes = 0;
    std::uint64_t frames = 0;
    std::uint64_t slips = 0;
    std::uint64_t late = 0;
    std::uint64_t strangers = 0;
    std::map<std::string_view, std::uint64_t> dropped_packets{
        {"not_rtp", 0}, {"other_sender", 0}, {"spare", 0}};
    std::map<std::string_view, std::uint64_t> dropped_frames{
        {"incomplete", 0}, {"format", 0}, {"timing", 0}, {"number_used", 0}, {"left_to_twin", 0}};
  };
  using Alarms = std::vector<std::pair<std::string_view, std::string>>;

  MonoTime now() const override { return now_; }
  Duration held_for() const override { return held_for_; }
  const Timebase& timebase() const override { return timebase_; }
  std::uint32_t frame_timestamp() const override;
  bool is_held_by(const Sender& sender) const override { return sender == lock_.holder(); }
  bool claim(const Sender& sender) override;
  Duration wait_for_leg() const override;
  Duration room() const override { return room_; }
  Pairing& pairing() override { return *pairing_; }
  void air(const Picture& picture) override;
  void count_slip() override { ++counters_.slips; }
  void count_late() override { ++counters_.late; }
  SliceSink begin_slices(const Sender& sender, std::uint32_t timestamp) override;
  void drop(const Sender& sender, std::string_view cause, int frames) override;

  /// Takes the holder's packets off the front of a batch, if they need no more than its feed.
  void take_holders_run(Batch& batch);
  void merge(std::size_t leg, const Address& from, const Packet& packet);
  void align(MonoTime arrival, std::size_t leg, const Sender& sender, const Packet& packet);
  /// One that is new has `leg` for its own.
  LegTrust& trust_of(const Sender& sender, std::size_t leg);
  void change_legs(const RtpInput& old);
  /// Null unless there is a holder, and two legs.
  const LegTrust* holders_trust() const;
  LegAddresses holders_addresses() const;
  void open_to_all();
  /// From one of its frames to the next.
  Duration own_period() const { return rate_.period() * (setting_.is_half_rate ? 2 : 1); }
  /// Empty if that sender is barred.
  std::optional<Duration> wait_for_expected(const Address& name) const;
  bool has_holder_gone() const;
  bool gives_way_to_twin(const Sender& sender);
  void tell_twin();
  void try_holders_ports();
  void take(const Sender& sender, const Packet& packet);
  MonoTime due(const Sender& sender, const Feed& feed) const;
  Feed& feed_of(const Sender& sender, const Packet& packet);
  std::unique_ptr<Feed> new_feed(Feed::Setup setup) const;
  Numberer new_numberer() const;
  bool is_used(FrameNumber frame) const { return frame <= used_until_ || used_.contains(frame); }
  bool is_video() const;
  bool is_h264() const;
  const Feed* feed_to_judge(MonoTime now) const;
  Alarms alarms(MonoTime now) const;
  std::string describe_silence(MonoTime now) const;
  std::string describe_rival(const Sender& rival, bool holder_is_heard) const;

  std::string camera_;
  Use use_;
  RtpInput setting_;
  Rate rate_;
  Sink sink_;
  std::shared_ptr<Pairing> pairing_;
  Slicer slicer_;
  PortCheck is_port_closed_;
  PortCheck passes_for_closed_;
  std::shared_ptr<SymbolPool> pool_;
  SenderLock lock_;
  HoldersPorts expected_;
  bool closed_proves_nothing_ = false;  ///< Of the holder, or of the one that is expected.
  /// With no record of a holder, its first choice gives way to the twin's until then.
  MonoTime new_until_ = kNever;
  MonoTime next_word_to_twin_;
  std::optional<std::pair<Sender, MonoTime>> kept_out_;  ///< The last that gave way to a silent one.
  std::optional<MonoTime> first_claimed_at_;
  std::optional<LegMerger> merger_;
  std::map<Sender, LegTrust> trusts_;
  std::optional<LegAligner> aligner_;  ///< Of the packets of `aligned_`, which is or was the holder.
  Sender aligned_;
  std::array<MonoTime, 2> leg_heard_at_{MonoTime::min(), MonoTime::min()};  ///< From the holder.
  std::map<Sender, std::unique_ptr<Feed>> feeds_;  ///< Of those that hold the input, or may come to.
  Sender first_heard_;  ///< Until there is a holder, any other counts as a second sender.

  MonoTime now_;
  Duration held_for_{};
  Timebase timebase_;
  MonoTime junk_at_ = MonoTime::min();
  MonoTime stranger_at_ = MonoTime::min();
  Address stranger_;
  FrameNumber last_frame_ = 0;
  /// The numbers that a frame skips stay free until the next bears it out, since its timestamp may be wrong.
  FrameNumber used_until_ = 0;
  std::set<FrameNumber> used_;  ///< Above that.
  std::uint32_t last_timestamp_ = 0;
  std::optional<std::uint32_t> picture_timestamp_;
  std::size_t last_bytes_ = 0;
  Duration latency_{};
  Counters counters_;
  Duration delay_ = Duration::max();
  Duration room_{};
  std::optional<MonoTime> too_old_since_;  ///< No frame since then has come within the delay.
};

}  // namespace framelock::rtp
