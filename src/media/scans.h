// Slices come before their frame's size and version are known. They wait here, apart for each sender's
// session and scan, until a later packet of the same scan names the frame. So the slices of a picture that
// its gateway never finished meet no other picture.
#pragma once

#include <boost/container/flat_map.hpp>

#include "media/packet.h"
#include "media/pool.h"

namespace framelock {

struct Scan {
  FrameNumber frame = 0;
  Id sender{};
  Session session = 0;
  std::uint32_t number = 0;
  std::uint32_t frame_bytes = 0;  ///< 0 until the frame has been named.
  std::uint32_t version = 0;
  std::shared_ptr<Symbols> store;
  std::vector<const std::uint8_t*> waiting;  ///< By index, and null where none has come.
};

class Scans {
 public:
  /// Of one frame: twin gateways, each of which may restart or begin again.
  static constexpr std::size_t kMostScans = 8;

  Scan* find(const PacketHeader& header) {
    auto* scans = lookup(scans_, header.flow);
    if (scans == nullptr) return nullptr;
    const auto scan = std::find_if(scans->rbegin(), scans->rend(), [&](const Scan& each) {
      return each.frame == header.frame() && each.sender == header.sender && each.session == header.session &&
             each.number == header.scan;
    });
    return scan == scans->rend() ? nullptr : &*scan;
  }
  /// For an authentic packet whose scan is not found. Null if its frame has too many.
  Scan* open(const PacketHeader& header) {
    auto& scans = scans_[header.flow];
    if (std::ranges::count(scans, header.frame(), &Scan::frame) == kMostScans) return nullptr;
    return &scans.emplace_back(Scan{header.frame(), header.sender, header.session, header.scan});
  }
  void keep_only(FrameNumber first, FrameNumber last) {
    for (auto flow = scans_.begin(); flow != scans_.end();) {
      std::erase_if(flow->second, [&](const Scan& scan) { return scan.frame < first || scan.frame > last; });
      flow = flow->second.empty() ? scans_.erase(flow) : std::next(flow);
    }
  }

 private:
  boost::container::flat_map<Id, std::vector<Scan>> scans_;  ///< By flow, newest last.
};

}  // namespace framelock
