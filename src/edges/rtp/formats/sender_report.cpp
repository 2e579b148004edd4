#include "rtp/formats/sender_report.h"

#include "rtp/formats/media_clock.h"
#include "rtp/formats/packet.h"

namespace framelock::rtp {
namespace {

constexpr std::uint16_t kReportWithNoBlocks = 0x80c8;
constexpr std::uint16_t kDescriptionOfOneSource = 0x81ca;
constexpr std::uint8_t kCanonicalName = 1;
constexpr std::size_t kMaxNameBytes = 255;

}  // namespace

void SenderReport::count(const Batch& batch) {
  batch.for_each_packet([&](Bytes datagram) {
    const Packet packet = Packet::parse(datagram).value();
    ssrc_ = packet.ssrc;
    ++packets_;
    payload_bytes_ += packet.payload.size();
  });
}

Buffer SenderReport::write(ShowTime instant, std::int64_t clock_rate, std::string_view name) const {
  Buffer datagram;
  if (packets_ == 0) return datagram;
  const auto begin = [&](std::uint16_t kind, std::size_t words) {
    append_number<2>(datagram, kind);
    append_number<2>(datagram, words);
    append_number<4>(datagram, ssrc_);
  };
  // A millisecond is a whole number of ticks of every clock, so no stream's report is rounded.
  instant = std::chrono::floor<std::chrono::milliseconds>(instant);
  const Duration ntp = instant.time_since_epoch() - tai_ahead_of_utc() + kNtpAheadOfUnix;
  begin(kReportWithNoBlocks, 6);
  append_number<4>(datagram, ntp / 1s);
  append_number<4>(datagram, ticks_of(ntp % 1s, std::int64_t{1} << 32));
  append_number<4>(datagram, timestamp_at(instant, clock_rate));
  append_number<4>(datagram, packets_);
  append_number<4>(datagram, payload_bytes_);

  // Section 6.5: the items end with at least one zero, on a whole word.
  name = name.substr(0, kMaxNameBytes);
  const std::size_t item_words = (2 + name.size()) / 4 + 1;
  begin(kDescriptionOfOneSource, 1 + item_words);
  const std::size_t end = datagram.size() + 4 * item_words;
  datagram.push_back(kCanonicalName);
  append_number<1>(datagram, name.size());
  datagram.insert(datagram.end(), name.begin(), name.end());
  datagram.resize(end);
  return datagram;
}

}  // namespace framelock::rtp
