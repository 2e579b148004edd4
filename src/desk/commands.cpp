#include "desk/commands.h"

#include <algorithm>

namespace framelock {
namespace {

constexpr Duration kFirstRetry = 100ms;
constexpr Duration kLongestRetry = 500ms;
constexpr Duration kLongestPatience = 24h;
constexpr Duration kMostJitter = 10ms;
/// For a client whose idea of the frame being captured is a little out.
constexpr Duration kPressError = 100ms;

Duration quickest_path(const LinkHealth& link) {
  Duration quickest = link.delay;
  for (const PathHealth& path : link.paths) {
    if (path.up) quickest = std::min(quickest, path.delay);
  }
  return quickest;
}

/// Replicas ask for a cold camera when they get the command, so `router` must allow for the last of them.
/// Those in its own hub share its paths, and get it when it does.
Duration spread(Node& node, MonoTime now, const Production& production, Id router) {
  const Show& show = node.show();
  Duration last{};
  for (const Id other : production.routers) {
    const auto is_made_there = [&](Id output) {
      return std::ranges::count(show.outputs.at(output).replicas, other) > 0;
    };
    if (show.nodes.at(other).site == show.nodes.at(router).site ||
        std::ranges::none_of(production.outputs, is_made_there))
      continue;
    // One that is slower than usual, or out of reach, learns of the command from its peers.
    const Duration usual = show.usual_delay(node.self().site, show.nodes.at(other).site);
    last = std::max(last, std::min(node.link(now, other).delay, usual + kMostJitter));
  }
  return std::max(0ns, last - quickest_path(node.link(now, router)));
}

/// Routers forget what they answered long ago, and would call such a take `unknown`. But one that the desk is
/// to number has never been sent, so the desk knows that it has not aired.
bool is_spent(const Press& press, MonoTime now) {
  const auto* take = std::get_if<Take>(&press.action);
  return take != nullptr && !press.sequence && take->not_before == 0 && take->not_after == kForever &&
         now - press.arrived.value_or(now) > std::max(press.patience, kUsualPatience);
}

}  // namespace

void DeskCommands::submit(MonoTime now, Press press, Done done) {
  const Id production = press.production;
  const bool fits = !find_mistake(node_.show(), production, press.action);
  const auto answer_here = [&](const CommandKey& key, Result result, Reason reason) {
    answered_here_.emplace_back(Answer{key, result, reason}, std::move(done));
  };
  // A numbered command may be a retry of one that was obeyed, even before a reload took its output away.
  const CommandKey unsent{{press.sender, press.sequence.value_or(0)}};
  if (!fits)
    return answer_here(unsent, press.sequence ? Result::kUnknown : Result::kRefused, Reason::kMalformed);
  if (is_spent(press, now)) return answer_here(unsent, Result::kRefused, Reason::kTooLate);
  if (!node_.timebase().locked) return answer_here(unsent, Result::kUnknown, Reason::kNoClock);
  if (in_flight_.size() >= kMaxCommandsInFlight)
    return answer_here(unsent, Result::kUnknown, Reason::kDeskBusy);

  std::string token_hash = std::move(press.token_hash);
  Command command = make_command(now, std::move(press));
  const CommandKey key = key_of(command);
  if (!is_well_formed(command)) return answer_here(key, Result::kRefused, Reason::kMalformed);
  if (std::holds_alternative<Take>(command.action) &&
      std::ranges::count(last_takes_, key, &SeenTake::key) == 0)
    last_takes_.push_back({key, now});
  const auto entry =
      in_flight_.emplace(key, InFlight{production, std::move(command), now + kAnswerTimeout, now, kFirstRetry,
                                       std::move(done), std::move(token_hash)});
  send(now, entry);
  next_due_ = std::min(next_due_, entry->second.next_try);
}

Command DeskCommands::make_command(MonoTime now, Press press) {
  const Rate rate = node_.show().rate;
  const Production& production = node_.show().productions.at(press.production);
  ShowTime pressed = node_.timebase().show(now);
  if (!press.sequence) {
    // Microseconds keep their order over a restart of the desk, and fit a JavaScript number.
    last_sequence_ = std::max<std::uint64_t>(last_sequence_ + 1, pressed.time_since_epoch() / 1us);
    press.sequence = last_sequence_;
    press.sender += "@" + node_.self().name;
  }
  if (press.pressed_frame) {  // Held to the frames that have a capture time.
    pressed =
        rate.capture(std::clamp(*press.pressed_frame, rate.frames_in(1h), rate.frame_at(pressed + 24h)));
  } else if (press.arrived) {
    pressed -= now - *press.arrived;
  }
  const FrameNumber leaving = production.first_due_from(rate, pressed);
  auto* take = std::get_if<Take>(&press.action);
  // Its sender's next take would be refused behind it, and it is not a cut on a frame that was on screen.
  const bool distant =
      take != nullptr && !take->exact &&
      take->not_before >= std::max(production.first_due_from(rate, pressed + kUsualPatience) - 1,
                                   rate.frame_from(pressed + kPressError));
  if (take != nullptr && take->not_after == kForever) {
    const Duration patience = std::clamp(press.patience, 0ns, kLongestPatience);
    take->not_after = take->not_before > leaving
                          ? std::min(kForever, take->not_before + rate.frame_at(ShowTime(patience)))
                          : production.first_due_from(rate, pressed + patience + 1ns) - 1;
  }
  return {{std::move(press.sender), *press.sequence},
          std::move(press.operator_name),
          leaving,
          std::move(press.action),
          distant};
}

void DeskCommands::send(MonoTime now, Flights::iterator entry) {
  InFlight& flight = entry->second;
  const Haste haste = flight.interval == kFirstRetry ? Haste::kUrgent : Haste::kRoutine;
  flight.next_try = std::min(now + flight.interval, flight.expires);
  flight.interval = std::min(2 * flight.interval, kLongestRetry);
  const Production* production = lookup(node_.show().productions, flight.production);
  if (production == nullptr) return;
  const auto train = with_earlier_takes(in_flight_, entry);
  const bool is_in_burst = last_takes_.full() && now - last_takes_.front().at < kBurstSpan;
  for (const Id router : production->routers) {
    Submission submission{production->id, {}, spread(node_, now, *production, router), is_in_burst};
    for (const InFlight* each : train) {
      if (each->token_hash.empty() || tokens_.may_command(now, each->token_hash, router))
        submission.commands.push_back(each->command);
    }
    if (!submission.commands.empty()) node_.send(now, router, Topic::kCommand, submission, haste);
  }
}

void DeskCommands::on_answer(const Answer& answer) {
  std::vector<Done> waiting;
  const auto [first, end] = in_flight_.equal_range(answer.key);
  for (auto flight = first; flight != end; ++flight) waiting.push_back(std::move(flight->second.done));
  in_flight_.erase(first, end);
  for (const Done& done : waiting) finish(answer, done);
}

MonoTime DeskCommands::poll(MonoTime now) {
  if (now >= next_due_) {
    next_due_ = kNever;
    for (auto at = in_flight_.begin(); at != in_flight_.end();) {
      auto& [key, flight] = *at;
      if (now >= flight.expires) {
        answered_here_.emplace_back(Answer{key, Result::kUnknown, Reason::kNoAnswer}, std::move(flight.done));
        at = in_flight_.erase(at);
        continue;
      }
      if (now >= flight.next_try) send(now, at);
      next_due_ = std::min(next_due_, flight.next_try);
      ++at;
    }
    // One pass serves all that fall due close together, or a burst would be read once for each command.
    next_due_ = std::max(next_due_, now + 10ms);
  }
  for (const auto& [answer, done] : std::exchange(answered_here_, {})) finish(answer, done);
  return answered_here_.empty() ? next_due_ : now;
}

void DeskCommands::finish(const Answer& answer, const Done& done) {
  ++answers_[answer.result];
  done(answer);
}

void DeskCommands::add_status(Status& status) const {
  status.add("commands_in_flight", {}, static_cast<double>(in_flight_.size()));
  for (const Result result : {Result::kAck, Result::kRefused, Result::kUnknown}) {
    const auto* count = lookup(answers_, result);
    status.add("answers_total", {{"result", std::string(to_string(result))}},
               count == nullptr ? 0 : static_cast<double>(*count));
  }
}

}  // namespace framelock
