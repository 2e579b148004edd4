#include "desk/commands.h"

#include <algorithm>

#include "catalogue/era.h"
#include "node/seatings.h"
#include "show/sources.h"
#include "wire/packed.h"

namespace framelock {
namespace {

constexpr Duration kFirstRetry = 100ms;
constexpr Duration kLongestRetry = 500ms;
/// Routers send an answer unasked, so this is only for one that was lost.
constexpr Duration kRetryOfDecided = 1s;
/// Retries that fall due this close together share packets.
constexpr Duration kBetweenRetries = 10ms;
/// Routers answer a dated retry for 65 s.
constexpr Duration kRetriedFor = 70s;
constexpr std::size_t kMostUnsettled = 100'000;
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
  if (press.only_own) details = pack(press.only_own);
  details.insert(details.end(), press.salvo.begin(), press.salvo.end());
  return fingerprint_of(press.operator_name, std::move(action),
                        details.empty() ? 0 : XXH32(details.data(), details.size(), 0));
}

/// Tells the routers of the followers that a command may move. A take lists them among its changes, so that
/// they are held and kept in order as its own outputs are. The state machine decides which of them go along.
void list_followers(const Show& show, Command& command) {
  if (const auto* lock = std::get_if<Lock>(&command.action)) {
    if (const Id leader = show.outputs.at(lock->output).leader; leader != Id{})
      command.leaders[lock->output] = leader;
  }
  auto* take = std::get_if<Take>(&command.action);
  if (take == nullptr) return;
  for (const auto& [id, sources] : take->changes) {
    const Output& leader = show.outputs.at(id);
    const std::span<const Id> pictures = cameras_in(leader, sources);
    if (!pictures.empty() && std::ranges::count(pictures, kNotNamed) == std::ssize(pictures)) continue;
    for (const Id follower : leader.followers) {
      command.leaders[follower] = id;
      if (!take->changes.try_emplace(follower, pictures.begin(), pictures.end()).second)
        command.named_followers.insert(follower);
    }
  }
}

/// The sender's name, less any desk's. A retry may have that already, from the answer to its first try.
std::string client_name(const Press& press) {
  // A desk's name has a slash, and a client's own word has none.
  const std::size_t slash = press.sender.rfind('/');
  const std::size_t mark = press.sender.find_last_of("@#", slash);
  const bool has_desk =
      slash != std::string::npos && mark != std::string::npos && mark >= press.operator_name.size();
  return has_desk ? press.sender.substr(0, mark) : press.sender;
}

}  // namespace

void DeskCommands::submit(MonoTime now, Press press, Done done) {
  const Id production = press.production;
  const bool may_be_retry = press.sequence.has_value();
  const std::string client = client_name(press);
  number(now, press);
  const CommandKey key{
      {press.sender, *press.sequence}, fingerprint_of(press), press.pressed_frame.value_or(0)};
  const auto answer_here = [&](Result result, Reason reason) {
    answered_here_.emplace_back(Answer{key, result, reason}, std::move(done));
  };
  // A retry may have been obeyed before a new show file took its camera or output away. The routers know.
  const bool is_misfit = press.only_asks || find_mistake(node_.show(), production, press.action).has_value();
  if (is_misfit && (!may_be_retry || !node_.show().productions.contains(production)))
    return answer_here(may_be_retry ? Result::kUnknown : Result::kRefused, Reason::kMalformed);
  if (!node_.timebase().locked) return answer_here(Result::kUnknown, Reason::kNoClock);
  const ShowTime time = node_.timebase().show(now);
  const PressTimes times = times_of(node_.show().rate, node_.show().productions.at(production), press,
                                    time - (now - press.arrived.value_or(now)), time);
  // Routers may have to call these `unknown`. But of one that it has just numbered, the desk knows that it
  // has not aired.
  const bool has_expired = time > times.expires;
  if (!may_be_retry && has_expired) return answer_here(Result::kRefused, Reason::kHeldUp);
  if (!may_be_retry && times.pressed > time + kMaxPressAhead)
    return answer_here(Result::kRefused, Reason::kPressedInFuture);
  if (in_flight_.size() >= kMaxCommandsInFlight) return answer_here(Result::kUnknown, Reason::kDeskBusy);

  std::string token_hash = std::move(press.token_hash);
  Command command = make_command(now, std::move(press), key, times);
  command.is_misfit = is_misfit;
  if (!is_misfit) list_followers(node_.show(), command);
  if (key.dated != 0) command.order.pressed = times.pressed;
  command.order.is_numbered_by_client = client == key.id.sender;
  if (client != key.id.sender) command.order.client = hash_of_sender(client);
  if (!is_well_formed(command)) return answer_here(Result::kRefused, Reason::kMalformed);
  const std::uint64_t turn = command.order.turn;
  turns_.emplace(key, turn);
  if (has_expired || is_misfit) {
    // Only the routers know if an earlier try was obeyed. This one can change nothing, so it needs no order.
    command.patience = kNoPatience;
  } else {
    if (std::holds_alternative<Take>(command.action) &&
        std::ranges::count(last_takes_, key, &SeenTake::key) == 0)
      last_takes_.push_back({key, now});
    order_.add(node_.show().productions.at(production), command);
    command.order.after = order_.waited_for_by(turn);
  }
  windows_[production].add(command);
  const std::uint64_t* earlier_era = lookup(unsettled_eras_, key);
  in_flight_[turn] = {production,
                      std::move(command),
                      now + kAnswerTimeout,
                      std::move(done),
                      std::move(token_hash),
                      earlier_era != nullptr ? *earlier_era : node_.seatings().of(production).era};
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
          .may_be_misread = press.may_be_misread,
          .version = press.version.value_or(node_.show().version),
          .only_own = press.only_own,
          .words = press.words,
          .turnover = press.turnover};
}

