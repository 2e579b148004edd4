#include "sim/show/sim_operators.h"

#include <fmt/core.h>

#include "drill/judge/fallbacks.h"
#include "schedule/fallback.h"

namespace framelock::sim {
namespace {

constexpr double kRetriedShare = 0.3;
/// Some retries come after a cold start.
constexpr double kRetryWithinMs = 5000;
constexpr std::size_t kMaxAuditedCuts = 32'768;

}  // namespace

SimOperators::SimOperators(const drill::Drill& drill, const Show& show, World& world, SimCluster& cluster)
    : drill_(drill),
      show_(show),
      world_(world),
      cluster_(cluster),
      script_(drill::write_script(drill, show)),
      start_(world.now()),
      chance_(drill.seed) {
  for (const drill::Cue& cue : script_.cues) {
    (cue.preview ? previews_ : takes_).push_back(script_.entry(show, cue, start_ + cue.at));
  }
  if (!script_.cues.empty()) world_.at(start_ + script_.cues.front().at, [this] { press(0, 0); });
}

void SimOperators::press(std::size_t cue_index, std::size_t take_index) {
  const drill::Cue& cue = script_.cues[cue_index];
  const drill::Operator& by = script_.operators[cue.by];
  Press press{.operator_name = by.name,
              .sender = by.name,
              .sequence = cue.sequence,
              .pressed_frame = show_.rate.frame_at(world_.now()),
              .patience = drill_.operators.patience,
              .production = cue.production,
              .action = Preview{cue.changes}};
  drill::Switch* entry = cue.preview ? &previews_[cue_index - take_index] : &takes_[take_index++];
  if (!cue.preview) {
    press.action = entry->exact ? Take{cue.changes, *entry->exact, *entry->exact, true} : Take{cue.changes};
    if (chance_.happens(kRetriedShare)) {
      const Id desk = script_.operators[chance_.below(script_.operators.size())].desk;
      world_.after(200ms + from_ms(kRetryWithinMs * chance_.share()),
                   [=, this] { retry(desk, press, entry); });
    }
  }
  std::erase_if(unanswered_, [](const Unanswered& sent) { return sent.wait.expired(); });
  unanswered_.push_back({press, entry, send(by.desk, press, entry)});
  if (++cue_index < script_.cues.size()) {
    world_.at(start_ + script_.cues[cue_index].at, [=, this] { this->press(cue_index, take_index); });
  }
}

/// A client that turns to another desk takes its earlier commands along, or it would overtake them itself.
void SimOperators::retry(Id desk, const Press& press, drill::Switch* entry) {
  for (const Unanswered& earlier : unanswered_) {
    if (!earlier.wait.expired() && earlier.press.sender == press.sender &&
        earlier.press.sequence < press.sequence)
      send(desk, earlier.press, earlier.entry);
  }
  send(desk, press, entry);
}

std::weak_ptr<void> SimOperators::send(Id desk_id, const Press& press, drill::Switch* entry) {
  Desk* desk = cluster_.desk(desk_id);
  if (desk == nullptr) return {};
  // It ends with the callback, which a desk that is killed never calls.
  ++waiting_;
  const std::shared_ptr<void> wait(nullptr, [&waiting = waiting_](void* /*none*/) { --waiting; });
  desk->post([=, this](MonoTime now) {
    desk->submit(now, press, [this, entry, wait](const Answer& answer) { note(*entry, answer); });
  });
  return wait;
}

void SimOperators::note(drill::Switch& entry, const Answer& answer) {
  const FrameNumber frame = answer.result == Result::kAck ? answer.frame : 0;
  if (entry.result == Result::kUnknown) {
    entry.answered = world_.now();
    entry.result = answer.result;
    entry.frame = frame;
    entry.reason = explain(answer.reason);
  } else if (answer.result != Result::kUnknown && (answer.result != entry.result || frame != entry.frame)) {
    mishaps.push_back(fmt::format("{} was answered {} {}, and then {} {}", entry.id(),
                                  to_string(entry.result), entry.frame, to_string(answer.result), frame));
  }
}

void SimOperators::audit() {
  Desk* desk = script_.operators.empty() ? nullptr : cluster_.desk(script_.operators.front().desk);
  if (desk == nullptr) return;
  const FrameNumber until = show_.rate.frame_at(world_.now() - kMaxDelay / 2);
  // A cut is logged once it is committed, which at a long delay is later still.
  for (const auto& [id, production] : show_.productions) {
    const ShowTime logged = show_.rate.capture(until) + production.longest_delay() + 50ms;
    if (logged > world_.now()) world_.run_until(logged);
  }
  const auto left = std::make_shared<std::size_t>(show_.productions.size() + 1);
  desk->post([=, this](MonoTime now) {
    desk->watch_all(now, [=, this](const Views& views) {
      --*left;
      for (const auto& [id, watched] : views) {
        if (!watched.live)
          mishaps.push_back(fmt::format("the view of {} is not live at the end", show_.name_of(id)));
      }
    });
    for (const auto& production : show_.productions) {
      const AsRunQuery whole{.search = {.productions = {production.second.name}}, .most = kMaxAuditedCuts};
      desk->fetch_as_run(now, {whole}, [=, this, id = production.first](const AsRunResult& log) {
        --*left;
        audit_log(id, log.cuts, until);
      });
    }
  });
  world_.run_until([&] { return *left == 0; }, 1min);
}

std::vector<drill::Switch> SimOperators::fallbacks() {
  const auto log = std::make_shared<std::optional<AsRunResult>>();
  for (const auto& [id, node] : show_.nodes) {
    Desk* desk = node.role == Role::kDesk && drill::has_fallbacks(show_) ? cluster_.desk(id) : nullptr;
    if (desk == nullptr || (*log && (*log)->failure.empty())) continue;
    log->reset();
    desk->post([=](MonoTime now) {
      const AsRunQuery query{.search = {.operators = {std::string(kFallbackOperator)}},
                             .most = kMaxAuditedCuts};
      desk->fetch_as_run(now, {query}, [=](const AsRunResult& result) { *log = result; });
    });
    world_.run_until([&] { return log->has_value(); }, 1min);
  }
  std::vector<drill::Switch> fallbacks;
  for (const AsRun& cut : log->value_or(AsRunResult{}).cuts) {
    std::vector<Id> sources;
    std::ranges::transform(cut.cameras(), std::back_inserter(sources), &NameOfTheDay::id);
    fallbacks.push_back(drill::logged_fallback(cut.id, cut.frame(), cut.output.id, sources));
  }
  return fallbacks;
}

void SimOperators::audit_log(Id production, const std::vector<AsRun>& log, FrameNumber until) {
  std::map<std::pair<CommandId, Id>, FrameNumber> logged;
  for (const AsRun& entry : log) logged[{entry.id, entry.output.id}] = entry.frame();
  FrameNumber from = log.size() == kMaxAuditedCuts ? log.front().frame() + 1 : 0;
  // A new disk takes some seconds to be given the log, so only one loss is sure to cost none of it.
  if (cluster_.disk_losses.size() > 1)
    from = std::max(from, show_.rate.frame_at(cluster_.disk_losses.back()));
  for (const drill::Switch& take : takes_) {
    for (const auto& [output, cameras] : take.changes) {
      if (show_.outputs.at(output).production != production) continue;
      const FrameNumber* frame = lookup(logged, std::pair(CommandId{take.sender, take.sequence}, output));
      const bool owed =
          take.result == Result::kAck && take.frame >= from && take.frame <= until &&
          !cluster_.lineup().absent_productions.contains(show_.productions.at(production).name) &&
          std::ranges::count(cluster_.lineup().outputs, show_.name_of(output)) > 0;
      if (frame == nullptr ? owed : take.result != Result::kUnknown && *frame != take.frame) {
        mishaps.push_back(fmt::format("{} was answered {} {}, but the as-run log has it {}", take.id(),
                                      to_string(take.result), take.frame,
                                      frame == nullptr ? "nowhere" : fmt::format("at {}", *frame)));
      }
    }
  }
}

}  // namespace framelock::sim
