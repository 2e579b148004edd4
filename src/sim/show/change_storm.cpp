#include "sim/show/change_storm.h"

#include <fmt/format.h>

#include "drill/file/drill_file.h"
#include "sim/show/change_checker.h"
#include "sim/show/sim_cluster.h"

namespace framelock::sim {
namespace {

constexpr Duration kStormLasts = 40s;
constexpr Duration kLongestFault = 15s;
/// After the last fault has ended.
constexpr Duration kRecoversWithin = 15s;
/// A disk is good again once its router has joined and saved. Only one may be bad at a time.
constexpr Duration kDiskMendsWithin = 12s;

/// The five outputs start on the first five cameras, which stay.
const std::vector<std::string> kComeAndGo{"v1/cam6", "v1/cam7", "v1/cam8", "home/out2", "wide/out2", "extra"};

constexpr std::array kLastingAlarms{"schedule_", "start_needs_order", "catalogue_down", "show_",
                                    "camera_removed"};

std::string drill_text(std::uint64_t seed) {
  Chance chance(seed);
  const bool has_one_hub = chance.happens(0.25);
  return fmt::format(R"(seed = {}
    video = {{ mbps = 0.05 }}
    venue = [{{ name = "v1", cameras = 8 }}]
    hub = [{{ name = "a", routers = {} }}, {{ name = "b", routers = {} }}, {{ name = "c", routers = {} }}]
    network = {{ paths = 2, delay_ms = {}, loss = 0 }}
    production = [{{ name = "home", hub = "a", outputs = 2, survive = "router", delay_ms = 400 }},
                  {{ name = "wide", hub = "{}", outputs = 2, survive = "{}", delay_ms = 400 }},
                  {{ name = "extra", hub = "{}", outputs = 1, survive = "router", delay_ms = 400 }}])",
                     seed, has_one_hub ? 4 : 3, has_one_hub ? 0 : 3, has_one_hub ? 0 : 1,
                     5 + chance.below(40), has_one_hub ? "a" : "b", has_one_hub ? "router" : "hub",
                     has_one_hub ? "a" : "b");
}

class ChangeStorm {
 public:
  explicit ChangeStorm(std::uint64_t seed)
      : chance_(~seed), is_calm_(seed % 4 == 0), drill_(drill::parse_drill(drill_text(seed))) {}

  ChangeStormOutcome play() {
    world_.run_for(1s);
    cluster_.start_events();
    every(10ms, 10ms, kForEver, [this] { watch(); });
    if (!found()) return {{"not founded"}};
    const ShowTime began = world_.now();
    const ShowTime ends = began + kStormLasts;
    every(50ms, 400ms, ends, [this] { press(); });
    every(100ms, 3s, ends, [this] { change(); });
    if (!is_calm_) every(500ms, 7s, ends - 5s, [this] { break_something(); });
    world_.run_until(ends);
    world_.run_until(std::max(ends + 5s, mended_at_ + kRecoversWithin));
    check_recovery();
    if (is_calm_) check_no_repeats(began);
    std::ranges::copy(checker_.judge(record_), std::back_inserter(outcome_.complaints));
    for (const std::string& exit : cluster_.exits) outcome_.complaints.push_back("exit: " + exit);
    return outcome_;
  }

 private:
  static constexpr ShowTime kForEver = ShowTime::max();

  Duration between(Duration least, Duration most) { return least + scaled(most - least, chance_.share()); }
  auto pick(const auto& items) {
    return *std::next(items.begin(), static_cast<int>(chance_.below(items.size())));
  }
  void note(const std::string& event) {
    outcome_.story.push_back(fmt::format("{:6.2f} s, frame {}: {}", to_seconds(world_.now() - World::kStart),
                                         drill_.rate.frame_at(world_.now()), event));
  }

  void every(Duration least, Duration most, ShowTime until, const std::function<void()>& job) {
    world_.after(between(least, most), [=, this] {
      if (world_.now() >= until) return;
      job();
      every(least, most, until, job);
    });
  }

  std::vector<Id> nodes_with(Role role) const {
    std::vector<Id> nodes;
    for (const auto& [id, node] : first_->nodes) {
      if (node.role == role) nodes.push_back(id);
    }
    return nodes;
  }

  /// Null unless it is running, on a version of this show.
  Node* node_at(Id id) const {
    Node* node = cluster_.machine(id).node();
    return node != nullptr && node->version() && node->version()->show == first_->id ? node : nullptr;
  }

  void watch() {
    for (const Id router : routers_) {
      const Node* node = node_at(router);
      if (node == nullptr) continue;
      if (const VersionPtr version = node->version(); std::exchange(watched_[router], version) != version)
        checker_.see(*version, cluster_.engineer().read(*version));
      versions_in_use_[router][world_.now()] = node->show().version;
    }
  }

  /// The version that a router ran a second ago, or when it was last seen before that.
  std::uint64_t version_lately(Id router) {
    const auto& versions = versions_in_use_[router];
    const auto after = versions.upper_bound(world_.now() - 1s);
    return after == versions.begin() ? 0 : std::prev(after)->second;
  }

