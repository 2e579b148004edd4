#include "receiver/receiver.h"

#include <numeric>

#include "link/beat.h"
#include "node/seatings.h"
#include "show/placing/carriers.h"
#include "show/placing/load.h"
#include "show/placing/seats.h"
#include "show/shuffles.h"

namespace framelock {
namespace {

constexpr Duration kAlarmHold = 5s;
constexpr Duration kTwinAlarmHold = 1s;
constexpr Duration kStartingTime = 3s;
/// Twins that can hear each other mend a shorter silence by themselves.
constexpr int kSilentFramesToReport = 5;

struct Wording {
  const char* label;
  const char* cause;
  const char* silence = nullptr;  ///< The same for sound, unless the picture's alarm says it all.
};
constexpr std::array<Wording, 6> kWordings{{
    {"picture", ""},
    {"marked", "Frames were repeated: a camera's frames did not reach the replicas in time.",
     "Silence was aired: the sound did not reach the replicas in time."},
    {"incomplete", "Frames were repeated: too many packets were lost between the replicas and this receiver.",
     "Silence was aired: too many packets were lost between the replicas and this receiver."},
    {"silent", "Frames were repeated: nothing came from either replica.",
     "Silence was aired: nothing came from either replica."},
    {"skipped", "Frames were skipped: this receiver's process was held up."},
    {"left_to_twin", "This receiver's leg was silent for some frames, which only its twin could send."},
}};
constexpr const char* kNoRoom =
    "Frames were repeated: this receiver's port or workers cannot take all its outputs.";

/// A frame may come at any time after its capture, and is held until its playout.
double expected_bytes(const Show& show, Id receiver) {
  double bytes = 0;
  for (const auto& [id, output] : show.outputs) {
    const Delivery* delivery = output.delivery_to(receiver);
    if (delivery == nullptr) continue;
    const Duration held = show.productions.at(output.production).longest_delay() + delivery->window;
    for (const Id camera : output.initial)
      bytes += bytes_in(pooled_mbps(show, show.cameras.at(camera).mbps), held + 2 * show.rate.period());
    for (const SoundLevel& level : output.sound)
      bytes += bytes_in(pooled_mbps(show, level_mbps(show, output, level)), held);
  }
  return bytes;
}

}  // namespace

Receiver::Receiver(NodeSetup setup)
    : Node(std::move(setup)), workers_(*this, expected_bytes(show(), self().id), shared_) {
  for (const auto& worker : workers_.workers)
    threads_.emplace_back(*worker, shared_.cascades, static_cast<int>(threads_.size()));
  publish_plan();
}

void Receiver::publish_plan() {
  ReceiverPlan plan{shared_show(), place_outputs(show(), self(), shared_.plan.get()->workers)};
  for (const auto& [id, production] : show().productions) {
    plan.windows_from[id] =
        std::max(show().rate.frame_at(show().applied_at + WindowGlide::kNotice - production.longest_delay()),
                 seatings().of(id).since);
  }
  shared_.plan.publish(std::move(plan));
}

/// A router that has started since the show last changed, or outlived this node, would place them otherwise.
MonoTime Receiver::tell_placement(MonoTime now) {
  if (self().workers == 1) return kNever;
  if (now < next_telling_) return next_telling_;
  const auto plan = shared_.plan.get();
  std::set<Id> replicas;
  for (const auto& [id, worker] : plan->workers) {
    std::ranges::copy(makers_of(show().outputs.at(id)), std::inserter(replicas, replicas.end()));
  }
  for (const Id replica : replicas) send(now, replica, Topic::kPlacement, plan->workers, Haste::kQuiet);
  return next_telling_ = slow_beat_after(now);
}

void Receiver::on_show(MonoTime now) {
  auto old = std::exchange(counts_, {});
  for (const auto& [id, output] : show().outputs) {
    if (output.delivery_to(self().id) == nullptr) continue;
    for (const Id flow : output.flows()) counts_[flow] = old[flow];
    for (const Id replica : output.replicas) keep(now, replica, Attention::kIdle);
    if (output.reserve != Id{}) keep(now, output.reserve, Attention::kIdle);
    if (!show().is_at_venue(self().id)) continue;
    // Behind NAT, it must call those that may become its replicas.
    for (const Id router : possible_routers(show().productions.at(output.production)))
      keep(now, router, Attention::kIdle);
  }
  // A desk cannot call a receiver that is behind NAT.
  for (const auto& [id, node] : show().nodes) {
    if (node.role == Role::kDesk && show().is_at_venue(self().id)) keep(now, id, Attention::kIdle);
  }
  publish_plan();
  shared_.cascades.on_show(now, *this);
  next_telling_ = now;
  workers_.wake();
}

void Receiver::on_message(MonoTime now, const Message& message) {
  if (message.topic == Topic::kAirRequest) return report_air(now, message);
  if (message.topic == Topic::kSoundRequest)
    return taps_.on_request(now, message.from, decode<SoundRequest>(message.body).value_or(SoundRequest{}));
  shared_.cascades.on_message(now, message);
  auto body = message.topic == Topic::kLease ? decode<LeaseMessage>(message.body) : std::nullopt;
  const Production* production = body ? lookup(show().productions, body->production) : nullptr;
  if (production == nullptr || std::ranges::count(production->routers, message.from) == 0) return;
  if (const auto reply = shared_.leases.hear(*std::move(body), host().random()))
    send(now, message.from, Topic::kHolder, *reply);
}

MonoTime Receiver::on_poll(MonoTime now) {
  for (const auto& [replica, nack] : shared_.nacks.take()) send(now, replica, Topic::kNack, nack);
  std::map<Id, std::vector<Receipt>> receipts;
  for (const auto& [standby, receipt] : shared_.receipts.take()) receipts[standby].push_back(receipt);
  // A lost receipt costs only a second copy.
  for (const auto& [standby, list] : receipts) send(now, standby, Topic::kReceipts, list, Haste::kPrompt);
  for (const auto& [replica, allowances] : shared_.allowances.take())
    send(now, replica, Topic::kAllowances, allowances);
  count_handed(now);
  for (const auto& [desk, report] : taps_.poll(now)) send(now, desk, Topic::kSound, report, Haste::kRoutine);
  shared_.is_sound_wanted = taps_.is_wanted();
  keep_calling(now);
  return std::min({reporter_.poll(now), tell_placement(now), shared_.cascades.poll(now), beat_after(now)});
}

/// A replica that has restarted, or lost its way through a NAT, can only wait to be called.
void Receiver::keep_calling(MonoTime now) {
  if (!show().is_at_venue(self().id)) return;
  for (const auto plan = shared_.plan.get(); const auto& [id, worker] : plan->workers) {
    for (const Id replica : show().outputs.at(id).replicas) keep(now, replica, Attention::kActive);
    if (const Id reserve = show().outputs.at(id).reserve; reserve != Id{})
      keep(now, reserve, Attention::kSteady);
  }
}

void Receiver::count_handed(MonoTime now) {
  for (const PlayoutOutcome& handed : shared_.handed.take()) {
    Counts* counts = lookup(counts_, handed.output);
    if (counts == nullptr) continue;
    counts->frames.at(static_cast<std::size_t>(handed.how)) += handed.frames;
    air_.note(now, handed);
    if (const auto sound = read_sound(handed.sound)) taps_.note(handed.output, handed.frame, *sound);
    watch_leg(now, handed, *counts);
    if (!handed.unfit.empty()) {
      ++counts->unfit_frames;
      counts->unfit = handed.unfit;
      counts->unfit_until = now + kAlarmHold;
    }
    if (!handed.lacking_channels.empty()) {
      counts->lacking_channels = handed.lacking_channels;
      counts->lacking_until = now + kAlarmHold;
    }
    // Repeats are expected while a show starts, but not for long.
    const bool is_starting = counts->frames.front() == 0 &&
                             std::cmp_less(std::reduce(counts->frames.begin(), counts->frames.end()),
                                           show().rate.frames_in(kStartingTime));
    if (is_starting) counts->starting_frames = counts->frames;
    if (handed.misses_twin) misses_twin_until_ = now + kTwinAlarmHold;
    if (handed.how == PlayoutResult::kPicture || is_starting) continue;
    counts->last_trouble = handed.how;
    counts->lacked_room = handed.lacks_room;
    counts->trouble_until = now + kAlarmHold;
  }
}

void Receiver::report_air(MonoTime now, const Message& request) {
  const auto asked = decode<MonoTime>(request.body);
  if (!asked) return;
  count_handed(now);
  Status outlet;
  if (shared_.outlet != nullptr) shared_.outlet->report(outlet);
  AirReport report{*asked};
  for (const auto& [id, counts] : counts_) {
    const Output* output = lookup(show().outputs, id);
    if (output == nullptr) continue;
    report.outputs[id] = air_.judge(now, show(), *output, outlet);
    if (!self().has_twin()) continue;
    if (auto leg = air_.failing_leg(now, show(), *output, outlet)) report.legs[id] = *std::move(leg);
  }
  send(now, request.from, Topic::kAir, report);
}

/// If both twins say that they are silent, the replicas fence one, so that the other can go on alone.
void Receiver::watch_leg(MonoTime now, const PlayoutOutcome& handed, Counts& counts) {
  const Output* output = lookup(show().outputs, handed.output);
  if (output == nullptr || handed.how != PlayoutResult::kLeftToTwin) {
    counts.silent_frames = 0;
  } else if (counts.silent_frames < kSilentFramesToReport) {
    ++counts.silent_frames;
  } else {
    for (const Id router : makers_of(*output)) send(now, router, Topic::kSilentLeg, output->id);
  }
}

void Receiver::report_level(MonoTime now, Id id, const Counts& counts, Status& status) const {
  const OutputFlow& flow = show().output_flows.at(id);
  const bool is_sound = flow.essence == Essence::kSound;
  const auto add = [&](const char* kind, std::uint64_t frames) {
    status.add("output_level_frames_total",
               {{"output", show().name_of(flow.output)},
                {"level", is_sound ? "sound" + std::to_string(flow.level + 1) : "data"},
                {"kind", kind}},
               static_cast<double>(frames));
  };
  add("played", counts.frames.front() - counts.unfit_frames);
  for (std::size_t how = 1; how < kWordings.size(); ++how) add(kWordings[how].label, counts.frames[how]);
  if (!is_sound) return;  // A camera may well send data with only some of its frames.
  add("wrong_format", counts.unfit_frames);
  if (now < counts.unfit_until)
    status.alarm("sound_format", show().name_of(id), "Silence is on air: " + counts.unfit + ".");
  if (now < counts.lacking_until)
    status.alarm("channels_missing", show().name_of(id),
                 "Silence is on air in place of " + counts.lacking_channels + ".");
  const char* cause = kWordings.at(static_cast<std::size_t>(counts.last_trouble)).silence;
  if (now >= counts.trouble_until || cause == nullptr) return;
  if (show().is_at_venue(self().id)) return status.alarm("return_gaps", show().name_of(id), cause);
  status.alarm("sound_missing", show().name_of(id), cause);
}

void Receiver::on_status(MonoTime now, Status& status) {
  count_handed(now);
  workers_.report(status);
  shared_.cascades.report(now, status);
  if (self().has_twin() && now < misses_twin_until_) {
    const std::string twin = show().name_of(self().twin);
    status.alarm("twin_silent", twin,
                 self().name + " hears nothing from " + twin + ", and may be the only leg.");
  }
  for (const auto& [id, counts] : counts_) {
    if (!show().outputs.contains(id)) {
      report_level(now, id, counts, status);
      continue;
    }
    const Output& output = show().outputs.at(id);
    for (std::size_t how = 0; how < kWordings.size(); ++how) {
      status.add("output_frames_total", {{"output", output.name}, {"kind", kWordings[how].label}},
                 static_cast<double>(counts.frames[how]));
      if (counts.starting_frames[how] > 0) {
        status.add("output_starting_frames_total", {{"output", output.name}, {"kind", kWordings[how].label}},
                   static_cast<double>(counts.starting_frames[how]));
      }
    }
    const Duration delay = show()
                               .productions.at(output.production)
                               .delay_at(show().rate, show().rate.frame_at(timebase().show(now)));
    status.add("output_playout_seconds", {{"output", output.name}},
               to_seconds(delay + output.delivery_to(self().id)->window));
    if (now < counts.trouble_until) {
      const char* cause = kWordings.at(static_cast<std::size_t>(counts.last_trouble)).cause;
      if (counts.last_trouble == PlayoutResult::kLeftToTwin) {
        status.alarm("leg_silent", output.name, cause);
      } else if (show().is_at_venue(self().id)) {  // No viewer sees these.
        status.alarm("return_gaps", output.name, counts.lacked_room ? kNoRoom : cause);
      } else {
        status.alarm("repeats", output.name, counts.lacked_room ? kNoRoom : cause,
                     kWordings.at(static_cast<std::size_t>(counts.last_trouble)).label);
      }
    }
  }
}

}  // namespace framelock
