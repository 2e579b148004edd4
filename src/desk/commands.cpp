#include "desk/commands.h"

#include <algorithm>
#include "wire/packed.h"

namespace framelock {
namespace {

constexpr Duration kFirstRetry = 100ms;
constexpr Duration kLongestRetry = 500ms;
constexpr Duration kMostJitter = 10ms;
/// Routers stop offering a command this long before the desk gives it up, and lets later ones go ahead.
constexpr Duration kExpiryMargin = 250ms;
/// The weight of the commands that travel together: eight takes, or one of the widest salvos.
constexpr std::size_t kMostInTrain = 72;
/// A turn is a time in microseconds, times this, plus a number that tells desks apart.
constexpr std::uint64_t kTurnsPerMicrosecond = 4096;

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

/// Of the client's own words, since what the desk makes of them changes with its clock and its show file.
std::uint32_t fingerprint_of(const Press& press) {
  Action action = press.action;
  Buffer details;
  if (auto* preview = std::get_if<Preview>(&action); preview != nullptr && !press.salvo.empty())
    preview->changes.clear();
  if (auto* take = std::get_if<Take>(&action)) {
    if (!press.salvo.empty()) take->changes.clear();
    const Duration patience = press.patience.value_or(kUsualPatience);
    if (!take->exact && (take->not_before != 0 || take->not_after != kForever || patience != kUsualPatience))
      details = pack(std::array{take->not_before, take->not_after, patience.count()});
  }
  // A cancel may name no output, and an answer names no production.
  if (std::holds_alternative<Cancel>(action) || std::holds_alternative<CancelAt>(action))
    details = pack(press.production);
  details.insert(details.end(), press.salvo.begin(), press.salvo.end());
  return fingerprint_of(press.operator_name, std::move(action),
                        details.empty() ? 0 : XXH32(details.data(), details.size(), 0));
}

}  // namespace

void DeskCommands::submit(MonoTime now, Press press, Done done) {
  const Id production = press.production;
  const bool may_be_retry = press.sequence.has_value();
  number(now, press);
  const CommandKey key{
      {press.sender, *press.sequence}, fingerprint_of(press), press.pressed_frame.value_or(0)};
  const auto answer_here = [&](Result result, Reason reason) {
    answered_here_.emplace_back(Answer{key, result, reason}, std::move(done));
  };
  // A retry may have been obeyed, even before a reload took its output away.
  if (find_mistake(node_.show(), production, press.action))
    return answer_here(may_be_retry ? Result::kUnknown : Result::kRefused, Reason::kMalformed);
  if (!node_.timebase().locked) return answer_here(Result::kUnknown, Reason::kNoClock);
  const ShowTime time = node_.timebase().show(now);
  const PressTimes times = times_of(node_.show().rate, node_.show().productions.at(production), press,
                                    time - (now - press.arrived.value_or(now)), time);
  // Routers may have to call these `unknown`. But of one that it has just numbered, the desk knows that it
  // has not aired.
  if (!may_be_retry && time > times.expires) return answer_here(Result::kRefused, Reason::kHeldUp);
  if (!may_be_retry && times.pressed > time + kMaxPressAhead)
    return answer_here(Result::kRefused, Reason::kPressedInFuture);
  if (in_flight_.size() >= kMaxCommandsInFlight) return answer_here(Result::kUnknown, Reason::kDeskBusy);

  std::string token_hash = std::move(press.token_hash);
  Command command = make_command(now, std::move(press), key, times);
  if (!may_be_retry && key.dated != 0) command.order.pressed = times.pressed;
  if (!is_well_formed(command)) return answer_here(Result::kRefused, Reason::kMalformed);
  if (std::holds_alternative<Take>(command.action) &&
      std::ranges::count(last_takes_, key, &SeenTake::key) == 0)
    last_takes_.push_back({key, now});
  const std::uint64_t turn = command.order.turn;
  turns_.emplace(key, turn);
  order_.add(node_.show().productions.at(production), command);
  command.order.after = order_.waited_for_by(turn);
  InFlight& flight = in_flight_[turn] = {production,  std::move(command), now + kAnswerTimeout, now,
                                         kFirstRetry, std::move(done),    std::move(token_hash)};
  send(now, flight);
  next_due_ = std::min(next_due_, flight.next_try);
}

void DeskCommands::number(MonoTime now, Press& press) {
  if (press.sequence) return;
  // Microseconds keep their order over a restart of the desk, and fit a JavaScript number.
  const bool is_locked = node_.timebase().locked;
  const bool is_sure = is_locked && node_.is_time_confirmed();
  const ShowTime time = is_locked ? node_.timebase().show(now) : node_.host().wall(now);
  const auto by_clock = static_cast<std::uint64_t>(time.time_since_epoch() / 1us);
  std::uint64_t& last = is_sure ? last_sequence_ : last_unsure_sequence_;
  // Numbers that stayed ahead of a time that was put back would overtake those of the next process.
  if (last > by_clock + kMaxPressAhead / 1us) last = 0;
  press.sequence = last = std::max(last + 1, by_clock);
  press.sender += (is_sure ? "@" : "#") + node_.self().name;
}

Command DeskCommands::make_command(MonoTime now, Press press, const CommandKey& key,
                                   const PressTimes& times) {
  if (auto* take = std::get_if<Take>(&press.action)) take->not_after = times.not_after;
  const ShowTime time = node_.timebase().show(now);
  last_turn_ = std::max(last_turn_ + kTurnsPerMicrosecond,
                        static_cast<std::uint64_t>(time.time_since_epoch() / 1us) * kTurnsPerMicrosecond +
                            static_cast<std::uint64_t>(node_.self().id) % kTurnsPerMicrosecond);
  if (first_turn_ == 0) first_turn_ = last_turn_;
  return {.id = key.id,
          .operator_name = std::move(press.operator_name),
          .pressed = times.leaving,
          .action = std::move(press.action),
          .distant = times.distant,
          .fingerprint = key.fingerprint,
          .dated = key.dated,
          .order = {.turn = last_turn_,
                    .connection = press.connection == 0
                                      ? 0
                                      : XXH64(&press.connection, sizeof press.connection, first_turn_),
                    .expires = time + kAnswerTimeout - kExpiryMargin},
          .patience = times.patience,
          .version = node_.show().version};
}

std::vector<DeskCommands::InFlight*> DeskCommands::train_of(InFlight& flight) {
  std::vector<InFlight*> train;
  std::set<std::uint64_t> wanted{flight.command.order.turn};
  for (std::size_t weight = 0; !wanted.empty() && weight < kMostInTrain;) {
    InFlight& each = in_flight_.at(wanted.extract(std::prev(wanted.end())).value());
    Order& order = each.command.order;
    if (!std::ranges::all_of(order.after, [&](std::uint64_t turn) { return in_flight_.contains(turn); }))
      order.after = order_.waited_for_by(order.turn);
    wanted.insert(order.after.begin(), order.after.end());
    weight += weight_of(each.command);
    train.insert(train.begin(), &each);
  }
  return train;
}

void DeskCommands::send(MonoTime now, InFlight& flight) {
  const Haste haste = flight.interval == kFirstRetry ? Haste::kUrgent : Haste::kRoutine;
  flight.next_try = std::min(now + flight.interval, flight.expires);
  flight.interval = std::min(2 * flight.interval, kLongestRetry);
  const Production* production = lookup(node_.show().productions, flight.production);
  if (production == nullptr) return;
  const auto train = train_of(flight);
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

DeskCommands::Done DeskCommands::land(std::uint64_t turn) {
  InFlight flight = std::move(in_flight_.extract(turn).mapped());
  turns_.erase({key_of(flight.command), turn});
  order_.remove(turn);
  return std::move(flight.done);
}

void DeskCommands::on_answer(const Answer& answer) {
  std::vector<Done> waiting;
  for (auto at = turns_.lower_bound({answer.key, 0}); at != turns_.end() && at->first == answer.key;)
    waiting.push_back(land((at++)->second));
  for (const Done& done : waiting) finish(answer, done);
}

MonoTime DeskCommands::poll(MonoTime now) {
  if (now >= next_due_) {
    next_due_ = kNever;
    for (auto at = in_flight_.begin(); at != in_flight_.end();) {
      auto& [turn, flight] = *at++;
      if (now >= flight.expires) {
        const Answer none{key_of(flight.command), Result::kUnknown, Reason::kNoAnswer};
        answered_here_.emplace_back(none, land(turn));
        continue;
      }
      if (now >= flight.next_try) send(now, flight);
      next_due_ = std::min(next_due_, flight.next_try);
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
