// One output at a receiver: frames in, and a paced RTP stream for each layer out.
#pragma once

#include <functional>

#include "media/observer.h"
#include "rtp/formats/packed_picture.h"
#include "rtp/out/output_counts.h"
#include "rtp/out/pacer.h"
#include "show/rtp.h"
#include "wire/port.h"

namespace framelock::rtp {

/// ST 2110-10's standard limit on a datagram, less its UDP header.
inline constexpr std::size_t kMaxPacketBytes = 1452;

/// 26 is JPEG's own (RFC 3551). The others have none, and take the first dynamic one.
inline std::uint8_t payload_type_of(Encoding encoding) { return encoding == Encoding::kJpeg ? 26 : 96; }
/// The same at every receiver.
std::uint32_t ssrc_of(std::string_view output, std::size_t layer);
/// How many packets an Output makes of a picture, or of black if it is null. It reads only the headers. Zero
/// for a picture of another format.
std::uint32_t count_packets(const VideoFormat& format, Rate rate, std::size_t packet_bytes,
                            const Grain* picture);
/// The same for each layer of an output. No `layers` stands for black.
PerLayer count_packets(const Show& show, const framelock::Output& output, std::span<const GrainPtr> layers);

/// Every header but the sequence number follows from the frame alone. Twins agree on that, and so send the
/// same bytes (ST 2022-7). Other receivers do while the count of packets is fixed, whenever each started.
class Output {
 public:
  /// An output that has had no picture for this long sends black. Less would show black at each restart.
  static constexpr Duration kWaitForPicture = 500ms;

  /// False if the kernel refused the batch.
  using Send = std::function<bool(const Batch&)>;

  Output(std::string name, VideoFormat format, const std::vector<Address>& layers, Rate rate,
         std::size_t packet_bytes, Send send, bool marks_repeats = true);

  /// Takes the frame whose period begins at `start`, and drops what is left of the last. There are no
  /// `pictures` until the first. Without `sequences`, it numbers the packets itself. Its timestamp is
  /// `stamp_lead` after its capture.
  void play(MonoTime start, FrameNumber frame, bool repeat, std::span<const Bytes> pictures,
            const std::optional<PerLayer>& sequences = {}, Duration stamp_lead = {});
  /// The same with no copy. It holds the pictures until it has others.
  void play_grains(MonoTime start, FrameNumber frame, bool repeat, std::span<const GrainPtr> pictures,
                   const std::optional<PerLayer>& sequences, Duration stamp_lead);
  /// Sends at most one burst of each layer, so that none leaves on an old reading of the clock. Returns when
  /// the next is due.
  MonoTime poll(MonoTime now);
  bool is_sending() const;
  /// Before its first frame: goes on from the sequence numbers of another that has as many layers.
  void number_as(const Output& other);
  /// For its reports alone. The SSRC stays that of the name that it was made with.
  void rename(std::string name) { name_ = std::move(name); }
  void report(MonoTime now, Status& status) const;

 private:
  struct Layer {
    Address destination;
    std::uint32_t ssrc = 0;
    PackedPicture packets;
    PackedPicture offered;  ///< Empty, but while `pack` finds out whether all the layers fit.
    Pacer pacer;

    std::uint32_t sequence = 0;  ///< Of the frame's first packet.
    std::uint32_t next_sequence = 0;
    std::size_t unsent = 0;

    std::size_t next_packet() const { return packets.count() - unsent; }
    bool is_in_second_field() const { return next_packet() >= packets.first_field_count(); }
    /// The pacer spreads one field at a time.
    std::size_t next_in_field() const {
      return next_packet() - (is_in_second_field() ? packets.first_field_count() : 0);
    }
  };
  enum class Showing : std::uint8_t { kNothing, kBlack, kPictures };

  /// False, and it keeps the last pictures, unless all of these fit.
  bool pack(std::span<const GrainPtr> pictures, Showing showing);
  void send_burst(MonoTime now, Layer& layer);
  void drop_frame(MonoTime now);

  std::string name_;
  VideoFormat format_;
  bool marks_repeats_;
  Rate rate_;
  Send send_;
  std::vector<Layer> layers_;
  Buffer scratch_;

  Showing showing_ = Showing::kNothing;
  std::optional<MonoTime> waiting_since_;
  std::optional<FrameNumber> frame_;
  FrameNumber numbered_until_ = 0;  ///< The frames before this have had their sequence numbers.
  MonoTime start_;
  std::uint32_t timestamp_ = 0;
  bool repeat_ = false;

  OutputCounts counts_;
  std::uint64_t repeats_ = 0;
  std::uint64_t misfits_ = 0;
  std::uint64_t hurried_ = 0;
  MonoTime misfit_at_ = MonoTime::min();
};

}  // namespace framelock::rtp
