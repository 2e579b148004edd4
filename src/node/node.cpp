#include "node/node.h"

#include "node/camera_use.h"
#include "node/own_status.h"
#include "node/reach.h"

namespace framelock {

struct Node::Parts final : Mesh::Owner {
  Parts(Node& whole, NodeSetup made_with)
      : node(whole),
        setup(std::move(made_with)),
        mesh(setup.self, setup.host.random(), setup.keyring, setup.host.port(kControlThread), *this),
        clock(setup.self) {
    clock.recall(setup.last_time);
    use(setup.show);
  }

  void use(const ShowPtr& show) {
    mesh.set_show(show);
    clock.set_show(show);
    setup.show = show;
  }

  /// A packet may have arrived before the last poll, but the role's time never goes back.
  MonoTime advance(MonoTime time) {
    const bool first = !latest;
    latest = std::max(time, latest.value_or(time));
    if (first) node.on_show(*latest);
    return *latest;
  }

  /// A router of only the file that the inquiry is about. It may answer that, and ask a router about an
  /// earlier schedule. It has no say in anything else.
  bool is_stranger(Id peer) const { return inquiry && !setup.show->nodes.contains(peer); }

  void deliver(MonoTime now, const Message& message) override {
    if (is_stranger(message.from)) {
      if (message.topic == Topic::kCameraUse) take_camera_use(now, message);
      if (message.topic == Topic::kSchedule && node.self().role == Role::kRouter)
        node.on_message(now, message);
    } else if (message.topic == Topic::kStatusRequest) {
      node.send(now, message.from, Topic::kStatus, node.status(now));
    } else if (message.topic == Topic::kReachRequest) {
      if (const auto request = decode<ReachRequest>(message.body))
        node.send(now, message.from, Topic::kReach, Reach{*request, reaches(now, request->site)});
    } else if (historian && (message.topic == Topic::kFacts || message.topic == Topic::kHistoryRequest ||
                             message.topic == Topic::kHistory)) {
      historian(now, message);
    } else if (message.topic != Topic::kCameraUse || !take_camera_use(now, message)) {
      node.on_message(now, message);
    }
  }

  /// Links that still seem to be up are watched closely, so that a later answer is soon sure. None is made.
  bool reaches(MonoTime now, Id site) {
    if (site == node.self().site) return true;
    bool is_reached = false;
    for (const auto& [id, peer] : mesh.peers()) {
      if (peer.config == nullptr || peer.config->site != site || peer.config->role == Role::kDesk) continue;
      if (!mesh.health(now, id).up) continue;
      mesh.keep(now, id, Attention::kActive);
      is_reached = true;
    }
    return is_reached;
  }

  /// False if it is for the role.
  bool take_camera_use(MonoTime now, const Message& message) {
    const auto body = decode<CameraUseMessage>(message.body);
    const auto* uses = body ? std::get_if<CameraUses>(&body->what) : nullptr;
    if (uses != nullptr && inquiry) inquiry->on_reply(now, message.from, *body);
    return uses != nullptr || node.self().role != Role::kRouter;
  }

  std::optional<std::uint64_t> file_of(MonoTime now, Id id) {
    const Peer* peer = lookup(mesh.peers(), id);
    return peer != nullptr && mesh.health(now, id).up ? peer->main_run(now)->show_digest : std::nullopt;
  }

  MonoTime poll_inquiry(MonoTime now) {
    const auto due = inquiry ? inquiry->poll(now) : std::nullopt;
    if (!due) {
      inquiry.reset();
      mesh.set_next_show(nullptr);
    }
    return due.value_or(kNever);
  }

  bool has_time() const override { return clock.timebase().locked; }

  std::optional<ClockReport> clock_report(MonoTime now, const NodeConfig& peer) override {
    if (is_stranger(peer.id)) return std::nullopt;
    return clock.report(now, setup.host.wall(now), peer);
  }

  void hear_clock(const NodeConfig& peer, Session session, Path path, const Exchange& exchange,
                  const ClockReport& report) override {
    if (!is_stranger(peer.id)) clock.hear(peer, session, path, exchange, report);
  }

