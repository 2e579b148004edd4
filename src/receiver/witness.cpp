#include "receiver/witness.h"

#include "media/synthetic.h"
#include "node/record.h"

namespace framelock {

void Witness::take(MonoTime now, const Show& show, const Packet& packet, FrameWindow window) {
  const PacketHeader& header = packet.header;
  Merger& merger = copies_.try_emplace(header.sender, kit_.pool, kit_.opener, uncounted_).first->second;
  const FrameSlot* slot = merger.take(now, packet, window);
  if (slot == nullptr || !slot->picture()) return;
  record(show, header.sender, {header.stream, header.frame(), false, split_layers(slot->picture())},
         kit_.host.true_time_at(now));
}

void Witness::take_marker(MonoTime now, const Show& show, const PacketHeader& header) {
  FrameNumber& last = last_marker_[{header.sender, header.stream}];
  if (header.frame() <= last) return;
  last = header.frame();
  record(show, header.sender, {header.stream, last, true}, kit_.host.true_time_at(now));
}

void Witness::note_handed_on(const Playout& playout) {
  handed_on_.emplace_back(playout, kit_.host.true_time());
}

void Witness::flush(MonoTime now, const Show& show, FrameWindow window) {
  for (const auto& [playout, at] : handed_on_) record(show, Id{}, playout, at);
  handed_on_.clear();
  for (auto& [replica, merger] : copies_) {
    merger.sweep(window, [&, from = replica, &merger = merger](Id output, FrameSlot& slot) {
      if (slot.picture()) return true;
      if (now - slot.last_arrival < show.rate.period() || !merger.rebuild(slot)) return false;
      record(show, from, {output, slot.frame, false, split_layers(slot.picture())},
             kit_.host.true_time_at(slot.last_arrival));
      return true;
    });
  }
  write();
}

void Witness::write() {
  if (!lines_.empty()) kit_.host.record(lines_);
  lines_.clear();
}

void Witness::record(const Show& show, Id from, const Playout& playout, ShowTime at) {
  if (!show.outputs.contains(playout.output)) return;  // A reload has removed it.
  Evidence evidence{.intact = !playout.layers.empty()};
  for (std::size_t layer = 0; layer < playout.layers.size() && !playout.repeat; ++layer) {
    const auto [label, intact] = read_synthetic(*playout.layers[layer]);
    const std::string joint = layer == 0 ? "" : "+";
    evidence.cameras += joint + show.name_of(label.camera);
    evidence.numbers += joint + std::to_string(label.frame);
    evidence.captured_ns += joint + std::to_string(label.captured.time_since_epoch().count());
    evidence.intact = evidence.intact && intact;
  }
  lines_ += frame_line(from == Id{} ? "" : show.name_of(from), show.name_of(playout.output), playout.frame,
                       playout.repeat ? nullptr : &evidence, at);
}

}  // namespace framelock
