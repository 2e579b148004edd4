#include "sim/show/forced_move_storm.h"

#include <fmt/format.h>

#include "catalogue/state.h"
#include "node/seatings.h"
#include "sim/show/storm_edition.h"
#include "sim/show/storm_splits.h"

namespace framelock::sim {
namespace {

const Id kHome = id_of("home");
const Id kOutput = id_of("home/out1");
/// An ordinary move of both schedules may have to end, and an order that was interrupted be given again.
constexpr Duration kRecoversWithin = 60s;
/// A search is whole only up to 2 s ago, less the delay.
constexpr Duration kSearchLags = 4s;

std::string drill_text(std::uint64_t seed) {
  Chance chance(seed);
  std::string venues = R"({ name = "v1", cameras = 5 })";
  for (std::uint64_t more = chance.below(3); more > 0; --more)
    venues += fmt::format(R"(, {{ name = "v{}", cameras = 1 }})", more + 1);
  return fmt::format(R"(seed = {}
    video = {{ fps = "10", mbps = 0.01 }}
    venue = [{}]
    hub = [{{ name = "a", routers = 3 }}, {{ name = "b", routers = 3 }}]
    network = {{ paths = 1, delay_ms = {}, loss = 0 }}
    production = [{{ name = "home", hub = "a", outputs = 1, survive = "router", delay_ms = 600 }}])",
                     seed, venues, 5 + chance.below(110));
}

class ForcedMoveStorm {
 public:
  explicit ForcedMoveStorm(std::uint64_t seed) : stage_(seed, drill_text(seed)) {}

  ChangeStormOutcome play() {
    stage_.every(10ms, 10ms, ShowTime::max(), [this] { watch_eras(); });
    ShowFile first = pack_show_text(text_for("a"));
    first.show_key = stage_.cluster.engineer().first_version().file.show_key;
    stage_.cluster.engineer().sign(first);
    stage_.cluster.desk(id_of("a/desk"))->apply(first, [](const ApplyAnswer& /*answer*/) {});
    if (recover() && force_onto("b") && stage_.chance.happens(0.3)) force_onto("a");
    for (const std::string& exit : stage_.cluster.exits) complain("exit: " + exit);
    stage_.outcome.counts["simulated seconds"] = (stage_.world.now() - World::kStart) / 1s;
    return stage_.outcome;
  }

 private:
  struct Booking {
    FrameNumber frame = 0;
    ShowTime pressed;
    bool was_acknowledged = false;
    bool was_refused = false;
  };

  void complain(const std::string& complaint) {
    stage_.note(complaint);
    if (stage_.outcome.complaints.size() < 5) stage_.outcome.complaints.push_back(complaint);
  }

  Desk* desk_at(Id id) const {
    auto* desk = dynamic_cast<Desk*>(stage_.node_at(id));
    return desk != nullptr && desk->show().version > 0 ? desk : nullptr;
  }

  std::string text_for(const std::string& hub) const {
    const Routers routers{id_of(hub + "/r1"), id_of(hub + "/r2"), id_of(hub + "/r3")};
    const Edition edition{.lacks = {"extra/out1", "home/out2"},
                          .routers = {{"home", routers}, {"catalogue", routers}}};
    return edition.text(stage_);
  }

  void watch_eras() {
    for (const Id router : stage_.routers) {
      Node* node = stage_.node_at(router);
      if (node == nullptr || node->seatings().of(kHome).era <= latest_.era) continue;
      latest_ = node->seatings().of(kHome);
      recorded_at_ = stage_.world.now();
      stage_.note(fmt::format("era {} is on {}", latest_.era, list_names(*stage_.layout, latest_.routers)));
      if (was_ordered(latest_.era)) ++stage_.outcome.counts["ordered eras"];
    }
  }

  /// Whether it has been talking only to routers that were replaced before that time.
  bool has_been_left_behind(Desk& desk, ShowTime since) const {
    const auto is_in_latest = [&](Id router) { return is_among(latest_.routers, router); };
    return recorded_at_ < since && desk.seatings().of(kHome).era < latest_.era &&
           std::ranges::none_of(desk.show().productions.at(kHome).routers, is_in_latest);
  }

