#include "drill/emulator/timetable.h"

#include <netinet/udp.h>

#include <cstring>

namespace framelock {
namespace {

bool within_limits(std::size_t bytes, std::size_t packets) {
  return bytes <= kMaxBatchBytes && packets <= kMaxBatchPackets;
}

/// Whether `packet` lies just behind `parcel` in memory, and so came in the same batch.
bool continues(const HeldParcel& parcel, const HeldParcel& packet) {
  return parcel.bytes.data() + parcel.bytes.size() == packet.bytes.data() && parcel.from == packet.from &&
         parcel.to == packet.to && parcel.packet_bytes == packet.packet_bytes && !parcel.bytes.empty() &&
         parcel.bytes.size() % parcel.packet_bytes == 0 &&
         within_limits(parcel.bytes.size() + packet.bytes.size(), parcel.packets() + 1);
}

}  // namespace

MonoTime Timetable::add(const HeldParcel& packet, bool at_once) {
  const MonoTime rounded = at_once ? packet.due : packet.due + kTick - 1ns;
  const MonoTime tick = rounded - rounded.time_since_epoch() % kTick;
  if (latest_ == nullptr || tick != latest_tick_) latest_ = &ticks_[latest_tick_ = tick];
  if (gso_ && !latest_->empty() && continues(latest_->back(), packet)) {
    MutableBytes& bytes = latest_->back().bytes;
    bytes = {bytes.data(), bytes.size() + packet.bytes.size()};
  } else {
    latest_->push_back(packet);
  }
  return tick;
}

void Timetable::send_due(MonoTime now) {
  std::vector<HeldParcel> parcels;
  for (; next_tick() <= now; ticks_.erase(ticks_.begin())) {
    const std::vector<HeldParcel>& tick = ticks_.begin()->second;
    parcels.insert(parcels.end(), tick.begin(), tick.end());
    latest_ = nullptr;
  }
  std::stable_sort(parcels.begin(), parcels.end(), [](const HeldParcel& left, const HeldParcel& right) {
    return std::tie(left.from, left.to) < std::tie(right.from, right.to);
  });
  for (auto first = parcels.begin(); first != parcels.end();) {
    const auto last =
        std::find_if(first, parcels.end(), [&](const HeldParcel& next) { return next.from != first->from; });
    send({first, last});
    const MonoTime sent = emulator_time();
    for (; first != last; ++first) lateness_.add(sent - first->due, first->packets());
  }
}

bool Timetable::Message::has_room_for(const HeldParcel& parcel) const {
  // GSO cuts at equal steps, so only a message's last packet may be short.
  return to == parcel.to && packet_bytes == parcel.packet_bytes && bytes > 0 &&
         bytes == packets * packet_bytes &&
         within_limits(bytes + parcel.bytes.size(), packets + parcel.packets());
}

void Timetable::send(std::span<const HeldParcel> from_one_front) {
  messages_.clear();
  pieces_.clear();
  headers_.clear();
  for (const HeldParcel& parcel : from_one_front) {
    if (!gso_ || messages_.empty() || !messages_.back().has_room_for(parcel)) {
      messages_.push_back(
          {.to = parcel.to, .first_piece = pieces_.size(), .packet_bytes = parcel.packet_bytes});
    }
    Message& message = messages_.back();
    message.pieces += 1;
    message.bytes += parcel.bytes.size();
    message.packets += parcel.packets();
    pieces_.push_back({parcel.bytes.data(), parcel.bytes.size()});
  }
  for (Message& message : messages_) headers_.push_back(header_of(message));

  const int descriptor = from_one_front.front().from->socket().fd();
  for (std::size_t next = 0; next < headers_.size();) {
    const int sent = sendmmsg(descriptor, &headers_[next], static_cast<unsigned>(headers_.size() - next), 0);
    if (sent <= 0) refused_ += messages_[next].packets;
    next += static_cast<std::size_t>(std::max(sent, 1));
  }
}

mmsghdr Timetable::header_of(Message& message) {
  msghdr header{.msg_name = const_cast<sockaddr_in*>(&message.to->real()),
                .msg_namelen = sizeof(sockaddr_in),
                .msg_iov = &pieces_[message.first_piece],
                .msg_iovlen = message.pieces};
  if (message.packets > 1) {
    header.msg_control = message.control.data();
    header.msg_controllen = message.control.size();
    const auto step = static_cast<std::uint16_t>(message.packet_bytes);
    cmsghdr* segment = CMSG_FIRSTHDR(&header);
    *segment = {.cmsg_len = CMSG_LEN(sizeof step), .cmsg_level = SOL_UDP, .cmsg_type = UDP_SEGMENT};
    std::memcpy(CMSG_DATA(segment), &step, sizeof step);
  }
  return {header};
}

}  // namespace framelock
