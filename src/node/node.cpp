#include "node/node.h"

#include <list>

#include "node/founding_call.h"
#include "node/join.h"
#include "node/own_status.h"
#include "node/reach.h"
#include "node/seatings.h"
#include "node/time_note.h"
#include "node/versions.h"
#include "node/voter.h"

namespace framelock {

struct Node::Parts final : Mesh::Owner {
  Parts(Node& whole, NodeSetup made_with)
      : node(whole),
        setup(std::move(made_with)),
        mesh(setup.self, setup.host.random(), setup.keyring, setup.host.port(kControlThread), *this),
        clock(setup.self),
        time_note(setup.records),
        versions(whole, setup.records),
        seatings(whole, setup.records),
        voter(whole, setup.records) {
    if (const auto earlier = time_note.read()) clock.recall(*earlier);
    versions.show_key = setup.show_key;
    use(setup.show);
  }

  void use(const ShowPtr& file) {
    seatings.on_file(file);
    lay_seats_over_file();
  }

  void lay_seats_over_file() {
    const ShowPtr show = seatings.take_show();
    mesh.set_show(show);
    clock.set_show(show);
    setup.show = show;
    config = &show->nodes.at(setup.self);
  }

  /// A packet may have arrived before the last poll, but the role's time never goes back.
  MonoTime advance(MonoTime time) {
    const bool first = !latest;
    latest = std::max(time, latest.value_or(time));
    if (first) tell_versions(*latest);
    if (first) voter.on_file();
    if (first) node.on_show(*latest);
    return *latest;
  }

  void deliver(MonoTime now, const Message& message) override {
    if (now < versions.edit_awaited_until &&
        (message.topic == Topic::kWatch || message.topic == Topic::kCommand))
      return;
    if (message.topic == Topic::kStatusRequest) {
      node.send(now, message.from, Topic::kStatus, node.status(now));
    } else if (message.topic == Topic::kReachRequest) {
      if (const auto request = decode<ReachRequest>(message.body))
        node.send(now, message.from, Topic::kReach, reach(now, *request));
    } else if (historian && (message.topic == Topic::kFacts || message.topic == Topic::kHistoryRequest ||
                             message.topic == Topic::kHistory || message.topic == Topic::kLeaps)) {
      historian(now, message);
    } else if (message.topic == Topic::kVersionRequest || message.topic == Topic::kVersion) {
      bad_messages += versions.on_message(now, message) ? 0 : 1;
    } else if (message.topic == Topic::kPartRequest || message.topic == Topic::kPart) {
      bad_messages += versions.parts().on_message(now, message) ? 0 : 1;
    } else if (message.topic == Topic::kSeatingsRequest || message.topic == Topic::kSeatings) {
      bad_messages += seatings.on_message(now, message) ? 0 : 1;
    } else if (message.topic == Topic::kVoteRequest) {
      bad_messages += voter.on_request(now, message) ? 0 : 1;
    } else if (message.topic == Topic::kApplyAnswer) {
      tell_all<ApplyReply>(now, appliers, message);
    } else if (message.topic == Topic::kFoundingAnswer) {
      tell_all<FoundingReply>(now, founding_calls, message);
    } else {
      if (message.topic == Topic::kAdoption) tell_all<AdoptionReply>(now, appliers, message);
      if (node.self().role == Role::kRouter || !is_about_versions(message.topic))
        node.on_message(now, message);
    }
  }

  static bool is_about_versions(Topic topic) {
    return topic == Topic::kApply || topic == Topic::kFounding || topic == Topic::kEraRequest ||
           topic == Topic::kEra || topic == Topic::kAdoptionRequest || topic == Topic::kAdoption ||
           topic == Topic::kSeatCall || topic == Topic::kSeatAnswer || topic == Topic::kVotes;
  }

  template <class Reply>
  static void tell_all(MonoTime now, auto& calls, const Message& message) {
    if (const auto reply = decode<Reply>(message.body)) {
      for (auto& call : calls) call.hear(now, message.from, *reply);
    }
  }

  /// Links that still seem to be up are watched closely, so that a later answer is soon sure. None is made.
  Reach reach(MonoTime now, const ReachRequest& request) {
    const Id site = request.site;
    Reach answer{request, site == node.self().site};
    for (const auto& [id, peer] : mesh.peers()) {
      if (peer.config == nullptr || peer.config->site != site || peer.config->role == Role::kDesk) continue;
      if (!mesh.health(now, id).up) continue;
      mesh.keep(now, id, Attention::kActive);
      answer.is_reached = true;
      if (peer.config->role == Role::kReceiver) answer.receivers.push_back(id);
    }
    return answer;
  }