  bool found() {
    bool is_founded = false;
    cluster_.desk(pick(desks_))
        ->apply(cluster_.engineer().first_version().file,
                [&](const ApplyAnswer& answer) { is_founded = answer.result == ApplyResult::kApplied; });
    world_.run_until([&] { return is_founded; }, 20s);
    world_.run_for(4s);
    return is_founded;
  }

  void press() {
    const Id desk_id = pick(desks_);
    auto* desk = dynamic_cast<Desk*>(node_at(desk_id));
    if (desk == nullptr || desk->show().version == 0) return;
    const Output output = pick(desk->show().outputs).second;
    const Production& production = desk->show().productions.at(output.production);
    const Changes changes{{output.id, {pick(desk->show().cameras).first}}};
    const FrameNumber booked = drill_.rate.frame_at(world_.now() + between(200ms, 4s));
    const double kind = chance_.share();
    const Action action = kind < 0.7    ? Action(Take{changes})
                          : kind < 0.85 ? Action(Take{changes, booked, booked, true})
                                        : Action(Lock{output.id, kind < 0.9});
    auto& pressed =
        checker_.presses.emplace_back(ChangeChecker::Pressed{output.id, action, world_.now(), kForever});
    for (const Id router : production.routers)
      pressed.version = std::min(pressed.version, version_lately(router));
    const Press press{.operator_name = "anna",
                      .sender = std::to_string(checker_.presses.size()),
                      .production = production.id,
                      .action = action};
    desk->post([this, desk, press, &pressed](MonoTime now) {
      desk->submit(now, press, [this, &pressed](const Answer& answer) {
        pressed.answer = answer;
        pressed.answered = world_.now();
        outcome_.acknowledged += pressed.is_acknowledged() ? 1 : 0;
      });
    });
  }

  /// The show's file with that one of kComeAndGo added or removed.
  std::string text_toggling(const Show& show, const std::string& toggled) const {
    const auto is_out = [&](const std::string& name) {
      const Id id = id_of(name);
      const bool has_it =
          show.cameras.contains(id) || show.outputs.contains(id) || show.productions.contains(id);
      return std::ranges::count(kComeAndGo, name) > 0 && has_it == (name == toggled);
    };
    drill::Lineup lineup = staging_.opening();
    std::erase_if(lineup.cameras, is_out);
    std::erase_if(lineup.outputs, is_out);
    std::string text = staging_.show_text(lineup);
    if (!is_out("extra")) return text;
    const std::size_t table = text.rfind("[[production]]");
    return text.erase(table, text.find("\n]\n", table) + 3 - table);
  }

  void apply(Node& through, const std::string& toggled, bool is_forced) {
    const VersionPtr version = through.version();
    const std::string text = text_toggling(*cluster_.engineer().read(*version), toggled);
    ShowFile file =
        cluster_.engineer().approve(*version, text, is_forced ? Insistence::kForce : Insistence::kAsk);
    file.approval.by =
        is_forced ? std::string(ChangeChecker::kForcedBy) : std::to_string(checker_.applies.size());
    cluster_.engineer().sign(file);
    const std::string what =
        fmt::format("{}{} after version {}", is_forced ? "forced " : "", toggled, version->number);
    note(fmt::format("{} applies {}", through.self().name, what));
    auto& applied = checker_.applies.emplace_back(ChangeChecker::Applied{file});
    through.apply(file, [this, what, &applied](const ApplyAnswer& answer) {
      applied.answer = answer;
      outcome_.applied += answer.result == ApplyResult::kApplied ? 1 : 0;
      outcome_.refused += answer.result == ApplyResult::kRefused ? 1 : 0;
      constexpr std::array kResults{"unknown", "applied", "refused", "overtaken"};
      note(fmt::format("{}: {} at version {} {}", what, kResults.at(static_cast<int>(answer.result)),
                       answer.version, fmt::join(answer.objections, "; ")));
    });
  }

  void change() {
    if (Node* through = node_at(pick(chance_.happens(0.8) ? desks_ : routers_)))
      apply(*through, pick(kComeAndGo), !is_calm_ && chance_.happens(0.15));
  }

  void stop_for(Id node, Duration lasts, const std::function<void()>& before_start = {}) {
    ++stops_[node];
    cluster_.stop(node);
    world_.after(lasts, [=, this] {
      if (before_start) before_start();
      if (--stops_[node] == 0) cluster_.start(node);
    });
  }

