// A simulated show whose nodes have links and a clock, and no role.
#pragma once

#include "show/shows.h"
#include "sim/world.h"

namespace framelock {

/// Keeps the links that it is told to, and the messages that it gets.
class BareNode final : public Node {
 public:
  using Node::Node;

  Actor& worker(int /*index*/) override { return idle_worker_; }

  std::vector<Id> idle;
  std::vector<Id> steady;
  std::vector<Id> active;
  std::vector<Message> inbox;
  int turns = 0;

 private:
  struct IdleWorker final : Actor {
    void receive(MonoTime /*now*/, const Batch& /*batch*/) override {}
    MonoTime poll(MonoTime /*now*/) override { return kNever; }
  };

  void on_show(MonoTime /*now*/) override { keep_at_ = MonoTime::min(); }
  void on_message(MonoTime /*now*/, const Message& message) override { inbox.push_back(message); }
  void on_status(MonoTime /*now*/, Status& /*status*/) override {}
  MonoTime on_poll(MonoTime now) override {
    ++turns;
    if (now < keep_at_) return keep_at_;
    for (const Id peer : idle) keep(now, peer, Attention::kIdle);
    for (const Id peer : steady) keep(now, peer, Attention::kSteady);
    for (const Id peer : active) keep(now, peer, Attention::kActive);
    return keep_at_ = now + 100ms;
  }

  IdleWorker idle_worker_;
  MonoTime keep_at_;
};

/// The jitter and loss of a drill's links.
inline constexpr LinkSettings kRough{.jitter = 5ms, .loss = 0.005, .loss_burst = 4};

/// Two venues and three hubs, with paths of 20, 40, 60 and 80 ms between any two.
inline std::string rig_show() { return three_hub_show() + "[network]\ndelay_ms = [20, 40, 60, 80]\n"; }

class Rig {
 public:
  explicit Rig(const std::string& text = rig_show(), const LinkSettings& like = {}, std::uint64_t seed = 1)
      : show(parse_show(text)), world(sim::usual_network(*show, seed, like)) {
    for (const auto& [id, config] : show->nodes) world.add_machine(config);
  }

  sim::Machine& machine(std::string_view name) { return world.machine(id_of(name)); }
  BareNode& node(std::string_view name) { return dynamic_cast<BareNode&>(*machine(name).node()); }
  BareNode& start(std::string_view name) { return machine(name).start<BareNode>(show); }
  /// The machines of a site, or all of them.
  std::vector<sim::Machine*> machines(std::string_view site = "") {
    std::vector<sim::Machine*> found;
    for (sim::Machine& each : world.machines()) {
      if (site.empty() || each.config().site == id_of(site)) found.push_back(&each);
    }
    return found;
  }
  void start_site(std::string_view site = "") {
    for (sim::Machine* each : machines(site)) each->start<BareNode>(show);
  }

  LinkHealth link(std::string_view from, std::string_view to) {
    return node(from).link(machine(from).now(), id_of(to));
  }
  void send(std::string_view from, std::string_view to, Topic topic, Buffer body = {1, 2, 3},
            Haste haste = Haste::kUrgent) {
    Node& sender = node(from);
    sender.post([&sender, id = id_of(to), topic, body = std::move(body), haste](MonoTime now) {
      sender.send_bytes(now, id, topic, body, haste);
    });
  }

  Status status(std::string_view name) { return machine(name).node()->status(machine(name).now()); }
  double metric(std::string_view name, std::string_view metric, const Labels& labels = {}) {
    for (const Metric& each : status(name).metrics) {
      if (each.name == metric && each.labels == labels) return each.value;
    }
    return std::numeric_limits<double>::quiet_NaN();
  }
  double dropped(std::string_view name, const std::string& reason) {
    return metric(name, "control_packets_dropped_total", {{"reason", reason}});
  }
  /// The texts of a node's alarms of one kind, or of any.
  std::string alarms(std::string_view name, std::string_view kind = "") {
    std::string texts;
    for (const Alarm& alarm : status(name).alarms) {
      if (kind.empty() || alarm.kind == kind) texts += alarm.text;
    }
    return texts;
  }

  ShowPtr show;
  sim::World world;
};

}  // namespace framelock