  void submit(Id through, const Press& press, const std::function<void(const Answer&)>& done) {
    Desk* desk = desk_at(through);
    if (desk == nullptr) return;
    const auto hear = [=, this](const Answer& answer) {
      ++stage_.outcome.counts[fmt::format("commands answered {}", to_string(answer.result))];
      // A router that is far away may have given it just before the era began.
      if (answer.result != Result::kUnknown && has_been_left_behind(*desk, stage_.world.now() - 200ms))
        complain(
            fmt::format("replaced routers answer: {} at {}", to_string(answer.result), desk->self().name));
      const auto* take = std::get_if<Take>(&press.action);
      stage_.note(fmt::format("  {} answers the {}: {} {}", desk->self().name,
                              take != nullptr ? fmt::format("booking for {}", take->not_before) : "lock",
                              to_string(answer.result), explain(answer.reason)));
      done(answer);
    };
    desk->post([=](MonoTime now) { desk->submit(now, press, hear); });
  }

  /// Ben's locks have some of Anna's bookings refused. She retries others at any desk.
  void press() {
    const FrameNumber now = stage_.drill.rate.frame_at(stage_.world.now());
    Press press{.operator_name = "ben",
                .sender = std::to_string(++presses_),
                .sequence = 1,
                .pressed_frame = now,
                .production = kHome,
                .action = Lock{kOutput, stage_.chance.happens(0.3)}};
    if (stage_.chance.happens(0.2)) return submit(stage_.pick(stage_.desks), press, [](const Answer&) {});
    Booking& booking = bookings_.emplace_back(Booking{now + 10'000 + 2 * presses_, stage_.world.now()});
    press.operator_name = "anna";
    press.action = Take{{{kOutput, {id_of("v1/cam2")}}}, booking.frame, booking.frame, true};
    const auto hear = [&booking](const Answer& answer) {
      booking.was_acknowledged |= answer.result == Result::kAck;
      booking.was_refused |= answer.result == Result::kRefused;
    };
    submit(stage_.pick(stage_.desks), press, hear);
    if (stage_.chance.happens(0.3))
      stage_.world.after(stage_.between(0s, 3s),
                         [=, this] { submit(stage_.pick(stage_.desks), press, hear); });
  }

  void search() {
    Desk* desk = desk_at(stage_.pick(stage_.desks));
    if (desk == nullptr) return;
    const auto hear = [this, desk, asked = stage_.world.now()](const AsRunResult& result) {
      if (!result.failure.empty()) return;
      ++stage_.outcome.counts["whole searches"];
      if (has_been_left_behind(*desk, asked - kSearchLags))
        complain("replaced routers call the log whole: at " + desk->self().name);
    };
    desk->post([=](MonoTime now) { desk->fetch_as_run(now, {{.most = 10}}, hear); });
  }

  void order(Id through) {
    if (Desk* desk = desk_at(through)) desk->post([desk](MonoTime now) { desk->order_start(now, kHome); });
  }

  /// As `framelock apply --force`, again and again.
  void insist(Id through, const ShowFile& file) {
    Desk* desk = desk_at(through);
    if (desk == nullptr) return;
    if (desk->version()->number > file.approval.follows) order(through);
    if (!is_forced_) {
      desk->apply(
          file, [this](const ApplyAnswer& answer) { is_forced_ |= answer.result == ApplyResult::kApplied; });
    }
  }

  bool force_onto(const std::string& hub) {
    World& world = stage_.world;
    const Id desk = id_of(hub + "/desk");
    const ShowTime mended_at = world.now() + stage_.between(15s, 35s);
    stage_.every(100ms, 500ms, mended_at + 2s, [this] { press(); });
    stage_.every(500ms, 2s, mended_at + 2s, [this] { search(); });
    world.run_for(2s);
    splits_.begin(desk);
    const ShowFile file = stage_.cluster.engineer().approve(*desk_at(desk)->version(), text_for(hub),
                                                            Insistence::kOrderCatalogue);
    is_forced_ = false;
    stage_.every(2s, 5s, mended_at, [=, this] { insist(desk, file); });
    stage_.every(1s, 5s, mended_at, [this] { splits_.shake(); });
    world.run_until(mended_at);
    splits_.mend();
    world.run_for(kAnswerTimeout + 5s);
    stage_.every(2s, 2s, world.now() + 10s, [=, this] {
      if (!is_forced_) insist(desk, file);
    });
    if (!recover()) return false;
    audit();
    return true;
  }

  /// What keeps the show from being well. It gives the orders that alarms ask for.
  std::vector<std::string> troubles() {
    std::vector<std::string> found;
    for (const Id id : stage_.routers) {
      for (const Alarm& alarm : stage_.status_of(id).alarms) {
        const bool asks_for_order = alarm.kind == "start_needs_order" || alarm.kind == "schedule_superseded";
        if (asks_for_order && alarm.subject == "home") order(stage_.pick(stage_.desks));
        if (asks_for_order || (alarm.kind.starts_with("schedule_") && alarm.kind != "schedule_forked"))
          found.push_back(fmt::format("{} has {}", stage_.layout->name_of(id), alarm.kind));
      }
    }
    for (const Id id : stage_.desks) {
      const auto is_acknowledged = std::make_shared<bool>();
      submit(id,
             {.operator_name = "ben", .sender = "ben", .production = kHome, .action = Lock{kOutput, false}},
             [=](const Answer& answer) { *is_acknowledged = answer.result == Result::kAck; });
      stage_.world.run_for(1s);
      const Desk* desk = desk_at(id);
      if (!*is_acknowledged || desk == nullptr) {
        found.push_back(stage_.layout->name_of(id) + " has no ack");
        continue;
      }
      for (const Production& each : {desk->show().productions.at(kHome), catalogue_of(desk->show())}) {
        if (!std::ranges::is_permutation(each.routers, each.wanted))
          found.push_back(each.name + " is moving");
      }
    }
    return found;
  }

  bool recover() {
    const ShowTime limit = stage_.world.now() + kRecoversWithin;
    std::vector<std::string> found = troubles();
    while (!found.empty() && stage_.world.now() < limit) found = troubles();
    for (const std::string& trouble : found) complain("no recovery: " + trouble);
    return found.empty();
  }

  /// An order may lose what came before it, and `refused` speaks only for the era in force.
  void audit() {
    Desk* desk = desk_at(stage_.desks.front());
    const auto views = std::make_shared<std::optional<Views>>();
    desk->post([=](MonoTime now) { desk->watch_all(now, [=](const Views& given) { *views = given; }); });
    stage_.world.run_until([&] { return views->has_value(); }, 5s);
    if (!*views || !(*views)->at(kHome).live) return complain("no recovery: the view is not live");
    const Cuts& cuts = (*views)->at(kHome).view->outputs.at(kOutput).cuts;
    for (const Booking& booking : bookings_) {
      if (booking.pressed <= recorded_at_) continue;
      ++stage_.outcome.counts["bookings audited"];
      if (booking.was_acknowledged && !cuts.contains(booking.frame))
        complain(fmt::format("lost command: the booking for frame {}", booking.frame));
      if (booking.was_refused && cuts.contains(booking.frame))
        complain(
            fmt::format("wrong answer: the booking for frame {} was refused, and stands", booking.frame));
    }
  }

  StormStage stage_;
  StormSplits splits_{stage_};
  Seating latest_;
  ShowTime recorded_at_;
  bool is_forced_ = false;
  FrameNumber presses_ = 0;
  std::deque<Booking> bookings_;
};

}  // namespace

ChangeStormOutcome play_forced_move_storm(std::uint64_t seed) { return ForcedMoveStorm(seed).play(); }

}  // namespace framelock::sim
