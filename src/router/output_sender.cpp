#include "router/output_sender.h"

#include "wire/packed.h"

namespace framelock {
namespace {

FrameTimeline timeline_of(const Show& show, const Output& output, FrameNumber frame) {
  return show.productions.at(output.production).timeline(show.rate, frame);
}

std::vector<SymbolGroup> deal(const std::vector<const Route*>& routes, const Grain& picture,
                              FrameNumber frame) {
  const Shape shape(picture.bytes, picture.symbol_bytes);
  std::vector<RowShare> shares;
  for (const Route* route : routes)
    std::ranges::copy(allot_rows(*route, shape, frame), std::back_inserter(shares));
  return group_symbols(shares, shape);
}

/// How long after a frame the next may end, when several are ready. A small frame crosses between hubs as up
/// to four copies, and at the usual pace those would overflow a port that has room for ten.
Duration spacing_of(Rate rate, const std::vector<SymbolGroup>& groups, const Grain& picture) {
  constexpr double kMostCopiesInPeriod = 5;
  constexpr double kMostCopies = 4;
  std::map<Id, std::size_t> packets;  // By receiver.
  std::size_t most = 0;
  for (const SymbolGroup& group : groups) {
    for (const Lane& lane : group.lanes) most = std::max(most, packets[lane.peer] += group.indexes.size());
  }
  const double copies = static_cast<double>(most) / static_cast<double>(picture.symbols.size());
  return std::max(FrameTimeline::router_pacing(rate),
                  scaled(rate.period(), std::min(copies, kMostCopies) / kMostCopiesInPeriod));
}

SendOutcome detailed(SendOutcome outcome, FrameNumber frame, const Cut& cut,
                     const std::vector<GrainPtr>& layers) {
  outcome.frame = frame;
  outcome.cut = cut.continues.value_or(cut.frame);
  for (std::size_t level = 0; level < layers.size(); ++level)
    outcome.missing_levels |= layers[level] ? 0 : 1U << level;
  return outcome;
}

}  // namespace

std::optional<SendResult> OutputSender::Frame::result() const {
  if (!copies.empty()) return SendResult::kPicture;
  return is_spared ? std::optional(SendResult::kSpared) : std::nullopt;
}

void OutputSender::assign(const std::vector<Id>& outputs) {
  std::erase_if(outputs_, [&](const auto& entry) { return std::ranges::count(outputs, entry.first) == 0; });
  for (const Id output : outputs) outputs_.try_emplace(output);
  look_again();
}

void OutputSender::restart() {
  for (auto& [id, progress] : outputs_) progress = {};
  look_again();
}

MonoTime OutputSender::poll(MonoTime now, const RouterPlan& plan) {
  if (kit_.timebase.show(now) >= next_look_) {
    next_look_ = kit_.timebase.show(now) + 1s;
    for (auto& [id, progress] : outputs_) next_look_ = std::min(next_look_, advance(now, plan, id, progress));
  } else if (sender_.wake(now) <= now) {
    for (const Sender::Step& step : sender_.step(now)) {
      if (!step.sent) shared_.aired.post({step.flow, SendResult::kLate});
      kit_.observer->on_picture_sent(step.flow, step.frame, step.sent, step.ended);
    }
  }
  return std::min(sender_.wake(now), kit_.timebase.mono(next_look_));
}

void OutputSender::pass_due_frames(ShowTime now, const Show& show, const Output& output, Id id,
                                   Progress& progress) {
  FrameNumber& oldest = progress.oldest;
  auto& frames = progress.frames;
  if (timeline_of(show, output, oldest).last_packet() > now) return;
  FrameNumber present = show.productions.at(output.production).first_due_from(show.rate, now);
  if (timeline_of(show, output, present).last_packet() <= now) ++present;
  FrameNumber missed = present - oldest;
  for (auto past = frames.begin(); past != frames.end() && past->first < present; past = frames.erase(past)) {
    const Frame& frame = past->second;
    if (frame.is_done || frame.result()) --missed;
    if (!frame.is_done && frame.result()) shared_.aired.post({id, *frame.result()});
  }
  if (oldest != 0 && missed > 0) shared_.aired.post({id, SendResult::kLate, {}, missed});
  oldest = present;
}

ShowTime OutputSender::advance(MonoTime now, const RouterPlan& plan, Id id, Progress& progress) {
  const Show& show = *plan.show;
  const Output& output = show.outputs.at(show.output_flows.at(id).output);
  const ShowTime time = kit_.timebase.show(now);
  if (progress.oldest == 0) progress.witness = TwinWitness(show.rate.frame_at(time) + 1);
  pass_due_frames(time, show, output, id, progress);
  const ShowTime wake = send_frames(time, plan, output, id, progress);
  return std::min(wake, vouch(time, plan, output, id, progress));
}

ShowTime OutputSender::vouch(ShowTime now, const RouterPlan& plan, const Output& output, Id id,
                             Progress& progress) {
  const Show& show = *plan.show;
  TwinWitness& witness = progress.witness;
  const FrameNumber open =
      progress.oldest + (timeline_of(show, output, progress.oldest).last_picture() <= now ? 1 : 0);
  const FrameNumber frame = open - 1;
  const bool is_new = std::exchange(progress.vouched, frame) < frame;
  witness.forget_before(frame);
  const std::vector<Route>& routes = plan.routes.at(output.id);
  ShowTime wake = ShowTime::max();
  for (const Route& route : routes) {
    const NodeConfig* receiver = lookup(show.nodes, receiver_of(route));
    if (receiver == nullptr || !receiver->has_twin()) continue;
    const Id fenced = std::ranges::count(routes, receiver->twin, receiver_of) == 0 ? receiver->twin : Id{};
    if (auto word = is_new ? witness.word(frame, fenced) : std::nullopt) {
      word->settings = progress.settings.of(settings_at(plan, id, frame), id);
      witness.on_sent(receiver->id, frame);
      send_small(now, route, PacketHeader::of(PacketKind::kWord, id, frame), pack(*word));
    }
    wake = std::min(wake, timeline_of(show, output, witness.next_word(open, fenced)).last_picture());
  }
  return wake;
}

ShowTime OutputSender::send_frames(ShowTime now, const RouterPlan& plan, const Output& output, Id id,
                                   Progress& progress) {
  const Show& show = *plan.show;
  // A frame that is missing holds up none behind it, so that they keep their slack.
  ShowTime wake = ShowTime::max();
  // A still or silence needs no capture, but a receiver turns away a frame that comes long before that.
  const FrameNumber next_captured = show.rate.frame_at(now) + 1;
  for (FrameNumber frame = progress.oldest; frame <= next_captured; ++frame) {
    if (const Frame* known = lookup(progress.frames, frame); known != nullptr && known->is_done) continue;
    const FrameTimeline timeline = timeline_of(show, output, frame);
    if (const auto job = FrameJob::of(plan, output, id, frame)) {
      wake = std::min(wake, work_on(now, plan, *job, progress));
    } else if (now < timeline.last_picture()) {
      return std::min(wake, timeline.last_picture());
    } else {
      progress.frames[frame].is_done = true;
      shared_.aired.post({id, SendResult::kUncommitted});
    }
  }
  return wake != ShowTime::max() ? wake : show.rate.capture(next_captured);
}

ShowTime OutputSender::work_on(ShowTime now, const RouterPlan& plan, const FrameJob& job,
                               Progress& progress) {
  withdraw_if_changed(job, progress);
  Frame& frame = progress.frames[job.frame];
  const Lacking lacking = find_lacking(now, job, frame);
  const ShowTime last_chance = job.timeline.last_picture();
  Layers layers;
  if (!lacking.now.empty() || (!frame.result() && lacking.later == ShowTime::max())) {
    layers = job.gather(*plan.show, kit_, shared_);
    layers.settings = progress.settings.of(job.cut.settings_of(job.flow, *plan.show), job.flow);
    // It may have been cut away from because it is dead, so the new sound does not wait to the last for it.
    if (layers.lacks_outgoing && now < job.timeline.overdue()) return job.timeline.overdue();
    // A shuffle's other channels must not be lost by waiting to the very last for a dead sound.
    if (const ShowTime enough = job.timeline.due() - FrameTimeline::kRouterHandling;
        layers.lacks_channels && now < enough)
      return enough;
    if (!layers.missing && !lacking.now.empty()) join_and_send(now, job, layers, lacking.now, progress);
  }
  if (lacking.later != ShowTime::max()) return lacking.later;
  if ((job.is_ahead() || layers.missing) && now < last_chance) return last_chance;

  frame.is_done = true;
  SendOutcome outcome{
      job.flow, frame.result().value_or(job.is_ahead() ? SendResult::kUncommitted : SendResult::kPicture)};
  if (layers.missing && !job.is_ahead()) {
    outcome = {job.flow, SendResult::kRepeat, *layers.missing};
    send_marker(now, plan, job.flow, job.frame, layers.settings);
  }
  if (layers.lacks_own_sound) outcome.missing_levels = 1;
  if (outcome.how == SendResult::kSpared) progress.witness.on_spared(job.frame);
  shared_.aired.post(detailed(outcome, job.frame, job.cut, layers.grains));
  return ShowTime::max();
}

void OutputSender::withdraw_if_changed(const FrameJob& job, Progress& progress) {
  Frame& frame = progress.frames[job.frame];
  if (std::exchange(frame.salt, job.salt()) == job.salt() || frame.copies.empty()) return;
  kit_.counters.add(Count::kFramesWithdrawn);
  frame.copies.clear();
  progress.witness.on_withdrawn(job.frame);
}

OutputSender::Lacking OutputSender::find_lacking(ShowTime now, const FrameJob& job, Frame& frame) const {
  Lacking lacking;
  frame.is_spared = false;
  for (const Route& route : job.routes) {
    const Id receiver = receiver_of(route);
    if (frame.copies.contains(receiver) || (job.is_ahead() && !job.cut_list.holders.contains(receiver)))
      continue;
    const bool is_far = !route.lanes.empty() && route.lanes.front().path != kLan;
    const ShowTime time = shared_.receipts.when({job.flow, receiver, job.frame, frame.salt},
                                                job.timeline.standby_sends(is_far));
    frame.is_spared |= time == ShowTime::max();
    if (time <= now) {
      lacking.now.push_back(&route);
    } else {
      lacking.later = std::min(lacking.later, time);
    }
  }
  return lacking;
}

void OutputSender::join_and_send(ShowTime now, const FrameJob& job, const Layers& layers,
                                 const std::vector<const Route*>& routes, Progress& progress) {
  const GrainPtr picture = join_layers(layers.grains, job.salt(), job.is_ahead(), layers.may_vary,
                                       layers.settings, layers.sources);
  progress.witness.on_picture(job.frame, content_of(*picture), layers.may_vary);
  // After a cut several frames are ready at once, and they must not leave in one burst.
  const ShowTime start = std::max(now, progress.busy_until);
  std::vector<SymbolGroup> groups = deal(routes, *picture, job.frame);
  const Duration rest = spacing_of(kit_.rate, groups, *picture) - FrameTimeline::router_pacing(kit_.rate);
  send_picture(start, job.timeline, job.flow, job.frame, picture, std::move(groups));
  progress.busy_until = std::max(progress.busy_until, job.timeline.sent_by(start) + rest);
  for (const Route* route : routes) progress.frames[job.frame].copies[receiver_of(*route)] = picture;
}

void OutputSender::resend(MonoTime now, const RouterPlan& plan, Id receiver, Nack nack) {
  const Progress* progress = lookup(outputs_, nack.flow);
  const Frame* frame = progress != nullptr ? lookup(progress->frames, nack.frame) : nullptr;
  const GrainPtr* sent = frame != nullptr ? lookup(frame->copies, receiver) : nullptr;
  // While any of the frame is still to leave, the receiver may only have asked too soon.
  if (sent == nullptr || sender_.is_sending(now, nack.flow, nack.frame, receiver)) return;
  const Id output = plan.show->output_flows.at(nack.flow).output;
  const FrameTimeline timeline = timeline_of(*plan.show, plan.show->outputs.at(output), nack.frame);
  if (kit_.timebase.show(now) >= timeline.last_picture()) return;

  // What it has may have been withdrawn, and it keeps a leased copy beside any other.
  const std::uint32_t version = (*sent)->version;
  if (nack.version != version && (is_leased(nack.version) || is_leased(version)))
    nack = {nack.flow, nack.frame};
  SymbolGroup group{nack.fill(**sent)};
  for (const Route& route : plan.routes.at(output)) {
    if (receiver_of(route) == receiver) group.lanes = route.lanes;
  }
  kit_.counters.add(Count::kPacketsResent, group.indexes.size() * group.lanes.size());
  send_picture(kit_.timebase.show(now), timeline, nack.flow, nack.frame, *sent, {std::move(group)});
}

void OutputSender::send_picture(ShowTime start, const FrameTimeline& timeline, Id flow, FrameNumber frame,
                                GrainPtr picture, std::vector<SymbolGroup> groups) {
  for (const SymbolGroup& group : groups) {
    for (const Lane& lane : group.lanes) outputs_.at(flow).witness.on_sent(lane.peer, frame);
  }
  sender_.add({.kind = PacketKind::kOutput,
               .flow = flow,
               .frame = frame,
               .grain = std::move(picture),
               .groups = std::move(groups),
               .finish_by = kit_.timebase.mono(timeline.sent_by(start)),
               .deadline = kit_.timebase.mono(timeline.last_packet())});
}

void OutputSender::send_marker(ShowTime now, const RouterPlan& plan, Id flow, FrameNumber frame,
                               std::uint32_t settings) {
  PacketHeader header = PacketHeader::of(PacketKind::kRepeat, flow, frame);
  header.version = settings;
  for (const Route& route : plan.routes.at(plan.show->output_flows.at(flow).output))
    send_small(now, route, header, {});
  kit_.observer->on_marker_sent(flow, frame);
}

void OutputSender::send_small(ShowTime now, const Route& route, const PacketHeader& header, Bytes payload) {
  for (const Lane& lane : route.lanes) {
    kit_.encryptor.begin(header, now, lane.key);
    kit_.encryptor.add(0, payload);
    kit_.send(lane);
  }
}

}  // namespace framelock