void DeskCommands::add_those_waited_for(std::set<std::uint64_t>& turns) {
  std::size_t weight = weight_of(in_flight_.at(*turns.rbegin()).command);
  // Each waits only for earlier turns, so this comes to those that it adds.
  for (auto at = turns.end(); at != turns.begin();) {
    Order& order = in_flight_.at(*--at).command.order;
    if (!std::ranges::all_of(order.after, [&](std::uint64_t turn) { return in_flight_.contains(turn); }))
      order.after = order_.waited_for_by(order.turn);
    for (const std::uint64_t turn : order.after) {
      const InFlight& earlier = in_flight_.at(turn);
      if (weight < kMostInTrain && !earlier.is_decided && turns.insert(turn).second)
        weight += weight_of(earlier.command);
    }
  }
}

void DeskCommands::send(MonoTime now, Id production, std::set<std::uint64_t> turns, Haste haste) {
  std::erase_if(turns, [&](std::uint64_t turn) { return !in_flight_.contains(turn); });
  for (const std::uint64_t turn : turns) {
    InFlight& flight = in_flight_.at(turn);
    // Routers that have just started win their lease in a moment, and do not say so.
    const bool comes_unasked = flight.is_decided && flight.why_unknown != Reason::kIsolated;
    flight.interval =
        comes_unasked ? kRetryOfDecided : std::clamp(2 * flight.interval, kFirstRetry, kLongestRetry);
    next_tries_.emplace(now + flight.interval, turn);
  }
  const Production* in_show = lookup(node_.show().productions, production);
  if (in_show == nullptr || turns.empty()) return;
  add_those_waited_for(turns);
  std::vector<const InFlight*> train;
  std::size_t weight = 0;
  for (const std::uint64_t turn : turns) {
    weight += weight_of(train.emplace_back(&in_flight_.at(turn))->command);
    if (weight < kMostInTrain && turn != *turns.rbegin()) continue;
    send_train(now, *in_show, std::exchange(train, {}), haste);
    weight = 0;
  }
}

void DeskCommands::send_train(MonoTime now, const Production& production,
                              std::span<const InFlight* const> train, Haste haste) {
  const bool is_in_burst = last_takes_.full() && now - last_takes_.front().at < kBurstSpan;
  for (const Id router : production.routers) {
    Submission submission{production.id, {}, spread(node_, now, production, router), is_in_burst};
    for (const InFlight* each : train) {
      if (each->token_hash.empty() || tokens_.may_command(now, each->token_hash, router))
        submission.commands.push_back(each->command);
    }
    if (!submission.commands.empty()) node_.send(now, router, Topic::kCommand, submission, haste);
  }
}

void DeskCommands::leave_window(const InFlight& flight) {
  if (CommandWindow* window = lookup(windows_, flight.production)) window->remove(flight.command.order.turn);
}

DeskCommands::Done DeskCommands::land(std::uint64_t turn) {
  InFlight flight = std::move(in_flight_.extract(turn).mapped());
  turns_.erase({key_of(flight.command), turn});
  order_.remove(turn);
  unnoted_.erase(turn);
  leave_window(flight);
  return std::move(flight.done);
}