  MonoTime poll_versions(MonoTime now) {
    MonoTime wake = kNever;
    const auto has_ended = [&](auto& call) {
      const auto due = call.poll(now);
      wake = std::min(wake, due.value_or(kNever));
      return !due;
    };
    appliers.remove_if(has_ended);
    founding_calls.remove_if(has_ended);
    return std::min(wake, versions.poll(now));
  }

  void tell_versions(MonoTime now) {
    mesh.tell_versions(now, {versions.published_number(), setup.show->version,
                             static_cast<std::uint32_t>(setup.show->digest), seatings.digest(),
                             versions.is_taking_newer(now)});
  }

  void hear_of_newer_version(const NodeConfig& peer) override {
    // Numbers are not signed, so a gateway's or a receiver's word is not enough.
    if (peer.is_router_or_desk()) versions.hear_of_newer(peer.id);
  }

  void hear_of_seats(MonoTime now, const NodeConfig& peer, std::uint32_t digest) override {
    seatings.hear_digest(now, peer, digest);
  }

  /// Any later version is on two of the catalogue's three routers.
  bool has_latest_version(MonoTime now) const {
    const std::uint64_t own = versions.published_number();
    int heard = 0;
    for (const Id router : setup.show->catalogue) {
      const bool is_self = router == setup.self;
      if (!is_self && !node.link(now, router).up) continue;
      if ((is_self ? versions.newest().number : node.link(now, router).versions.held) > own) return false;
      ++heard;
    }
    return heard >= 2;
  }

  void answer_join(MonoTime now, const Batch& from, Bytes request) {
    if (!joins) joins.emplace(setup.self, setup.keyring, setup.host.random());
    if (const auto answer = joins->answer(*setup.show, node.version(), request, has_latest_version(now)))
      setup.host.port(kControlThread).send({from.path, from.peer, *answer, answer->size()});
  }

  bool has_time() const override { return clock.timebase().locked; }

  std::optional<ClockReport> clock_report(MonoTime now, const NodeConfig& peer) override {
    return clock.report(now, setup.host.wall(now), peer);
  }

  void hear_clock(const NodeConfig& peer, Session session, Path path, const Exchange& exchange,
                  const ClockReport& report) override {
    clock.hear(peer, session, path, exchange, report);
  }

  void update_clock(MonoTime now) {
    if (now < clock_at) return;
    clock.update(now, setup.host.wall(now));
    clock_at = clock.timebase().locked ? mesh.slow_beat_after(now) : beat_after(now);
    timebase.publish(clock.timebase());
    if (clock.is_proven()) time_note.follow(clock.timebase());
    mesh.keep_for_clock(now, clock.probing(now));
  }

