// One stream that a receiver sends: its sockets, and the output that fills them.
#pragma once

#include <set>

#include "io/udp.h"
#include "media/observer.h"
#include "rtp/formats/sender_report.h"
#include "rtp/out/level_output.h"
#include "rtp/out/origin.h"

namespace framelock::rtp {

class Destination {
 public:
  Destination(const Show& show, Id receiver, RtpOutput setting);
  Destination(const Destination&) = delete;
  Destination& operator=(const Destination&) = delete;

  const RtpOutput& setting() const { return setting_; }
  /// Takes up a setting that sends the same, with no break in the stream.
  void take_up(const RtpOutput& setting, bool has_twin);
  /// Before its first frame: takes up the sequence numbers of another destination of its level.
  void number_as(const Destination& other);
  /// By layer.
  const std::vector<Origin>& origins() const { return origins_; }
  /// Has the sockets opened again if the routing table now leads out by another address.
  void check_routes();
  bool needs_sockets() const { return needs_sockets_; }
  /// Opens the sockets, if they are not open or have failed. Throws std::system_error.
  void open();
  /// Sends RTCP under this name, or none if it is empty.
  void set_session(std::string name) { session_ = std::move(name); }
  /// Nothing goes to these addresses until the next call. It may be null.
  void hold(std::shared_ptr<const std::set<Address>> addresses) { held_ = std::move(addresses); }

  /// A picture must have left before the next is played. Sound runs on into the next period.
  bool is_ready() const { return !picture_ || !picture_->is_sending(); }
  /// The playout is `age` after its capture.
  void play(const Playout& playout, StampLead age);
  MonoTime poll(MonoTime now);
  /// Whether it has finished with a frame since the last call. A picture that it dropped does not count.
  bool take_progress() { return std::exchange(has_progressed_, false); }
  void report(MonoTime now, Status& status) const;

 private:
  struct Way {
    std::optional<UdpSocket> socket;
    SenderReport report;
    Address routed_from;  ///< What the routing table gave when the socket was opened.
  };

  /// Null for a picture or a sound.
  DataOutput* data() const { return dynamic_cast<DataOutput*>(level_.get()); }
  bool is_switched_off(const Address& to) const {
    return std::ranges::count(setting_.switched_off, to) > 0 || (held_ && held_->contains(to));
  }
  /// Whether that is a group, and nothing says by which of several networks it should leave.
  bool lacks_network(const Address& to) const;
  bool send(const Batch& batch);
  void send_reports(FrameNumber frame) const;

  RtpOutput setting_;
  Rate rate_;
  std::uint16_t source_port_ = 0;
  std::optional<Output> picture_;
  std::unique_ptr<LevelOutput> level_;
  Buffer content_;               ///< Of the last frame of sound or data. Kept for its memory.
  std::map<Address, Way> ways_;  ///< By destination.
  std::vector<Origin> origins_;
  bool needs_sockets_ = true;
  bool has_progressed_ = false;
  std::uint64_t batches_ = 0;
  std::uint32_t refused_frames_ = 0;  ///< A bit for each that lacks a packet, the newest lowest.
  std::string session_;
  std::shared_ptr<const std::set<Address>> held_;
};

}  // namespace framelock::rtp