  void update_clock(MonoTime now) {
    if (now < clock_at) return;
    clock.update(now, setup.host.wall(now));
    clock_at = clock.timebase().locked ? mesh.slow_beat_after(now) : beat_after(now);
    timebase.publish(clock.timebase());
    mesh.keep_for_clock(now, clock.probing(now));
  }

  Node& node;
  NodeSetup setup;
  Mesh mesh;
  Clock clock;
  MonoTime clock_at = MonoTime::min();
  std::optional<MonoTime> latest;
  std::optional<RoutersInquiry> inquiry;
  Latest<Timebase> timebase;
  Mailbox<std::function<void(MonoTime)>> jobs;
  std::vector<std::function<void(Status&)>> reporters;
  std::function<void(MonoTime, const Message&)> historian;
};

Node::Node(NodeSetup setup) : parts_(std::make_unique<Parts>(*this, std::move(setup))) {}

Node::~Node() = default;

void Node::receive(MonoTime now, const Batch& batch) {
  const MonoTime latest = parts_->advance(now);
  batch.for_each_packet(
      [&](Bytes packet) { parts_->mesh.receive(latest, now, batch.path, batch.peer, packet); });
}

MonoTime Node::poll(MonoTime now) {
  now = parts_->advance(now);
  parts_->update_clock(now);
  parts_->mesh.poll(now);  // Before the role's work, which would age the probes' timestamps.
  for (const auto& job : parts_->jobs.take()) job(now);
  const MonoTime role_at = on_poll(now);
  const MonoTime inquiry_at = parts_->poll_inquiry(now);
  parts_->mesh.flush(now);
  return std::min({role_at, inquiry_at, parts_->clock_at, parts_->mesh.poll_at()});
}

void Node::post(std::function<void(MonoTime now)> job) {
  parts_->jobs.post(std::move(job));
  host().port(kControlThread).wake();
}

void Node::reload(ShowPtr show) {
  post([this, show = std::move(show)](MonoTime now) {
    parts_->use(show);
    on_show(now);
  });
}

void Node::note_failed_send(Path path, const Address& to, std::errc error) {
  post([=, this](MonoTime now) { parts_->mesh.note_failed_send(now, path, to, error); });
}

void Node::ask_routers(ShowPtr next, Patience patience, std::function<void(const RoutersWord&)> done) {
  post([this, next = std::move(next), patience, done = std::move(done)](MonoTime now) {
    parts_->mesh.set_next_show(next);
    parts_->inquiry.emplace(*this, std::bind_front(&Parts::file_of, parts_.get()), *next, patience, now,
                            done);
  });
}

const Latest<Timebase>& Node::shared_timebase() const { return parts_->timebase; }
Host& Node::host() const { return parts_->setup.host; }
const Keyring& Node::keyring() const { return parts_->setup.keyring; }
const Show& Node::show() const { return *parts_->setup.show; }
const ShowPtr& Node::shared_show() const { return parts_->setup.show; }
const NodeConfig& Node::self() const { return show().nodes.at(parts_->setup.self); }
const Timebase& Node::timebase() const { return parts_->clock.timebase(); }
void Node::confirm_time() { parts_->clock.confirm(); }
bool Node::is_time_confirmed() const { return parts_->clock.is_confirmed(); }

MonoTime Node::slow_beat_after(MonoTime time) const { return parts_->mesh.slow_beat_after(time); }

Status Node::status(MonoTime now) {
  Status status;
  add_clock_status(now, show(), self(), parts_->clock, status);
  add_link_status(now, show(), parts_->mesh, status);
  on_status(now, status);
  for (const auto& reporter : parts_->reporters) reporter(status);
  return status;
}

void Node::add_reporter(std::function<void(Status&)> reporter) {
  parts_->reporters.push_back(std::move(reporter));
}

void Node::set_historian(std::function<void(MonoTime now, const Message&)> historian) {
  parts_->historian = std::move(historian);
}

void Node::keep(MonoTime now, Id peer, Attention attention) { parts_->mesh.keep(now, peer, attention); }

const LinkHealth& Node::link(MonoTime now, Id peer) { return parts_->mesh.health(now, peer); }

void Node::send_bytes(MonoTime now, Id to, Topic topic, Buffer body, Haste haste) {
  parts_->mesh.send(now, to, topic, std::move(body), haste);
}

}  // namespace framelock