void DeskCommands::on_replies(const Replies& replies) {
  for (const std::uint64_t turn : replies.decided) {
    InFlight* flight = lookup(in_flight_, turn);
    if (flight == nullptr) continue;
    flight->is_decided = true;
    leave_window(*flight);
  }
  for (const Answer& answer : replies.withheld) note_decided(answer.key, answer.reason);
  if (replies.is_on_every_disk) {
    give_unnoted([&](const Unnoted& each) {
      return each.production == replies.production &&
             each.answered.generation == replies.answered.generation && each.answered <= replies.answered;
    });
  }
  const bool is_safe = replies.is_on_every_disk || witness_.has_saved(replies.production, replies.answered);
  for (const Answer& given : replies.answers) {
    const Answer answer = across_eras(given, replies.answered.generation.era);
    if (is_safe || answer.result == Result::kUnknown) {
      give(answer);
    } else if (const auto at = turns_.lower_bound({answer.key, 0});
               at != turns_.end() && at->first == answer.key) {
      unnoted_.try_emplace(at->second, Unnoted{answer, replies.production, replies.answered});
      note_decided(answer.key, Reason::kUnnoted);
    }
  }
}

void DeskCommands::on_noted() {
  give_unnoted([&](const Unnoted& each) { return witness_.has_saved(each.production, each.answered); });
}

void DeskCommands::note_decided(const CommandKey& key, Reason why_unknown) {
  for (auto at = turns_.lower_bound({key, 0}); at != turns_.end() && at->first == key; ++at) {
    InFlight& flight = in_flight_.at(at->second);
    flight.is_decided = true;
    flight.why_unknown = why_unknown;
    leave_window(flight);
  }
}

Answer DeskCommands::across_eras(const Answer& answer, std::uint64_t era) const {
  if (answer.result != Result::kRefused || !was_ordered(era)) return answer;
  for (auto at = turns_.lower_bound({answer.key, 0}); at != turns_.end() && at->first == answer.key; ++at) {
    if (in_flight_.at(at->second).first_era < era) return {answer.key, Result::kUnknown, Reason::kReplaced};
  }
  return answer;
}

void DeskCommands::note_unsettled(const InFlight& flight) {
  while (!unsettled_.empty() && (unsettled_.front().until < flight.expires - kAnswerTimeout ||
                                 unsettled_.size() >= kMostUnsettled)) {
    unsettled_eras_.erase(unsettled_.front().key);
    unsettled_.pop_front();
  }
  const CommandKey key = key_of(flight.command);
  if (unsettled_eras_.emplace(key, flight.first_era).second)
    unsettled_.push_back({key, flight.expires + kRetriedFor});
}

void DeskCommands::give(const Answer& answer) {
  std::vector<Done> waiting;
  for (auto at = turns_.lower_bound({answer.key, 0}); at != turns_.end() && at->first == answer.key;) {
    const InFlight& flight = in_flight_.at(at->second);
    if (answer.result == Result::kUnknown) note_unsettled(flight);
    waiting.push_back(land((at++)->second));
  }
  for (const Done& done : waiting) finish(answer, done);
}

void DeskCommands::give_unnoted(const std::function<bool(const Unnoted&)>& is_safe) {
  std::vector<Answer> answers;
  for (const auto& [turn, each] : unnoted_) {
    if (is_safe(each)) answers.push_back(each.answer);
  }
  for (const Answer& answer : answers) give(answer);
}

void DeskCommands::retry(MonoTime now) {
  std::map<Id, std::set<std::uint64_t>> due;
  for (auto at = next_tries_.begin(); at != next_tries_.end(); at = next_tries_.erase(at)) {
    const InFlight* flight = lookup(in_flight_, at->second);
    if (flight == nullptr) continue;
    if (now < std::max(at->first, next_retries_)) break;
    due[flight->production].insert(at->second);
  }
  if (!due.empty()) next_retries_ = now + kBetweenRetries;
  for (auto& [production, turns] : due) send(now, production, std::move(turns), Haste::kRoutine);
}

MonoTime DeskCommands::poll(MonoTime now) {
  while (!in_flight_.empty() && now >= in_flight_.begin()->second.expires) {
    const Answer none{key_of(in_flight_.begin()->second.command), Result::kUnknown,
                      in_flight_.begin()->second.why_unknown};
    note_unsettled(in_flight_.begin()->second);
    answered_here_.emplace_back(none, land(in_flight_.begin()->first));
  }
  for (const auto& [answer, done] : std::exchange(answered_here_, {})) finish(answer, done);
  for (auto& [production, window] : windows_) {
    const std::vector<std::uint64_t> admitted = window.take_admitted();
    send(now, production, {admitted.begin(), admitted.end()}, Haste::kUrgent);
  }
  std::erase_if(windows_, [](const auto& window) { return window.second.empty(); });
  retry(now);
  if (!answered_here_.empty()) return now;
  return std::min(in_flight_.empty() ? kNever : in_flight_.begin()->second.expires,
                  next_tries_.empty() ? kNever : std::max(next_tries_.begin()->first, next_retries_));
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
