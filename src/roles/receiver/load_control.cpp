#include "receiver/load_control.h"

namespace framelock {
namespace {

/// An output that has been silent for this long, while others have not, is no longer part of the load.
constexpr Duration kGone = 300ms;
/// A port that lets short bursts through looks quicker than it is, so this is well over two.
constexpr double kRoomForTwo = 3;
constexpr Duration kLongLag = 10ms;
/// A thread that is behind reads again within this.
constexpr Duration kNextRead = 1ms;
/// After this, the allowances are left to lapse.
constexpr Duration kLongSilence = 1s;
constexpr Duration kForgotten = 10s;
/// The end of a limit is told for this long, in case a message is lost.
constexpr Duration kRetell = 100ms;
/// In one period. Batches that meet by chance add less.
constexpr Duration kFastGrowth = 6ms;

}  // namespace

void LoadControl::on_run(ShowTime arrived, const PacketRun& run, Replicas replicas, bool is_new) {
  const PacketHeader& header = run.header;
  if (const std::tuple batch(header.sender, header.flow, header.sent_us, arrived); batch != batch_) {
    if (!is_new && !decryptor_->is_authentic(run)) return;
    batch_ = batch;
    const Duration way = static_cast<std::int32_t>(stamp_us(arrived) - header.sent_us) * 1us;
    const ShowTime sent = std::chrono::floor<std::chrono::microseconds>(arrived) - way;
    meter_.begin_batch(header.sender, run.path, sent, arrived);
    if (is_new) meter_.on_new_packet(header);
    Flow& flow = flows_[header.flow];
    flow.replicas = replicas;
    flow.heard = last_arrival_ = arrived;
    replicas_.on_batch(header.flow, replicas, header.sender);
    batch_cost_ = header.sender == replicas.first ? &flow.of_first : &flow.of_standby;
    batch_cost_->on_batch(run);
  }
  batch_cost_->bytes_since += static_cast<double>(run.size * run.payload_bytes());
  meter_.add_bytes(run.size * run.payload_bytes());
}

void LoadControl::Cost::on_batch(const PacketRun& first) {
  if (first.header.frame() <= newest) return;
  newest = first.header.frame();
  const double with_parity = std::exchange(bytes_since, 0);
  const double bytes = std::max<double>(first.header.frame_bytes, first.path == kLan ? 0 : with_parity);
  mean += (bytes - mean) / (mean > 0 ? 8 : 1);
}

/// A short queue hides in the jitter of a standby in another hub. But if its copy did not save the frame
/// either, it is no sounder than the first replica.
void LoadControl::on_broken_frame(Id id, FrameNumber frame) {
  replicas_.on_broken_frame(id);
  budget_.on_broken_frame(!replicas_.breaks_only_one_router());
  const Flow* flow = lookup(flows_, id);
  if (flow != nullptr && budget_.is_port_short() && flow->of_standby.newest >= frame)
    limited_.insert(flow->replicas.standby);
}

std::map<Id, Allowances> LoadControl::poll(ShowTime now, Duration period, Duration patience) {
  if (std::exchange(batch_, {}) != decltype(batch_){}) {
    behind_until_ = now - last_arrival_ > kLongLag ? now + kNextRead : now;
    last_read_ = now;
  }
  const std::optional<LoadSample> load = meter_.poll(now, period, patience);
  if (load) on_load(now, period, *load);
  // However long the last packets waited, a silence shows that nothing is waiting now.
  const bool has_emptied = now - last_read_ > period / 2 && queue(now) > period / 2;
  const bool is_silent =
      !limited_.empty() && (has_emptied || now - told_ > 2 * period) && now - measured_ < kLongSilence;
  if (has_emptied || (is_silent && !load)) queue_ = {};
  if (!watch_replicas(now, period) && !load && !is_silent) return {};
  told_ = now;
  return share_out(now);
}

bool LoadControl::watch_replicas(ShowTime now, Duration period) {
  using enum ReplicaWatch::Proof;
  const Duration patience = scaled(period, 1.5 / std::min(budget_.copies(), 1.0)) + queue_;
  const bool is_full = budget_.is_port_short() || is_full_of_backlog(now);
  return replicas_.poll(now, period, patience, is_full ? kAnyPacket : kWholeFrame);
}

bool LoadControl::is_full_of_backlog(ShowTime now) const {
  return budget_.copies() < kRoomForTwo && replicas_.is_catching_up(now);
}

void LoadControl::on_load(ShowTime now, Duration period, const LoadSample& load) {
  std::erase_if(flows_, [&](const auto& entry) {
    const bool is_forgotten = last_arrival_ - entry.second.heard > kForgotten;
    if (is_forgotten) replicas_.forget(entry.first);
    return is_forgotten;
  });
  take_back_false_queue(now, load);
  if (!budget_.update(load, one_copy(period), period)) meter_.forget_usual_delays();
  // One that is growing fast is already longer than any packet has yet shown.
  const Duration growth = std::max(load.last - std::exchange(last_wait_, load.last), 0ns);
  queue_ = std::min(load.longest, load.last + period / 2) + (growth > kFastGrowth ? growth : 0ns);
  measured_ = now;
  deal_shed_turns(period);
  limited_.insert(load.senders.begin(), load.senders.end());
  // Two senders' waits are no fault of one, so a third need not be heard from the back of the queue first.
  if (budget_.is_port_short() && load.senders.size() > 1) {
    for (const auto& [id, flow] : flows_) limited_.insert({flow.replicas.first, flow.replicas.standby});
  }
  if (!budget_.is_open()) tell_until_ = now + kRetell;
  if (now >= tell_until_) limited_.clear();
}

/// Until it is overtaken, a sender that has become slow looks just like a queue.
void LoadControl::take_back_false_queue(ShowTime now, const LoadSample& load) {
  const auto is_slow = [&](Id sender) { return meter_.is_slow(now, sender); };
  if (std::ranges::any_of(held_up_, is_slow)) budget_ = budget_before_wait_;
  if (held_up_.empty()) budget_before_wait_ = budget_;
  held_up_ = load.standing > LoadMeter::kOvertaken ? load.senders : std::set<Id>{};
  std::erase_if(held_up_, is_slow);
}

void LoadControl::deal_shed_turns(Duration period) {
  bytes_to_shed_ =
      lacks_room() ? bytes_to_shed_ + (1 - budget_.copies()) * one_copy(period) * to_seconds(period) : 0;
  // It ends, since the flow that was heard last is part of the load.
  while (bytes_to_shed_ > 0) {
    const auto next = flows_.upper_bound(last_to_shed_);
    auto& [id, flow] = next != flows_.end() ? *next : *flows_.begin();
    last_to_shed_ = id;
    ++flow.shed_turns;
    bytes_to_shed_ -= is_in_load(flow) ? std::max(flow.frame_bytes(), 1.0) : 0;
  }
}

Duration LoadControl::spacing(ShowTime now, Duration period) const {
  return std::max(queue(now), meter_.last_wait()) +
         (budget_.is_open() ? 0ns : scaled(period, 0.5 / budget_.copies()));
}

bool LoadControl::is_in_load(const Flow& flow) const { return last_arrival_ - flow.heard < kGone; }

double LoadControl::one_copy(Duration period) const {
  double bytes = 1;
  for (const auto& [id, flow] : flows_) bytes += is_in_load(flow) ? flow.frame_bytes() : 0;
  return bytes / to_seconds(period);
}

std::map<Id, Allowances> LoadControl::share_out(ShowTime now) const {
  const double copies = budget_.copies();
  const double pace = std::max(std::min(copies, Allowance::kCatchingUp), copies / 2);
  const bool is_short = budget_.is_port_short();
  const bool is_smooth = budget_.is_smooth() || copies <= Allowance::kCatchingUp;
  const bool is_catching_up = is_full_of_backlog(now);
  std::map<Id, Allowances> allowances;
  for (const auto& [id, flow] : flows_) {
    const auto [first, standby] = flow.replicas;
    // A slow replica still fills the port, so the two change places, if the standby can then keep up.
    const bool is_first_slow = meter_.is_slow(now, first) && pace >= flow.standby_dearer();
    const auto allow = [&, &id = id, &flow = flow](Id replica, bool has_pace, double dearer) {
      if (!limited_.contains(replica)) return;
      const double left = (has_pace ? pace : copies - pace) / (budget_.is_open() ? 1 : dearer);
      const bool is_spare = !has_pace && ((is_short && left < 1) || is_catching_up);
      const double given = is_short ? left : std::max(left, Allowance::kCatchingUp);
      allowances[replica].push_back({id, now, is_spare ? 0 : given, queue(now), flow.shed_turns, is_smooth});
    };
    allow(first, !is_first_slow, 1);
    allow(standby, replicas_.is_standby_needed(id) || is_first_slow, flow.standby_dearer());
  }
  return allowances;
}

}  // namespace framelock
