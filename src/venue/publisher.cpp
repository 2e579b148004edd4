#include "venue/publisher.h"

#include <fmt/core.h>

#include "plan/budget.h"
#include "show/seats.h"

namespace framelock {
namespace {

/// A frame that is captured this soon may be missed by a plan that is being made.
constexpr Duration kPlanTime = 2ms;
constexpr Duration kSignalLapse = 300ms;
/// No worker takes a frame that is this far beyond the history, or this far ahead.
constexpr Duration kDealMargin = 2s;

bool uses(const Production& production, Id venue) { return std::ranges::count(production.venues, venue) > 0; }

Duration history_for(const Show& show, const NodeConfig& node) {
  Duration longest = 100ms;
  for (const auto& [id, production] : show.productions) {
    if (std::ranges::find_first_of(node.venues, production.venues) != node.venues.end())
      longest = std::max(longest, production.longest_delay());
  }
  return longest;
}

std::vector<Id> sources_of(const Show& show, const NodeConfig& node) {
  std::vector<Id> sources;
  for (const Id venue : node.venues) {
    const Site& site = show.sites.at(venue);
    sources.insert(sources.end(), site.cameras.begin(), site.cameras.end());
    sources.insert(sources.end(), site.sounds.begin(), site.sounds.end());
  }
  return sources;
}

/// A cascade's frames stay where its receiver put them together.
double expected_bytes(const Show& show, const NodeConfig& node) {
  double mbps = 0;
  for (const Id source : sources_of(show, node))
    mbps += show.flows.at(source).is_cascaded ? 0 : pooled_mbps(show, show.flows.at(source).mbps);
  return 1.2 * bytes_in(mbps, history_for(show, node) + 3 * show.rate.period());
}

/// Names each path that media itself has shown to be too slow, unless a queue explains that.
void report_late_paths(const VenuePlan& plan, Status& status) {
  std::map<std::pair<Id, Path>, Duration> late;
  for (const auto& [id, orders] : plan.orders) {
    const Flow& flow = plan.show->flows.at(id);
    const Supply supply(plan.show->rate, flow);
    for (const SendOrder& order : orders) {
      const Duration time_left = order.subscription.delay - flow.intake;
      for (const Lane& lane : order.route.lanes) {
        if (order.has_room && lane.is_late && !can_cross(supply, lane.way, time_left))
          late.try_emplace({lane.peer, lane.path}, lane.way);
      }
    }
  }
  for (const auto& [where, way] : late) {
    const std::string peer = plan.show->name_of(where.first);
    status.alarm(
        "path_late", peer,
        fmt::format("Media takes {:.0f} ms on path {} to {}, which is longer than probes show, and too "
                    "long for the delay.",
                    to_ms(way), where.second, peer),
        std::to_string(where.second));
  }
}

}  // namespace

Publisher::Publisher(Node& node)
    : node_(node),
      dealer_(plan_, node.self().workers),
      workers_(node, expected_bytes(node.show(), node.self()), plan_, dealer_, signals_) {
  publish_plan({});
}

VenueWorker& Publisher::worker_for(Id flow, FrameNumber frame) {
  return *workers_.workers[dealer_.deal_of(frame)->worker_for(flow, frame)];
}

void Publisher::deliver(Id flow, FrameNumber frame, Bytes bytes) {
  worker_for(flow, frame).deliver(flow, frame, bytes);
}

void Publisher::deliver_pieces(Id flow, FrameNumber frame, const Pieces& pieces) {
  worker_for(flow, frame).deliver_pieces(flow, frame, pieces);
}

void Publisher::deliver(Id flow, FrameNumber frame, GrainPtr grain) {
  worker_for(flow, frame).deliver(flow, frame, std::move(grain));
}

SliceSink Publisher::begin_slices(Id flow, FrameNumber frame, Duration latency, std::size_t bytes) {
  if (!calls_for_slices(*plan_.get(), flow, frame, latency, bytes)) return {};
  return worker_for(flow, frame).slice_sink({flow, frame, latency});
}

/// A subscription that waits is served from the recent frames. A failed path is acted on by the next plan,
/// whose turn takes all that has arrived.
Duration Publisher::spare_for_reading() const {
  return FrameTimeline::spare_for_reading(node_.show().rate, least_slack_);
}

void Publisher::take_show(MonoTime now) {
  const bool has_twin = node_.show().twin_of(node_.self().id).has_value();
  streams_.set_place(has_twin,
                     !has_twin || node_.show().sites.at(node_.self().venue()).gateways[0] == node_.self().id);
  sources_ = sources_of(node_.show(), node_.self());
  routers_.clear();
  least_slack_ = kMaxDelay;
  for (const auto& [id, production] : node_.show().productions) {
    for (const Id venue : node_.self().venues) {
      if (!uses(production, venue)) continue;
      least_slack_ = std::min(least_slack_, latency_allowed(node_.show(), production, venue));
      for (const Id router : possible_routers(production)) {
        const auto& neighbours = node_.show().sites.at(node_.show().nodes.at(router).site).routers;
        routers_.insert(neighbours.begin(), neighbours.end());
      }
    }
  }
  // The venue opens these links, since it may be behind NAT.
  for (const Id router : routers_) node_.keep(now, router, Attention::kIdle);
  for (const auto& [id, node] : node_.show().nodes) {
    if (node.role == Role::kDesk) node_.keep(now, id, Attention::kIdle);
  }
  plan_afresh(now);
}

void Publisher::take_message(MonoTime now, const Message& message) {
  if (message.topic == Topic::kSubscriptions) {
    auto subscriptions = decode<Subscriptions>(message.body);
    if (const auto first =
            subscriptions ? subscriptions_.take(now, message.from, std::move(*subscriptions)) : std::nullopt)
      plan_for(now, *first);
  } else if (message.topic == Topic::kReceiverReport) {
    // To wait for the next beat would let another frame into the queue.
    if (monitor_.on_report(now, message)) plan_afresh(now);
  } else if (message.topic == Topic::kTwinNews) {
    on_twin_news(now, message);
  } else if (message.topic == Topic::kNack) {
    auto nack = decode<Nack>(message.body);
    if (auto order = nack ? subscriptions_.resend_order(now, message.from, *nack) : std::nullopt) {
      worker_for(nack->flow, nack->frame).resend({*nack, std::move(*order)});
    }
  }
}

void Publisher::on_twin_news(MonoTime now, const Message& message) {
  auto news = decode<TwinNews>(message.body);
  if (!news || !node_.show().twin_of(node_.self().id)) return;
  const bool has_changed = twin_.take(now, node_.show().nodes.at(message.from), std::move(*news));
  streams_.hear(twin_.standing(now, node_.timebase()), twin_.status().streams);
  if (twin_.distrust(streams_.where_twin_falls_short()) || has_changed) plan_afresh(now);
}

void Publisher::plan_afresh(MonoTime now) {
  next_fresh_plan_ = now;
  plan_for(now, 0);
}

/// In a burst, one plan serves all the changes that can wait for the next beat.
void Publisher::plan_for(MonoTime now, FrameNumber first_new) {
  first_new_ = std::min(first_new_, first_new);
  next_plan_ = std::min(next_plan_, beat_after(now));
  if (!is_new_by(next_plan_)) return;
  if (hurried_ < now) hurried_ = std::max(now, hurried_ + kQuickBeat);
  next_plan_ = std::min(next_plan_, hurried_);
}

bool Publisher::is_new_by(MonoTime time) const {
  return first_new_ <= node_.show().rate.frame_at(node_.timebase().show(time + kPlanTime));
}

MonoTime Publisher::follow_plan(MonoTime now) {
  const MonoTime due = std::min(next_plan_, next_look_);
  if (now < due) return due;
  subscriptions_.wake_late(now, now - due);
  monitor_.collect(now);
  const auto is_overloaded = [&](const auto& worker) { return worker->is_overloaded(now); };
  const bool afresh = monitor_.take_unrest() || now >= next_fresh_plan_ ||
                      !subscriptions_.are_orders_current(now) ||
                      std::ranges::any_of(workers_.workers, is_overloaded);
  if (afresh || now >= next_plan_) make_plan(now, afresh);
  announce_sources(now);
  next_look_ = subscriptions_.watches_closely() ? beat_after(now) : kNever;
  return std::min(next_plan_, next_look_);
}

void Publisher::make_plan(MonoTime now, bool afresh) {
  if (afresh) {
    subscriptions_.note_load(now, workers_.loads(), workers_.sum(Count::kFramesTooLate));
    next_fresh_plan_ = node_.slow_beat_after(now);
    const ShowTime time = node_.timebase().show(now);
    dealer_.keep_only(node_.show().rate.frame_at(time - plan_.get()->history - kDealMargin),
                      node_.show().rate.frame_at(time + kDealMargin));
  }
  publish_plan(subscriptions_.orders(now, afresh));
  if (is_new_by(now)) workers_.wake();  // Otherwise they take up the plan at the next capture.
  first_new_ = kForever;
  next_plan_ = next_fresh_plan_;
}

void Publisher::publish_plan(std::map<Id, std::vector<SendOrder>> orders) {
  const auto last = plan_.get();
  const Duration history =
      last->show == node_.shared_show() ? last->history : history_for(node_.show(), node_.self());
  plan_.publish({node_.shared_show(), history, std::move(orders)});
}

void Publisher::announce_sources(MonoTime now) {
  std::vector<Signal> signals = signals_.take();
  std::ranges::sort(signals, {}, &Signal::frame);
  FrameNumber last_skipped = announced_.last_skipped;
  for (const auto& [flow, frame, latency] : signals) {
    Seen& seen = seen_[flow];
    if (frame > seen.newest + 1 && std::ranges::count(sources_, flow) > 0) last_skipped = frame - 1;
    seen = {now, std::max(seen.newest, frame), std::min(seen.least_latency, latency)};
  }
  no_signal_.clear();
  // A twin counts on this gateway only for cameras that it has seen.
  const bool has_twin = node_.show().twin_of(node_.self().id).has_value();
  const MonoTime unseen = has_twin ? now - 2 * kSignalLapse : now;
  for (const Id source : sources_) {
    if (now - seen_.try_emplace(source, Seen{unseen}).first->second.at > kSignalLapse)
      no_signal_.push_back(source);
  }
  const bool is_due = now >= next_announcement_;
  if (is_due) {
    next_announcement_ = now + (has_twin ? kTwinStatusRepeat : kSourceStatusRepeat);
    latencies_.clear();
    for (auto& [flow, seen] : seen_) {
      const Duration least = std::exchange(seen.least_latency, Duration::max());
      // The show file says when a cascade's frames come, and every delay allows for that.
      if (least > node_.show().rate.period() && least != Duration::max() &&
          node_.show().cameras.contains(flow) && !node_.show().outputs.contains(flow))
        latencies_[flow] = least;
    }
    std::erase_if(latencies_, [&](const auto& entry) {
      // The show file says when a cascade's frames come, and every delay allows for that.
      return entry.second <= node_.show().rate.period() || !node_.show().cameras.contains(entry.first) ||
             node_.show().outputs.contains(entry.first);
    });
  }
  const ShowTime time = node_.timebase().locked ? node_.timebase().show(now) : ShowTime{};
  SourceStatus status{no_signal_, subscriptions_.shed(), latencies_, time};
  status.last_skipped = last_skipped;
  status.off_air = subscriptions_.off_air();
  if (has_twin) status.streams = streams_.reports(time);
  const bool is_news = status.is_news_after(announced_);
  if (!is_news && !is_due) return;
  if (has_twin) status.loss = loss_to_routers(now);
  announced_ = std::move(status);
  for (const Id router : routers_)
    node_.send(now, router, Topic::kSourceStatus, announced_,
               is_news    ? Haste::kUrgent
               : has_twin ? Haste::kRoutine
                          : Haste::kQuiet);
}

double Publisher::loss_to_routers(MonoTime now) {
  double loss = 0;
  int paths = 0;
  for (const Id router : routers_) {
    for (const PathHealth& path : node_.link(now, router).paths) {
      loss += path.up ? path.loss : 0;
      paths += path.up ? 1 : 0;
    }
  }
  return loss / std::max(paths, 1);
}

/// A cold camera that has just died is not idle, since a director may be about to cut to it.
bool Publisher::is_idle(MonoTime now, Id source) const {
  constexpr Duration kMissedFor = 10min;
  const SourceStatus& twin = twin_.status();
  return !is_wanted(source) && std::ranges::count(announced_.shed, source, &std::pair<Id, Id>::second) == 0 &&
         (seen_.at(source).newest == 0 || now - seen_.at(source).at > kMissedFor) &&
         (twin.said == ShowTime{} || std::ranges::count(twin.no_signal, source) > 0);
}

void Publisher::report(MonoTime now, Status& status) {
  workers_.report(status);
  monitor_.report(status);
  subscriptions_.report(status);
  report_late_paths(*plan_.get(), status);
  status.add("streams_sent", {}, static_cast<double>(plan_.get()->orders.size()));
  for (const Id source : no_signal_) {
    if (is_idle(now, source)) {
      status.add("source_idle", {{"camera", node_.show().name_of(source)}}, 1);
      continue;
    }
    status.alarm("no_signal", node_.show().name_of(source),
                 node_.show().sounds.contains(source) ? "No samples are coming from this sound."
                 : node_.show().outputs.contains(source)
                     ? "This output has only repeats, so its cascade gets no frames."
                     : "No frames are coming from this camera.");
  }
  const auto twin = node_.show().twin_of(node_.self().id);
  if (!twin) return;
  if (twin_.standing(now, node_.timebase()).is_gone)
    status.alarm("twin_down", node_.show().name_of(*twin),
                 "No router hears this gateway, so its twin is sending alone.");
  for (const Id id : streams_.left_to_twin(node_.timebase().show(now))) {
    if (const Flow* flow = lookup(node_.show().flows, id)) {
      status.alarm("twins_disagree", node_.show().name_of(flow->source),
                   "The two gateways do not get the same packets of this source, in time and with usable "
                   "timestamps, so "
                   "only " +
                       node_.show().name_of(*twin) + " is sending it.");
    }
  }
}

}  // namespace framelock