  void spoil_disk(Id router, Duration lasts) {
    Disk& disk = cluster_.disk(router);
    const auto kind = chance_.below(3);
    note(fmt::format("its disk is {}",
                     std::array{"emptied", "put back", "another show's, and then emptied"}.at(kind)));
    stop_for(router, kind == 2 ? 0s : lasts, [=, this, &disk] {
      disk.contents = kind == 1 ? old_disks_[router] : Disk::Contents();
      if (kind != 2) return;
      Version foreign = Engineer(chance_.below(~0ULL), text_toggling(*first_, "extra")).first_version();
      foreign.number = 1000;
      disk.contents = old_disks_[pick(routers_)];
      disk.contents.records.put(std::string(kVersionRecord), encode(foreign));
      world_.after(lasts, [=, this, &disk] { stop_for(router, 0s, [&disk] { disk.contents = {}; }); });
    });
  }

  void break_something() {
    const Duration lasts = between(100ms, chance_.happens(0.5) ? kLongestFault : 2s);
    const Id router = pick(routers_);
    const auto say = [&](std::string_view fault, Id subject) {
      note(fmt::format("{} {} for {:.2f} s", first_->name_of(subject), fault, to_seconds(lasts)));
    };
    const double kind = chance_.share();
    if (kind < 0.3) {
      const Id hub = pick(first_->hub_order);
      say("is cut off", hub);
      world_.impair({.kind = NetworkEvent::Kind::kCut, .lasts = lasts, .site = hub});
    } else if (kind < 0.4) {
      say("is isolated", router);
      world_.impair({.kind = NetworkEvent::Kind::kIsolate, .lasts = lasts, .nodes = {router}});
    } else if (kind < 0.5) {
      say("has a full disk", router);
      ++cluster_.disk(router).full;
      world_.after(lasts, [this, router] { --cluster_.disk(router).full; });
    } else if (kind < 0.6) {
      say("and every other node have no power", router);
      for (const auto& [id, node] : first_->nodes) stop_for(id, between(0s, lasts));
    } else if (kind < 0.8 && world_.now() > mended_at_ + (has_spoilt_disk_ ? kDiskMendsWithin : 0s)) {
      say("is killed", router);
      spoil_disk(router, lasts);
      has_spoilt_disk_ = true;
    } else {
      const Id node = pick(first_->node_order);
      say("is killed", node);
      stop_for(node, lasts);
    }
    mended_at_ = std::max(mended_at_, world_.now() + lasts);
    for (const Id each : routers_) {
      if (node_at(each) != nullptr && chance_.happens(0.3)) old_disks_[each] = cluster_.disk(each).contents;
    }
  }

  void check_recovery() {
    const auto complain = [&](const std::string& text) {
      outcome_.complaints.push_back("no recovery: " + text);
    };
    const Show& show = checker_.newest();
    if (show.proposed) complain("a proposal is still open");
    for (const auto& [id, config] : show.nodes) {
      Node* node = node_at(id);
      if (node == nullptr || node->show().version != show.version)
        complain(config.name + " lacks the newest version");
      if (node == nullptr) continue;
      for (const Alarm& alarm : node->status(cluster_.machine(id).now()).alarms) {
        const auto is_of_kind = [&](std::string_view kind) { return alarm.kind.starts_with(kind); };
        if (std::ranges::any_of(kLastingAlarms, is_of_kind))
          complain(fmt::format("{} has {} for {}", config.name, alarm.kind, alarm.subject));
      }
    }
    for (const auto& [id, output] : show.outputs) {
      const drill::Stream* stream =
          lookup(record_.streams, drill::StreamKey{id, output.deliveries.front().receiver});
      if (stream == nullptr || !stream->rows.back().picture) complain(output.name + " has no picture");
    }
  }

  void check_no_repeats(ShowTime from) {
    for (const auto& [key, stream] : record_.streams) {
      const std::string name = first_->name_of(key.output);
      const auto is_repeat = [&](const drill::Row& row) { return row.at > from && !row.picture; };
      const auto repeat = std::ranges::find_if(stream.rows, is_repeat);
      if (key.handed_on() && (name == "home/out1" || name == "wide/out1") && repeat != stream.rows.end())
        outcome_.complaints.push_back(fmt::format("lost frame: {} of {}", repeat->frame, name));
    }
  }

  Chance chance_;
  bool is_calm_;
  drill::Drill drill_;
  drill::Staging staging_{drill_};
  World world_{staging_.network()};
  drill::Record record_;
  ChangeChecker checker_;
  ChangeStormOutcome outcome_;
  SimCluster cluster_{drill_, staging_, world_, record_, false};
  ShowPtr first_ = cluster_.engineer().read(cluster_.engineer().first_version());
  std::vector<Id> routers_ = nodes_with(Role::kRouter);
  std::vector<Id> desks_ = nodes_with(Role::kDesk);

  std::map<Id, VersionPtr> watched_;
  std::map<Id, std::map<ShowTime, std::uint64_t>> versions_in_use_;
  std::map<Id, int> stops_;
  std::map<Id, Disk::Contents> old_disks_;
  ShowTime mended_at_;
  bool has_spoilt_disk_ = false;
};

}  // namespace

ChangeStormOutcome play_change_storm(std::uint64_t seed) { return ChangeStorm(seed).play(); }

}  // namespace framelock::sim