  Node& node;
  NodeSetup setup;
  const NodeConfig* config = nullptr;  ///< Its own, in that show.
  Mesh mesh;
  Clock clock;
  TimeNote time_note;
  MonoTime clock_at = MonoTime::min();
  std::optional<MonoTime> latest;
  Versions versions;
  Seatings seatings;
  Voter voter;
  std::list<Applier> appliers;
  std::list<FoundingCall> founding_calls;
  std::uint64_t bad_messages = 0;
  std::optional<JoinServer> joins;
  Latest<Timebase> timebase;
  Mailbox<std::function<void(MonoTime)>> jobs;
  std::vector<std::function<void(Status&)>> reporters;
  std::function<void(MonoTime, const Message&)> historian;
};

Node::Node(NodeSetup setup) : parts_(std::make_unique<Parts>(*this, std::move(setup))) {}

Node::~Node() = default;

void Node::receive(MonoTime now, const Batch& batch) {
  const MonoTime latest = parts_->advance(now);
  batch.for_each_packet([&](Bytes packet) {
    if (is_join_packet(packet) && self().role == Role::kRouter)
      return parts_->answer_join(now, batch, packet);
    if (is_join_packet(packet) && !parts_->founding_calls.empty()) {
      for (FoundingCall& call : parts_->founding_calls) call.hear_stranger(packet);
      return;
    }
    parts_->mesh.receive(latest, now, batch.path, batch.peer, packet);
  });
}

MonoTime Node::poll(MonoTime now) {
  now = parts_->advance(now);
  parts_->update_clock(now);
  parts_->mesh.poll(now);  // Before the role's work, which would age the probes' timestamps.
  for (const auto& job : parts_->jobs.take()) job(now);
  if (parts_->seatings.have_moved()) {
    parts_->lay_seats_over_file();
    on_show(now);
  }
  const MonoTime role_at = on_poll(now);
  parts_->seatings.poll(now);
  parts_->voter.poll(now);
  const MonoTime versions_at = parts_->poll_versions(now);
  parts_->tell_versions(now);
  parts_->mesh.flush(now);
  if (parts_->seatings.have_moved()) return now;
  return std::min({role_at, versions_at, parts_->clock_at, parts_->mesh.poll_at()});
}

void Node::post(std::function<void(MonoTime now)> job) {
  parts_->jobs.post(std::move(job));
  host().port(kControlThread).wake();
}

void Node::reload(ShowPtr show) {
  post([this, show = std::move(show)](MonoTime now) {
    parts_->use(show);
    parts_->voter.on_file();
    on_show(now);
  });
}

void Node::note_failed_send(Path path, const Address& to, std::errc error) {
  post([=, this](MonoTime now) { parts_->mesh.note_failed_send(now, path, to, error); });
}

void Node::apply(ShowFile file, std::function<void(const ApplyAnswer&)> done) {
  Pins pins = file.pins;
  ShowPtr ordered;
  if (file.approval.orders_catalogue && !why_unreadable(file, LocalSettings{}.origin))
    ordered = read_show({.file = {.text = file.text, .hosts = file.hosts, .pins = pins}});
  framelock::Parts held;
  FileListing listing = take_apart(std::move(file), held);
  post([this, ordered, pins = std::move(pins), listing = std::move(listing), held = std::move(held),
        done = std::move(done)](MonoTime now) {
    if (begins_catalogue(listing.approval)) {
      parts_->founding_calls.emplace_back(*this, now, pins.catalogue, listing, held, done);
      if (ordered && versions().is_signed(listing))
        parts_->founding_calls.back().look_for_strangers(*ordered);
    } else if (auto losses = seatings().lost_by(pins, listing.approval);
               !losses.empty() && is_approved(listing, show().id, show_key())) {
      done({ApplyResult::kRefused, show().version, std::move(losses)});
    } else {
      parts_->appliers.emplace_back(*this, now, listing, held, done);
    }
  });
}

VersionPtr Node::version() const { return parts_->versions.published(); }
Versions& Node::versions() { return parts_->versions; }
Seatings& Node::seatings() { return parts_->seatings; }

void Node::set_on_version(std::function<void(VersionPtr)> on_version) {
  parts_->versions.on_version = std::move(on_version);
}

const Latest<Timebase>& Node::shared_timebase() const { return parts_->timebase; }
Host& Node::host() const { return parts_->setup.host; }
Records& Node::records() const { return parts_->setup.records; }
const Keyring& Node::keyring() const { return parts_->setup.keyring; }
const PublicKey& Node::show_key() const { return parts_->versions.show_key; }
const Show& Node::show() const { return *parts_->setup.show; }
const ShowPtr& Node::shared_show() const { return parts_->setup.show; }
const NodeConfig& Node::self() const { return *parts_->config; }
const Timebase& Node::timebase() const { return parts_->clock.timebase(); }
void Node::confirm_time() { parts_->clock.confirm(); }
bool Node::is_time_confirmed() const { return parts_->clock.is_confirmed(); }

MonoTime Node::slow_beat_after(MonoTime time) const { return parts_->mesh.slow_beat_after(time); }

Status Node::status(MonoTime now) {
  Status status;
  add_clock_status(now, show(), self(), parts_->clock, status);
  add_link_status(now, show(), parts_->mesh, status);
  parts_->versions.add_status(now, status);
  status.add("malformed_messages_total", {{"part", "versions"}}, static_cast<double>(parts_->bad_messages));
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

void Node::call_bytes(MonoTime now, Id to, Topic topic, Buffer body) {
  if (to == self().id) {
    return post([this, message = Message{to, topic, std::move(body)}](MonoTime then) {
      parts_->deliver(then, message);
    });
  }
  keep(now, to, Attention::kSteady);
  send_bytes(now, to, topic, std::move(body), Haste::kPrompt);
}

void Node::send_bytes(MonoTime now, Id to, Topic topic, Buffer body, Haste haste) {
  parts_->mesh.send(now, to, topic, std::move(body), haste);
}

}  // namespace framelock
