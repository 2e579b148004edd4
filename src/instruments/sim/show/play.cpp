#include "sim/show/play.h"

#include "drill/judge/needed_bytes.h"
#include "show/show_file.h"
#include "sim/show/sim_operators.h"

namespace framelock::sim {
namespace {

constexpr Duration kLongestStart = 15s;
/// For the last frames to be handed on, and for routers to let go of their cameras' frames.
constexpr Duration kRunOut = 500ms;
/// What a part needs of the record before it, and of the events.
constexpr Duration kOverlap = 20s;

bool is_on_air(const Show& show, const drill::Record& record, bool from_both_replicas) {
  for (const auto& [id, output] : show.outputs) {
    for (const Delivery& delivery : output.deliveries) {
      for (const Id from : {Id{}, output.replicas[0], output.replicas[1]}) {
        if (from != Id{} && !from_both_replicas) continue;
        const drill::Stream* stream = lookup(record.streams, drill::StreamKey{id, delivery.receiver, from});
        if (stream == nullptr || stream->rows.empty() || !stream->rows.back().picture) return false;
      }
    }
  }
  return true;
}

bool is_wide_area_media(const NodeConfig& sender, const Address& from, Path path) {
  return path != kLan && sender.role != Role::kReceiver && from != sender.paths.at(path).address;
}

std::map<Role, Duration> cpu_times(World& world) {
  std::map<Role, Duration> times;
  for (const Machine& machine : world.machines()) {
    for (int thread = 0; thread <= machine.config().workers; ++thread)
      times[machine.config().role] += machine.cpu_time(thread);
  }
  return times;
}

std::map<Role, double> run_and_count_cores(World& world, ShowTime end) {
  const ShowTime begin = world.now();
  auto before = cpu_times(world);
  world.run_until(end);
  std::map<Role, double> cores;
  for (const auto& [role, time] : cpu_times(world))
    cores[role] = to_seconds(time - before[role]) / to_seconds(std::max(end - begin, 1ns));
  return cores;
}

Duration dark_after(const drill::Terms& terms, const drill::Record& record) {
  ShowTime undone = terms.judged.begin;
  for (const drill::Incident& incident : terms.incidents) undone = std::max(undone, incident.span.end);
  Duration dark{};
  for (const auto& [key, stream] : record.streams) {
    for (const drill::Row& row : stream.rows) {
      if (key.handed_on() && !row.picture) dark = std::max(dark, row.at - undone);
    }
  }
  return dark;
}

void forget_before(drill::Record& record, ShowTime time, Rate rate) {
  for (auto& [key, stream] : record.streams) {
    drill::Stream kept{.withheld = {stream.withheld.lower_bound(rate.frame_at(time)), stream.withheld.end()}};
    for (drill::Row row : stream.rows) {
      if (row.at < time) continue;
      const auto layers = stream.layers_of(row);
      row.first_layer = static_cast<std::uint32_t>(kept.layers.size());
      kept.layers.insert(kept.layers.end(), layers.begin(), layers.end());
      kept.rows.push_back(row);
    }
    stream = std::move(kept);
  }
  for (auto& [key, held] : record.held) {
    std::erase_if(held, [&](const auto& entry) { return rate.capture(entry.first) < time; });
  }
}

/// Returns the bytes that were needed.
drill::VenueBytes judge_part(const Show& show, drill::Terms terms, drill::Span part, drill::Record record,
                             const SimOperators& operators, Outcome& outcome) {
  terms.judged = part;
  std::erase_if(terms.incidents, [&](const drill::Incident& incident) {
    return incident.excuses.empty() && !incident.span.overlaps({part.begin - kOverlap, part.end + kOverlap});
  });
  const auto& takes = operators.takes();
  record.switches.assign(takes.begin(),
                         std::ranges::upper_bound(takes, part.end, {}, &drill::Switch::pressed));
  record.previews = operators.previews();
  drill::VenueBytes needed = drill::needed_bytes(show, terms, record, part);
  outcome.needed_bytes = drill::total_of(needed);
  outcome.verdict = drill::judge(show, terms, record);
  outcome.dark_after_events = dark_after(terms, record);
  return needed;
}

}  // namespace

std::string Outcome::to_string() const {
  std::string work = "Cores that the work would take:";
  for (const auto& [role, used] : cores) work += fmt::format(" {} {:.2f},", role_name(role), used);
  work.back() = '.';
  return drill::describe(*this, {}) + (cores.empty() ? "" : work + '\n') +
         fmt::format(
             "Venues sent {:.3f} times the bytes that were needed, control packets apart.\n"
             "Hubs sent each other {:.3f} GB of media.\n",
             static_cast<double>(media_bytes) / std::max(1.0, static_cast<double>(needed_bytes)),
             static_cast<double>(hub_bytes) / 1e9);
}

Outcome play(const drill::Drill& drill, const std::function<void(Duration, const Outcome&)>& on_part) {
  const drill::Staging staging(drill);
  drill::Costs costs;
  World world(staging.network());
  drill::Record record;
  std::optional<SimOperators> operators;  // The desks' callbacks need it for as long as the cluster lasts.
  SimCluster cluster(drill, staging, world, record);
  Outcome outcome;

  const ShowPtr opening = parse_show(staging.show_text(staging.opening()), "the drill's show");
  outcome.to_air = world.run_until([&] { return is_on_air(*opening, record, false); }, kLongestStart);
  // The first fault may come at once, and a standby shows that it is ready only when it is tried.
  const Duration to_both = world.run_until([&] { return is_on_air(*opening, record, true); }, kLongestStart);
  if (outcome.to_air + to_both >= kLongestStart) {
    outcome.mishaps = cluster.exits;
    outcome.mishaps.emplace_back("the show never came on air");
    return outcome;
  }

  world.run_for(kRunOut);  // The first pictures of one replica may be older than the other's.

  const drill::Span whole{world.now(), world.now() + drill.duration};
  const drill::Terms terms = drill::Terms::of(drill, whole);
  const ShowPtr fullest = staging.whole_show(staging.opening());
  cluster.start_events();
  operators.emplace(drill, *fullest, world, cluster);
  for (ShowTime begin = whole.begin; begin < whole.end && outcome.passed(); begin += kJudgedPart) {
    const drill::Span part{begin, std::min(begin + kJudgedPart, whole.end)};
    costs = {};
    outcome.hub_bytes = 0;
    world.tap = [&](const Machine& sender, const Address& from, const Batch& batch) {
      if (is_wide_area_media(sender.config(), from, batch.path) && part.holds(world.now())) {
        auto& bytes =
            sender.config().role == Role::kVenue ? costs.sent[sender.config().site] : outcome.hub_bytes;
        batch.for_each_packet([&](Bytes packet) { bytes += packet.size() + kIpUdpHeaderBytes; });
      }
      return true;
    };
    outcome.cores = run_and_count_cores(world, part.end);
    world.run_until(part.end + kRunOut + drill.longest_overstay());
    world.run_until([&] { return operators->all_answered(); }, kAnswerTimeout);
    if (part.end == whole.end) operators->audit();
    record.fallbacks = operators->fallbacks();
    const ShowPtr show =
        cluster.lineup().delay_changes.empty() ? fullest : staging.whole_show(cluster.lineup());
    drill::Terms with_slips = terms;
    std::ranges::copy(cluster.slips(), std::back_inserter(with_slips.incidents));
    costs.needed =
        judge_part(*show, std::move(with_slips), part,
                   part.end == whole.end ? std::exchange(record, {}) : record, *operators, outcome);
    outcome.media_bytes = drill::total_of(costs.sent);
    for (const auto& [role, cores] : outcome.cores) costs.cores += cores;
    drill::judge_costs(terms, costs, outcome.verdict);
    outcome.mishaps = cluster.exits;
    outcome.mishaps.insert(outcome.mishaps.end(), operators->mishaps.begin(), operators->mishaps.end());
    outcome.longest_rejoin = cluster.longest_rejoin;
    forget_before(record, part.end - kOverlap, drill.rate);
    if (on_part) on_part(part.end - whole.begin, outcome);
  }
  return outcome;
}

}  // namespace framelock::sim
