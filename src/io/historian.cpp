#include "io/historian.h"

#include <spdlog/spdlog.h>

#include "incident/blackouts.h"

namespace framelock {
namespace {

/// An alarm outlasts a brief cause by at least this much.
constexpr Duration kAskPeriod = 1s;
constexpr std::size_t kMostBytesOfAll = 32 << 20;
/// A gateway or receiver holds only its own facts, for keepers that it cannot reach.
constexpr std::size_t kMostBytesOfOne = 2 << 20;
constexpr int kLooksForAFetch = kHistoryStep / kAskPeriod;
/// A disk that hangs gives no error, and a show in which nobody cuts writes nothing but its pulse.
constexpr int kLooksForAHungDisk = 5s / kAskPeriod;
/// The pulse of a run whose clock has yet to lock.
constexpr ShowTime kNoPulse = ShowTime::max();

void write_pulse(const PulseFile& file, ShowTime time) {
  try {
    file.write(time);
  } catch (const std::system_error& error) {
    // The store raises the alarm for a disk that fails.
    spdlog::debug("{}", error.what());
  }
}

void log(const std::vector<AlarmLog::Line>& lines) {
  for (const auto& [starts, text] : lines)
    spdlog::log(starts ? spdlog::level::warn : spdlog::level::info, "{}", text);
}

std::filesystem::path folder_of(const Show& show, const NodeConfig& node,
                                const std::filesystem::path& notes) {
  if (!node.store.empty()) return node.store;
  return notes / fmt::format("incidents-{:08x}-{:08x}", static_cast<std::uint32_t>(id_of(show.name)),
                             static_cast<std::uint32_t>(node.id));
}

}  // namespace

Historian::Historian(Node& node, bool follows_crash, const std::filesystem::path& notes)
    : node_(node),
      follows_crash_(follows_crash),
      self_(node.self()),
      show_(node.shared_show()),
      run_(node.host().random()),
      witness_(self_.id, run_, follows_crash),
      facts_(self_.role == Role::kRouter || self_.role == Role::kDesk ? kMostBytesOfAll : kMostBytesOfOne),
      sync_(self_.id, run_, facts_),
      leaps_(self_.id, node.records()),
      folder_(folder_of(*show_, self_, notes)) {
  use_leaps(leaps_.leaps());
  if (self_.role == Role::kRouter) pulse_.emplace(self_.store);
  if (pulse_) last_pulse_ = pulse_->read();
  if (last_pulse_ == kNoPulse) last_pulse_.reset();
  // Or else a crash before the clock locks would be dated from the orderly stop.
  if (pulse_ && !follows_crash && pulse_->read())
    disk_thread_.post([this] { write_pulse(*pulse_, kNoPulse); });
  sync_.set_show(show_);
  node_.set_historian([this](MonoTime now, const Message& message) {
    thread_.post([this, now, message] { on_message(now, message); });
  });
  node_.add_reporter([this](Status& status) { report(status); });
  thread_.every(kAskPeriod, [this] { ask_node(); });
  thread_.start();
  disk_thread_.start();
}

void Historian::stop() {
  thread_.stop();
  disk_thread_.stop();
}

void Historian::report(Status& status) const {
  const auto worst_losses = worst_losses_.get();
  std::ranges::copy(*worst_losses, std::back_inserter(status.metrics));
  if (const auto cause = save_failure_.get(); !cause->empty())
    status.alarm("incidents_unsaved", self_.name, "This node cannot save incidents: " + *cause + '.');
  if (const auto cause = leap_trouble_.get();
      !cause->empty() && std::ranges::count(status.alarms, "host_clock", &Alarm::kind) == 0)
    status.alarm("host_clock", self_.name, *cause);
  if (looks_at_pulse_ >= kLooksForAHungDisk &&
      std::ranges::count(status.alarms, "store_failing", &Alarm::kind) == 0) {
    // The subject is the store's own, so that it is one alarm whichever of the two raises it.
    status.alarm("store_failing", (self_.store / "schedule.db").string(),
                 "A write has not ended, so the disk may have hung. Until it ends, answers rest on the other "
                 "two disks.");
  }
}

void Historian::ask_node() {
  follow_fetches();
  if (std::exchange(is_asking_, true)) return;
  node_.post([this](MonoTime now) {
    Look look{now, node_.timebase(), node_.shared_show(), node_.status(now)};
    if (!look.time.locked) look.time = {.mono_origin = now, .show_origin = node_.host().wall(now)};
    thread_.post([this, look = std::move(look)] {
      is_asking_ = false;
      follow(look);
    });
  });
}

void Historian::follow(const Look& look) {
  if (std::exchange(show_, look.show) != look.show) sync_.set_show(show_);
  log(alarms_.follow(look.now, look.status.alarms));
  history_.add(look.now, look.status);
  worst_losses_.publish(history_.worst_losses());
  for (Fact& fact : witness_.follow(look.now, look.time, *show_, look.status)) facts_.add(std::move(fact));
  if (pulse_) note_pulse(look);
  if (look.time.locked || !show_->nodes.at(self_.id).timekeeper) follow_leaps(look);
  if (look.time.locked) facts_.expire(look.time.show(look.now));
  for (const auto& [reader, page] : sync_.poll()) send(reader, Topic::kFacts, encode(page));
  if (self_.role == Role::kDesk)
    known_.publish({facts_.recent(look.time.show(look.now)), sync_.is_complete(look.now)});
  if (sync_.is_keeper(self_.id) && look.time.locked) log_incidents(look.time.show(look.now));
  save_facts();
}

void Historian::note_pulse(const Look& look) {
  if (!started_) started_ = look.now - kAskPeriod;
  if (!look.time.locked) return;
  if (const auto last = std::exchange(last_pulse_, {})) {
    const Fact outage = own_outage(*show_, show_->nodes.at(self_.id), run_, *last, look.time.show(*started_));
    facts_.add(follows_crash_ ? outage : as_orderly_stop(outage));
  }
  if (std::exchange(is_noting_, true)) {
    ++looks_at_pulse_;
    return;
  }
  disk_thread_.post([this, now = look.time.show(look.now)] {
    write_pulse(*pulse_, now);
    thread_.post([this] {
      is_noting_ = false;
      looks_at_pulse_ = 0;
    });
  });
}

void Historian::follow_leaps(const Look& look) {
  for (const Id timekeeper : leaps_.follow(*show_, look.time.show(look.now), read_host_utc()))
    send(timekeeper, Topic::kLeaps, encode(LeapMessage()));
  use_leaps(leaps_.leaps());
  leap_trouble_.publish(leaps_.trouble());
}

void Historian::on_leaps(Id from, const LeapMessage& message) {
  if (message) {
    leaps_.hear(from, *message);
    use_leaps(leaps_.leaps());
  } else if (const LeapMessage report = leaps_.report()) {
    send(from, Topic::kLeaps, encode(report));
  }
}

void Historian::log_incidents(ShowTime now) {
  if (!incidents_) incidents_.emplace(now);
  log(incidents_->follow(now, facts_.all()));
}

void Historian::save_facts() {
  if (is_saving_) return;
  Facts changed;
  for (const auto& [revision, entry] : facts_.after(saved_)) {
    if (self_.role == Role::kRouter || entry.fact->id.node == self_.id) changed.push_back(entry.fact);
  }
  is_saving_ = true;
  disk_thread_.post([this, changed = std::move(changed), forgotten = facts_.take_forgotten(),
                     revision = facts_.revision()] {
    std::error_code told_by_the_save;
    if (std::filesystem::create_directories(folder_, told_by_the_save))
      std::filesystem::permissions(folder_, std::filesystem::perms::owner_all, told_by_the_save);
    thread_.post([this, revision, outcome = file_.save(changed, forgotten)]() mutable {
      is_saving_ = false;
      save_failure_.publish(outcome.failure);
      if (outcome.failure.empty()) saved_ = revision;
      if (outcome.is_new) saved_ = 0;
      for (Fact& fact : outcome.found) facts_.add(std::move(fact));
    });
  });
}

void Historian::fetch_history(Id node, std::string peer, HistoryDone done) {
  thread_.post([this, node, peer = std::move(peer), done = std::move(done)] {
    const auto [at, is_new] = fetches_.try_emplace({node, peer});
    if (at->second.history) return done(at->second.history);
    at->second.waiting.push_back(done);
    if (is_new) send(node, Topic::kHistoryRequest, encode(peer));
  });
}

void Historian::follow_fetches() {
  for (auto at = fetches_.begin(); at != fetches_.end();) {
    auto& [link, fetch] = *at;
    if (++fetch.looks <= kLooksForAFetch) {
      if (!fetch.history) send(link.first, Topic::kHistoryRequest, encode(link.second));
      ++at;
    } else {
      for (const HistoryDone& done : fetch.waiting) done(nullptr);
      at = fetches_.erase(at);
    }
  }
}

void Historian::on_message(MonoTime now, const Message& message) {
  if (message.topic == Topic::kFacts) {
    auto body = decode<FactMessage>(message.body);
    if (const auto reply = body ? sync_.on_message(now, message.from, *std::move(body)) : std::nullopt)
      send(message.from, Topic::kFacts, encode(*reply));
  } else if (message.topic == Topic::kLeaps) {
    if (const auto body = decode<LeapMessage>(message.body)) on_leaps(message.from, *body);
  } else if (message.topic == Topic::kHistoryRequest) {
    if (const auto peer = decode<std::string>(message.body))
      send(message.from, Topic::kHistory, encode(history_.of(now, *peer)));
  } else if (auto history = decode<LinkHistory>(message.body)) {
    on_history(message.from, *std::move(history));
  }
}

void Historian::on_history(Id from, LinkHistory history) {
  Fetch* fetch = lookup(fetches_, std::pair(from, history.peer));
  if (fetch == nullptr || fetch->history || history.paths.size() > kMaxPaths + 1) return;
  fetch->history = std::make_shared<const LinkHistory>(std::move(history));
  for (const HistoryDone& done : std::exchange(fetch->waiting, {})) done(fetch->history);
}

void Historian::send(Id to, Topic topic, Buffer body) {
  // A desk hears of a node's facts from the keepers, so no link is made just to tell it.
  const bool needs_link = topic == Topic::kHistoryRequest || sync_.is_keeper(to);
  node_.post([this, to, topic, needs_link, body = std::move(body)](MonoTime now) {
    if (to == self_.id) return thread_.post([=, this] { on_message(now, {to, topic, body}); });
    if (node_.link(now, to).up) {
      node_.send_bytes(now, to, topic, body, Haste::kRoutine);
    } else if (needs_link) {
      node_.keep(now, to, Attention::kIdle);
    }
  });
}

}  // namespace framelock
