#include "drill/record/recorder.h"

#include <xxhash.h>

#include "drill/record/lines.h"
#include "media/synthetic.h"

namespace framelock::drill {
namespace {

/// Far more are audited than the judge lets a hub lose.
constexpr std::uint64_t kFramesToAnAudit = 32;

bool read_through(const Playout& picture) {
  return !picture.layers.empty() && std::ranges::all_of(picture.layers, [](const GrainPtr& layer) {
    return read_synthetic(*layer).intact;
  });
}

bool is_same_memory(const GrainPtr& one, const GrainPtr& other) {
  return one->bytes == other->bytes && one->symbols == other->symbols;
}

}  // namespace

void Recorder::on_show(const ShowPtr& show) {
  if (show == show_) return;
  earlier_show_ = std::exchange(show_, show);
  names_.clear();
}

const std::string& Recorder::name_of(Id id) {
  const auto [name, is_new] = names_.try_emplace(id);
  if (!is_new) return name->second;
  const bool is_known = show_->flows.contains(id) || show_->output_flows.contains(id);
  return name->second = (is_known || !earlier_show_ ? show_ : earlier_show_)->name_of(id);
}

bool Recorder::is_judged(Id flow) const {
  const OutputFlow* known = lookup(show_->output_flows, flow);
  return known == nullptr || known->essence != Essence::kData;
}

ShowTime Recorder::true_time_at(MonoTime at) const {
  const Duration since = probes_.now() - at;
  return probes_.true_time() - since;
}

/// A thread that is held up between the two clocks reads the error too low, so the last reading counts too.
Duration Recorder::clock_error(MonoTime now) {
  const Duration reading = kit_.timebase.show(now) - true_time_at(now);
  const bool is_same_lock = std::exchange(last_lock_, kit_.timebase.lock) == kit_.timebase.lock;
  const Duration last = std::exchange(last_error_, reading);
  return is_same_lock ? std::max(reading, last) : reading;
}

void Recorder::on_merged(Id flow, FrameNumber frame) { lines_ += merged_line(name_of(flow), frame); }

/// All routers draw the same frames, of which only rows that are authentic then count.
bool Recorder::audits(Id flow, FrameNumber frame) {
  return XXH3_64bits_withSeed(&frame, sizeof frame, ~static_cast<std::uint64_t>(flow)) % kFramesToAnAudit ==
         0;
}

void Recorder::on_released(Id flow, const FrameSlot& slot, const std::vector<Rows>& rows) {
  lines_ += held_line(name_of(flow), slot.frame, slot.version, slot.assembly->shape().data_rows, rows);
}

void Recorder::on_picture_sent(Id output, FrameNumber frame, bool has_left, bool is_last) {
  if (!is_judged(output)) return;
  if (has_left) last_packets_[{output, frame}] = probes_.true_time();
  if (!is_last) return;
  if (const auto left = last_packets_.extract({output, frame}))
    lines_ += sent_line(name_of(output), frame, true, left.mapped());
}

void Recorder::on_marker_sent(Id output, FrameNumber frame) {
  if (is_judged(output)) lines_ += sent_line(name_of(output), frame, false, probes_.true_time());
}

void Recorder::on_picture_run(MonoTime now, const PacketRun& run, FrameWindow window) {
  if (!probes_.write) return;
  const PacketHeader& header = run.header;
  window_ = window;
  auto& copies = copies_.try_emplace(header.sender, kit_.pool, kit_.decryptor, uncounted_).first->second;
  const FrameSlot* slot = copies.take(now, run, window).slot;
  if (slot != nullptr && slot->grain()) add_copy(header.sender, header.flow, *slot, now);
}

void Recorder::add_copy(Id from, Id output, const FrameSlot& slot, MonoTime arrived) {
  UnreadCopy copy{from,
                  {output, slot.frame, false, split_layers(slot.grain())},
                  true_time_at(arrived),
                  is_leased(slot.version)};
  add_frame(from, copy.picture, copy.at, copy.leased);
  if (show_->outputs.contains(output)) unread_.push_back(std::move(copy));
}

void Recorder::add_handed_on(const Playout& playout, ShowTime at) {
  if (playout.essence != Essence::kPicture) return add_frame(Id{}, playout, at, false, false);
  const bool is_intact = !playout.repeat && read_through(playout);
  add_frame(Id{}, playout, at, false, is_intact);
  std::erase_if(unread_, [&](const UnreadCopy& copy) {
    const Playout& picture = copy.picture;
    const bool has_aired = picture.output == playout.output && picture.frame <= playout.frame;
    if (!has_aired && window_.contains(picture.frame)) return false;
    const bool is_read = is_intact && std::ranges::equal(picture.layers, playout.layers, is_same_memory);
    if (!is_read && !read_through(picture)) add_frame(copy.from, picture, copy.at, copy.leased, false);
    return true;
  });
}

void Recorder::on_marker(MonoTime now, const PacketHeader& header) {
  FrameNumber& last = last_marker_[{header.sender, header.flow}];
  if (header.frame() <= last) return;
  last = header.frame();
  add_frame(header.sender, {header.flow, last, true}, true_time_at(now));
}

void Recorder::on_receipt_withheld(Id output, FrameNumber frame) {
  if (is_judged(output)) lines_ += withheld_line(name_of(output), frame);
}

/// Checking the picture is left until later, so that it holds up no other output.
void Recorder::on_playout(const Playout& playout) {
  if (playout.essence == Essence::kData) return;
  handed_on_.emplace_back(playout, probes_.true_time());
  if (playout.essence == Essence::kSound)
    handed_on_.back().first.output = show_->outputs.at(playout.output).sound.at(playout.level).flow;
}

void Recorder::on_idle(MonoTime now) {
  for (auto& [replica, copies] : copies_) {
    if (handed_on_.empty()) break;
    for (Merger& merger : copies.mergers()) sweep_copies(now, replica, merger);
  }
  for (const auto& [playout, at] : std::exchange(handed_on_, {})) add_handed_on(playout, at);
  if (probes_.write && !lines_.empty()) probes_.write(lines_);
  lines_.clear();
}

void Recorder::sweep_copies(MonoTime now, Id from, Merger& merger) {
  merger.sweep(window_, [&](Id output, FrameSlot& slot) {
    if (slot.grain()) return true;
    if (now - slot.last_arrival < kit_.rate.period() || !merger.rebuild(slot)) return false;
    add_copy(from, output, slot, slot.last_arrival);
    return true;
  });
}

Fingerprint Recorder::fingerprint(const Playout& playout, bool is_intact) const {
  Fingerprint print;
  if (playout.essence == Essence::kPicture && playout.repeat && !playout.layers.empty())
    print.age = static_cast<std::uint32_t>(playout.frame - read_label(*playout.layers[0]).frame);
  if (show_->nodes.at(kit_.self).twin == Id{}) return print;

  Buffer bytes;
  for (const GrainPtr& layer : playout.layers) {
    if (is_intact) {  // Its bytes follow from its label.
      const SyntheticLabel label = read_label(*layer);
      print.bytes = XXH32(&label, sizeof label, print.bytes);
      continue;
    }
    layer->copy_to(bytes);
    // A sound's header never leaves the receiver.
    const std::size_t header = playout.essence == Essence::kSound ? sizeof(SoundHeader) : 0;
    const Bytes sent = Bytes(bytes).subspan(std::min(header, bytes.size()));
    print.bytes = static_cast<std::uint32_t>(XXH3_64bits_withSeed(sent.data(), sent.size(), print.bytes));
  }
  if (playout.sequences) print.numbering = XXH32(playout.sequences->data(), sizeof(PerLayer), 0);
  return print;
}

void Recorder::add_frame(Id from, const Playout& playout, ShowTime at, bool leased, bool is_intact) {
  if (!show_->output_flows.contains(playout.output) || !is_judged(playout.output))
    return;  // A reload may have removed it.
  const Fingerprint print = from == Id{} ? fingerprint(playout, is_intact) : Fingerprint{};
  if (!show_->outputs.contains(playout.output)) {
    if (!probes_.write) return;
    std::optional<Evidence> heard = listener_.hear(*show_, playout.output, playout, from == Id{});
    if (heard) heard->leased = leased;
    lines_ += frame_line(from == Id{} ? "" : name_of(from), name_of(playout.output), playout.frame,
                         heard ? &*heard : nullptr, at, print);
    return;
  }
  Evidence evidence{.intact = is_intact && !playout.layers.empty(), .leased = leased};
  for (std::size_t layer = 0; layer < playout.layers.size() && !playout.repeat; ++layer) {
    const SyntheticLabel label = read_label(*playout.layers[layer]);
    const std::string joint = layer == 0 ? "" : "+";
    evidence.cameras += joint + name_of(label.camera);
    evidence.numbers += joint + std::to_string(label.frame);
    evidence.captured_ns += joint + std::to_string(label.captured.time_since_epoch().count());
  }
  lines_ += frame_line(from == Id{} ? "" : name_of(from), name_of(playout.output), playout.frame,
                       playout.repeat ? nullptr : &evidence, at, print);
}

}  // namespace framelock::drill
