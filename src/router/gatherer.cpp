#include "router/gatherer.h"

#include "node/record.h"

namespace framelock {
namespace {

/// A frame that is past its time is let go once its packets have stopped for this long.
constexpr Duration kQuiet = 40ms;

/// A relayed symbol that has not arrived by then is taken to be lost.
constexpr Duration kRelayTime = 40ms;

/// A thread that has fallen behind finds every frame missing. These keep the chasing of them from taking the
/// time that it needs to catch up.
constexpr Duration kRestForEachNeed = 25us;
constexpr int kPullsWhenCarried = 3;

/// A light camera's frame is fetched once more this long before it is due, whatever the signs.
constexpr Duration kLastLightPull = 5ms;

/// The first answer usually completes the frame. If not, it is late or lost, and asking often would not help.
Duration pause_after(int pulls, Duration slack) {
  if (slack < 0ms) return kQuiet / 2;
  return std::max<Duration>(pulls == 1 ? std::min<Duration>(slack / 8, 8ms) : slack / 4, 1500us);
}

int share_held(const FrameSlot& slot) {
  const Assembly& assembly = *slot.assembly;
  const std::uint32_t fewest = count_rows(std::ranges::min(assembly.held(), {}, count_rows));
  // Relayed rows count at their holder, unless they make the frame here.
  if (slot.has_relayed && fewest < assembly.shape().data_rows) return 0;
  return static_cast<int>(1000 * fewest / assembly.shape().data_rows);
}

}  // namespace

void Gatherer::follow(std::vector<const Need*> needs) {
  needs_ = std::move(needs);
  next_chase_ = {};
}

void Gatherer::set_time(MonoTime now, const AirPlan& plan) {
  const Show& show = *plan.show;
  const ShowTime time = kit_.timebase.show(now);
  if (plan.show != show_) earlier_show_ = std::exchange(show_, plan.show);
  const FrameWindow window = FrameWindow::around(show.rate, time, plan.hold + kLateWatch);
  if (std::exchange(window_, window).first == window.first) return;

  // A look while the thread is awake anyway finds whole frames, for which it then need not wake.
  next_chase_ = {};
  chases_.erase(chases_.begin(), chases_.lower_bound({window.first, Id{}}));
  chases_.erase(chases_.lower_bound({window.last + 1, Id{}}), chases_.end());
  std::erase_if(relayed_, [&](const auto& entry) { return entry.second.forgotten < now; });
  const FrameNumber oldest_due = show.rate.frame_from(time - plan.hold);
  std::string lines;
  merger_.sweep(window, [&](Id camera, const FrameSlot& slot) {
    if (window.contains(slot.frame) && (slot.frame >= oldest_due || now - slot.last_arrival < kQuiet))
      return false;
    if (slot.picture()) shared_.shelf.remove(camera, slot.frame);
    if (kit_.host.recording()) {
      const Show& naming = show.cameras.contains(camera) || !earlier_show_ ? show : *earlier_show_;
      lines += held_line(naming.name_of(camera), slot.frame, share_held(slot), slot.picture() != nullptr);
    }
    return true;
  });
  if (!lines.empty()) kit_.host.record(lines);
}

void Gatherer::take(MonoTime now, const Show& show, const Packet& packet) {
  const PacketHeader& header = packet.header;
  const Camera* camera = lookup(show.cameras, header.stream);
  bool may_send = camera != nullptr && header.kind == PacketKind::kSource && header.sender == camera->venue;
  if (camera != nullptr && (header.kind == PacketKind::kRelay || header.kind == PacketKind::kPull)) {
    const NodeConfig* sender = lookup(show.nodes, header.sender);
    may_send = sender != nullptr && sender->role == Role::kRouter && sender->site == kit_.site;
  }

  if (!may_send) {
    kit_.counters.add(Count::kForged);
  } else if (header.kind == PacketKind::kPull) {
    answer_pull(now, show.nodes.at(header.sender), packet);
  } else if (FrameSlot* slot = merger_.take(now, packet, window_)) {
    ShowTime reached_hub = kit_.timebase.show(now);
    if (header.kind == PacketKind::kRelay) {
      slot->has_relayed = true;
      reached_hub -= std::max(0, static_cast<std::int32_t>(stamp_us(reached_hub) - header.sent_us)) * 1us;
    }
    slot->reached_hub = std::max(slot->reached_hub, reached_hub);
    if (slot->picture()) shared_.shelf.put(camera->id, slot->frame, slot->picture());
  }
}

MonoTime Gatherer::poll(MonoTime now, const Show& show) {
  const ShowTime time = kit_.timebase.show(now);
  if (sender_.wake(now) <= now) sender_.step(now);
  if (time >= next_chase_) {
    next_chase_ = time + longest_rest(show.rate);
    for (const Need* need : needs_) {
      const FrameNumber first = std::max(
          {need->frames.first, window_.first, show.rate.frame_from(time - need->frames.delay - kLateWatch)});
      // Of the frames that have yet to ripen, the first that is not whole sets the wake-up.
      const FrameNumber last_ripe = show.rate.frame_at(time - need->ripe);
      for (FrameNumber frame = first; frame <= need->frames.last; ++frame) {
        const ShowTime again = chase(time, show, *need, frame);
        next_chase_ = std::min(next_chase_, again);
        if (frame > last_ripe && again != ShowTime::max()) break;
      }
    }
    pulls_.flush();
    next_chase_ = std::max(next_chase_, time + kRestForEachNeed * std::ssize(needs_));
  }
  return std::min(sender_.wake(now), kit_.timebase.mono(next_chase_));
}

ShowTime Gatherer::chase(ShowTime now, const Show& show, const Need& need, FrameNumber frame) {
  const Id camera = need.frames.stream;
  Chase& chase = chases_[{frame, camera}];
  if (chase.done) return ShowTime::max();
  const ShowTime capture = show.rate.capture(frame);
  const ShowTime due = capture + need.frames.delay;
  const ShowTime ripe = capture + need.ripe;
  chase.from_start = chase.from_start || now < ripe;
  if (now > due && !chase.from_start) return ShowTime::max();

  FrameSlot* slot = merger_.find(camera, frame);
  const bool is_open = slot != nullptr && !slot->closed;
  const bool has_had_its_turns =
      need.frames.priority == Priority::kCarried && chase.pulls >= kPullsWhenCarried;
  const ShowTime turn = has_had_its_turns ? ShowTime::max() : std::max(ripe, chase.next_pull);
  if (now >= turn && is_open && !slot->picture() && merger_.rebuild(*slot))
    shared_.shelf.put(camera, frame, slot->picture());
  const bool is_whole = is_open && slot->picture();
  if (is_whole || (!is_open && now > due)) {
    chase.done = true;
    // Whole copies come by the quickest path, but the advice must hold when only the slowest is left.
    const Duration after =
        is_whole ? std::max(slot->reached_hub - capture, need.usual_arrival - send_span(show.rate))
                 : need.usual_arrival;
    if (chase.from_start) shared_.arrivals.post({camera, frame, after});
    return ShowTime::max();
  }
  if (need.is_light && !is_open && !has_had_its_turns) return chase_light(now, show, need, frame, chase);
  if (now < turn) return turn;

  const Gaps gaps = is_open ? Gaps{camera, frame, slot->assembly->version(), 0, slot->assembly->held()}
                            : Gaps{camera, frame};
  pull(now, show, need, gaps, chase);
  ask_venue(now, show, need, gaps, chase);
  return chase.next_pull;
}

/// A light camera's frame comes whole, so one that is missing is most likely late for the whole hub, and
/// chasing it would only add to the trouble. It is fetched twice once it is seen to be lost, and at the last.
ShowTime Gatherer::chase_light(ShowTime now, const Show& show, const Need& need, FrameNumber frame,
                               Chase& chase) {
  const Gaps gaps{need.frames.stream, frame};
  const ShowTime capture = show.rate.capture(frame);
  const ShowTime last_pull = capture + need.frames.delay - kLastLightPull;
  if (now >= last_pull) {
    if (!std::exchange(chase.has_had_last_pull, true)) pull(now, show, need, gaps, chase);
    return now + show.rate.period();
  }
  if (chase.pulls < 2 && now >= std::max(capture + need.ripe, chase.next_pull) && is_overtaken(need, frame))
    pull(now, show, need, gaps, chase);
  ask_venue(now, show, need, gaps, chase);
  return std::min(last_pull, chase.pulls == 1 ? chase.next_pull : now + show.rate.period());
}

/// Only once the hub has shown that it cannot make the frame.
void Gatherer::ask_venue(ShowTime now, const Show& show, const Need& need, const Gaps& gaps, Chase& chase) {
  const Duration slack = show.rate.capture(gaps.frame) + need.frames.delay - now;
  if (chase.pulls < 2 || now < chase.next_resend || slack <= need.round_trip ||
      !is_overtaken(need, gaps.frame))
    return;
  shared_.resends.post(gaps);
  kit_.host.port(kControlLane).wake();
  chase.next_resend = now + need.round_trip + send_span(show.rate);
}

/// Until a later frame shows, this one is likelier to be in a queue than lost, and a resend would lengthen
/// that.
bool Gatherer::is_overtaken(const Need& need, FrameNumber frame) {
  for (FrameNumber later = frame + 1; later <= window_.last; ++later) {
    if (merger_.find(need.frames.stream, later) != nullptr) return true;
  }
  return frame == need.frames.last;
}

void Gatherer::pull(ShowTime now, const Show& show, const Need& need, const Gaps& gaps, Chase& chase) {
  chase.next_pull = now + pause_after(++chase.pulls, show.rate.capture(gaps.frame) + need.frames.delay - now);
  for (const Gaps& part : gaps.split(symbol_bytes(show))) {
    kit_.sealer.begin(PacketHeader::of(PacketKind::kPull, gaps.stream, gaps.frame), now);
    kit_.sealer.add(0, encode(part));
    for (const Id id : holders_of(show, kit_.site, need.frames)) {
      const NodeConfig& holder = show.nodes.at(id);
      if (id != kit_.self) pulls_.add(Lane::to(holder, kLan, holder.paths[kLan].address, gaps.stream));
    }
  }
}

void Gatherer::answer_pull(MonoTime now, const NodeConfig& asker, const Packet& packet) {
  Buffer plain(packet.bytes.size());
  if (!kit_.opener.open(packet, plain.data())) return kit_.counters.add(Count::kForged);
  auto gaps = decode<Gaps>(Bytes(plain).first(packet.payload_bytes()));
  if (!gaps) return kit_.counters.add(Count::kMalformed);
  const FrameSlot* slot = merger_.find(gaps->stream, gaps->frame);
  if (slot == nullptr || slot->closed) return;

  const Assembly& assembly = *slot->assembly;
  const Shape& shape = assembly.shape();
  Relayed& relayed = relayed_
                         .try_emplace({gaps->frame, gaps->stream, asker.id},
                                      Relayed{std::vector<Rows>(shape.blocks), now + kRelayTime})
                         .first->second;
  if (gaps->held.empty()) *gaps = {gaps->stream, gaps->frame, assembly.version(), 0, relayed.rows};
  for (std::size_t i = 0; i < gaps->held.size() && gaps->first_block + i < shape.blocks; ++i)
    gaps->held[i] |= relayed.rows[gaps->first_block + i];

  Parcel parcel{
      gaps->fill(shape, assembly.version(), [&](std::uint32_t block) { return assembly.held()[block]; }),
      {Lane::to(asker, kLan, asker.paths[kLan].address, gaps->stream)}};
  if (parcel.indexes.empty()) return;
  for (const std::uint32_t index : parcel.indexes) relayed.rows[shape.block_of(index)] |= shape.row_of(index);
  sender_.add({PacketKind::kRelay,
               gaps->stream,
               gaps->frame,
               assembly.snapshot(),
               {std::move(parcel)},
               Priority::kOnAir,
               now,
               now + kRelayTime,
               slot->reached_hub});
}

}  // namespace framelock
