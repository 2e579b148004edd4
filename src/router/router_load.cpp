#include "router/router_load.h"

#include "media/ranking.h"
#include "router/needs.h"

namespace framelock {
namespace {

/// To fetch a camera and send it on costs a hub's routers this much more than to hold it.
constexpr double kOutputLoad = 1.5;
/// Repeats go on for a while after a venue is back, and probes show heavy loss only now and then.
constexpr Duration kExcuseLasts = 1s;
/// Frames on air wait in the same sockets as idle ones, so a queue must go quickly.
constexpr Duration kDrainTime = 100ms;

/// Calls `visit` with each output of the productions that the router makes outputs of, and its cuts.
void for_each_output(const Node& router, const RouterLoad::CutLists& cut_lists,
                     const std::function<void(const Output&, const OutputCuts&)>& visit) {
  const Show& show = router.show();
  for (const auto& [production, cut_list] : cut_lists) {
    if (!cut_list.outputs || !is_replica(show, show.productions.at(production), router.self().id)) continue;
    for (const auto& [id, cuts] : *cut_list.outputs) {
      if (const Output* output = lookup(show.outputs, id)) visit(*output, cuts);
    }
  }
}

/// The cameras that others in its hub carry, and are too few to hold alone.
std::vector<Id> only_held(const Node& router) {
  const Show& show = router.show();
  std::vector<Id> cameras;
  for (const auto& [id, production] : show.productions) {
    const std::vector<Id> routers = routers_at(show, production, router.self().site);
    if (!routers.empty() && routers.size() < kLeastHolders &&
        std::ranges::count(routers, router.self().id) == 0)
      cameras.insert(cameras.end(), production.carried.begin(), production.carried.end());
  }
  return cameras;
}

std::span<const Id> sources_at(const OutputCuts& cuts, FrameNumber frame) {
  const Cut* cut = cut_at(cuts, frame);
  return cut != nullptr ? std::span(cut->cameras) : std::span<const Id>();
}

}  // namespace

void RouterLoad::rank(MonoTime now, const CutLists& cut_lists) {
  if (now < next_ranking_ && !admission_.limit() && shed_outputs_.empty()) return;
  next_ranking_ = now + kSubscriptionRepeat;
  const Show& show = node_.show();
  const FrameNumber present = frame_at(now);
  Places places;
  round_trip_ = {};
  shed_outputs_.clear();
  for_each_output(node_, cut_lists, [&](const Output& output, const OutputCuts& cuts) {
    const auto add = [&, place = place_in_rank(show, output)](Id source) {
      const Camera* camera = lookup(show.cameras, source);
      if (camera == nullptr) return;
      std::uint32_t& first = places.try_emplace(source, place).first->second;
      first = std::min(first, place);
      round_trip_ = std::max(round_trip_, 2 * show.usual_delay(camera->venue, node_.self().site));
    };
    for (const Id source : sources_at(cuts, present)) {
      add(source);
      if (is_off_air(source) && makes(output, node_.self().id)) shed_outputs_[output.id] = source;
    }
    for (const Cut& cut : cuts.cuts) {
      if (cut.frame > present) std::ranges::for_each(cut.cameras, add);
    }
    for (const Standby& standby : cuts.standby) {
      if (standby.imminent) add(standby.camera);
    }
  });
  subscriber_.set_places(std::move(places));
}

void RouterLoad::note(const SendOutcome& outcome) {
  if (outcome.how == SendResult::kRepeat || outcome.how == SendResult::kLate) losses_.push_back(outcome);
}

void RouterLoad::update(MonoTime now, std::vector<WorkerLoad> workers, const CutLists& cut_lists) {
  if (shortfall_of(workers, &WorkerLoad::late)) last_overloaded_ = now;
  if (now < last_overloaded_ + kExcuseLasts) count_losses(now, cut_lists);
  losses_.clear();
  const std::optional<Rank> had_limit = admission_.limit();
  admission_.update(now, {std::move(workers), air_lost_, round_trip_ + node_.show().rate.period(),
                          [&] { return claims(now, cut_lists); },
                          admission_.limit() ? partners(now, cut_lists) : 0, kDrainTime});
  std::vector<Id> venues;
  if (had_limit != admission_.limit()) {
    for (const Id camera : only_held(node_)) venues.push_back(node_.show().flows.at(camera).site);
  }
  subscriber_.set_limit(now, admission_.limit(), venues);
}

/// Puts those down to load that have no other cause, since shedding cures no other.
void RouterLoad::count_losses(MonoTime now, const CutLists& cut_lists) {
  const Show& show = node_.show();
  std::erase_if(excused_until_, [&](const auto& entry) { return entry.second <= now; });
  for (const SendOutcome& loss : losses_) {
    const Output* output = lookup(show.outputs, loss.output);
    const CutList* list = output != nullptr ? lookup(cut_lists, output->production) : nullptr;
    const OutputCuts* cuts = list != nullptr && list->outputs ? lookup(*list->outputs, output->id) : nullptr;
    if (cuts == nullptr) continue;
    const Duration delay = show.productions.at(output->production).longest_delay();
    const auto is_in_doubt = [&](Id source) { return may_not_arrive(now, source, delay); };
    // A marker that was too late to be sent names no camera.
    if (is_in_doubt(loss.missing_camera) ||
        std::ranges::any_of(sources_at(*cuts, frame_at(now - delay)), is_in_doubt))
      excused_until_[output->id] = now + kExcuseLasts;
    // After a stop, one outcome tells of all the frames that were missed. Those were not lost to load.
    if (!excused_until_.contains(output->id)) air_lost_ += show.rate.period();
  }
}

/// Whether it is not sent, or its venue is cut off, loses runs of probes, or is too far away for the delay.
bool RouterLoad::may_not_arrive(MonoTime now, Id source, Duration delay) const {
  const Flow* flow = lookup(node_.show().flows, source);
  if (flow == nullptr) return false;
  if (!has_signal(source) || is_off_air(source)) return true;
  for (const Id gateway : node_.show().sites.at(flow->site).gateways)
    node_.keep(now, gateway, Attention::kActive);
  const LinkHealth& link = link_to_venue(node_, now, flow->site);
  const Duration* latency = lookup(subscriber_.source_status(flow->site).latencies, source);
  const Duration time_left = delay - (latency != nullptr ? *latency : flow->intake);
  const auto is_in_time = [&](const PathHealth& path) { return path.up && path.way() <= time_left; };
  const auto has_just_failed = [](const PathHealth& path) { return !path.up && path.was_just_up(); };
  return std::ranges::none_of(link.paths, is_in_time) || std::ranges::any_of(link.paths, has_just_failed);
}

int RouterLoad::partners(MonoTime now, const CutLists& cut_lists) const {
  std::set<Id> replicas;
  for_each_output(node_, cut_lists, [&](const Output& output, const OutputCuts& /*cuts*/) {
    if (makes(output, node_.self().id)) replicas.insert(output.replicas.begin(), output.replicas.end());
  });
  replicas.erase(node_.self().id);
  for (const Id replica : replicas) node_.keep(now, replica, Attention::kActive);
  return static_cast<int>(
      std::ranges::count_if(replicas, [&](Id replica) { return node_.link(now, replica).up; }));
}

/// Every router of a production counts all its outputs, so that equal machines come to equal limits.
std::vector<FlowClaim> RouterLoad::claims(MonoTime now, const CutLists& cut_lists) const {
  const Show& show = node_.show();
  const FrameNumber present = frame_at(now);
  std::map<Id, FlowClaim> by_camera;
  const auto add = [&](Id source, Priority priority, double more_load) {
    const Camera* camera = lookup(show.cameras, source);
    if (camera == nullptr || !has_signal(source) || subscriber_.is_silent(now, camera->venue)) return;
    const Rank rank = rank_of({.flow = source, .priority = priority}, subscriber_.places());
    FlowClaim& claim = by_camera.try_emplace(source, FlowClaim{source, rank, camera->mbps}).first->second;
    claim.rank = std::min(claim.rank, rank);
    claim.load += more_load * camera->mbps;
  };
  std::set<Id> productions;
  for_each_output(node_, cut_lists, [&](const Output& output, const OutputCuts& cuts) {
    productions.insert(output.production);
    for (const Id source : sources_at(cuts, present)) add(source, Priority::kOnAir, kOutputLoad);
    for (const Standby& standby : cuts.standby)
      add(standby.camera, standby.imminent ? Priority::kOnAir : Priority::kPreview, 0);
  });
  for (const Id production : productions) {
    for (const Id camera : show.productions.at(production).carried) add(camera, Priority::kCarried, 0);
  }
  for (const Id camera : only_held(node_)) add(camera, Priority::kCarried, 0);
  std::vector<FlowClaim> all;
  for (auto& [camera, claim] : by_camera) {
    claim.is_sent = !is_listed(
        claim.rank.priority == Priority::kOnAir ? &SourceStatus::off_air : &SourceStatus::shed, camera);
    all.push_back(claim);
  }
  return all;
}

bool RouterLoad::is_listed(std::vector<std::pair<Id, Id>> SourceStatus::*list, Id flow) const {
  const Flow* config = lookup(node_.show().flows, flow);
  return config != nullptr && std::ranges::count(subscriber_.source_status(config->site).*list,
                                                 std::pair(node_.self().site, flow)) > 0;
}

bool RouterLoad::has_signal(Id flow) const {
  const Flow* config = lookup(node_.show().flows, flow);
  return config != nullptr &&
         std::ranges::count(subscriber_.source_status(config->site).no_signal, flow) == 0;
}

void RouterLoad::report(Status& status) const {
  const Show& show = node_.show();
  report_overload(show, node_.self(), admission_, status);
  for (const auto& [output, camera] : shed_outputs_) {
    status.alarm(
        "output_shed", show.name_of(output),
        "There is no room for " + show.name_of(camera) + ", so " + show.name_of(output) + " repeats.",
        show.name_of(camera));
  }
}

}  // namespace framelock
